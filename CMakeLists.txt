cmake_minimum_required(VERSION 3.25)
file(STRINGS include/seqlink/version.h version_line REGEX "kVersion =")
string(REGEX MATCH "[0-9]+\\.[0-9]+\\.[0-9]+" version "${version_line}")
project(seqlink VERSION ${version} LANGUAGES C CXX
        DESCRIPTION "Lossless sessions and a replicated monitor store for storage clusters")

option(SEQLINK_BUILD_MONITOR "Build the monitor client and the cluster library (needs protobuf)" ON)
option(SEQLINK_BUILD_TOOLS "Build the programs (needs SEQLINK_BUILD_MONITOR and RocksDB)" ${PROJECT_IS_TOP_LEVEL})
option(SEQLINK_BUILD_PYTHON "Build the Python module (needs SEQLINK_BUILD_MONITOR)" OFF)
option(SEQLINK_BUILD_TESTS "Build the tests and examples (needs SEQLINK_BUILD_TOOLS)" OFF)
option(SEQLINK_BUILD_FUZZERS "Build the libFuzzer targets (needs SEQLINK_BUILD_TESTS and clang)" OFF)
# Saves about a fifth of the compile time (journal/ci-time.md). The presets turn it on. It is off here because it
# needs the headers of every optional dependency.
option(SEQLINK_PRECOMPILE_HEADERS "Precompile the headers of the dependencies" OFF)
set(SEQLINK_SANITIZERS "" CACHE STRING "Value of -fsanitize for every target, such as address,undefined")
set(SEQLINK_ON_DEMAND_DIRECTORIES "^$" CACHE STRING
    "Regular expression of the test and benchmark directories that the default target does not build")

include(cmake/targets.cmake)

# The libraries that a host program links are declared while this is set. See src/common/allocation.h.
set(SEQLINK_ALLOCATION_WRAPPERS ${PROJECT_SOURCE_DIR}/src/common/allocation_wrappers.cc)
add_subdirectory(src/common)
add_subdirectory(src/wire)
add_subdirectory(src/flow)
add_subdirectory(src/session)
add_subdirectory(src/transport)
add_subdirectory(src/messenger)

if(SEQLINK_BUILD_MONITOR)
  find_package(Protobuf REQUIRED)
  if(Protobuf_VERSION MATCHES "^3\\.21\\.")
    list(APPEND SEQLINK_ALLOCATION_WRAPPERS ${PROJECT_SOURCE_DIR}/src/common/protobuf_wrappers.cc)
    seqlink_add_library(protobuf_wrappers SOURCES src/common/protobuf_wrappers.cc
                        PUBLIC seqlink::common protobuf::libprotobuf-lite)
  else()
    message(WARNING "src/common/protobuf_wrappers.cc is for protobuf 3.21. With ${Protobuf_VERSION}, an "
                    "allocation that fails inside protobuf ends the process.")
  endif()
  add_subdirectory(src/metrics)
  add_subdirectory(src/map)
  add_subdirectory(src/config)
  add_subdirectory(src/client)
  add_subdirectory(src/cluster)
  add_subdirectory(src/c_api)
endif()
if(SEQLINK_BUILD_PYTHON)
  add_subdirectory(python)
endif()
unset(SEQLINK_ALLOCATION_WRAPPERS)

if(SEQLINK_BUILD_TOOLS)
  add_subdirectory(src/consensus)
  add_subdirectory(src/monitor)
  add_subdirectory(tools/cli)
  add_subdirectory(tools/pipe)
  add_subdirectory(tools/monitor)
  add_subdirectory(tools/check)
  add_subdirectory(tools/bench)
  get_property(programs GLOBAL PROPERTY SEQLINK_PROGRAMS)
  add_custom_target(programs DEPENDS ${programs})
endif()

if(SEQLINK_BUILD_TESTS)
  enable_testing()
  add_subdirectory(examples)
  add_subdirectory(tests)
  file(GLOB benchmark_lists CONFIGURE_DEPENDS benchmarks/*/CMakeLists.txt)
  seqlink_add_subdirectories(${benchmark_lists})
endif()

if(PROJECT_IS_TOP_LEVEL)
  add_subdirectory(packaging)
endif()
