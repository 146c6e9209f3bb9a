seqlink_add_test(monitor_integration_test LABEL integration PROCESSORS 3
  SOURCES disk_test.cc monitor_fixture.cc restart_test.cc service_test.cc sync_test.cc
  LIBRARIES seqlink::cluster seqlink::monitor_core seqlink::test_cluster)
add_dependencies(monitor_integration_test seqlink-monitor)

seqlink_add_test(monitor_outbox_test LABEL integration SOURCES outbox_test.cc
  LIBRARIES seqlink::messenger_test_support seqlink::monitor)

seqlink_add_pytest(test_copied_disk_known_issues.py integration)
seqlink_add_pytest(test_damaged_files.py integration SHARDS 4)
seqlink_add_pytest(test_disk_faults.py integration SHARDS 2)
if(SEQLINK_BUILD_PYTHON)
  seqlink_add_pytest(test_disk_space.py python)
endif()
seqlink_add_pytest(test_histories.py integration)
seqlink_add_pytest(test_last_copies.py integration)
seqlink_add_pytest(test_latent_corruption.py integration)
seqlink_add_pytest(test_redeployment.py integration SHARDS 6 MANY_EXITS)
seqlink_add_pytest(test_second_process.py integration)
seqlink_add_pytest(test_stale_disks.py integration SHARDS 3)
seqlink_add_pytest(test_thread_limit.py integration)
