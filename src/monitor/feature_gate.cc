#include "monitor/feature_gate.h"

#include <fmt/core.h>

#include "monitor/state/state_machine.h"

namespace seqlink::monitor {

Result<void> FeatureGate::load_state(const Snapshot& snapshot) {
  return read_feature_version(snapshot).map([this](FeatureVersion version) { enabled_version_ = version; });
}

void FeatureGate::handle_committed_entry(const consensus::Entry& entry) {
  if (const auto body = match_command(entry, CommandKind::enable_features))
    enabled_version_ = std::max(enabled_version_, decode_feature_version(*body));
}

Result<void> FeatureGate::admit_peer(const std::string& name, FeatureVersion supported_version) {
  peer_versions_[name] = supported_version;
  if (supported_version >= enabled_version_) return {};
  return make_error(ErrorCode::protocol_error,
                    fmt::format("the cluster has feature version {}, and it supports only {}; upgrade it",
                                enabled_version_.value, supported_version.value));
}

void FeatureGate::propose_if_supported(consensus::Replica& replica, consensus::Term applied_term) {
  // Until an entry of the current term is applied, the log may hold a predecessor's proposal.
  if (enabled_version_ >= kLatestFeatureVersion || replica.get_status().term != applied_term) return;
  FeatureVersion version = kLatestFeatureVersion;
  for (const std::string& name : replica.get_membership().list_names())
    version = std::min(version, get_peer_version(name));
  if (version <= enabled_version_ || (proposal_term_ == applied_term && version <= proposed_version_)) return;
  if (!replica.propose_entry(encode_command(CommandKind::enable_features, encode_feature_version(version))))
    return;
  proposal_term_ = applied_term;
  proposed_version_ = version;
}

FeatureVersion FeatureGate::get_peer_version(const std::string& name) const {
  const auto peer = peer_versions_.find(name);
  return peer != peer_versions_.end() ? peer->second : FeatureVersion{};
}

std::vector<std::string> FeatureGate::list_members_below(const consensus::Membership& membership,
                                                         FeatureVersion version) const {
  std::vector<std::string> names = membership.list_names();
  std::erase_if(names, [&](const std::string& name) { return get_peer_version(name) >= version; });
  return names;
}

}  // namespace seqlink::monitor
