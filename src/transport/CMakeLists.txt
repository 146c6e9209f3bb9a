find_package(OpenSSL 3.0 REQUIRED)
pkg_check_modules(ISAL REQUIRED libisal)

seqlink_add_library(transport
  SOURCES connection.cc connector.cc credentials.cc poller.cc record_codec.cc socket.cc socket_limits.cc tls.cc
          tls_key_schedule.cc tls_provider.cc
  PUBLIC seqlink::wire
  PRIVATE OpenSSL::SSL OpenSSL::Crypto ${ISAL_LIBRARIES})

# Both produce the same bytes. IPsec-MB is several times faster than OpenSSL 3.0, but exists only for x86-64.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_sources(seqlink_transport PRIVATE aes_gcm_ipsec_mb.cc)
  target_link_libraries(seqlink_transport PRIVATE IPSec_MB)
else()
  target_sources(seqlink_transport PRIVATE aes_gcm_openssl.cc)
endif()
