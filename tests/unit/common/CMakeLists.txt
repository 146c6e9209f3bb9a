seqlink_add_test(durable_file_test LABEL unit SOURCES durable_file_test.cc LIBRARIES seqlink::common)
target_link_options(durable_file_test PRIVATE LINKER:--wrap=fsync,--wrap=rename)
seqlink_add_test(retry_budget_test LABEL unit SOURCES retry_budget_test.cc LIBRARIES seqlink::common)
seqlink_add_test(fence_history_test LABEL unit SOURCES fence_history_test.cc LIBRARIES seqlink::common)
