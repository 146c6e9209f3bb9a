#include "messenger/tenant_table.h"

#include "seqlink/types.h"

namespace seqlink::detail {

void TenantTable::add_client(std::string_view peer_name) {
  auto& [tenant_name, clients] =
      *clients_by_tenant_.try_emplace(std::string(get_certificate_name(peer_name))).first;
  tenants_by_count_.erase({clients.size(), tenant_name});
  const auto client = clients.emplace(clients.end(), peer_name);
  clients_by_name_.emplace(*client, client);
  tenants_by_count_.emplace(clients.size(), tenant_name);
}

bool TenantTable::remove_client(std::string_view peer_name) {
  const auto client = clients_by_name_.extract(peer_name);
  if (!client) return false;
  const auto tenant = clients_by_tenant_.find(get_certificate_name(peer_name));
  auto& [tenant_name, clients] = *tenant;
  tenants_by_count_.erase({clients.size(), tenant_name});
  clients.erase(client.mapped());
  if (clients.empty()) {
    clients_by_tenant_.erase(tenant);
  } else {
    tenants_by_count_.emplace(clients.size(), tenant_name);
  }
  return true;
}

std::optional<std::string> TenantTable::choose_victim(std::string_view peer_name) const {
  if (tenants_by_count_.empty()) return std::nullopt;
  const auto& [largest_count, largest_name] = *tenants_by_count_.rbegin();
  if (largest_count < count_clients(get_certificate_name(peer_name)) + 2) return std::nullopt;
  return clients_by_tenant_.find(largest_name)->second.back();
}

std::size_t TenantTable::count_clients(std::string_view tenant_name) const {
  const auto tenant = clients_by_tenant_.find(tenant_name);
  return tenant != clients_by_tenant_.end() ? tenant->second.size() : 0;
}

}  // namespace seqlink::detail
