// What all simulated processes share: virtual time, the seeded random generator, the network's faults and the
// first violation. The simulator is single-threaded.
#pragma once

#include <fmt/core.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <optional>
#include <random>
#include <string>

#include "seqlink/types.h"

namespace seqlink::cluster::simulation {

using namespace std::chrono_literals;

inline constexpr Duration kStep = 20ms;
inline constexpr Duration kSampleInterval = 100ms;  // Of the World's checks.
inline constexpr TimePoint kStartTime = TimePoint(24h);
inline constexpr Duration kConnectionTimeout = 6s;
inline constexpr Duration kLivenessBound = 10s;
inline constexpr Duration kUnhealthyBound = 15s;

// A machine on the network: the monitors come first, then the hosts of daemons.
using Machine = std::size_t;
inline constexpr std::size_t kMaxMachines = 105;

// What fails in one direction between two machines. The last two are on the clients' network.
enum class PathFault {
  all_packets,
  large_packets,  // Handshakes and keepalives pass, and message data does not.
  bandwidth,      // The path carries half of its load.
  dropped_dials,
  rejected_dials,
  client_packets,
  client_dials,
};
inline constexpr std::size_t kPathFaultCount = 7;

// Reads a number from the process's environment, such as SEQLINK_SEED_COUNT.
inline std::uint64_t read_setting(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

class Environment {
 public:
  explicit Environment(std::uint64_t seed) : random_(seed) {}

  [[nodiscard]] TimePoint get_time() const { return now_; }
  void advance_time() { now_ += kStep; }

  std::uint64_t draw_number() { return random_(); }
  std::size_t draw_index(std::size_t count) { return random_() % count; }
  bool draw_boolean() { return draw_index(2) == 0; }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return minimum + Duration(draw_index(static_cast<std::size_t>((maximum - minimum).count()) + 1));
  }

  // Faults may overlap: a path works when each of its faults has ended.
  void add_fault(PathFault fault, Machine from, Machine to, int count) {
    std::int16_t& fault_count = fault_counts_.at(static_cast<std::size_t>(fault)).at(from).at(to);
    fault_count = static_cast<std::int16_t>(fault_count + count);
  }
  [[nodiscard]] bool has_fault(PathFault fault, Machine from, Machine to) const {
    return fault_counts_[static_cast<std::size_t>(fault)][from][to] > 0;
  }
  [[nodiscard]] bool can_send(Machine from, Machine to) const {
    return !has_fault(PathFault::all_packets, from, to);
  }
  [[nodiscard]] bool can_connect(Machine first, Machine second) const {
    return can_send(first, second) && can_send(second, first);
  }

  // The log has a rate limit, and shows the real time.
  template <typename... Arguments>
  void write_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!is_tracing_) return;
    fmt::print(stderr, "at {} ms: {}\n", (now_ - kStartTime) / 1ms,
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  template <typename... Arguments>
  void require_invariant(bool holds, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (holds || violation_) return;
    violation_ = fmt::format("at {} ms: {}", (now_ - kStartTime) / 1ms,
                             fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  [[nodiscard]] const std::optional<std::string>& get_violation() const { return violation_; }

 private:
  bool is_tracing_ = std::getenv("SEQLINK_LOG") != nullptr;
  TimePoint now_ = kStartTime;
  std::mt19937_64 random_;
  std::array<std::array<std::array<std::int16_t, kMaxMachines>, kMaxMachines>, kPathFaultCount>
      fault_counts_{};
  std::optional<std::string> violation_;
};

}  // namespace seqlink::cluster::simulation
