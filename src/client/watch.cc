// A watch is a sequence of reads, each of which starts at the version where the previous one ended. Monitors
// keep nothing between them, so a failover needs no special case.
#include <fmt/core.h>

#include <condition_variable>
#include <deque>
#include <random>

#include "client/monitor_client_state.h"
#include "common/deadline.h"

namespace seqlink {
namespace {

using client::proto::Request;
using client::proto::Response;

constexpr std::size_t kMaxBufferedBytes = std::size_t{1} << 20;

std::size_t get_charged_bytes(const KeyChange& change) {
  return sizeof(change) + change.key.size() + (change.value ? change.value->size() : 0);
}

// Random, so that the requests of many watches do not arrive together.
std::uint32_t draw_max_wait_ms(Duration request_timeout) {
  thread_local std::minstd_rand generator(std::random_device{}());
  const auto limit_ms = static_cast<std::uint32_t>(std::min(client::kMaxWatchWait, request_timeout / 2) /
                                                   std::chrono::milliseconds(1));
  return std::uniform_int_distribution(limit_ms / 2, limit_ms)(generator);
}

}  // namespace

class Watch::State : public std::enable_shared_from_this<State> {
 public:
  State(std::shared_ptr<client::RequestRouter> router, std::string prefix)
      : router_(std::move(router)), prefix_(std::move(prefix)) {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() { --router_->get_open_watch_count(); }

  [[nodiscard]] bool is_within_limit() const { return is_within_limit_; }

  void handle_response(Result<Response> response) {
    std::unique_lock lock(mutex_);
    is_polling_ = false;
    if (response) {
      is_change_waiting_ = stops_before_change_ && response->has_more();
      for (client::proto::Entry& entry : *response->mutable_entries()) {
        if (!changes_.empty() && changes_.back().version == entry.version())
          changes_.back().is_last_in_batch = false;
        changes_.push_back({.key = std::move(*entry.mutable_key()), .version = entry.version()});
        if (!entry.is_deleted()) changes_.back().value = std::move(*entry.mutable_value());
        buffered_bytes_ += get_charged_bytes(changes_.back());
      }
      *received_version_ = std::max(received_version_->load(), response->index());
      outage_.reset();
    } else if (response.error().code == ErrorCode::unavailable) {
      outage_ = response.error();
      is_outage_reported_ = false;
    } else {
      error_ = response.error();
    }
    has_result_.notify_all();
    poll_if_needed(std::move(lock));
  }

  Result<std::optional<KeyChange>> wait_for_change(Duration timeout) {
    SEQLINK_RETURN_IF_ERROR(router_->get_fork_detector().check_process("wait_for_change"));
    SEQLINK_RETURN_IF_ERROR(client::check_may_block());
    std::unique_lock lock(mutex_);
    has_result_.wait_for(lock, clamp_timeout(timeout),
                         [this] { return !changes_.empty() || error_ || (outage_ && !is_outage_reported_); });
    if (changes_.empty() && error_) return make_error(error_->code, error_->message);
    if (changes_.empty() && outage_) {
      is_outage_reported_ = true;
      return make_error(outage_->code, "the watch may be out of date: " + outage_->message);
    }
    std::optional<KeyChange> change;
    if (changes_.empty()) return change;
    change = std::move(changes_.front());
    changes_.pop_front();
    buffered_bytes_ -= get_charged_bytes(*change);
    poll_if_needed(std::move(lock));
    return change;
  }

  // Returns the error that has ended the watch before its first change, if any.
  Result<void> wait_for_first_result(TimePoint deadline) {
    std::unique_lock lock(mutex_);
    has_result_.wait_until(lock, deadline, [this] { return !changes_.empty() || error_ || outage_; });
    if (changes_.empty() && error_) return tl::make_unexpected(*error_);
    return {};
  }

  [[nodiscard]] std::uint64_t get_version() {
    const std::lock_guard lock(mutex_);
    return changes_.empty() ? received_version_->load() : changes_.front().version - 1;
  }

 private:
  void poll_if_needed(std::unique_lock<std::mutex> lock) {
    // With a full buffer, the watch still advances to its next change, so that other writes do not cancel it.
    const bool is_full = buffered_bytes_ >= kMaxBufferedBytes;
    if (error_ || (is_full && is_change_waiting_) || std::exchange(is_polling_, true)) return;
    stops_before_change_ = is_full;
    Request request;
    request.mutable_watch()->set_stops_before_change(is_full);
    request.mutable_watch()->set_prefix(prefix_);
    request.mutable_watch()->set_accepts_progress(true);
    // After an outage, the answer that ends it must not wait.
    if (!outage_)
      request.mutable_watch()->set_max_wait_ms(draw_max_wait_ms(router_->get_options().request_timeout));
    lock.unlock();  // A closed router runs the completion in the call.
    router_->send_to_leader(
        std::move(request),
        [weak_state = weak_from_this()](Result<Response> response) {
          if (const auto state = weak_state.lock()) state->handle_response(std::move(response));
        },
        received_version_);
  }

  const std::shared_ptr<client::RequestRouter> router_;
  const std::string prefix_;
  const bool is_within_limit_ = ++router_->get_open_watch_count() <= kMaxWatchesPerClient;
  // Every change through it is in changes_ or was returned. The router raises it while a request is pending.
  const client::RequestRouter::WatchProgress received_version_ =
      std::make_shared<std::atomic<std::uint64_t>>(0);

  std::mutex mutex_;  // Guards everything below.
  std::condition_variable has_result_;
  std::deque<KeyChange> changes_;
  std::size_t buffered_bytes_ = 0;
  bool is_polling_ = false;
  bool stops_before_change_ = false;  // Of the latest request.
  bool is_change_waiting_ = false;    // That request has found a change.
  std::optional<Error> error_;
  std::optional<Error> outage_;  // Why the latest request has timed out.
  bool is_outage_reported_ = false;
};

Result<std::optional<KeyChange>> Watch::wait_for_change(Duration timeout) const {
  return state_->wait_for_change(timeout);
}

std::uint64_t Watch::get_version() const { return state_->get_version(); }

Result<Watch> MonitorClient::watch_prefix(std::string prefix, std::optional<std::uint64_t> after_version) {
  auto state = std::make_shared<Watch::State>(state_->router, prefix);
  if (!state->is_within_limit()) {
    return make_error(
        ErrorCode::resource_exhausted,
        fmt::format("watch_prefix: this client has reached its limit of {} watches", kMaxWatchesPerClient));
  }
  Request request;
  request.mutable_watch()->set_prefix(std::move(prefix));
  if (after_version) request.mutable_watch()->set_after_version(*after_version);
  // The changes follow in a request of the watch, which can outlast the timeout of this call.
  request.mutable_watch()->set_stops_before_change(true);
  const TimePoint deadline = Clock::now() + state_->router->get_options().request_timeout;
  Result<Response> response = client::call_leader(*state_->router, std::move(request));
  SEQLINK_RETURN_IF_ERROR(response);
  const bool has_change = response->has_more();
  state->handle_response(std::move(response));
  if (has_change) SEQLINK_RETURN_IF_ERROR(state->wait_for_first_result(deadline));
  return Watch(std::move(state));
}

}  // namespace seqlink
