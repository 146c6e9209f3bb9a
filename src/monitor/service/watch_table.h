// The Watch requests that are up to date, and wait for a change under their prefix. Owned by the node's
// thread.
//
// Invariant: no key under a waiting watch's prefix has changed between its after_version and the applied
// index.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "client/protocol.pb.h"
#include "monitor/service/recent_changes.h"

namespace seqlink::monitor {

struct PendingRead {
  std::string client_name;
  client::proto::Request request;
  std::size_t size_bytes = 0;
  TimePoint wait_deadline;  // Of a Watch.
  ChangePlan plan;          // Of a Watch, while it is in a batch.
  consensus::ReadId id;
  consensus::LogIndex index;  // Known once the read is confirmed.
};

class WatchTable {
 public:
  void add_watch(PendingRead watch);
  // Removes and returns the watches whose prefix `key` starts with. Costs one hash lookup for each distinct
  // length of a prefix.
  [[nodiscard]] std::vector<PendingRead> take_matching_watches(std::string_view key);
  // Calls `should_take` once for each watch, and removes and returns those that it accepts.
  [[nodiscard]] std::vector<PendingRead> take_watches(
      const std::function<bool(const PendingRead&)>& should_take);

 private:
  struct PrefixHash : std::hash<std::string_view> {
    using is_transparent = void;
  };
  using WatchMap = std::unordered_map<std::string, std::vector<PendingRead>, PrefixHash, std::equal_to<>>;

  WatchMap::iterator erase_prefix(WatchMap::iterator entry);

  WatchMap watches_by_prefix_;
  std::map<std::size_t, std::size_t> prefix_counts_by_length_;
};

}  // namespace seqlink::monitor
