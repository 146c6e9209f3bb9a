// Bounds the deferred messages of one send limit. A handler cannot wait for memory, so it is not run while a
// maximum-size message on a higher channel might not fit. Other threads wait before they defer one.
//
// No deadlock: the gate of a channel is closed only while messages are deferred above it, and those wait only
// for higher channels.
#pragma once

#include <atomic>
#include <map>

#include "common/mutex.h"
#include "session/message_limits.h"
#include "session/peer_host.h"

namespace seqlink::session {

// Thread-safe. Its mutex is held during WakeupHandler::schedule_wakeup.
class DeferralGate {
 public:
  // No gate is closed while less than `min_closing_bytes` is in use.
  DeferralGate(std::size_t limit_bytes, std::size_t min_closing_bytes, const wire::MessageLimits& limits,
               const Watermarks& watermarks);

  // Each of these is followed by update_gate.
  void add_deferred_bytes(Channel channel, std::size_t bytes);
  void remove_deferred_bytes(Channel channel, std::size_t bytes);
  // `used_bytes` includes the deferred bytes. If a channel opens, this wakes the waiters in FIFO order.
  void update_gate(const std::atomic<std::size_t>& used_bytes);

  [[nodiscard]] std::size_t get_deferred_bytes() const { return total_bytes_; }
  // Whether the messages of `channel` must wait for their dispatch.
  [[nodiscard]] bool is_closed(Channel channel) const { return channel < closed_channel_count_; }
  // Returns is_closed(channel). If that is true, a wakeup of `handler` follows. A `ticket` of 0 is replaced
  // by the last position in the queue.
  [[nodiscard]] bool wait_if_closed(Channel channel, std::uint64_t& ticket, WakeupHandler& handler);
  [[nodiscard]] bool has_other_waiter(const WakeupHandler& handler) const;
  // Sets `ticket` to 0.
  void cancel_wait(std::uint64_t& ticket);

 private:
  // These two change only with mutex_ held.
  std::atomic<std::size_t> total_bytes_ = 0;
  std::atomic<Channel> closed_channel_count_ = 0;
  const std::size_t limit_bytes_;
  const std::size_t min_closing_bytes_;
  std::size_t max_message_cost_ = 0;
  const Watermarks watermarks_;

  mutable Mutex mutex_;
  std::array<std::size_t, kChannelCount> channel_bytes_ ABSL_GUARDED_BY(mutex_){};
  std::map<std::uint64_t, WakeupHandler*> waiters_ ABSL_GUARDED_BY(mutex_);  // By ticket.
  std::uint64_t last_ticket_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace seqlink::session
