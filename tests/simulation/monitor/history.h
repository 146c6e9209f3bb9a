// What the key-value clients sent and received, and its verification against a sequential model.
//
// Every response carries a log index, which fixes the operation's order. The history is linearizable if that
// order respects real time and the model, run in that order, gives each response.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/protocol.h"

namespace seqlink::monitor_simulation {

struct VersionedValue {
  std::uint64_t version = 0;
  std::string value;

  friend bool operator==(const VersionedValue&, const VersionedValue&) = default;
};
using KeyValues = std::map<std::string, VersionedValue>;

struct Operation {
  client::proto::Request request;
  std::uint64_t commit_index_at_start = 0;
  std::optional<client::proto::Response> response;  // The first successful one.
  std::uint64_t commit_index_at_end = 0;
  TimePoint start_time;
  // It stands for a revocation that a monitor applied at start_time. It is an expiry unless a client's write
  // has its index.
  bool is_lease_end = false;
};

struct History {
  std::vector<Operation> operations;
  // The user keys that monitors held, by applied index.
  std::multimap<std::uint64_t, KeyValues> store_samples;
  // The commands that monitors held for each map epoch. Only given-up entries cause a second one.
  std::map<std::uint64_t, std::set<std::string>> epoch_commands;
  std::set<std::uint64_t> lease_end_versions;
};

// Returns the first violation, or an empty string. Precondition: every operation has a response.
[[nodiscard]] std::string find_violation(History history);
// The part of that which checks times. Precondition: each operation with is_lease_end is an expiry.
[[nodiscard]] std::string find_early_expiry(const History& history);

}  // namespace seqlink::monitor_simulation
