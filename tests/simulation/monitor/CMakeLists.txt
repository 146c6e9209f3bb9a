find_package(absl REQUIRED)
find_package(nlohmann_json REQUIRED)

set(cli_directory "${PROJECT_SOURCE_DIR}/tools/cli")
seqlink_add_library(monitor_simulation
  SOURCES advice_run.cc checker.cc cluster.cc core_workload.cc damage_run.cc disk_damage.cc
          fault_injector.cc history.cc network.cc node_process.cc
          node_workload.cc operator_faults.cc random_run.cc recovery_faults.cc second_init_faults.cc slow_disk_faults.cc
          fence_workload.cc lease_workload.cc stream_workload.cc version_model.cc
          rolling_upgrade.cc
          ${cli_directory}/cluster_status.cc ${cli_directory}/daemon_report.cc ${cli_directory}/output.cc
  PUBLIC seqlink::memory_disk seqlink::deploy absl::strings nlohmann_json::nlohmann_json)
target_include_directories(seqlink_monitor_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)

seqlink_add_executable(monitor_simulator SOURCES main.cc LIBRARIES seqlink::monitor_simulation seqlink::seed_sweep)

seqlink_add_test(monitor_simulation_test LABEL simulation
  SOURCES checker_test.cc forced_recovery_scenario_test.cc
          history_scenario_test.cc operator_scenario_test.cc random_run_test.cc restart_scenario_test.cc
          slow_disk_scenario_test.cc slow_leader_scenario_test.cc stale_disk_scenario_test.cc sync_scenario_test.cc watch_scenario_test.cc
          large_value_scenario_test.cc lease_scenario_test.cc space_scenario_test.cc upgrade_scenario_test.cc
  LIBRARIES seqlink::monitor_simulation)

find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
add_test(NAME MonitorMutations.EachAppliesToTheSource
         COMMAND Python3::Interpreter ${PROJECT_SOURCE_DIR}/tests/support/simulation/mutate.py monitor --check)
set_tests_properties(MonitorMutations.EachAppliesToTheSource PROPERTIES LABELS simulation)
