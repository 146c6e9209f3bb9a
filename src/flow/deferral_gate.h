// Bounds the deferred messages of one send limit. A handler cannot wait for memory, so it is not run while a
// maximum-size message on a higher channel might not fit, or while one session has deferred more than its
// bound. Other threads wait before they defer one.
//
// That wait is short only if the deferred messages drain. So those of slow and stuck peers close the gate
// only at the limit itself. Once stuck peers alone hold nearly all of it, the gate is saturated: it stays
// open, and deferrals fail.
//
// No deadlock: the gate of a channel is closed only while messages are deferred above it, here or at another
// gate, and those wait only for higher channels.
#pragma once

#include <atomic>
#include <map>
#include <vector>

#include "common/mutex.h"
#include "flow/message_limits.h"
#include "flow/usage_counter.h"
#include "flow/wakeup_handler.h"

namespace seqlink::flow {

// The deferred messages of one channel of one session.
struct Backlog {
  enum class State : std::uint8_t { draining, slow, stuck };

  std::size_t bytes = 0;
  State state = State::draining;
  bool is_oversized = false;  // It has several messages, and exceeds the bound for one session.
};

// Thread-safe. Its mutex is held during WakeupHandler::schedule_wakeup, and never with that of another gate.
class DeferralGate : public std::enable_shared_from_this<DeferralGate> {
 public:
  // No watermark closes the gate while less than `min_closing_bytes` is in use.
  DeferralGate(std::size_t limit_bytes, std::size_t min_closing_bytes, const wire::MessageLimits& limits,
               const Watermarks& watermarks);

  // update_gate follows.
  void replace_backlog(Channel channel, const Backlog& previous, const Backlog& next);
  // `usage` includes the deferred bytes, and `stuck_bytes` are accepted ones. If a channel opens, this
  // wakes the waiters in FIFO order.
  void update_gate(const UsageCounter& usage, std::size_t stuck_bytes);
  // A handler of `channel`, which `source` has dispatched, has deferred a message at this gate. If this gate
  // is closed for that channel, so is `source` until this one opens.
  void extend_closure(DeferralGate& source, Channel channel);

  [[nodiscard]] std::size_t get_deferred_bytes() const { return total_bytes_; }
  // Whether the messages of `channel` must wait for their dispatch.
  [[nodiscard]] bool is_closed(Channel channel) const { return channel < closed_channel_count_; }
  [[nodiscard]] std::size_t get_stuck_bytes() const { return stuck_bytes_; }
  [[nodiscard]] std::size_t get_draining_bytes() const { return draining_bytes_; }
  [[nodiscard]] bool is_saturated() const { return is_saturated_; }
  // Returns is_closed(channel). If that is true, a wakeup of `handler` follows. A `ticket` of 0 is replaced
  // by the last position in the queue.
  [[nodiscard]] bool wait_if_closed(Channel channel, std::uint64_t& ticket, WakeupHandler& handler);
  // Another gate that this one has closed counts as a waiter.
  [[nodiscard]] bool has_other_waiter(const WakeupHandler& handler) const;
  // Sets `ticket` to 0.
  void cancel_wait(std::uint64_t& ticket);

 private:
  struct ChannelBacklogs {
    std::size_t bytes = 0;
    std::size_t draining_bytes = 0;
    std::size_t oversized_count = 0;  // Of the draining ones.
    std::size_t closure_count = 0;    // The other gates that have closed this channel and those below it.
  };

  struct Closure {
    std::shared_ptr<DeferralGate> gate;
    Channel channel = 0;

    bool operator==(const Closure&) const = default;
  };

  [[nodiscard]] Channel count_closed_channels(std::size_t used_bytes) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void publish_closed_channels() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void add_closures(Channel channel, int count_change);

  // These five change only with mutex_ held.
  std::atomic<std::size_t> draining_bytes_ = 0;
  std::atomic<std::size_t> stuck_bytes_ = 0;
  std::atomic<std::size_t> total_bytes_ = 0;
  std::atomic<Channel> closed_channel_count_ = 0;
  std::atomic<bool> is_saturated_ = false;
  const std::size_t limit_bytes_;
  const std::size_t min_closing_bytes_;
  std::size_t max_message_cost_ = 0;
  const Watermarks watermarks_;

  mutable Mutex mutex_;
  std::array<ChannelBacklogs, kChannelCount> channels_ ABSL_GUARDED_BY(mutex_){};
  Channel own_closed_count_ ABSL_GUARDED_BY(mutex_) = 0;   // Without the closures by other gates.
  std::vector<Closure> closures_ ABSL_GUARDED_BY(mutex_);  // Of other gates.
  std::map<std::uint64_t, WakeupHandler*> waiters_ ABSL_GUARDED_BY(mutex_);  // By ticket.
  std::uint64_t last_ticket_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace seqlink::flow
