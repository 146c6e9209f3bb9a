find_package(CLI11 REQUIRED)

if(SEQLINK_SANITIZERS)
  set(command_optimization -O0)  # Optimizing CLI11 in each file takes far longer than the tests spend in it.
endif()
seqlink_add_precompiled_header(command command.h -fPIE ${command_optimization})

# Other directories add their subcommands with target_sources(seqlink_cli ...). See command.h.
seqlink_add_executable(seqlink_cli PRECOMPILED_HEADER command SOURCES main.cc LIBRARIES seqlink::common CLI11::CLI11)
target_compile_options(seqlink_cli PRIVATE ${command_optimization})
set_target_properties(seqlink_cli PROPERTIES OUTPUT_NAME seqlink)

seqlink_add_library(deploy
  SOURCES deploy/child_process.cc deploy/layout.cc deploy/local_processes.cc deploy/monitor_address.cc
          deploy/authority_replacement.cc deploy/parallel_steps.cc deploy/revocation_record.cc
  PUBLIC seqlink::client)

find_package(absl REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL 3.0 REQUIRED)
target_sources(seqlink_cli PRIVATE auth_command.cc client_command.cc cluster_command.cc cluster_files_command.cc cluster_status.cc
                                   events_command.cc blocklist_command.cc lease_command.cc lock_command.cc quota_command.cc slow_calls_command.cc supervise_command.cc
                                   backup_command.cc daemon_command.cc daemon_report.cc map_command.cc value_source.cc
                                   descendants.cc peer_ranking.cc session_queries.cc settings_command.cc kv_transaction_command.cc
                                   kv_command.cc monitor_command.cc output.cc port_check.cc sessions_command.cc status_command.cc
                                   status_wait.cc stop_signal.cc)
target_link_libraries(seqlink_cli PRIVATE seqlink::deploy absl::strings absl::time nlohmann_json::nlohmann_json OpenSSL::Crypto)
