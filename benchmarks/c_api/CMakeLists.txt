seqlink_add_executable(c_api_benchmark SOURCES main.cc LIBRARIES seqlink::c seqlink::client seqlink::cluster)
