find_package(OpenSSL 3.0 REQUIRED)

# A program of its own, because it replaces operator new.
seqlink_add_test(allocation_test LABEL integration PROCESSORS 2
  SOURCES cluster_test.cc failure_injection.cc memory_limit_test.cc messenger_test.cc
  LIBRARIES seqlink::cluster seqlink::test_cluster seqlink::messenger_test_support OpenSSL::Crypto)
add_dependencies(allocation_test seqlink_cli seqlink-monitor)
target_compile_definitions(allocation_test PRIVATE SEQLINK_SANITIZERS="${SEQLINK_SANITIZERS}")
if(SEQLINK_SANITIZERS MATCHES "thread")
  target_link_options(allocation_test PRIVATE -fno-sanitize-link-c++-runtime)  # Its operator new is not weak.
endif()
