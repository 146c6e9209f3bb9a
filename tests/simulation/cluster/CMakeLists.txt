seqlink_add_test(cluster_simulation_test LABEL simulation
  SOURCES administration_test.cc daemon_process.cc monitor_group.cc progress_test.cc random_faults_test.cc
          scenario_test.cc world.cc world_faults.cc
  LIBRARIES seqlink::cluster_agent)
