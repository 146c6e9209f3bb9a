seqlink_add_test(client_test LABEL unit
  SOURCES cluster_directory_test.cc monitor_selector_test.cc protocol_test.cc send_window_test.cc
          session_policy_test.cc
  LIBRARIES seqlink::test_cluster)
