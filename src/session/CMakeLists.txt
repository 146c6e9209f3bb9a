seqlink_add_library(session
  SOURCES
    deferral_gate.cc
    delay_limiter.cc
    dial_scheduler.cc
    handshake.cc
    held_messages.cc
    memory_account.cc
    memory_budget.cc
    message_limits.cc
    peer_ages.cc
    peer_application.cc
    peer_calls.cc
    peer_connection.cc peer_dial.cc
    peer_keepalive.cc
    peer_memory.cc
    peer_stream.cc
    peer_timers.cc
    peer_transmit.cc
    receive_channel.cc
    replay_limiter.cc
    send_channel.cc
    send_quota.cc
  PUBLIC seqlink::wire)
