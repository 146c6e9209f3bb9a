seqlink_add_library(messenger
  SOURCES event_loop.cc incarnation_file.cc messenger.cc peer_link.cc peer_resolver.cc runtime.cc runtime_identity.cc session.cc
          event_dispatch.cc
          run_queue_delay.cc stall_timer.cc transmit_queue.cc
  PUBLIC seqlink::common
  PRIVATE seqlink::session seqlink::transport)
