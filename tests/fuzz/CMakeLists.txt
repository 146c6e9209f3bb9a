seqlink_add_fuzzer(fuzz_frames SOURCES frames.cc LIBRARIES seqlink::wire)
seqlink_add_fuzzer(fuzz_records SOURCES records.cc LIBRARIES seqlink::transport)
seqlink_add_fuzzer(fuzz_session SOURCES session.cc LIBRARIES seqlink::session)
seqlink_add_fuzzer(fuzz_control_messages SOURCES control_messages.cc LIBRARIES seqlink::memory_disk)
seqlink_add_fuzzer(fuzz_disk SOURCES disk.cc LIBRARIES seqlink::memory_disk seqlink::messenger)
seqlink_add_fuzzer(fuzz_log_segments SOURCES log_segments.cc LIBRARIES seqlink::monitor)
seqlink_add_fuzzer(fuzz_history SOURCES history.cc LIBRARIES seqlink::check)

# libFuzzer adds files to its first corpus directory, so that one is in the build tree.
foreach(corpus workload config)
  file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/${corpus})
endforeach()
seqlink_add_fuzzer(fuzz_workload SOURCES workload.cc LIBRARIES seqlink::workload
                   ARGUMENTS ${CMAKE_CURRENT_BINARY_DIR}/workload ${PROJECT_SOURCE_DIR}/workloads)
seqlink_add_fuzzer(fuzz_config SOURCES config.cc LIBRARIES seqlink::bench seqlink::cluster seqlink::monitor
                   ARGUMENTS ${CMAKE_CURRENT_BINARY_DIR}/config ${CMAKE_CURRENT_SOURCE_DIR}/config_corpus)
target_link_options(fuzz_config PRIVATE -Wl,--wrap=getaddrinfo)
