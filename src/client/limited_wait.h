// What the calls that wait for a lock share. Used by the calling thread only.
#pragma once

#include <fmt/core.h>

#include <thread>

#include "client/monitor_client_state.h"
#include "common/deadline.h"

namespace seqlink::client {

inline constexpr std::string_view kWaiterInfix = "#waiter/";
inline constexpr std::size_t kMaxLockKeyBytes = kMaxKeyBytes - kWaiterInfix.size() - 2 * sizeof(LeaseId);
// A caller that gives up waits until its keys are deleted, unless the monitors are silent for this long.
inline constexpr Duration kDepartureSilenceTimeout = std::chrono::seconds(1);

// Makes the requests of a call that waits for other processes, under its deadline and its cancellation. The
// call's first requests are exempt from the deadline, which may be 0, and end it during an outage. A call
// is overdue from its deadline on, and fails a grace period later.
class LimitedWait {
 public:
  // MonitorClient::State::start_watch.
  using WatchStarter = std::function<Result<Watch>(std::string, std::uint64_t, std::function<void()>, bool)>;

  LimitedWait(MonitorClient& client, WatchStarter start_watch, std::string subject, Duration timeout,
              std::function<bool()> should_continue, Duration grace_period = {})
      : client_(client),
        start_watch_(std::move(start_watch)),
        subject_(std::move(subject)),
        deadline_(timeout > kMaxTimeout ? TimePoint::max() : make_deadline(timeout)),
        end_time_(deadline_ == TimePoint::max() ? deadline_ : deadline_ + grace_period),
        should_continue_(std::move(should_continue)) {}

  enum class KeyEvent { none, write, deletion };

  void set_subject(std::string subject) { subject_ = std::move(subject); }
  [[nodiscard]] bool has_started() const { return has_started_; }
  // When the request began that a limit has interrupted, or else TimePoint::max().
  [[nodiscard]] TimePoint get_unanswered_time() const { return unanswered_time_; }
  [[nodiscard]] bool is_overdue() const { return has_started_ && Clock::now() >= deadline_; }
  [[nodiscard]] tl::unexpected<Error> make_timeout_error() const {
    return make_error(ErrorCode::timed_out, "timed out waiting for " + subject_);
  }

  // Call before each wait for another process, and after each wake-up. Errors: timed_out, cancelled.
  [[nodiscard]] Result<void> check_may_wait() {
    has_started_ = true;
    return check_limits();
  }

  // Succeeds, after a delay, if the call continues despite `error`.
  [[nodiscard]] Result<void> prepare_retry(const Error& error) {
    const bool is_transient = error.code == ErrorCode::unavailable || error.code == ErrorCode::would_block ||
                              error.code == ErrorCode::outcome_unknown;
    if (!has_started_ || !is_transient) return tl::make_unexpected(error);
    std::this_thread::sleep_for(get_wake_delay());
    return check_limits();
  }

  // Calls `start` with a callback, and returns that callback's argument. A request outlasts a limit.
  template <typename T>
  [[nodiscard]] Result<T> run_request(const auto& start) {
    return wait_for_result(start_call<T>(start));
  }

  template <typename T>
  [[nodiscard]] Result<T> wait_for_result(std::future<Result<T>> result) {
    unanswered_time_ = Clock::now();
    while (result.wait_for(get_wake_delay()) != std::future_status::ready)
      SEQLINK_RETURN_IF_ERROR(check_limits());
    unanswered_time_ = TimePoint::max();
    return result.get();
  }

  [[nodiscard]] Result<GetResult> get_value(const std::string& key) {
    return run_request<GetResult>([&](auto done) { client_.get_value_async(key, std::move(done)); });
  }

  // Returns once exactly `key` has a change after `after_version`. It returns KeyEvent::none at a change of
  // `nested_key`, which must start with `key`, if the watch is cancelled, or if `is_still_needed` returns
  // false.
  [[nodiscard]] Result<KeyEvent> wait_for_key_change(const std::string& key, std::uint64_t after_version,
                                                     const std::function<bool()>& is_still_needed = {},
                                                     std::string_view nested_key = {}) {
    SEQLINK_RETURN_IF_ERROR(check_may_wait());
    // The whole wait counts as one watch, which a lower quota does not end.
    const Result<Watch> watch = start_watch_(key, after_version, {}, !std::exchange(has_watched_, true));
    SEQLINK_RETURN_IF_ERROR(watch);
    while (!is_still_needed || is_still_needed()) {
      const auto change = watch->wait_for_change(get_wake_delay());
      if (!change && change.error().code == ErrorCode::not_found) break;
      if (!change && change.error().code != ErrorCode::unavailable) SEQLINK_RETURN_IF_ERROR(change);
      SEQLINK_RETURN_IF_ERROR(check_limits());
      if (!change || !*change) continue;
      if ((*change)->key == key) return (*change)->value ? KeyEvent::write : KeyEvent::deletion;
      if ((*change)->key == nested_key) break;
    }
    return KeyEvent::none;
  }

  // Like a request, each revocation ends by its own timeout.
  [[nodiscard]] Result<void> wait_for_revocations(RequestRouter& router, std::uint64_t last_number) {
    while (!router.wait_for_revocations_through(last_number, get_wake_delay()))
      SEQLINK_RETURN_IF_ERROR(check_limits());
    return {};
  }

 private:
  static constexpr Duration kCheckInterval = std::chrono::milliseconds(100);

  [[nodiscard]] Result<void> check_limits() const {
    if (has_started_ && Clock::now() >= end_time_) return make_timeout_error();
    if (should_continue_ && !should_continue_())
      return make_error(ErrorCode::cancelled, "cancelled while waiting for " + subject_);
    return {};
  }

  [[nodiscard]] Duration get_wake_delay() const {
    if (!has_started_) return kCheckInterval;
    const TimePoint now = Clock::now();
    return std::min(kCheckInterval, (now < deadline_ ? deadline_ : end_time_) - now);
  }

  MonitorClient& client_;
  const WatchStarter start_watch_;
  std::string subject_;
  const TimePoint deadline_;
  const TimePoint end_time_;
  const std::function<bool()> should_continue_;
  TimePoint unanswered_time_ = TimePoint::max();
  bool has_started_ = false;
  bool has_watched_ = false;
};

}  // namespace seqlink::client
