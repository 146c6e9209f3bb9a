// Decides which ClientHello gets a certificate handshake now, and when the other dialers should return.
// Sans-I/O; not thread-safe. See journal/handshake-admission.md.
//
// The decision precedes all public-key work, and an admitted handshake keeps its slot until it ends. So an
// overloaded acceptor completes everything that it computes. Each role has its own slots and its own schedule
// of retries, so no number of clients excludes a daemon, and the reverse.
#pragma once

#include <algorithm>
#include <array>

#include "seqlink/types.h"

namespace seqlink::transport {

// As a ClientHello claims it, in order of priority.
enum class DialerRole {
  server,
  daemon,  // A daemon's connection to a monitor.
  client,
};

class HandshakeAdmission {
 public:
  HandshakeAdmission(std::size_t slots_per_role, Duration max_retry_delay)
      : slots_per_role_(slots_per_role), max_retry_delay_(max_retry_delay) {}

  // After a success, call release_slot when the handshake ends.
  [[nodiscard]] bool acquire_slot(DialerRole role) {
    std::size_t& used_slot_count = get_state(role).used_slot_count;
    if (used_slot_count == slots_per_role_) return false;
    ++used_slot_count;
    return true;
  }
  void release_slot(DialerRole role) { --get_state(role).used_slot_count; }

  // One of the two steps of a handshake has taken `duration`, on one of `thread_count` threads.
  void record_step(Duration duration, std::size_t thread_count) {
    constexpr int kSampleCount = 256;
    // A pause of the process is no cost of a handshake.
    constexpr Duration kMaxStepDuration = std::chrono::milliseconds(20);
    const Duration interval = 2 * std::min(duration, kMaxStepDuration) / static_cast<int>(thread_count);
    handshake_interval_ += (interval - handshake_interval_) / kSampleCount;
  }

  // For a dialer without a slot. The retries of a role arrive at the rate at which handshakes end. Once they
  // fill max_retry_delay, the schedule starts again, so that the excess is spread evenly too.
  [[nodiscard]] Duration reserve_retry_delay(DialerRole role, TimePoint now) {
    const TimePoint earliest_time =
        now + std::min(handshake_interval_ * static_cast<int>(slots_per_role_), max_retry_delay_) / 2;
    TimePoint& retry_time = get_state(role).last_retry_time;
    retry_time = std::max(retry_time + handshake_interval_, earliest_time);
    if (retry_time > now + max_retry_delay_) retry_time = earliest_time;
    return retry_time - now;
  }

 private:
  struct RoleState {
    std::size_t used_slot_count = 0;
    TimePoint last_retry_time;
  };

  [[nodiscard]] RoleState& get_state(DialerRole role) { return states_.at(static_cast<std::size_t>(role)); }

  const std::size_t slots_per_role_;
  const Duration max_retry_delay_;
  Duration handshake_interval_ = std::chrono::microseconds(250);
  std::array<RoleState, static_cast<std::size_t>(DialerRole::client) + 1> states_;
};

}  // namespace seqlink::transport
