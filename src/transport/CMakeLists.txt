find_package(OpenSSL 3.0 REQUIRED)
pkg_check_modules(ISAL REQUIRED libisal)

seqlink_add_library(transport
  SOURCES aes_gcm_openssl.cc connection.cc connector.cc credentials.cc poller.cc record_codec.cc socket.cc tls.cc
          tls_key_schedule.cc tls_provider.cc
  PUBLIC seqlink::wire
  PRIVATE OpenSSL::SSL OpenSSL::Crypto ${ISAL_LIBRARIES})
