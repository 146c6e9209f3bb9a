#include "monitor/state/stored_bytes.h"

#include "common/result.h"
#include "monitor/state/access_policy.h"
#include "monitor/state/key_values.h"
#include "monitor/storage/encoding.h"
#include "seqlink/monitor_client.h"

namespace seqlink::monitor {
namespace {

constexpr std::string_view kWriterPrefix = "k";  // Then a key. The value is a certificate name.
// The value is a number of bytes: those of the certificate name that follows, or of all.
constexpr std::string_view kTotalPrefix = "n";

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

Result<void> execute_list_quotas(const Snapshot& snapshot, std::string_view certificate_name,
                                 client::proto::Response& response) {
  auto policy = read_access_policy(snapshot).map([](std::optional<client::proto::AccessPolicy>&& stored) {
    return std::move(stored).value_or(client::proto::AccessPolicy());
  });
  SEQLINK_RETURN_IF_ERROR(policy);
  const QuotaTable quotas(*policy);
  const auto add_usage = [&](std::string_view key, std::string_view stored) {
    const std::string_view name = key.substr(kTotalPrefix.size());
    client::proto::Quota& usage = *response.add_quota_usages();
    usage.mutable_name()->assign(name);
    usage.set_max_bytes(quotas.get_quota_bytes(name));
    usage.set_stored_bytes(consume_integer<std::uint64_t>(stored).value_or(0));
    return true;
  };
  if (get_peer_role(certificate_name) == PeerRole::admin) {
    response.mutable_access_policy()->mutable_quotas()->Swap(policy->mutable_quotas());
    return scan_prefix(snapshot, Family::quota, kTotalPrefix, std::string(kTotalPrefix) + '\0', add_usage);
  }
  const std::string key = concatenate(kTotalPrefix, certificate_name);
  return snapshot.read_value(make_store_key(Family::quota, key)).map([&](const auto& stored) {
    add_usage(key, stored.value_or(""));
  });
}

}  // namespace seqlink::monitor
