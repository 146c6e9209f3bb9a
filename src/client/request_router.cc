#include "client/request_router.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "client/revoked_keys_file.h"
#include "common/log.h"
#include "common/result.h"
#include "config/config_loader.h"
#include "flow/message_limits.h"
#include "map/map_message.h"
#include "messenger/map_access.h"

namespace seqlink::client {
namespace {

using std::chrono::milliseconds;

constexpr std::uint64_t kProbeNumber = 0;
constexpr auto kTickInterval = milliseconds(10);
// Probes tell a slow leader, which answers them, from a paused one.
constexpr auto kProbeInterval = milliseconds(100);
// Replaces kProbeInterval while only watches are pending, which is permanent for an idle watcher.
constexpr auto kWatchProbeInterval = milliseconds(1500);
constexpr auto kWatchRetryDelay = milliseconds(250);
constexpr MonitorSelector::Timeouts kSelectorTimeouts{.silence = milliseconds(300),
                                                      .retry_delay = milliseconds(10)};

// Only watches and their reports wait this long, and only after ten seconds without a leader.
constexpr auto kMaxSearchDelay = milliseconds(500);
constexpr int kSearchTimePerDelay = 20;
// A busy client probes this often, so that the drift of two clocks adds about a millisecond to a deadline.
constexpr auto kMaxLeaderTimeAge = std::chrono::seconds(10);

// A forwarded request also waits while the monitors replace a paused leader.
constexpr auto kForwardingSilenceTimeout = milliseconds(600);

constexpr std::string_view kRemovedMonitorCause = "it is no longer a member of the cluster";

// A destroyed lock whose revocation is given up delays its successor for one TTL.
constexpr auto kCloseSilenceTimeout = std::chrono::seconds(2);

std::string generate_client_id() {
  std::random_device device;
  std::string id(kClientIdBytes, '\0');
  std::ranges::generate(id, [&] { return static_cast<char>(device()); });
  return id;
}

Result<void> validate_arguments(const ProcessConfig& config, const MonitorClientOptions& options) {
  if (config.messenger.peer_addresses.empty())
    return make_error(ErrorCode::invalid_argument, "messenger.peer_addresses lists no monitor");
  for (const auto& monitor : config.messenger.peer_addresses)
    SEQLINK_RETURN_IF_ERROR(validate_name(monitor.first));
  if (options.request_timeout > Duration::zero() && options.request_timeout <= kMaxRequestTimeout) return {};
  return make_error(ErrorCode::invalid_argument,
                    fmt::format("request_timeout {} s must be above 0 and at most {} s",
                                std::chrono::duration<double>(options.request_timeout).count(),
                                kMaxRequestTimeout.count()));
}

// A map or a directory that exceeded the application's limits would never arrive, so those apply only to the
// store. Returns them if it has replaced them by the defaults.
std::optional<std::array<std::uint32_t, kChannelCount>> raise_limits_for_map(MessengerConfig& config) {
  const auto configured_bytes =
      flow::derive_message_limits(std::min(config.send_queue_limit_bytes, config.inbox_limit_bytes),
                                  config.max_message_bytes, config.channel_max_message_bytes)
          .payload_bytes;
  if (configured_bytes[0] >= kMaxConsensusMessageBytes &&
      configured_bytes[kControlChannel] >= kMaxChannelMessageBytes[kControlChannel])
    return std::nullopt;
  const MessengerConfig defaults;
  config.send_queue_limit_bytes = defaults.send_queue_limit_bytes;
  config.inbox_limit_bytes = defaults.inbox_limit_bytes;
  config.max_message_bytes = defaults.max_message_bytes;
  config.channel_max_message_bytes.clear();
  fit_channels_to_protocol(config);
  return configured_bytes;
}

}  // namespace

template <typename Action>
void RequestRouter::run_locked(Action action) {
  decltype(finished_requests_) finished;
  {
    const std::lock_guard lock(mutex_);
    action();
    if (!is_closed_) advance_requests();
    finished.swap(finished_requests_);
  }
  const CallbackScope scope;
  for (auto& [completion, result] : finished) completion(std::move(result));
}

bool RequestRouter::PendingRequest::is_outstanding_on(const Session& session) const {
  return std::ranges::any_of(unanswered_attempts,
                             [&](const auto& attempt) { return attempt.second == session; });
}

// The refused attempt had no effect, but another one may have preceded the removal of a grant, or may yet
// pass a limit. No attempt of a map change's first request has an effect.
void RequestRouter::PendingRequest::record_refusal() {
  is_refused = true;
  if (request.admin().request_id() != 0 && !request.admin().has_prepared_epoch()) unrefused_attempt_count = 0;
  if (unrefused_attempt_count > 0) --unrefused_attempt_count;
}

RequestRouter::RequestRouter(const ProcessConfig& config, MonitorClientOptions options,
                             std::optional<SubscriberHandlers> subscriber)
    : options_(options),
      subscriber_(std::move(subscriber)),
      client_id_(generate_client_id()),
      directory_(config),
      selector_(directory_.list_monitor_names(), static_cast<unsigned char>(client_id_[0]),
                kSelectorTimeouts),
      followers_(static_cast<unsigned char>(client_id_[1])),
      window_(options.request_timeout) {
  const PeerRole role = get_peer_role(config.messenger.name);
  if (subscriber_ || (role != PeerRole::admin && role != PeerRole::monitor))
    policy_.emplace(selector_.get_target(), subscriber_.has_value(), Clock::now());
}

Handlers RequestRouter::make_handlers() {
  const auto handle_delivery = [this](Delivery& delivery) {
    if (subscriber_ && map::is_map_message(delivery.message)) return subscriber_->on_message(delivery);
    const Result<MessageType> type = get_message_type(delivery.message);
    if (type == MessageType::watch_events) return handle_watch_events(delivery);
    run_locked([&] { handle_message(delivery); });
    if (subscriber_ && type == MessageType::directory) subscriber_->on_message(delivery);
  };
  const auto report_connection = [this](const Session& session, bool is_connected) {
    if (const auto listener = get_stream_listener(); listener && !is_connected)
      listener->handle_disconnect(session);
    if (subscriber_) subscriber_->on_connection_change(session, is_connected);
  };
  return {.on_message = handle_delivery,
          .on_reset =
              [=, this](const Session& session, ResetNotice&) {
                run_locked([&] { handle_reset(session); });
                report_connection(session, false);
              },
          .on_writable = [this](const Session&) { run_locked([] {}); },
          .on_connection_change =
              [=, this](const Session& session, const ConnectionChange& change) {
                const bool is_connected = change.state != ConnectionState::disconnected;
                run_locked([&] { handle_connection_change(session, is_connected); });
                report_connection(session, is_connected);
              }};
}

Result<std::unique_ptr<RequestRouter>> RequestRouter::create(const ProcessConfig& config,
                                                             MonitorClientOptions options,
                                                             std::optional<SubscriberHandlers> subscriber) {
  SEQLINK_RETURN_IF_ERROR(validate_arguments(config, options));
  std::unique_ptr<RequestRouter> owner(new RequestRouter(config, options, std::move(subscriber)));
  RequestRouter* router = owner.get();
  SEQLINK_RETURN_IF_ERROR(load_revoked_keys(config, router->directory_));
  if (get_peer_role(config.messenger.name) == PeerRole::admin) {
    router->config_directory_ = config.path.parent_path();
    for (const std::filesystem::path& directory : {config.credentials_directory, router->config_directory_}) {
      if (directory.empty()) continue;
      Result<std::set<std::string>> keys = read_revoked_keys(directory);
      SEQLINK_RETURN_IF_ERROR(keys);
      router->reported_keys_.merge(*keys);
    }
  }
  MessengerConfig messenger_config = config.messenger;
  messenger_config.is_client = true;
  messenger_config.data_directory.clear();
  messenger_config.dispatch_threads = 1;
  messenger_config.application_loops = false;
  messenger_config.busy_poll_time = {};
  fit_channels_to_protocol(messenger_config);
  if (router->subscriber_) router->max_store_bytes_ = raise_limits_for_map(messenger_config);
  const std::lock_guard lock(router->mutex_);
  auto messenger = Messenger::create(std::move(messenger_config), router->make_handlers());
  SEQLINK_RETURN_IF_ERROR(messenger);
  router->messenger_ = std::move(*messenger);
  detail::MapAccess::skip_release_wait(*router->messenger_);
  router->apply_directory();
  if (router->subscriber_) return owner;
  config::start_config_reload(
      *router->messenger_, config,
      {.on_monitor_address_change = std::bind_front(&RequestRouter::apply_configured_monitors, router)});
  return owner;
}

void RequestRouter::apply_configured_monitors(const std::map<std::string, Address>& addresses) {
  run_locked([&] {
    directory_.apply_configured_monitors(addresses);
    apply_directory();
  });
}

void RequestRouter::close_router() {
  wait_for_revocations(kCloseSilenceTimeout);
  run_locked([&] { is_closed_ = true; });
  if (messenger_) messenger_->shutdown();
  run_locked([&] {
    for (const RequestMap* requests : {&leader_requests_, &direct_requests_}) {
      while (!requests->empty()) {
        fail_request(requests->begin()->first, ErrorCode::shutting_down, "the client was destroyed");
      }
    }
  });
  if (const auto listener = get_stream_listener()) listener->handle_close();
}

void RequestRouter::send_to_leader(proto::Request request, Completion completion, WatchProgress progress) {
  send_to_leader(std::move(request), Clock::now() + options_.request_timeout, std::move(completion),
                 std::move(progress));
}

void RequestRouter::send_to_leader(proto::Request request, TimePoint deadline, Completion completion,
                                   WatchProgress progress) {
  if (const Result<void> checked = fork_detector_.check_process("MonitorClient"); !checked) {
    return completion(tl::make_unexpected(checked.error()));
  }
  run_locked([&] {
    add_request({.request = std::move(request),
                 .deadline = deadline,
                 .completion = std::move(completion),
                 .progress = std::move(progress)});
  });
}

void RequestRouter::send_to_monitor(const std::string& name, proto::Request request, Duration timeout,
                                    Completion completion) {
  if (const Result<void> checked = fork_detector_.check_process("MonitorClient"); !checked) {
    return completion(tl::make_unexpected(checked.error()));
  }
  run_locked([&] {
    add_request({.request = std::move(request),
                 .deadline = Clock::now() + timeout,
                 .completion = std::move(completion),
                 .monitor_name = name});
  });
}

std::map<std::string, Address> RequestRouter::get_monitor_addresses() const {
  const std::lock_guard lock(mutex_);
  return directory_.copy_members();
}

void RequestRouter::schedule_watch_count_report(Duration window) {
  constexpr auto kMinReportDelay = milliseconds(50);  // Watches that close together share a report.
  if (is_watch_count_report_due_.exchange(true)) return;
  const Duration random_delay = window * static_cast<unsigned char>(client_id_[2]) / 256;
  schedule_task(Clock::now() + kMinReportDelay + random_delay, [this] {
    is_watch_count_report_due_ = false;
    proto::Request request;
    request.mutable_find_leader();
    send_to_leader(std::move(request), [](Result<proto::Response>&&) {});
  });
}

std::size_t RequestRouter::get_max_store_bytes(Channel channel) const {
  const std::size_t max_bytes = messenger_->get_max_message_bytes(channel);
  return max_store_bytes_ ? std::min<std::size_t>(max_bytes, (*max_store_bytes_)[channel]) : max_bytes;
}

void RequestRouter::add_request(PendingRequest&& pending) {
  const std::uint64_t number = next_request_number_++;
  pending.request.set_request_number(number);
  if (is_store_write(pending.request) || pending.request.has_watch() || pending.request.has_find_leader())
    pending.request.set_client_id(client_id_);
  if (!has_side_effect(pending.request) || pending.request.has_transaction())
    pending.request.set_max_response_bytes(get_max_store_bytes(kReadChannel));
  if (pending.request.has_local_read())
    *pending.request.mutable_local_read()->mutable_seen_position() = get_highest_position();
  pending.size_bytes = pending.request.ByteSizeLong() + kMessageOverheadBytes;
  Result<void> admission = validate_request(pending.request);
  // Monitors reduce such a limit instead.
  if (const std::uint32_t limit = pending.request.list().limit(); limit > kMaxListEntries) {
    admission = make_error(ErrorCode::invalid_argument,
                           fmt::format("limit {} exceeds the {} entries of a page", limit, kMaxListEntries));
  }
  const std::size_t max_bytes = get_max_store_bytes(kRequestChannel);
  if (admission && pending.size_bytes > max_bytes) {
    admission = make_error(ErrorCode::invalid_argument,
                           fmt::format("request of {} bytes exceeds this client's message limit of {} bytes",
                                       pending.size_bytes, max_bytes));
  }
  if (admission && is_closed_) admission = make_error(ErrorCode::shutting_down, "the client was destroyed");
  // A watch or a lease has few small requests at a time, and no caller that could retry them.
  const bool is_refusable = admission && !pending.request.has_watch() && !pending.request.has_renew_lease() &&
                            !pending.is_cancellation;
  if (is_refusable && pending_bytes_ > 0 &&
      pending_bytes_ + pending.size_bytes > options_.pending_limit_bytes) {
    admission = make_error(ErrorCode::would_block,
                           fmt::format("{} bytes are pending, and {} more exceed pending_limit_bytes {}",
                                       pending_bytes_, pending.size_bytes, options_.pending_limit_bytes));
  }
  const TimePoint now = Clock::now();
  if (is_refusable && pending.monitor_name.empty() &&
      !window_.can_queue_request(unsent_numbers_.size(), now)) {
    admission =
        make_error(ErrorCode::would_block,
                   fmt::format("the monitors are overloaded: {} requests of this client wait to be sent",
                               unsent_numbers_.size()));
  }
  if (!pending.monitor_name.empty() && !monitors_.contains(pending.monitor_name)) {
    admission = make_error(ErrorCode::unavailable, std::string(kRemovedMonitorCause));
  }
  if (!admission) {
    finished_requests_.emplace_back(std::move(pending.completion), tl::make_unexpected(admission.error()));
    return;
  }
  pending_bytes_ += pending.size_bytes;
  if (!pending.monitor_name.empty()) {
    DirectRequests& requests = monitors_.at(pending.monitor_name).direct_requests;
    requests.deadlines.emplace(pending.deadline, number);
    requests.unsent_numbers.insert(number);
    direct_requests_.emplace(number, std::move(pending));
    return;
  }
  if (policy_) policy_->record_message(pending.size_bytes, now);
  // After an idle period the target may have lost its leadership, or its quorum.
  if (leader_requests_.empty() && now > next_probe_time_) {
    is_target_leader_ = false;
    if (prefers_forwarding(now) && policy_->get_home() != selector_.get_target() &&
        monitors_.at(policy_->get_home()).is_connected)
      selector_.select_target(policy_->get_home());
    // The selector's deadlines stay if they show a fault, because one request may be too short to reach them.
    const MonitorLink& link = monitors_.at(selector_.get_target());
    if (!link.is_probe_outstanding && !has_connection_failed(link))
      selector_.select_target(selector_.get_target());
  }
  if (is_store_write(pending.request)) write_numbers_.insert(write_numbers_.end(), number);
  if (!pending.is_cancellation)
    pending.awaited_count = abandoned_writes_.get_awaited_count(pending.request, get_first_pending_number());
  if (pending.request.has_find_leader()) ++watch_count_report_count_;
  if (pending.request.has_watch()) {
    ++watch_count_;
  } else {
    next_probe_time_ = std::min(next_probe_time_, now + kProbeInterval);
  }
  deadlines_.emplace_hint(deadlines_.end(), pending.deadline, number);
  std::set<std::uint64_t>& unsent_numbers = get_unsent_numbers(pending);
  unsent_numbers.insert(unsent_numbers.end(), number);
  leader_requests_.emplace_hint(leader_requests_.end(), number, std::move(pending));
}

void RequestRouter::handle_message(const Delivery& delivery) {
  const std::string& name = delivery.session.get_peer_name();
  if (!monitors_.contains(name) || monitors_.at(name).session != delivery.session) return;
  const Result<MessageType> type = get_message_type(delivery.message);
  if (type == MessageType::watch_progress) return handle_watch_progress(delivery.message);
  if (type == MessageType::directory) {
    proto::Directory received;
    std::ignore = decode_message(delivery.message, MessageType::directory, received);  // Reported below.
    const Result<bool> has_changed = directory_.apply_message(name, delivery.message);
    if (!has_changed) SEQLINK_LOG(warning, "message from {} ignored: {}", name, has_changed.error().message);
    monitors_.at(name).serves_local_reads = has_changed.has_value();
    has_directory_ = has_directory_ || has_changed.has_value();
    if (has_changed.value_or(false)) apply_directory();
    if (has_changed) request_unconfirmed_lists(received);
    if (!reported_keys_.empty()) report_revoked_keys(delivery);
    schedule_session_update();
    return;
  }
  proto::Response response;
  if (const auto decoded = decode_message(delivery.message, MessageType::response, response); !decoded) {
    SEQLINK_LOG(warning, "message from {} ignored: {}", name, decoded.error().message);
    monitors_.at(name).wait_reason = decoded.error().message;
  } else if (response.request_number() == kProbeNumber) {
    if (const std::string* conflict = directory_.find_conflict(name)) {
      response.set_code(proto::NOT_LEADER);
      response.set_error_message(*conflict);
    }
    handle_probe_response(name, response);
  } else {
    if (policy_) policy_->record_message(delivery.message.payload.size(), Clock::now());
    handle_response(name, std::move(response));
  }
}

// A monitor sends its directory before any response, so the report precedes each request that follows one.
void RequestRouter::report_revoked_keys(const Delivery& directory_delivery) const {
  proto::Directory received;
  if (!decode_message(directory_delivery.message, MessageType::directory, received)) return;
  std::set<std::string> missing_keys = reported_keys_;
  for (const std::string& key : received.revoked_keys()) missing_keys.erase(key);
  if (missing_keys.empty()) return;
  proto::Directory report;
  report.set_cluster_id(directory_.get_cluster_id());
  report.mutable_revoked_keys()->Add(missing_keys.begin(), missing_keys.end());
  if (const SendResult sent = directory_delivery.session.send(encode_message(MessageType::directory, report));
      !sent) {
    SEQLINK_LOG(warning, "{} revoked keys were not reported to {}: {}", missing_keys.size(),
                directory_delivery.session.get_peer_name(), to_string(sent.error()));
  }
}

void RequestRouter::add_revoked_key(const std::string& key_fingerprint) {
  run_locked([&] { reported_keys_.insert(key_fingerprint); });
  if (config_directory_.empty()) return;
  if (const Result<void> saved = add_revoked_keys(config_directory_, {key_fingerprint}); !saved)
    SEQLINK_LOG(warning, "this client has not saved its confirmed revocation: {}", saved.error().message);
}

void RequestRouter::apply_directory() {
  directory_.configure_messenger(*messenger_);
  const std::map<std::string, Address>& addresses = directory_.get_monitors();
  for (const auto& [name, address] : addresses) {
    monitors_[name].address = address;
    if (!policy_) open_session(name);
  }
  for (auto entry = direct_requests_.begin(); entry != direct_requests_.end();) {
    const auto& [number, pending] = *entry++;
    if (!addresses.contains(pending.monitor_name)) {
      fail_request(number, ErrorCode::unavailable, std::string(kRemovedMonitorCause));
    }
  }
  std::erase_if(monitors_, [&](const auto& monitor) {
    if (addresses.contains(monitor.first)) return false;
    if (monitor.second.session) monitor.second.session.close();
    return true;
  });
  if (!addresses.contains(selector_.get_target())) is_target_leader_ = false;
  selector_.set_monitors(directory_.list_monitor_names());
  update_sessions();
  schedule_fallback();
}

void RequestRouter::advance_fallback() {
  run_locked([&] {
    is_fallback_scheduled_ = false;
    if (!directory_.advance_fallback(directory_.is_connected(*messenger_))) return schedule_fallback();
    apply_directory();
    if (const std::optional<std::string> name = directory_.get_fallback_name()) request_list(*name);
  });
}

void RequestRouter::record_position(const proto::Response& response) {
  if (response.map_position().epoch() > seen_map_position_.epoch())
    seen_map_position_ = response.map_position();
  if (!response.has_position()) return;
  seen_index_ = std::max(seen_index_, response.index());
  if (response.position().index() > seen_position_.index()) seen_position_ = response.position();
}

void RequestRouter::handle_probe_response(const std::string& name, const proto::Response& response) {
  MonitorLink& link = monitors_.at(name);
  link.is_probe_outstanding = false;
  link.is_of_another_cluster = response.code() == proto::WRONG_CLUSTER;
  while (response.code() == proto::CLUSTER_BEHIND && !leader_requests_.empty()) {
    fail_request(leader_requests_.begin()->first, ErrorCode::corrupt_data, response.error_message());
  }
  if (response.code() != proto::OK) return handle_refusal(name, response);
  // A probe can wait for its monitor while the client sees later writes, which that monitor may lack.
  const bool has_seen_writes = link.probed_index == seen_position_.index() ||
                               (response.position().leadership_id() == seen_position_.leadership_id() &&
                                response.position().index() >= seen_position_.index());
  const bool is_verified = has_seen_writes && link.probed_epoch == seen_map_position_.epoch();
  if (has_seen_writes) record_position(response);
  if (!is_verified && !(is_target_leader_ && name == selector_.get_target())) {
    selector_.handle_reply(name, /*is_still_waiting=*/false, Clock::now());
    return send_probe(name, Clock::now());
  }
  link.wait_reason = "it leads, and has not completed the request";
  link.first_refusal_time.reset();
  const TimePoint now = Clock::now();
  quorum_time_ = now;
  selector_.handle_reply(name, /*is_still_waiting=*/false, now);
  if (is_target_leader_ && name != selector_.get_target()) return;
  record_leader_time(response, now);
  search_start_time_.reset();
  next_probe_time_ = now + get_probe_interval();
  selector_.select_target(name);
  last_leader_name_ = link.is_probe_forwarded ? link.leader_name : name;
  if (std::exchange(is_target_leader_, true)) return;
  if (policy_) policy_->handle_serving_monitor(name, now);
  unsent_numbers_.clear();
  unsent_renewal_numbers_.clear();
  held_numbers_.clear();
  refused_watch_numbers_.clear();
  for (auto& [number, pending] : leader_requests_) {
    if (pending.is_outstanding_on(link.session)) continue;
    release_window_slot(pending);
    get_unsent_numbers(pending).insert(number);
  }
}

// Any monitor's word counts, because it is a fact about committed entries.
void RequestRouter::handle_watch_progress(const Message& message) {
  proto::WatchProgress progress;
  if (!decode_message(message, MessageType::watch_progress, progress)) return;
  for (const std::uint64_t number : progress.request_numbers()) {
    const auto entry = leader_requests_.find(number);
    if (entry == leader_requests_.end() || !entry->second.progress) continue;
    *entry->second.progress = std::max(entry->second.progress->load(), progress.index());
  }
}

void RequestRouter::handle_refusal(const std::string& name, const proto::Response& response) {
  MonitorLink& link = monitors_.at(name);
  const bool has_new_leader = !response.leader_name().empty() && response.leader_name() != link.leader_name;
  link.leader_name = response.leader_name();
  if (!link.leader_name.empty()) last_leader_name_ = link.leader_name;
  link.wait_reason = response.error_message();
  if (link.wait_reason.empty()) {
    link.wait_reason =
        response.leader_name().empty() ? "it knows no leader" : "it follows " + response.leader_name();
  }
  if (name == selector_.get_target()) is_target_leader_ = false;
  const TimePoint now = Clock::now();
  link.refusal_time = now;
  if (keep_refusing_target(name, has_new_leader, now)) return;
  selector_.handle_redirect(name, response.leader_name(), now);
  // The selector avoids a suspected leader until that replies, which needs a request.
  const auto leader = monitors_.find(response.leader_name());
  const bool is_served = policy_ && is_target_leader_;
  if (leader != monitors_.end() && !is_served && now - leader->second.last_probe_time >= kProbeInterval) {
    send_probe(leader->first, now);
  }
}

void RequestRouter::handle_response(const std::string& name, proto::Response&& response) {
  const std::uint64_t number = response.request_number();
  const TimePoint now = Clock::now();
  const auto entry = leader_requests_.find(number);
  const bool is_leader_request = entry != leader_requests_.end();
  monitors_.at(name).expired_read_numbers.erase(number);
  if (!response.leader_name().empty()) last_leader_name_ = response.leader_name();
  if (!direct_requests_.contains(number)) {
    selector_.handle_reply(name, monitors_.at(name).is_probe_outstanding, now);
    const bool is_from_leader = is_target_leader_ && name == selector_.get_target();
    // If every request expires in flight, only the late responses show the window that it must shed some.
    if (!is_leader_request && is_from_leader) window_.record_response(now);
    if (!is_leader_request) return;
    if (is_from_leader && now - leader_time_receipt_ < kMaxLeaderTimeAge)
      next_probe_time_ = now + get_probe_interval();
  }
  const auto fail_with = [&](ErrorCode code) {
    if (is_leader_request) {
      entry->second.record_refusal();
      if (entry->second.is_in_window) window_.handle_success(now);
    }
    fail_request(number, code, response.error_message());
  };
  // A local read can be sent before the monitor's directory arrives.
  if (!is_leader_request && direct_requests_.at(number).request.has_local_read() &&
      directory_.find_conflict(name))
    return fail_with(ErrorCode::unavailable);
  if (const map::proto::AdminReply& reply = response.admin();
      !reply.limit_refusal().empty() || !reply.upgrade_refusal().empty()) {
    response.set_error_message(reply.limit_refusal() + reply.upgrade_refusal());
    return fail_with(reply.limit_refusal().empty() ? ErrorCode::unavailable : ErrorCode::resource_exhausted);
  }
  const proto::Code code = response.code();
  if (code == proto::OK) {
    if (is_leader_request && entry->second.is_in_window) window_.handle_success(now);
    if (is_leader_request) quorum_time_ = now;
    if (is_leader_request) {
      record_position(response);
    } else {
      record_follower_position(response.position());
    }
    if (response.is_leader_busy()) followers_.handle_busy_leader(now);
    return complete_request(number, std::move(response));
  }
  if (code == proto::INVALID_ARGUMENT && is_leader_request &&
      response.attempt() <= entry->second.last_limited_attempt && entry->second.last_limited_attempt > 0) {
    policy_->record_message(SessionPolicy::kBurstBytes + 1, now);
    response.set_code(proto::NOT_LEADER);
    response.set_leader_name(monitors_.at(name).leader_name);
    response.clear_error_message();
    return handle_failed_attempt(name, entry->second, response);
  }
  if (code == proto::FEATURE_DISABLED) return fail_with(ErrorCode::unavailable);
  if (code == proto::INVALID_ARGUMENT) return fail_with(ErrorCode::invalid_argument);
  if (response.exceeds_quota()) return fail_with(ErrorCode::resource_exhausted);
  if (code == proto::PERMISSION_DENIED || code == proto::WRONG_CLUSTER)
    return fail_with(ErrorCode::permission_denied);
  if (code == proto::FENCED) return fail_with(ErrorCode::fenced);
  if (code == proto::NOT_FOUND) return fail_with(ErrorCode::not_found);
  if (!is_leader_request) return fail_with(ErrorCode::unavailable);
  handle_failed_attempt(name, entry->second, response);
}

void RequestRouter::handle_failed_attempt(const std::string& name, PendingRequest& pending,
                                          const proto::Response& response) {
  const proto::Code code = response.code();
  const bool had_no_effect =
      code == proto::NOT_LEADER || code == proto::OVERLOADED || code == proto::RECORD_EXPIRED;
  if (had_no_effect && pending.unrefused_attempt_count > 0) --pending.unrefused_attempt_count;
  if (code == proto::RECORD_EXPIRED && pending.unrefused_attempt_count > 0) {
    return fail_request(response.request_number(), ErrorCode::outcome_unknown, response.error_message());
  }
  const auto is_answered = [&](const auto& attempt) { return attempt.first == response.attempt(); };
  if (std::erase_if(pending.unanswered_attempts, is_answered) == 0 ||
      pending.is_outstanding_on(monitors_.at(selector_.get_target()).session))
    return;
  if (code != proto::NOT_LEADER) pending.is_accepted = false;
  if (code != proto::OVERLOADED && !response.error_message().empty())
    pending.last_refusal = name + ": " + response.error_message();
  release_window_slot(pending);
  unsent_numbers_.insert(response.request_number());
  // After RECORD_EXPIRED, the probe that follows supplies a current first_seen_index.
  if (code != proto::OVERLOADED) return handle_refusal(name, response);
  monitors_.at(name).wait_reason = "it is overloaded: " + response.error_message();
  if (!pending.request.has_watch()) return window_.handle_overload(Clock::now());
  if (refused_watch_numbers_.empty()) watch_retry_time_ = Clock::now() + kWatchRetryDelay;
  refused_watch_numbers_.insert(unsent_numbers_.extract(response.request_number()));
}

void RequestRouter::handle_connection_change(const Session& session, bool is_connected) {
  const auto monitor = monitors_.find(session.get_peer_name());
  if (monitor == monitors_.end() || monitor->second.session != session) return;
  monitor->second.is_connected = is_connected;
  selector_.handle_connection_change(monitor->first, is_connected, Clock::now());
  update_sessions();
}

void RequestRouter::handle_reset(const Session& session) {
  const std::string& name = session.get_peer_name();
  const auto monitor = monitors_.find(name);
  if (is_closed_ || monitor == monitors_.end() || monitor->second.session != session) return;
  forget_session(name);
  if (!policy_) open_session(name);
  update_sessions();
}

void RequestRouter::handle_tick(TimePoint tick_time) {
  if (tick_time == next_tick_time_) next_tick_time_ = TimePoint::max();
  for (const auto& [number, cause] : std::exchange(deferred_failures_, {})) {
    if (leader_requests_.contains(number)) fail_request(number, ErrorCode::unavailable, cause);
  }
  const TimePoint now = Clock::now();
  for (auto& [name, link] : monitors_) update_link_progress(link, now);
  // Only a refused dial is a connection change, and no other monitor has been dialed meanwhile.
  if (const MonitorLink& target = monitors_.at(selector_.get_target());
      policy_ && !leader_requests_.empty() && !target.is_connected && has_connection_failed(target))
    selector_.handle_connection_change(selector_.get_target(), false, now);
  expire_requests(now);
}

bool RequestRouter::has_only_sent_watches() const {
  return is_target_leader_ && watch_count_ == leader_requests_.size() && watch_count_ > 0 &&
         unsent_numbers_.empty() && direct_requests_.empty();
}

Duration RequestRouter::get_probe_interval() const {
  if (!has_only_sent_watches()) return kProbeInterval;
  // Only a probe extends the deadline of a watch whose response is arriving.
  return std::clamp<Duration>(options_.request_timeout / 3, kProbeInterval, kWatchProbeInterval);
}

Duration RequestRouter::get_search_delay(TimePoint now) const {
  if (!search_start_time_ || watch_count_ + watch_count_report_count_ < leader_requests_.size())
    return kSelectorTimeouts.retry_delay;
  return std::clamp<Duration>((now - *search_start_time_) / kSearchTimePerDelay,
                              kSelectorTimeouts.retry_delay, kMaxSearchDelay);
}

// A client that only awaits responses sleeps until its next deadline. Frequent ticks would take the CPU time
// that a slow leader needs.
TimePoint RequestRouter::choose_tick_time(TimePoint now) const {
  if (has_only_sent_watches()) return now + kProbeInterval;
  TimePoint time = now + kProbeInterval;
  for (const auto& [name, link] : monitors_) {
    const DirectRequests& requests = link.direct_requests;
    if (!requests.deadlines.empty()) time = std::min(time, requests.deadlines.begin()->first);
  }
  if (!leader_requests_.empty()) {
    // No event reports a failed dial, or the end of the window's backoff.
    if (!monitors_.at(selector_.get_target()).is_connected || !unsent_numbers_.empty() ||
        !deferred_failures_.empty())
      return now + kTickInterval;
    time = std::min({time, next_probe_time_, deadlines_.begin()->first,
                     selector_.get_next_deadline().value_or(TimePoint::max())});
  }
  return std::max(time, now + kTickInterval);
}

void RequestRouter::send_direct_requests(const std::string& name, TimePoint now) {
  MonitorLink& link = monitors_.at(name);
  open_session(name);
  // After a refusal, on_writable or the next tick tries again.
  for (std::set<std::uint64_t>& numbers = link.direct_requests.unsent_numbers;
       link.session && !numbers.empty(); numbers.erase(numbers.begin())) {
    PendingRequest& pending = direct_requests_.at(*numbers.begin());
    pending.request.set_cluster_id(directory_.get_cluster_id());
    if (!send_attempt(pending, link, now)) return;
  }
}

// It runs after every event, so its work must not grow with the requests that are outstanding.
void RequestRouter::advance_requests() {
  if (leader_requests_.empty() && direct_requests_.empty()) return;
  const TimePoint now = Clock::now();
  for (const auto& [name, link] : monitors_) {
    if (!link.direct_requests.unsent_numbers.empty()) send_direct_requests(name, now);
  }
  if (!leader_requests_.empty()) {
    selector_.set_silence_timeout(prefers_forwarding(now) ? kForwardingSilenceTimeout
                                                          : kSelectorTimeouts.silence);
    if (!is_target_leader_ && !search_start_time_) search_start_time_ = now;
    selector_.set_retry_delay(get_search_delay(now), now);
    if (selector_.poll_target_change(now)) {
      is_target_leader_ = false;
      next_probe_time_ = now;
    }
    if (now >= next_probe_time_) {
      next_probe_time_ = now + std::max<Duration>(kProbeInterval, get_search_delay(now));
      // The leader has already left a request unanswered for kProbeInterval.
      const bool is_leader_late = is_target_leader_ && !has_only_sent_watches();
      selector_.handle_request_sent(is_leader_late ? now - kProbeInterval / 2 : now);
      send_probe(selector_.get_target(), now);
    }
    send_unsent_requests(now);
    if (start_cancellations(now)) send_unsent_requests(now);
  }
  const TimePoint tick_time = choose_tick_time(now);
  if (tick_time >= next_tick_time_) return;
  next_tick_time_ = tick_time;
  tick_task_.cancel();
  tick_task_ = messenger_->schedule_task(tick_time,
                                         [this, tick_time] { run_locked([&] { handle_tick(tick_time); }); });
}

void RequestRouter::send_unsent_requests(TimePoint now) {
  const MonitorLink& link = monitors_.at(selector_.get_target());
  while (is_target_leader_ && !unsent_renewal_numbers_.empty() &&
         send_to_target(leader_requests_.at(*unsent_renewal_numbers_.begin()), now))
    unsent_renewal_numbers_.erase(unsent_renewal_numbers_.begin());
  if (link.expired_read_numbers.empty()) unsent_numbers_.merge(held_numbers_);
  if (now >= watch_retry_time_) unsent_numbers_.merge(refused_watch_numbers_);
  while (is_target_leader_ && !unsent_numbers_.empty() && window_.can_send_request(now)) {
    const std::uint64_t number = *unsent_numbers_.begin();
    PendingRequest& pending = leader_requests_.at(number);
    if (!abandoned_writes_.is_settled(pending.awaited_count)) {
      unsettled_numbers_.insert(unsent_numbers_.extract(unsent_numbers_.begin()));
      continue;
    }
    if (pending.is_timed_read() && !link.expired_read_numbers.empty()) {
      held_numbers_.insert(unsent_numbers_.extract(unsent_numbers_.begin()));
      continue;
    }
    if (window_.is_deadline_too_near(pending.deadline, now)) {
      unsent_numbers_.erase(unsent_numbers_.begin());
      deferred_failures_[number] = "the monitors are overloaded, and request_timeout is about to expire";
      continue;
    }
    if (!send_to_target(pending, now)) break;
    unsent_numbers_.erase(unsent_numbers_.begin());
    held_numbers_.erase(number);
    refused_watch_numbers_.erase(number);
    if (!pending.request.has_watch() && !std::exchange(pending.is_in_window, true))
      window_.add_request(pending.size_bytes);
  }
  window_.set_has_backlog(!unsent_numbers_.empty(), now);
}

std::set<std::uint64_t>& RequestRouter::get_unsent_numbers(const PendingRequest& pending) {
  return pending.request.has_renew_lease() ? unsent_renewal_numbers_ : unsent_numbers_;
}

bool RequestRouter::send_to_target(PendingRequest& pending, TimePoint now) {
  MonitorLink& link = monitors_.at(selector_.get_target());
  const std::string_view unreachable_leader = choose_forwarding_leader(link, now);
  if (is_store_write(pending.request)) {
    pending.request.set_first_pending_number(get_first_pending_number());
    if (pending.unrefused_attempt_count == 0) pending.request.set_first_seen_index(seen_index_);
  }
  if (has_side_effect(pending.request)) set_write_deadline(pending);
  if (pending.is_timed_read()) {
    pending.request.set_timeout_ms(
        std::chrono::ceil<milliseconds>(std::max(pending.deadline, now) - now).count());
  }
  if (pending.progress) {
    proto::Watch& watch = *pending.request.mutable_watch();
    watch.set_after_version(*pending.progress);
    // The wait of a repeated or delayed attempt must also end before the deadline, which reports an outage.
    const auto limit = std::chrono::floor<milliseconds>(std::max(pending.deadline, now) - now) / 2;
    if (limit.count() < watch.max_wait_ms()) watch.set_max_wait_ms(static_cast<std::uint32_t>(limit.count()));
  }
  // A large value would delay consensus on the link between the leader and the follower.
  const bool limits_response =
      pending.request.has_get() && !unreachable_leader.empty() && prefers_forwarding(now);
  if (limits_response || pending.last_limited_attempt > 0) {
    if (limits_response) pending.last_limited_attempt = pending.request.attempt() + 1;
    const std::size_t max_bytes = get_max_store_bytes(kReadChannel);
    pending.request.set_max_response_bytes(limits_response ? std::min(SessionPolicy::kBurstBytes, max_bytes)
                                                           : max_bytes);
  }
  if (pending.request.unreachable_leader() != unreachable_leader)
    pending.request.set_unreachable_leader(std::string(unreachable_leader));
  return send_attempt(pending, link, now);
}

void RequestRouter::send_probe(const std::string& name, TimePoint now) {
  MonitorLink& link = monitors_.at(name);
  open_session(name);
  if (!link.session || link.is_probe_outstanding) return;
  proto::Request probe;
  probe.set_request_number(kProbeNumber);
  probe.set_cluster_id(directory_.get_cluster_id());
  // A second follower's OK would repeat the requests that are still on their way through the first.
  if ((is_target_leader_ && name == selector_.get_target()) || !is_forwarding_in_progress(monitors_, now))
    probe.set_unreachable_leader(std::string(choose_forwarding_leader(link, now)));
  link.is_probe_forwarded = !probe.unreachable_leader().empty();
  probe.set_client_id(client_id_);
  probe.set_open_watch_count(static_cast<std::uint32_t>(open_watch_count_));
  proto::FindLeader& find_leader = *probe.mutable_find_leader();
  *find_leader.mutable_seen_position() = get_highest_position();
  *find_leader.mutable_seen_map_position() = subscribed_map_position_.epoch() > seen_map_position_.epoch()
                                                 ? subscribed_map_position_
                                                 : seen_map_position_;
  link.probed_index = seen_position_.index();
  link.probed_epoch = seen_map_position_.epoch();
  link.last_probe_time = link.last_use_time = now;
  link.transferred_bytes.reset();
  link.is_probe_outstanding = link.session.send(encode_message(MessageType::request, probe)).has_value();
}

bool RequestRouter::send_attempt(PendingRequest& pending, MonitorLink& link, TimePoint now) {
  const Session& session = link.session;
  link.last_use_time = now;
  pending.request.set_attempt(pending.request.attempt() + 1);
  if (pending.request.has_watch() || pending.request.has_find_leader())
    pending.request.set_open_watch_count(static_cast<std::uint32_t>(open_watch_count_));
  const Channel channel =
      pending.monitor_name.empty() && !pending.request.has_renew_lease() ? kRequestChannel : kControlChannel;
  if (!session.send(encode_message(MessageType::request, pending.request, channel))) return false;
  std::erase_if(pending.unanswered_attempts, [](const auto& attempt) { return attempt.second.is_reset(); });
  pending.unanswered_attempts.emplace_back(pending.request.attempt(), session);
  pending.is_accepted = true;
  ++pending.unrefused_attempt_count;
  return true;
}

void RequestRouter::release_window_slot(PendingRequest& pending) {
  if (std::exchange(pending.is_in_window, false)) window_.remove_request(pending.size_bytes);
}

void RequestRouter::complete_request(std::uint64_t number, Result<proto::Response>&& result) {
  auto node = (direct_requests_.contains(number) ? direct_requests_ : leader_requests_).extract(number);
  PendingRequest& pending = node.mapped();
  unsent_numbers_.erase(number);
  unsent_renewal_numbers_.erase(number);
  held_numbers_.erase(number);
  refused_watch_numbers_.erase(number);
  unsettled_numbers_.erase(number);
  write_numbers_.erase(number);
  record_write_result(pending, result);
  deadlines_.erase({pending.deadline, number});
  if (pending.request.has_watch() && pending.monitor_name.empty()) --watch_count_;
  if (pending.request.has_find_leader() && pending.monitor_name.empty()) --watch_count_report_count_;
  if (!pending.monitor_name.empty()) {
    DirectRequests& requests = monitors_.at(pending.monitor_name).direct_requests;
    requests.deadlines.erase({pending.deadline, number});
    requests.unsent_numbers.erase(number);
  }
  release_window_slot(pending);
  pending_bytes_ -= pending.size_bytes;
  finished_requests_.emplace_back(std::move(pending.completion), std::move(result));
}

void RequestRouter::fail_request(std::uint64_t number, ErrorCode code, const std::string& cause) {
  const auto entry = leader_requests_.find(number);
  if (entry != leader_requests_.end() && has_side_effect(entry->second.request) &&
      entry->second.unrefused_attempt_count > 0) {
    return complete_request(number, make_error(ErrorCode::outcome_unknown,
                                               "the write may or may not have been applied: " + cause));
  }
  complete_request(number, make_error(code, cause));
}

bool RequestRouter::is_refused_by_cluster(bool is_final) const {
  const auto is_refusing = [](const auto& monitor) { return is_client_refused(monitor.second); };
  if (is_target_leader_ || std::ranges::count_if(monitors_, is_refusing) * 2 <= std::ssize(monitors_))
    return false;
  return is_final || has_directory_ || std::ranges::all_of(monitors_, [&](const auto& monitor) {
           return is_refusing(monitor) || has_connection_failed(monitor.second);
         });
}

void RequestRouter::record_expired_read(const PendingRequest& pending) {
  for (auto& [name, link] : monitors_) {
    if (pending.is_outstanding_on(link.session))
      link.expired_read_numbers.insert(pending.request.request_number());
  }
}

// On a slow link, the answers to the probes wait behind the watch's own response.
TimePoint RequestRouter::get_watch_deadline(const PendingRequest& watch) const {
  TimePoint contact_time = quorum_time_;
  for (const auto& [name, link] : monitors_) {
    if (watch.is_outstanding_on(link.session)) contact_time = std::max(contact_time, link.progress_time);
  }
  return contact_time + options_.request_timeout;
}

void RequestRouter::expire_requests(TimePoint now) {
  for (const auto& [name, link] : monitors_) {
    const auto& deadlines = link.direct_requests.deadlines;
    const bool is_refused = !deadlines.empty() && is_client_refused(link);
    while (!deadlines.empty() && (is_refused || now >= deadlines.begin()->first)) {
      fail_request(deadlines.begin()->second,
                   is_refused ? ErrorCode::permission_denied : ErrorCode::unavailable, describe_link(link));
    }
  }
  if (leader_requests_.empty()) return;
  const bool fails_all = is_refused_by_cluster(/*is_final=*/false);
  bool is_refused = false;
  std::string cause;
  while (!deadlines_.empty() && (fails_all || now >= deadlines_.begin()->first)) {
    const std::uint64_t number = deadlines_.begin()->second;
    PendingRequest& pending = leader_requests_.at(number);
    if (!fails_all && pending.progress && pending.is_accepted && now < get_watch_deadline(pending)) {
      deadlines_.erase(deadlines_.begin());
      pending.deadline = get_watch_deadline(pending);
      deadlines_.emplace(pending.deadline, number);
      continue;
    }
    // A link describes only its latest exchange, which may have been a probe or another request.
    const auto fail_with = [&](ErrorCode code, const std::string& message) {
      const bool names_refusal = message.find(pending.last_refusal) != std::string::npos;
      fail_request(number, code,
                   names_refusal ? message : message + "; last refused by " + pending.last_refusal);
    };
    if (pending.is_timed_read()) {
      record_expired_read(pending);
      const bool is_in_transfer = pending.is_accepted || held_numbers_.contains(number);
      if (is_target_leader_ && is_in_transfer && now - quorum_time_ < options_.request_timeout / 2) {
        fail_with(ErrorCode::unavailable,
                  fmt::format("the leader answers, but the response has not arrived within {} s; a large "
                              "one on a slow link needs a higher request_timeout",
                              std::chrono::duration<double>(options_.request_timeout).count()));
        continue;
      }
    }
    if (cause.empty()) {
      is_refused = fails_all || is_refused_by_cluster(/*is_final=*/true);
      const auto limited_count =
          std::ranges::count_if(monitors_, is_at_resource_limit, &MonitorLinks::value_type::second);
      cause = is_refused ? std::string(kCertificateRefusal)
              : 2 * limited_count > std::ssize(monitors_)
                  ? "a limit prevents this client's sessions with the monitors"
                  : fmt::format("no quorum answered within {} s",
                                std::chrono::duration<double>(options_.request_timeout).count());
      cause += " (" + describe_links(monitors_) + ")";
    }
    fail_with(is_refused ? ErrorCode::permission_denied : ErrorCode::unavailable, cause);
  }
}

}  // namespace seqlink::client
