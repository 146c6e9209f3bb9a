cmake_minimum_required(VERSION 3.25)
project(seqlink VERSION 0.1.0 LANGUAGES C CXX
        DESCRIPTION "Lossless sessions and a replicated monitor store for storage clusters")

option(SEQLINK_BUILD_MONITOR "Build the monitor and the cluster library (needs RocksDB and protobuf)" ON)
option(SEQLINK_BUILD_TOOLS "Build the programs (needs SEQLINK_BUILD_MONITOR)" ${PROJECT_IS_TOP_LEVEL})
option(SEQLINK_BUILD_PYTHON "Build the Python module (needs SEQLINK_BUILD_MONITOR)" OFF)
option(SEQLINK_BUILD_TESTS "Build the tests and examples (needs SEQLINK_BUILD_TOOLS)" OFF)

include(cmake/targets.cmake)

add_subdirectory(src/common)
add_subdirectory(src/wire)
add_subdirectory(src/session)
add_subdirectory(src/transport)
add_subdirectory(src/messenger)

if(SEQLINK_BUILD_MONITOR)
  find_package(Protobuf REQUIRED)
  add_subdirectory(src/metrics)
  add_subdirectory(src/consensus)
  add_subdirectory(src/map)
  add_subdirectory(src/client)
  add_subdirectory(src/monitor)
  add_subdirectory(src/cluster)
endif()

if(SEQLINK_BUILD_TOOLS)
  add_subdirectory(tools/cli)
  add_subdirectory(tools/pipe)
  add_subdirectory(tools/monitor)
  add_subdirectory(tools/check)
  add_subdirectory(tools/bench)
endif()

if(SEQLINK_BUILD_PYTHON)
  add_subdirectory(python)
endif()

if(SEQLINK_BUILD_TESTS)
  enable_testing()
  add_subdirectory(examples)
  add_subdirectory(tests)
endif()

if(PROJECT_IS_TOP_LEVEL)
  add_subdirectory(packaging)
endif()
