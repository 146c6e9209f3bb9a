seqlink_add_test(client_test LABEL unit
  SOURCES monitor_selector_test.cc protocol_test.cc
  LIBRARIES seqlink::test_cluster)
