seqlink_add_test(monitor_client_test LABEL integration PROCESSORS 2
  SOURCES monitor_client_test.cc
  LIBRARIES seqlink::test_cluster)
add_dependencies(monitor_client_test seqlink-monitor)
