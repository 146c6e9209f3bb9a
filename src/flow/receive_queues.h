// The queues that the sessions of one shard share, one for each channel. It counts their messages for a
// QueueMeter, and divides the meter's limit among them. See docs/internals/sessions.md#admission.
//
// A *source* is a tenant, or a session that has none. Each source gets the same limit, and a tenant's
// sessions share it. Sessions take turns while even one message of each would be too much: within their
// tenant, or among all sources.
//
// Thread-safe. A message takes no lock and reads no clock while releases are frequent. Its mutex is held
// during WakeupHandler::schedule_wakeup.
#pragma once

#include <array>
#include <atomic>
#include <list>
#include <map>
#include <utility>
#include <vector>

#include "common/mutex.h"
#include "flow/queue_meter.h"
#include "flow/tenant.h"

namespace seqlink::flow {

// One session's part of a channel's queue. Guarded like its Peer.
struct QueueEntry {
  std::uint64_t count = 0;
  std::uint64_t backlog_count = 0;    // See ReceiveQueues::update_backlog.
  std::uint32_t unlimited_count = 0;  // See ReceiveQueues::update_unlimited.
  std::uint32_t announced_count = 0;  // See ReceiveQueues::update_announced.
  // One message at a time is sampled: its arrival number or 0. Its release, or a later one's, ends that.
  std::uint64_t ticket = 0;
  SequenceNumber sampled_sequence;
  bool has_release = false;         // Since the entry was empty.
  bool has_only_announced = false;  // As of the last update_announced.
  TimePoint sampled_at;
  TimePoint head_since;     // When the oldest message became the oldest.
  Duration service_time{};  // Of the last message that found the entry empty, if later arrivals passed it.
};

class ReceiveQueues {
 public:
  class Member;
  struct TenantQueues;
  // Which releases read the clock, and so reach the QueueMeter.
  enum class Timing : std::uint8_t { always, unless_frequent, during_backlog };

  explicit ReceiveQueues(Duration target_delay);

  // One call of each for a client's session, whose entries are empty at the second.
  [[nodiscard]] TenantQueues& add_tenant_session(const Tenant& tenant);
  void remove_tenant_session(TenantQueues& tenant);

  // The entry has `count` messages, because some have arrived, or have been discarded. `tenant` may be null.
  void update_entry(Channel channel, QueueEntry& entry, TenantQueues* tenant, std::uint64_t count,
                    SequenceNumber last_received, TimePoint now);
  // `count` of the entry's messages wait only for their source's turn. Sources without a backlog overtake
  // them, but they are a queue nonetheless.
  void update_backlog(Channel channel, QueueEntry& entry, std::uint64_t count) {
    if (count != entry.backlog_count)
      counters_[channel].backlog_count += count - std::exchange(entry.backlog_count, count);
  }
  // The entry's peer obeys no limit, and `count` of its messages are ahead of another source's next one.
  void update_unlimited(Channel channel, QueueEntry& entry, std::uint32_t count) {
    if (count != entry.unlimited_count)
      counters_[channel].unlimited_count += count - std::exchange(entry.unlimited_count, count);
  }
  void record_unlimited_arrivals(Channel channel, std::uint64_t count) {
    counters_[channel].unlimited_arrived_count.fetch_add(count, std::memory_order_relaxed);
  }
  // `count` further messages wait at their sender for credit. Call after each change of entry.count too.
  void update_announced(Channel channel, QueueEntry& entry, TenantQueues* tenant, std::uint32_t count) {
    if (count != 0 || entry.announced_count != 0) [[unlikely]]
      replace_announced(channel, entry, tenant, count);
  }
  // `get_time` returns the current time. Precondition: entry.count > 0.
  template <typename GetTime>
  void record_release(Channel channel, QueueEntry& entry, TenantQueues* tenant, SequenceNumber last_released,
                      Timing timing, GetTime get_time) {
    Counters& counters = counters_[channel];
    const bool is_first = !std::exchange(entry.has_release, true);
    const std::uint64_t ticket = last_released >= entry.sampled_sequence ? std::exchange(entry.ticket, 0) : 0;
    if (const std::uint64_t passed_ticket = counters.passed_ticket.load(std::memory_order_relaxed);
        ticket > passed_ticket) {
      counters.passed_ticket.store(ticket, std::memory_order_relaxed);
      counters.passed_arrived_at.store(entry.sampled_at, std::memory_order_relaxed);
      if (is_first) entry.service_time = {};
    } else if (is_first && ticket != 0 && timing != Timing::during_backlog) {
      entry.service_time =
          counters.is_passed_by_most(ticket) ? get_time() - entry.head_since : Duration::zero();
    }
    --entry.count;
    remove_messages(channel, entry, tenant, 1);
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
  // See QueueMeter::is_held_by_unlimited.
  [[nodiscard]] bool is_held_by_unlimited(Channel channel) const {
    return is_limiting(channel) && counters_[channel].is_held_by_unlimited.load(std::memory_order_relaxed);
  }

  // A tenant's part of each queue. It is opaque to the caller.
  struct TenantQueues {
    struct Queue {
      std::atomic<std::uint64_t> message_count = 0;
      std::atomic<std::uint32_t> session_count = 0;  // Of those with a queued message.
      std::atomic<std::uint32_t> announced_count = 0;
      std::atomic<std::uint32_t> announcing_session_count = 0;  // Of those that have only announced messages.
      // The mutex guards the rest.
      TimePoint released_at;
      TimePoint stopped_at;
      std::list<Member*> waiters;
    };

    const Tenant* tenant = nullptr;
    std::size_t session_count = 0;
    std::array<Queue, kChannelCount> queues;
  };

 private:
  struct alignas(64) Counters {
    std::atomic<std::uint64_t> arrived_count = 0;
    std::atomic<std::uint64_t> released_count = 0;
    std::atomic<std::uint64_t> passed_ticket = 0;  // The highest that is released.
    std::atomic<TimePoint> passed_arrived_at{};
    std::atomic<std::uint64_t> next_timed_count = 0;
    std::atomic<std::uint64_t> discarded_count = 0;
    std::atomic<std::uint64_t> backlog_count = 0;
    std::atomic<TimePoint> released_at{};
    std::atomic<TimePoint> started_at{};          // When the queue last stopped being empty.
    std::atomic<std::uint32_t> source_count = 0;  // Of those with a queued message.
    std::atomic<std::uint32_t> unlimited_count = 0;
    std::atomic<std::uint32_t> announced_count = 0;
    std::atomic<std::uint32_t> announcing_source_count = 0;
    std::atomic<std::uint64_t> announced_arrived_count = 0;
    std::atomic<std::uint64_t> unlimited_arrived_count = 0;
    std::atomic<bool> is_limiting = false;
    std::atomic<bool> is_held_by_unlimited = false;

    [[nodiscard]] QueueMeter::Counts load_counts() const;
    // Workers that share a FIFO queue also reorder a few messages.
    [[nodiscard]] bool is_passed_by_most(std::uint64_t ticket) const {
      return 4 * (passed_ticket - ticket) >= 3 * (arrived_count - ticket);
    }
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

  // They have left entry.count already.
  void remove_messages(Channel channel, const QueueEntry& entry, TenantQueues* tenant, std::uint64_t count) {
    if (tenant != nullptr) tenant->queues[channel].message_count.fetch_sub(count, std::memory_order_relaxed);
    if (entry.count == 0 && (tenant == nullptr || tenant->queues[channel].session_count.fetch_sub(
                                                      1, std::memory_order_relaxed) == 1))
      counters_[channel].source_count.fetch_sub(1, std::memory_order_relaxed);
  }
  void replace_announced(Channel channel, QueueEntry& entry, TenantQueues* tenant, std::uint32_t count);
  void record_timed_release(Channel channel, const QueueEntry& entry, TenantQueues* tenant, TimePoint now);
  static void add_waiter(std::list<Member*>& waiters, Channel channel, Member& member);
  static void stop_member(std::list<Member*>& waiters, Channel channel, Member& member);
  void stop_tenant_above_limit(Channel channel, TenantQueues& tenant, TimePoint now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] std::uint64_t bound_by_unpassed(Channel channel, std::uint64_t count) const;
  [[nodiscard]] std::uint64_t count_messages(Channel channel, const TenantQueues& tenant) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] std::uint64_t count_sessions(Channel channel, const TenantQueues& tenant) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  static void give_turns(std::list<Member*>& waiters, Channel channel, std::uint64_t count);
  void serve_waiters(Channel channel, TimePoint now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void serve_tenant(Channel channel, TenantQueues& tenant, std::uint64_t turn_count, TimePoint now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::array<Counters, kChannelCount> counters_;
  mutable Mutex mutex_;
  std::array<ChannelQueue, kChannelCount> queues_ ABSL_GUARDED_BY(mutex_);
  std::vector<Member*> members_ ABSL_GUARDED_BY(mutex_);
  std::map<const Tenant*, TenantQueues> tenants_ ABSL_GUARDED_BY(mutex_);
};

// A session whose peer obeys limits and turns. Guarded like its Peer. A wakeup follows each change of its
// bits.
class ReceiveQueues::Member {
 public:
  Member(ReceiveQueues& queues, TenantQueues* tenant, WakeupHandler& handler);
  Member(const Member&) = delete;
  Member& operator=(const Member&) = delete;
  ~Member();

  // Messages have arrived. Returns what the session may have queued, if that is limited. With 0, it waits for
  // a turn.
  [[nodiscard]] std::optional<std::uint32_t> renew_limit(Channel channel, TimePoint now);
  // Bit c: the session waits for a turn on channel c.
  [[nodiscard]] std::uint8_t get_waiting_channels() const { return waiting_channels_; }
  void handle_tick(TimePoint now);

 private:
  friend class ReceiveQueues;

  ReceiveQueues& queues_;
  TenantQueues* const tenant_;  // Null unless the peer is a client.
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
