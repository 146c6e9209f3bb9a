seqlink_add_test(client_test LABEL unit
  SOURCES config_loader_test.cc monitor_selector_test.cc protocol_test.cc
  LIBRARIES seqlink::test_cluster)
