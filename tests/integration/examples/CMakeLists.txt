seqlink_add_pytest(test_examples.py integration)
seqlink_add_pytest(test_object_store.py integration)
seqlink_add_pytest(test_object_store_outages.py integration)

# Writes the C++ block of docs/guides/PAGE.md that contains TEXT to TEXT.inc.
function(seqlink_extract_guide_snippet page text)
  set(path ${PROJECT_SOURCE_DIR}/docs/guides/${page}.md)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  file(READ ${path} content)
  if(NOT content MATCHES "```cpp\n([^`]*${text}[^`]*)```")
    message(FATAL_ERROR "${path} has no C++ block with ${text}")
  endif()
  file(CONFIGURE OUTPUT ${text}.inc CONTENT "${CMAKE_MATCH_1}" @ONLY)
endfunction()

if(SEQLINK_BUILD_PYTHON)
  seqlink_extract_guide_snippet(fencing delivery.reject)
  seqlink_extract_guide_snippet(fencing is_fenced)
  seqlink_extract_guide_snippet(map-values install_placement)
  seqlink_add_executable(guide_service SOURCES guide_service.cc LIBRARIES seqlink::cluster)
  target_include_directories(guide_service SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
  seqlink_add_pytest(test_guides.py integration)
endif()

seqlink_extract_guide_snippet(call-groups replicate_write)
seqlink_add_test(call_group_guide_test LABEL integration SOURCES call_group_guide_test.cc
                 LIBRARIES seqlink::messenger_test_support)
target_include_directories(call_group_guide_test SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
