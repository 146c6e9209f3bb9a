// The revoked keys that a monitor's transport refuses. Owned by the node's thread.
//
// The store is not the only source, because it stays behind while its disk hangs, during a sync, and after a
// conflict of histories. Each announcement carries a digest of the sender's set, and a monitor with another
// digest requests that set. Only applied revocations enter a set, and none is ever undone, so the union is
// right in any order. Access in log order is still decided from the leader's store.
#pragma once

#include <set>

#include "client/protocol.pb.h"
#include "monitor/peer_protocol.h"

namespace seqlink::monitor {

class RevocationExchange {
 public:
  RevocationExchange(std::string cluster_id, Environment& environment)
      : cluster_id_(std::move(cluster_id)), environment_(environment) {}

  void add_policy(const std::shared_ptr<const client::proto::AccessPolicy>& policy);
  // Precondition: `peer_name` is a member of this monitor's cluster.
  void handle_digest(const std::string& peer_name, std::uint64_t digest);
  void handle_request(const std::string& peer_name);
  // Ignores the keys of a peer that was not asked.
  void handle_reply(const std::string& peer_name, const proto::RevokedKeys& reply);

  // Only grows.
  [[nodiscard]] const std::set<std::string>& get_keys() const { return keys_; }
  // 0 for an empty set.
  [[nodiscard]] std::uint64_t get_digest() const { return digest_; }

 private:
  struct PeerState {
    std::uint64_t received_digest = 0;  // Of its last reply.
    TimePoint next_request_time;
    Duration retry_delay{};
  };

  void add_key(const std::string& key_fingerprint);

  const std::string cluster_id_;
  Environment& environment_;
  std::shared_ptr<const client::proto::AccessPolicy> added_policy_;
  std::set<std::string> keys_;
  std::uint64_t digest_ = 0;
  std::map<std::string, PeerState> peers_;
};

}  // namespace seqlink::monitor
