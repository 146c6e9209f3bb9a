find_package(OpenSSL 3.0 REQUIRED)

seqlink_add_pytest(test_imported_functions.py integration)
if(SEQLINK_BUILD_PYTHON)
  seqlink_add_pytest(test_python_memory_limit.py python)
endif()

# A program of its own, because it replaces operator new.
seqlink_add_test(allocation_test LABEL integration PROCESSORS 2
  SOURCES caller_test.cc cluster_test.cc failure_injection.cc memory_limit_test.cc messenger_test.cc openssl_test.cc
  LIBRARIES seqlink::cluster seqlink::test_cluster seqlink::messenger_test_support OpenSSL::Crypto)
add_dependencies(allocation_test seqlink_cli seqlink-monitor)
target_compile_definitions(allocation_test PRIVATE SEQLINK_SANITIZERS="${SEQLINK_SANITIZERS}")
if(SEQLINK_SANITIZERS MATCHES "thread")
  # The C driver omits ThreadSanitizer's operator new, which is not a weak symbol.
  set_target_properties(allocation_test PROPERTIES LINKER_LANGUAGE C)
endif()
