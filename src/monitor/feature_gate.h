// Enables the highest feature version that every member supports, and then excludes the monitors that do
// not. Owned by the node's thread.
//
// What the members have reported can be outdated, so it only decides availability. Safety rests on the two
// ways in which a store can pass the enabling entry:
// 1. By the log. A monitor that lacks the version stops at that entry, which precedes every new command.
// 2. By a sync. Each message states its sender's version, and a provider raises its own before its store
//    applies the entry. So it drops the request of such a monitor.
#pragma once

#include <map>

#include "monitor/state/feature_version.h"

namespace seqlink::monitor {

class FeatureGate {
 public:
  explicit FeatureGate(const std::string& own_name) : peer_versions_{{own_name, kLatestFeatureVersion}} {}

  // Call at the start, and after a sync has replaced the store. Errors: those of read_feature_version.
  [[nodiscard]] Result<void> load_state(const Snapshot& snapshot);
  // Call before the store applies `entry`.
  void handle_committed_entry(const consensus::Entry& entry);
  // Call for each message of a peer. Errors: protocol_error, if the message must be dropped.
  [[nodiscard]] Result<void> admit_peer(const std::string& name, FeatureVersion supported_version);
  // Proposes a version at most once in each term. `applied_term` is that of the store's last entry.
  void propose_if_supported(consensus::Replica& replica, consensus::Term applied_term);

  [[nodiscard]] FeatureVersion get_enabled_version() const { return enabled_version_; }
  // The highest version that the monitor supported at its last message, or 0 if it has sent none.
  [[nodiscard]] FeatureVersion get_peer_version(const std::string& name) const;
  [[nodiscard]] std::vector<std::string> list_members_below(const consensus::Membership& membership,
                                                            FeatureVersion version) const;
  // The last term in which this process has proposed a version.
  [[nodiscard]] consensus::Term get_proposal_term() const { return proposal_term_; }

 private:
  FeatureVersion enabled_version_ = kInitialFeatureVersion;
  std::map<std::string, FeatureVersion> peer_versions_;  // Includes this monitor.
  consensus::Term proposal_term_;
  FeatureVersion proposed_version_;  // In proposal_term_.
};

}  // namespace seqlink::monitor
