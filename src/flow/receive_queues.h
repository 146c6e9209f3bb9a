// The queues that the sessions of one shard share, one for each channel. It counts their messages for a
// QueueMeter, and gives the sessions turns while even one message of each would be too much. See
// docs/internals/sessions.md#admission.
//
// Thread-safe. A message takes no lock and reads no clock while releases are frequent. Its mutex is held
// during WakeupHandler::schedule_wakeup.
#pragma once

#include <array>
#include <atomic>
#include <list>
#include <map>
#include <vector>

#include "common/mutex.h"
#include "flow/queue_meter.h"
#include "flow/tenant.h"

namespace seqlink::flow {

// One session's part of a channel's queue. Guarded like its Peer.
struct QueueEntry {
  std::uint64_t count = 0;
  std::uint64_t ticket = 0;  // The arrival number of the oldest message, if it has arrived at an empty entry.
  TimePoint head_since;      // When that message became the oldest.
};

class ReceiveQueues {
 public:
  class Member;
  // Which releases read the clock, and so reach the QueueMeter.
  enum class Timing : std::uint8_t { always, unless_frequent, during_backlog };

  explicit ReceiveQueues(Duration target_delay);

  // The entry has `count` messages, because some have arrived, or have been discarded.
  void update_entry(Channel channel, QueueEntry& entry, std::uint64_t count, TimePoint now);
  // `tenant` may be null. `get_time` returns the current time. Precondition: entry.count > 0.
  template <typename GetTime>
  void record_release(Channel channel, QueueEntry& entry, Tenant* tenant, Timing timing, GetTime get_time) {
    Counters& counters = counters_[channel];
    if (entry.ticket > counters.passed_ticket.load(std::memory_order_relaxed))
      counters.passed_ticket.store(entry.ticket, std::memory_order_relaxed);
    entry.ticket = 0;
    if (--entry.count == 0) counters.session_count.fetch_sub(1, std::memory_order_relaxed);
    const std::uint64_t count = counters.released_count.fetch_add(1, std::memory_order_relaxed) + 1;
    if (timing == Timing::always || (count >= counters.next_timed_count.load(std::memory_order_relaxed) &&
                                     (timing == Timing::unless_frequent || counters.has_backlog(count))))
      record_timed_release(channel, entry, tenant, get_time());
    entry.head_since = counters.released_at.load(std::memory_order_relaxed);
  }

  [[nodiscard]] QueueState get_state(Channel channel, TimePoint now) const;
  // Of the last release that has read the clock.
  [[nodiscard]] TimePoint get_release_time(Channel channel) const {
    return counters_[channel].released_at.load(std::memory_order_relaxed);
  }
  // Whether the channel has a backlog limit, or sessions that wait for a turn.
  [[nodiscard]] bool is_limiting(Channel channel) const {
    return counters_[channel].is_limiting.load(std::memory_order_relaxed);
  }

 private:
  struct alignas(64) Counters {
    std::atomic<std::uint64_t> arrived_count = 0;
    std::atomic<std::uint64_t> released_count = 0;
    std::atomic<std::uint64_t> passed_ticket = 0;  // The highest that is released.
    std::atomic<std::uint64_t> next_timed_count = 0;
    std::atomic<std::uint64_t> discarded_count = 0;
    std::atomic<TimePoint> released_at{};
    std::atomic<TimePoint> started_at{};  // When the queue last stopped being empty.
    std::atomic<std::uint32_t> session_count = 0;
    std::atomic<bool> is_limiting = false;

    [[nodiscard]] QueueMeter::Counts load_counts() const;
    [[nodiscard]] bool has_backlog(std::uint64_t released) const {
      constexpr std::uint64_t kMinBacklogCount = 8;
      return is_limiting.load(std::memory_order_relaxed) ||
             arrived_count.load(std::memory_order_relaxed) >=
                 released + discarded_count.load(std::memory_order_relaxed) + kMinBacklogCount;
    }
  };

  struct ChannelQueue {
    QueueMeter meter;
    std::uint64_t timed_count = 0;     // released_count at the last timed release.
    std::uint64_t frequent_count = 0;  // Of the releases since the last long interval.
    std::list<Member*> waiters;
  };

  void record_timed_release(Channel channel, const QueueEntry& entry, Tenant* tenant, TimePoint now);
  void add_waiter(Channel channel, Member& member) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void serve_waiters(Channel channel, TimePoint now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::array<Counters, kChannelCount> counters_;
  mutable Mutex mutex_;
  std::array<ChannelQueue, kChannelCount> queues_ ABSL_GUARDED_BY(mutex_);
  std::vector<Member*> members_ ABSL_GUARDED_BY(mutex_);
};

// A session whose peer obeys limits and turns. Guarded like its Peer. A wakeup follows each change of its
// bits.
class ReceiveQueues::Member {
 public:
  Member(ReceiveQueues& queues, WakeupHandler& handler);
  Member(const Member&) = delete;
  Member& operator=(const Member&) = delete;
  ~Member();

  // Messages have arrived. While others wait for a turn, this session joins them, and the result is 0.
  // Otherwise it is QueueMeter::get_backlog_limit.
  [[nodiscard]] std::optional<std::uint32_t> renew_limit(Channel channel);
  // Bit c: the session waits for a turn on channel c.
  [[nodiscard]] std::uint8_t get_waiting_channels() const { return waiting_channels_; }
  void handle_tick(TimePoint now);

 private:
  friend class ReceiveQueues;

  ReceiveQueues& queues_;
  WakeupHandler& handler_;
  // These two change only with the mutex held.
  std::uint32_t index_ = 0;  // In members_.
  std::atomic<std::uint8_t> waiting_channels_ = 0;
};

// The ReceiveQueues of each shard of a peer group. Thread-safe.
class ReceiveQueueTable {
 public:
  // The result lives as long as the table.
  [[nodiscard]] ReceiveQueues& use_shard(std::size_t shard_index, Duration target_delay) {
    const MutexLock lock(mutex_);
    return shards_.try_emplace(shard_index, target_delay).first->second;
  }

 private:
  Mutex mutex_;
  std::map<std::size_t, ReceiveQueues> shards_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace seqlink::flow
