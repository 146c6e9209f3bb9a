#include "messenger/tenant_table.h"

#include <algorithm>

#include "seqlink/types.h"

namespace seqlink::detail {

void TenantTable::add_client(std::string_view peer_name, std::uint32_t weight) {
  auto& [tenant_name, tenant] = *tenants_.try_emplace(std::string(get_certificate_name(peer_name))).first;
  tenants_by_share_.erase({tenant.get_share(), tenant_name});
  const auto client = tenant.clients.emplace(tenant.clients.end(), peer_name);
  tenant.weight = weight;
  clients_by_name_.emplace(*client, client);
  tenants_by_share_.emplace(tenant.get_share(), tenant_name);
}

bool TenantTable::remove_client(std::string_view peer_name) {
  const auto client = clients_by_name_.extract(peer_name);
  if (!client) return false;
  const auto entry = tenants_.find(get_certificate_name(peer_name));
  auto& [tenant_name, tenant] = *entry;
  tenants_by_share_.erase({tenant.get_share(), tenant_name});
  tenant.clients.erase(client.mapped());
  if (tenant.clients.empty()) {
    tenants_.erase(entry);
  } else {
    tenants_by_share_.emplace(tenant.get_share(), tenant_name);
  }
  return true;
}

void TenantTable::update_weights(const std::function<std::uint32_t(std::string_view)>& get_weight) {
  tenants_by_share_.clear();
  for (auto& [tenant_name, tenant] : tenants_) {
    tenant.weight = get_weight(tenant_name);
    tenants_by_share_.emplace(tenant.get_share(), tenant_name);
  }
}

std::optional<std::string> TenantTable::choose_victim(std::string_view peer_name,
                                                      std::uint32_t weight) const {
  if (tenants_by_share_.empty()) return std::nullopt;
  const auto& [largest_share, largest_name] = *tenants_by_share_.rbegin();
  if (largest_share <= static_cast<double>(count_clients(get_certificate_name(peer_name))) / weight)
    return std::nullopt;
  return tenants_.find(largest_name)->second.clients.back();
}

std::optional<std::string> TenantTable::find_oldest_client(
    std::string_view tenant_name, const std::function<bool(std::string_view)>& is_match) const {
  const auto tenant = tenants_.find(tenant_name);
  if (tenant == tenants_.end()) return std::nullopt;
  const auto client = std::ranges::find_if(tenant->second.clients, is_match);
  return client != tenant->second.clients.end() ? std::optional(*client) : std::nullopt;
}

std::size_t TenantTable::count_clients(std::string_view tenant_name) const {
  const auto tenant = tenants_.find(tenant_name);
  return tenant != tenants_.end() ? tenant->second.clients.size() : 0;
}

}  // namespace seqlink::detail
