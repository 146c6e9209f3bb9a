seqlink_add_test(monitor_unit_test LABEL unit
  SOURCES access_order_test.cc client_service_test.cc follower_service_test.cc lease_test.cc transaction_test.cc
          log_repair_test.cc node_cluster.cc node_test.cc offline_test.cc rocksdb_database_test.cc segment_log_test.cc
          state_machine_test.cc storage_test.cc sync_test.cc watch_failover_test.cc watch_table_test.cc
          damaged_member_list_test.cc data_directory_test.cc disk_recovery_test.cc only_monitor_test.cc write_marker_file_test.cc
          checkpoint_test.cc disk_verifier_test.cc event_log_test.cc quota_updates_test.cc watch_quota_test.cc file_verification_test.cc peer_groups_test.cc
  LIBRARIES seqlink::memory_disk seqlink::monitor)
