#include "cluster/map_runtime.h"

#include <algorithm>
#include <random>

#include "common/address.h"
#include "common/deadline.h"
#include "common/log.h"
#include "common/result.h"
#include "config/config_loader.h"
#include "map/map_history.h"
#include "map/timing.h"
#include "messenger/map_access.h"
#include "messenger/peer_directory.h"
#include "messenger/probe_access.h"
#include "seqlink/send_batch.h"

namespace seqlink::cluster {
namespace {

constexpr Duration kFirstDialCheckDelay = std::chrono::milliseconds(50);
constexpr Duration kLaggingMonitorRetryDelay = std::chrono::milliseconds(20);
// Any client can name an epoch that does not exist, so this bounds the load on the monitors.
constexpr Duration kEpochRequestInterval = std::chrono::milliseconds(100);

// `known_map` is the one before `update`. Errors: corrupt_data.
Result<void> apply_fences(Messenger& messenger, const map::DaemonMap& known_map,
                          const map::proto::MapUpdate& update) {
  const auto missed = known_map.get_blocklist().list_missed_fences(update, known_map.get_epoch());
  SEQLINK_RETURN_IF_ERROR(missed);
  const auto changes = known_map.get_blocklist().list_changes(update, known_map.get_epoch());
  SEQLINK_RETURN_IF_ERROR(changes);
  SEQLINK_RETURN_IF_ERROR(
      map::record_fences(update, known_map.get_epoch(), detail::MapAccess::get_fence_history(messenger)));
  std::vector<BlocklistEntry> steps;
  for (const ClientId& id : missed->client_ids)
    steps.insert(steps.end(), {{id, kMinBlocklistDuration}, {id}});
  steps.insert(steps.end(), changes->begin(), changes->end());
  if (!steps.empty()) detail::MapAccess::update_blocklist(messenger, steps);
  if (missed->has_unknown_clients) {
    SEQLINK_LOG(warning,
                "{}: resetting every client's session, because a blocklist entry has begun and ended after "
                "map epoch {}",
                messenger.get_name(), known_map.get_epoch().value);
    detail::MapAccess::fence_all_clients(messenger);
  }
  return {};
}

// Both are sorted by name. An entry of `changes` replaces that of `entries`.
void merge_entries(std::vector<map::MapEntry>& entries, std::vector<map::MapEntry> changes) {
  if (entries.empty()) return entries.swap(changes);
  std::vector<map::MapEntry> merged;
  merged.reserve(entries.size() + changes.size());
  auto next = entries.begin();
  for (map::MapEntry& change : changes) {
    for (; next != entries.end() && next->name <= change.name; ++next) {
      if (next->name != change.name) merged.push_back(std::move(*next));
    }
    merged.push_back(std::move(change));
  }
  std::move(next, entries.end(), std::back_inserter(merged));
  entries = std::move(merged);
}

}  // namespace

MapRuntime::MapRuntime(ProcessConfig config, std::function<void(const DaemonList&)> on_map_change)
    : process_config_(std::move(config)), on_map_change_(std::move(on_map_change)) {}

MapEpoch MapRuntime::get_map_epoch() const {
  if (fork_detector_.is_in_child()) return {};
  const std::lock_guard lock(mutex_);
  return map_.get_epoch();
}

std::optional<DaemonInfo> MapRuntime::find_daemon(std::string_view name) const {
  if (fork_detector_.is_in_child()) return std::nullopt;
  const std::lock_guard lock(mutex_);
  std::optional<map::MapEntry> entry = map_.copy_entry(name);
  if (entry && entry->is_removed) entry.reset();
  return entry;
}

DaemonList MapRuntime::list_daemons() const {
  if (fork_detector_.is_in_child()) return {};
  std::unique_lock lock(mutex_);
  DaemonList list{.epoch = map_.get_epoch(), .settings = map_.get_settings()};
  for (const auto& [key, value] : map_.get_values().get_values_by_key()) list.values.push_back(value);
  for (const auto& [id, entry] : map_.get_blocklist().get_entries()) list.blocklist.push_back(entry);
  const std::vector<map::DaemonRow> copies(map_.get_table().get_rows().begin(),
                                           map_.get_table().get_rows().end());
  lock.unlock();  // Decoding takes far longer, and would delay a verdict.
  std::vector<const map::DaemonRow*> rows;
  rows.reserve(copies.size());
  for (const map::DaemonRow& row : copies) rows.push_back(&row);
  std::vector<std::string> removed_daemons;
  map::separate_removed_daemons(map::decode_rows(std::move(rows)), list.daemons, removed_daemons);
  return list;
}

std::optional<MapValue> MapRuntime::find_map_value(std::string_view key) const {
  if (fork_detector_.is_in_child()) return std::nullopt;
  const std::lock_guard lock(mutex_);
  const MapValue* value = map_.get_values().find_value(key);
  return value == nullptr ? std::nullopt : std::optional(*value);
}

bool MapRuntime::is_blocklisted(std::string_view client_id) const {
  if (fork_detector_.is_in_child()) return true;  // A child learns of no fence.
  const std::lock_guard lock(mutex_);
  return map_.get_blocklist().find_entry(client_id) != nullptr;
}

void MapRuntime::fetch_map_epoch(MapEpoch epoch, bool is_expected_to_exist) {
  {
    const std::lock_guard lock(mutex_);
    // A client can receive a message before monitor_messenger_ exists.
    if (epoch <= map_.get_epoch() || (process_config_.messenger.is_client && !reported_epoch_)) return;
    awaited_epoch_ = std::max(awaited_epoch_, epoch);
    if (is_expected_to_exist) expected_epoch_ = std::max(expected_epoch_, epoch);
    if (std::exchange(is_epoch_request_scheduled_, true)) return;
  }
  post_protocol_task([this] { request_awaited_epoch(); });
}

void MapRuntime::request_awaited_epoch() {
  std::unique_lock lock(mutex_);
  const MapEpoch epoch = std::exchange(awaited_epoch_, {});
  const MapEpoch expected_epoch = std::exchange(expected_epoch_, {});
  is_epoch_request_scheduled_ = epoch > map_.get_epoch();
  if (!is_epoch_request_scheduled_) return;
  lock.unlock();
  // A client gets every epoch at once. A daemon would get one that is not urgent only with the answer to its
  // next status. After this request, the monitor pushes each epoch until then.
  if (!process_config_.messenger.is_client) {
    map::proto::MapMessage body;
    body.mutable_subscription()->set_map_epoch(map_.get_epoch().value);
    get_subscriber().send_request(std::move(body));
  }
  get_subscriber().await_epoch(expected_epoch, Clock::now());
  if (epoch > expected_epoch) get_subscriber().await_next_epoch(Clock::now());
  monitor_messenger_->schedule_task(Clock::now() + kEpochRequestInterval, [this] {
    request_awaited_epoch();
    run_protocol();
  });
}

Result<void> MapRuntime::wait_for_map_epoch(MapEpoch epoch, Duration timeout) {
  SEQLINK_RETURN_IF_ERROR(fork_detector_.check_process("wait_for_map"));
  detail::write_current_batch();
  std::unique_lock lock(mutex_);
  const auto is_finished = [&] { return wait_error_ || reported_epoch_ >= epoch; };
  if (!is_finished()) {
    // A caller that names the next epoch may only be waiting for any change.
    const bool is_expected_to_exist = epoch > map_.get_epoch().get_next();
    lock.unlock();
    fetch_map_epoch(epoch, is_expected_to_exist);
    lock.lock();
  }
  if (state_changed_.wait_until(lock, make_deadline(timeout), is_finished))
    return wait_error_ ? Result<void>(tl::make_unexpected(*wait_error_)) : Result<void>();
  lock.unlock();
  return make_error(ErrorCode::timed_out,
                    fmt::format("no monitor sent {} before the timeout{}",
                                epoch == MapEpoch{} ? "the map" : fmt::format("map epoch {}", epoch.value),

                                epoch == MapEpoch{} ? describe_monitor_sessions() : ""));
}

void MapRuntime::fail_waits(Error error) {
  const std::lock_guard lock(mutex_);
  if (!wait_error_) wait_error_ = std::move(error);
  state_changed_.notify_all();
}

Result<std::vector<MapChange>> MapRuntime::list_map_changes(MapEpoch after_epoch, Duration timeout) {
  SEQLINK_RETURN_IF_ERROR(fork_detector_.check_process("list_map_changes"));
  detail::write_current_batch();
  return map::list_map_changes(after_epoch,
                               [this, deadline = make_deadline(timeout)](std::optional<MapEpoch> epoch) {
                                 return read_history_page(*epoch, deadline);
                               });
}

Result<map::proto::HistoryPage> MapRuntime::read_history_page(MapEpoch after_epoch, TimePoint deadline) {
  const MapEpoch min_epoch = std::max(after_epoch, get_map_epoch());
  map::proto::MapMessage request;
  request.mutable_history_request()->set_after_epoch(after_epoch.value);
  do {
    std::unique_lock lock(mutex_);
    const auto slot = history_pages_.emplace(after_epoch, std::nullopt);
    lock.unlock();
    post_protocol_task([this, request] { get_subscriber().send_request(request); });
    lock.lock();
    state_changed_.wait_until(lock, std::min(deadline, Clock::now() + map::kStatusInterval),
                              [&] { return wait_error_ || slot->second; });
    std::optional<map::proto::HistoryPage> page = std::move(history_pages_.extract(slot).mapped());
    if (wait_error_) return tl::make_unexpected(*wait_error_);
    if (page && page->current_epoch() >= min_epoch.value) return std::move(*page);
    if (page)
      state_changed_.wait_for(lock, kLaggingMonitorRetryDelay, [&] { return wait_error_.has_value(); });
  } while (Clock::now() < deadline);
  return make_error(ErrorCode::timed_out, fmt::format("no monitor sent the map's history through epoch {}{}",
                                                      min_epoch.value, describe_monitor_sessions()));
}

void MapRuntime::handle_history_page(const map::proto::HistoryPage& page) {
  const std::lock_guard lock(mutex_);
  for (auto [slot, end] = history_pages_.equal_range({page.after_epoch()}); slot != end; ++slot)
    slot->second = page;
  state_changed_.notify_all();
}

Result<void> MapRuntime::replace_credentials(const Credentials& credentials) {
  SEQLINK_RETURN_IF_ERROR(messenger_->replace_credentials(credentials));
  return monitor_messenger_->replace_credentials(credentials);
}

Result<void> MapRuntime::start_application_messenger(MessengerConfig config, Handlers handlers) {
  // The saved revocations must precede the first handshake.
  handlers.on_start = [this, on_start = std::move(handlers.on_start)](Messenger& messenger) {
    messenger.set_revoked_keys(directory_.get_revoked_keys());
    detail::MapAccess::follow_map(
        messenger, [this](MapEpoch epoch) { fetch_map_epoch(epoch, /*is_expected_to_exist=*/true); });
    if (on_start) on_start(messenger);
  };
  auto messenger = Messenger::create(std::move(config), std::move(handlers));
  SEQLINK_RETURN_IF_ERROR(messenger);
  messenger_ = std::move(*messenger);
  using Entry = detail::PeerDirectory::Entry;
  detail::PeerDirectory::set_lookup(*messenger_, [this](std::string_view name) -> std::optional<Entry> {
    const bool is_client = process_config_.messenger.is_client;
    const std::lock_guard lock(mutex_);
    const map::DaemonRow* row = map_.get_table().find_row(name);
    if (row == nullptr || (!is_client && name == process_config_.messenger.name)) return std::nullopt;
    return Entry{{is_client ? row->get_address_for_clients() : row->get_address(), row->incarnation,
                  row->get_state() == DaemonState::retired},
                 row->is_available()};
  });
  return {};
}

Result<std::shared_ptr<Messenger>> MapRuntime::create_monitor_messenger(const ProcessConfig& config,
                                                                        client::SubscriberHandlers handlers) {
  MessengerConfig messenger_config = config.messenger;
  messenger_config.peer_addresses.clear();
  messenger_config.data_directory.clear();
  const auto report_connection = handlers.on_connection_change;
  return Messenger::create(
      std::move(messenger_config),
      {.on_message = std::move(handlers.on_message),
       .on_reset = [=](const Session& session, ResetNotice&) { report_connection(session, false); },
       .on_connection_change =
           [=](const Session& session, const ConnectionChange& change) {
             report_connection(session, change.state != ConnectionState::disconnected);
           }});
}

ProcessConfig MapRuntime::make_monitor_config() const {
  const MessengerConfig& base = process_config_.messenger;
  ProcessConfig config = process_config_;
  config.messenger = {.name = base.name,
                      .credentials = base.credentials,
                      .data_directory = base.data_directory,
                      .listen_address = {base.listen_address.ip, 0},
                      .peer_addresses = base.peer_addresses,
                      .is_client = true,
                      .client_index = base.client_index,
                      .security = base.security};
  return config;
}

Result<void> MapRuntime::start_monitor_messenger() {
  auto messenger = create_monitor_messenger(make_monitor_config(),
                                            {std::bind_front(&MapRuntime::handle_monitor_message, this),
                                             std::bind_front(&MapRuntime::handle_monitor_connection, this)});
  SEQLINK_RETURN_IF_ERROR(messenger);
  monitor_messenger_ = std::move(*messenger);
  configure_monitor_messenger();
  post_protocol_task([this] { start_protocol(shuffle_monitor_names(), process_config_.cluster_id); });
  enable_probes();
  if (!process_config_.messenger.is_client) schedule_fallback({});  // The router of a client has its own.
  config::start_config_reload(
      *monitor_messenger_, process_config_,
      {.on_credentials_change =
           [this](const Credentials& credentials) {
             if (const auto result = messenger_->replace_credentials(credentials); !result) {
               SEQLINK_LOG(error, "keeping the old credentials: {}", result.error().message);
             }
           },
       .on_monitor_address_change = std::bind_front(&MapRuntime::handle_configured_monitors, this)});
  return {};
}

void MapRuntime::handle_configured_monitors(const std::map<std::string, Address>& addresses) {
  directory_.apply_configured_monitors(addresses);
  apply_directory();
  run_protocol();
}

void MapRuntime::enable_probes() {
  detail::ProbeAccess::get_results(*messenger_).enable_probes([this] {
    if (has_probe_result_.exchange(true)) return;
    post_protocol_task([this] {
      has_probe_result_ = false;
      get_probe_reporter().handle_probe_result(Clock::now());
    });
  });
}

std::set<std::string> MapRuntime::list_unanswered_peers() const {
  return detail::ProbeAccess::get_results(*messenger_).get_unanswered_peers();
}

Duration MapRuntime::get_probe_timeout() const {
  return detail::ProbeAccess::get_results(*messenger_).get_timeout();
}

void MapRuntime::probe_peer(const std::string& peer_name) {
  detail::ProbeAccess::probe_peer(*messenger_, peer_name);
}

void MapRuntime::apply_directory() {
  configure_monitor_messenger();
  messenger_->set_revoked_keys(directory_.get_revoked_keys());
  get_subscriber().set_monitors(shuffle_monitor_names());
}

// The subscriber does not learn of a fallback, which may be a removed monitor with an outdated map.
void MapRuntime::schedule_fallback(Session previous_session) {
  const TimePoint time = Clock::now() + client::ClusterDirectory::kFallbackInterval;
  detail::ProbeAccess::schedule_deferrable_task(
      *monitor_messenger_, time, [this, session = std::move(previous_session)] {
        if (directory_.advance_fallback(directory_.is_connected(*monitor_messenger_)))
          configure_monitor_messenger();
        if (session && !monitor_sessions_.contains(session.get_peer_name())) release_monitor_session(session);
        const std::optional<std::string> name = directory_.get_fallback_name();
        schedule_fallback(name ? hold_monitor_session(*name) : Session());
      });
}

// No monitor tells a revoked process of its revocation. So after a refusal, the connections that are older
// than its certificate end, and each peer decides on that certificate itself.
void MapRuntime::check_monitor_refusal(const SessionStatus& status) {
  if (status.connection.state != ConnectionState::disconnected ||
      status.last_connection_error_code != ErrorCode::permission_denied) {
    return;
  }
  std::set<std::string> keys = get_revoked_keys();
  keys.insert(messenger_->list_certificates().front().key_fingerprint);
  messenger_->set_revoked_keys(std::move(keys));
  messenger_->set_revoked_keys(get_revoked_keys());  // The refusal may have another cause.
}

void MapRuntime::stop_messengers() {
  if (messenger_) detail::MapAccess::stop_following_map(*messenger_);
  fail_waits({ErrorCode::shutting_down, process_config_.messenger.name + " has shut down"});
  if (monitor_messenger_) monitor_messenger_->shutdown();
  if (messenger_) messenger_->shutdown();
}

// With one order for all, every subscriber of a failed monitor would move to the same next one.
std::vector<std::string> MapRuntime::shuffle_monitor_names() const {
  std::vector<std::string> names = directory_.list_monitor_names();
  std::ranges::shuffle(names, std::random_device());
  return names;
}

std::optional<Address> MapRuntime::find_resolved_address(const std::string& monitor_name) const {
  const auto monitor = directory_.get_monitors().find(monitor_name);
  const auto session = monitor_sessions_.find(monitor_name);
  if (monitor == directory_.get_monitors().end() || !is_host_name(monitor->second.ip) ||
      session == monitor_sessions_.end())
    return std::nullopt;
  std::optional<Address> address = session->second.get_status().peer_address;
  return address && !is_host_name(address->ip) ? address : std::nullopt;
}

std::vector<Address> MapRuntime::list_monitor_addresses() const {
  std::vector<Address> addresses;
  for (const auto& [name, listed_address] : directory_.get_monitors()) {
    Address address = find_resolved_address(name).value_or(listed_address);
    if (!is_host_name(address.ip)) addresses.push_back(std::move(address));
  }
  return addresses;
}

std::string MapRuntime::describe_monitor_sessions() const {
  std::string text;
  std::unique_lock lock(mutex_);
  std::map<std::string, SessionStatus> sessions = refused_monitor_sessions_;
  lock.unlock();
  for (const SessionStatus& session : monitor_messenger_->list_sessions())
    sessions[session.peer_name] = session;
  for (const auto& [name, session] : sessions) {
    const bool is_connected = session.connection.state != ConnectionState::disconnected;
    text += fmt::format("; {} is {}{}{}", session.peer_name,
                        is_connected ? "connected, so the monitors may have no quorum or another cluster_id"
                                     : "not connected",
                        session.last_connection_error.empty() ? "" : ": ", session.last_connection_error);
  }
  return text;
}

void MapRuntime::post_protocol_task(std::function<void()> task) {
  monitor_messenger_->post_task([this, task = std::move(task)] {
    task();
    run_protocol();
  });
}

void MapRuntime::handle_monitor_message(const Delivery& delivery) {
  const std::string& name = delivery.session.get_peer_name();
  if (map::is_map_message(delivery.message)) {
    if (directory_.find_conflict(name) == nullptr) {
      handle_map_message(name, delivery.message);
    } else if (const auto body = map::decode_map_message(delivery.message.payload.get_text());
               body && body->has_update()) {
      sessions_with_dropped_update_[name] = delivery.session;
    }
  } else if (const auto result = directory_.apply_message(name, delivery.message); !result) {
    SEQLINK_LOG(warning, "ignoring a message from {}: {}", name, result.error().message);
  } else if (*result) {
    apply_directory();
  }
  // A monitor sends each epoch once in a session, and its later updates build on it. The session stays until
  // the conflict has ended, because it carries the directory that ends it.
  if (directory_.find_conflict(name) == nullptr) {
    if (const auto entry = sessions_with_dropped_update_.extract(name)) entry.mapped().close();
  }
  run_protocol();
}

void MapRuntime::handle_monitor_connection(const Session& session, bool is_connected) {
  const auto found = monitor_sessions_.find(session.get_peer_name());
  if (found == monitor_sessions_.end() || found->second != session) return;
  const SessionStatus status = session.get_status();
  handle_connection_change(session.get_peer_name(), is_connected);
  if (!is_connected && status.connection.is_dial_refused &&
      status.last_connection_error_code == ErrorCode::connection_refused) {
    {
      const std::lock_guard lock(mutex_);
      refused_monitor_sessions_[session.get_peer_name()] = status;
    }
    get_subscriber().handle_refused_dial(session.get_peer_name());
  }
  run_protocol();
}

void MapRuntime::run_protocol() {
  const TimePoint deadline = run_timers(Clock::now());
  if (std::exchange(timer_time_, deadline) == deadline) return;
  timer_.cancel();
  timer_ = monitor_messenger_->schedule_task(deadline, [this] {
    timer_time_ = TimePoint::max();
    run_protocol();
  });
}

void MapRuntime::send_to_monitor(const std::string& monitor_name, const Message& message) {
  const Session session = hold_monitor_session(monitor_name);
  if (!session) return;
  const SessionStatus status = session.get_status();
  const bool is_connected = status.connection.state != ConnectionState::disconnected;
  const bool is_new = std::exchange(monitor_sessions_[monitor_name], session) != session;
  if (is_new && is_connected) {
    // The store has connected it, so no event follows.
    monitor_messenger_->post_task([this, session] {
      handle_monitor_connection(session,
                                session.get_status().connection.state != ConnectionState::disconnected);
    });
  } else if (is_new) {
    // Only a refused dial is a connection change. After another failure, the subscriber would wait for its
    // silence timeout.
    monitor_messenger_->schedule_task(Clock::now() + kFirstDialCheckDelay, [this, session] {
      const SessionStatus later_status = session.get_status();
      check_monitor_refusal(later_status);
      // The error can be that of an earlier session, and an unknown secret is no failure of the monitor.
      const std::optional<ErrorCode> code = later_status.last_connection_error_code;
      if (later_status.connection.connection_count == 0 && code && code != ErrorCode::connection_refused &&
          code != ErrorCode::unavailable)
        handle_monitor_connection(session, false);
    });
  }
  check_monitor_refusal(status);
  // A session that the store has opened holds its probe, and still needs the subscription.
  if (!is_connected && !is_new && status.queued_messages > 0) return;
  // The next message replaces a refused one.
  static_cast<void>(session.send(message));
}

void MapRuntime::close_monitor_session(const std::string& monitor_name) {
  if (const auto node = monitor_sessions_.extract(monitor_name)) release_monitor_session(node.mapped());
}

Result<MapChanges> MapRuntime::apply_map_update(const map::proto::MapUpdate& update) {
  // A thread that sees the new epoch must find the clients fenced.
  if (!process_config_.messenger.is_client) SEQLINK_RETURN_IF_ERROR(apply_fences(*messenger_, map_, update));
  const std::lock_guard lock(mutex_);
  return map_.apply_update(update);
}

void MapRuntime::queue_map_changes(const MapChanges& changes) {
  for (const map::DaemonRow* row : changes.rows)
    messenger_->set_peer_available(row->name, row->is_available());
  detail::MapAccess::set_received_map_epoch(*messenger_, map_.get_epoch());
  if (!on_map_change_) detail::MapAccess::set_map_epoch(*messenger_, map_.get_epoch());
  auto entries = on_map_change_ ? map::decode_rows(changes.rows) : std::vector<map::MapEntry>();
  std::unique_lock lock(mutex_);
  reported_epoch_ = map_.get_epoch();
  state_changed_.notify_all();
  if (!on_map_change_ || map_.get_epoch() == MapEpoch{}) return;
  merge_entries(unreported_changes_, std::move(entries));
  for (const MapValue& value : changes.values) unreported_values_.insert_or_assign(value.key, value);
  for (const BlocklistEntry& entry : changes.blocklist)
    unreported_blocklist_.insert_or_assign(entry.client_id, entry);
  reported_settings_ = map_.get_settings();
  if (std::exchange(is_dispatch_posted_, true)) return;
  lock.unlock();
  messenger_->post_task([this] { dispatch_map_changes(); });
}

void MapRuntime::repeat_map_change(std::string_view name, MapEpoch epoch) {
  if (!on_map_change_) return;
  std::unique_lock lock(mutex_);
  const map::MapEntry* entry = map_.find_entry(name);
  // A change after reported_epoch_ is about to be queued.
  if (entry == nullptr || entry->changed_epoch <= epoch || entry->changed_epoch > reported_epoch_) return;
  merge_entries(unreported_changes_, {*entry});
  if (std::exchange(is_dispatch_posted_, true)) return;
  lock.unlock();
  messenger_->post_task([this] { dispatch_map_changes(); });
}

void MapRuntime::dispatch_map_changes() {
  std::unique_lock lock(mutex_);
  DaemonList changes{.epoch = *reported_epoch_, .settings = reported_settings_};
  auto entries = std::exchange(unreported_changes_, {});
  for (auto& [key, value] : std::exchange(unreported_values_, {})) changes.values.push_back(std::move(value));
  for (auto& [id, entry] : std::exchange(unreported_blocklist_, {}))
    changes.blocklist.push_back(std::move(entry));
  is_dispatch_posted_ = false;
  lock.unlock();
  map::separate_removed_daemons(std::move(entries), changes.daemons, changes.removed_daemons);
  on_map_change_(changes);
  // Only now, because the handlers may check messages against what on_map_change has stored.
  detail::MapAccess::set_map_epoch(*messenger_, changes.epoch);
}

}  // namespace seqlink::cluster
