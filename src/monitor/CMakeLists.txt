pkg_check_modules(ROCKSDB REQUIRED IMPORTED_TARGET rocksdb)

seqlink_add_proto_library(monitor_proto monitor.proto)
seqlink_add_proto_library(seed_proto storage/seed.proto)

# Sans-I/O, so that the simulator runs it unchanged.
seqlink_add_library(monitor_core
  SOURCES
    cross_check.cc
    feature_gate.cc
    latency_tracker.cc
    node.cc
    node_history.cc
    node_maintenance.cc
    node_peers.cc
    node_revocations.cc
    node_status.cc
    node_sync.cc
    node_write_marker.cc
    peer_protocol.cc
    revocation_exchange.cc
    space_guard.cc
    membership/address_verifier.cc
    membership/member_directory.cc
    membership/member_events.cc
    membership/membership_service.cc
  membership/recovery_gate.cc
    offline/archive_commands.cc
    offline/backup.cc
    offline/backup_file.cc
    offline/offline.cc
    offline/offline_volume.cc
    offline/overlay_database.cc offline/salvage_scan.cc
    service/backup_service.cc
    repair/archive.cc
    repair/checkpoint_writer.cc
    repair/disk_repair.cc
    repair/disk_verifier.cc
    repair/live_databases.cc
    repair/log_repair.cc
    repair/store_completer.cc
    repair/store_copier.cc
    service/change_reader.cc
    service/client_service.cc
    service/client_service_staging.cc
    service/forwarding.cc
    service/get_response.cc
    service/lease_table.cc
    service/read_index_source.cc
    service/read_queue.cc
    service/recent_changes.cc
    service/watch_streams.cc
    service/watch_table.cc
    service/write_trial.cc
    staging/entry_receiver.cc
    staging/entry_sender.cc
    state/access_policy.cc
    state/command.cc
    state/event_log.cc
    state/feature_version.cc
    state/key_values.cc
    state/leases.cc
    state/log_replay.cc
    state/retry_records.cc
    state/state_machine.cc
    state/stored_bytes.cc
    state/transaction.cc
    state/write_history.cc
    storage/digest.cc
    storage/log_storage.cc
    storage/store.cc
    storage/summary_cache.cc
    storage/volume.cc
    storage/write_marker.cc
    sync/record_stream.cc
    sync/sync_provider.cc
    sync/sync_requester.cc
  PUBLIC seqlink::client seqlink::consensus seqlink::map seqlink::monitor_proto)

seqlink_add_library(monitor
  SOURCES
    server/address_check.cc
    server/client_sessions.cc
    server/lane_thread.cc
    server/node_metrics.cc
    server/outbox.cc
    server/peer_groups.cc
    server/server.cc
    server/server_config.cc
    server/successor_check.cc
    server/update_sender.cc
    server/verification_thread.cc
    storage/blob_prefetch.cc
    storage/data_directory.cc
    storage/flat_layout.cc
    storage/garbage_collector.cc
    storage/last_batch_file.cc
    storage/log_record.cc
    storage/rocksdb_database.cc
    storage/rocksdb_disk.cc
    storage/rocksdb_file_checks.cc
    storage/segment_log.cc
    storage/uncached_file.cc
    storage/volume_directory.cc
    storage/write_buffer.cc
    storage/write_cache.cc
    storage/write_marker_file.cc
  PUBLIC seqlink::monitor_core seqlink::metrics
  PRIVATE seqlink::seed_proto PkgConfig::ROCKSDB)
# Compiled into each program, because nothing would make the linker take them from an archive.
target_sources(seqlink_monitor INTERFACE ${CMAKE_CURRENT_SOURCE_DIR}/storage/rocksdb_crc32c.cc
                                         ${CMAKE_CURRENT_SOURCE_DIR}/storage/rocksdb_probes.cc)
target_link_libraries(seqlink_monitor INTERFACE ${ISAL_LIBRARIES})
