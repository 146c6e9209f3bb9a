seqlink_add_test(cluster_member_test LABEL integration PROCESSORS 2
  SOURCES member_test.cc
  LIBRARIES seqlink::cluster seqlink::test_cluster)
add_dependencies(cluster_member_test seqlink_cli seqlink-load seqlink-monitor)
