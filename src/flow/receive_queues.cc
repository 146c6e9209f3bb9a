#include "flow/receive_queues.h"

#include <algorithm>
#include <utility>

#include "flow/message_limits.h"

namespace seqlink::flow {
namespace {

// After this many releases that are less than kShortReleaseInterval apart, only one in as many is timed.
constexpr std::uint64_t kReleasesPerClockRead = 32;
constexpr Duration kShortReleaseInterval = std::chrono::microseconds(200);
// From this limit on, a session exceeds its guaranteed share, so its own window applies.
constexpr std::uint64_t kMaxSessionLimit = 128;
// A turn may stay unused, so a release gives more than the one that replaces it.
constexpr std::uint64_t kTurnsPerRelease = 2;
// Each stop of a tenant visits all sessions of the shard.
constexpr Duration kMinStopInterval = std::chrono::milliseconds(100);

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
          .unpassed_count = subtract_saturating(arrived, passed) + backlog_count,
          .backlog_count = backlog_count,
          .source_count = source_count,
          .passed_arrived_at = passed_arrived_at,
          .unlimited_count = unlimited_count,
          .unlimited_arrived_count = unlimited_arrived_count,
          .announced_count = announced_count,
          .announcing_source_count = announcing_source_count,
          .announced_arrived_count = announced_arrived_count};
}

ReceiveQueues::TenantQueues& ReceiveQueues::add_tenant_session(const Tenant& tenant) {
  const MutexLock lock(mutex_);
  TenantQueues& queues = tenants_[&tenant];
  queues.tenant = &tenant;
  ++queues.session_count;
  return queues;
}

void ReceiveQueues::remove_tenant_session(TenantQueues& tenant) {
  const MutexLock lock(mutex_);
  if (--tenant.session_count == 0) tenants_.erase(tenants_.find(tenant.tenant));
}

void ReceiveQueues::update_entry(Channel channel, QueueEntry& entry, TenantQueues* tenant,
                                 std::uint64_t count, SequenceNumber last_received, TimePoint now) {
  Counters& counters = counters_[channel];
  const std::uint64_t previous_count = std::exchange(entry.count, count);
  if (count < previous_count) [[unlikely]] {
    update_backlog(channel, entry, std::min(entry.backlog_count, count));
    entry.ticket = 0;
    counters.discarded_count += previous_count - count;
    return remove_messages(channel, entry, tenant, previous_count - count);
  }
  const std::uint64_t ticket =
      counters.arrived_count.fetch_add(count - previous_count, std::memory_order_relaxed) + 1;
  if (tenant != nullptr)
    tenant->queues[channel].message_count.fetch_add(count - previous_count, std::memory_order_relaxed);
  if (entry.announced_count > 0) [[unlikely]]
    counters.announced_arrived_count += count - previous_count;
  if (entry.ticket == 0) {
    entry.ticket = ticket;
    entry.sampled_sequence = {last_received.value + 1 - (count - previous_count)};
    entry.sampled_at = now;
  }
  if (previous_count > 0) return;
  entry.has_release = false;
  entry.head_since = now;
  if (tenant != nullptr && tenant->queues[channel].session_count.fetch_add(1, std::memory_order_relaxed) > 0)
    return;
  if (counters.source_count.fetch_add(1, std::memory_order_relaxed) == 0)
    counters.started_at.store(now, std::memory_order_relaxed);
}

void ReceiveQueues::replace_announced(Channel channel, QueueEntry& entry, TenantQueues* tenant,
                                      std::uint32_t count) {
  Counters& counters = counters_[channel];
  const std::uint32_t added_count = count - std::exchange(entry.announced_count, count);
  counters.announced_count += added_count;
  if (tenant != nullptr) tenant->queues[channel].announced_count += added_count;
  const bool has_only_announced = count > 0 && entry.count == 0;
  if (std::exchange(entry.has_only_announced, has_only_announced) == has_only_announced) return;
  if (has_only_announced) {
    if (tenant == nullptr || ++tenant->queues[channel].announcing_session_count == 1)
      ++counters.announcing_source_count;
  } else if (tenant == nullptr || --tenant->queues[channel].announcing_session_count == 0) {
    --counters.announcing_source_count;
  }
}

void ReceiveQueues::record_timed_release(Channel channel, const QueueEntry& entry, TenantQueues* tenant,
                                         TimePoint now) {
  Counters& counters = counters_[channel];
  const MutexLock lock(mutex_);
  // A tenant's sessions wait for each other, which says nothing about the wait of another tenant.
  const TimePoint head_since =
      tenant == nullptr ? entry.head_since
                        : std::max(entry.head_since, std::exchange(tenant->queues[channel].released_at, now));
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
    for (Member* member : members_) stop_member(queue.waiters, channel, *member);
  }
  serve_waiters(channel, now);
  if (tenant == nullptr) return;
  stop_tenant_above_limit(channel, *tenant, now);
  serve_tenant(channel, *tenant, kTurnsPerRelease * release_count, now);
  if (!tenant->queues[channel].waiters.empty()) queue.meter.extend_overload(now);
}

// A session that has nothing queued knows no limit, and the tenant has too many of them to admit one message
// each.
void ReceiveQueues::stop_tenant_above_limit(Channel channel, TenantQueues& tenant, TimePoint now) {
  TenantQueues::Queue& queue = tenant.queues[channel];
  const std::optional<std::uint64_t> limit = queues_[channel].meter.get_backlog_limit(now);
  if (!limit || std::min<std::uint64_t>(count_messages(channel, tenant), tenant.session_count) <= *limit ||
      now - queue.stopped_at < kMinStopInterval)
    return;
  queue.stopped_at = now;
  for (Member* member : members_) {
    if (member->tenant_ == &tenant) stop_member(queue.waiters, channel, *member);
  }
}

void ReceiveQueues::stop_member(std::list<Member*>& waiters, Channel channel, Member& member) {
  if ((member.waiting_channels_ >> channel & 1U) != 0) return;
  add_waiter(waiters, channel, member);
  member.handler_.schedule_wakeup();
}

// Requests that wait for a stuck replica must not use up the limit of their tenant's other sessions.
std::uint64_t ReceiveQueues::bound_by_unpassed(Channel channel, std::uint64_t count) const {
  return std::min(count, counters_[channel].load_counts().unpassed_count);
}

std::uint64_t ReceiveQueues::count_messages(Channel channel, const TenantQueues& tenant) const {
  const TenantQueues::Queue& queue = tenant.queues[channel];
  return bound_by_unpassed(channel, queue.message_count) +
         (queues_[channel].meter.counts_announced() ? queue.announced_count.load() : 0);
}

std::uint64_t ReceiveQueues::count_sessions(Channel channel, const TenantQueues& tenant) const {
  const TenantQueues::Queue& queue = tenant.queues[channel];
  return bound_by_unpassed(channel, queue.session_count) +
         (queues_[channel].meter.counts_announced() ? queue.announcing_session_count.load() : 0);
}

QueueState ReceiveQueues::get_state(Channel channel, TimePoint now) const {
  const MutexLock lock(mutex_);
  return queues_[channel].meter.get_state(now);
}

void ReceiveQueues::add_waiter(std::list<Member*>& waiters, Channel channel, Member& member) {
  waiters.push_back(&member);
  member.waiting_channels_ |= static_cast<std::uint8_t>(1U << channel);
}

void ReceiveQueues::give_turns(std::list<Member*>& waiters, Channel channel, std::uint64_t count) {
  for (; count > 0 && !waiters.empty(); --count) {
    Member& member = *waiters.front();
    waiters.pop_front();
    member.waiting_channels_ &= static_cast<std::uint8_t>(~(1U << channel));
    member.handler_.schedule_wakeup();
  }
}

void ReceiveQueues::serve_waiters(Channel channel, TimePoint now) {
  ChannelQueue& queue = queues_[channel];
  if (!queue.waiters.empty()) {
    give_turns(queue.waiters, channel,
               queue.meter.take_turn_count(counters_[channel].load_counts(), queue.waiters.size(), now));
  }
  counters_[channel].is_limiting.store(
      !queue.waiters.empty() || queue.meter.get_backlog_limit(now).has_value(), std::memory_order_relaxed);
  counters_[channel].is_held_by_unlimited.store(queue.meter.is_held_by_unlimited(now),
                                                std::memory_order_relaxed);
}

// The other half of the limit is for the turns that are given and not yet used.
void ReceiveQueues::serve_tenant(Channel channel, TenantQueues& tenant, std::uint64_t turn_count,
                                 TimePoint now) {
  TenantQueues::Queue& queue = tenant.queues[channel];
  if (queue.waiters.empty()) return;
  const std::optional<std::uint64_t> limit = queues_[channel].meter.get_backlog_limit(now);
  const std::uint64_t room =
      limit ? subtract_saturating((*limit + 1) / 2, count_messages(channel, tenant)) : 0;
  give_turns(queue.waiters, channel, limit ? std::min(turn_count, room) : queue.waiters.size());
}

ReceiveQueues::Member::Member(ReceiveQueues& queues, TenantQueues* tenant, WakeupHandler& handler)
    : queues_(queues), tenant_(tenant), handler_(handler) {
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
    if ((waiting_channels_ >> channel & 1U) == 0) continue;
    queues_.queues_[channel].waiters.remove(this);
    if (tenant_ != nullptr) tenant_->queues[channel].waiters.remove(this);
  }
}

std::optional<std::uint32_t> ReceiveQueues::Member::renew_limit(Channel channel, TimePoint now) {
  const MutexLock lock(queues_.mutex_);
  if ((waiting_channels_ >> channel & 1U) != 0) return 0;
  ChannelQueue& queue = queues_.queues_[channel];
  std::list<Member*>* waiters = &queue.waiters;
  if (waiters->empty()) {
    std::optional<std::uint64_t> limit = queue.meter.get_backlog_limit(now);
    if (!limit) {
      queues_.counters_[channel].is_limiting = false;
      return std::nullopt;
    }
    if (tenant_ != nullptr) {
      waiters = &tenant_->queues[channel].waiters;
      *limit /= std::max<std::uint64_t>(1, queues_.count_sessions(channel, *tenant_) + waiters->size());
    }
    if (*limit > kMaxSessionLimit) return std::nullopt;
    if (*limit > 0) return *limit;
  }
  add_waiter(*waiters, channel, *this);
  return 0;
}

void ReceiveQueues::Member::handle_tick(TimePoint now) {
  if (waiting_channels_ == 0) return;
  const MutexLock lock(queues_.mutex_);
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    if ((waiting_channels_ >> channel & 1U) == 0) continue;
    queues_.serve_waiters(channel, now);
    if (tenant_ == nullptr) continue;
    // The queued requests may all wait for a stuck replica, and then no release gives a turn.
    if (queues_.queues_[channel].meter.is_stalled(now)) {
      give_turns(tenant_->queues[channel].waiters, channel, 1);
    } else {
      queues_.serve_tenant(channel, *tenant_, tenant_->queues[channel].message_count == 0 ? 1 : 0, now);
    }
  }
}

}  // namespace seqlink::flow
