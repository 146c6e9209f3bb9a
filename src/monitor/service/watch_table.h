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
#include "monitor/service/watch_quota.h"
#include "monitor/state/access_policy.h"
#include "monitor/state/retry_records.h"

namespace seqlink::monitor {

// Returns the response that refuses `request` in the current state, if any.
using RefusalCheck =
    std::function<std::optional<client::proto::Response>(const client::proto::Request& request)>;

struct PendingRead {
  std::string client_name;
  client::proto::Request request;
  std::size_t size_bytes = 0;
  TimePoint wait_deadline;  // Of a Watch.
  ChangePlan plan;          // Of a Watch, while it is in a batch.
  TimePoint client_deadline = TimePoint::max();
  consensus::ReadId id;
  consensus::LogIndex index;  // Known once the read is confirmed.
  ClientKeys client_keys;
  // Set if the client has lost its access while the read was in a batch. The batch's lane does not read it.
  std::optional<Error> denial;
  // Set if it reads the details of this committed transaction. `request` then has only its identity.
  std::optional<WriteResult> write_result;
  bool is_leader_busy = false;                              // For its response.
  std::shared_ptr<const WatchCounts::Totals> watch_counts;  // With ListQuotas, while it is in a batch.
  // Set if a state that may be outdated has refused the request. `request` then has only its identity and the
  // accessed keys.
  RefusalCheck refusal_check;
  Payload trial_command;       // Set if `request` is a write that is probably refused. See run_trial.
  std::string growth_refusal;  // With trial_command: empty, or why the store may not grow.
};

// The take functions remove and return watches.
class WatchTable {
 public:
  void add_watch(PendingRead watch);
  // Those whose prefix `key` starts with. Costs one search for each point at which a prefix branches off
  // `key`.
  [[nodiscard]] std::vector<PendingRead> take_matching_watches(std::string_view key);
  // Those whose wait_deadline is at most `time`.
  [[nodiscard]] std::vector<PendingRead> take_expired_watches(TimePoint time);
  // The request numbers of each client's watches.
  [[nodiscard]] std::map<std::string, client::proto::WatchProgress> list_request_numbers() const;

 private:
  struct Entry {
    PendingRead watch;
    std::size_t summary_index = 0;
  };
  using Entries = std::multimap<std::string, Entry, std::less<>>;

  // All that the periodic scans read, so that they cause no cache miss for each watch.
  struct Summary {
    TimePoint wait_deadline;
    std::uint64_t request_number = 0;
    Entries::iterator entry;
  };

  [[nodiscard]] PendingRead take_watch(Entries::iterator entry);

  Entries entries_by_prefix_;
  std::unordered_map<std::string, std::vector<Summary>> summaries_by_client_;  // No vector is empty.
};

}  // namespace seqlink::monitor
