// The verdict of the checks: a count for each kind of violation, with the first few described.
#pragma once

#include <fmt/core.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace seqlink::check {

enum class Violation {
  lost,
  duplicated,
  reordered,
  corrupted,
  stale_incarnation,
  stalled,
  slow_operation,
  undrained,
  slow_reconnect,
  memory,
  replica_diverged,
  missing_replica,
  call_result,
  monitor_prefix,
  monitor_linearizability,
};
inline constexpr std::array<std::string_view, 15> kViolationNames = {
    "lost",           "duplicated",        "reordered",
    "corrupted",      "stale_incarnation", "stalled",
    "slow_operation", "undrained",         "slow_reconnect",
    "memory",         "replica_diverged",  "missing_replica",
    "call_result",    "monitor_prefix",    "monitor_linearizability"};

struct Findings {
  static constexpr std::size_t kMaxDescriptions = 5;  // For each kind of violation, and for errors.

  std::array<std::uint64_t, kViolationNames.size()> counts{};
  std::array<std::vector<std::string>, kViolationNames.size()> descriptions;
  // Reasons why the history proves less than it should, such as a missing daemon.
  std::uint64_t error_count = 0;
  std::vector<std::string> errors;

  // Does nothing if `count` is 0.
  template <typename... Arguments>
  void add_violation(Violation kind, std::uint64_t count, fmt::format_string<Arguments...> format,
                     Arguments&&... arguments) {
    const auto index = static_cast<std::size_t>(kind);
    counts[index] += count;
    if (count == 0 || descriptions[index].size() == kMaxDescriptions) return;
    descriptions[index].push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  void add_error(std::string message) {
    if (++error_count <= kMaxDescriptions) errors.push_back(std::move(message));
  }
};

}  // namespace seqlink::check
