find_package(GTest REQUIRED)
include(GoogleTest)

# seqlink_add_test(NAME LABEL unit|simulation|integration SOURCES ... LIBRARIES ...)
# Builds one GoogleTest program and registers each of its cases with CTest.
function(seqlink_add_test name)
  cmake_parse_arguments(ARG "" "LABEL" "SOURCES;LIBRARIES" ${ARGN})
  seqlink_add_executable(${name} SOURCES ${ARG_SOURCES}
                         LIBRARIES ${ARG_LIBRARIES} GTest::gmock GTest::gtest_main)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name} PRIVATE SEQLINK_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}"
                                             SEQLINK_BINARY_DIRECTORY="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES LABELS ${ARG_LABEL} TIMEOUT 600)
endfunction()

# One directory for each kind of test and component, such as unit/consensus.
file(GLOB test_lists CONFIGURE_DEPENDS */CMakeLists.txt */*/CMakeLists.txt)
foreach(test_list IN LISTS test_lists)
  cmake_path(GET test_list PARENT_PATH test_directory)
  add_subdirectory(${test_directory})
endforeach()
