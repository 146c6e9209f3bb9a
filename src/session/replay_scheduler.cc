#include "session/replay_scheduler.h"

#include <algorithm>
#include <utility>

namespace seqlink::session {
namespace {

constexpr std::size_t kMinBatchBytes = 4 << 10;
// A path that passes a larger batch in time needs no pacing.
constexpr std::size_t kMaxBatchBytes = 1 << 20;
// A batch is late after this and two round trips. It is Linux's shortest retransmission timeout.
constexpr Duration kBatchTimeout = std::chrono::milliseconds(200);
// A retransmission at this age is the second. Two more losses of that packet would end its connection.
constexpr Duration kRepeatedLossAge = 3 * kBatchTimeout;
// The batches of this interval show whether the path has become longer since its shortest handshake.
constexpr Duration kPathSampleDuration = std::chrono::seconds(3);
// Every connection makes progress, however small the window is.
constexpr Duration kMaxBatchWait = std::chrono::seconds(2);
// The kernel has no event for an acknowledgement, so a batch is polled at an eighth of its age.
constexpr Duration kMinCheckInterval = std::chrono::milliseconds(1);
constexpr int kCheckIntervalDivisor = 8;
constexpr std::size_t kBatchGrowthDivisor = 8;
// The window is stable when under 1% of the batches lose a packet. At 11%, some connection loses the same
// packet often enough to time out.
constexpr std::size_t kWindowGrowthDivisor = 128;
constexpr Duration kTrafficInterval = std::chrono::seconds(1);
// What a replay must write for each byte of new messages, and what a doubled window must gain in throughput.
constexpr double kMinGain = 1.25;
constexpr std::size_t kMinWindowDecayDivisor = 8;

}  // namespace

void ReplayScheduler::request_batch(std::shared_ptr<PacedLink> link, ConnectionId connection) {
  const MutexLock lock(mutex_);
  requests_.push_back({std::move(link), connection});
  has_requests_ = true;
}

void ReplayScheduler::update_batches(TimePoint now) {
  if (now < next_deadline_ && !has_requests_) return;
  // What an earlier replay measured is outdated.
  if (now - std::exchange(last_update_at_, now) > kMaxBatchWait && sending_.empty()) {
    window_bytes_ = kInitialWindowBytes;
    min_window_bytes_ = kInitialBatchBytes;
    is_in_slow_start_ = true;
    traffic_ = {.started_at = now};
    was_behind_ = false;
    rate_before_raise_.reset();
  }
  update_min_window(now);
  std::vector<Request> requests;
  {
    const MutexLock lock(mutex_);
    requests.swap(requests_);
    has_requests_ = false;
  }
  for (const Request& request : requests) handle_request(request, now);
  std::erase_if(sending_, [&](const LinkPointer& link) {
    if (now < link->flow_.batch->next_check_at || !check_batch(*link, now)) return false;
    end_batch(link, now);
    return true;
  });
  while (!queued_.empty()) {
    const PacedLink::Flow& flow = queued_.front()->flow_;
    const std::size_t flow_count = queued_.size() + sending_.size();
    const std::size_t bytes =
        std::max(std::min(flow.next_batch_bytes, std::max(kInitialBatchBytes, window_bytes_ / flow_count)),
                 (min_window_bytes_ - kInitialBatchBytes) / flow_count);
    if (used_window_bytes_ + bytes > window_bytes_ && now < flow.queued_at + kMaxBatchWait) break;
    start_batch(queued_.front(), bytes, now);
    queued_.pop_front();
  }
  is_window_full_ = !queued_.empty();
  next_deadline_ = queued_.empty() ? TimePoint::max() : queued_.front()->flow_.queued_at + kMaxBatchWait;
  for (const LinkPointer& link : sending_)
    next_deadline_ = std::min(next_deadline_, link->flow_.batch->next_check_at);
}

void ReplayScheduler::update_min_window(TimePoint now) {
  if (now < traffic_.started_at + kTrafficInterval) return;
  const Traffic traffic = std::exchange(traffic_, {.started_at = now});
  const auto written_bytes = static_cast<double>(traffic.written_bytes);
  const double rate = written_bytes / std::chrono::duration<double>(now - traffic.started_at).count();
  const std::optional<double> previous_rate = std::exchange(rate_before_raise_, std::nullopt);
  const bool is_behind = written_bytes < kMinGain * static_cast<double>(traffic.accepted_bytes);
  const bool stays_behind = std::exchange(was_behind_, is_behind) && is_behind;
  const bool has_gained = previous_rate && rate > kMinGain * *previous_rate;
  if ((stays_behind || has_gained) && traffic.lost_count > traffic.delayed_count) {
    // At this size, no flow is paced any more.
    const std::size_t max_bytes = 2 * kMaxBatchBytes * (queued_.size() + sending_.size() + 1);
    min_window_bytes_ = std::min(2 * min_window_bytes_, max_bytes);
    window_bytes_ = std::max(window_bytes_, min_window_bytes_);
    rate_before_raise_ = rate;
  } else {
    // A raise that gained nothing is undone.
    const std::size_t decrease_bytes =
        min_window_bytes_ / (previous_rate && !has_gained ? 2 : kMinWindowDecayDivisor);
    min_window_bytes_ = std::max(kInitialBatchBytes, min_window_bytes_ - decrease_bytes);
  }
}

void ReplayScheduler::handle_request(const Request& request, TimePoint now) {
  PacedLink::Flow& flow = request.link->flow_;
  if (flow.connection != request.connection) {
    flow.has_request = false;
    if (flow.batch) end_batch(request.link, now);
    std::erase(sending_, request.link);
    std::erase(queued_, request.link);
    flow = {.connection = request.connection, .next_batch_bytes = kInitialBatchBytes};
  }
  // The next session on a connection can repeat a request that is still queued.
  if (std::exchange(flow.has_request, true) || flow.batch) return;
  flow.queued_at = now;
  queued_.push_back(request.link);
}

bool ReplayScheduler::check_batch(PacedLink& link, TimePoint now) {
  PacedLink::Flow& flow = link.flow_;
  PacedLink::Batch& batch = *flow.batch;
  const std::optional<TcpStatus> status = link.get_tcp_status(flow.connection);
  if (!status) return true;
  if (const std::optional<TcpStatus> previous = std::exchange(flow.last_status, status)) {
    traffic_.accepted_bytes += status->accepted_bytes - previous->accepted_bytes;
    traffic_.written_bytes += status->written_bytes - previous->written_bytes;
  }
  // The age starts here and is judged only while bytes are unacknowledged, so a delay of this thread does not
  // count.
  if (!batch.first_check_at) {
    batch.first_check_at = now;
    batch.retransmission_count = status->retransmission_count;
  }
  batch.has_retransmission |= status->retransmission_count != batch.retransmission_count;
  if (!batch.end_offset && !status->has_output) batch.end_offset = status->written_bytes;
  if (batch.end_offset && status->written_bytes - *batch.end_offset >= status->unacked_bytes) {
    update_round_trip_time(flow, now);
    if (batch.is_late) ++(batch.has_retransmission ? traffic_.lost_count : traffic_.delayed_count);
    if (batch.is_late || !flow.has_request) return true;
    flow.next_batch_bytes = batch.bytes + batch.bytes / (flow.is_in_slow_start ? 1 : kBatchGrowthDivisor);
    if (batch.is_limited_by_window || is_window_full_)
      window_bytes_ += batch.bytes / (is_in_slow_start_ ? 1 : kWindowGrowthDivisor);
    return true;
  }
  const Duration age = now - *batch.first_check_at;
  batch.next_check_at = now + std::max(kMinCheckInterval, age / kCheckIntervalDivisor);
  const Duration round_trip_time =
      std::max(status->min_round_trip_time, flow.has_longer_path ? flow.round_trip_time : Duration::zero());
  if (age < kBatchTimeout + 2 * round_trip_time) return false;
  // It leaves the window, so that a dead path does not stop the replay on the others.
  if (!std::exchange(batch.is_late, true)) {
    used_window_bytes_ -= batch.bytes;
    flow.next_batch_bytes = std::max(kMinBatchBytes, batch.bytes / 2);
    flow.is_in_slow_start = false;
  }
  if (std::exchange(batch.retransmission_count, status->retransmission_count) !=
      status->retransmission_count) {
    const std::size_t decrease_bytes = std::max(batch.bytes, age >= kRepeatedLossAge ? window_bytes_ / 2 : 0);
    window_bytes_ = std::max(window_bytes_, min_window_bytes_ + decrease_bytes) - decrease_bytes;
    is_in_slow_start_ = false;
  }
  return false;
}

// The batch of `flow` has been acknowledged.
void ReplayScheduler::update_round_trip_time(PacedLink::Flow& flow, TimePoint now) {
  const PacedLink::Batch& batch = *flow.batch;
  flow.round_trip_time = std::min(flow.round_trip_time, flow.last_status->last_round_trip_time);
  const Duration age = now - *batch.first_check_at;
  // A batch that is acknowledged at its first check may have been empty.
  if (age > Duration::zero()) flow.round_trip_time = std::min(flow.round_trip_time, age);
  if (flow.has_longer_path) return;
  if (!flow.path_sample) flow.path_sample = {.started_at = now};
  PacedLink::PathSample& sample = *flow.path_sample;
  ++sample.batch_count;
  if (age <= flow.round_trip_time * 3 / 2) ++sample.steady_count;
  sample.has_late_batch |= batch.is_late;
  if (now < sample.started_at + kPathSampleDuration) return;
  // The delay of a queue varies, and that of a longer path does not.
  const bool does_handshake_agree = flow.last_status->last_round_trip_time <= flow.round_trip_time * 5 / 4;
  if (sample.has_late_batch && does_handshake_agree && 4 * sample.steady_count >= 3 * sample.batch_count)
    flow.has_longer_path = flow.is_in_slow_start = true;
  sample = {.started_at = now};
}

void ReplayScheduler::end_batch(const LinkPointer& link, TimePoint now) {
  PacedLink::Flow& flow = link->flow_;
  if (!flow.batch->is_late) used_window_bytes_ -= flow.batch->bytes;
  flow.batch.reset();
  flow.queued_at = now;
  if (flow.has_request) queued_.push_back(link);
}

void ReplayScheduler::start_batch(const LinkPointer& link, std::size_t bytes, TimePoint now) {
  PacedLink::Flow& flow = link->flow_;
  flow.has_request = false;
  if (bytes > kMaxBatchBytes) return link->grant_batch(flow.connection, kUnlimitedBytes);
  flow.batch = {.bytes = bytes,
                .is_limited_by_window = bytes < flow.next_batch_bytes || bytes == window_bytes_,
                .next_check_at = now + kMinCheckInterval};
  used_window_bytes_ += bytes;
  sending_.push_back(link);
  link->grant_batch(flow.connection, bytes);
}

void ReplayScheduler::release_links() {
  queued_.clear();
  sending_.clear();
  std::vector<Request> requests;  // Destroyed after the lock is released.
  const MutexLock lock(mutex_);
  requests.swap(requests_);
}

}  // namespace seqlink::session
