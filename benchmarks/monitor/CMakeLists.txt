pkg_check_modules(GRPC IMPORTED_TARGET grpc++)
if(NOT GRPC_FOUND)
  return()
endif()
find_package(CLI11 REQUIRED)

protobuf_generate_cpp(etcd_sources etcd_headers etcd.proto)
seqlink_add_executable(monitor_benchmark
  SOURCES etcd_cluster.cc main.cc scenarios.cc seqlink_cluster.cc ${etcd_sources}
  LIBRARIES seqlink::deploy CLI11::CLI11 PkgConfig::GRPC)
target_include_directories(monitor_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_include_directories(monitor_benchmark SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
