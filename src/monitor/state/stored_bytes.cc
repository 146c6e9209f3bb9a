#include "monitor/state/stored_bytes.h"

#include "client/quota_table.h"
#include "common/result.h"
#include "monitor/state/access_policy.h"
#include "monitor/state/key_values.h"
#include "monitor/state/leases.h"
#include "monitor/storage/encoding.h"
#include "seqlink/monitor_client.h"

namespace seqlink::monitor {
namespace {

constexpr std::string_view kWriterPrefix = "k";  // Then a key. The value is a certificate name.
// The value is a number of bytes: those of the certificate name that follows, or of all.
constexpr std::string_view kTotalPrefix = "n";
// Then the key of a stored result. The value is its size and a certificate name.
constexpr std::string_view kResultPrefix = "r";
constexpr std::string_view kResultTotalPrefix =
    "s";  // Then a certificate name. The value is a number of bytes.
constexpr std::string_view kPagePrefix =
    "p";  // Then the key of a retry page. The value is a certificate name.
constexpr std::string_view kPageCountPrefix = "q";  // Then a certificate name.
// These three are a part of the store's format.
constexpr std::size_t kMaxFreeResultBytes = 256;
constexpr std::uint64_t kChargedPageBytes = 512;
constexpr std::uint64_t kMinPageCount = 32768;

std::size_t compute_result_charge(const client::proto::Proposal& proposal,
                                  const client::proto::TransactionResult& result) {
  if (!proposal.has_quota_bytes() || result.entries().empty()) return 0;
  const std::size_t byte_count = result.ByteSizeLong();
  return byte_count > kMaxFreeResultBytes ? byte_count : 0;
}

std::int64_t compute_charge(std::string_view key, std::size_t value_bytes) {
  return static_cast<std::int64_t>(kStoredKeyOverheadBytes + key.size() + value_bytes);
}

}  // namespace

Result<void> StoredBytesUpdate::add_change(std::string_view key, const std::string* value) {
  const bool is_charged = value != nullptr && proposal_.has_quota_bytes();
  if (is_charged) own_added_bytes_ += compute_charge(key, value->size());
  // A batch reads this total once, which saves each write a lookup while only administrators store keys.
  const Result<std::uint64_t> total_bytes = store_.read_integer(Family::quota, kTotalPrefix);
  SEQLINK_RETURN_IF_ERROR(total_bytes);
  const Result<KeySummary> old = *total_bytes > 0 ? read_key_summary(store_, key) : KeySummary{};
  SEQLINK_RETURN_IF_ERROR(old);
  std::string_view old_name;
  if (old->version != 0) {
    const auto stored = store_.read_value(Family::quota, concatenate(kWriterPrefix, key));
    SEQLINK_RETURN_IF_ERROR(stored);
    if (**stored) old_name = ***stored;
  }
  const bool is_own = !old_name.empty() && old_name == proposal_.certificate_name();
  if (is_own) {
    own_added_bytes_ -= compute_charge(key, old->value_bytes);
  } else if (!old_name.empty()) {
    released_bytes_[std::string(old_name)] += compute_charge(key, old->value_bytes);
  }
  if (is_charged ? !is_own : !old_name.empty()) changed_writers_.emplace_back(key, is_charged);
  return {};
}

Result<bool> StoredBytesUpdate::is_within_quota() {
  if (own_added_bytes_ <= 0) return true;
  return store_.read_integer(Family::quota, concatenate(kTotalPrefix, proposal_.certificate_name()))
      .map([this](std::uint64_t total) { return total + own_added_bytes_ <= proposal_.quota_bytes(); });
}

Result<void> StoredBytesUpdate::write_records() {
  for (const auto& [key, is_charged] : changed_writers_) {
    SEQLINK_RETURN_IF_ERROR(
        store_.write_value(Family::quota, concatenate(kWriterPrefix, key),
                           is_charged ? std::optional(proposal_.certificate_name()) : std::nullopt));
  }
  for (const auto& [name, byte_count] : released_bytes_)
    SEQLINK_RETURN_IF_ERROR(add_to_total(name, -byte_count));
  return add_to_total(proposal_.certificate_name(), own_added_bytes_);
}

Result<void> StoredBytesUpdate::add_to_total(std::string_view name, std::int64_t byte_count) {
  if (byte_count == 0) return {};
  SEQLINK_RETURN_IF_ERROR(store_.add_to_integer(Family::quota, kTotalPrefix, byte_count));
  return store_.add_to_integer(Family::quota, concatenate(kTotalPrefix, name), byte_count);
}

std::uint64_t get_max_result_bytes(const client::proto::Proposal& proposal) {
  return std::max(proposal.quota_bytes(), kMinResultQuotaBytes);
}

Result<bool> can_store_result(StoreTransaction& store, const client::proto::Proposal& proposal,
                              const client::proto::TransactionResult& result) {
  const std::size_t byte_count = compute_result_charge(proposal, result);
  if (byte_count == 0) return true;
  return store.read_integer(Family::quota, concatenate(kResultTotalPrefix, proposal.certificate_name()))
      .map([&](std::uint64_t total) { return total + byte_count <= get_max_result_bytes(proposal); });
}

Result<void> charge_result(StoreTransaction& store, const client::proto::Proposal& proposal,
                           std::string_view result_key, const client::proto::TransactionResult& result) {
  const std::size_t byte_count = compute_result_charge(proposal, result);
  if (byte_count == 0) return {};
  const std::string& name = proposal.certificate_name();
  SEQLINK_RETURN_IF_ERROR(store.write_value(Family::quota, concatenate(kResultPrefix, result_key),
                                            encode_integer(byte_count) + name));
  return store.add_to_integer(Family::quota, concatenate(kResultTotalPrefix, name),
                              static_cast<std::int64_t>(byte_count));
}

Result<void> release_result(StoreTransaction& store, std::string_view result_key) {
  const std::string key = concatenate(kResultPrefix, result_key);
  const auto stored = store.read_value(Family::quota, key);
  SEQLINK_RETURN_IF_ERROR(stored);
  if (!**stored) return {};
  std::string_view name = ***stored;
  const auto byte_count = static_cast<std::int64_t>(consume_integer<std::uint64_t>(name).value_or(0));
  SEQLINK_RETURN_IF_ERROR(
      store.add_to_integer(Family::quota, concatenate(kResultTotalPrefix, name), -byte_count));
  return store.write_value(Family::quota, key, std::nullopt);
}

std::uint64_t get_max_retry_page_count(std::uint64_t quota_bytes) {
  return std::max(quota_bytes / kChargedPageBytes, kMinPageCount);
}

Result<bool> can_add_retry_page(StoreTransaction& store, const client::proto::Proposal& proposal) {
  if (!proposal.has_quota_bytes()) return true;
  return store.read_integer(Family::quota, concatenate(kPageCountPrefix, proposal.certificate_name()))
      .map([&](std::uint64_t count) { return count < get_max_retry_page_count(proposal.quota_bytes()); });
}

Result<void> charge_retry_page(StoreTransaction& store, const client::proto::Proposal& proposal,
                               std::string_view page_key) {
  if (!proposal.has_quota_bytes()) return {};
  const std::string& name = proposal.certificate_name();
  SEQLINK_RETURN_IF_ERROR(store.write_value(Family::quota, concatenate(kPagePrefix, page_key), name));
  return store.add_to_integer(Family::quota, concatenate(kPageCountPrefix, name), 1);
}

Result<void> release_retry_page(StoreTransaction& store, std::string_view page_key) {
  const std::string key = concatenate(kPagePrefix, page_key);
  const auto name = store.read_value(Family::quota, key);
  SEQLINK_RETURN_IF_ERROR(name);
  if (!**name) return {};
  SEQLINK_RETURN_IF_ERROR(store.add_to_integer(Family::quota, concatenate(kPageCountPrefix, ***name), -1));
  return store.write_value(Family::quota, key, std::nullopt);
}

Result<void> execute_list_quotas(const Snapshot& snapshot, std::string_view certificate_name,
                                 const std::map<std::string, std::uint64_t, std::less<>>& watch_counts,
                                 client::proto::Response& response) {
  using client::proto::QuotaUsage;
  auto policy = read_access_policy(snapshot).map([](std::optional<client::proto::AccessPolicy>&& stored) {
    return std::move(stored).value_or(client::proto::AccessPolicy());
  });
  SEQLINK_RETURN_IF_ERROR(policy);
  const client::QuotaTable quotas(policy->quotas());
  std::map<std::string, QuotaUsage> usages;
  const bool is_admin = get_peer_role(certificate_name) == PeerRole::admin;
  const std::string own_name(is_admin ? "" : certificate_name);
  if (is_admin) {
    response.mutable_access_policy()->mutable_quotas()->Swap(policy->mutable_quotas());
  } else {
    usages.try_emplace(own_name);
  }
  const auto is_listed = [&](std::string_view name) {
    return is_admin ? !name.empty() && get_peer_role(name) != PeerRole::admin : name == own_name;
  };
  const auto add_totals = [&](Family family, std::string_view prefix,
                              void (QuotaUsage::*set_total)(std::uint64_t)) {
    return scan_prefix(
        snapshot, family, concatenate(prefix, own_name), "",
        [&](std::string_view name, std::string_view stored) {
          name.remove_prefix(prefix.size());
          if (is_listed(name))
            (usages[std::string(name)].*set_total)(consume_integer<std::uint64_t>(stored).value_or(0));
          return is_admin;
        });
  };
  SEQLINK_RETURN_IF_ERROR(add_totals(Family::quota, kTotalPrefix, &QuotaUsage::set_stored_bytes));
  SEQLINK_RETURN_IF_ERROR(add_totals(Family::quota, kResultTotalPrefix, &QuotaUsage::set_result_bytes));
  SEQLINK_RETURN_IF_ERROR(add_totals(Family::lease, kLeaseCountPrefix, &QuotaUsage::set_lease_count));
  for (const auto& [name, count] : watch_counts) {
    if (is_listed(name)) usages[name].set_watch_count(count);
  }
  for (auto& [name, usage] : usages) {
    *usage.mutable_quota() = client::encode_quota(quotas.get_limits(name));
    usage.mutable_quota()->set_name(name);
    *response.add_quota_usages() = std::move(usage);
  }
  return {};
}

}  // namespace seqlink::monitor
