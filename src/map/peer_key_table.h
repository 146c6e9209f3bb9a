// Finds a daemon by the key that reports use. The leader looks up 30 keys for each status, and a node-based
// table costs two dependent cache misses for each. Open addressing, without removal. Not thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "map/path_graph.h"

namespace seqlink::map {

class PeerKeyTable {
 public:
  // `key` comes from get_peer_key. A second daemon with the same key is never found.
  void add_key(std::uint64_t key, DaemonIndex index) {
    if (2 * ++key_count_ > slots_.size()) {
      for (const Slot& slot : std::exchange(slots_, std::vector<Slot>(2 * slots_.size()))) {
        if (slot.index) slots_[find_slot(slot.key)] = slot;
      }
    }
    if (Slot& slot = slots_[find_slot(key)]; !slot.index) slot = {key, index};
  }
  [[nodiscard]] std::optional<DaemonIndex> find_index(std::uint64_t key) const {
    return slots_[find_slot(key)].index;
  }

 private:
  struct Slot {
    std::uint64_t key = 0;
    std::optional<DaemonIndex> index;
  };

  // That of `key`, or the empty one where it belongs.
  [[nodiscard]] std::size_t find_slot(std::uint64_t key) const {
    const std::size_t mask = slots_.size() - 1;
    std::size_t position = key >> 32U & mask;
    while (slots_[position].index && slots_[position].key != key) position = (position + 1) & mask;
    return position;
  }

  std::vector<Slot> slots_{2};  // A power of two, and at most half full.
  std::size_t key_count_ = 0;
};

}  // namespace seqlink::map
