seqlink_add_test(host_process_test LABEL integration PROCESSORS 2
  SOURCES host_process_test.cc
  LIBRARIES seqlink::cluster seqlink::test_cluster)
add_dependencies(host_process_test seqlink-monitor)
