#include "session/slow_call_log.h"

#include <algorithm>
#include <numeric>

namespace seqlink {

std::string_view to_string(CallStage stage) {
  constexpr std::array<std::string_view, kCallStageCount> kNames{"send_queue", "peer", "inbox", "handler"};
  return kNames.at(static_cast<std::size_t>(stage));
}

Duration SlowCall::get_total_time() const { return std::reduce(stage_times.begin(), stage_times.end()); }

CallStage SlowCall::get_slowest_stage() const {
  return static_cast<CallStage>(std::ranges::max_element(stage_times) - stage_times.begin());
}

namespace session {

void SlowCallLog::record_call(std::string_view peer_name, SlowCall call) {
  call_count_.fetch_add(1, std::memory_order_relaxed);
  const Duration total_time = call.get_total_time();
  const TimePoint end_time = call.start_time + total_time;
  const auto is_outranked = [&] { return end_time < interval_end_.load() && total_time <= min_time_.load(); };
  if (is_outranked()) return;
  call.peer_name = peer_name;
  const std::lock_guard lock(mutex_);
  if (is_outranked()) return;
  if (end_time >= interval_end_.load()) {
    min_time_ = Duration::zero();
    interval_end_ = end_time + kInterval;
    interval_call_count_ = 0;
  }
  const auto find_fastest = [this] {
    return std::ranges::min_element(calls_.end() - kMaxCallsPerInterval, calls_.end(), {},
                                    &SlowCall::get_total_time);
  };
  if (interval_call_count_ == kMaxCallsPerInterval) {
    *find_fastest() = std::move(call);
  } else {
    if (calls_.size() == kMaxSlowCallCount) calls_.pop_front();
    calls_.push_back(std::move(call));
    ++interval_call_count_;
  }
  // The margin keeps the calls of a growing queue, each a little slower than the last, from the mutex.
  if (interval_call_count_ == kMaxCallsPerInterval) min_time_ = find_fastest()->get_total_time() / 8 * 9;
}

std::vector<SlowCall> SlowCallLog::list_calls() const {
  const std::lock_guard lock(mutex_);
  return {calls_.begin(), calls_.end()};
}

}  // namespace session
}  // namespace seqlink
