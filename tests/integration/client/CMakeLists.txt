find_package(nlohmann_json REQUIRED)

seqlink_add_test(monitor_client_test LABEL integration PROCESSORS 2
  SOURCES access_test.cc client_limits_test.cc client_sessions_test.cc delayed_request_test.cc isolation_test.cc
          events_test.cc lease_test.cc quota_test.cc monitor_address_test.cc one_session_test.cc session_limit_test.cc
          monitor_client_test.cc request_router_test.cc transaction_test.cc watch_test.cc
  LIBRARIES seqlink::cluster seqlink::messenger_test_support seqlink::monitor seqlink::test_cluster nlohmann_json::nlohmann_json)
add_dependencies(monitor_client_test seqlink_cli seqlink-load seqlink-monitor)

seqlink_add_test(lock_and_callback_test LABEL integration PROCESSORS 2 SOURCES callback_test.cc lock_fault_test.cc
                 take_over_test.cc
  LIBRARIES seqlink::cluster seqlink::messenger_test_support seqlink::test_cluster nlohmann_json::nlohmann_json)
add_dependencies(lock_and_callback_test seqlink_cli seqlink-load seqlink-monitor)
target_link_options(lock_and_callback_test PRIVATE LINKER:--wrap=clock_gettime)  # It emulates a suspend.
