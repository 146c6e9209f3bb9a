find_package(CLI11 REQUIRED)

seqlink_add_executable(seqlink-monitor SOURCES directory_owner.cc main.cc LIBRARIES seqlink::monitor seqlink::transport CLI11::CLI11)
