#include "check/store_check.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <sstream>
#include <unordered_map>

#include "check/statistics.h"
#include "check/store_values.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace seqlink::check {
namespace {

using RequestList = std::vector<const RequestRecord*>;

bool is_confirmed_write(const RequestRecord& request) {
  return request.is_write != 0 && request.outcome == RequestOutcome::succeeded;
}
bool is_unknown_write(const RequestRecord& request) {
  return request.is_write != 0 && request.outcome == RequestOutcome::unknown;
}
std::int64_t get_completion_us(const RequestRecord& request) {
  return request.invoke_us + request.latency_us;
}

std::map<std::uint64_t, RequestList> group_by_key(std::span<const RequestRecord> requests) {
  std::map<std::uint64_t, RequestList> groups;
  for (const RequestRecord& request : requests) groups[request.key].push_back(&request);
  return groups;
}

// A request that took effect, at the position that `version` gives it.
struct OrderedRequest {
  std::uint64_t key;
  std::uint64_t version;
  bool is_write;
  std::int64_t invoke_us;
  std::int64_t completion_us;
};

// A request that completed before another began must not have a later position.
void check_real_time_order(std::vector<OrderedRequest> requests, Findings& findings) {
  // Reads of one version commute, and invocation order is always a valid order for them.
  std::ranges::sort(requests, {}, [](const OrderedRequest& request) {
    return std::tuple(request.version, !request.is_write, request.invoke_us);
  });
  const OrderedRequest* first_to_complete = nullptr;  // Among those with a later position.
  for (auto request = requests.rbegin(); request != requests.rend(); ++request) {
    if (first_to_complete != nullptr && first_to_complete->completion_us < request->invoke_us) {
      findings.add_violation(Violation::monitor_linearizability, 1,
                             "a {} of {} with version {} began after a {} with version {} had completed",
                             request->is_write ? "write" : "read", format_store_key(request->key),
                             request->version, first_to_complete->is_write ? "write" : "read",
                             first_to_complete->version);
    }
    if (first_to_complete == nullptr || request->completion_us < first_to_complete->completion_us) {
      first_to_complete = &*request;
    }
  }
}

void check_key(std::uint64_t key, const RequestList& requests, Findings& findings) {
  std::unordered_map<std::uint64_t, const RequestRecord*> writes_by_version;
  std::multimap<std::uint64_t, const RequestRecord*> unknown_writes_by_value;
  std::vector<OrderedRequest> ordered;
  for (const RequestRecord* request : requests) {
    if (is_unknown_write(*request)) unknown_writes_by_value.emplace(request->value_id, request);
    if (is_confirmed_write(*request)) writes_by_version.emplace(request->version, request);
    if (request->outcome != RequestOutcome::succeeded) continue;
    ordered.push_back(
        {key, request->version, request->is_write != 0, request->invoke_us, get_completion_us(*request)});
  }
  RequestList reads;
  std::ranges::copy_if(requests, std::back_inserter(reads),
                       [](const auto* request) { return !request->is_write; });
  std::ranges::sort(reads, {}, &RequestRecord::version);
  for (const RequestRecord* read : reads) {
    findings.add_violation(Violation::monitor_linearizability,
                           read->outcome == RequestOutcome::corrupt ? 1 : 0,
                           "a read of {} returned bytes that no client wrote", format_store_key(key));
    if (read->outcome != RequestOutcome::succeeded || read->version == 0) continue;
    const RequestRecord*& write = writes_by_version[read->version];
    if (write == nullptr) {
      // A write with an unknown outcome takes effect at most once, at any time after it began.
      const auto [candidate, candidates_end] = unknown_writes_by_value.equal_range(read->value_id);
      if (candidate != candidates_end) {
        write = candidate->second;
        ordered.push_back({key, read->version, true, write->invoke_us, kNever});
        unknown_writes_by_value.erase(candidate);
      }
    }
    if (write != nullptr && write->value_id == read->value_id && write->value_bytes == read->value_bytes)
      continue;
    findings.add_violation(Violation::monitor_linearizability, 1,
                           "a read of {} returned value {} with version {}, which matches no write",
                           format_store_key(key), read->value_id, read->version);
  }
  check_real_time_order(std::move(ordered), findings);
}

struct StoreEntry {
  std::uint64_t version = 0;
  std::string value_hash;
};

struct ParsedDump {
  std::uint64_t applied_index = 0;
  std::uint64_t version = 0;  // Exceeds applied_index after a forced recovery.
  std::string digest;
  std::unordered_map<std::uint64_t, StoreEntry> entries;  // Only the keys of the load.
};

std::optional<ParsedDump> parse_dump(const std::string& text) {
  if (!text.starts_with("seqlink-dump 1\n") || !text.ends_with("\nend\n")) return std::nullopt;
  ParsedDump dump;
  std::istringstream input(text);
  std::string tag;
  for (input >> tag; input && tag != "end"; input >> tag) {
    if (tag == "applied_index") input >> dump.applied_index;
    if (tag == "version") input >> dump.version;
    if (tag == "digest") input >> dump.digest;
    if (std::string family, key_hex; tag == "entry" && input >> family && family == "kv") {
      StoreEntry entry;
      input >> key_hex >> entry.version >> entry.value_hash;
      if (const auto key = parse_store_key(absl::HexStringToBytes(key_hex)))
        dump.entries[*key] = std::move(entry);
    }
    input.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  if (dump.version == 0) dump.version = dump.applied_index;  // Releases before 0.3.0 print no version.
  return input && !dump.digest.empty() ? std::optional(std::move(dump)) : std::nullopt;
}

bool has_value(const StoreEntry& entry, const RequestRecord& request) {
  const std::string value = make_store_value(request.value_id, request.value_bytes);
  return entry.value_hash == fmt::format("{}:{:016x}", value.size(), XXH3_64bits(value.data(), value.size()));
}

// Whether `entry` (null if the key is absent) is what the writes up to `store_version` leave.
bool is_expected_entry(const StoreEntry* entry, std::uint64_t store_version, const RequestList& requests) {
  // A read also proves that a write with its version and value was committed.
  const RequestRecord* latest = nullptr;
  for (const RequestRecord* request : requests) {
    if (request->outcome == RequestOutcome::succeeded && request->version <= store_version &&
        request->version > (latest != nullptr ? latest->version : 0)) {
      latest = request;
    }
  }
  if (entry == nullptr) return latest == nullptr;
  if (latest != nullptr && entry->version <= latest->version) {
    return entry->version == latest->version && has_value(*entry, *latest);
  }
  return entry->version <= store_version && std::ranges::any_of(requests, [&](const RequestRecord* request) {
           return is_unknown_write(*request) && has_value(*entry, *request);
         });
}

void check_dump_entries(const std::string& name, ParsedDump dump,
                        const std::map<std::uint64_t, RequestList>& groups, Findings& findings) {
  for (const auto& [key, requests] : groups) {
    const auto node = dump.entries.extract(key);
    if (is_expected_entry(node ? &node.mapped() : nullptr, dump.version, requests)) continue;
    findings.add_violation(Violation::monitor_prefix, 1,
                           "{}: {} (version {}, 0 if absent) differs from the writes up to version {}", name,
                           format_store_key(key), node ? node.mapped().version : 0, dump.version);
  }
  findings.add_violation(Violation::monitor_prefix, dump.entries.size(), "{}: {} keys that no client wrote",
                         name, dump.entries.size());
}

// The longest time during which a write was outstanding and none was confirmed.
std::int64_t measure_max_unavailable_us(RequestList writes) {
  std::ranges::sort(writes, {}, [](const RequestRecord* write) { return get_completion_us(*write); });
  std::vector<std::int64_t> earliest_invoke_us(writes.size() + 1,
                                               kNever);  // Among writes[index] and later ones.
  for (std::size_t index = writes.size(); index-- > 0;) {
    earliest_invoke_us[index] = std::min(earliest_invoke_us[index + 1], writes[index]->invoke_us);
  }
  std::int64_t longest_us = 0;
  std::int64_t waiting_since_us = earliest_invoke_us[0];
  for (std::size_t index = 0; index < writes.size(); ++index) {
    const std::int64_t completion_us = get_completion_us(*writes[index]);
    longest_us = std::max(longest_us, completion_us - waiting_since_us);
    if (is_confirmed_write(*writes[index]))
      waiting_since_us = std::max(completion_us, earliest_invoke_us[index + 1]);
  }
  return longest_us;
}

}  // namespace

void check_linearizability(std::span<const RequestRecord> requests, Findings& findings) {
  for (const auto& [key, key_requests] : group_by_key(requests)) check_key(key, key_requests, findings);
  std::vector<std::uint64_t> versions{0};  // No write may have version 0, which means absent.
  for (const RequestRecord& request : requests) {
    if (is_confirmed_write(request)) versions.push_back(request.version);
  }
  std::ranges::sort(versions);
  for (std::size_t index = 1; index < versions.size(); ++index) {
    findings.add_violation(Violation::monitor_linearizability, versions[index] == versions[index - 1] ? 1 : 0,
                           "version {} of a confirmed write is not unique", versions[index]);
  }
}

void check_monitor_dumps(std::span<const RequestRecord> requests, std::span<const MonitorDump> dumps,
                         bool has_all_monitors, Findings& findings) {
  const auto groups = group_by_key(requests);
  std::map<std::uint64_t, std::string> digests_by_index;
  std::uint64_t highest_version = 0;
  for (const auto& [name, text] : dumps) {
    auto dump = parse_dump(text);
    if (!dump) {
      findings.add_error(fmt::format("{} is not a complete dump", name));
      continue;
    }
    const std::string& first_digest =
        digests_by_index.emplace(dump->applied_index, dump->digest).first->second;
    findings.add_violation(Violation::monitor_prefix, first_digest != dump->digest ? 1 : 0,
                           "{}: digest {} differs from another monitor's {} at applied_index {}", name,
                           dump->digest, first_digest, dump->applied_index);
    highest_version = std::max(highest_version, dump->version);
    check_dump_entries(name, *std::move(dump), groups, findings);
  }
  if (!has_all_monitors || digests_by_index.empty()) return;
  const auto missing_count = std::ranges::count_if(requests, [&](const RequestRecord& request) {
    return is_confirmed_write(request) && request.version > highest_version;
  });
  findings.add_violation(Violation::monitor_prefix, missing_count,
                         "{} confirmed writes are above the highest store version, {}", missing_count,
                         highest_version);
}

std::optional<std::int64_t> find_next_commit_us(const History& history, std::int64_t time_us) {
  std::int64_t commit_us = kNever;
  for (const ProcessHistory& client : history.clients) {
    for (const RequestRecord& request : client.requests) {
      if (is_confirmed_write(request) && get_completion_us(request) >= time_us)
        commit_us = std::min(commit_us, get_completion_us(request));
    }
  }
  return commit_us != kNever ? std::optional(commit_us) : std::nullopt;
}

Report summarize_monitor_load(const History& history, std::span<const RequestRecord> requests) {
  RequestList writes;
  std::vector<std::int64_t> commit_latencies_us;
  std::uint64_t read_count = 0;
  for (const RequestRecord& request : requests) {
    if (request.key >= RequestRecord::kFirstPreloadKey || request.invoke_us < history.get_start_us())
      continue;
    if (request.is_write != 0) writes.push_back(&request);
    if (is_confirmed_write(request)) commit_latencies_us.push_back(request.latency_us);
    read_count += request.is_write == 0 && request.outcome == RequestOutcome::succeeded ? 1 : 0;
  }
  std::ranges::sort(commit_latencies_us);
  const std::size_t commit_count = commit_latencies_us.size();
  const std::int64_t p99_us = commit_count == 0 ? 0 : commit_latencies_us[(commit_count * 99 + 99) / 100 - 1];

  std::uint64_t sync_count = 0;
  std::uint64_t max_sync_us = 0;
  double total_sync_us = 0;
  double total_sync_bytes = 0;
  for (const ProcessHistory& client : history.clients) {
    for (const SyncRecord& sync : client.syncs) {
      ++sync_count;
      max_sync_us = std::max(max_sync_us, sync.duration_us);
      total_sync_us += static_cast<double>(sync.duration_us);
      total_sync_bytes += static_cast<double>(sync.byte_count);
    }
  }
  return {{"commits", commit_count},
          {"commit_p99_ms", static_cast<double>(p99_us) / 1000},
          {"max_unavailable_ms", static_cast<double>(measure_max_unavailable_us(writes)) / 1000},
          {"syncs", sync_count},
          {"max_sync_ms", static_cast<double>(max_sync_us) / 1000},
          {"sync_bytes_per_s", total_sync_us > 0 ? std::llround(total_sync_bytes / total_sync_us * 1e6) : 0},
          {"reads", read_count},
          {"unknown_writes", std::ranges::count_if(requests, is_unknown_write)},
          {"checked_requests", requests.size()},
          {"checked_dumps", history.dump_paths.size()}};
}

}  // namespace seqlink::check
