seqlink_add_test(session_unit_test LABEL unit
  SOURCES age_tracker_test.cc call_table_test.cc channel_test.cc dial_scheduler_test.cc handshake_test.cc held_messages_test.cc liveness_tracker_test.cc parameters_test.cc
          path_test.cc probe_timers_test.cc reply_watchdog_test.cc replay_limiter_test.cc slow_call_log_test.cc tenant_credit_test.cc
  LIBRARIES seqlink::session)
