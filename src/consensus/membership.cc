#include "consensus/membership.h"

#include <algorithm>
#include <charconv>

#include "consensus/consensus.pb.h"

namespace seqlink::consensus {
namespace {

constexpr MonitorId kFirstHashedId = MonitorId{1} << 31;

// FNV-1a. IDs and fingerprints are stored, so the function must never change.
std::uint64_t hash_text(std::string_view text) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const char byte : text) hash = (hash ^ static_cast<unsigned char>(byte)) * 0x100000001b3;
  return hash;
}

}  // namespace

MonitorId get_monitor_id(std::string_view name) {
  constexpr std::string_view kPrefix = "monitor.";
  if (name.starts_with(kPrefix)) {
    const std::string_view digits = name.substr(kPrefix.size());
    MonitorId number = 0;
    std::from_chars(digits.data(), digits.data() + digits.size(), number);
    if (number < kFirstHashedId && digits == std::to_string(number)) return number;
  }
  return kFirstHashedId + static_cast<MonitorId>(hash_text(name) % (kAbstained - kFirstHashedId));
}

void Membership::add_fork(const Fork& fork) {
  if (forks.size() == kMaxForkCount) forks.erase(forks.begin());
  forks.push_back(fork);
}

bool Membership::has_voter(MonitorId id) const {
  const auto found = members.find(id);
  return found != members.end() && found->second.is_voter;
}

std::size_t Membership::count_voters() const {
  return std::ranges::count_if(members, [](const auto& item) { return item.second.is_voter; });
}

std::vector<std::string> Membership::list_names() const {
  std::vector<std::string> names;
  names.reserve(members.size());
  for (const auto& [id, member] : members) names.push_back(member.name);
  return names;
}

std::uint64_t Membership::compute_fingerprint() const {
  std::string ids;
  for (const auto& [id, member] : members) ids += std::to_string(id) + ',';
  return members.empty() ? 0 : hash_text(ids) | 1;
}

Membership make_initial_membership(const std::map<std::string, std::string>& addresses) {
  Membership membership;
  for (const auto& [name, address] : addresses) membership.members[get_monitor_id(name)] = {name, address};
  return membership;
}

std::string encode_membership(const Membership& membership) {
  proto::Membership record;
  record.set_index(membership.index.value);
  for (const auto& [id, member] : membership.members) {
    proto::Member& item = *record.add_members();
    item.set_name(member.name);
    item.set_address(member.address);
    item.set_is_voter(member.is_voter);
  }
  for (const Fork& fork : membership.forks) {
    proto::Fork& item = *record.add_forks();
    item.set_parent_term(fork.parent.term.value);
    item.set_parent_index(fork.parent.index.value);
    item.set_term(fork.term.value);
    item.set_settled_index(fork.settled_index.value);
    item.set_undecided_count(fork.undecided_count);
    item.set_id(fork.id.value);
  }
  record.set_changed_member_name(membership.change.member_name);
  record.set_requester_name(membership.change.requester_name);
  return kMembershipTag + record.SerializeAsString();
}

std::optional<Membership> decode_membership(std::string_view encoded) {
  proto::Membership record;
  if (!encoded.starts_with(kMembershipTag) ||
      !record.ParseFromArray(encoded.data() + 1, static_cast<int>(encoded.size() - 1)) ||
      record.members_size() > static_cast<int>(kMaxMonitors) ||
      record.forks_size() > static_cast<int>(kMaxForkCount)) {
    return std::nullopt;
  }
  Membership membership{.index = {record.index()},
                        .change = {record.changed_member_name(), record.requester_name()}};
  for (const proto::Member& item : record.members()) {
    const Member member{item.name(), item.address(), item.is_voter()};
    if (!membership.members.emplace(get_monitor_id(member.name), member).second) return std::nullopt;
  }
  for (const proto::Fork& item : record.forks()) {
    if (item.settled_index() > item.parent_index() || item.undecided_count() > item.settled_index())
      return std::nullopt;
    membership.forks.push_back({{{item.parent_term()}, {item.parent_index()}},
                                {item.term()},
                                {item.settled_index()},
                                item.undecided_count(),
                                {item.id()}});
  }
  if (!std::ranges::is_sorted(membership.forks, {}, &Fork::term)) return std::nullopt;
  return membership;
}

bool is_valid_entry(const Entry& entry) {
  if (!is_membership_entry(entry)) return true;
  const std::optional<Membership> membership = decode_membership(entry.data.get_text());
  return membership && membership->index == entry.index && membership->count_voters() > 0;
}

}  // namespace seqlink::consensus
