// The history of one audit process. It survives SIGKILL: frequent operations go to a shared mapping of a
// descriptor that the orchestrator holds, and infrequent events go to standard output as JSON lines.
// processes.py reads both. Every function is safe from any thread.
#pragma once

#include <atomic>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <string_view>

#include "seqlink/cluster_map.h"

namespace audit {

using Json = nlohmann::json;

inline constexpr std::size_t kRecordBytes = 72;

// A record's `result` is one of these, or kFirstErrorResult plus a seqlink::ErrorCode.
inline constexpr std::uint8_t kPendingResult = 0;
inline constexpr std::uint8_t kOkResult = 1;
inline constexpr std::uint8_t kFirstErrorResult = 2;

[[nodiscard]] inline std::uint8_t encode_error(seqlink::ErrorCode code) {
  return kFirstErrorResult + static_cast<std::uint8_t>(code);
}

// CLOCK_MONOTONIC, which all processes of the machine share.
[[nodiscard]] std::uint64_t get_time_ns();

// Stores `value` after all earlier stores, so that a killed process leaves no half-written record valid.
inline void publish_field(std::uint8_t& field, std::uint8_t value) {
  std::atomic_ref(field).store(value, std::memory_order_release);
}

// Writes one line with `fields`, the event's name and the current time.
void write_event(std::string_view name, Json fields = Json::object());

[[nodiscard]] Json encode_daemon_list(const seqlink::DaemonList& list);

// Prints `message` and exits with status 1.
[[noreturn]] void exit_with_error(std::string_view message);

template <typename T>
T get_value_or_exit(seqlink::Result<T> result) {
  if (!result) exit_with_error(result.error().message);
  return std::move(*result);
}

// An array of zeroed slots. Slot 0 holds the number of allocated slots.
class Recorder {
 public:
  explicit Recorder(int descriptor);

  template <typename Record>
  [[nodiscard]] Record& allocate_record() {
    static_assert(sizeof(Record) == kRecordBytes);
    return *reinterpret_cast<Record*>(allocate_slot());
  }

  [[nodiscard]] std::uint32_t get_slot_index(const void* record) const {
    return (static_cast<const std::byte*>(record) - slots_) / kRecordBytes;
  }

 private:
  std::byte* allocate_slot();

  std::byte* slots_ = nullptr;
  std::size_t slot_capacity_ = 0;
};

}  // namespace audit
