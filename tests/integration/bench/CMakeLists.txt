seqlink_add_test(bench_integration_tests LABEL integration PROCESSORS 2
  SOURCES fault_test.cc multi_host_test.cc network_test.cc run_test.cc
  LIBRARIES seqlink::bench seqlink::deploy seqlink::check)
target_compile_definitions(bench_integration_tests PRIVATE SEQLINK_SANITIZERS="${SEQLINK_SANITIZERS}")
add_dependencies(bench_integration_tests seqlink_cli seqlink-load seqlink-monitor)
seqlink_add_pytest(test_sample_machine.py unit)
