# The outside project's source, compiled here only so that the linter sees it.
add_library(package_consumer OBJECT consumer/reconnect.cc)
target_link_libraries(package_consumer PRIVATE seqlink::messenger)

if(SEQLINK_BUILD_PYTHON AND NOT SEQLINK_SANITIZERS)
  seqlink_add_pytest(test_installed_package.py package)
  seqlink_add_pytest(test_fetch_content.py package)
endif()
