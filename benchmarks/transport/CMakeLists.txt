find_package(OpenSSL 3.0 REQUIRED)
seqlink_add_executable(seqlink-handshake-benchmark SOURCES early_data_endpoint.cc handshake_benchmark.cc
                       LIBRARIES seqlink::transport OpenSSL::SSL)
