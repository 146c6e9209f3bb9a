// What all simulated processes share: virtual time, the seeded random generator, the network's cuts and the
// first violation. The simulator is single-threaded.
#pragma once

#include <fmt/core.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>
#include <random>
#include <string>

#include "seqlink/types.h"

namespace seqlink::cluster::simulation {

using namespace std::chrono_literals;

inline constexpr Duration kStep = 20ms;
inline constexpr TimePoint kStartTime = TimePoint(24h);
inline constexpr Duration kConnectionTimeout = 6s;
inline constexpr Duration kLivenessBound = 10s;

// A machine on the network: the monitors come first, then the hosts of daemons.
using Machine = std::size_t;
inline constexpr std::size_t kMaxMachines = 32;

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

  // Cuts may overlap: a path opens when each of its cuts has been healed.
  void add_cut(Machine from, Machine to, int count) { cut_counts_.at(from).at(to) += count; }
  [[nodiscard]] bool can_send(Machine from, Machine to) const { return cut_counts_[from][to] == 0; }
  [[nodiscard]] bool can_connect(Machine first, Machine second) const {
    return can_send(first, second) && can_send(second, first);
  }
  // The machine's port passes handshakes, and drops the large packets of message data.
  void add_mtu_fault(Machine machine, int count) { mtu_fault_counts_.at(machine) += count; }
  [[nodiscard]] bool has_mtu_fault(Machine first, Machine second) const {
    return first != second && mtu_fault_counts_[first] + mtu_fault_counts_[second] > 0;
  }

  template <typename... Arguments>
  void require_invariant(bool holds, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (holds || violation_) return;
    violation_ = fmt::format("at {} ms: {}", (now_ - kStartTime) / 1ms,
                             fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  [[nodiscard]] const std::optional<std::string>& get_violation() const { return violation_; }

 private:
  TimePoint now_ = kStartTime;
  std::mt19937_64 random_;
  std::array<std::array<int, kMaxMachines>, kMaxMachines> cut_counts_{};
  std::array<int, kMaxMachines> mtu_fault_counts_{};
  std::optional<std::string> violation_;
};

}  // namespace seqlink::cluster::simulation
