seqlink_add_test(bench_unit_tests LABEL unit
  SOURCES network_model_test.cc operation_tracker_test.cc plan_test.cc run_setup_test.cc workload_test.cc
  LIBRARIES seqlink::bench seqlink::load_daemon)
