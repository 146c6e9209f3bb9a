seqlink_add_proto_library(map_proto map.proto)
seqlink_add_proto_library(compact_records_proto compact_records.proto)
seqlink_add_proto_library(events_proto events.proto)
seqlink_add_proto_library(probes_proto probes.proto)
seqlink_add_proto_library(session_query_proto session_query.proto)

seqlink_add_library(map
  SOURCES address_verification.cc admin_operations.cc background_detector.cc bad_path_reports.cc
          cluster_record.cc crash_queries.cc daemon_map.cc daemon_requests.cc enum_names.cc
          failure_detector.cc failure_evidence.cc fault_locator.cc map_leader.cc map_message.cc map_service.cc map_store.cc
          path_report.cc probe_relay.cc slow_detector.cc subscriptions.cc unresponsive_detector.cc
          indirect_probes.cc zone_link_detector.cc zone_link_probes.cc
          blocklist.cc blocklist_operations.cc blocklist_timers.cc
          compact_records.cc daemon_table.cc map_events.cc map_history.cc map_values.cc
  PUBLIC seqlink::common seqlink::compact_records_proto seqlink::events_proto seqlink::map_proto seqlink::probes_proto seqlink::session_query_proto)
