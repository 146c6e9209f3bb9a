seqlink_add_library(messenger
  SOURCES
    deferral_holds.cc
    delivery.cc
    event_dispatch.cc
    event_loop.cc
    incarnation_file.cc
    memory_fit.cc
    messenger.cc
    peer_link.cc
    peer_link_connection.cc
    peer_link_transmit.cc
    peer_resolver.cc
    pending_flush.cc
    runtime.cc
    runtime_identity.cc
    session.cc
    session_handle.cc
    stall_timer.cc
    tenant_table.cc
    transmit_queue.cc
    unfinished_sessions.cc
  PUBLIC seqlink::common
  PRIVATE seqlink::session seqlink::transport)
