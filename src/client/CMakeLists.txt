find_package(OpenSSL 3.0 REQUIRED)

seqlink_add_proto_library(client_proto protocol.proto PUBLIC seqlink::map_proto)
seqlink_add_proto_library(membership_proto membership.proto)

seqlink_add_library(client
  SOURCES cluster_directory.cc map_caller.cc monitor_client_access.cc monitor_link.cc send_window.cc watch.cc
          lease.cc lock.cc request_router_followers.cc request_router_leases.cc request_router_sessions.cc session_policy.cc
          abandoned_writes.cc take_over.cc request_router_writes.cc watch_stream.cc
          daemon_admin.cc monitor_admin.cc monitor_admin_recovery.cc
          monitor_client.cc monitor_client_transaction.cc monitor_selector.cc protocol.cc request_router.cc
          monitor_client_backup.cc monitor_client_events.cc monitor_client_map.cc quota_table.cc quota_updates.cc revoked_keys_file.cc
  PUBLIC seqlink::messenger seqlink::map seqlink::client_proto seqlink::membership_proto seqlink::config
  PRIVATE seqlink::flow OpenSSL::Crypto)
