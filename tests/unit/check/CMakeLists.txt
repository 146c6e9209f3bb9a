pkg_check_modules(check_test_xxhash REQUIRED IMPORTED_TARGET libxxhash)

seqlink_add_test(check_test LABEL unit
  SOURCES call_group_check_test.cc completeness_check_test.cc detection_test.cc fault_latency_test.cc framing_test.cc
          history_test.cc liveness_check_test.cc lock_check_test.cc report_test.cc store_check_test.cc
          stream_check_test.cc
  LIBRARIES seqlink::check PkgConfig::check_test_xxhash)

seqlink_add_executable(seqlink-check-benchmark SOURCES ${PROJECT_SOURCE_DIR}/benchmarks/check/check_benchmark.cc
                       LIBRARIES seqlink::check)
