// A client's congestion control and load shedding. Sans-I/O; the owner serializes all calls.
//
// The window limits the requests that are outstanding at the leader: it grows with each success and halves
// when the leader is overloaded. Other requests wait in the client, where dropping one costs the leader
// nothing. A burst may queue freely. Once a backlog has lasted for the maximum queue delay, a tenth of the
// request timeout, it is limited to half of what the leader completes in that time, and the window to a
// quarter.
#pragma once

#include <cstddef>
#include <optional>

#include "seqlink/types.h"

namespace seqlink::client {

class SendWindow {
 public:
  static constexpr double kMaxRequestCount = 2048;
  static constexpr std::size_t kMaxBytes = std::size_t{24} << 20;  // Exceeded by at most one request.
  static constexpr std::size_t kMinQueueLength = 256;

  explicit SendWindow(Duration request_timeout);

  [[nodiscard]] bool can_send_request(TimePoint now) const;
  [[nodiscard]] bool can_queue_request(std::size_t queue_length, TimePoint now) const;
  // Whether, under overload, a queued request would probably expire after the leader has started on it.
  [[nodiscard]] bool is_deadline_too_near(TimePoint deadline, TimePoint now) const;

  void add_request(std::size_t size_bytes);
  void remove_request(std::size_t size_bytes);
  // For each final answer, also a refusal.
  void handle_success(TimePoint now);
  void handle_overload(TimePoint now);
  // For the leader's response to a request that has ended.
  void record_response(TimePoint now);
  void set_has_backlog(bool has_backlog, TimePoint now);

 private:
  // False while no leader responds, because requests must wait through a failover.
  [[nodiscard]] bool is_overloaded(TimePoint now) const;

  Duration max_queue_delay_;
  double request_limit_ = kMaxRequestCount;
  std::size_t request_count_ = 0;
  std::size_t byte_count_ = 0;
  TimePoint resume_time_;
  TimePoint last_overload_time_;
  Duration backoff_{};  // Doubles with each refusal that no success precedes.

  std::optional<TimePoint> backlog_start_time_;
  TimePoint last_response_time_;
  TimePoint interval_start_time_;  // Successes are counted in intervals of max_queue_delay_.
  std::size_t success_count_ = 0;
  std::size_t previous_success_count_ = 0;
};

}  // namespace seqlink::client
