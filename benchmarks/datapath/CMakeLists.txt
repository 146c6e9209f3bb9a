# The bare TCP back end encrypts with IPsec-MB, which needs x86-64.
if(NOT CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64 OR NOT TARGET seqlink_grpc_transport
   OR NOT TARGET seqlink_zeromq_transport)
  return()
endif()
find_package(CLI11 REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)

seqlink_add_executable(seqlink-datapath-benchmark
  SOURCES busy_polling.cc library_backend.cc main.cc messenger_backend.cc options.cc payloads.cc shared_state.cc
          stream_codec.cc table.cc tcp_backend.cc trial.cc write_protocol.cc
  LIBRARIES seqlink::bench seqlink::grpc_transport seqlink::zeromq_transport seqlink::transport CLI11::CLI11
            IPSec_MB PkgConfig::isal)
target_include_directories(seqlink-datapath-benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)

if(NOT "benchmarks/datapath" MATCHES "${SEQLINK_ON_DEMAND_DIRECTORIES}")
  add_test(NAME datapath_benchmark_smoke COMMAND seqlink-datapath-benchmark table --repeats 1 --arguments
           "--peers 4 --window 4 --source-mib 0 --warmup-ms 0 --duration-ms 10 --poll-peers 0 --poll-daemon 0")
  set_tests_properties(datapath_benchmark_smoke PROPERTIES LABELS integration TIMEOUT 600 PROCESSORS 2)
endif()
