// Limits the certificate handshakes that a process has dialed and not finished. Sans-I/O; not thread-safe.
// See journal/handshake-limit.md.
//
// On idle CPUs, the next handshake starts when one ends, so they run at the speed of the dialing thread. On
// busy CPUs they end later, and so start later, and no handshake queues until its timeout.
//
// The limit protects CPUs, so the time for which a slot stays occupied follows the thread's waits for one:
// - A handshake that only waits for the network or for a paused peer loses its slot.
// - After a handshake, its slot stays unused for a while. A scheduler gives each runnable thread an equal
//   share, so without these gaps the daemon with the most traffic would bear the whole deficit.
#pragma once

#include <algorithm>
#include <array>

#include "common/run_queue_delay.h"

namespace seqlink::transport {

class HandshakeLimit {
 public:
  using Ticket = std::uint64_t;  // From 1.

  // One handshake runs at the peer while the next one runs here.
  static constexpr std::size_t kSlotCount = 2;
  // Exceeds the CPU time of both ends.
  static constexpr Duration kMaxComputeTime = std::chrono::milliseconds(5);
  // The gaps add at most 4 s to the handshakes with 200 peers, of the 10 s that a reconnect may take.
  static constexpr Duration kMaxGap = std::chrono::milliseconds(20) * kSlotCount;

  [[nodiscard]] TimePoint get_next_start() const {
    return std::ranges::min_element(slots_, {}, &Slot::free_time)->free_time;
  }

  // `delay` is that of the dialing thread. Precondition: now >= get_next_start().
  [[nodiscard]] Ticket acquire_slot(const RunQueueDelay& delay, TimePoint now) {
    // Twice the wake-ups of a handshake, whose peer may share these CPUs.
    constexpr int kMaxWaitCount = 8;
    record_delay(delay);
    *std::ranges::min_element(slots_, {}, &Slot::free_time) = {
        ++last_ticket_, now + kMaxComputeTime + kMaxWaitCount * recent_wait_};
    return last_ticket_;
  }

  // Has no effect with a `ticket` of 0, or if the handshake has lost its slot.
  void release_slot(Ticket ticket, bool needs_gap, TimePoint now) {
    constexpr int kGapPerWait = 25;
    const auto slot = std::ranges::find(slots_, ticket, &Slot::ticket);
    if (ticket == 0 || slot == slots_.end()) return;
    *slot = {0, now + (needs_gap ? std::min(kGapPerWait * mean_wait_, kMaxGap) : Duration())};
  }

 private:
  struct Slot {
    Ticket ticket = 0;
    TimePoint free_time;
  };

  void record_delay(const RunQueueDelay& delay) {
    if (delay.wait_count <= last_delay_.wait_count) return;
    const Duration wait =
        (delay.wait_time - last_delay_.wait_time) / (delay.wait_count - last_delay_.wait_count);
    recent_wait_ = std::max(wait, (recent_wait_ + wait) / 2);
    mean_wait_ += (std::min(wait, kMaxGap) - mean_wait_) / 8;
    last_delay_ = delay;
  }

  std::array<Slot, kSlotCount> slots_;
  Ticket last_ticket_ = 0;
  RunQueueDelay last_delay_;
  Duration recent_wait_{};  // Rises at once, because a slot that is lost too early adds to an overload.
  Duration mean_wait_{};
};

}  // namespace seqlink::transport
