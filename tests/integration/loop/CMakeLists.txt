seqlink_add_test(event_loop_test LABEL integration
                 SOURCES host_thread_test.cc io_thread_test.cc log_test.cc time_slice_test.cc transmit_queue_test.cc
                 LIBRARIES seqlink::messenger_test_support seqlink::transport)
