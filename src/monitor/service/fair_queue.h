// A queue in which tenants take turns by cost (start-time fair queueing). The owner serializes all calls.
//
// The items of one tenant keep their order. A tenant's only item waits for at most one item of each other.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>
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
    items_.emplace_hint(items_.end(), start_tag, Entry{tenant->first, cost, std::move(item)});
  }

  [[nodiscard]] bool is_empty() const { return items_.empty(); }

  // Precondition: it is not empty.
  [[nodiscard]] Item take_next_item() {
    auto node = items_.extract(items_.begin());
    current_tag_ = node.key();
    discard_past_tags();
    return std::move(node.mapped().item);
  }

  // The taken items cost their tenants nothing: the later items of those tenants move up.
  template <typename Predicate>
  [[nodiscard]] std::vector<Item> take_items_if(const Predicate& is_taken) {
    std::vector<Item> taken;
    std::set<std::string> affected_tenants;
    std::vector<Entry> later_entries;
    for (auto next = items_.begin(); next != items_.end();) {
      const auto current = next++;
      auto& [start_tag, entry] = *current;
      if (is_taken(entry.item)) {
        if (affected_tenants.insert(entry.tenant_name).second) end_tags_[entry.tenant_name] = start_tag;
        taken.push_back(std::move(items_.extract(current).mapped().item));
      } else if (affected_tenants.contains(entry.tenant_name)) {
        later_entries.push_back(std::move(items_.extract(current).mapped()));
      }
    }
    for (Entry& entry : later_entries) add_item(entry.tenant_name, entry.cost, std::move(entry.item));
    discard_past_tags();
    return taken;
  }

 private:
  struct Entry {
    std::string tenant_name;
    std::uint64_t cost = 0;
    Item item;
  };

  void discard_past_tags() {
    constexpr std::size_t kMaxIdleTenantCount = 65536;
    if (items_.empty() || end_tags_.size() > items_.size() + kMaxIdleTenantCount) end_tags_.clear();
  }

  std::multimap<std::uint64_t, Entry> items_;                   // By start tag, and then by arrival.
  std::map<std::string, std::uint64_t, std::less<>> end_tags_;  // Of each tenant's last item.
  std::uint64_t current_tag_ = 0;                               // The start tag of the last item taken.
};

}  // namespace seqlink::monitor
