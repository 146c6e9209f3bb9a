find_package(absl REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)

# What a load daemon links.
seqlink_add_library(recorder SOURCES record_file.cc recorder.cc stamp.cc
                    PUBLIC seqlink::common PRIVATE absl::hash absl::inlined_vector PkgConfig::isal)

seqlink_add_library(check
  SOURCES call_group_check.cc completeness_check.cc daemon_timeline.cc detection.cc external_faults.cc fault_latency.cc
          history.cc liveness_check.cc lock_check.cc process_history.cc report.cc report_html.cc report_sections.cc
          statistics.cc store_check.cc store_values.cc stream_check.cc
  PUBLIC seqlink::recorder nlohmann_json::nlohmann_json
  PRIVATE absl::strings PkgConfig::xxhash PkgConfig::zstd)

seqlink_add_library(monitor_load SOURCES lock_load.cc monitor_load.cc PUBLIC seqlink::check seqlink::client)

target_sources(seqlink_cli PRIVATE commands.cc)
target_link_libraries(seqlink_cli PRIVATE seqlink::check)
