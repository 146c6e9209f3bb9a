pkg_check_modules(ROCKSDB REQUIRED IMPORTED_TARGET rocksdb)

seqlink_add_proto_library(monitor_proto monitor.proto)

# Sans-I/O, so that the simulator runs it unchanged.
seqlink_add_library(monitor_core
  SOURCES access_policy.cc change_reader.cc read_queue.cc watch_table.cc write_history.cc
          client_service.cc cross_check.cc digest.cc log_storage.cc node.cc node_maintenance.cc
          node_status.cc node_sync.cc offline.cc peer_protocol.cc retry_records.cc state_machine.cc store.cc
          sync_provider.cc sync_requester.cc volume.cc
  PUBLIC seqlink::client seqlink::consensus seqlink::map seqlink::monitor_proto)

seqlink_add_library(monitor
  SOURCES client_sessions.cc peer_groups.cc
          lane_thread.cc log_record.cc node_metrics.cc outbox.cc rocksdb_database.cc rocksdb_disk.cc
          segment_log.cc server.cc server_config.cc write_cache.cc
  PUBLIC seqlink::monitor_core seqlink::metrics
  PRIVATE PkgConfig::ROCKSDB)

target_sources(seqlink_monitor_core PRIVATE backup.cc offline_volume.cc overlay_database.cc record_stream.cc)
target_sources(seqlink_monitor PRIVATE garbage_collector.cc last_batch_file.cc)
target_sources(seqlink_monitor_core PRIVATE latency_tracker.cc member_directory.cc membership_service.cc node_peers.cc)
target_sources(seqlink_monitor PRIVATE write_marker_file.cc)
