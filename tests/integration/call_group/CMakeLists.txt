seqlink_add_test(call_group_test LABEL integration
                 SOURCES backpressure_test.cc completion_test.cc concurrency_test.cc spare_test.cc
                 LIBRARIES seqlink::messenger_test_support)
