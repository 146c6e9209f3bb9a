find_package(CLI11 REQUIRED)

seqlink_add_executable(seqlink-monitor SOURCES main.cc LIBRARIES seqlink::monitor seqlink::transport CLI11::CLI11)
target_compile_definitions(seqlink-monitor PRIVATE SEQLINK_VERSION="${PROJECT_VERSION}")
