#include "monitor/service/client_service.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/membership.pb.h"
#include "client/protocol.h"
#include "common/result.h"
#include "monitor/offline/overlay_database.h"
#include "monitor/service/write_trial.h"
#include "monitor/state/event_log.h"
#include "monitor/state/stored_bytes.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

using client::proto::AccessPolicy;
using client::proto::Request;
using client::proto::Response;

// No session has this name, so the host discards the responses.
constexpr const char* kExpiryClientName = "admin.leases#internal";
// Bounds the delay of the clients' writes when many leases expire together.
constexpr std::size_t kMaxPendingExpiryCount = 256;
// A tenant that keeps exceeding its max_bytes gets refused writes into the log at most this often.
constexpr Duration kTrialPeriod = std::chrono::seconds(60);

// Whether a client has ever written to the store, as far as its records show.
Result<bool> has_client_records(const Snapshot& snapshot) {
  bool has_record = false;
  for (const Family family : {Family::key_value, Family::retry}) {
    SEQLINK_RETURN_IF_ERROR(scan_family(snapshot, family, "", [&](std::string_view, std::string_view) {
      has_record = true;
      return false;
    }));
  }
  return has_record;
}

Request copy_identity(const Request& request) {
  Request identity;
  identity.set_request_number(request.request_number());
  identity.set_attempt(request.attempt());
  return identity;
}

// Copies what GrantTable::check_access reads.
void copy_accessed_keys(const Request& request, Request& copy) {
  if (request.has_write()) copy.mutable_write()->set_key(request.write().key());
  if (request.has_admin()) {
    copy.mutable_admin()->set_operation(request.admin().operation());
    copy.mutable_admin()->set_key(request.admin().key());
    *copy.mutable_admin()->mutable_client_ids() = request.admin().client_ids();
  }
  const auto copy_item = [](const auto& item, auto* item_copy) {
    item_copy->set_kind(item.kind());
    item_copy->set_key(item.key());
  };
  for (const auto& condition : request.transaction().conditions())
    copy_item(condition, copy.mutable_transaction()->add_conditions());
  for (const auto& operation : request.transaction().operations())
    copy_item(operation, copy.mutable_transaction()->add_operations());
}

bool is_grant_change(const Request& request) {
  return request.has_change_access() && !request.change_access().has_revoke_certificate();
}

bool is_member_list_query(const Request& request) {
  const auto parsed = parse_proto<client::proto::MembershipRequest>(request.membership());
  return parsed && parsed->operation() == client::proto::MembershipRequest::LIST;
}

}  // namespace

Result<void> ClientService::load_state() {
  const std::shared_ptr<const Snapshot> snapshot = volume_.get_store()->create_snapshot();
  const Result<StoreState> state = read_store_state(*snapshot);
  SEQLINK_RETURN_IF_ERROR(state);
  const Result<WritePosition> position = read_last_write_position(*snapshot);
  SEQLINK_RETURN_IF_ERROR(position);
  Result<std::optional<AccessPolicy>> policy = read_access_policy(*snapshot);
  SEQLINK_RETURN_IF_ERROR(policy);
  if (!*policy) {
    // This release creates the policy with the first write, so any client record is from release 0.1.0.
    const Result<bool> has_records = has_client_records(*snapshot);
    SEQLINK_RETURN_IF_ERROR(has_records);
    *policy = make_initial_policy(*has_records || volume_.get_superblock().is_upgraded());
  }
  SEQLINK_RETURN_IF_ERROR(leases_.load_leases(*snapshot, environment_.get_time()));
  reads_.set_store_state(*state);
  store_state_ = *state;
  last_write_position_ = *position;
  earlier_positions_.clear();
  streams_.set_store_state(*state, *position);
  set_access_policy(std::make_shared<const AccessPolicy>(std::move(**policy)));
  return {};
}

void ClientService::set_access_policy(std::shared_ptr<const AccessPolicy> policy) {
  grants_ = GrantTable(*policy);
  quotas_ = client::QuotaTable(policy->quotas());
  policy_ = std::move(policy);
  quota_publisher_.set_policy(policy_, store_state_.first_version);
  reads_.handle_policy_change();
  streams_.handle_policy_change();
}

bool ClientService::is_key_revoked(const std::string& key_fingerprint) const {
  if (grants_.is_key_revoked(key_fingerprint)) return true;
  if (writes_.empty()) return false;
  const client::proto::ChangeAccess& change = writes_.back().identity.change_access();
  return change.has_revoke_certificate() && change.revoke_certificate().key_fingerprint() == key_fingerprint;
}

// Until then, a new leader's state can lack changes that its predecessor confirmed.
bool ClientService::has_applied_current_term() const {
  return store_state_.applied.term == replica_.get_status().term;
}

void ClientService::confirm_refusal(const std::string& client_name, ClientKeys client_keys,
                                    const Request& request, RefusalCheck check) {
  Request identity = copy_identity(request);
  copy_accessed_keys(request, identity);
  reads_.add_read({.client_name = client_name,
                   .request = std::move(identity),
                   .client_keys = std::move(client_keys),
                   .refusal_check = std::move(check)});
}

template <typename Check>
bool ClientService::refuse_unless(const std::string& client_name, const ClientKeys& client_keys,
                                  const Request& request, Check check) {
  const Result<void> checked = check(client_name);
  if (checked) return false;
  if (checked.error().code == ErrorCode::would_block) {
    send_error(client_name, request, checked.error());
    return true;
  }
  confirm_refusal(client_name, client_keys, request, [client_name, check](const Request& identity) {
    const Result<void> repeated = check(client_name);
    return repeated ? std::nullopt : std::optional(client::make_error_response(identity, repeated.error()));
  });
  return true;
}

bool ClientService::refuse_fenced_client(const std::string& client_name, const ClientKeys& client_keys,
                                         const Request& request) {
  return refuse_unless(client_name, client_keys, request,
                       [this](const std::string& name) { return map_service_.check_not_fenced(name); });
}

TimePoint ClientService::get_deadline(const Request& request) const {
  if (!request.has_deadline()) return TimePoint::max();
  if (request.deadline().term() != replica_.get_status().term.value) return TimePoint::min();
  constexpr std::int64_t kMaxClockUs = Duration::max() / std::chrono::microseconds(1);
  return TimePoint(
      std::chrono::microseconds(std::clamp<std::int64_t>(request.deadline().clock_us(), 0, kMaxClockUs)));
}

void ClientService::handle_message(const std::string& client_name, const ClientKeys& client_keys,
                                   const Message& message) {
  Request request;
  const Result<void> checked = client::decode_request(message, request).and_then([&] {
    return client::authorize_request(request, client_name);
  });
  if (!checked) return send_error(client_name, request, checked.error());
  if (!request.cluster_id().empty() && request.cluster_id() != cluster_id_) {
    Response response = client::make_response(request);
    response.set_code(client::proto::WRONG_CLUSTER);
    response.set_error_message(fmt::format("the monitor has cluster_id {:?}, and the client expects {:?}",
                                           cluster_id_, request.cluster_id()));
    return send_response(client_name, response);
  }
  if (request.has_get_status()) {
    Response response = client::make_response(request);
    *response.mutable_status() = host_.get_status();
    response.mutable_status()->set_incarnation(environment_.get_incarnation().value);
    response.mutable_status()->set_session_refusal(environment_.describe_session_refusal());
    return send_response(client_name, response);
  }
  if (refuse_revoked_client(client_name, client_keys, request)) return;
  if (request.has_backup()) return host_.handle_backup_request(client_name, client_keys, request);
  if (!request.unreachable_leader().empty() && !request.has_stream_control() &&
      !is_forwarded_name(client_name) && host_.can_forward_to(request.unreachable_leader())) {
    const Result<void> forwarded =
        forwarder_.forward_request(request.unreachable_leader(), client_name, client_keys, request, message);
    if (!forwarded) send_error(client_name, request, forwarded.error());
    return;
  }
  request.clear_unreachable_leader();
  const bool is_local_read = request.has_local_read() && read_indexes_.is_following() &&
                             (request.has_get() || request.has_list() || request.has_watch());
  if (!host_.is_leader() && !is_local_read && !request.has_stream_control()) {
    if (request.has_membership()) return serve_membership_request(client_name, client_keys, request);
    return send_error(client_name, request, {ErrorCode::unavailable, ""});
  }
  const auto check_membership = [this](const std::string& peer_name) -> Result<void> {
    const std::string_view name = get_certificate_name(peer_name);
    if (get_peer_role(name) != PeerRole::monitor || host_.is_member_name(name)) return {};
    return make_error(ErrorCode::permission_denied, fmt::format("{} is not a member of the cluster", name));
  };
  if (!request.has_membership() && refuse_unless(client_name, client_keys, request, check_membership)) return;
  if (request.has_stream_control())
    return streams_.handle_request(client_name, client_keys, request.stream_control());
  if ((request.has_find_leader() || request.has_watch()) && !is_local_read &&
      !record_watch_count(client_name, client_keys, request))
    return;
  if (request.has_find_leader()) return answer_probe(client_name, client_keys, std::move(request));
  if (request.has_renew_lease()) {
    if (refuse_fenced_client(client_name, client_keys, request)) return;
    leases_.extend_lease({request.renew_lease().lease_id()}, get_certificate_name(client_name),
                         environment_.get_time());
  }
  if (!client::has_side_effect(request)) return reads_.add_read(client_name, client_keys, std::move(request));
  const TimePoint deadline = get_deadline(request);
  submit_change({client_name, client_keys, std::move(request), message.payload.size(), deadline});
}

void ClientService::handle_client_reset(const std::string& client_name) {
  streams_.remove_stream(client_name);
  watch_counts_.remove_session(client_name);
  forwarder_.handle_client_reset(client_name);
  const auto has_request = [&](const RequestQuota* quota) {
    return quota->get_request_count(client_name) > 0;
  };
  if (std::ranges::none_of(std::array{&queue_quota_, &staging_quota_, &turn_quota_}, has_request)) return;
  drop_unproposed_writes([&](const std::string& name, TimePoint) { return name == client_name; },
                         {ErrorCode::unavailable, "the session has ended"});
}

// A follower that stays down resets no session. One that returns has its clients report their counts again.
void ClientService::handle_monitor_disconnect(const std::string& monitor_name) {
  watch_counts_.remove_sessions_with_suffix(make_forwarded_name("", monitor_name));
  if (monitor_name == host_.get_followed_leader()) streams_.handle_leader_change();
}

void ClientService::handle_follower_reset(const std::string& monitor_name) {
  const std::string suffix = make_forwarded_name("", monitor_name);
  drop_unproposed_writes([&](const std::string& name, TimePoint) { return name.ends_with(suffix); },
                         {ErrorCode::unavailable, "the connection to the forwarding monitor has closed"});
}

Result<void> ClientService::check_keys(const ClientKeys& client_keys) const {
  for (const std::string& key : client_keys) {
    if (host_.is_revocation_known(key)) return make_revocation_error(key);
  }
  return grants_.check_keys(client_keys);
}

bool ClientService::refuse_revoked_client(const std::string& client_name, const ClientKeys& client_keys,
                                          const Request& request) {
  const Result<void> checked = check_keys(client_keys);
  if (checked) return false;
  ++counters_.permission_denied_count;
  environment_.write_log(LogLevel::warning,
                         fmt::format("denied a request of {}: {}", client_name, checked.error().message));
  send_error(client_name, request, checked.error());
  return true;
}

bool ClientService::record_watch_count(const std::string& client_name, const ClientKeys& client_keys,
                                       const Request& request) {
  if (request.watch().is_new() && has_applied_current_term()) {
    RefusalCheck check_quota = [this, client_name, client_id = request.client_id(),
                                count = request.open_watch_count()](const Request& identity) {
      const std::string_view name = get_certificate_name(client_name);
      const std::uint64_t limit = get_max_watch_count(quotas_, name);
      std::optional<Response> refusal;
      if (watch_counts_.get_total_with(client_name, client_id, count) <= limit) return refusal;
      refusal = client::make_response(identity);
      client::set_quota_refusal(*refusal, "another watch", name, "max_watches", limit);
      return refusal;
    };
    if (check_quota(request)) {
      confirm_refusal(client_name, client_keys, request, std::move(check_quota));
      return false;
    }
  }
  watch_counts_.set_count(client_name, request.client_id(), request.open_watch_count());
  return true;
}

void ClientService::set_last_write_position(WritePosition position) {
  constexpr std::size_t kMaxEarlierPositionCount = 16;
  const WritePosition previous = std::exchange(last_write_position_, position);
  if (previous.leadership_id == position.leadership_id) return;
  earlier_positions_.push_back(previous);
  if (earlier_positions_.size() > kMaxEarlierPositionCount) earlier_positions_.pop_front();
}

bool ClientService::is_known_write(const client::proto::WritePosition& position) const {
  const auto covers_position = [&](const WritePosition& last) {
    return position.leadership_id() == last.leadership_id && position.index() <= last.index.value;
  };
  return position.index() == 0 || covers_position(last_write_position_) ||
         std::ranges::any_of(earlier_positions_, covers_position);
}

bool ClientService::contains_seen_map(const Request& probe) const {
  const client::proto::MapPosition& seen = probe.find_leader().seen_map_position();
  return map_service_.contains_epoch({seen.epoch()}, seen.digest());
}

void ClientService::answer_probe(const std::string& client_name, const ClientKeys& client_keys,
                                 Request request) {
  // The others may be electing a successor, which the client finds only if it leaves this monitor.
  if (replica_.get_status().is_isolated) {
    // Unless it first learns that those had no effect, the successor's refusal becomes outcome_unknown.
    reads_.fail_unconfirmed_writes();
    return send_response(client_name, client::make_error_response(
                                          request, {ErrorCode::unavailable,
                                                    "it leads, but no majority of the monitors answers it"}));
  }
  if (!is_known_write(request.find_leader().seen_position()) || !contains_seen_map(request) ||
      !has_applied_current_term())
    return reads_.add_read(client_name, client_keys, std::move(request));
  send_response(client_name, make_applied_response(request));
}

Response ClientService::make_applied_response(const Request& request) const {
  Response response = client::make_response(request);
  response.set_index(store_state_.get_version());
  last_write_position_.copy_to(response);
  return response;
}

void ClientService::handle_confirmed_reads(const consensus::ConfirmedReads& confirmed) {
  read_indexes_.answer_followers(confirmed);
  reads_.handle_confirmed_reads(confirmed);
  streams_.handle_confirmed_reads(confirmed);
}

void ClientService::start_reads() {
  streams_.send_messages();
  read_indexes_.send_request_if_due();
  reads_.start_reads();
}

std::vector<std::string> ClientService::advance_watches() {
  std::vector<std::string> client_names = reads_.advance_watches();
  std::ranges::move(streams_.flush_streams(), std::back_inserter(client_names));
  return client_names;
}

void ClientService::handle_tick() {
  start_queued_changes();
  reads_.expire_watches();
  revoke_expired_leases();
  const TimePoint now = environment_.get_time();
  if (now < next_request_expiry_time_) return;
  next_request_expiry_time_ = now + RequestForwarder::kResponseTimeout / 10;
  forwarder_.expire_requests(now);
  drop_unproposed_writes([now](const std::string&, TimePoint deadline) { return now > deadline; },
                         make_late_write_error());
  std::erase_if(trial_end_times_, [now](const auto& tenant) { return now >= tenant.second; });
}

// An expiry is an administrator's revocation, so it is ordered, logged and watched like any other write.
void ClientService::revoke_expired_leases() {
  if (leases_.get_lease_count() == 0 || !host_.is_leader() || !has_applied_current_term()) return;
  const TimePoint now = environment_.get_time();
  const bool is_isolated = replica_.get_status().is_isolated;
  leases_.set_isolated(is_isolated, now);
  if (is_isolated) return;
  // The clients of a follower that has just become silent need about a second to find another route. The
  // bound is for each lease, so that followers that are late in turns cannot add up the delays.
  constexpr Duration kGracePeriod = std::chrono::milliseconds(1500);
  const bool has_late_follower =
      std::ranges::any_of(replica_.get_followers(now), &consensus::FollowerStatus::is_late);
  const std::size_t max_count = kMaxPendingExpiryCount - write_quota_.get_request_count(kExpiryClientName) -
                                queue_quota_.get_request_count(kExpiryClientName);
  for (const LeaseId id :
       leases_.take_expired_leases(now, max_count, has_late_follower ? kGracePeriod : Duration{})) {
    while (expiry_client_id_.size() < client::kClientIdBytes)
      append_integer(expiry_client_id_, environment_.draw_random());
    Request request;
    request.set_client_id(expiry_client_id_);
    request.set_request_number(++expiry_request_count_);
    request.set_first_pending_number(expiry_request_count_);
    request.set_first_seen_index(store_state_.get_version());
    *request.mutable_transaction() = client::make_lease_revocation(id);
    const std::size_t size_bytes = request.ByteSizeLong();
    submit_change({kExpiryClientName, {}, std::move(request), size_bytes});
  }
}

void ClientService::answer_lease_request(const PendingRead& read) {
  const Request& request = read.request;
  const std::string_view certificate_name = get_certificate_name(read.client_name);
  Response response = make_applied_response(request);
  if (request.has_list_leases()) {
    leases_.list_leases({request.list_leases().after_lease_id()}, certificate_name, response);
    return send_read_response(read.client_name, request, response);
  }
  // At the renewal's arrival, a new leader's map may have lacked the fence.
  const Result<void> confirmed = map_service_.check_not_fenced(read.client_name).and_then([&] {
    return leases_.confirm_renewal({request.renew_lease().lease_id()}, certificate_name, response);
  });
  if (!confirmed) return send_error(read.client_name, request, confirmed.error());
  send_response(read.client_name, response);
}

void ClientService::submit_change(Change change) {
  // A write may overtake a revocation that waits for service calls, because it does not delay that
  // revocation.
  if ((queued_changes_.empty() || client::is_key_write(change.request)) && can_start_change(change))
    return start_change(std::move(change));
  if (!queue_quota_.try_admit_request(change.client_name, change.size_bytes)) {
    return send_error(change.client_name, change.request,
                      {ErrorCode::would_block, fmt::format("{} writes wait for the access policy",
                                                           queue_quota_.get_request_count())});
  }
  queued_changes_.push_back(std::move(change));
}

bool ClientService::has_applied_policy() const {
  return has_applied_current_term() && (writes_.empty() || !writes_.back().identity.has_change_access());
}

bool ClientService::can_start_change(const Change& change) const {
  // A map change that a certificate or a grant has allowed must not commit after their end.
  if (has_applied_policy()) return !change.request.has_change_access() || service_call_count_ == 0;
  // check_policy_limits sees only the applied policy, so the grants must fit whatever the pending writes add.
  return is_grant_change(change.request) && !writes_.empty() && is_grant_change(writes_.back().identity) &&
         policy_->ByteSizeLong() + write_quota_.get_byte_count() + change.size_bytes <= kMaxGrantListBytes &&
         policy_->quotas_size() + std::ssize(writes_) < kMaxQuotaCount;
}

void ClientService::start_queued_changes() {
  while (!queued_changes_.empty() && can_start_change(queued_changes_.front())) {
    Change change = std::move(queued_changes_.front());
    queued_changes_.pop_front();
    queue_quota_.release_request(change.client_name, change.size_bytes);
    if (!refuse_revoked_client(change.client_name, change.client_keys, change.request))
      start_change(std::move(change));
  }
}

void ClientService::start_change(Change change) {
  if (change.client_name == kExpiryClientName) return propose_write(std::move(change));
  if (change.deadline != TimePoint::max() && environment_.get_time() > change.deadline)
    return send_error(change.client_name, change.request, make_late_write_error());
  // A fence can end, so a fenced client must be able to cancel its writes.
  if (!client::is_cancellation(change.request) &&
      refuse_fenced_client(change.client_name, change.client_keys, change.request))
    return;
  if (change.request.has_membership())
    return serve_membership_request(change.client_name, change.client_keys, change.request);
  if (client::needs_transactions(change.request)) {
    if (const Result<void> checked = check_map_history(); !checked)
      return send_error(change.client_name, change.request, checked.error());
    if (host_.get_feature_gate().get_enabled_version() < kTransactionFeatureVersion)
      return refuse_disabled_feature(change.client_name, change.request, kTransactionFeatureVersion,
                                     client::describe_disabled_transactions);
  }
  if (!change.request.has_admin()) return propose_write(std::move(change));
  if (grants_.check_access(get_certificate_name(change.client_name), change.request))
    return serve_admin_request(change.client_name, change.request);
  confirm_refusal(change.client_name, std::move(change.client_keys), change.request,
                  [](const Request&) { return std::nullopt; });
}

void ClientService::refuse_disabled_feature(const std::string& client_name, const Request& request,
                                            FeatureVersion version, FeatureDescriber describe_feature) {
  const std::vector<std::string> names =
      host_.get_feature_gate().list_members_below(replica_.get_membership(), version);
  if (names.empty()) {
    return send_error(
        client_name, request,
        {ErrorCode::would_block, fmt::format("it is enabling feature version {}", version.value)});
  }
  Response response = client::make_response(request);
  response.set_code(client::proto::FEATURE_DISABLED);
  response.set_error_message(describe_feature(names));
  send_response(client_name, response);
}

Result<void> ClientService::check_policy_limits(const Request& request) const {
  if (!request.has_change_access()) return {};
  AccessPolicy policy = *policy_;
  SEQLINK_RETURN_IF_ERROR(apply_access_change(policy, request.change_access(), /*version=*/0));
  return {};
}

void ClientService::fill_proposal(std::string_view certificate_name, Request& request) {
  if (!leadership_id_) leadership_id_ = environment_.draw_random();
  client::proto::Proposal& proposal = *request.mutable_proposal();
  proposal.set_leadership_id(*leadership_id_);
  proposal.set_needs_upgrade_grant(last_write_position_.index.value == 0 && !policy_->grants().empty());
  const FeatureVersion feature_version = host_.get_feature_gate().get_enabled_version();
  using Operation = client::proto::Transaction::Operation;
  const auto& operations = request.transaction().operations();
  const Operation::Kind first_kind = operations.empty() ? Operation::UNSET : operations[0].kind();
  if (get_peer_role(certificate_name) == PeerRole::admin) {
    if (first_kind == Operation::GRANT_LEASE) proposal.set_max_leases(kMaxLeaseCount);
  } else if (feature_version >= kQuotaFeatureVersion) {
    const Quota& limits = quotas_.get_limits(certificate_name);
    proposal.set_quota_bytes(limits.max_bytes.value_or(0));
    if (first_kind == Operation::GRANT_LEASE) proposal.set_max_leases(limits.max_leases.value_or(0));
    if (first_kind == Operation::REVOKE_LEASE && feature_version >= kLeaseAccessFeatureVersion)
      *proposal.mutable_writable_prefixes() = grants_.list_writable_prefixes(certificate_name);
  }
  if (request.has_change_access() && feature_version >= kEventFeatureVersion) {
    map::proto::EventBatch events;
    events.add_events(make_access_event(request.change_access(), certificate_name).SerializeAsString());
    proposal.set_events(encode_event_batch(std::move(events), environment_.get_wall_time()));
  }
  if (request.has_transaction() || proposal.has_quota_bytes())
    proposal.mutable_certificate_name()->assign(certificate_name);
}

bool ClientService::needs_trial(const Change& write) const {
  if (write.has_passed_trial || !client::is_key_write(write.request)) return false;
  // Nothing could replace this store, so an entry that needs a damaged record would block all later ones.
  if (replica_.get_membership().count_voters() == 1 && !host_.can_rebuild_store() &&
      write.client_name != kExpiryClientName)
    return true;
  // A trial shares the read lanes, so it must be cheap. A transaction that reads is limited by its turns.
  return trial_end_times_.contains(get_certificate_name(write.client_name)) &&
         compute_max_read_bytes(write.request.transaction()) == 0;
}

std::string ClientService::describe_growth_refusal(const Change& write) const {
  if (write.has_passed_trial || !may_enlarge_store(write.request)) return "";
  const std::size_t pending_bytes =
      write_quota_.get_byte_count() + staging_quota_.get_byte_count() + turn_quota_.get_byte_count();
  return host_.get_space_guard().describe_growth_refusal(store_state_.digest.byte_count + pending_bytes);
}

bool ClientService::refuse_for_space(const PendingWrite& write) {
  if (!write.needs_space) return false;
  const Result<void> checked = host_.get_space_guard().check_write(
      replica_, write.size_bytes, write.is_large, write_quota_.get_byte_count() - write.size_bytes);
  if (checked) return false;
  Response response = client::make_error_response(write.identity, checked.error());
  if (checked.error().code != ErrorCode::would_block) set_space_refusal(response, checked.error().message);
  send_response(write.client_name, response);
  return true;
}

void ClientService::handle_passed_trial(const PendingRead& read) {
  Request request = read.request;
  request.clear_proposal();
  submit_change({read.client_name, read.client_keys, std::move(request), read.size_bytes,
                 read.client_deadline,
                 /*has_passed_trial=*/true});
}

void ClientService::propose_write(Change write) {
  const std::string& client_name = write.client_name;
  Request& request = write.request;
  Request identity = copy_identity(request);
  identity.set_client_id(request.client_id());
  if (request.has_change_access()) *identity.mutable_change_access() = request.change_access();
  if (!grants_.check_access(get_certificate_name(client_name), request) || !check_policy_limits(request)) {
    return confirm_refusal(
        client_name, std::move(write.client_keys), request, [this, identity](const Request&) {
          const Result<void> checked = check_policy_limits(identity);
          return checked ? std::nullopt
                         : std::optional(client::make_error_response(identity, checked.error()));
        });
  }
  request.clear_deadline();
  fill_proposal(get_certificate_name(client_name), request);
  Payload command = encode_client_command(request);
  PendingWrite pending{client_name, {}, write.size_bytes, std::move(identity)};
  if (client::is_key_write(request) && client_name != kExpiryClientName) {
    pending.apply_cost = compute_apply_cost(request.transaction());
    pending.is_large = entry_sender_.needs_staging(command);
    pending.needs_space = pending.is_large || may_enlarge_store(request);
  }
  if (std::string refusal = describe_growth_refusal(write); !refusal.empty() || needs_trial(write)) {
    return reads_.add_read({.client_name = client_name,
                            .request = std::move(request),
                            .client_deadline = write.deadline,
                            .client_keys = std::move(write.client_keys),
                            .trial_command = std::move(command),
                            .growth_refusal = std::move(refusal)});
  }
  if (pending.is_large || needs_turn(pending)) {
    Request summary;
    copy_accessed_keys(request, summary);
    *summary.mutable_proposal() = request.proposal();
    return stage_write({std::move(pending), std::move(command), std::move(write.client_keys),
                        std::move(summary), write.deadline});
  }
  if (write_quota_.try_admit_request(client_name, write.size_bytes))
    return append_write(std::move(pending), std::move(command));
  send_error(
      client_name, request,
      {ErrorCode::would_block, fmt::format("{} writes are pending", write_quota_.get_request_count())});
}

void ClientService::append_write(PendingWrite write, Payload command) {
  const auto& [client_name, position, size_bytes, request, apply_cost, is_large, needs_space] = write;
  if (refuse_for_space(write)) return write_quota_.release_request(client_name, size_bytes);
  // Only a damaged disk is worth blocking reads on the node's thread.
  if (host_.is_disk_damaged()) {
    const auto applied = apply_command_to_overlay(volume_.get_store()->create_snapshot(), command);
    if (!applied && applied.error().code == ErrorCode::corrupt_data) {
      write_quota_.release_request(client_name, size_bytes);
      host_.handle_client_read_error(applied.error());
      return send_error(client_name, request, applied.error());
    }
  }
  const auto proposed = replica_.propose_entry(std::move(command));
  if (!proposed) {
    write_quota_.release_request(client_name, size_bytes);
    return send_error(client_name, request, proposed.error());
  }
  logged_apply_cost_ += apply_cost;
  if (is_large) logged_large_write_bytes_ += size_bytes;
  write.position = *proposed;
  writes_.push_back(std::move(write));
}

void ClientService::handle_applied_entries(const std::vector<AppliedEntry>& entries) {
  const bool had_applied_policy = has_applied_policy();
  for (const AppliedEntry& entry : entries) {
    if (entry.state.first_version != store_state_.first_version)
      quota_publisher_.set_policy(policy_, entry.state.first_version);
    // A new leader can apply the earlier terms' leases long after its election.
    if (host_.is_leader() && entry.state.applied.term != store_state_.applied.term &&
        entry.state.applied.term == replica_.get_status().term)
      leases_.restart_timers(environment_.get_time());
    store_state_ = entry.state;
    if (entry.leadership_id) set_last_write_position({*entry.leadership_id, {store_state_.get_version()}});
    if (entry.access_policy) set_access_policy(entry.access_policy);
    if (!entry.lease_changes.empty()) leases_.apply_changes(entry.lease_changes, environment_.get_time());
    for (const auto& [id, record] : entry.lease_changes) {
      if (!record) environment_.report_lease_end(id.value, store_state_.get_version());
    }
    reads_.handle_applied_entry(entry);
    streams_.handle_applied_entry(entry, last_write_position_);
    if (writes_.empty() || writes_.front().position != store_state_.applied) continue;
    if (entry.exceeds_stored_bytes) {
      trial_end_times_[std::string(get_certificate_name(writes_.front().client_name))] =
          environment_.get_time() + kTrialPeriod;
    }
    confirm_write(writes_.front(), entry.result);
    writes_.pop_front();
  }
  if (!had_applied_policy && has_applied_policy()) {
    // The queued requests are concurrent, so each order of them is linearizable.
    std::stable_partition(queued_changes_.begin(), queued_changes_.end(),
                          [](const Change& change) { return !change.request.has_change_access(); });
  }
  start_queued_changes();
}

void ClientService::confirm_write(const PendingWrite& write, const Result<WriteResult>& result) {
  write_quota_.release_request(write.client_name, write.size_bytes);
  logged_apply_cost_ -= write.apply_cost;
  if (write.is_large) logged_large_write_bytes_ -= write.size_bytes;
  if (!result) return send_error(write.client_name, write.identity, result.error());
  if (result->exceeds_page_quota) {
    const std::string_view name = get_certificate_name(write.client_name);
    const std::uint64_t max_bytes = quotas_.get_limits(name).max_bytes.value_or(0);
    Response response = client::make_response(write.identity);
    client::set_quota_refusal(
        response,
        fmt::format("the retry record of a write beside {} recent ones", get_max_retry_page_count(max_bytes)),
        name, "max_bytes", max_bytes);
    return send_response(write.client_name, response);
  }
  if (result->has_details) return reads_.add_result_read(write.client_name, write.identity, *result);
  if (write.identity.has_change_access() && result->is_applied) {
    environment_.write_log(LogLevel::warning,
                           fmt::format("access policy: {} {}", get_certificate_name(write.client_name),
                                       describe_access_change(write.identity.change_access())));
  }
  Response response = client::make_response(write.identity);
  response.set_index(result->index.value);
  response.set_is_applied(result->is_applied);
  response.set_previous_version(result->previous_version);
  last_write_position_.copy_to(response);
  send_response(write.client_name, response);
}

Result<void> ClientService::check_access(const PendingRead& read) const {
  SEQLINK_RETURN_IF_ERROR(check_keys(read.client_keys));
  return grants_.check_access(get_certificate_name(read.client_name), read.request);
}

bool ClientService::answer_from_memory(const PendingRead& read) {
  const Request& request = read.request;
  if (read.refusal_check) {
    send_response(
        read.client_name,
        read.refusal_check(request).value_or(client::make_error_response(
            request, {ErrorCode::would_block, "the client's access has changed during the request"})));
  } else if (request.has_admin()) {
    serve_admin_request(read.client_name, request);
  } else if (!is_known_write(request.local_read().seen_position())) {
    send_error(read.client_name, request,
               {ErrorCode::unavailable, "it may lack a write that the client saw"});
  } else if (request.has_renew_lease() || request.has_list_leases()) {
    answer_lease_request(read);
  } else if (request.has_get_access()) {
    Response response = make_applied_response(request);
    *response.mutable_access_policy() = *policy_;
    send_read_response(read.client_name, request, response);
  } else if (request.has_find_leader() && !contains_seen_map(request)) {
    Response response = client::make_response(request);
    response.set_code(client::proto::CLUSTER_BEHIND);
    response.set_error_message(
        fmt::format("the cluster has lost confirmed writes: its map, now at epoch {}, lacks the change that "
                    "the client saw "
                    "at epoch {}, so a majority of the monitors' disks was rolled back or given up; restart "
                    "the client to "
                    "accept the loss",
                    map_service_.get_epoch().value, request.find_leader().seen_map_position().epoch()));
    send_response(read.client_name, response);
  } else {
    return false;
  }
  return true;
}

void ClientService::serve_membership_request(const std::string& client_name, const ClientKeys& client_keys,
                                             const Request& request) {
  // A revocation does not wait for a query, which can take seconds, so its keys are checked again at its end.
  const bool is_query = is_member_list_query(request);
  const auto send_reply = [this, client_name, client_keys, is_query,
                           identity = copy_identity(request)](Result<std::string> reply) {
    if (!is_query) --service_call_count_;
    if (is_query && refuse_revoked_client(client_name, client_keys, identity)) return;
    if (!reply) return send_error(client_name, identity, reply.error());
    Response response = client::make_response(identity);
    response.set_membership(std::move(*reply));
    send_response(client_name, response);
  };
  if (!is_query) ++service_call_count_;
  host_.handle_membership_request(client_name, client_keys, request.membership(), send_reply);
}

Result<void> ClientService::check_map_history() const {
  // Until the next commit, the map has an epoch that the given-up history may have used or passed.
  if (map_service_.get_epoch().value >= store_state_.first_version) return {};
  return make_error(ErrorCode::unavailable, "it is starting the map's new history");
}

void ClientService::serve_admin_request(const std::string& client_name, const Request& request) {
  if (const Result<void> checked = check_map_history(); !checked)
    return send_error(client_name, request, checked.error());
  if ((request.admin().checks_take_over() ||
       request.admin().operation() == map::proto::AdminRequest::TAKE_OVER) &&
      host_.get_feature_gate().get_enabled_version() < kTakeOverFeatureVersion) {
    return refuse_disabled_feature(client_name, request, kTakeOverFeatureVersion, [](const auto& names) {
      return fmt::format("a take-over needs release 0.6.0 on every monitor; upgrade, start or remove {}",
                         fmt::join(names, ", "));
    });
  }
  const auto send_reply = [this, client_name, request](Result<map::proto::AdminReply> reply) {
    --service_call_count_;
    if (!reply) return send_error(client_name, request, reply.error());
    Response response = client::make_response(request);
    response.set_index(reply->epoch());
    response.mutable_map_position()->set_epoch(map_service_.get_epoch().value);
    response.mutable_map_position()->set_digest(map_service_.get_digest());
    *response.mutable_admin() = std::move(*reply);
    if (client::has_side_effect(request)) return send_response(client_name, response);
    send_read_response(client_name, request, response);
  };
  ++service_call_count_;
  map_service_.handle_admin_request(client_name, request.admin(), environment_.get_time(), send_reply);
}

void ClientService::fail_pending_requests() {
  leadership_id_.reset();
  watch_counts_ = {};
  if (host_.is_leader()) leases_.restart_timers(environment_.get_time());
  for (const PendingWrite& write : std::exchange(writes_, {})) {
    confirm_write(write, make_error(ErrorCode::outcome_unknown,
                                    "the monitor stopped leading before the write was applied"));
  }
  drop_unproposed_writes([](const std::string&, TimePoint) { return true; }, {ErrorCode::unavailable, ""});
  reads_.fail_pending_reads();
  read_indexes_.set_followed_leader(host_.get_followed_leader());
  streams_.handle_leader_change();
  forwarder_.expire_requests(TimePoint::max());
}

void ClientService::send_read_response(const std::string& client_name, const Request& request,
                                       const Response& response) {
  if (const auto checked = client::check_response_size(request, response.ByteSizeLong(), "the request");
      !checked)
    return send_error(client_name, request, checked.error());
  if (!output_.try_send_message(client_name, client::encode_message(client::MessageType::response, response,
                                                                    client::kReadChannel))) {
    send_error(client_name, request, {ErrorCode::would_block, "the client's send queue is full"});
  }
}

void ClientService::send_response(const std::string& client_name, const Response& response) {
  const client::proto::Code code = response.code();
  if (code == client::proto::OVERLOADED) {
    ++counters_.overloaded_count;
  } else if (code == client::proto::PERMISSION_DENIED || code == client::proto::WRONG_CLUSTER) {
    ++counters_.permission_denied_count;
    environment_.write_log(LogLevel::warning,
                           fmt::format("denied a request of {}: {}", client_name, response.error_message()));
  } else if (code == client::proto::CLUSTER_BEHIND) {
    ++counters_.cluster_behind_count;
    environment_.write_log(LogLevel::error,
                           fmt::format("rollback reported by {}: {}", client_name, response.error_message()));
  }
  if (code != client::proto::OK || !response.has_known_operation())
    return output_.send_message(client_name, client::encode_message(client::MessageType::response, response));
  Response probe_response = response;
  probe_response.mutable_leader_time()->set_term(replica_.get_status().term.value);
  probe_response.mutable_leader_time()->set_clock_us(environment_.get_time().time_since_epoch() /
                                                     std::chrono::microseconds(1));
  output_.send_message(client_name, client::encode_message(client::MessageType::response, probe_response));
}

void ClientService::send_error(const std::string& client_name, const Request& request, const Error& error) {
  Response response = client::make_error_response(request, error);
  if (error.code == ErrorCode::unavailable) {
    const client::proto::MonitorStatus status = host_.get_status();
    response.set_leader_name(status.leader_name());
    if (!status.wait_reason().empty()) response.set_error_message(status.wait_reason());
  }
  send_response(client_name, response);
}

}  // namespace seqlink::monitor
