find_package(OpenSSL 3.0 REQUIRED)
seqlink_add_test(transport_test LABEL unit SOURCES record_codec_test.cc LIBRARIES seqlink::transport)
seqlink_add_test(handshake_test LABEL unit
                 SOURCES connection_test.cc connector_test.cc cpu_count_test.cc exit_order_test.cc exit_test.cc
                         openssl_fork_test.cc resumption_test.cc revocation_test.cc secret_scope_test.cc
                         socket_limits_test.cc tcp_sampler_test.cc tls_test.cc
                 LIBRARIES seqlink::transport OpenSSL::SSL)
seqlink_add_test(tls_test LABEL unit
                 SOURCES tls_conformance_test.cc tls_libssl_test.cc
                 LIBRARIES seqlink::transport OpenSSL::SSL)
seqlink_add_test(fork_initialization_test LABEL unit SOURCES fork_initialization_test.cc
                 LIBRARIES seqlink::messenger seqlink::transport OpenSSL::SSL)
target_link_options(fork_initialization_test PRIVATE
                    LINKER:--wrap=alloc_mb_mgr,--wrap=getenv,--wrap=pthread_atfork,--wrap=pthread_key_create)
