find_package(GTest REQUIRED)
include(GoogleTest)

# The paths are in a header, because on the command line they would keep ccache from sharing any test's object
# between build directories.
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/build_paths.h CONTENT [[
#pragma once
#define SEQLINK_SOURCE_DIRECTORY "@PROJECT_SOURCE_DIR@"
#define SEQLINK_BINARY_DIRECTORY "@CMAKE_RUNTIME_OUTPUT_DIRECTORY@"
]])

# A test's own code takes longer to compile than to run, unless it is a simulator.
set(SEQLINK_TEST_OPTIMIZATION -Og)
if(SEQLINK_SANITIZERS)
  set(SEQLINK_TEST_OPTIMIZATION -O0)  # For clang, -Og is -O1.
endif()
seqlink_add_precompiled_header(test test.h -fPIE -DGTEST_HAS_PTHREAD=1 ${SEQLINK_TEST_OPTIMIZATION})
seqlink_add_precompiled_header(simulation test.h -fPIE -DGTEST_HAS_PTHREAD=1)

# seqlink_add_test(NAME LABEL unit|simulation|integration [PROCESSORS N] SOURCES ... LIBRARIES ...)
# Builds one GoogleTest program and registers each of its cases with CTest. PROCESSORS is the number of
# cores that one case keeps busy (default 1), which CTest reserves for it.
function(seqlink_add_test name)
  cmake_parse_arguments(ARG "" "LABEL;PROCESSORS" "SOURCES;LIBRARIES" ${ARGN})
  if(ARG_LABEL STREQUAL "simulation")
    seqlink_add_executable(${name} PRECOMPILED_HEADER simulation SOURCES ${ARG_SOURCES})
  else()
    seqlink_add_executable(${name} PRECOMPILED_HEADER test SOURCES ${ARG_SOURCES})
    target_compile_options(${name} PRIVATE ${SEQLINK_TEST_OPTIMIZATION})
  endif()
  target_link_libraries(${name} PRIVATE ${ARG_LIBRARIES} GTest::gmock GTest::gtest_main)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  if(NOT ARG_PROCESSORS)
    set(ARG_PROCESSORS 1)
  endif()
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES LABELS ${ARG_LABEL} TIMEOUT 600 PROCESSORS ${ARG_PROCESSORS})
endfunction()

# seqlink_add_pytest(FILE LABEL [SHARDS N] [MANY_EXITS])
# Registers one pytest file as N tests (default 1). COST starts these long tests first. MANY_EXITS is for
# hundreds of short processes: it omits the second that ThreadSanitizer sleeps in each exit.
find_program(SEQLINK_TEST_PYTHON python3 HINTS /usr/bin REQUIRED)
function(seqlink_add_pytest file label)
  cmake_parse_arguments(ARG "MANY_EXITS" "SHARDS" "" ${ARGN})
  if(NOT ARG_SHARDS)
    set(ARG_SHARDS 1)
  endif()
  foreach(shard_number RANGE 1 ${ARG_SHARDS})
    cmake_path(GET file STEM name)
    if(ARG_SHARDS GREATER 1)
      string(APPEND name .${shard_number})
    endif()
    add_test(NAME ${name} COMMAND ${SEQLINK_TEST_PYTHON} -B -m pytest -q -rsx -p skip_status -p shards
                                  --shard=${shard_number}/${ARG_SHARDS} ${CMAKE_CURRENT_SOURCE_DIR}/${file})
    set_tests_properties(${name} PROPERTIES LABELS ${label} TIMEOUT 900 PROCESSORS 2 COST 100 SKIP_RETURN_CODE 77
      ENVIRONMENT "SEQLINK_BUILD_DIRECTORY=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_BINARY_DIR}/python:${PROJECT_SOURCE_DIR}/tests/support/python")
    if(ARG_MANY_EXITS)
      set_tests_properties(${name} PROPERTIES ENVIRONMENT_MODIFICATION "TSAN_OPTIONS=string_append: atexit_sleep_ms=0")
    endif()
  endforeach()
endfunction()

# seqlink_add_fuzzer(NAME SOURCES ... LIBRARIES ... [ARGUMENTS ...])
# With the `fuzz` preset, builds one libFuzzer program and registers a short seeded run, which ARGUMENTS
# extend or override. Other presets only compile the sources, so that the linter sees them.
add_custom_target(fuzzers)
function(seqlink_add_fuzzer name)
  cmake_parse_arguments(ARG "" "" "SOURCES;LIBRARIES;ARGUMENTS" ${ARGN})
  if(SEQLINK_BUILD_FUZZERS)
    add_executable(${name} ${ARG_SOURCES})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    add_dependencies(fuzzers ${name})
    add_test(NAME ${name} COMMAND ${name} -seed=1 -runs=200000 -max_total_time=20 ${ARG_ARGUMENTS})
    set_tests_properties(${name} PROPERTIES LABELS fuzz TIMEOUT 600)
  else()
    add_library(${name} OBJECT ${ARG_SOURCES})
  endif()
  seqlink_set_compile_options(${name})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ${ARG_LIBRARIES})
endfunction()

# One directory for each kind of test and component, such as unit/consensus.
file(GLOB test_lists CONFIGURE_DEPENDS */CMakeLists.txt */*/CMakeLists.txt)
seqlink_add_subdirectories(${test_lists})
