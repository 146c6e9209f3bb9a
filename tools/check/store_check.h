// Checks the monitors' key-value store against the clients' records.
//
// Versions serve only as a witness. If every read returns the value of the write with its version, and
// version order agrees with real-time order, then sorting each key's requests by version gives a
// linearization. So no history that is not linearizable passes, whatever versions the store reports.
#pragma once

#include <span>
#include <string_view>

#include "check/findings.h"
#include "check/history.h"
#include "check/report.h"

namespace seqlink::check {

struct MonitorDump {
  std::string name;
  std::string text;  // The output of `seqlink-monitor dump --hash-values`.
};

// The times of `requests` must come from one clock.
void check_linearizability(std::span<const RequestRecord> requests, Findings& findings);

// P5: each dump must equal the result of the writes up to its applied index. Dumps at one index must be
// equal. If `has_all_monitors`, the newest dump must also include every confirmed write. Reads no time.
void check_monitor_dumps(std::span<const RequestRecord> requests, std::span<const MonitorDump> dumps,
                         bool has_all_monitors, Findings& findings);

// The report's "monitor" object.
[[nodiscard]] Report summarize_monitor_load(const History& history, std::span<const RequestRecord> requests);

// Returns when the first write was confirmed at or after `time_us`.
[[nodiscard]] std::optional<std::int64_t> find_next_commit_us(const History& history, std::int64_t time_us);

}  // namespace seqlink::check
