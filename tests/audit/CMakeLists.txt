find_package(nlohmann_json REQUIRED)

seqlink_add_executable(audit_daemon
  SOURCES client/daemon_main.cc client/endpoint.cc client/load_generator.cc client/receiver.cc client/recorder.cc
          client/traffic.cc
  LIBRARIES seqlink::cluster seqlink::client nlohmann_json::nlohmann_json)
seqlink_add_executable(audit_replication
  SOURCES client/replication_main.cc client/endpoint.cc client/recorder.cc client/traffic.cc
  LIBRARIES seqlink::cluster seqlink::client nlohmann_json::nlohmann_json)
seqlink_add_executable(audit_fencing SOURCES client/fencing_main.cc client/recorder.cc
                       LIBRARIES seqlink::cluster seqlink::client nlohmann_json::nlohmann_json)
seqlink_add_executable(audit_store_client SOURCES client/store_client_main.cc client/recorder.cc
                       LIBRARIES seqlink::client nlohmann_json::nlohmann_json)

seqlink_add_pytest(test_audit_checks.py unit)
seqlink_add_pytest(test_control_checks.py unit)
seqlink_add_pytest(test_fencing_checks.py unit)
# Only the release preset selects this label. A sanitizer's own memory would exceed the audit's limit.
seqlink_add_pytest(test_short_audit.py audit)
# Its time limits assume CPU time and an idle disk. COST starts it last, when `make test` has linked its builds.
set_tests_properties(test_short_audit PROPERTIES RUN_SERIAL ON COST -1)
