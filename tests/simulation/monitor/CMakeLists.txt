find_package(CLI11 REQUIRED)

seqlink_add_library(monitor_simulation
  SOURCES checker.cc cluster.cc core_workload.cc history.cc network.cc node_process.cc node_workload.cc
          random_run.cc
  PUBLIC seqlink::monitor_core)
target_include_directories(seqlink_monitor_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)

seqlink_add_executable(monitor_simulator SOURCES main.cc LIBRARIES seqlink::monitor_simulation CLI11::CLI11)
