// The clients of one peer group by tenant, which is a certificate name. It divides a full group max-min
// fairly by weight: one tenant may use every session, until another needs one. The owner serializes all
// calls.
#pragma once

#include <cstdint>
#include <functional>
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
  void add_client(std::string_view peer_name, std::uint32_t weight = 1);
  // Returns whether it was in the table.
  bool remove_client(std::string_view peer_name);
  void update_weights(const std::function<std::uint32_t(std::string_view tenant_name)>& get_weight);

  // The client to evict from a full group for `peer_name`: the newest of the tenant with the most for its
  // weight, unless that tenant would then have fewer for its weight than the tenant of `peer_name`. So no two
  // tenants evict each other in turn.
  [[nodiscard]] std::optional<std::string> choose_victim(std::string_view peer_name,
                                                         std::uint32_t weight = 1) const;
  [[nodiscard]] std::optional<std::string> find_oldest_client(
      std::string_view tenant_name, const std::function<bool(std::string_view peer_name)>& is_match) const;
  [[nodiscard]] std::size_t count_clients(std::string_view tenant_name) const;

 private:
  using Clients = std::list<std::string>;  // The oldest is first.

  struct Tenant {
    Clients clients;  // Not empty.
    std::uint32_t weight = 1;

    // The first session of a tenant does not count, so it is never evicted.
    [[nodiscard]] double get_share() const { return (static_cast<double>(clients.size()) - 1) / weight; }
  };

  std::map<std::string, Tenant, std::less<>> tenants_;
  // The views point into tenants_.
  std::unordered_map<std::string_view, Clients::iterator> clients_by_name_;
  std::set<std::pair<double, std::string_view>> tenants_by_share_;
};

}  // namespace seqlink::detail
