// The work of a shard's polling thread: sockets and timers.
#include <algorithm>

#include "messenger/peer_link.h"
#include "messenger/shard.h"

namespace seqlink::detail {
namespace {

constexpr Duration kMinPauseDuration = std::chrono::seconds(1);
constexpr std::size_t kEventsPerBulkRead = 8;

LinkConnection& get_connection(const epoll_event& event) {
  return *static_cast<LinkConnection*>(event.data.ptr);
}

bool handle_socket_event(const epoll_event& event) {
  LinkConnection& connection = get_connection(event);
  return connection.link->handle_socket_event(connection, event.events);
}

}  // namespace

std::size_t Shard::read_input(TimePoint deadline) {
  const ReleaseBatch::Scope release_scope(releases_);
  const std::size_t event_count = poll_sockets(deadline);
  {
    const MutexLock lock(mutex_);
    collect_work(last_poll_at_);
  }
  if (!is_batching_ || !has_collected_work()) flush_oldest_output();
  return event_count + due_tasks_.size();
}

void Shard::poll_beside_handler(Duration max_wait) {
  const TimePoint now = Clock::now();
  if (const std::uint64_t serial = handler_serial_; serial != stalled_serial_) {
    stalled_since_ = now;
    stalled_serial_ = serial;
  }
  std::size_t round_work = 0;
  transmit_queue_.flush_links(round_work);  // The sends of a handler that has since blocked.
  poll_sockets(std::min(get_next_timer_time(), now + max_wait));
  transmit_queue_.flush_links(round_work);
}

TimePoint Shard::get_next_timer_time() {
  return std::min({get_tick_wakeup_time(), next_wakeup_at_.load(), probe_timers_.get_next_deadline(),
                   closing_connections_.get_next_deadline()});
}

std::size_t Shard::poll_sockets(TimePoint deadline) {
  const auto events = poller_.wait_for_events_until(deadline);
  Links woken;
  LinkConnections retired;  // Destroyed after this batch of events.
  {
    const MutexLock lock(mutex_);
    if (current_shard == this) sleep_deadline_ = TimePoint::min();
    retired.swap(retired_);
    woken.swap(woken_);
  }
  polled_shard = this;
  const TimePoint now = Clock::now();
  // Some thread polls at least once a tick, so a long gap means that the process did not run.
  Duration gap = now - std::exchange(last_poll_at_, now);
  if (is_skipping_ticks()) {
    const TimePoint tick_time = get_next_tick_time();
    gap -= std::min(gap, std::max(std::min(deadline, now), tick_time) - tick_time);
  }
  if (gap > std::min(kMinPauseDuration, 6 * session::get_tick_interval(peer_settings_))) {
    if (gap > kMinPauseDuration) last_pause_end_ = now;
    for (const auto& link : link_table_.list_links()) link->handle_local_pause(gap, now);
  }
  handle_socket_events(events, now);
  for (const auto& link : woken) link->handle_wakeup(now);
  // A nearly idle loop ticks up to half an interval early, which saves it a wake-up.
  if (now + std::min(gap, now - get_last_tick_time()) >= get_next_tick_time()) handle_timers(now);
  if (now >= next_wakeup_at_.load()) handle_timed_wakeups(now);
  probe_timers_.expire_timers(now);
  closing_connections_.update_connections(now);
  if (has_ended_holds_) destroy_ended_holds();
  polled_shard = nullptr;
  return events.size();
}

void Shard::handle_timed_wakeups(TimePoint now) {
  Links due_links;
  {
    const MutexLock lock(mutex_);
    while (!timed_wakeups_.empty() && timed_wakeups_.begin()->first <= now)
      due_links.push_back(std::move(timed_wakeups_.extract(timed_wakeups_.begin()).mapped()));
    next_wakeup_at_ = timed_wakeups_.empty() ? TimePoint::max() : timed_wakeups_.begin()->first;
  }
  for (const auto& link : due_links) link->handle_wakeup(now);
}

// Every socket with little input is read whole. Bulk sockets come last, so that they delay no small message.
void Shard::handle_socket_events(std::span<const epoll_event> events, TimePoint now) {
  // The last poll's bulk sockets have waited for all the work since then.
  const TimePoint waiting_since = bulk_events_.empty() ? now : bulk_reads_ended_at_;
  has_unfinished_io_ = false;
  bulk_events_.clear();
  for (const epoll_event& event : events) {
    if (get_connection(event).is_receiving_bulk) {
      bulk_events_.push_back(event);
    } else {
      has_unfinished_io_ |= handle_socket_event(event);
    }
  }
  if (bulk_events_.empty()) return;
  has_unfinished_io_ = true;
  read_bulk_sockets(1 + events.size() / kEventsPerBulkRead, waiting_since);
}

// Reads in round-robin order for as long as the other work has taken, so a loop that is behind gives large
// messages half of its time. With a fixed number of reads for each poll, they alone would bear its deficit.
void Shard::read_bulk_sockets(std::size_t min_read_count, TimePoint waiting_since) {
  TimePoint now = Clock::now();
  const TimePoint deadline =
      now + std::min(now - waiting_since, session::get_current_tick_interval(peer_settings_));
  min_read_count = std::min(min_read_count, bulk_events_.size());
  for (std::size_t read_count = 0; !bulk_events_.empty() && (read_count < min_read_count || now < deadline);
       ++read_count) {
    const auto event =
        bulk_events_.begin() + static_cast<std::ptrdiff_t>(bulk_read_index_++ % bulk_events_.size());
    event->events |= EPOLLIN;  // Only a read shows that the socket is empty.
    handle_socket_event(*event);
    if (!get_connection(*event).is_receiving_bulk) bulk_events_.erase(event);
    now = Clock::now();
  }
  bulk_reads_ended_at_ = now;
}

TimePoint Shard::get_next_tick_time() const {
  return get_last_tick_time() + session::get_current_tick_interval(peer_settings_);
}

TimePoint Shard::get_tick_wakeup_time() const {
  const TimePoint tick_time = get_next_tick_time();
  if (!is_skipping_ticks()) return tick_time;
  return std::max(tick_time,
                  std::min(link_table_.get_earliest_deadline(), get_last_tick_time() + kMaxTickGap));
}

void Shard::wake_for_deadline(TimePoint deadline) {
  if (current_shard != this && polled_shard != this && deadline < get_last_tick_time() + kMaxTickGap)
    poller_.wake_waiter();
}

void Shard::handle_timers(TimePoint now) {
  const Duration dispatch_stall = get_dispatch_stall(now);
  const bool ticks_all_links = is_skipping_ticks() || session::should_probe_idle_peers(peer_settings_);
  for (const auto& link : link_table_.list_due_links(ticks_all_links ? TimePoint::max() : now))
    link->handle_tick(now, dispatch_stall);
  last_tick_at_ = now;
}

}  // namespace seqlink::detail
