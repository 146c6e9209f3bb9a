seqlink_add_test(call_group_simulation_test LABEL simulation SOURCES group_state_test.cc late_call_test.cc
                 LIBRARIES seqlink::session)
