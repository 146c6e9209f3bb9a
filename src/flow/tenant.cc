#include "flow/tenant.h"

#include <algorithm>

namespace seqlink::flow {

std::shared_ptr<Tenant> TenantRegistry::acquire_tenant(std::string_view name) {
  const MutexLock lock(mutex_);
  if (tenants_.size() > 2 * swept_count_) {
    std::erase_if(tenants_, [](const auto& entry) { return entry.second.expired(); });
    swept_count_ = tenants_.size();
  }
  std::weak_ptr<Tenant>& entry = tenants_[std::string(name)];
  if (std::shared_ptr<Tenant> tenant = entry.lock()) return tenant;
  auto tenant = std::make_shared<Tenant>(name);
  apply_limits(*tenant);
  entry = tenant;
  return tenant;
}

void TenantRegistry::set_limits(std::shared_ptr<const TenantLimitTable> table) {
  const MutexLock lock(mutex_);
  table_ = std::move(table);
  for (const auto& [name, entry] : tenants_) {
    if (const std::shared_ptr<Tenant> tenant = entry.lock()) apply_limits(*tenant);
  }
}

TenantLimits TenantRegistry::get_limits(std::string_view name) const {
  const MutexLock lock(mutex_);
  return find_limits(name);
}

TenantLimits TenantRegistry::find_limits(std::string_view name) const {
  if (!table_) return {};
  auto match = table_->find(name);
  for (std::string pattern = std::string(name) + '*'; match == table_->end(); pattern.back() = '*') {
    match = table_->find(pattern);
    pattern.pop_back();
    if (pattern.empty()) break;
  }
  return match != table_->end() ? match->second : TenantLimits();
}

void TenantRegistry::apply_limits(Tenant& tenant) const {
  TenantLimits limits = find_limits(tenant.name);
  tenant.weight = limits.weight;
  tenant.quota.set_limits(limits);
  // A low max_requests is meant for the workers, and must not serialize the tenant's transfers.
  constexpr std::uint64_t kMinTransferCount = 16;
  if (limits.max_requests > 0) limits.max_requests = std::max(limits.max_requests, kMinTransferCount);
  tenant.credit_quota.set_limits(limits);
}

}  // namespace seqlink::flow
