find_package(OpenSSL 3.0 REQUIRED)
pkg_check_modules(ISAL REQUIRED libisal)

seqlink_add_library(transport
  SOURCES aes_gcm_ipsec_mb.cc aes_gcm_openssl.cc authenticator.cc chain_validity.cc closing_connections.cc connection.cc
          connection_setup.cc connector.cc credentials.cc exit_order.cc handshake_workers.cc listeners.cc memory_ssl.cc
          name_query.cc openssl.cc openssl_algorithms.cc poller.cc record_codec.cc resumption.cc
          secret.cc secure_memory.cc socket.cc socket_limits.cc source_selector.cc tcp_sampler.cc tls.cc tls_context.cc
  PUBLIC seqlink::wire
  PRIVATE OpenSSL::SSL ${ISAL_LIBRARIES})

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_link_libraries(seqlink_transport PRIVATE IPSec_MB)
endif()
