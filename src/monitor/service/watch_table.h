// The Watch requests that are up to date, and wait for a change under their prefix. Owned by the node's
// thread.
//
// Invariant: no key under a waiting watch's prefix has changed between its after_version and the applied
// index.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "client/protocol.pb.h"
#include "consensus/types.h"

namespace seqlink::monitor {

struct PendingRead {
  std::string client_name;
  client::proto::Request request;
  std::size_t size_bytes = 0;
  TimePoint wait_deadline;  // Of a Watch.
  consensus::ReadId id;
  consensus::LogIndex index;  // Known once the read is confirmed.
};

class WatchTable {
 public:
  void add_watch(PendingRead watch);
  // These remove and return watches: those whose prefix `key` starts with, and those due by `time`.
  [[nodiscard]] std::vector<PendingRead> take_matching_watches(std::string_view key);
  [[nodiscard]] std::vector<PendingRead> take_expired_watches(TimePoint time);

 private:
  std::multimap<std::string, PendingRead, std::less<>> watches_by_prefix_;
  std::set<std::size_t> prefix_lengths_;  // Includes those of watches removed since take_expired_watches.
};

}  // namespace seqlink::monitor
