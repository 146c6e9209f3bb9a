// Times one of a session's calls at a time, by its own reply. Guarded like its Peer.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "session/call_tag.h"
#include "session/response_sample.h"

namespace seqlink::session {

class CallTimer {
 public:
  // A fragment of a request is being written.
  void record_request(CallTag tag, TimePoint now) {
    has_request_ = true;
    if (id_ != CallId{} && now < deadline_) {
      has_later_request_ |= get_call_id(tag) > id_;
      return;
    }
    if (id_ != CallId{}) unanswered_age_ = std::max(unanswered_age_, deadline_ - start_time_);
    id_ = get_call_id(tag);
    start_time_ = now;
    deadline_ = tag.deadline;
    has_later_request_ = false;
  }

  // Admission has refused a call, which would otherwise have been sent behind the timed one.
  void record_refused_request() { has_later_request_ = has_refusal_ = true; }

  // A call that a later one overtakes may wait for an event, so it gives no sample.
  void record_reply(CallTag tag, TimePoint now) {
    if (id_ == CallId{} || get_call_id(tag) < id_) return;
    if (get_call_id(tag) != std::exchange(id_, {})) return;
    sample_.min_response_time = std::min(sample_.min_response_time, now - start_time_);
    ++sample_.response_count;
  }

  void cancel_timing() {
    id_ = {};
    unanswered_age_ = {};
    previous_time_.reset();
  }

  // Covers the time since the last call of this function. Returns nothing if that had no calls.
  [[nodiscard]] std::optional<ResponseSample> take_sample(TimePoint now) {
    // Only a call that has waited for the whole period, while further ones were made, shows a queue.
    if (std::exchange(has_later_request_, false) && id_ != CallId{} && start_time_ <= sample_time_)
      unanswered_age_ = std::max(unanswered_age_, std::min(now, deadline_) - start_time_);
    sample_time_ = now;
    ResponseSample sample = std::exchange(sample_, {});
    const Duration age = std::exchange(unanswered_age_, {});
    if (!sample.has_time() && age > Duration::zero()) sample.min_response_time = age;
    // Admission can keep a slow peer from getting another call to time.
    if (std::exchange(has_refusal_, false) && !sample.has_time() && previous_time_)
      sample.min_response_time = *previous_time_;
    previous_time_ = sample.has_time() ? std::optional(sample.min_response_time) : std::nullopt;
    sample.is_of_calls = true;
    return std::exchange(has_request_, false) || sample.has_time() ? std::optional(sample) : std::nullopt;
  }

 private:
  // Of the call that is being timed, if any.
  CallId id_;
  TimePoint start_time_;
  TimePoint deadline_;

  std::optional<Duration> previous_time_;  // Of the last sample.

  TimePoint sample_time_;  // The members below cover the time since then.
  ResponseSample sample_;
  Duration unanswered_age_{};
  bool has_request_ = false;
  bool has_later_request_ = false;
  bool has_refusal_ = false;
};

}  // namespace seqlink::session
