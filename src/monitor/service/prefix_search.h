// Finds the watched prefixes of a key. Stateless.
#pragma once

#include <algorithm>
#include <string_view>
#include <vector>

namespace seqlink::monitor {

// Returns the items of an ordered map or multimap whose keys `key` starts with. Costs one search for each
// point at which one branches off `key`.
template <typename Map>
[[nodiscard]] std::vector<typename Map::iterator> find_prefixes(Map& items, std::string_view key) {
  std::vector<typename Map::iterator> matches;
  // Every prefix of `key` that sorts before the greatest item up to `key` is also a prefix of that item.
  for (auto end = items.upper_bound(key); end != items.begin();) {
    const auto item = std::prev(end);
    if (key.starts_with(item->first)) {
      end = matches.emplace_back(item);
    } else {
      key = {key.begin(), std::ranges::mismatch(key, item->first).in1};
      if (key < items.begin()->first) break;
      end = items.upper_bound(key);
    }
  }
  return matches;
}

}  // namespace seqlink::monitor
