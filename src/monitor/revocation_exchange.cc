#include "monitor/revocation_exchange.h"

#include <algorithm>

#include "monitor/storage/digest.h"

namespace seqlink::monitor {
namespace {

// A reply can have 1 MiB, so on a slow link the retries must not outpace it.
constexpr Duration kMinRetryDelay = std::chrono::milliseconds(500);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(30);

}  // namespace

void RevocationExchange::add_key(const std::string& key_fingerprint) {
  if (keys_.insert(key_fingerprint).second) digest_ += compute_checksum(key_fingerprint);
}

void RevocationExchange::add_policy(const std::shared_ptr<const client::proto::AccessPolicy>& policy) {
  if (policy == added_policy_) return;
  added_policy_ = policy;
  for (const client::proto::Revocation& revocation : policy->revocations())
    add_key(revocation.key_fingerprint());
}

void RevocationExchange::handle_digest(const std::string& peer_name, std::uint64_t digest) {
  if (digest == 0 || digest == digest_) return;
  PeerState& peer = peers_[peer_name];
  if (digest == peer.received_digest || environment_.get_time() < peer.next_request_time) return;
  peer.retry_delay = std::clamp(2 * peer.retry_delay, kMinRetryDelay, kMaxRetryDelay);
  peer.next_request_time = environment_.get_time() + peer.retry_delay;
  environment_.send_to_monitor(
      peer_name, make_peer_message(cluster_id_, PeerMessageKind::revoked_keys_request, Payload{}));
}

void RevocationExchange::handle_request(const std::string& peer_name) {
  proto::RevokedKeys reply;
  reply.set_digest(digest_);
  reply.mutable_key_fingerprints()->Add(keys_.begin(), keys_.end());
  environment_.send_to_monitor(peer_name,
                               make_peer_message(cluster_id_, PeerMessageKind::revoked_keys, reply));
}

void RevocationExchange::handle_reply(const std::string& peer_name, const proto::RevokedKeys& reply) {
  const auto peer = peers_.find(peer_name);
  if (peer == peers_.end()) return;
  peer->second = {.received_digest = reply.digest()};
  for (const std::string& key_fingerprint : reply.key_fingerprints()) add_key(key_fingerprint);
}

}  // namespace seqlink::monitor
