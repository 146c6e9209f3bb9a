#include "cluster/crash_checker.h"

#include <algorithm>

#include "map/timing.h"

namespace seqlink::cluster {

using map::proto::CrashReport;

std::vector<AddressProbe> CrashChecker::schedule_probes(const map::proto::CrashQueries& queries,
                                                        const map::DaemonMap& daemon_map,
                                                        std::string_view host,
                                                        const std::vector<SessionStatus>& sessions,
                                                        TimePoint now) {
  std::vector<AddressProbe> probes;
  for (const map::proto::CrashQuery& query : queries.queries()) {
    const map::MapEntry* entry = daemon_map.find_entry(query.name());
    // With an outdated map, this daemon would probe the address of another process.
    if (entry == nullptr || entry->state != DaemonState::up ||
        entry->changed_epoch.value < query.address_epoch())
      continue;
    const auto session = std::ranges::find(sessions, entry->name, &SessionStatus::peer_name);
    const bool is_connected = session != sessions.end() && session->peer_incarnation == entry->incarnation &&
                              session->connection.state != ConnectionState::disconnected;
    queries_[entry->name] = {.id = query.id(),
                             .start_time = now,
                             .is_on_same_host = entry->host == host,
                             .result = is_connected ? CrashReport::CONNECTED : CrashReport::UNKNOWN};
    has_new_result_ |= is_connected;
    probes.push_back({.peer_name = entry->name,
                      .address = entry->address,
                      .purpose = ProbePurpose::crash,
                      .crash_query_id = query.id()});
  }
  return probes;
}

void CrashChecker::record_result(const AddressProbe& probe, ProbeResult result, bool has_route) {
  const auto found = queries_.find(probe.peer_name);
  if (found == queries_.end() || found->second.id != probe.crash_query_id) return;
  Query& query = found->second;
  if (result == ProbeResult::reached) {
    query.result = CrashReport::ALIVE;
  } else if (query.result == CrashReport::UNKNOWN && (has_route || query.is_on_same_host)) {
    if (result == ProbeResult::refused || result == ProbeResult::other_name)
      query.result = CrashReport::REFUSED;
    if (result == ProbeResult::closed) query.result = CrashReport::CLOSED;
  }
  has_new_result_ |= query.result != CrashReport::UNKNOWN;
}

void CrashChecker::add_reports(map::proto::DaemonStatus& status, TimePoint now) {
  has_new_result_ = false;
  std::erase_if(queries_,
                [&](const auto& item) { return now - item.second.start_time > map::kReportLifetime; });
  for (const auto& [name, query] : queries_) {
    if (query.result == CrashReport::UNKNOWN) continue;
    CrashReport& report = *status.add_crash_reports();
    report.set_name(name);
    report.set_query_id(query.id);
    report.set_result(query.result);
  }
}

}  // namespace seqlink::cluster
