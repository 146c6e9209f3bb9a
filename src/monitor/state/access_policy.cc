#include "monitor/state/access_policy.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/protocol.h"
#include "client/quota_table.h"
#include "common/result.h"
#include "map/admin_operations.h"
#include "map/map_events.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

using client::proto::AccessPolicy;
using client::proto::ChangeAccess;
using client::proto::Grant;
using client::proto::Quota;
using client::proto::Request;
using client::proto::Revocation;

constexpr std::string_view kPolicyKey = "policy";

Result<AccessPolicy> decode_policy(std::string_view encoded) {
  std::optional<AccessPolicy> policy = parse_proto<AccessPolicy>(encoded);
  if (!policy) return make_error(ErrorCode::corrupt_data, "the store's access policy is malformed");
  return std::move(*policy);
}

template <typename Item>
Result<bool> append_item(google::protobuf::RepeatedPtrField<Item>& list, const Item& item,
                         std::string_view list_name, std::size_t max_bytes) {
  std::size_t byte_count = item.ByteSizeLong();
  for (const Item& other : list) byte_count += other.ByteSizeLong();
  if (byte_count > max_bytes) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("{} {} reach the limit of {} bytes", list.size(), list_name, max_bytes));
  }
  *list.Add() = item;
  return true;
}

Result<bool> apply_quota_change(AccessPolicy& policy, const ChangeAccess& change, std::uint64_t version) {
  const Quota& request = change.has_set_quota() ? change.set_quota() : change.remove_quota();
  auto& quotas = *policy.mutable_quotas();
  const auto existing = std::find_if(quotas.begin(), quotas.end(),
                                     [&](const Quota& other) { return other.name() == request.name(); });
  const bool is_new = existing == quotas.end();
  if (change.has_remove_quota()) {
    if (is_new) return false;
    quotas.erase(existing);
    policy.set_quota_removal_version(version);
    return true;
  }
  const seqlink::Quota old_limits = is_new ? seqlink::Quota{} : client::decode_quota(*existing);
  seqlink::Quota limits = old_limits;
  client::merge_quota(limits, client::decode_quota(request));
  if (limits == old_limits) return false;
  Quota quota = client::encode_quota(limits);
  quota.set_changed_version(version);
  if (is_new && quotas.size() >= kMaxQuotaCount)
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("the cluster has its limit of {} quotas", kMaxQuotaCount));
  (is_new ? *quotas.Add() : *existing) = std::move(quota);
  return true;
}

}  // namespace

AccessPolicy make_initial_policy(bool needs_upgrade_grant) {
  AccessPolicy policy;
  if (needs_upgrade_grant) {
    Grant& grant = *policy.add_grants();
    grant.set_name("*");
    grant.set_can_write(true);
  }
  return policy;
}

Result<std::optional<AccessPolicy>> read_access_policy(const Snapshot& snapshot) {
  const auto stored = snapshot.read_value(make_store_key(Family::access, kPolicyKey));
  SEQLINK_RETURN_IF_ERROR(stored);
  if (!*stored) return std::nullopt;
  return decode_policy(**stored).map([](AccessPolicy&& policy) { return std::optional(std::move(policy)); });
}

Result<AccessPolicy> read_access_policy(StoreTransaction& transaction) {
  const auto stored = transaction.read_value(Family::access, kPolicyKey);
  SEQLINK_RETURN_IF_ERROR(stored);
  return decode_policy((*stored)->value_or(""));
}

Result<void> write_access_policy(StoreTransaction& transaction, const AccessPolicy& policy) {
  return transaction.write_value(Family::access, kPolicyKey, policy.SerializeAsString());
}

Result<bool> apply_access_change(AccessPolicy& policy, const ChangeAccess& change, std::uint64_t version) {
  if (client::is_quota_change(change)) return apply_quota_change(policy, change, version);
  if (change.has_revoke_certificate()) {
    const Revocation& revocation = change.revoke_certificate();
    const auto is_same = [&](const Revocation& other) {
      return other.key_fingerprint() == revocation.key_fingerprint();
    };
    if (std::any_of(policy.revocations().begin(), policy.revocations().end(), is_same)) return false;
    return append_item(*policy.mutable_revocations(), revocation, "revoked certificates",
                       kMaxRevocationListBytes);
  }
  const Grant& grant = change.has_add_grant() ? change.add_grant() : change.remove_grant();
  auto& grants = *policy.mutable_grants();
  const auto existing = std::find_if(grants.begin(), grants.end(), [&](const Grant& other) {
    return other.name() == grant.name() && other.prefix() == grant.prefix();
  });
  if (existing == grants.end()) {
    return change.has_add_grant() ? append_item(grants, grant, "grants", kMaxGrantListBytes)
                                  : Result<bool>(false);
  }
  if (change.has_remove_grant()) {
    grants.erase(existing);
    return true;
  }
  const bool has_changed = existing->can_write() != grant.can_write();
  existing->set_can_write(grant.can_write());
  return has_changed;
}

std::string describe_access_change(const ChangeAccess& change) {
  if (change.has_set_quota())
    return fmt::format("set the quota of {} to {}", change.set_quota().name(),
                       client::describe_quota_limits(client::decode_quota(change.set_quota())));
  if (change.has_remove_quota()) return "removed the quota of " + change.remove_quota().name();
  if (change.has_revoke_certificate()) {
    return "revoked the certificate with key fingerprint " + change.revoke_certificate().key_fingerprint();
  }
  if (change.has_remove_grant()) {
    return fmt::format("removed the grant of {} for the prefix {:?}", change.remove_grant().name(),
                       change.remove_grant().prefix());
  }
  const Grant& grant = change.add_grant();
  return fmt::format("granted {} {} access to the prefix {:?}", grant.name(),
                     grant.can_write() ? "write" : "read", grant.prefix());
}

map::proto::Event make_access_event(const ChangeAccess& change, std::string_view peer_name) {
  const auto make_event = [&](const std::string& subject, std::string text, std::string details = "") {
    map::proto::Event event = map::make_event(
        client::is_quota_change(change) ? EventKind::quota : EventKind::access, std::move(text), peer_name);
    if (!subject.empty()) event.add_subjects(subject);
    event.set_details(std::move(details));
    return event;
  };
  if (change.has_set_quota())
    return make_event(change.set_quota().name(),
                      client::describe_quota_limits(client::decode_quota(change.set_quota())));
  if (change.has_remove_quota()) return make_event(change.remove_quota().name(), "removed");
  if (change.has_revoke_certificate()) {
    const Revocation& revocation = change.revoke_certificate();
    return make_event(revocation.name(), "certificate revoked", "key " + revocation.key_fingerprint());
  }
  const Grant& grant = change.has_add_grant() ? change.add_grant() : change.remove_grant();
  const char* text = change.has_remove_grant() ? "grant removed"
                     : grant.can_write()       ? "write granted"
                                               : "read granted";
  return make_event(grant.name(), text, fmt::format("prefix {:?}", grant.prefix()));
}

tl::unexpected<Error> make_revocation_error(const std::string& key_fingerprint) {
  return make_error(ErrorCode::unavailable,
                    fmt::format("the certificate of this connection is revoked (key {})", key_fingerprint));
}

GrantTable::GrantTable(const AccessPolicy& policy) {
  for (const Revocation& revocation : policy.revocations())
    revoked_keys_.insert(revocation.key_fingerprint());
  for (const Grant& grant : policy.grants()) {
    if (grant.name().ends_with('*')) {
      wildcard_grants_.emplace_back(grant).mutable_name()->pop_back();
    } else {
      grants_by_name_.emplace(grant.name(), grant);
      if (!grant.can_write() && grant.prefix() == grant.name() + '/') read_only_names_.insert(grant.name());
    }
  }
}

Result<void> GrantTable::check_keys(const ClientKeys& keys) const {
  for (const std::string& key : keys) {
    if (is_key_revoked(key)) return make_revocation_error(key);
  }
  return {};
}

Result<void> GrantTable::check_access(std::string_view certificate_name, const Request& request) const {
  if (get_peer_role(certificate_name) == PeerRole::admin) return {};
  if (request.has_write()) return check_prefix(certificate_name, request.write().key(), /*is_write=*/true);
  if (client::is_grantable_map_change(request)) {
    for (const std::string& key : map::list_grant_keys(request.admin()))
      SEQLINK_RETURN_IF_ERROR(check_prefix(certificate_name, key, /*is_write=*/true));
    return {};
  }
  if (request.has_get()) return check_prefix(certificate_name, request.get().key(), /*is_write=*/false);
  if (request.has_list()) return check_prefix(certificate_name, request.list().prefix(), /*is_write=*/false);
  if (request.has_watch())
    return check_prefix(certificate_name, request.watch().prefix(), /*is_write=*/false);
  // The operations go first, because the write grant that their error names usually covers the conditions
  // too.
  for (const auto& operation : request.transaction().operations()) {
    if (!client::has_key(operation)) continue;  // The state machine checks the owner of a lease.
    const bool is_write = operation.kind() != client::proto::Transaction::Operation::GET;
    SEQLINK_RETURN_IF_ERROR(check_prefix(certificate_name, operation.key(), is_write));
  }
  for (const auto& condition : request.transaction().conditions()) {
    if (client::has_key(condition))
      SEQLINK_RETURN_IF_ERROR(check_prefix(certificate_name, condition.key(), /*is_write=*/false));
  }
  return {};
}

client::proto::Proposal::Prefixes GrantTable::list_writable_prefixes(
    std::string_view certificate_name) const {
  client::proto::Proposal::Prefixes writable;
  if (!read_only_names_.contains(certificate_name)) writable.add_prefixes(concatenate(certificate_name, "/"));
  for (const Grant& grant : wildcard_grants_) {
    if (grant.can_write() && certificate_name.starts_with(grant.name()))
      writable.add_prefixes(grant.prefix());
  }
  for (auto [entry, end] = grants_by_name_.equal_range(certificate_name); entry != end; ++entry) {
    if (entry->second.can_write()) writable.add_prefixes(entry->second.prefix());
  }
  return writable;
}

Result<void> GrantTable::check_prefix(std::string_view certificate_name, const std::string& prefix,
                                      bool is_write) const {
  if (prefix.starts_with(certificate_name) && prefix[certificate_name.size()] == '/' &&
      !(is_write && read_only_names_.contains(certificate_name)))
    return {};
  const auto covers_request = [&](const Grant& grant) {
    return prefix.starts_with(grant.prefix()) && (grant.can_write() || !is_write);
  };
  for (const Grant& grant : wildcard_grants_) {
    if (certificate_name.starts_with(grant.name()) && covers_request(grant)) return {};
  }
  const auto [first, last] = grants_by_name_.equal_range(certificate_name);
  if (std::any_of(first, last, [&](const auto& entry) { return covers_request(entry.second); })) return {};
  return make_error(ErrorCode::permission_denied,
                    fmt::format("{0} has no {1} grant that covers {2:?}; an administrator can add one with "
                                "`seqlink auth grant {0} {1} PREFIX`",
                                certificate_name, is_write ? "write" : "read", prefix));
}

}  // namespace seqlink::monitor
