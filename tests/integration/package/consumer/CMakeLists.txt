# An outside project. It fetches seqlink from SEQLINK_GIT_URL if that is set, and else finds the installed package.
cmake_minimum_required(VERSION 3.25)
project(consumer LANGUAGES CXX)

if(SEQLINK_GIT_URL)
  include(FetchContent)
  set(SEQLINK_BUILD_MONITOR OFF)
  FetchContent_Declare(seqlink GIT_REPOSITORY ${SEQLINK_GIT_URL} GIT_TAG main)
  FetchContent_MakeAvailable(seqlink)
else()
  find_package(seqlink 0.2 REQUIRED ${SEQLINK_COMPONENTS})
endif()

add_executable(reconnect reconnect.cc)
target_link_libraries(reconnect PRIVATE seqlink::messenger)

if(CLUSTER_SOURCE)
  add_executable(cluster_daemon ${CLUSTER_SOURCE})
  target_link_libraries(cluster_daemon PRIVATE seqlink::cluster)
endif()
