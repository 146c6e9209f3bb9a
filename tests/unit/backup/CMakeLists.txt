seqlink_add_test(backup_unit_test LABEL unit
  SOURCES backup_service_test.cc lost_revocation_test.cc ../monitor/node_cluster.cc
  LIBRARIES seqlink::memory_disk)
