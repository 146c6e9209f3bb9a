#include "monitor/membership/membership_service.h"

#include <fmt/format.h>

#include "common/address.h"
#include "common/result.h"
#include "config/config_loader.h"
#include "monitor/repair/disk_repair.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

using client::proto::MembershipRequest;
using consensus::Membership;
using consensus::MonitorId;

Result<void> validate_monitor_name(const std::string& name) {
  SEQLINK_RETURN_IF_ERROR(validate_name(name));
  if (config::get_role(name) == "monitor") return {};
  return make_error(ErrorCode::invalid_argument, fmt::format("name {} does not start with monitor.", name));
}

Result<void> validate_request(const MembershipRequest& request) {
  switch (request.operation()) {
    case MembershipRequest::LIST:
    case MembershipRequest::CONFIRM_LIST:
      return {};
    case MembershipRequest::ADD: {
      const Result<Address> address = parse_host_port(request.address());
      SEQLINK_RETURN_IF_ERROR(address);
      if (address->port == 0 || address->ip == "0.0.0.0" || address->ip == "::") {
        return make_error(ErrorCode::invalid_argument,
                          fmt::format("address {} needs a specific host and port", request.address()));
      }
      return validate_monitor_name(request.name());
    }
    case MembershipRequest::REMOVE:
      return validate_monitor_name(request.name());
    case MembershipRequest::PREPARE_RECOVERY:
    case MembershipRequest::RECOVER:
      if (request.reachable_names().empty() ||
          request.reachable_names_size() > int{consensus::kMaxMonitors}) {
        return make_error(ErrorCode::invalid_argument,
                          fmt::format("reachable_names has {} names, expected 1 to {}",
                                      request.reachable_names_size(), consensus::kMaxMonitors));
      }
      for (const std::string& name : request.reachable_names())
        SEQLINK_RETURN_IF_ERROR(validate_monitor_name(name));
      return {};
    default:
      return make_error(ErrorCode::invalid_argument, fmt::format("unknown membership operation {}",
                                                                 static_cast<int>(request.operation())));
  }
}

std::int64_t read_clock_us(Environment& environment) {
  return std::chrono::floor<std::chrono::microseconds>(environment.get_time().time_since_epoch()).count();
}

Result<consensus::RecoveryCommand> decode_recovery_scope(const MembershipRequest& request,
                                                         Environment& environment) {
  // Keeps the new history's terms below the limit of the consensus messages.
  constexpr std::uint64_t kMaxCounter = std::uint64_t{1} << 61;
  const client::proto::RecoveryScope& scope = request.recovery_scope();
  if (scope.highest_term() > kMaxCounter || std::cmp_greater(scope.wall_time_us(), kMaxCounter)) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("highest_term {} or wall_time_us {} exceeds {}", scope.highest_term(),
                                  scope.wall_time_us(), kMaxCounter));
  }
  if (scope.history_id() == 0) {
    return make_error(ErrorCode::invalid_argument, "the request has no history_id");
  }
  if (scope.incarnation() != environment.get_incarnation().value ||
      scope.deadline_us() <= read_clock_us(environment))
    return make_error(ErrorCode::unavailable,
                      "the recovery request has expired, or the monitor has restarted");
  const consensus::WallTime time{std::chrono::microseconds(scope.wall_time_us())};
  return consensus::RecoveryCommand{.term = consensus::get_next_history_term({scope.highest_term()}, time),
                                    .id = {scope.history_id()}};
}

std::optional<MembershipRequest> parse_request(std::string_view encoded) {
  constexpr std::size_t kMaxRequestBytes = 4096;
  return encoded.size() <= kMaxRequestBytes ? parse_proto<MembershipRequest>(encoded) : std::nullopt;
}

}  // namespace

bool MembershipService::is_recovery_request(const std::string& client_name, std::string_view encoded) {
  const std::optional<MembershipRequest> request = parse_request(encoded);
  if (!request || config::get_role(client_name) != "admin") return false;
  return request->operation() == MembershipRequest::PREPARE_RECOVERY ||
         request->operation() == MembershipRequest::RECOVER ||
         request->operation() == MembershipRequest::CONFIRM_LIST;
}

void MembershipService::handle_request(const std::string& client_name, std::string_view encoded,
                                       const Responder& respond) {
  std::optional<MembershipRequest> request = parse_request(encoded);
  if (!request)
    return respond(make_error(ErrorCode::invalid_argument, "the membership request is malformed"));
  const Result<void> started = start_request({client_name, std::move(*request), respond});
  if (!started) respond(tl::make_unexpected(started.error()));
}

Result<void> MembershipService::start_request(PendingRequest pending) {
  const auto is_change = [](const PendingRequest& each) {
    return each.request.operation() != MembershipRequest::LIST;
  };
  if (is_change(pending) && config::get_role(pending.client_name) != "admin") {
    return make_error(ErrorCode::permission_denied,
                      "changing or recovering the monitors needs an admin.* certificate");
  }
  SEQLINK_RETURN_IF_ERROR(validate_request(pending.request));
  if (pending.request.operation() == MembershipRequest::PREPARE_RECOVERY) return prepare_recovery(pending);
  if (pending.request.operation() == MembershipRequest::RECOVER) return force_recovery(pending);
  if (pending.request.operation() == MembershipRequest::CONFIRM_LIST) {
    replica_.confirm_member_list();
    pending.respond(std::string());
    return {};
  }
  if (is_change(pending) ? std::ranges::any_of(pending_, is_change) : pending_.size() >= kMaxPendingLists) {
    return make_error(ErrorCode::would_block, "earlier membership requests are pending");
  }
  const Result<consensus::Position> barrier = replica_.propose_entry({});
  SEQLINK_RETURN_IF_ERROR(barrier);
  pending.barrier_index = barrier->index;
  pending_.push_back(std::move(pending));
  return {};
}

std::set<MonitorId> MembershipService::register_reachable_monitors(const MembershipRequest& request) {
  std::set<MonitorId> ids{own_id_};
  for (const std::string& name : request.reachable_names()) {
    if (const std::optional<MonitorId> id = directory_.register_peer(name)) ids.insert(*id);
  }
  return ids;
}

Result<void> MembershipService::prepare_recovery(const PendingRequest& pending) {
  if (const std::string conflict = directory_.describe_log_conflict(); !conflict.empty())
    return make_error(ErrorCode::invalid_argument,
                      conflict + "; stop the monitors of one log before a recovery");
  // A recovery would store the list.
  if (const std::string conflict = directory_.describe_peer_conflict();
      !conflict.empty() && directory_.has_unconfirmed_list())
    return make_error(ErrorCode::invalid_argument,
                      conflict + "; correct the [[monitors]] tables before a recovery");
  const consensus::RecoveryOutlook outlook =
      replica_.get_recovery_outlook(register_reachable_monitors(pending.request));
  if (outlook.omitted_source) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("{} has the most recent log, and answers {} but not this command; make it reachable, "
                    "or stop it to give up its writes",
                    directory_.get_name(*outlook.omitted_source), directory_.get_name(own_id_)));
  }
  client::proto::RecoveryOutlook reply;
  reply.set_incarnation(environment_.get_incarnation().value);
  reply.set_clock_us(read_clock_us(environment_));
  reply.set_highest_term(outlook.highest_term.value);
  reply.set_wall_time_us(environment_.get_wall_time().time_since_epoch().count());
  reply.set_needs_only_list_confirmation(outlook.needs_only_list_confirmation);
  pending.respond(reply.SerializeAsString());
  return {};
}

Result<void> MembershipService::force_recovery(const PendingRequest& pending) {
  Result<consensus::RecoveryCommand> command = decode_recovery_scope(pending.request, environment_);
  SEQLINK_RETURN_IF_ERROR(command);
  command->monitors = register_reachable_monitors(pending.request);
  SEQLINK_RETURN_IF_ERROR(replica_.force_recovery(*command));
  environment_.write_log(LogLevel::warning, fmt::format("{} forces a recovery from the most recent log of {}",
                                                        pending.client_name,
                                                        fmt::join(pending.request.reachable_names(), ", ")));
  pending.respond(std::string());
  return {};
}

std::set<MonitorId> MembershipService::list_following(consensus::LogIndex barrier_index) const {
  std::set<MonitorId> ids{own_id_};
  for (const consensus::FollowerStatus& follower : replica_.get_followers(environment_.get_time())) {
    if (follower.match_index >= barrier_index) ids.insert(follower.id);
  }
  return ids;
}

Result<void> MembershipService::check_expected_version(const PendingRequest& pending) const {
  const std::uint64_t version = replica_.get_membership().index.value;
  if (!pending.request.has_expected_version() || pending.request.expected_version() == version) return {};
  return make_error(ErrorCode::not_found, fmt::format("the member list has version {}, expected {}", version,
                                                      pending.request.expected_version()));
}

Result<Membership> MembershipService::plan_addition(const PendingRequest& pending) const {
  const std::string& name = pending.request.name();
  const std::string address = to_string(parse_host_port(pending.request.address()).value());
  Membership membership = replica_.get_membership();
  // Adding a learner again corrects its address.
  std::erase_if(membership.members,
                [&](const auto& item) { return item.second.name == name && !item.second.is_voter; });
  for (const auto& [id, member] : membership.members) {
    const std::string& member_address = directory_.get_address(member.name);
    if (member.name == name && (member.address == address || member_address == address)) return membership;
    if (id == consensus::get_monitor_id(name) || member_address == address) {
      return make_error(ErrorCode::invalid_argument, fmt::format("cannot add {} at {}: {} is a member at {}",
                                                                 name, address, member.name, member_address));
    }
  }
  if (membership.members.size() == consensus::kMaxMonitors) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("cannot add {}: a cluster has at most {} monitors", name, consensus::kMaxMonitors));
  }
  membership.members[consensus::get_monitor_id(name)] = {name, address, /*is_voter=*/false};
  return membership;
}

Result<void> MembershipService::check_remaining_stores(const std::string& name, const Membership& remaining,
                                                       const std::set<MonitorId>& following) const {
  const auto is_intact_voter = [this](const auto& item) {
    const auto& [id, member] = item;
    return member.is_voter &&
           !(id == own_id_ ? disk_repair_.is_store_damaged() : disk_repair_.is_peer_damaged(id));
  };
  const MonitorId id = consensus::get_monitor_id(name);
  if (remaining.count_voters() == 0 || std::ranges::any_of(remaining.members, is_intact_voter) ||
      !replica_.get_membership().has_voter(id) || !following.contains(id))
    return {};
  return make_error(
      ErrorCode::would_block,
      fmt::format("no voter besides {} has an intact store, so it may have the last copy of a record; "
                  "repeat its removal after a repair",
                  name));
}

Result<Membership> MembershipService::plan_removal(const PendingRequest& pending) {
  const std::string& name = pending.request.name();
  Membership membership = replica_.get_membership();
  std::erase_if(membership.members, [&](const auto& item) { return item.second.name == name; });
  std::set<MonitorId> following = list_following(pending.barrier_index);
  SEQLINK_RETURN_IF_ERROR(check_remaining_stores(name, membership, following));
  std::erase_if(following, [&](MonitorId id) { return !membership.has_voter(id); });
  if (following.size() < membership.get_majority()) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("removing {} would lose the quorum: {} of the remaining {} voters follow the leader, and "
                    "{} are needed",
                    name, following.size(), membership.count_voters(), membership.get_majority()));
  }
  if (membership.members.contains(own_id_)) return membership;
  SEQLINK_RETURN_IF_ERROR(check_expected_version(pending));
  // A damaged successor would hand the leadership back.
  const auto successor =
      std::ranges::find_if_not(following, [this](MonitorId id) { return disk_repair_.is_peer_damaged(id); });
  if (successor == following.end() && !disk_repair_.is_store_damaged()) {
    return make_error(
        ErrorCode::would_block,
        fmt::format("no follower of {} has an intact store; repeat its removal after a repair", name));
  }
  replica_.resign_leadership(successor != following.end() ? *successor : *following.begin());
  return make_error(ErrorCode::unavailable, "the leader has resigned, so that its successor removes it");
}

Result<bool> MembershipService::advance_request(PendingRequest& pending, consensus::LogIndex applied_index) {
  if (pending.change_index) return applied_index >= *pending.change_index;
  if (applied_index < pending.barrier_index) return false;
  const TimePoint now = environment_.get_time();
  if (!pending.barrier_deadline) pending.barrier_deadline = now + kBarrierTimeout;
  const auto is_awaited = [&](const consensus::FollowerStatus& follower) {
    // A learner counts as active from its addition, also if it does not run yet.
    const bool has_started =
        follower.match_index.value > 0 || replica_.get_membership().has_voter(follower.id);
    return follower.is_active && has_started && follower.match_index < pending.barrier_index;
  };
  if (now < *pending.barrier_deadline && std::ranges::any_of(replica_.get_followers(now), is_awaited))
    return false;
  if (pending.request.operation() == MembershipRequest::LIST) return true;

  const bool is_addition = pending.request.operation() == MembershipRequest::ADD;
  Result<Membership> membership = is_addition ? plan_addition(pending) : plan_removal(pending);
  SEQLINK_RETURN_IF_ERROR(membership);
  consensus::LogIndex change_index = replica_.get_membership().index;
  // After a retry, the list may have the change already.
  if (*membership != replica_.get_membership()) {
    SEQLINK_RETURN_IF_ERROR(check_expected_version(pending));
    // The last periodic verification can be an hour old, and this store becomes the only copy.
    if (membership->count_voters() == 1 && replica_.get_membership().count_voters() > 1 &&
        !disk_repair_.verify_for_removal(change_index)) {
      if (now < *pending.barrier_deadline) return false;
      return make_error(
          ErrorCode::would_block,
          fmt::format("{} is verifying its disk before it becomes the only voter; repeat the removal",
                      directory_.get_name(own_id_)));
    }
    membership->change = {pending.request.name(), pending.client_name};
    const Result<consensus::Position> position = replica_.propose_membership(*membership);
    SEQLINK_RETURN_IF_ERROR(position);
    change_index = position->index;
    environment_.write_log(LogLevel::info,
                           fmt::format("{} {} {}", pending.client_name, is_addition ? "adds" : "removes",
                                       pending.request.name()));
  }
  pending.change_index = change_index;
  return false;
}

void MembershipService::advance_requests(consensus::LogIndex applied_index) {
  if (!pending_.empty()) directory_.publish_changes();
  for (auto pending = pending_.begin();
       pending != pending_.end() && replica_.get_status().role == consensus::Role::leader;) {
    const Result<bool> has_succeeded = advance_request(*pending, applied_index);
    if (has_succeeded && !*has_succeeded) {
      ++pending;
      continue;
    }
    pending->respond(has_succeeded.map([&](bool) { return encode_reply(pending->barrier_index); }));
    pending = pending_.erase(pending);
  }
}

std::string MembershipService::encode_reply(consensus::LogIndex barrier_index) const {
  const Membership& membership = replica_.get_committed_membership();
  const std::set<MonitorId> following = list_following(barrier_index);
  client::proto::MembershipReply reply;
  reply.set_leader_name(directory_.get_name(own_id_));
  reply.set_version(membership.index.value);
  for (const auto& [id, member] : membership.members) {
    client::proto::MembershipReply::Member& item = *reply.add_members();
    item.set_name(member.name);
    item.set_address(directory_.get_address(member.name));
    item.set_is_voter(member.is_voter);
    item.set_address_error(address_verifier_.get_error(member));
    item.set_is_following(following.contains(id));
  }
  return reply.SerializeAsString();
}

void MembershipService::fail_pending_requests() {
  for (const PendingRequest& pending : std::exchange(pending_, {})) {
    pending.respond(make_error(pending.change_index ? ErrorCode::outcome_unknown : ErrorCode::unavailable,
                               "the monitor stopped leading"));
  }
}

}  // namespace seqlink::monitor
