seqlink_add_library(messenger
  SOURCES
    application_loop.cc
    deferral_holds.cc
    delivery.cc
    event_dispatch.cc
    incarnation_file.cc
    map_epoch_source.cc
    memory_fit.cc
    messenger.cc
    peer_incarnation_file.cc
    peer_link.cc
    peer_link_connection.cc
    peer_link_transmit.cc
    peer_resolver.cc
    pending_flush.cc
    probe_access.cc
    runtime.cc
    runtime_fencing.cc
    runtime_identity.cc runtime_tenants.cc
    send_batch.cc
    session.cc
    session_handle.cc
    session_sampler.cc
    shard.cc
    shard_dispatch.cc
    shard_input.cc
    shard_threads.cc
    shutdown_wait.cc
    stall_timer.cc
    submission_queue.cc
    tenant_table.cc
    transmit_queue.cc
    unfinished_sessions.cc
  PUBLIC seqlink::common
  PRIVATE seqlink::session seqlink::transport)
