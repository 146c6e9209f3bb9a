// The names and addresses of the monitors that a node knows of, and the member lists that they report.
// Owned by the node's thread.
//
// The replica's list decides who is a member. The configuration file only supplies addresses, which take
// precedence over stored ones until `seqlink monitor add` commits a newer one.
//
// Both can be outdated: `seqlink cluster set-address` stores nothing, and a file may not have been copied. So
// clients get the address that each voter reports for itself, and are told which members are silent.
#pragma once

#include <set>

#include "consensus/replica.h"
#include "monitor/environment.h"
#include "monitor/monitor.pb.h"

namespace seqlink::monitor {

class MemberDirectory {
 public:
  using Addresses = std::map<std::string, std::string>;  // Name to HOST:PORT.

  MemberDirectory(std::string own_name, const Addresses& configured, const consensus::Replica& replica,
                  Environment& environment);

  // Returns nothing for this monitor's name, and for one whose ID another known name has.
  [[nodiscard]] std::optional<consensus::MonitorId> register_peer(const std::string& name);
  // Precondition: `id` comes from the replica or from register_peer.
  [[nodiscard]] const std::string& get_name(consensus::MonitorId id) const;
  // Precondition: `name` was in a list of the replica at the last publish_changes.
  [[nodiscard]] const std::string& get_address(const std::string& name) const;
  // Whether `name` is in the latest list, and has not reported a separately formed cluster.
  [[nodiscard]] bool is_member(const std::string& name) const;
  // The other members, and the monitors that may have to learn that they are none.
  [[nodiscard]] std::set<std::string> list_contacts() const;
  [[nodiscard]] std::vector<std::string> list_configured_names() const { return configured_.list_names(); }

  // Closes the sessions of the known monitors that are no contacts.
  void close_unused_sessions();
  void set_configured_addresses(const Addresses& configured);
  // Adds the names and addresses that are not known yet.
  void add_contacts(const consensus::Membership& membership);
  // Passes changes of the replica's lists to the environment. Call before the replica's messages are sent.
  void publish_changes();

  void describe_lists(proto::PeerProbe& probe) const;
  void record_peer_lists(const std::string& name, const proto::PeerProbe& probe);

  // Each of these is empty, or names the lists that disagree.
  [[nodiscard]] std::string describe_exclusion() const;  // The most recent known list lacks this monitor.
  [[nodiscard]] std::string describe_peer_conflict() const;
  // True for a used disk of release 0.1.0, until it has stored its configured list.
  [[nodiscard]] bool has_unconfirmed_list() const { return has_entries() && !is_stored(); }
  [[nodiscard]] std::string describe_log_conflict() const;  // Peers have committed another log ID.
  [[nodiscard]] std::string describe_configuration_mismatch() const;
  // This monitor's cluster omits a peer that counts it as a voter of a separately formed one, or a majority
  // of its voters has another log, or it leads as the only voter of a list that a peer has seen replaced.
  [[nodiscard]] std::string describe_second_cluster() const;
  // The list of a disk that has never run omits a majority of the configured one.
  [[nodiscard]] std::string describe_wrong_initialization() const;

 private:
  struct PeerLists {
    bool is_stored = false;
    bool has_entries = false;
    consensus::Membership initial;
    consensus::Membership committed;
    TimePoint time;
    consensus::LogIdentity log_identity;
    std::string address;
  };

  [[nodiscard]] bool is_stored() const { return !replica_.get_metadata().initial_membership.members.empty(); }
  [[nodiscard]] const consensus::Membership& get_initial_membership() const;
  [[nodiscard]] bool has_entries() const;
  // Returns whether reported_addresses_ or heard_names_ has changed.
  [[nodiscard]] bool update_reported_addresses();
  [[nodiscard]] bool is_recent(const PeerLists& peer) const;
  [[nodiscard]] bool is_conflicting(const PeerLists& peer) const;
  [[nodiscard]] bool has_other_log(const std::string& name) const;

  const std::string own_name_;
  const consensus::MonitorId own_id_ = consensus::get_monitor_id(own_name_);
  const consensus::Replica& replica_;
  Environment& environment_;
  consensus::Membership configured_;
  std::map<consensus::MonitorId, std::string> names_;
  Addresses addresses_;                // Those that this monitor dials.
  Addresses reported_addresses_;       // Of the other voters that have sent a recent probe.
  std::set<std::string> heard_names_;  // The other members with a recent probe.
  TimePoint next_address_update_time_;
  std::map<std::string, PeerLists> peer_lists_;
  consensus::Membership known_latest_;  // At the last publish_changes.
  std::optional<consensus::Membership> published_;
  std::optional<std::uint64_t> published_log_id_;
};

}  // namespace seqlink::monitor
