seqlink_add_library(memory_disk SOURCES memory_disk.cc PUBLIC seqlink::monitor_core)
target_include_directories(seqlink_memory_disk PUBLIC ${PROJECT_SOURCE_DIR}/tests)
