seqlink_add_test(service_unit_test LABEL unit
  SOURCES admission_test.cc last_copy_test.cc member_event_test.cc new_leader_test.cc recovered_map_test.cc
          staged_write_test.cc ../monitor/node_cluster.cc
  LIBRARIES seqlink::memory_disk)
