find_package(nlohmann_json REQUIRED)

seqlink_add_pytest(test_ambiguous_faults.py integration SHARDS 2)
seqlink_add_pytest(test_missing_evidence.py integration)
seqlink_add_pytest(test_monitor_source_address.py integration)
seqlink_add_pytest(test_network_faults.py integration SHARDS 2)
seqlink_add_pytest(test_two_networks.py integration SHARDS 2)
seqlink_add_test(cluster_member_test LABEL integration PROCESSORS 2
  SOURCES administration_test.cc application_loop_test.cc client_test.cc closed_session_test.cc drain_test.cc fencing_test.cc
          epoch_wait_test.cc forward_fencing_test.cc hung_worker_test.cc map_updates_test.cc map_values_test.cc member_test.cc operations_test.cc rebind_test.cc
  LIBRARIES seqlink::cluster seqlink::test_cluster seqlink::transport nlohmann_json::nlohmann_json)
add_dependencies(cluster_member_test seqlink_cli seqlink-load seqlink-monitor)
# It replaces fsync for its whole process.
seqlink_add_test(cluster_incarnation_test LABEL integration PROCESSORS 2 SOURCES incarnation_test.cc
  LIBRARIES seqlink::cluster seqlink::test_cluster)
add_dependencies(cluster_incarnation_test seqlink_cli seqlink-load seqlink-monitor)
seqlink_add_test(delivery_stall_test LABEL integration SOURCES delivery_stall_test.cc
  LIBRARIES seqlink::cluster_agent seqlink::messenger_test_support)
