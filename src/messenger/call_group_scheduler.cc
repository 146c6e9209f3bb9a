#include "messenger/call_group_scheduler.h"

#include <bit>

#include "messenger/call_group.h"
#include "messenger/shard.h"

namespace seqlink::detail {

bool CallGroupScheduler::try_begin_start() {
  if (shard_.is_stopping()) return false;
  ++starting_count_;
  return true;
}

void CallGroupScheduler::end_start() {
  if (--starting_count_ == 0 && shard_.is_stopping()) starts_ended_.notify_all();
}

void CallGroupScheduler::add_group(std::shared_ptr<CallGroup> group, std::size_t target_count) {
  ++group_count_;
  target_count_ += target_count;
  for (std::size_t count = 0; count < target_count; ++count) budget_.record_request();
  group->scheduler_index = groups_.size();
  groups_.push_back(std::move(group));
}

std::shared_ptr<CallGroup> CallGroupScheduler::remove_group(CallGroup& group) {
  groups_.back()->scheduler_index = group.scheduler_index;
  groups_.back().swap(groups_[group.scheduler_index]);
  std::shared_ptr<CallGroup> removed_group = std::move(groups_.back());
  groups_.pop_back();
  return removed_group;
}

// Size classes grow by a factor of 4. Below 16 KiB, the size hardly affects a call's latency.
CallGroupScheduler::Detector& CallGroupScheduler::use_detector(const Message& request) {
  const std::size_t bytes = request.payload.size() + request.metadata.size();
  return detectors_[{request.channel, static_cast<int>(std::bit_width(bytes >> 14U) + 1) / 2}];
}

void CallGroupScheduler::update_timer(const Detector& detector) {
  const TimePoint deadline = detector.get_next_deadline();
  // An idle dispatch thread would wake for the timer after each group. But another thread would have to wake
  // it for each new timer.
  const auto is_empty = [](const auto& entry) { return entry.second.get_entry_count() == 0; };
  if (deadline == TimePoint::max() && !is_timer_of_other_thread_ && std::ranges::all_of(detectors_, is_empty))
    return cancel_timer();
  if (deadline >= timer_.time) return;
  cancel_timer();
  timer_ = shard_.schedule_task(deadline, [this] { handle_timer(); });
  is_timer_of_other_thread_ = Shard::get_current() != &shard_;
}

void CallGroupScheduler::cancel_timer() {
  if (timer_.time != TimePoint::max()) shard_.cancel_task(std::exchange(timer_, {.time = TimePoint::max()}));
}

bool CallGroupScheduler::try_acquire_spare(TimePoint now) {
  const bool is_acquired = budget_.try_acquire_retry(now);
  if (!is_acquired) ++denied_spare_count_;
  return is_acquired;
}

void CallGroupScheduler::handle_timer() {
  std::vector<std::shared_ptr<CallGroup>> groups;
  {
    const MutexLock lock(mutex);
    cancel_timer();
    const TimePoint now = Clock::now();
    for (auto& [key, detector] : detectors_) {
      while (const std::optional<CallReference> call = detector.take_late_call(now)) {
        ++late_call_count_;
        if (call->group->record_late_call(call->index)) groups.push_back(call->group->shared_from_this());
      }
      update_timer(detector);
    }
  }
  for (const auto& group : groups) group->advance_group();
}

void CallGroupScheduler::handle_verdict() {
  const MutexLock lock(mutex);
  if (groups_.empty() || std::exchange(has_new_verdict_, true)) return;
  shard_.schedule_task({}, [this] {
    std::vector<std::shared_ptr<CallGroup>> groups;
    {
      const MutexLock task_lock(mutex);
      has_new_verdict_ = false;
      for (const auto& group : groups_) {
        if (group->record_verdicts()) groups.push_back(group);
      }
    }
    std::ranges::sort(groups, {}, &CallGroup::get_start_time);
    for (const auto& group : groups) group->advance_group();
  });
}

void CallGroupScheduler::post_report(Task report) {
  reports_.push_back(std::move(report));
  if (reports_.size() == 1) shard_.schedule_task({}, [this] { run_reports(); });
}

void CallGroupScheduler::run_reports() {
  std::vector<Task> reports;
  {
    const MutexLock lock(mutex);
    reports.swap(reports_);
  }
  for (const Task& report : reports) report();
}

// The shutdown has ended a start's waits for memory, and choose_spare follows the rules for a handler.
void CallGroupScheduler::finish_groups() {
  {
    const MutexLock lock(mutex);
    while (starting_count_ > 0) mutex.wait_until(starts_ended_, TimePoint::max());
  }
  run_reports();
}

void CallGroupScheduler::add_metrics(MessengerMetrics& metrics) {
  const MutexLock lock(mutex);
  metrics.call_groups_started += group_count_;
  metrics.group_calls_started += target_count_;
  metrics.late_calls += late_call_count_;
  metrics.hedges_started += hedge_count_;
  metrics.failovers_started += failover_count_;
  metrics.spares_denied += denied_spare_count_;
}

}  // namespace seqlink::detail
