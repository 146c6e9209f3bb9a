seqlink_add_test(event_loop_test LABEL integration
                 SOURCES application_loop_test.cc bulk_read_test.cc host_thread_test.cc io_thread_test.cc late_dispatch_test.cc log_test.cc
                         shard_isolation_test.cc shard_test.cc shutdown_test.cc time_slice_test.cc transmit_queue_test.cc
                 LIBRARIES seqlink::messenger_test_support seqlink::transport)

seqlink_add_test(local_pause_test LABEL integration SOURCES local_pause_test.cc
                 LIBRARIES seqlink::messenger_test_support)
target_link_options(local_pause_test PRIVATE -Wl,--wrap=_ZNSt6chrono3_V212steady_clock3nowEv,--wrap=timerfd_settime)

seqlink_add_test(blocked_disk_test LABEL integration SOURCES blocked_disk_test.cc
                 LIBRARIES seqlink::messenger_test_support)
target_link_options(blocked_disk_test PRIVATE -Wl,--wrap=fsync)

seqlink_add_test(delayed_read_test LABEL integration SOURCES delayed_read_test.cc
                 LIBRARIES seqlink::messenger_test_support)
target_link_options(delayed_read_test PRIVATE -Wl,--wrap=recv)

seqlink_add_test(long_handler_test LABEL integration SOURCES long_handler_test.cc
                 LIBRARIES seqlink::messenger_test_support)
target_link_options(long_handler_test PRIVATE -Wl,--wrap=send)

seqlink_add_test(overlapping_write_test LABEL integration SOURCES overlapping_write_test.cc
                 LIBRARIES seqlink::messenger_test_support)
target_link_options(overlapping_write_test PRIVATE -Wl,--wrap=send)
