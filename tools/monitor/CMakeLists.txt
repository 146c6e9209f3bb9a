find_package(CLI11 REQUIRED)

seqlink_add_executable(seqlink-monitor SOURCES directory_owner.cc main.cc LIBRARIES seqlink::monitor seqlink::transport CLI11::CLI11)

# The monitor frees much of its memory on another thread than the one that allocated it, which costs the C library's
# allocator 30% of the apply thread. See journal/monitor-performance.md. A sanitizer brings its own allocator.
if(NOT SEQLINK_SANITIZERS)
  pkg_check_modules(JEMALLOC REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(seqlink-monitor PRIVATE PkgConfig::JEMALLOC)
endif()
