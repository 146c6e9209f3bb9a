seqlink_add_library(session
  SOURCES
    dial_scheduler.cc
    handshake.cc
    held_messages.cc
    memory_budget.cc
    peer_application.cc
    peer_connection.cc
    peer_memory.cc
    peer_stream.cc
    peer_timers.cc
    peer_transmit.cc
    receive_channel.cc
    replay_pacer.cc
    replay_window.cc
    send_channel.cc
    send_quota.cc
  PUBLIC seqlink::wire)
