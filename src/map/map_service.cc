#include "map/map_service.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <unordered_map>
#include <utility>

#include "common/log.h"
#include "common/result.h"
#include "map/admin_operations.h"
#include "map/blocklist_operations.h"
#include "map/blocklist_timers.h"
#include "map/daemon_requests.h"
#include "map/held_messages.h"
#include "map/map_leader.h"
#include "map/map_store.h"
#include "map/name_hash.h"
#include "map/path_report.h"
#include "map/probe_relay.h"
#include "map/subscriptions.h"
#include "map/timing.h"

namespace seqlink::map {
namespace {

constexpr std::size_t kMaxStatusBytes = std::size_t{1} << 20;
// A follower that was current this recently keeps serving across a change of the leader.
constexpr Duration kMaxElectionTime = 2 * kLeaderContactTimeout;

// The coarse resolution lets many daemons share one encoded heartbeat.
std::uint64_t get_heartbeat_time_ms(TimePoint now) {
  return static_cast<std::uint64_t>(
      std::chrono::floor<std::chrono::duration<std::int64_t, std::deci>>(now.time_since_epoch()) /
      std::chrono::milliseconds(1));
}

bool is_echo_recent(std::uint64_t echoed_time_ms, TimePoint now) {
  const std::uint64_t age_ms = get_heartbeat_time_ms(now) - echoed_time_ms;  // A future time wraps around.
  return echoed_time_ms != 0 && std::cmp_less_equal(age_ms, kMaxEchoAge / std::chrono::milliseconds(1));
}

void drop_late_reports(proto::DaemonStatus& status, std::uint64_t echoed_time_ms, TimePoint now) {
  if (is_echo_recent(echoed_time_ms, now)) return;
  // A late claim to hear a peer only delays that peer's mark-down.
  clear_path_reports(status);
  status.set_is_discounted(true);
  status.set_is_late(true);
}

Result<void> validate_status(const proto::DaemonStatus& status) {
  SEQLINK_RETURN_IF_ERROR(validate_daemon_name(status.name()));
  if (status.incarnation() == 0) return make_error(ErrorCode::invalid_argument, "incarnation must not be 0");
  const bool is_boot = status.request() == proto::DaemonStatus::BOOT;
  if (is_boot) SEQLINK_RETURN_IF_ERROR(validate_host(status.host()));
  SEQLINK_RETURN_IF_ERROR(validate_metadata(status.metadata()));
  if (!proto::StallCause_IsValid(status.stall_cause())) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("stall_cause {} is unknown", static_cast<int>(status.stall_cause())));
  }
  if (!is_boot && status.ip().empty()) return {};
  return validate_daemon_address(status.ip(), status.port());
}

}  // namespace

class MapService::State {
 public:
  State(std::string monitor_name, MapHost& host, std::string cluster_id)
      : monitor_name_(std::move(monitor_name)),
        cluster_id_(std::move(cluster_id)),
        host_(host),
        subscriptions_(store_, host, cluster_id_),
        probe_relay_(store_.get_map(), host, cluster_id_) {}

 private:
  friend class MapService;

  // The sender of the latest status on one session.
  struct DaemonSession {
    std::uint64_t incarnation = 0;
    std::uint64_t boot_nonce = 0;
    std::uint64_t sequence = 0;
    std::uint64_t contact_time_ms = 0;  // The latest echo, or else the arrival of the first status.
    TimePoint disconnect_time = TimePoint::min();
  };

  void restart_role(TimePoint now) {
    if (leader_) leader_->fail_admin_requests();
    leader_.reset();
    if (leader_name_ == monitor_name_) leader_.emplace(store_, host_, term_, now);
    probe_relay_.handle_leader_change();
    follower_names_.clear();
    unforwarded_statuses_.clear();
    next_forward_time_ = now;
    has_caught_up_ = leader_ || (has_caught_up_ && now - current_map_time_ < kMaxElectionTime);
    leader_contact_time_ = now;
    leader_heartbeat_time_.reset();
    leader_epoch_ = {};
    leader_directory_version_ = 0;
    leader_time_ms_ = 0;
    set_queries({});
  }

  // A monitor that cannot pass statuses on, or that lags, stays silent, so that its daemons choose another.
  [[nodiscard]] bool is_serving(TimePoint now) const {
    return leader_ ||
           (!leader_name_.empty() && has_caught_up_ && now - leader_contact_time_ < kLeaderContactTimeout);
  }

  // Also during an election. A monitor that stays without a leader is probably cut off from it.
  [[nodiscard]] bool can_receive_verdict(TimePoint now) const {
    return is_serving(now) || now - leader_contact_time_ < kLeaderContactTimeout / 2;
  }

  // The map can have changed since the evaluation that has listed `names`.
  [[nodiscard]] std::vector<std::string> select_up_daemons(std::span<const std::string> names) const {
    std::vector<std::string> up_names;
    for (const std::string& name : names) {
      const MapEntry* entry = store_.get_map().find_entry(name);
      if (entry != nullptr && entry->state == DaemonState::up) up_names.push_back(name);
    }
    return up_names;
  }

  void set_queries(const Queries& queries) {
    if (queries == queries_) return;
    queries_ = queries;
    query_hashes_.resize(queries_.names.size());
    std::ranges::transform(queries_.names, query_hashes_.begin(), hash_name);
    heartbeat_.reset();
  }

  // With a `peer_filter`, it omits the queries about other daemons: the whole list would be 14 KB for every
  // daemon in every second of an outage.
  [[nodiscard]] Message make_heartbeat(std::string_view peer_filter, TimePoint now) const {
    proto::MapMessage body;
    body.set_cluster_id(cluster_id_);
    proto::Heartbeat& heartbeat = *body.mutable_heartbeat();
    heartbeat.set_epoch(store_.get_map().get_epoch().value);
    heartbeat.set_time_ms(get_heartbeat_time_ms(now));
    heartbeat.set_directory_version(host_.get_directory_version());
    for (std::size_t index = 0; index < query_hashes_.size(); ++index) {
      if (!peer_filter.empty() && !is_in_filter(peer_filter, query_hashes_[index])) continue;
      heartbeat.add_queried_daemons(queries_.names[index]);
      if (index < queries_.unheard_count) heartbeat.set_unheard_count(heartbeat.unheard_count() + 1);
    }
    return encode_map_message(std::move(body));
  }

  [[nodiscard]] Message get_heartbeat(std::string_view peer_filter, TimePoint now) {
    if (!peer_filter.empty() && !query_hashes_.empty()) return make_heartbeat(peer_filter, now);
    const std::uint64_t time_ms = get_heartbeat_time_ms(now);
    if (std::exchange(heartbeat_time_ms_, time_ms) != time_ms || !heartbeat_)
      heartbeat_ = make_heartbeat({}, now);
    return *heartbeat_;
  }

  Result<void> refuse_message(const std::string& peer_name, std::string reason) {
    subscriptions_.cancel_subscription(peer_name);
    proto::MapMessage body;
    body.set_cluster_id(cluster_id_);
    body.mutable_refusal()->set_reason(reason);
    host_.send_map_message(peer_name, encode_map_message(std::move(body)));
    return make_error(ErrorCode::permission_denied, std::move(reason));
  }

  [[nodiscard]] bool is_other_history(MapEpoch epoch, std::uint64_t digest) const {
    const std::uint64_t own_digest = store_.get_digest(epoch);
    return (digest != 0 && own_digest != 0 && digest != own_digest) || store_.is_skipped_epoch(epoch);
  }

  Result<void> serve_subscriber(const std::string& peer_name, MapEpoch epoch, bool has_other_history,
                                Interest interest, TimePoint now) {
    const MapEpoch own_epoch = store_.get_map().get_epoch();
    if (has_other_history) {
      return refuse_message(
          peer_name, fmt::format("the monitors, at map epoch {}, have lost the epoch {} that {} has seen",
                                 own_epoch.value, epoch.value, get_certificate_name(peer_name)));
    }
    const Message heartbeat = get_heartbeat(interest.peer_filter, now);
    // The history of a subscriber that is ahead cannot be compared yet, so it gets no update.
    if (epoch <= own_epoch) {
      subscriptions_.renew_subscription(peer_name, epoch, std::move(interest), now);
      subscriptions_.send_update(peer_name);
    }
    host_.send_map_message(peer_name, heartbeat);
    return {};
  }

  // A subscription shows that the peer's map is of this monitor's history.
  void send_history_page(const std::string& peer_name, MapEpoch after_epoch, TimePoint now) {
    if (!is_serving(now) || !subscriptions_.has_subscription(peer_name)) return;
    proto::MapMessage body;
    body.set_cluster_id(cluster_id_);
    *body.mutable_history_page() = store_.read_history(after_epoch);
    host_.send_map_message(peer_name, encode_map_message(std::move(body)));
  }

  void send_quota_update(const std::string& peer_name, std::uint64_t known_version) {
    const std::string* update = host_.get_quota_update(known_version);
    if (update == nullptr) return;
    proto::MapMessage body;
    body.set_cluster_id(cluster_id_);
    body.set_quota_update(*update);
    host_.send_map_message(peer_name, encode_map_message(std::move(body)));
  }

  // The subscribers of a failed leader arrive during the election, and need the next leader's first epoch.
  void subscribe_during_election(const std::string& peer_name, MapEpoch epoch, std::uint64_t digest,
                                 Interest interest, TimePoint now) {
    if ((leader_name_.empty() || !has_caught_up_) && epoch <= store_.get_map().get_epoch() &&
        !is_other_history(epoch, digest))
      subscriptions_.renew_subscription(peer_name, epoch, std::move(interest), now);
  }

  Result<void> handle_client_message(const std::string& peer_name, const Message& message, TimePoint now,
                                     const std::vector<std::string>& key_fingerprints) {
    if (message.payload.size() > kMaxStatusBytes) {
      return make_error(ErrorCode::message_too_large, fmt::format("{} bytes exceed the limit of {}",
                                                                  message.payload.size(), kMaxStatusBytes));
    }
    auto body = decode_map_message(message.payload.get_text());
    SEQLINK_RETURN_IF_ERROR(body);
    if (!body->cluster_id().empty() && body->cluster_id() != cluster_id_) {
      return refuse_message(peer_name, fmt::format("cluster_id is \"{:.80}\", expected \"{}\"",
                                                   body->cluster_id(), cluster_id_));
    }
    if (body->has_probe_message())
      return probe_relay_.handle_client_message(peer_name, body->probe_message(), can_receive_verdict(now),
                                                now);
    if (body->has_status()) {
      const proto::DaemonStatus::Request request = body->status().request();
      held_requests_.discard_message(peer_name);
      if (!is_serving(now) &&
          (request == proto::DaemonStatus::BOOT || request == proto::DaemonStatus::MARK_DOWN))
        held_requests_.hold_message(peer_name, {message, now, key_fingerprints});
      body->mutable_status()->mutable_key_fingerprints()->Assign(key_fingerprints.begin(),
                                                                 key_fingerprints.end());
      SEQLINK_RETURN_IF_ERROR(handle_status(peer_name, *body->mutable_status(), body->map_digest(), now));
      if (body->has_quota_version() && is_serving(now)) send_quota_update(peer_name, body->quota_version());
      return {};
    }
    if (body->has_history_request()) {
      send_history_page(peer_name, {body->history_request().after_epoch()}, now);
      return {};
    }
    if (!body->has_subscription())
      return make_error(ErrorCode::permission_denied,
                        "expected a status or a subscription from a peer that is no member");
    const MapEpoch epoch{body->subscription().map_epoch()};
    subscribe_during_election(peer_name, epoch, body->map_digest(), {}, now);
    if (!is_serving(now)) return {};
    return serve_subscriber(peer_name, epoch, is_other_history(epoch, body->map_digest()), {}, now);
  }

  Result<void> handle_status(const std::string& peer_name, proto::DaemonStatus& status,
                             std::uint64_t map_digest, TimePoint now) {
    if (status.name() != get_certificate_name(peer_name)) {
      return make_error(ErrorCode::permission_denied,
                        fmt::format("expected its own status, got that of \"{:.80}\"", status.name()));
    }
    SEQLINK_RETURN_IF_ERROR(validate_status(status));
    DaemonSession& session = daemon_sessions_[peer_name];
    if (session.incarnation == 0) probe_relay_.add_daemon_session(peer_name);
    const std::uint64_t previous_time_ms =
        session.contact_time_ms == 0 ? get_heartbeat_time_ms(now) : session.contact_time_ms;
    session = {status.incarnation(), status.boot_nonce(), status.sequence(),
               std::max(status.echoed_time_ms(), previous_time_ms), session.disconnect_time};
    subscribe_during_election(peer_name, {status.map_epoch()}, map_digest, {}, now);
    if (!is_serving(now)) return {};
    Interest interest{std::exchange(*status.mutable_peer_filter(), {}), has_impaired_path(status)};
    drop_late_reports(status, status.echoed_time_ms(), now);
    status.set_is_disconnected(now < session.disconnect_time + kLateDeliveryInterval);
    const MapEntry* entry = store_.get_map().find_entry(status.name());
    status.set_has_other_history(is_other_history({status.map_epoch()}, map_digest) ||
                                 (entry != nullptr && entry->cause == StateCause::history_lost &&
                                  entry->boot_nonce == status.boot_nonce()));

    auto result = serve_subscriber(peer_name, {status.map_epoch()}, status.has_other_history(),
                                   std::move(interest), now);
    pass_status_to_leader(peer_name, std::move(status), now);
    return result;
  }

  void pass_status_to_leader(const std::string& peer_name, proto::DaemonStatus status, TimePoint now) {
    if (leader_) return leader_->handle_status(std::move(status), now);
    if (is_urgent_status(status)) next_forward_time_ = now;
    unforwarded_statuses_[peer_name] = std::move(status);
  }

  Result<void> handle_monitor_message(const std::string& peer_name, const Message& message, TimePoint now) {
    auto body = decode_map_message(message.payload.get_text());
    SEQLINK_RETURN_IF_ERROR(body);
    probe_relay_.add_monitor(peer_name);
    if (body->has_probe_message()) return probe_relay_.handle_monitor_message(body->probe_message(), now);
    if (body->has_batch() && leader_) {
      for (proto::DaemonStatus& status : *body->mutable_batch()->mutable_statuses()) {
        SEQLINK_RETURN_IF_ERROR(validate_status(status));
        drop_late_reports(status, body->batch().echoed_time_ms(), now);
        leader_->handle_status(std::move(status), now);
      }
      follower_names_.insert(peer_name);
      current_map_time_ = now;
      host_.send_map_message(peer_name, get_heartbeat({}, now));
      return probe_relay_.handle_monitor_message(body->batch().probe_message(), now);
    } else if (body->has_batch()) {
      // A follower learns of a leader before that one has applied the entries of earlier terms.
      held_batches_.hold_message(peer_name, {message, now});
    } else if (body->has_crash_queries() && peer_name == leader_name_) {
      send_to_witnesses(body->crash_queries());
    } else if (body->has_heartbeat() && peer_name == leader_name_) {
      check_lag(body->heartbeat(), now);
      leader_time_ms_ = body->heartbeat().time_ms();
      const auto& names = body->heartbeat().queried_daemons();
      set_queries(
          {{names.begin(), names.end()},
           std::min<std::size_t>(body->heartbeat().unheard_count(), static_cast<std::size_t>(names.size()))});
    }
    return {};
  }

  // The leader applies each epoch first, so it is enough to have reached its previous heartbeat, if that is
  // recent. The map is applied before the store's write, and the revocations after it, so they can lag alone.
  void check_lag(const proto::Heartbeat& heartbeat, TimePoint now) {
    const bool has_reached_previous = has_reached_leader(now);
    leader_heartbeat_time_ = now;
    leader_epoch_ = {heartbeat.epoch()};
    leader_directory_version_ = heartbeat.directory_version();
    if (has_reached_previous || has_reached_leader(now)) record_current_map(now);
  }

  [[nodiscard]] bool has_reached_leader(TimePoint now) const {
    return leader_heartbeat_time_ > now - kLeaderContactTimeout &&
           store_.get_map().get_epoch() >= leader_epoch_ &&
           host_.get_directory_version() >= leader_directory_version_;
  }

  void record_current_map(TimePoint time) {
    leader_contact_time_ = current_map_time_ = time;
    has_caught_up_ = true;
  }

  [[nodiscard]] Message encode_crash_queries(proto::CrashQueries queries) const {
    proto::MapMessage body;
    body.set_cluster_id(cluster_id_);
    *body.mutable_crash_queries() = std::move(queries);
    return encode_map_message(std::move(body));
  }

  // A lost query is not repeated: the slower rules for silence then decide.
  void send_crash_queries(const proto::CrashQueries& queries) {
    if (queries.queries().empty()) return;
    const Message message = encode_crash_queries(queries);
    for (const std::string& name : follower_names_) host_.send_map_message(name, message);
    send_to_witnesses(queries);
  }

  void send_to_witnesses(const proto::CrashQueries& queries) {
    std::map<std::string_view, proto::CrashQueries> queries_by_witness;
    for (const proto::CrashQuery& query : queries.queries()) {
      for (const std::string& witness : query.witnesses()) *queries_by_witness[witness].add_queries() = query;
    }
    for (const auto& [peer_name, session] : daemon_sessions_) {
      const auto found = queries_by_witness.find(get_certificate_name(peer_name));
      if (found != queries_by_witness.end())
        host_.send_map_message(peer_name, encode_crash_queries(found->second));
    }
  }

  void forward_statuses(TimePoint now) {
    next_forward_time_ = now + kForwardInterval;
    proto::MapMessage body;
    proto::StatusBatch& batch = *body.mutable_batch();
    for (auto& [peer_name, status] : unforwarded_statuses_) *batch.add_statuses() = std::move(status);
    unforwarded_statuses_.clear();
    batch.set_echoed_time_ms(leader_time_ms_);
    batch.set_probe_message(probe_relay_.take_encoded_reports(now));
    host_.send_map_message(leader_name_, encode_map_message(std::move(body)));
  }

  std::string monitor_name_;
  std::string cluster_id_;
  MapHost& host_;
  MapStore store_;
  Subscriptions subscriptions_;
  ProbeRelay probe_relay_;
  BlocklistTimers blocklist_timers_;
  std::unordered_map<std::string, DaemonSession> daemon_sessions_;
  HeldMessages held_requests_;  // Of boots and shutdowns, by session.
  HeldMessages held_batches_;   // By monitor.

  std::string leader_name_;
  std::uint64_t term_ = 0;
  std::optional<MapLeader> leader_;
  std::set<std::string> follower_names_;  // Those that have forwarded statuses in this term.

  std::map<std::string, proto::DaemonStatus> unforwarded_statuses_;
  TimePoint next_forward_time_;
  TimePoint leader_contact_time_;
  // False from a start, a sync or a long time without a leader, until the map has reached the leader's.
  bool has_caught_up_ = false;
  TimePoint current_map_time_;  // When the map was last known to be current.
  std::optional<TimePoint> leader_heartbeat_time_;
  MapEpoch leader_epoch_;
  std::uint64_t leader_directory_version_ = 0;
  std::uint64_t leader_time_ms_ = 0;

  Queries queries_;
  std::vector<std::uint64_t> query_hashes_;  // Of queries_.names.
  std::optional<Message> heartbeat_;
  std::uint64_t heartbeat_time_ms_ = 0;
};

MapService::MapService(std::string monitor_name, MapHost& host, std::string cluster_id)
    : state_(std::make_unique<State>(std::move(monitor_name), host, std::move(cluster_id))) {}

MapService::~MapService() = default;

Result<void> MapService::load_map(const StoreScanner& scan_store, TimePoint now) {
  SEQLINK_RETURN_IF_ERROR(state_->store_.load_map(scan_store));
  state_->subscriptions_.cancel_subscriptions();
  state_->has_caught_up_ = false;
  state_->restart_role(now);
  return {};
}

std::vector<StoreWrite> MapService::apply_command(std::string_view command, TimePoint /*now*/) {
  auto writes = state_->store_.apply_command(command);
  if (state_->leader_) state_->leader_->handle_applied_command(command);
  return writes;
}

void MapService::set_leader(std::string_view leader_name, std::uint64_t term, TimePoint now) {
  if (leader_name == state_->leader_name_ && term == state_->term_) return;
  state_->leader_name_ = leader_name;
  state_->term_ = term;
  state_->restart_role(now);
  if (!state_->leader_) return;
  for (const auto& [name, batch] : state_->held_batches_.take_messages(now))
    handle_message(name, batch.message, now);
}

void MapService::handle_message(const std::string& monitor_name, const Message& message, TimePoint now) {
  const auto result = state_->handle_monitor_message(monitor_name, message, now);
  if (!result)
    SEQLINK_LOG(warning, "ignored a map message from {}: {}", monitor_name, result.error().message);
}

void MapService::handle_client_message(const std::string& peer_name, const Message& message, TimePoint now,
                                       const std::vector<std::string>& key_fingerprints) {
  const auto result = state_->handle_client_message(peer_name, message, now, key_fingerprints);
  if (!result) SEQLINK_LOG(warning, "refused a map message from {}: {}", peer_name, result.error().message);
}

void MapService::handle_disconnect(const std::string& peer_name, TimePoint now) {
  state_->held_requests_.discard_message(peer_name);
  const auto session = state_->daemon_sessions_.find(peer_name);
  if (session == state_->daemon_sessions_.end() || !state_->is_serving(now)) return;
  // A connection that had stopped working has timed out on one side, which says nothing about the process.
  if (!is_echo_recent(session->second.contact_time_ms, now)) return;
  session->second.disconnect_time = now;
  proto::DaemonStatus status;
  status.set_name(std::string(get_certificate_name(peer_name)));
  status.set_incarnation(session->second.incarnation);
  status.set_boot_nonce(session->second.boot_nonce);
  status.set_sequence(session->second.sequence);
  status.set_is_disconnected(true);
  state_->pass_status_to_leader(peer_name, std::move(status), now);
}

void MapService::handle_session_reset(const std::string& peer_name) {
  state_->subscriptions_.cancel_subscription(peer_name);
  state_->daemon_sessions_.erase(peer_name);
  state_->held_requests_.discard_message(peer_name);
  state_->probe_relay_.remove_session(peer_name);
}

void MapService::handle_refused_update(const std::string& peer_name, MapEpoch known_epoch) {
  state_->subscriptions_.handle_refused_update(peer_name, known_epoch);
}

void MapService::handle_writable_session(const std::string& peer_name) {
  if (state_->subscriptions_.has_subscription(peer_name)) state_->subscriptions_.send_update(peer_name);
}

void MapService::handle_admin_request(std::string_view peer_name, const proto::AdminRequest& request,
                                      TimePoint now, AdminCallback callback) {
  if (!proto::AdminRequest::Operation_IsValid(request.operation())) {
    callback(make_error(ErrorCode::invalid_argument,
                        fmt::format("map operation {} is unknown", static_cast<int>(request.operation()))));
  } else if (request.operation() == proto::AdminRequest::LIST) {
    auto reply = list_records(state_->store_.get_map(), request);
    if (reply && request.names().empty()) {
      for (std::string& name : list_unheard_daemons()) reply->add_unheard_daemons(std::move(name));
      for (std::string& name : list_unverified_daemons()) reply->add_unverified_daemons(std::move(name));
      if (state_->leader_) {
        for (std::string& name :
             state_->select_up_daemons(state_->leader_->get_verification().locally_verified_names))
          reply->add_locally_verified_daemons(std::move(name));
        for (const BadHostPair& pair : state_->leader_->get_bad_paths().list_host_pairs()) {
          proto::BadHostPair& encoded = *reply->add_bad_paths();
          encoded.set_first_host(pair.first_host);
          encoded.set_second_host(pair.second_host);
          encoded.set_replacement_count(pair.replacement_count);
        }
      }
    }
    callback(std::move(reply));
  } else if (request.operation() == proto::AdminRequest::READ_EPOCH) {
    callback(state_->store_.read_epoch({request.epoch()}));
  } else if (request.operation() == proto::AdminRequest::READ_VALUE) {
    callback(list_records(state_->store_.get_map(), request));
  } else if (request.operation() == proto::AdminRequest::READ_BLOCKLIST) {
    const DaemonMap& map = state_->store_.get_map();
    callback(list_records(map, request).map([&](proto::AdminReply&& reply) {
      for (const auto& [id, entry] : map.get_blocklist().get_entries()) {
        reply.add_remaining_times_ms(static_cast<std::uint64_t>(
            state_->blocklist_timers_.get_remaining_time(entry, now) / std::chrono::milliseconds(1)));
      }
      return std::move(reply);
    }));
  } else if (request.operation() == proto::AdminRequest::READ_HISTORY) {
    proto::AdminReply reply;
    reply.set_epoch(get_epoch().value);
    *reply.mutable_history_page() = state_->store_.read_history(
        request.has_after_epoch() ? std::optional(MapEpoch{request.after_epoch()}) : std::nullopt);
    callback(std::move(reply));
  } else if (const auto validation = validate_admin_change(peer_name, request); !validation) {
    callback(tl::make_unexpected(validation.error()));
  } else if (!state_->leader_) {
    callback(make_error(ErrorCode::unavailable, state_->monitor_name_ + " is not the leader"));
  } else {
    state_->leader_->enqueue_admin_request(peer_name, request, std::move(callback));
  }
}

Result<void> MapService::check_not_fenced(std::string_view peer_name) const {
  SEQLINK_RETURN_IF_ERROR(map::check_not_fenced(state_->store_.get_map().get_blocklist(), {}, peer_name));
  if (!state_->leader_ || !state_->leader_->is_fence_proposed(peer_name)) return {};
  return make_error(ErrorCode::would_block, "this client is being added to the blocklist");
}

void MapService::handle_tick(TimePoint now) {
  State& state = *state_;
  if (!state.has_caught_up_ && state.has_reached_leader(now))
    state.record_current_map(*state.leader_heartbeat_time_);
  if (state.is_serving(now)) {
    for (const auto& [peer_name, request] : state.held_requests_.take_messages(now))
      handle_client_message(peer_name, request.message, now, request.key_fingerprints);
  }
  std::vector<BlocklistEntry> expired_entries =
      state.blocklist_timers_.update_timers(state.store_.get_map().get_blocklist(), now);
  if (state.leader_) {
    if (!expired_entries.empty()) state.leader_->set_expired_entries(std::move(expired_entries));
    state.probe_relay_.exchange_with_detector(state.leader_->get_unresponsive_detector(), now);
    if (state.leader_->handle_tick(now)) {
      state.set_queries(state.leader_->get_queries());
      state.send_crash_queries(state.leader_->take_crash_queries());
    }
  } else if (!state.leader_name_.empty()) {
    state.probe_relay_.forward_urgent_reports(state.leader_name_, now);
    if (now >= state.next_forward_time_) state.forward_statuses(now);
  }
  if (!state.leader_name_.empty() && state.has_caught_up_) state.subscriptions_.publish_epoch(now);
}

std::string MapService::make_history_command(MapEpoch first_epoch, bool is_epoch_settled) const {
  return state_->store_.make_history_command(first_epoch, is_epoch_settled);
}

MapEpoch MapService::get_epoch() const { return state_->store_.get_map().get_epoch(); }

std::uint64_t MapService::get_digest() const { return state_->store_.get_digest(get_epoch()); }

bool MapService::contains_epoch(MapEpoch epoch, std::uint64_t digest) const {
  return state_->store_.contains_epoch(epoch, digest);
}

std::vector<std::string> MapService::list_unheard_daemons() const {
  return state_->select_up_daemons(std::span(state_->queries_.names).first(state_->queries_.unheard_count));
}

std::vector<std::string> MapService::list_unverified_daemons() const {
  return state_->leader_ ? state_->select_up_daemons(state_->leader_->get_verification().unverified_names)
                         : std::vector<std::string>();
}

MapSummary MapService::get_summary() const {
  const DaemonMap& map = state_->store_.get_map();
  MapSummary summary{.epoch = map.get_epoch(),
                     .subscriber_count = state_->subscriptions_.get_subscriber_count()};
  const auto has_verdict = [](const MapEntry& entry) {
    return entry.is_unresponsive && !is_connecting(entry);
  };
  const auto is_impaired = [&](const MapEntry& entry) { return entry.is_stalled || has_verdict(entry); };
  for (const auto& [name, entry] : map.get_entries()) {
    if (entry.is_removed) continue;
    summary.up_count += entry.state == DaemonState::up ? 1 : 0;
    summary.stalled_count += entry.is_stalled ? 1 : 0;
    summary.unresponsive_count += has_verdict(entry) ? 1 : 0;
    summary.slow_count += entry.is_slow ? 1 : 0;
    summary.connecting_count += is_connecting(entry) ? 1 : 0;
    summary.impaired_count += is_impaired(entry) ? 1 : 0;
    summary.down_count += entry.state == DaemonState::down ? 1 : 0;
    summary.retired_count += entry.state == DaemonState::retired ? 1 : 0;
    summary.missing_count +=
        entry.state == DaemonState::retired && !is_retired_by_administrator(entry) ? 1 : 0;
  }
  for (const std::string& name : list_unheard_daemons())
    summary.unheard_count += is_impaired(*map.find_entry(name)) ? 0 : 1;
  for (const std::string& name : list_unverified_daemons())
    summary.unverified_count += is_impaired(*map.find_entry(name)) ? 0 : 1;
  return summary;
}

}  // namespace seqlink::map
