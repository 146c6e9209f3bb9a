#include "flow/receive_queues.h"

#include <algorithm>
#include <utility>

#include "flow/message_limits.h"

namespace seqlink::flow {
namespace {

// After this many releases that are less than kShortReleaseInterval apart, only one in as many is timed.
constexpr std::uint64_t kReleasesPerClockRead = 32;
constexpr Duration kShortReleaseInterval = std::chrono::microseconds(200);

}  // namespace

ReceiveQueues::ReceiveQueues(Duration target_delay) {
  for (ChannelQueue& queue : queues_) queue.meter = QueueMeter(target_delay);
}

QueueMeter::Counts ReceiveQueues::Counters::load_counts() const {
  const std::uint64_t released = released_count;
  const std::uint64_t finished = released + discarded_count;
  const std::uint64_t passed = passed_ticket;
  const std::uint64_t arrived = arrived_count;
  return {.released_count = released,
          .queued_count = subtract_saturating(arrived, finished),
          .unpassed_count = subtract_saturating(arrived, passed),
          .session_count = session_count};
}

void ReceiveQueues::update_entry(Channel channel, QueueEntry& entry, std::uint64_t count, TimePoint now) {
  Counters& counters = counters_[channel];
  const std::uint64_t previous_count = std::exchange(entry.count, count);
  if (count < previous_count) [[unlikely]] {
    counters.discarded_count += previous_count - count;
    if (count == 0) --counters.session_count;
    return;
  }
  const std::uint64_t ticket =
      counters.arrived_count.fetch_add(count - previous_count, std::memory_order_relaxed) + 1;
  if (previous_count > 0) return;
  entry.ticket = ticket;
  entry.head_since = now;
  if (counters.session_count.fetch_add(1, std::memory_order_relaxed) == 0)
    counters.started_at.store(now, std::memory_order_relaxed);
}

void ReceiveQueues::record_timed_release(Channel channel, const QueueEntry& entry, Tenant* tenant,
                                         TimePoint now) {
  Counters& counters = counters_[channel];
  // A tenant's sessions wait for each other, which says nothing about the wait of another tenant.
  const TimePoint head_since =
      tenant == nullptr
          ? entry.head_since
          : std::max(entry.head_since, tenant->released_at[channel].exchange(now, std::memory_order_relaxed));
  const MutexLock lock(mutex_);
  ChannelQueue& queue = queues_[channel];
  const QueueMeter::Counts counts = counters.load_counts();
  const TimePoint previous_time = counters.released_at.load(std::memory_order_relaxed);
  now = std::max(now, previous_time);
  const auto release_count = static_cast<Duration::rep>(
      counts.released_count - std::exchange(queue.timed_count, counts.released_count));
  queue.frequent_count =
      now - previous_time <= release_count * kShortReleaseInterval ? queue.frequent_count + release_count : 0;
  const bool is_frequent = queue.frequent_count >= kReleasesPerClockRead;
  counters.next_timed_count.store(counts.released_count + (is_frequent ? kReleasesPerClockRead : 1),
                                  std::memory_order_relaxed);
  counters.released_at.store(now, std::memory_order_relaxed);
  if (queue.meter.record_release(counts, counters.started_at.load(std::memory_order_relaxed), head_since,
                                 now)) {
    for (Member* member : members_) {
      if ((member->waiting_channels_ >> channel & 1U) != 0) continue;
      add_waiter(channel, *member);
      member->handler_.schedule_wakeup();
    }
  }
  serve_waiters(channel, now);
}

QueueState ReceiveQueues::get_state(Channel channel, TimePoint now) const {
  const MutexLock lock(mutex_);
  return queues_[channel].meter.get_state(now);
}

void ReceiveQueues::add_waiter(Channel channel, Member& member) {
  queues_[channel].waiters.push_back(&member);
  member.waiting_channels_ |= static_cast<std::uint8_t>(1U << channel);
}

void ReceiveQueues::serve_waiters(Channel channel, TimePoint now) {
  ChannelQueue& queue = queues_[channel];
  std::uint64_t turn_count =
      queue.waiters.empty() ? 0 : queue.meter.take_turn_count(counters_[channel].load_counts(), now);
  for (; turn_count > 0 && !queue.waiters.empty(); --turn_count) {
    Member& member = *queue.waiters.front();
    queue.waiters.pop_front();
    member.waiting_channels_ &= static_cast<std::uint8_t>(~(1U << channel));
    member.handler_.schedule_wakeup();
  }
  counters_[channel].is_limiting.store(!queue.waiters.empty() || queue.meter.get_backlog_limit().has_value(),
                                       std::memory_order_relaxed);
}

ReceiveQueues::Member::Member(ReceiveQueues& queues, WakeupHandler& handler)
    : queues_(queues), handler_(handler) {
  const MutexLock lock(queues_.mutex_);
  index_ = static_cast<std::uint32_t>(queues_.members_.size());
  queues_.members_.push_back(this);
}

ReceiveQueues::Member::~Member() {
  const MutexLock lock(queues_.mutex_);
  queues_.members_[index_] = queues_.members_.back();
  queues_.members_[index_]->index_ = index_;
  queues_.members_.pop_back();
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    if ((waiting_channels_ >> channel & 1U) != 0) queues_.queues_[channel].waiters.remove(this);
  }
}

std::optional<std::uint32_t> ReceiveQueues::Member::renew_limit(Channel channel) {
  const MutexLock lock(queues_.mutex_);
  const ChannelQueue& queue = queues_.queues_[channel];
  if (queue.waiters.empty()) return queue.meter.get_backlog_limit();
  if ((waiting_channels_ >> channel & 1U) == 0) queues_.add_waiter(channel, *this);
  return 0;
}

void ReceiveQueues::Member::handle_tick(TimePoint now) {
  if (waiting_channels_ == 0) return;
  const MutexLock lock(queues_.mutex_);
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    if ((waiting_channels_ >> channel & 1U) != 0) queues_.serve_waiters(channel, now);
  }
}

}  // namespace seqlink::flow
