seqlink_add_library(session
  SOURCES deadlock_detector.cc flow_control.cc memory_budget.cc peer_application.cc peer_handshake.cc
          peer_receive.cc peer_replay.cc peer_timers.cc peer_transmit.cc replay_window.cc
  PUBLIC seqlink::wire)
