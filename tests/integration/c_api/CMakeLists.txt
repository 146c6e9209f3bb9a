seqlink_add_c_executable(c_api_scenarios bad_input.c lifetime.c main.c messages.c server.c standalone.c store.c support.c)
seqlink_add_pytest(test_c_api.py integration)
