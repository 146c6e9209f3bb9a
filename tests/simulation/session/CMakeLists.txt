seqlink_add_library(session_simulation
  SOURCES application.cc call_workload.cc checker.cc fencing_model.cc load_cluster.cc network.cc options.cc primary_scenario.cc process.cc
          simulation.cc
  PUBLIC seqlink::session)
target_include_directories(seqlink_session_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)

seqlink_add_executable(session_simulator SOURCES main.cc LIBRARIES seqlink::session_simulation seqlink::seed_sweep)
seqlink_add_test(session_simulation_test LABEL simulation SOURCES bad_path_test.cc call_test.cc fencing_test.cc flow_control_test.cc keepalive_test.cc path_test.cc probe_test.cc reconnect_test.cc urgency_test.cc regression_test.cc replay_test.cc scenario_test.cc seed_test.cc
                         admission_test.cc backlog_test.cc large_write_test.cc overload_test.cc paused_replicas_test.cc send_wait_test.cc stopped_receiver_test.cc stuck_turns_test.cc tenant_isolation_test.cc tenant_test.cc
                 LIBRARIES seqlink::session_simulation)

find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
add_test(NAME SessionMutations.EachAppliesToTheSource
         COMMAND Python3::Interpreter ${PROJECT_SOURCE_DIR}/tests/support/simulation/mutate.py session --check)
set_tests_properties(SessionMutations.EachAppliesToTheSource PROPERTIES LABELS simulation)
