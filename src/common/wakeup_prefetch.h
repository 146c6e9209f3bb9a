// Nearly every message touches the same few cache lines, on about 15 pages, and a thread that wakes misses
// them one after another. So their users record the addresses, and a poller prefetches them together when it
// wakes. See journal/message-cost.md. Each thread has its own table, and a stale address is harmless.
#pragma once

#include <array>
#include <cstdint>

namespace seqlink {

enum class HotData : std::uint8_t {
  send_usage,
  inbox_usage,
  inbox_limits,
  send_gate,
  inbox_gate,
  large_block,
  small_block,
  heap_byte_count,
  reserve_state,
  cipher_functions,
  encryption_code,
  decryption_code,
  send_buffer,
  receive_buffer,
  next_task,
  wakeup_limiter,
  config,
  shard,
  shard_mutex,
  ready_links,
  probe_entries,
  message_handler,
  work_number,
  count
};

namespace detail {
inline constinit thread_local std::array<const void*, static_cast<std::size_t>(HotData::count)>
    hot_addresses{};
}  // namespace detail

inline void record_hot_address(HotData data, const void* address) {
  detail::hot_addresses[static_cast<std::size_t>(data)] = address;
}

template <std::size_t kCount>
void prefetch_addresses(const std::array<const void*, kCount>& addresses) {
#pragma GCC unroll 32
  for (const void* address : addresses) __builtin_prefetch(address);
  asm volatile("");  // GCC removes the calls to a function that only prefetches.
}

inline void prefetch_hot_addresses() { prefetch_addresses(detail::hot_addresses); }

}  // namespace seqlink
