seqlink_add_test(cluster_simulation_test LABEL simulation
  SOURCES administration_test.cc attribution_test.cc daemon_process.cc daemon_sessions.cc
          explanation_test.cc known_issue_test.cc missing_evidence_test.cc monitor_change_test.cc
          blocklist_test.cc map_values_test.cc monitor_group.cc
          progress_test.cc random_faults_test.cc regression_test.cc return_test.cc scenario_test.cc slow_test.cc
          topology_sweep_test.cc unresponsive_test.cc
          world.cc world_faults.cc world_flags.cc
  LIBRARIES seqlink::cluster_agent)

find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
add_test(NAME ClusterMutations.EachAppliesToTheSource
         COMMAND Python3::Interpreter ${PROJECT_SOURCE_DIR}/tests/support/simulation/mutate.py cluster --check)
set_tests_properties(ClusterMutations.EachAppliesToTheSource PROPERTIES LABELS simulation)
