find_package(nlohmann_json REQUIRED)

seqlink_add_test(operations_test LABEL integration PROCESSORS 2
  SOURCES history_test.cc log_test.cc membership_test.cc recover_command_test.cc runbook_test.cc
          replacement_test.cc
  LIBRARIES seqlink::monitor seqlink::test_cluster nlohmann_json::nlohmann_json)
add_dependencies(operations_test seqlink_cli seqlink-load seqlink-monitor)
