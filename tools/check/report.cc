#include "check/report.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "check/call_group_check.h"
#include "check/completeness_check.h"
#include "check/fault_latency.h"
#include "check/liveness_check.h"
#include "check/lock_check.h"
#include "check/statistics.h"
#include "check/store_check.h"
#include "check/stream_check.h"
#include "common/result.h"

namespace seqlink::check {
namespace {

void add_process_totals(const History& history, const LivenessSummary& liveness, Report& report) {
  ProcessRecord total{};
  std::uint64_t max_queue_bytes = 0;
  for (const auto& processes : history.daemons) {
    for (const ProcessHistory& process : processes) {
      const ProcessRecord& record = process.record;
      total.max_rss_bytes = std::max(total.max_rss_bytes, record.max_rss_bytes);
      total.max_handshake_us = std::max(total.max_handshake_us, record.max_handshake_us);
      max_queue_bytes = std::max({max_queue_bytes, record.peak_send_queue_bytes, record.peak_inbox_bytes});
      total.handshakes += record.handshakes;
      total.handshakes_during_handler_stall += record.handshakes_during_handler_stall;
      total.would_block_count += record.would_block_count;
    }
  }
  std::uint64_t reset_count = 0;
  for (const auto& [reason, count] : liveness.reset_counts) reset_count += count;
  report["max_rss_bytes"] = total.max_rss_bytes;
  report["max_queue_bytes"] = max_queue_bytes;
  report["queue_limit_bytes"] = std::max(history.run.send_queue_limit_bytes, history.run.inbox_limit_bytes);
  report["handshakes"] = (total.handshakes + 1) / 2;  // Both ends count each one.
  report["connections_replaced_while_blocked"] = total.handshakes_during_handler_stall;
  report["session_resets"] = reset_count;
  report["session_resets_by_reason"] = liveness.reset_counts;
  report["would_block_count"] = total.would_block_count;
  report["connected_sessions"] = liveness.connected_session_count;
  report["first_connect_ms"] = static_cast<double>(liveness.first_connect_us) / 1000;
  report["max_reconnect_ms"] = static_cast<double>(liveness.max_reconnect_us) / 1000;
  report["max_stall_ms"] = static_cast<double>(liveness.max_stall_us) / 1000;
  report["max_handshake_ms"] = static_cast<double>(total.max_handshake_us) / 1000;
  report["false_mark_downs"] = liveness.false_mark_down_count;
  report["false_unresponsive"] = liveness.false_verdict_count;
}

Report list_faults(const History& history, const LivenessSummary& liveness) {
  Report faults = Report::array();
  for (std::size_t index = 0; index < history.faults.size(); ++index) {
    const Fault& fault = history.faults[index];
    faults.push_back({{"kind", fault.kind},
                      {"at_s", round_figure(fault.at_s)},
                      {"duration_s", round_figure(fault.end_unix_s - fault.start_unix_s)},
                      {"targets", fault.daemons.size() + fault.monitors.size()},
                      {"monitor_targets", fault.monitors.size()},
                      {"recovery_ms", static_cast<double>(liveness.recoveries[index].duration_us) / 1000},
                      {"recovered", liveness.recoveries[index].is_complete},
                      {"backlog_s", liveness.recoveries[index].backlog_second_count},
                      {"external", fault.is_external}});
    const FaultDetection& detection = liveness.recoveries[index].detection;
    if (detection.down_us) faults.back()["detection_ms"] = static_cast<double>(*detection.down_us) / 1000;
    if (detection.unresponsive_us)
      faults.back()["unresponsive_ms"] = static_cast<double>(*detection.unresponsive_us) / 1000;
    faults.back()["unresponsive_targets"] = detection.unresponsive_target_count;
    if (fault.monitors.empty()) continue;
    const std::int64_t end_us = to_microseconds(fault.end_unix_s);
    if (const auto commit_us = find_next_commit_us(history, end_us))
      faults.back()["next_commit_ms"] = static_cast<double>(*commit_us - end_us) / 1000;
  }
  return faults;
}

Result<Report> check_monitors(const History& history, Findings& findings) {
  std::vector<RequestRecord> requests;
  std::vector<LockRecord> lock_steps;
  for (const ProcessHistory& client : history.clients) {
    requests.insert(requests.end(), client.requests.begin(), client.requests.end());
    lock_steps.insert(lock_steps.end(), client.lock_steps.begin(), client.lock_steps.end());
  }
  std::vector<MonitorDump> dumps;
  for (const auto& path : history.dump_paths) {
    auto text = read_monitor_dump(path);
    SEQLINK_RETURN_IF_ERROR(text);
    dumps.push_back({path.filename().string(), *std::move(text)});
  }
  if (history.run.has_monitor_traffic && history.run.monitor_count > 0) {
    if (std::ranges::count(requests, RequestOutcome::succeeded, &RequestRecord::outcome) == 0) {
      findings.add_error("the workload has monitor traffic, but no request succeeded");
    }
    if (dumps.empty()) findings.add_error("the workload has monitor traffic, but no monitor was dumped");
  }
  check_linearizability(requests, findings);
  check_monitor_dumps(requests, dumps, dumps.size() >= history.run.monitor_count, findings);
  Report summary = summarize_monitor_load(history, requests);
  if (!lock_steps.empty()) summary["locks"] = check_locks(lock_steps, findings);
  return summary;
}

void add_findings(const Findings& findings, Report& report) {
  Report details = Report::array();
  for (std::size_t index = 0; index < kViolationNames.size(); ++index) {
    report["violations"][std::string(kViolationNames[index])] = findings.counts[index];
    for (const std::string& description : findings.descriptions[index]) {
      details.push_back(fmt::format("{}: {}", kViolationNames[index], description));
    }
  }
  report["violation_details"] = std::move(details);
  report["errors"] = findings.errors;
  if (findings.error_count > findings.errors.size()) {
    report["errors"].push_back(fmt::format("{} more errors", findings.error_count - findings.errors.size()));
  }
}

}  // namespace

Result<Report> build_report(const std::vector<std::filesystem::path>& history_directories,
                            const std::optional<std::filesystem::path>& external_faults_file) {
  const auto history = load_history(history_directories, external_faults_file);
  SEQLINK_RETURN_IF_ERROR(history);
  const RunManifest& run = history->run;
  Findings findings;
  check_completeness(*history, findings);
  check_memory(*history, findings);
  const std::uint64_t checked_count = check_streams(*history, findings);
  const std::uint64_t checked_write_count = check_call_groups(*history, findings);
  LivenessSummary liveness = check_liveness(*history, findings);
  measure_backlogs(*history, liveness);
  check_operation_latency(*history, liveness, findings);
  check_failover_latency(*history, liveness, findings);
  auto monitor = check_monitors(*history, findings);
  SEQLINK_RETURN_IF_ERROR(monitor);

  Report report = {{"workload", run.workload},
                   {"version", run.version},
                   {"start_time", fmt::format("{:%FT%TZ}", fmt::gmtime(history->get_start_us() / 1'000'000))},
                   {"transport", run.transport},
                   {"security", run.security},
                   {"rate_scale", run.rate_scale},
                   {"seed", run.seed},
                   {"duration_s", run.duration_s},
                   {"daemons", run.daemon_count},
                   {"sessions", run.session_count},
                   {"monitors", run.monitor_count},
                   {"hosts", history->manifests.size()},
                   {"cores", run.core_count}};
  Report timeline;
  add_throughput(*history, report, timeline);
  report["faults"] = list_faults(*history, liveness);
  add_traffic(*history, liveness, report, timeline);
  add_spare_shares(*history, liveness, report);
  add_fault_latencies(*history, liveness, report);
  add_refusing_sessions(*history, liveness, report);
  add_process_totals(*history, liveness, report);
  report["monitor"] = *std::move(monitor);
  report["checked_messages"] = checked_count;
  report["checked_writes"] = checked_write_count;
  const bool has_operations = std::ranges::any_of(report["traffic"], [](const Report& traffic) {
    return traffic["completed"] != 0 || traffic["refused"] != 0 || traffic["reset"] != 0;
  });
  if (has_operations && checked_count == 0)
    findings.add_error("operations were issued, but no message was delivered");
  add_findings(findings, report);
  report["timeline"] = std::move(timeline);
  return report;
}

int get_exit_status(const Report& report) {
  if (std::ranges::any_of(report.at("violations"), [](const Report& count) { return count != 0; })) return 1;
  return report.at("errors").empty() ? 0 : 2;
}

std::string format_report_json(const Report& report) {
  return report.dump(2, ' ', false, Report::error_handler_t::replace) + "\n";
}

}  // namespace seqlink::check
