seqlink_add_test(map_test LABEL unit SOURCES map_service_test.cc LIBRARIES seqlink::map)
