seqlink_add_executable(seqlink-stream-benchmark SOURCES stream_benchmark.cc LIBRARIES seqlink::messenger)
