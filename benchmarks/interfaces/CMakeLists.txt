seqlink_add_executable(feature_benchmark SOURCES main.cc LIBRARIES seqlink::c seqlink::client)
