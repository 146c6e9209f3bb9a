find_package(nlohmann_json REQUIRED)

seqlink_add_test(cli_test LABEL integration PROCESSORS 2
  SOURCES cluster_command_test.cc kv_command_test.cc
  LIBRARIES seqlink::test_cluster nlohmann_json::nlohmann_json)
add_dependencies(cli_test seqlink_cli seqlink-load seqlink-monitor)
seqlink_add_pytest(test_failed_output.py integration)
seqlink_add_pytest(test_arguments.py integration)
seqlink_add_pytest(test_cluster_files.py integration)
seqlink_add_pytest(test_lock_program.py integration)
seqlink_add_pytest(test_removed_administrator.py integration)
