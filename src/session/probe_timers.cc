#include "session/probe_timers.h"

#include <algorithm>

namespace seqlink::session {
namespace {

// Pings that get an answer add about 1% to the packets of one-way traffic. Unanswered ones are not limited.
constexpr double kPingsPerWait = 0.005;
constexpr double kPingsPerSecond = 1;

// Its address identifies a thread, without a call into the C library.
constinit thread_local char thread_marker = 0;

}  // namespace

void ProbeTimers::start_timer(Timer& timer, Kind kind, flow::WakeupHandler& handler, TimePoint now) {
  const MutexLock lock(mutex_);
  add_entry({&timer, &handler, now, kind});
  if (kind == Kind::ping) return;
  ++new_wait_count_;
  has_new_foreign_wait_ |= polling_thread_ != &thread_marker;
}

void ProbeTimers::start_ack_timer(Timer& timer, flow::WakeupHandler& handler, TimePoint expiry) {
  const MutexLock lock(mutex_);
  add_entry({&timer, &handler, expiry - kPingDelay, Kind::ack});
  next_scan_time_.store(std::min(get_next_scan_time(), expiry), std::memory_order_relaxed);
  if (polling_thread_ == &thread_marker) return;
  has_new_foreign_wait_ = true;
  if (!expects_foreign_wait_) handler.schedule_wakeup();
}

void ProbeTimers::stop_timer(Timer& timer) {
  const MutexLock lock(mutex_);
  if (timer.index_ != kStopped) remove_entry(timer.index_);
  timer.has_expired_.store(false, std::memory_order_relaxed);
}

void ProbeTimers::detach_polling_thread() {
  const MutexLock lock(mutex_);
  polling_thread_ = nullptr;
}

void ProbeTimers::add_entry(const Entry& entry) {
  Timer& timer = *entry.timer;
  if (timer.index_ != kStopped) remove_entry(timer.index_);
  entries_.push_back(entry);
  timer.index_ = static_cast<std::uint32_t>(entries_.size() - 1);
  timer.has_expired_.store(false, std::memory_order_relaxed);
  add_running_count(1);
}

void ProbeTimers::remove_entry(std::uint32_t index) {
  Entry& entry = entries_[index];
  if (!entry.is_limited) add_running_count(-1);
  entries_.back().timer->index_ = index;
  entry.timer->index_ = kStopped;
  entry = entries_.back();
  entries_.pop_back();
}

void ProbeTimers::expire_entry(std::uint32_t index) {
  entries_[index].timer->has_expired_.store(true, std::memory_order_relaxed);
  entries_[index].handler->schedule_wakeup();
  remove_entry(index);
}

// The oldest wait goes first, because a live peer's ends with its next keepalive.
void ProbeTimers::expire_waits(Kind kind, double min_ping_budget) {
  const auto get_rank = [&](const Entry& entry) {
    return entry.is_limited && entry.kind == kind ? entry.start_time : TimePoint::max();
  };
  while (ping_budget_ - 1 >= min_ping_budget) {
    const auto oldest = std::ranges::min_element(entries_, {}, get_rank);
    if (oldest == entries_.end() || get_rank(*oldest) == TimePoint::max()) return;
    --ping_budget_;
    expire_entry(oldest->timer->index_);
  }
}

void ProbeTimers::scan_timers(TimePoint now) {
  const TimePoint previous_scan_time = std::exchange(last_scan_time_, now);
  const Duration elapsed = now - previous_scan_time;
  TimePoint next_scan_time = now + kScanInterval;
  is_hang_pending_ = results_.record_calls(call_counter_.take_counts(), now);

  const MutexLock lock(mutex_);
  const std::uint32_t wait_count = std::exchange(new_wait_count_, 0);
  polling_thread_ = &thread_marker;
  expects_foreign_wait_ = std::exchange(has_new_foreign_wait_, false) && elapsed <= 2 * kScanInterval;
  if (wait_count > 0) results_.record_traffic(now);
  ping_budget_ +=
      kPingsPerWait * wait_count + kPingsPerSecond * std::chrono::duration<double>(elapsed).count();

  // In descending order, because a removal moves the last entry.
  for (auto index = static_cast<std::uint32_t>(entries_.size()); index-- > 0;) {
    Entry& entry = entries_[index];
    if (entry.is_limited) continue;
    const Duration unpolled_time = now - std::max(previous_scan_time, entry.start_time);
    entry.start_time += std::max(unpolled_time - kScanInterval * 3 / 2, Duration::zero());
    const TimePoint expiry =
        entry.start_time + (entry.kind == Kind::ping ? results_.get_timeout() : kPingDelay);
    if (now < expiry) {
      if (entry.kind != Kind::one_way_wait) next_scan_time = std::min(next_scan_time, expiry);
    } else if (entry.kind == Kind::ping || entry.kind == Kind::ack) {
      if (entry.kind == Kind::ping) ++ping_budget_;
      expire_entry(index);
    } else {
      entry.is_limited = true;
      add_running_count(-1);
    }
  }
  next_scan_time_.store(next_scan_time, std::memory_order_relaxed);
  ping_budget_ = std::min(ping_budget_, kMaxPingBurst);
  expire_waits(Kind::wait, 0);
  expire_waits(Kind::one_way_wait, kMaxPingBurst * 3 / 4);
}

}  // namespace seqlink::session
