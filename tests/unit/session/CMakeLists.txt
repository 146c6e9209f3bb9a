seqlink_add_test(session_unit_test LABEL unit SOURCES replay_window_test.cc LIBRARIES seqlink::session)
