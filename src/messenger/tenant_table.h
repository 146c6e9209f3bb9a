// The clients of one peer group by tenant, which is a certificate name. It divides a full group max-min
// fairly: one tenant may use every session, until another needs one. The owner serializes all calls.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <unordered_map>

namespace seqlink::detail {

class TenantTable {
 public:
  // A peer name is TENANT#INSTANCE. Precondition: it is not in the table.
  void add_client(std::string_view peer_name);
  // Returns whether it was in the table.
  bool remove_client(std::string_view peer_name);

  // The client to evict from a full group for `peer_name`: the newest of the largest tenant, unless that
  // tenant would then have fewer than the tenant of `peer_name`. So no two tenants evict each other in turn.
  [[nodiscard]] std::optional<std::string> choose_victim(std::string_view peer_name) const;
  [[nodiscard]] std::size_t count_clients(std::string_view tenant_name) const;

 private:
  using Clients = std::list<std::string>;  // The oldest is first.

  std::map<std::string, Clients, std::less<>> clients_by_tenant_;  // No list is empty.
  // The views point into clients_by_tenant_.
  std::unordered_map<std::string_view, Clients::iterator> clients_by_name_;
  std::set<std::pair<std::size_t, std::string_view>> tenants_by_count_;
};

}  // namespace seqlink::detail
