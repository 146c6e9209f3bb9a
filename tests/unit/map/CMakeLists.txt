seqlink_add_test(map_test LABEL unit SOURCES admin_retry_test.cc failure_detector_test.cc map_service_test.cc
  bad_path_reports_test.cc blocklist_test.cc fence_epochs_test.cc compact_map_test.cc subscriptions_test.cc update_pacer_test.cc
  LIBRARIES seqlink::map)
