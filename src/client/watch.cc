// A watch has one version, through which it has received every change. Both the client's stream and a poll of
// the leader raise it, and neither needs a monitor to remember it, so a failover needs no special case.
#include <fmt/core.h>

#include <condition_variable>
#include <deque>
#include <random>

#include "client/monitor_client_state.h"
#include "common/deadline.h"

namespace seqlink {
namespace {

using client::RequestRouter;
using client::WatchStream;
using client::proto::Entry;
using client::proto::Request;
using client::proto::Response;

constexpr std::size_t kMaxBufferedBytes = std::size_t{1} << 20;
constexpr Duration kPausedReportInterval = std::chrono::seconds(1);

std::size_t get_charged_bytes(const KeyChange& change) {
  return sizeof(change) + change.key.size() + (change.value ? change.value->size() : 0);
}

std::string take_value(Entry& entry) { return std::move(*entry.mutable_value()); }
// All watches of a prefix share a streamed entry.
std::string take_value(const Entry& entry) { return entry.value(); }

// Random, so that the requests of many watches do not arrive together.
std::uint32_t draw_max_wait_ms(Duration request_timeout) {
  thread_local std::minstd_rand generator(std::random_device{}());
  const auto limit_ms = static_cast<std::uint32_t>(std::min(client::kMaxWatchWait, request_timeout / 2) /
                                                   std::chrono::milliseconds(1));
  return std::uniform_int_distribution(limit_ms / 2, limit_ms)(generator);
}

Request make_first_request(std::string prefix, std::optional<std::uint64_t> after_version,
                           bool is_new = true) {
  Request request;
  request.mutable_watch()->set_prefix(std::move(prefix));
  if (after_version) request.mutable_watch()->set_after_version(*after_version);
  // The changes follow in a request of the watch, which can outlast the timeout of watch_prefix.
  request.mutable_watch()->set_stops_before_change(true);
  request.mutable_watch()->set_is_new(is_new);
  return request;
}

// A new leader's log can start later than its followers' logs, for example after a sync. The search among
// them can take seconds, so `on_search` first tells that the quorum has answered.
void send_poll(RequestRouter& router, Request request, RequestRouter::Completion completion,
               const RequestRouter::WatchProgress& progress = {}, std::function<void()> on_search = {}) {
  auto handle_response = [&router, request, progress, on_search = std::move(on_search),
                          completion = std::move(completion)](Result<Response>&& response) mutable {
    if (response || response.error().code != ErrorCode::not_found) return completion(std::move(response));
    if (on_search) on_search();
    request.mutable_watch()->clear_max_wait_ms();
    if (progress) request.mutable_watch()->set_after_version(*progress);
    router.send_to_followers(std::move(request), response.error(), std::move(completion));
  };
  router.send_to_leader(std::move(request), std::move(handle_response), progress);
}

}  // namespace

class Watch::State final : public std::enable_shared_from_this<State>, WatchStream::Subscriber {
 public:
  State(std::shared_ptr<WatchStream> stream, std::string prefix, std::function<void()> on_ready = {})
      : stream_(std::move(stream)), prefix_(std::move(prefix)), on_ready_(std::move(on_ready)) {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() {
    --router_.get_open_watch_count();
    router_.schedule_watch_count_report();
    const std::unique_lock lock = stream_->acquire_mutex();
    set_subscribed(false);
  }

  [[nodiscard]] Result<void> check_watch_limit() const {
    if (is_within_limit_) return {};
    return make_error(
        ErrorCode::resource_exhausted,
        fmt::format("watch_prefix: this client has reached its limit of {} watches", kMaxWatchesPerClient));
  }

  // Precondition: no other thread knows this object yet.
  void send_first_request(std::uint64_t after_version, bool is_new) {
    *received_version_ = after_version;
    is_polling_ = true;
    is_new_ = is_new;
    send_poll(router_, make_first_request(prefix_, after_version, is_new), make_completion());
    // NOLINTNEXTLINE(clang-analyzer-cplusplus.NewDeleteLeaks): the router owns the completion.
  }

  void handle_response(Result<Response> response) {
    std::unique_lock lock = stream_->acquire_mutex();
    is_polling_ = false;
    if (response) {
      add_changes(*response->mutable_entries(), response->index());
      if (response->has_more()) next_change_version_ = response->index() + 1;
      outage_.reset();
      is_new_ = false;
    } else if (response.error().code == ErrorCode::unavailable) {
      outage_ = response.error();
      is_outage_reported_ = false;
    } else {
      error_ = response.error();
    }
    if (!changes_.empty() || error_ || outage_) notify_reader();
    set_subscribed(needs_changes());
    if (response) stream_->open_if_due();
    poll_if_needed();
    stream_->release_mutex(std::move(lock));
  }

  Result<std::optional<KeyChange>> wait_for_change(Duration timeout) {
    SEQLINK_RETURN_IF_ERROR(router_.get_fork_detector().check_process("wait_for_change"));
    SEQLINK_RETURN_IF_ERROR(client::check_may_block());
    std::unique_lock lock = stream_->acquire_mutex();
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
    poll_if_needed();
    stream_->release_mutex(std::move(lock));
    return change;
  }

  // Returns the error that has ended the watch before its first change, if any.
  Result<void> wait_for_first_result(TimePoint deadline) {
    std::unique_lock lock = stream_->acquire_mutex();
    has_result_.wait_until(lock, deadline, [this] { return !changes_.empty() || error_ || outage_; });
    if (changes_.empty() && error_) return tl::make_unexpected(*error_);
    return {};
  }

  [[nodiscard]] std::uint64_t get_version() {
    const std::unique_lock lock = stream_->acquire_mutex();
    return changes_.empty() ? received_version_->load() : changes_.front().version - 1;
  }

 private:
  [[nodiscard]] bool is_full() const { return buffered_bytes_ >= kMaxBufferedBytes; }
  [[nodiscard]] bool is_change_waiting() const { return next_change_version_ > *received_version_; }
  // With a full buffer, the watch still advances to its next change, so that other writes do not cancel it.
  [[nodiscard]] bool needs_changes() const { return !error_ && !(is_full() && is_change_waiting()); }

  void end_outage() {
    const std::unique_lock lock = stream_->acquire_mutex();
    outage_.reset();
  }

  void notify_reader() {
    has_result_.notify_all();
    if (on_ready_) stream_->defer_action(on_ready_);
  }

  [[nodiscard]] RequestRouter::Completion make_completion() {
    return [weak_state = weak_from_this()](Result<Response> response) {
      if (const auto state = weak_state.lock()) state->handle_response(std::move(response));
    };
  }

  void set_subscribed(bool is_subscribed) {
    if (std::exchange(is_subscribed_, is_subscribed) == is_subscribed) return;
    if (is_subscribed) return stream_->add_subscriber(prefix_, *this);
    stream_->remove_subscriber(prefix_, *this);
    if (is_full()) schedule_paused_report();
  }

  // A watch with a full buffer has neither a stream nor a request, so nothing else tells a new leader of it.
  void schedule_paused_report() {
    if (std::exchange(is_paused_report_scheduled_, true)) return;
    router_.schedule_task(Clock::now() + kPausedReportInterval, [weak_state = weak_from_this()] {
      if (const auto state = weak_state.lock()) state->report_if_paused();
    });
  }

  void report_if_paused() {
    const std::unique_lock lock = stream_->acquire_mutex();
    is_paused_report_scheduled_ = false;
    if (is_subscribed_ || error_) return;
    router_.schedule_watch_count_report();
    schedule_paused_report();
  }

  // Precondition: `entries` include every change above received_version_ and through `index`.
  void add_changes(auto& entries, std::uint64_t index) {
    const std::uint64_t after_version = *received_version_;
    for (auto& entry : entries) {
      if (entry.version() <= after_version) continue;
      if (!changes_.empty() && changes_.back().version == entry.version())
        changes_.back().is_last_in_batch = false;
      changes_.push_back({.key = entry.key(), .version = entry.version()});
      if (!entry.is_deleted()) changes_.back().value = take_value(entry);
      buffered_bytes_ += get_charged_bytes(changes_.back());
    }
    if (index > after_version) *received_version_ = index;
  }

  void add_streamed_changes(std::uint64_t after_version, const WatchStream::Entries& entries,
                            std::uint64_t index) override {
    const std::uint64_t version = *received_version_;
    if (after_version > version || index <= version) return;
    const auto next = std::partition_point(entries.begin(), entries.end(),
                                           [&](const Entry& entry) { return entry.version() <= version; });
    if (next != entries.end() && is_full()) {
      next_change_version_ = next->version();
      *received_version_ = next_change_version_ - 1;
      return;
    }
    add_changes(entries, index);
    if (next != entries.end()) notify_reader();
  }

  void poll_if_needed() override {
    set_subscribed(needs_changes());
    if (!is_subscribed_ || is_polling_) return;
    const WatchStream::Coverage coverage = stream_->get_coverage(prefix_, *received_version_);
    if (coverage == WatchStream::Coverage::complete && !outage_ && !is_change_waiting()) return;
    is_polling_ = true;
    Request request;
    request.mutable_watch()->set_stops_before_change(is_full());
    request.mutable_watch()->set_prefix(prefix_);
    request.mutable_watch()->set_accepts_progress(true);
    request.mutable_watch()->set_is_new(is_new_);
    // An answer that ends an outage, or lets the watch reach the stream, must not wait.
    if (coverage == WatchStream::Coverage::none && !outage_)
      request.mutable_watch()->set_max_wait_ms(draw_max_wait_ms(router_.get_options().request_timeout));
    // A closed router runs the completion in the call.
    stream_->defer_action([&router = router_, request = std::move(request), handle_result = make_completion(),
                           progress = received_version_, weak_state = weak_from_this()] {
      send_poll(router, request, handle_result, progress, [weak_state] {
        if (const auto state = weak_state.lock()) state->end_outage();
      });
      // NOLINTNEXTLINE(clang-analyzer-cplusplus.NewDeleteLeaks): the router owns the completion.
    });
  }

  const std::shared_ptr<WatchStream> stream_;  // Its mutex guards the members that are not constant.
  RequestRouter& router_ = stream_->get_router();
  const std::string prefix_;
  const std::function<void()> on_ready_;
  const bool is_within_limit_ = ++router_.get_open_watch_count() <= kMaxWatchesPerClient;
  // Every change through it is in changes_ or was returned. The router raises it while a request is pending.
  const RequestRouter::WatchProgress received_version_ = std::make_shared<std::atomic<std::uint64_t>>(0);

  std::condition_variable has_result_;
  std::deque<KeyChange> changes_;
  std::size_t buffered_bytes_ = 0;
  std::uint64_t next_change_version_ = 0;  // Of the last change that was found and not fetched.
  bool is_subscribed_ = false;
  bool is_polling_ = false;
  bool is_paused_report_scheduled_ = false;
  bool is_new_ = false;  // No monitor has checked it against the quota yet.
  std::optional<Error> error_;
  std::optional<Error> outage_;  // Why the latest request has timed out.
  bool is_outage_reported_ = false;
};

Result<std::optional<KeyChange>> Watch::wait_for_change(Duration timeout) const {
  return state_->wait_for_change(timeout);
}

std::uint64_t Watch::get_version() const { return state_->get_version(); }

Result<Watch> MonitorClient::watch_prefix(std::string prefix, std::optional<std::uint64_t> after_version) {
  SEQLINK_RETURN_IF_ERROR(state_->router->get_fork_detector().check_process("watch_prefix"));
  auto state = client::make_shared_in_process<Watch::State>(state_->watch_stream, prefix);
  SEQLINK_RETURN_IF_ERROR(state->check_watch_limit());
  Request request = make_first_request(std::move(prefix), after_version);
  const TimePoint deadline = Clock::now() + state_->router->get_options().request_timeout;
  Result<Response> response = client::wait_for_call<Response>(
      // NOLINTNEXTLINE(clang-analyzer-cplusplus.NewDeleteLeaks): the router owns the completion.
      [&](auto done) { send_poll(*state_->router, std::move(request), std::move(done)); });
  SEQLINK_RETURN_IF_ERROR(response);
  const bool has_change = response->has_more();
  state->handle_response(std::move(response));
  if (has_change) SEQLINK_RETURN_IF_ERROR(state->wait_for_first_result(deadline));
  return Watch(std::move(state));
}

Result<Watch> MonitorClient::watch_prefix_async(std::string prefix, std::uint64_t after_version,
                                                std::function<void()> on_ready) {
  return state_->start_watch(std::move(prefix), after_version, std::move(on_ready), /*is_new=*/true);
}

Result<Watch> MonitorClient::State::start_watch(std::string prefix, std::uint64_t after_version,
                                                std::function<void()> on_ready, bool is_new) {
  SEQLINK_RETURN_IF_ERROR(router->get_fork_detector().check_process("watch_prefix_async"));
  auto state =
      client::make_shared_in_process<Watch::State>(watch_stream, std::move(prefix), std::move(on_ready));
  if (is_new) SEQLINK_RETURN_IF_ERROR(state->check_watch_limit());
  state->send_first_request(after_version, is_new);
  return Watch(std::move(state));
}

}  // namespace seqlink
