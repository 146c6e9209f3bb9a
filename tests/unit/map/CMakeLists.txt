seqlink_add_test(map_test LABEL unit SOURCES failure_detector_test.cc map_service_test.cc LIBRARIES seqlink::map)
