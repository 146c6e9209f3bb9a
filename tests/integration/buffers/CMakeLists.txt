seqlink_add_test(caller_buffer_test LABEL integration SOURCES caller_buffer_test.cc
                 LIBRARIES seqlink::messenger_test_support)
