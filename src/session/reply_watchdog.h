// Finds out that this process has stopped replying to calls, although its library threads answer probes. Its
// handlers or workers then hang. See journal/hung-daemons.md. Sans-I/O, and not thread-safe.
//
// A *stall* begins when requests arrive, and ends when half as many replies have left. The watchdog expires
// during a stall if all of these hold:
// - The stall has lasted for several times the usual service time. So a group commit is none.
// - Several daemons have made calls in it. So neither is one peer's slow call.
// - Its replies are a small share of both its requests and the usual replies of that time. So a process that
//   is only busy, or has always held its calls for long, does not expire. While it is short of CPU time,
//   any reply counts as progress.
// - Its own calls do not explain the stall: it neither waits for their replies, nor is busy making them.
#pragma once

#include "session/call_counter.h"
#include "session/probe_timeout.h"

namespace seqlink::session {

class ReplyWatchdog {
 public:
  static constexpr Duration kMinTimeout = 3 * ProbeTimeout::kMinTimeout;

  // `counts` covers the time since the caller's last call. A stall gets at least `probe_timeout`.
  void record_calls(const CallCounts& counts, Duration probe_timeout, TimePoint now);
  void record_cpu_shortage(TimePoint now) { cpu_shortage_time_ = now; }
  // For an owner that knows that no request is waiting. Some never get a reply.
  void end_stall();

  [[nodiscard]] bool has_expired() const { return has_expired_; }
  // Whether it can expire without further requests, so that record_calls should follow soon.
  [[nodiscard]] bool is_expiry_pending() const;

 private:
  // Sums over the last few seconds of traffic, without the stalls that have expired.
  struct History {
    double duration_s = 0;
    double reply_count = 0;
    double timed_count = 0;
    double total_service_time_s = 0;
  };

  void add_to_stall(const CallCounts& counts);
  void record_service_times(const CallCounts& counts, Duration timeout, TimePoint now);
  [[nodiscard]] Duration get_timeout(Duration probe_timeout) const;
  [[nodiscard]] double get_expected_reply_count() const;
  [[nodiscard]] bool is_explained_by_own_calls() const;

  History history_;
  CallCounts stall_;
  Duration stall_duration_{};
  TimePoint last_sample_time_;
  TimePoint last_expired_time_;  // Of the last sample during which has_expired_ was set.
  TimePoint cpu_shortage_time_ = TimePoint::min();
  bool has_expired_ = false;
};

}  // namespace seqlink::session
