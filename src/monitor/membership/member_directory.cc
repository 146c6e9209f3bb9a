#include "monitor/membership/member_directory.h"

#include <fmt/format.h>

#include "common/address.h"
#include "monitor/membership/list_version.h"

namespace seqlink::monitor {
namespace {

using consensus::Membership;

constexpr auto kPeerListLifetime = std::chrono::seconds(5);
constexpr auto kAddressUpdateInterval = std::chrono::milliseconds(100);

std::string format_names(const Membership& membership) {
  return fmt::format("[{}]", fmt::join(membership.list_names(), ", "));
}

}  // namespace

MemberDirectory::MemberDirectory(std::string own_name, const Addresses& configured,
                                 const consensus::Replica& replica, Environment& environment)
    : own_name_(std::move(own_name)), replica_(replica), environment_(environment) {
  names_[own_id_] = own_name_;
  set_configured_addresses(configured);
}

std::optional<consensus::MonitorId> MemberDirectory::register_peer(const std::string& name) {
  const auto known = names_.try_emplace(consensus::get_monitor_id(name), name).first;
  return known->second == name && name != own_name_ ? std::optional(known->first) : std::nullopt;
}

const std::string& MemberDirectory::get_name(consensus::MonitorId id) const {
  const auto known = names_.find(id);
  return known != names_.end() ? known->second : replica_.get_membership().members.at(id).name;
}

const std::string& MemberDirectory::get_address(const std::string& name) const {
  const auto reported = reported_addresses_.find(name);
  return reported != reported_addresses_.end() ? reported->second : addresses_.at(name);
}

bool MemberDirectory::update_reported_addresses() {
  if (environment_.get_time() < next_address_update_time_) return false;
  next_address_update_time_ = environment_.get_time() + kAddressUpdateInterval;
  Addresses reported;
  std::set<std::string> heard_names;
  for (const auto& [name, peer] : peer_lists_) {
    if (!is_recent(peer) || !is_member(name) || peer.address.empty()) continue;
    heard_names.insert(name);
    // A learner's address is the one of `seqlink monitor add`, which the leader has yet to verify.
    if (!replica_.get_committed_membership().has_voter(consensus::get_monitor_id(name))) continue;
    reported[name] = peer.address;
    if (!addresses_.contains(name) || peer.address == addresses_.at(name) ||
        peer.address == get_address(name))
      continue;
    environment_.write_log(
        LogLevel::warning,
        fmt::format("{} has the address {}, and this monitor dials {}; correct its [[monitors]] table", name,
                    peer.address, addresses_.at(name)));
  }
  const bool has_other_names = std::exchange(heard_names_, heard_names) != heard_names;
  return std::exchange(reported_addresses_, reported) != reported || has_other_names;
}

bool MemberDirectory::is_member(const std::string& name) const {
  const auto& members = replica_.get_membership().members;
  const auto member = members.find(consensus::get_monitor_id(name));
  if (member == members.end() || member->second.name != name) return false;
  const auto peer = peer_lists_.find(name);
  return peer == peer_lists_.end() || (!is_conflicting(peer->second) && !has_other_log(name));
}

std::set<std::string> MemberDirectory::list_contacts() const {
  std::set<std::string> names;
  for (const auto& [id, member] : replica_.get_membership().members) names.insert(member.name);
  for (const auto& [name, peer] : peer_lists_) {
    if (is_recent(peer) && peer.committed.members.contains(own_id_)) names.insert(name);
  }
  names.erase(own_name_);
  return names;
}

void MemberDirectory::close_unused_sessions() {
  const std::set<std::string> contacts = list_contacts();
  for (const auto& [id, name] : names_) {
    if (!contacts.contains(name) && id != replica_.get_status().leader)
      environment_.close_monitor_session(name);
  }
}

void MemberDirectory::set_configured_addresses(const Addresses& configured) {
  Membership previous = std::exchange(configured_, consensus::make_initial_membership(configured));
  for (const auto& [id, member] : configured_.members) {
    names_.try_emplace(id, member.name);
    if (previous.members[id] != member) addresses_[member.name] = member.address;
  }
  published_.reset();
}

void MemberDirectory::add_contacts(const Membership& membership) {
  for (const auto& [id, member] : membership.members) {
    names_.try_emplace(id, member.name);
    if (addresses_.try_emplace(member.name, member.address).second && id != own_id_) {
      environment_.set_monitor_address(member.name, member.address);
    }
  }
}

void MemberDirectory::publish_changes() {
  if (known_latest_ != replica_.get_membership()) {
    known_latest_ = replica_.get_membership();
    add_contacts(known_latest_);
  }
  const Membership& committed = replica_.get_committed_membership();
  // A partial copy of the log can end at a list of monitors that are all gone, which would strand a client.
  // A list under which no leader was ever elected may be a wrong `init`, and a client would keep its origin.
  // Likewise, only a leader shows that a log is the cluster's, and not that of a disk from before an `init`.
  const consensus::ReplicaStatus status = replica_.get_status();
  const bool has_new_log_id =
      !published_log_id_ && status.leader && status.log_identity.state == consensus::LogState::committed;
  const bool has_new_address = update_reported_addresses();
  if (!is_stored() || (published_ == committed && !has_new_log_id && !has_new_address) || !has_entries())
    return;
  if (has_new_log_id) published_log_id_ = status.log_identity.id.value;
  const bool is_list_new = published_ != committed;
  add_contacts(committed);
  // The lists that a recovery copies may be older than the configuration file.
  if (published_ && status.role != consensus::Role::recovering) {
    for (const auto& [id, member] : committed.members) {
      if (published_->members[id].address == member.address || id == own_id_) continue;
      addresses_[member.name] = member.address;
      environment_.set_monitor_address(member.name, member.address);
    }
  }
  const bool is_configuration_new = !std::exchange(published_, committed);
  MemberAddresses members{.version = compute_list_version(committed) + 1,
                          .origin = get_initial_membership().compute_fingerprint(),
                          .log_id = published_log_id_};
  if (!committed.forks.empty())
    members.history_version =
        members.version - (committed.index.value - committed.forks.back().parent.index.value - 1);
  for (const auto& [id, member] : committed.members) {
    members.addresses[member.name] = get_address(member.name);
    if (id != own_id_ && !heard_names_.contains(member.name))
      members.unconfirmed_names.push_back(member.name);
  }
  if (committed.members.contains(own_id_)) environment_.announce_members(members);
  if (!is_list_new) return;
  environment_.write_log(LogLevel::info,
                         fmt::format("member list {}: {}, of which {} vote", committed.index.value,
                                     format_names(committed), committed.count_voters()));
  if (const std::string mismatch = describe_configuration_mismatch();
      is_configuration_new && !mismatch.empty()) {
    environment_.write_log(LogLevel::warning, mismatch);
  }
}

bool MemberDirectory::has_entries() const {
  return replica_.get_metadata().is_initialized &&
         replica_.get_status().last_position != consensus::Position{};
}

const Membership& MemberDirectory::get_initial_membership() const {
  return is_stored() ? replica_.get_metadata().initial_membership : replica_.get_membership();
}

void MemberDirectory::describe_lists(proto::PeerProbe& probe) const {
  probe.set_is_membership_stored(is_stored());
  probe.set_has_entries(has_entries());
  probe.set_address(addresses_.at(own_name_));
  const consensus::ReplicaStatus status = replica_.get_status();
  probe.set_log_id(status.log_identity.id.value);
  probe.set_is_log_id_undecided(!status.log_identity.is_committed());
  probe.set_last_index(status.last_position.index.value);
  probe.set_initial_membership(encode_membership(get_initial_membership()));
  probe.set_committed_membership(encode_membership(replica_.get_committed_membership()));
}

void MemberDirectory::record_peer_lists(const std::string& name, const proto::PeerProbe& probe) {
  auto initial = consensus::decode_membership(probe.initial_membership());
  auto committed = consensus::decode_membership(probe.committed_membership());
  if (!initial || !committed) return;
  peer_lists_[name] = {probe.is_membership_stored(),
                       probe.has_entries(),
                       std::move(*initial),
                       std::move(*committed),
                       environment_.get_time(),
                       probe.is_log_id_undecided()
                           ? consensus::LogIdentity{}
                           : consensus::LogIdentity{consensus::LogState::committed, {probe.log_id()}},
                       parse_host_port(probe.address()) ? probe.address() : ""};
}

bool MemberDirectory::is_recent(const PeerLists& peer) const {
  return environment_.get_time() - peer.time < kPeerListLifetime;
}

// A configured list yields to a stored one, so only two of the same kind can conflict.
bool MemberDirectory::is_conflicting(const PeerLists& peer) const {
  const auto has_same_id = [](const auto& left, const auto& right) { return left.first == right.first; };
  return is_recent(peer) && peer.is_stored == is_stored() &&
         !std::ranges::equal(peer.initial.members, get_initial_membership().members, has_same_id);
}

bool MemberDirectory::has_other_log(const std::string& name) const {
  const auto peer = peer_lists_.find(name);
  return peer != peer_lists_.end() && is_recent(peer->second) && !is_conflicting(peer->second) &&
         peer->second.log_identity.conflicts_with(replica_.get_status().log_identity);
}

std::string MemberDirectory::describe_log_conflict() const {
  std::vector<std::string> peers;
  for (const auto& [name, peer] : peer_lists_) {
    if (has_other_log(name)) peers.push_back(fmt::format("{} has {:016x}", name, peer.log_identity.id.value));
  }
  if (peers.empty()) return "";
  return fmt::format(
      "the disks come from separate `init` or `restore` runs: {} has log ID {:016x}, but {} "
      "(if the cluster has never served, run that command again for one monitor only)",
      own_name_, replica_.get_status().log_identity.id.value, fmt::join(peers, ", "));
}

std::string MemberDirectory::describe_exclusion() const {
  const Membership* latest = is_stored() ? &replica_.get_membership() : nullptr;
  for (const auto& [name, peer] : peer_lists_) {
    if (!peer.is_stored || !is_recent(peer) || is_conflicting(peer) || has_other_log(name)) continue;
    if (latest == nullptr || compute_list_version(peer.committed) > compute_list_version(*latest))
      latest = &peer.committed;
  }
  if (latest == nullptr || latest->members.contains(own_id_)) return "";
  return fmt::format(
      "{} is not in the member list {}; its configuration file lists {}. Stop it, or run `seqlink monitor "
      "add`",
      own_name_, format_names(*latest), format_names(configured_));
}

std::string MemberDirectory::describe_peer_conflict() const {
  for (const auto& [name, peer] : peer_lists_) {
    if (is_recent(peer) && peer.has_entries && !peer.is_stored &&
        !get_initial_membership().members.contains(consensus::get_monitor_id(name))) {
      return fmt::format(
          "the member list {} omits {}, whose disk may hold confirmed writes and whose configured list is {}",
          format_names(get_initial_membership()), name, format_names(peer.initial));
    }
    if (!is_conflicting(peer)) continue;
    return fmt::format("refusing {}: its {} member list is {}, and that of {} is {}", name,
                       is_stored() ? "initial" : "configured", format_names(peer.initial), own_name_,
                       format_names(get_initial_membership()));
  }
  return describe_log_conflict();
}

std::string MemberDirectory::describe_second_cluster() const {
  // This monitor can never have a quorum, and the others can.
  const Membership& membership = replica_.get_membership();
  if (membership.has_majority(
          [&](consensus::MonitorId id) { return has_other_log(membership.members.at(id).name); }))
    return describe_log_conflict();
  // Only this monitor can have committed the next list, so its disk is an earlier copy. It needs no majority,
  // and so would lead permanently.
  // A promotion that it has only proposed does not count, once its commit index is current.
  const consensus::ReplicaStatus status = replica_.get_status();
  const Membership& decided = status.has_committed_in_term && membership.count_voters() > 1
                                  ? replica_.get_committed_membership()
                                  : membership;
  if (status.role == consensus::Role::leader && decided.count_voters() == 1) {
    for (const auto& [name, peer] : peer_lists_) {
      if (!peer.has_entries || !peer.is_stored || !is_recent(peer) || is_conflicting(peer) ||
          has_other_log(name) || compute_list_version(peer.committed) <= compute_list_version(decided))
        continue;
      return fmt::format(
          "this disk is an earlier copy, on which {} is the only voter: {} has the later member list {}",
          own_name_, name, format_names(peer.committed));
    }
  }
  // The other cluster's monitors ignore this one, so only the side with the shorter list stops.
  for (const auto& [name, peer] : peer_lists_) {
    if (!peer.is_stored || !peer.has_entries || !is_conflicting(peer) || !peer.committed.has_voter(own_id_) ||
        replica_.get_membership().members.contains(consensus::get_monitor_id(name))) {
      continue;
    }
    return fmt::format(
        "this disk forms a separate cluster {}, but {} reports that {} votes in the cluster {}",
        format_names(replica_.get_membership()), name, own_name_, format_names(peer.committed));
  }
  return "";
}

std::string MemberDirectory::describe_wrong_initialization() const {
  const Membership& initial = get_initial_membership();
  const auto is_listed = [&](const auto& item) { return initial.members.contains(item.first); };
  // The log that a repair creates has no write either, but it abstains or is not initialized.
  const consensus::LogMetadata& metadata = replica_.get_metadata();
  const bool is_first_start = metadata.write_id == 0 && metadata.is_initialized && !metadata.is_abstaining;
  if (!is_first_start ||
      2 * std::ranges::count_if(configured_.members, is_listed) >= std::ssize(configured_.members))
    return "";
  return fmt::format(
      "this disk was initialized for a separate cluster {}, which omits most of the configured monitors {}",
      format_names(initial), format_names(configured_));
}

std::string MemberDirectory::describe_configuration_mismatch() const {
  const Membership& committed = replica_.get_committed_membership();
  if (!is_stored() || committed.list_names() == configured_.list_names()) return "";
  return fmt::format("refusing the configured member list {}: the stored list is {}",
                     format_names(configured_), format_names(committed));
}

}  // namespace seqlink::monitor
