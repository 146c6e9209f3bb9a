// The member list, which changes by one voter at a time through entries of the log. Stateless.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "consensus/history.h"

namespace seqlink::consensus {

// The first byte of a log entry that holds a member list. No other entry may start with it.
inline constexpr char kMembershipTag = 'M';

// N for "monitor.N", and a hash for any other name. Two members never share an ID.
[[nodiscard]] MonitorId get_monitor_id(std::string_view name);

struct Member {
  std::string name;
  std::string address;   // HOST:PORT. The core does not interpret it.
  bool is_voter = true;  // A learner receives the log, and counts toward no quorum.

  friend bool operator==(const Member&, const Member&) = default;
};

// Why a list was appended, for the event log. Release 0.5.0 neither writes nor relays it.
struct ListChange {
  std::string member_name;     // The monitor that was added, removed or promoted. Empty for any other list.
  std::string requester_name;  // Empty for a promotion.
};

struct Membership {
  LogIndex index;  // Of its entry. 0 for the list with which the cluster was formed.
  std::map<MonitorId, Member> members;
  Forks forks;  // Those up to its entry.
  ListChange change;

  void add_fork(const Fork& fork);
  [[nodiscard]] bool has_voter(MonitorId id) const;
  [[nodiscard]] std::size_t count_voters() const;
  [[nodiscard]] std::size_t get_majority() const { return count_voters() / 2 + 1; }
  // Whether `predicate` holds for the IDs of a majority of the voters.
  template <typename Predicate>
  [[nodiscard]] bool has_majority(Predicate predicate) const {
    std::size_t count = 0;
    for (const auto& [id, member] : members) count += member.is_voter && predicate(id) ? 1 : 0;
    return count >= get_majority();
  }
  [[nodiscard]] std::vector<std::string> list_names() const;
  // A hash of the members' IDs. 0 only for an empty list.
  [[nodiscard]] std::uint64_t compute_fingerprint() const;

  friend bool operator==(const Membership& left, const Membership& right) {
    return left.index == right.index && left.members == right.members && left.forks == right.forks;
  }
};

// A list of voters with index 0. `addresses` maps each name to its HOST:PORT.
[[nodiscard]] Membership make_initial_membership(const std::map<std::string, std::string>& addresses);

// The result starts with kMembershipTag.
[[nodiscard]] std::string encode_membership(const Membership& membership);
// Returns nothing if `encoded` is malformed.
[[nodiscard]] std::optional<Membership> decode_membership(std::string_view encoded);

[[nodiscard]] inline bool is_membership_entry(const Entry& entry) {
  return entry.data.get_text().starts_with(kMembershipTag);
}
// False for a membership entry that is malformed, has no voter, or names another index than its own.
[[nodiscard]] bool is_valid_entry(const Entry& entry);

}  // namespace seqlink::consensus
