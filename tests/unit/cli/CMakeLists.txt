find_package(absl REQUIRED)
find_package(nlohmann_json REQUIRED)

set(cli_directory "${PROJECT_SOURCE_DIR}/tools/cli")
seqlink_add_test(cli_unit_test LABEL unit
  SOURCES cluster_status_test.cc daemon_report_test.cc
          ${cli_directory}/cluster_status.cc ${cli_directory}/daemon_report.cc ${cli_directory}/output.cc
  LIBRARIES seqlink::deploy absl::strings nlohmann_json::nlohmann_json)
