#include "session/reply_watchdog.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace seqlink::session {
namespace {

using Seconds = std::chrono::duration<double>;

// By this factor, a stall is longer than the usual service time, and has fewer replies than usual.
constexpr std::uint32_t kStallFactor = 4;
// Fewer calls can all be slow ones by chance.
constexpr std::uint32_t kMinCallCount = 8;
constexpr Duration kHistoryDuration = ProbeTimeout::kMinMeasurementTime;

}  // namespace

void ReplyWatchdog::record_calls(const CallCounts& counts, Duration probe_timeout, TimePoint now) {
  // A longer gap is an idle time, or a pause of the whole process.
  const Duration step = std::clamp(now - last_sample_time_, Duration::zero(), ProbeTimeout::kMinTimeout);
  last_sample_time_ = std::max(last_sample_time_, now);
  const bool is_new_stall = stall_.request_count == 0;
  if (is_new_stall && !counts.has_calls_of_peers()) return;
  if (has_expired_) last_expired_time_ = now;
  const Duration timeout = get_timeout(probe_timeout);
  record_service_times(counts, timeout, now);
  add_to_stall(counts);

  const bool has_caught_up = 2 * stall_.reply_count >= stall_.request_count;
  // The requests that begin a stall may have just arrived.
  if (has_caught_up || !is_new_stall) stall_duration_ += step;
  if (has_caught_up) return end_stall();
  if (has_expired_ || stall_duration_ < timeout) return;
  const double due_count = std::min<double>(stall_.request_count, get_expected_reply_count());
  if (due_count < kMinCallCount || !stall_.has_several_callers) {
    if (stall_duration_ >= timeout + kHistoryDuration) end_stall();
    return;
  }
  const double max_reply_count = now < cpu_shortage_time_ + kHistoryDuration ? 0 : due_count / kStallFactor;
  has_expired_ = stall_.reply_count <= max_reply_count && !is_explained_by_own_calls();
  if (!has_expired_) end_stall();
}

void ReplyWatchdog::end_stall() {
  if (!std::exchange(has_expired_, false)) {
    const double weight = std::exp(-Seconds(stall_duration_) / kHistoryDuration);
    history_ = {.duration_s = weight * history_.duration_s + Seconds(stall_duration_).count(),
                .reply_count = weight * history_.reply_count + stall_.reply_count,
                .timed_count = weight * history_.timed_count,
                .total_service_time_s = weight * history_.total_service_time_s};
  }
  stall_ = {};
  stall_duration_ = {};
}

bool ReplyWatchdog::is_expiry_pending() const {
  return !has_expired_ && stall_.request_count >= kMinCallCount && stall_.has_several_callers;
}

void ReplyWatchdog::add_to_stall(const CallCounts& counts) {
  stall_.request_count += counts.request_count;
  stall_.reply_count += counts.reply_count;
  stall_.own_request_count += counts.own_request_count;
  stall_.own_reply_count += counts.own_reply_count;
  if (counts.last_caller == nullptr) return;
  const void* previous_caller = std::exchange(stall_.last_caller, counts.last_caller);
  stall_.has_several_callers |=
      counts.has_several_callers || (previous_caller != nullptr && previous_caller != counts.last_caller);
}

// The calls that an expiry has delayed count as an ordinary stall, so that the next one expires as soon. But
// they do count: a process whose calls have become longer must stop expiring.
void ReplyWatchdog::record_service_times(const CallCounts& counts, Duration timeout, TimePoint now) {
  if (counts.timed_count == 0) return;
  Duration mean_time = counts.total_service_time / counts.timed_count;
  if (now - mean_time <= last_expired_time_) mean_time = std::min(mean_time, timeout / 2);
  history_.timed_count += counts.timed_count;
  history_.total_service_time_s += Seconds(mean_time).count() * counts.timed_count;
}

Duration ReplyWatchdog::get_timeout(Duration probe_timeout) const {
  const Seconds service_time(history_.total_service_time_s / std::max(history_.timed_count, 1.0));
  return std::max(
      {kMinTimeout, probe_timeout, std::chrono::duration_cast<Duration>(kStallFactor * service_time)});
}

double ReplyWatchdog::get_expected_reply_count() const {
  if (history_.reply_count < kMinCallCount) return 0;
  return history_.reply_count * Seconds(stall_duration_).count() / history_.duration_s;
}

// If its workers all wait for a hung peer, the next stall has no calls of its own. So it expires too, but
// later than that peer.
bool ReplyWatchdog::is_explained_by_own_calls() const {
  if (stall_.own_request_count > kStallFactor * stall_.request_count) return true;
  if (stall_.own_reply_count >= stall_.own_request_count) return false;
  return kStallFactor * (stall_.own_request_count - stall_.own_reply_count) >=
         std::min(stall_.own_request_count, stall_.request_count - stall_.reply_count);
}

}  // namespace seqlink::session
