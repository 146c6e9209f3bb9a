#include "monitor/revocation_exchange.h"

#include <fmt/core.h>

#include <algorithm>

#include "client/revoked_keys_file.h"
#include "common/result.h"
#include "monitor/storage/digest.h"

namespace seqlink::monitor {
namespace {

// A reply can have 1 MiB, so on a slow link the retries must not outpace it.
constexpr Duration kMinRetryDelay = std::chrono::milliseconds(500);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(30);
constexpr std::size_t kMaxReportedKeyCount = kMaxRevocationListBytes / 64;

}  // namespace

void RevocationExchange::add_key(const std::string& key_fingerprint) {
  if (!keys_.insert(key_fingerprint).second) return;
  digest_ += compute_checksum(key_fingerprint);
  for (auto& [reporter, keys] : reports_) keys.erase(key_fingerprint);
  remove_reports_of(key_fingerprint);
}

void RevocationExchange::remove_reports_of(const std::string& reporter_key) {
  std::erase_if(reports_, [&](const auto& report) {
    return report.second.empty() || std::ranges::count(report.first, reporter_key) > 0;
  });
}

Result<void> RevocationExchange::add_report(const ClientKeys& reporter,
                                            const client::proto::Directory& report) {
  if (report.cluster_id() != cluster_id_)
    return make_error(ErrorCode::invalid_argument, "it has another cluster_id");
  return add_reported_keys(reporter, report.revoked_keys());
}

Result<void> RevocationExchange::add_member_answer(const MemberAnswer& answer) {
  monitor_reporters_.insert(answer.member_keys);
  return add_reported_keys(answer.member_keys, {answer.revoked_keys.begin(), answer.revoked_keys.end()});
}

Result<void> RevocationExchange::check_keys(const ClientKeys& keys) const {
  for (const std::string& key : keys) {
    if (is_revoked(key)) return make_revocation_error(key);
  }
  return {};
}

Result<void> RevocationExchange::add_reported_keys(const ClientKeys& reporter,
                                                   const Fingerprints& reported_keys) {
  SEQLINK_RETURN_IF_ERROR(check_keys(reporter));
  std::set<std::string> keys = reports_.contains(reporter) ? reports_.at(reporter) : std::set<std::string>();
  for (const std::string& key : reported_keys) {
    SEQLINK_RETURN_IF_ERROR(client::validate_key_fingerprint(key));
    if (!keys_.contains(key)) keys.insert(key);
    if (keys.size() > kMaxReportedKeyCount)
      return make_error(ErrorCode::invalid_argument,
                        fmt::format("it has reported over {} keys", kMaxReportedKeyCount));
  }
  for (const std::string& key : keys) remove_reports_of(key);
  if (!keys.empty()) reports_[reporter] = std::move(keys);
  update_refused_keys();
  return {};
}

void RevocationExchange::update_refused_keys() {
  std::erase_if(monitor_reporters_,
                [this](const ClientKeys& reporter) { return !reports_.contains(reporter); });
  refused_keys_ = keys_;
  for (const ClientKeys& reporter : monitor_reporters_)
    refused_keys_.insert(reports_.at(reporter).begin(), reports_.at(reporter).end());
  environment_.report_revocation_change();
}

bool RevocationExchange::is_revoked(const std::string& key_fingerprint) const {
  return keys_.contains(key_fingerprint) || std::ranges::any_of(reports_, [&](const auto& report) {
           return report.second.contains(key_fingerprint);
         });
}

std::map<std::string, ClientKeys> RevocationExchange::list_missing_keys(
    const std::shared_ptr<const client::proto::AccessPolicy>& policy, std::size_t max_count) {
  add_policy(policy);
  std::map<std::string, ClientKeys> missing;
  if (std::ssize(keys_) > policy->revocations_size()) {
    const GrantTable committed(*policy);
    for (const std::string& key : keys_) {
      if (missing.size() < max_count && !committed.is_key_revoked(key)) missing.try_emplace(key);
    }
  }
  for (const auto& [reporter, keys] : reports_) {
    // A reporter that lists its own key has no right to revoke another.
    const auto own_key = std::ranges::find_first_of(reporter, keys);
    if (own_key != reporter.end()) missing.try_emplace(*own_key);
    for (const std::string& key : keys) {
      if (missing.size() < max_count && own_key == reporter.end()) missing.try_emplace(key, reporter);
    }
  }
  return missing;
}

void RevocationExchange::add_policy(const std::shared_ptr<const client::proto::AccessPolicy>& policy) {
  if (policy == added_policy_) return;
  added_policy_ = policy;
  const std::size_t old_count = keys_.size();
  for (const client::proto::Revocation& revocation : policy->revocations())
    add_key(revocation.key_fingerprint());
  if (keys_.size() != old_count) update_refused_keys();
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
  const ClientKeys reporter = environment_.get_sender_keys();
  monitor_reporters_.insert(reporter);
  if (const Result<void> added = add_reported_keys(reporter, reply.key_fingerprints()); !added) {
    return environment_.write_log(LogLevel::warning, fmt::format("ignored the revoked keys from {}: {}",
                                                                 peer_name, added.error().message));
  }
  peer->second = {.received_digest = reply.digest()};
}

}  // namespace seqlink::monitor
