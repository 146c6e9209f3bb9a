seqlink_add_test(backup_simulation_test LABEL simulation SOURCES backup_seed_test.cc
                 LIBRARIES seqlink::monitor_simulation)
