include_directories(${PROJECT_SOURCE_DIR}/tests)
seqlink_add_executable(seqlink-stream-benchmark SOURCES stream_benchmark.cc LIBRARIES seqlink::messenger)
seqlink_add_executable(seqlink-paused-peers-benchmark SOURCES paused_peers_benchmark.cc
                       LIBRARIES seqlink::messenger seqlink::recorder)
seqlink_add_executable(seqlink-payload-memory-benchmark SOURCES payload_memory_benchmark.cc
                       LIBRARIES seqlink::messenger)
find_package(CLI11 REQUIRED)
seqlink_add_executable(seqlink-isolation-benchmark
                       SOURCES isolation/clients.cc isolation/main.cc isolation/servers.cc isolation/trial.cc
                       LIBRARIES seqlink::messenger CLI11::CLI11)
