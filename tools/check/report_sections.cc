#include "check/report_sections.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

namespace seqlink::check {
namespace {

// A missing or null figure is a dash.
std::string format_field(const Report& object, const std::string& key) {
  return object.contains(key) && !object.at(key).is_null() ? format_number(object.at(key)) : "-";
}

std::string format_mib(const Report& object, const char* key) {
  return format_number(object.at(key).get<double>() / (1 << 20)) + " MiB";
}

ReportSection make_totals_section(const Report& report) {
  const auto field = [&](const char* key) { return format_field(report, key); };
  return {"Totals",
          false,
          {{"messages/s", field("messages_per_s")},
           {"payload/s", format_mib(report, "payload_bytes_per_s")},
           {"CPU per message", field("cpu_us_per_message") + " us"},
           {"hottest daemon, messages/s delivered", field("hottest_daemon_messages_per_s")},
           {"hottest daemon, cores", field("hottest_daemon_cores")},
           {"peak resident memory", format_mib(report, "max_rss_bytes")},
           {"peak queue memory", format_mib(report, "max_queue_bytes")},
           {"queue limit", format_mib(report, "queue_limit_bytes")},
           {"backpressure (would_block)", field("would_block_count")},
           {"handshakes", field("handshakes")},
           {"connections replaced while blocked", field("connections_replaced_while_blocked")},
           {"session resets", field("session_resets")},
           {"longest reconnect", field("max_reconnect_ms") + " ms"},
           {"false mark-downs", field("false_mark_downs")},
           {"false unresponsive verdicts", field("false_unresponsive")},
           {"healthy operations over 1 s", field("healthy_operations_over_1_s")},
           {"retried operations", field("retried_operations")},
           {"hedged calls (%)", field("hedged_percent")},
           {"hedged calls without a fault (%)", field("quiet_hedged_percent")}}};
}

ReportSection make_traffic_section(const Report& report) {
  ReportSection section{"Traffic (latency in ms)",
                        true,
                        {{"name", "completed", "refused", "reset", "p50", "p99", "p99.9", "max",
                          "worst 1 s p99", "healthy p99", "healthy max"}}};
  for (const auto& traffic : report.at("traffic").items()) {
    auto& row = section.rows.emplace_back(1, traffic.key());
    for (const char* key : {"completed", "refused", "reset", "p50_ms", "p99_ms", "p999_ms", "max_ms",
                            "worst_second_p99_ms", "healthy_p99_ms", "healthy_max_ms"}) {
      row.push_back(format_field(traffic.value(), key));
    }
  }
  return section;
}

ReportSection make_refusal_section(const Report& report) {
  ReportSection section{"Sessions that refused most",
                        true,
                        {{"daemons", "refused", "outside faults", "sender cores", "its machine (%)",
                          "receiver cores", "its machine (%)"}}};
  for (const Report& session : report.at("refusing_sessions")) {
    auto& row = section.rows.emplace_back(
        std::vector{fmt::format("{} to {}", session.at("sender").at("daemon").dump(),
                                session.at("receiver").at("daemon").dump()),
                    format_field(session, "refused"), format_field(session, "quiet_refused")});
    for (const char* side : {"sender", "receiver"}) {
      row.push_back(format_field(session.at(side), "cores"));
      row.push_back(format_field(session.at(side), "host_busy_percent"));
    }
  }
  return section;
}

ReportSection make_fault_section(const Report& report) {
  ReportSection section{"Faults",
                        true,
                        {{"kind", "at (s)", "duration (s)", "targets", "unresponsive (ms)", "detection (ms)",
                          "recovery (ms)"}}};
  for (const Report& fault : report.at("faults")) {
    section.rows.push_back({fault.at("kind").get<std::string>() + (fault.at("external") ? " (external)" : ""),
                            format_field(fault, "at_s"), format_field(fault, "duration_s"),
                            format_field(fault, "targets"), format_field(fault, "unresponsive_ms"),
                            format_field(fault, "detection_ms"),
                            (fault.at("recovered") ? "" : "over ") + format_field(fault, "recovery_ms")});
  }
  return section;
}

std::string format_fault_name(const Report& fault) {
  return fmt::format("{} at {} s", fault.at("kind").get<std::string>(), format_field(fault, "at_s"));
}

ReportSection make_surviving_section(const Report& report) {
  ReportSection section{"Operations of surviving sources (latency in ms)",
                        true,
                        {{"fault", "traffic", "worst 1 s p99", "max", "refused", "reset", "p99 after verdict",
                          "over 100 ms", "over 1 s", "worst source p99"}}};
  for (const Report& fault : report.at("faults")) {
    for (const auto& traffic : report.at("traffic").items()) {
      auto& row = section.rows.emplace_back(std::vector{format_fault_name(fault), traffic.key()});
      for (const char* key : {"surviving_worst_second_p99_ms", "surviving_max_ms", "surviving_refused",
                              "surviving_reset", "surviving_after_verdict_p99_ms", "surviving_over_100_ms",
                              "surviving_over_1_s", "surviving_worst_source_p99_ms"})
        row.push_back(format_field(fault.at(key), traffic.key()));
    }
  }
  return section;
}

ReportSection make_network_section(const Report& network) {
  const auto field = [&](const char* key) { return format_field(network, key); };
  return {"Emulated network",
          false,
          {{"packets", field("packets")},
           {"dropped by loss_percent", field("lost_packets")},
           {"dropped by packets_per_s", field("rate_limited_packets")},
           {"dropped by an overloaded relay", field("overrun_packets")},
           {"relayed over 5 ms late", field("late_packets")},
           {"relay CPU per packet", field("cpu_us_per_packet") + " us"}}};
}

// Names the faults on daemons whose figure `key` of stream `name` is at least `minimum`, the highest first.
std::string list_faults_reaching(const Report& report, const char* key, const std::string& name,
                                 double minimum) {
  constexpr std::size_t kMaxNameCount = 3;
  std::multimap<double, std::string, std::greater<>> ranking;
  for (const Report& fault : report.at("faults")) {
    const double value = fault.at(key).at(name);
    if (value >= minimum && fault.at("targets") != fault.at("monitor_targets"))
      ranking.emplace(value, format_fault_name(fault));
  }
  std::vector<std::string> names;
  for (const auto& [value, fault_name] : ranking) {
    if (names.size() < kMaxNameCount) names.push_back("the " + fault_name);
  }
  if (ranking.size() > names.size()) names.push_back(fmt::format("{} more", ranking.size() - names.size()));
  return fmt::format("{}", fmt::join(names, " and "));
}

// Says which faults coincide with a stream's high p99 and with its reset operations.
void describe_fault_effects(const Report& report, const std::string& name, std::vector<std::string>& lines) {
  constexpr double kHighLatencyFactor = 3;
  const Report& traffic = report.at("traffic").at(name);
  const double p99_ms = traffic.at("p99_ms");
  const double quiet_p99_ms = traffic.at("quiet_p99_ms");
  const std::string slow_faults =
      list_faults_reaching(report, "worst_second_p99_ms", name, p99_ms / kHighLatencyFactor);
  if (quiet_p99_ms > 0 && p99_ms > kHighLatencyFactor * quiet_p99_ms && !slow_faults.empty()) {
    lines.push_back(fmt::format("{}: the p99 of {} ms comes from {}; without a fault it is {} ms", name,
                                format_number(p99_ms), slow_faults, format_number(quiet_p99_ms)));
  }
  if (const std::string faults = list_faults_reaching(report, "reset", name, 1); !faults.empty()) {
    lines.push_back(fmt::format(
        "{}: {} operations were reset during {}, and {} without a fault", name,
        format_number(traffic.at("reset").get<double>() - traffic.at("quiet_reset").get<double>()), faults,
        format_field(traffic, "quiet_reset")));
  }
}

ReportSection make_monitor_section(const Report& monitor) {
  const auto field = [&](const char* key) { return format_field(monitor, key); };
  ReportSection section{"Monitors",
                        false,
                        {{"commits", field("commits")},
                         {"commit p99", field("commit_p99_ms") + " ms"},
                         {"longest unavailability", field("max_unavailable_ms") + " ms"},
                         {"reads", field("reads")},
                         {"writes with unknown outcome", field("unknown_writes")},
                         {"syncs", field("syncs")},
                         {"longest sync", field("max_sync_ms") + " ms"},
                         {"synced/s", format_mib(monitor, "sync_bytes_per_s")},
                         {"stores compared", field("checked_dumps")}}};
  if (monitor.contains("locks")) {
    section.rows.push_back({"lock holders fenced", format_field(monitor.at("locks"), "fences")});
    section.rows.push_back({"their writes refused", format_field(monitor.at("locks"), "refusals")});
  }
  return section;
}

// Escapes control characters, so that a name cannot add a line or a terminal command.
std::string escape_for_terminal(const std::string& text) {
  const bool has_control =
      std::ranges::any_of(text, [](unsigned char byte) { return byte < 32 || byte == 127; });
  return has_control ? absl::Utf8SafeCHexEscape(text) : text;
}

std::string format_section(ReportSection section) {
  std::vector<std::size_t> widths(section.rows[0].size());
  for (auto& row : section.rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      row[column] = escape_for_terminal(row[column]);
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text = fmt::format("\n{}\n", section.title);
  for (const auto& row : section.rows) {
    text += fmt::format("  {:<{}}", row[0], widths[0]);
    for (std::size_t column = 1; column < row.size(); ++column) {
      text += fmt::format("  {:>{}}", row[column], widths[column]);
    }
    text += '\n';
  }
  return text;
}

}  // namespace

std::string format_number(double value) {
  if (std::abs(value) < 99.95) return fmt::format("{:.3g}", value);
  return fmt::format("{}", fmt::group_digits(static_cast<std::uint64_t>(std::round(std::abs(value)))))
      .insert(0, value < 0 ? "-" : "");
}

std::vector<ReportSection> list_report_sections(const Report& report) {
  std::vector<ReportSection> sections{make_totals_section(report)};
  if (!report.at("traffic").empty()) sections.push_back(make_traffic_section(report));
  if (!report.at("refusing_sessions").empty()) sections.push_back(make_refusal_section(report));
  if (!report.at("faults").empty()) {
    sections.push_back(make_fault_section(report));
    sections.push_back(make_surviving_section(report));
  }
  if (report.contains("network")) sections.push_back(make_network_section(report.at("network")));
  if (report.at("monitors") != 0) sections.push_back(make_monitor_section(report.at("monitor")));
  ReportSection& violations = sections.emplace_back(ReportSection{"Violations"});
  for (const auto& violation : report.at("violations").items()) {
    violations.rows.push_back({violation.key(), format_number(violation.value())});
  }
  return sections;
}

std::string describe_run(const Report& report) {
  return fmt::format(
      "{} daemons, {} sessions, {} monitors, {} cores, {} s; transport {}, security {}, rate scale {}, seed "
      "{}; seqlink {}, {}",
      format_field(report, "daemons"), format_field(report, "sessions"), format_field(report, "monitors"),
      format_field(report, "cores"), format_field(report, "duration_s"),
      report.at("transport").get<std::string>(), report.at("security").get<std::string>(),
      format_field(report, "rate_scale"), report.at("seed").get<std::uint64_t>(),
      report.at("version").get<std::string>(), report.at("start_time").get<std::string>());
}

std::vector<std::string> describe_verdict(const Report& report) {
  constexpr std::array kResults = {"PASS: every tested promise held", "FAIL: a promise was violated",
                                   "INCOMPLETE: no violation found, but the run has errors"};
  std::vector<std::string> lines{fmt::format("{} ({} messages checked)", kResults.at(get_exit_status(report)),
                                             format_field(report, "checked_messages"))};
  if (report.at("monitor").value("syncs", 0) == 0) lines.emplace_back("P5 was not tested: no monitor synced");
  if (report.at("healthy_operations_over_1_s") != 0) {
    lines.push_back(
        fmt::format("{} operations between healthy daemons missed P3's 1 s; only those over 5 s fail a run",
                    format_field(report, "healthy_operations_over_1_s")));
  }
  for (const auto& traffic : report.at("traffic").items())
    describe_fault_effects(report, traffic.key(), lines);
  for (const Report& detail : report.at("violation_details")) lines.push_back(detail);
  for (const Report& error : report.at("errors")) lines.push_back("error: " + error.get<std::string>());
  return lines;
}

std::string format_report_table(const Report& report) {
  std::string text =
      escape_for_terminal(report.at("workload").get<std::string>() + ": " + describe_run(report)) + "\n";
  for (ReportSection& section : list_report_sections(report)) text += format_section(std::move(section));
  text += '\n';
  for (const std::string& line : describe_verdict(report)) text += escape_for_terminal(line) + "\n";
  return text;
}

}  // namespace seqlink::check
