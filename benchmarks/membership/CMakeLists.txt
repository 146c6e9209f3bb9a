find_package(CLI11 REQUIRED)

seqlink_add_executable(membership_benchmark SOURCES main.cc LIBRARIES seqlink::cluster seqlink::deploy CLI11::CLI11)
target_include_directories(membership_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
