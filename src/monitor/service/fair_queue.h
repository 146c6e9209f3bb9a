// A queue in which tenants take turns by cost (start-time fair queueing). The owner serializes all calls.
//
// The items of one tenant keep their order. A tenant's only item waits for at most one item of each other.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace seqlink::monitor {

template <typename Item>
class FairQueue {
 public:
  // Precondition: `cost` is above 0.
  void add_item(std::string_view tenant_name, std::uint64_t cost, Item item) {
    auto tenant = end_tags_.find(tenant_name);
    if (tenant == end_tags_.end()) tenant = end_tags_.emplace(tenant_name, 0).first;
    const std::uint64_t start_tag = std::max(current_tag_, tenant->second);
    tenant->second = start_tag + cost;
    items_.emplace_hint(items_.end(), start_tag, std::move(item));
  }

  [[nodiscard]] bool is_empty() const { return items_.empty(); }

  // Precondition: it is not empty.
  [[nodiscard]] Item take_next_item() {
    auto node = items_.extract(items_.begin());
    current_tag_ = node.key();
    discard_past_tags();
    return std::move(node.mapped());
  }

  template <typename Predicate>
  [[nodiscard]] std::vector<Item> take_items_if(const Predicate& is_taken) {
    std::vector<Item> taken;
    for (auto next = items_.begin(); next != items_.end();) {
      const auto current = next++;
      if (is_taken(current->second)) taken.push_back(std::move(items_.extract(current).mapped()));
    }
    discard_past_tags();
    return taken;
  }

 private:
  void discard_past_tags() {
    constexpr std::size_t kMaxIdleTenantCount = 65536;
    if (items_.empty() || end_tags_.size() > items_.size() + kMaxIdleTenantCount) end_tags_.clear();
  }

  std::multimap<std::uint64_t, Item> items_;                    // By start tag, and then by arrival.
  std::map<std::string, std::uint64_t, std::less<>> end_tags_;  // Of each tenant's last item.
  std::uint64_t current_tag_ = 0;                               // The start tag of the last item taken.
};

}  // namespace seqlink::monitor
