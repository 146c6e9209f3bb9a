find_package(CLI11 REQUIRED)
find_package(OpenSSL 3.0 REQUIRED)
seqlink_add_executable(seqlink-map-benchmark SOURCES light_peer.cc load_processes.cc main.cc monitor_link.cc
                       LIBRARIES seqlink::cluster seqlink::cluster_agent seqlink::deploy seqlink::session seqlink::transport
                                 CLI11::CLI11 OpenSSL::SSL)
target_include_directories(seqlink-map-benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)

seqlink_add_executable(seqlink-detector-benchmark SOURCES detector_benchmark.cc
                       LIBRARIES seqlink::cluster_agent CLI11::CLI11)
