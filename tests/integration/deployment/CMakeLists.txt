seqlink_add_pytest(test_deployment.py integration)
seqlink_add_pytest(test_host_names.py integration)
# A sanitizer replaces the allocator, whose heap the test then cannot search.
if(NOT SEQLINK_SANITIZERS)
  seqlink_add_pytest(test_secret_erasure.py integration)
endif()
