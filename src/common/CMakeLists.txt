find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(tl-expected REQUIRED)

seqlink_add_library(common
  SOURCES address.cc allocation.cc allocation_wrappers.cc assert.cc cpu_count.cc enum_names.cc extent_pool.cc
          fallback_memory.cc file.cc fork.cc log.cc message.cc mutex.cc payload_memory.cc slab_pool.cc
          block_cache.cc buffer_pool.cc client_id.cc fence_history.cc gathered_payload.cc release_queue.cc run_queue_delay.cc
          types.cc
  PUBLIC tl::expected fmt::fmt spdlog::spdlog Threads::Threads)

# Only the macros of thread_annotations.h, which no installed header includes.
target_link_libraries(seqlink_common PUBLIC $<BUILD_INTERFACE:absl::core_headers>)
