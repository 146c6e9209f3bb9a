seqlink_add_test(messenger_unit_test LABEL unit
                 SOURCES cpu_shortage_detector_test.cc extent_pool_test.cc memory_fit_test.cc mutex_test.cc
                         payload_test.cc ring_queue_test.cc slab_pool_test.cc turn_allocator_test.cc wakeup_limiter_test.cc
                         bad_path_table_test.cc buffer_pool_test.cc tenant_table_test.cc
                 LIBRARIES seqlink::messenger)
