find_package(absl REQUIRED)
find_package(CLI11 REQUIRED)
pkg_check_modules(nftables REQUIRED IMPORTED_TARGET libnftables)

seqlink_add_library(workload
  SOURCES workload/failure_domain.cc workload/fault_plan.cc workload/topology.cc workload/traffic_plan.cc
          workload/workload.cc
  PUBLIC seqlink::common
  PRIVATE seqlink::session seqlink::toml_reader)

# What the orchestrator and the load daemons share.
seqlink_add_library(bench_control SOURCES daemon/control_block.cc daemon/signals.cc PUBLIC seqlink::workload)

seqlink_add_library(load_daemon
  SOURCES daemon/daemon_context.cc daemon/load_daemon.cc daemon/load_generator.cc daemon/operation_tracker.cc
          daemon/operation_tracker_client_write.cc daemon/operation_tracker_groups.cc
          daemon/operation_tracker_source_groups.cc daemon/payload_pool.cc
  PUBLIC seqlink::bench_control seqlink::messenger seqlink::recorder absl::function_ref absl::inlined_vector
         CLI11::CLI11)

seqlink_add_executable(seqlink-load
  SOURCES daemon/background_load.cc daemon/main.cc daemon/messenger_transport.cc
  LIBRARIES seqlink::load_daemon seqlink::cluster)

seqlink_add_library(bench
  SOURCES run/benchmark.cc run/cpu_affinity.cc run/event_loop.cc run/fault_injector.cc run/local_cluster.cc
          run/network.cc run/network_model.cc run/orchestrator.cc run/packet_relay.cc run/placement.cc
          run/rate_search.cc run/supervised_process.cc run/system_limits.cc
  PUBLIC seqlink::bench_control seqlink::check
  PRIVATE seqlink::client seqlink::deploy seqlink::monitor_load seqlink::transport PkgConfig::nftables)

target_sources(seqlink_cli PRIVATE command.cc)
target_link_libraries(seqlink_cli PRIVATE seqlink::bench)

add_subdirectory(transports)
