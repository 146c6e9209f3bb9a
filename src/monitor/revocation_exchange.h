// The revoked keys that a monitor knows from any source. Owned by the node's thread.
//
// The store is not the only source, because it stays behind while its disk hangs, during a sync, and after a
// conflict of histories. Each announcement carries a digest of the sender's own set, which its store and its
// files have supplied, and a monitor with another digest requests that set. An administrator reports keys
// too. Access in log order is still decided from the leader's store.
//
// A forced recovery or a restore can remove a revocation from the log. The leader then commits it again from
// its own set, or from a report. The reporter, a monitor or an administrator, may itself be revoked without
// this monitor knowing it. So a report only refuses peers here. It is neither passed on nor stored, it is
// committed with the reporter's keys, and it ends with the reporter's revocation.
#pragma once

#include <set>

#include "client/protocol.pb.h"
#include "monitor/peer_protocol.h"
#include "monitor/state/access_policy.h"

namespace seqlink::monitor {

class RevocationExchange {
 public:
  RevocationExchange(std::string cluster_id, const std::set<std::string>& saved_keys,
                     Environment& environment)
      : cluster_id_(std::move(cluster_id)), environment_(environment) {
    for (const std::string& key : saved_keys) add_key(key);
    update_refused_keys();
  }

  void add_policy(const std::shared_ptr<const client::proto::AccessPolicy>& policy);
  // Precondition: `peer_name` is a member of this monitor's cluster.
  void handle_digest(const std::string& peer_name, std::uint64_t digest);
  void handle_request(const std::string& peer_name);
  // Ignores the keys of a peer that was not asked.
  void handle_reply(const std::string& peer_name, const proto::RevokedKeys& reply);
  // Precondition: `reporter` is an administrator. Errors: unavailable (it is revoked), invalid_argument.
  [[nodiscard]] Result<void> add_report(const ClientKeys& reporter, const client::proto::Directory& report);
  // Like the member's reply. Errors: those of add_report.
  [[nodiscard]] Result<void> add_member_answer(const MemberAnswer& answer);

  // Errors: unavailable (is_revoked is true of one of `keys`).
  [[nodiscard]] Result<void> check_keys(const ClientKeys& keys) const;
  // Includes the reported keys.
  [[nodiscard]] bool is_revoked(const std::string& key_fingerprint) const;
  // Up to `max_count` keys that `policy` lacks, each with the keys that must be valid at its commit.
  [[nodiscard]] std::map<std::string, ClientKeys> list_missing_keys(
      const std::shared_ptr<const client::proto::AccessPolicy>& policy, std::size_t max_count);
  // For the transport: the own set, and what other monitors have reported. It can shrink.
  [[nodiscard]] const std::set<std::string>& get_keys() const { return refused_keys_; }
  // Of the own set. 0 if that is empty.
  [[nodiscard]] std::uint64_t get_digest() const { return digest_; }

 private:
  struct PeerState {
    std::uint64_t received_digest = 0;  // Of its last reply.
    TimePoint next_request_time;
    Duration retry_delay{};
  };

  using Fingerprints = google::protobuf::RepeatedPtrField<std::string>;

  [[nodiscard]] Result<void> add_reported_keys(const ClientKeys& reporter, const Fingerprints& reported_keys);
  void update_refused_keys();
  void add_key(const std::string& key_fingerprint);
  void remove_reports_of(const std::string& reporter_key);

  const std::string cluster_id_;
  Environment& environment_;
  std::shared_ptr<const client::proto::AccessPolicy> added_policy_;
  std::set<std::string> keys_;  // The own set, which only grows.
  std::set<std::string> refused_keys_;
  std::uint64_t digest_ = 0;
  std::map<std::string, PeerState> peers_;
  std::map<ClientKeys, std::set<std::string>>
      reports_;  // By reporter. No set is empty, or shares a key with keys_.
  std::set<ClientKeys> monitor_reporters_;
};

}  // namespace seqlink::monitor
