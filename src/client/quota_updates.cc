#include "client/quota_updates.h"

#include <algorithm>
#include <set>

namespace seqlink::client {

void QuotaPublisher::set_policy(std::shared_ptr<const proto::AccessPolicy> policy,
                                std::uint64_t first_version) {
  policy_ = std::move(policy);
  version_ = min_base_version_ = std::max(first_version, policy_->quota_removal_version());
  for (const proto::Quota& quota : policy_->quotas()) {
    if (has_messenger_limit(quota)) version_ = std::max(version_, quota.changed_version());
  }
  updates_by_base_.clear();
}

const std::string* QuotaPublisher::get_update(std::uint64_t known_version) {
  constexpr std::size_t kMaxCachedUpdateCount = 16;
  if (known_version >= version_) return nullptr;
  const std::uint64_t base_version = known_version < min_base_version_ ? 0 : known_version;
  if (const auto cached = updates_by_base_.find(base_version); cached != updates_by_base_.end())
    return &cached->second;
  proto::QuotaUpdate update;
  update.set_base_version(base_version);
  update.set_version(version_);
  for (const proto::Quota& quota : policy_->quotas()) {
    if (quota.changed_version() > base_version && has_messenger_limit(quota)) *update.add_quotas() = quota;
  }
  if (updates_by_base_.size() == kMaxCachedUpdateCount)
    updates_by_base_.erase(std::prev(updates_by_base_.end()));
  return &(updates_by_base_[base_version] = update.SerializeAsString());
}

std::optional<TenantLimitTable> QuotaFollower::apply_update(const std::string& encoded) {
  proto::QuotaUpdate update;
  if (!update.ParseFromString(encoded) || update.version() <= version_ || update.base_version() > version_)
    return std::nullopt;
  version_ = update.version();
  // The application's own limits stay until the cluster has some.
  if (update.quotas().empty() && quotas_.empty()) return std::nullopt;
  if (update.base_version() != 0) {
    std::set<std::string> changed_names;
    for (const proto::Quota& quota : update.quotas()) changed_names.insert(quota.name());
    for (proto::Quota& quota : quotas_) {
      if (!changed_names.contains(quota.name())) *update.add_quotas() = std::move(quota);
    }
  }
  quotas_.Swap(update.mutable_quotas());
  return QuotaTable(quotas_).make_tenant_limits();
}

}  // namespace seqlink::client
