#include "client/send_window.h"

#include <algorithm>
#include <utility>

namespace seqlink::client {
namespace {

constexpr Duration kMinBackoff = std::chrono::milliseconds(10);
constexpr Duration kMaxBackoff = std::chrono::milliseconds(320);
// After this long without a refusal, the window grows exponentially instead of linearly.
constexpr Duration kRecoveryDelay = std::chrono::milliseconds(500);
constexpr Duration kMinQueueDelay = std::chrono::seconds(1);

}  // namespace

SendWindow::SendWindow(Duration request_timeout)
    : max_queue_delay_(std::clamp(kMinQueueDelay, request_timeout / 10, request_timeout / 2)) {}

bool SendWindow::can_send_request(TimePoint now) const {
  return now >= resume_time_ && static_cast<double>(request_count_) < request_limit_ &&
         byte_count_ < kMaxBytes;
}

bool SendWindow::can_queue_request(std::size_t queue_length, TimePoint now) const {
  return queue_length < std::max({kMinQueueLength, success_count_ / 2, previous_success_count_ / 2}) ||
         !is_overloaded(now);
}

bool SendWindow::is_deadline_too_near(TimePoint deadline, TimePoint now) const {
  return deadline - now < max_queue_delay_ && is_overloaded(now);
}

void SendWindow::add_request(std::size_t size_bytes) {
  ++request_count_;
  byte_count_ += size_bytes;
}

void SendWindow::remove_request(std::size_t size_bytes) {
  --request_count_;
  byte_count_ -= size_bytes;
}

void SendWindow::handle_success(TimePoint now) {
  record_response(now);
  ++success_count_;
  backoff_ = {};
  const double increment = now - last_overload_time_ >= kRecoveryDelay ? 1 : 1 / request_limit_;
  request_limit_ = std::min(request_limit_ + increment, kMaxRequestCount);
  // A leader that is short of CPU time refuses nothing, because the requests wait in its socket.
  if (is_overloaded(now)) {
    const std::size_t useful_count = std::max({kMinQueueLength, success_count_, previous_success_count_}) / 4;
    request_limit_ = std::min(request_limit_, static_cast<double>(useful_count));
  }
}

void SendWindow::handle_overload(TimePoint now) {
  record_response(now);
  last_overload_time_ = now;
  if (now < resume_time_) return;  // The refusals of one flight count once.
  request_limit_ = std::max(1.0, std::min(request_limit_, static_cast<double>(request_count_)) / 2);
  backoff_ = std::clamp(2 * backoff_, kMinBackoff, kMaxBackoff);
  resume_time_ = now + backoff_;
}

void SendWindow::set_has_backlog(bool has_backlog, TimePoint now) {
  if (!has_backlog) {
    backlog_start_time_.reset();
  } else if (!backlog_start_time_) {
    backlog_start_time_ = now;
  }
}

bool SendWindow::is_overloaded(TimePoint now) const {
  return backlog_start_time_ && last_response_time_ - *backlog_start_time_ >= max_queue_delay_ &&
         now - last_response_time_ < max_queue_delay_;
}

void SendWindow::record_response(TimePoint now) {
  // What queued during a failover is a burst.
  if (backlog_start_time_ && now - last_response_time_ >= max_queue_delay_) backlog_start_time_ = now;
  last_response_time_ = now;
  if (now - interval_start_time_ < max_queue_delay_) return;
  interval_start_time_ = now;
  previous_success_count_ = std::exchange(success_count_, 0);
}

}  // namespace seqlink::client
