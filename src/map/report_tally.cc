#include "map/report_tally.h"

#include "map/timing.h"

namespace seqlink::map {

void Reporters::add_reporter(const MapEntry& reporter) {
  if (std::exchange(last_reporter, &reporter) == &reporter) return;
  ++count;
  if (hosts.size() < kRequiredHostCount) hosts.insert(reporter.host);
  if (failure_domains.size() < kRequiredHostCount) failure_domains.insert(get_failure_domain(reporter));
}

const MapEntry* ReportTally::find_target(std::string_view name, const proto::DaemonStatus& status) const {
  const MapEntry* target = map_.find_entry(name);
  // A report made before the target's latest boot or mark-up is about an earlier failure.
  const bool is_outdated =
      target != nullptr && target->state == DaemonState::up && target->state_epoch.value > status.map_epoch();
  return is_outdated ? nullptr : target;
}

void ReportTally::add_status(const MapEntry& reporter, const proto::DaemonStatus& status) {
  const bool is_credible = reporter.state == DaemonState::up &&
                           status.map_epoch() >= reporter.state_epoch.value && !status.is_discounted();
  for (const std::string& name : status.silent_peers()) {
    const MapEntry* target = find_target(name, status);
    if (target == nullptr) continue;
    DaemonReports& reports = reports_[target];
    reports.has_any_silence_report = true;
    if (!is_credible) continue;
    reports.silent.add_reporter(reporter);
    reports.silent_or_unreachable.add_reporter(reporter);
  }
  for (const std::string& name : status.no_progress_peers()) {
    if (const MapEntry* target = find_target(name, status)) failed_paths_.emplace_back(&reporter, target);
  }
  if (!is_credible) return;
  for (const std::string& name : status.refusing_peers()) {
    if (const MapEntry* target = find_target(name, status)) reports_[target].refusing.add_reporter(reporter);
  }
  for (const std::string& name : status.unreachable_peers()) {
    const MapEntry* target = find_target(name, status);
    // The change may have been one of the address.
    if (target == nullptr ||
        (target->state == DaemonState::up && target->changed_epoch.value > status.map_epoch()))
      continue;
    reports_[target].unreachable.add_reporter(reporter);
    reports_[target].silent_or_unreachable.add_reporter(reporter);
  }
}

void ReportTally::attribute_failed_paths() {
  std::unordered_map<std::string_view, std::set<std::string_view>> remote_hosts;
  for (const auto& [sender, receiver] : failed_paths_) {
    if (sender->host == receiver->host) continue;
    remote_hosts[sender->host].insert(receiver->host);
    remote_hosts[receiver->host].insert(sender->host);
  }
  for (const auto& [sender, receiver] : failed_paths_) {
    const std::size_t sender_count = remote_hosts[sender->host].size();
    const std::size_t receiver_count = remote_hosts[receiver->host].size();
    if (sender_count > receiver_count) reports_[sender].no_progress.add_reporter(*receiver);
    if (receiver_count > sender_count) reports_[receiver].no_progress.add_reporter(*sender);
  }
}

const DaemonReports& ReportTally::get_reports(const MapEntry& entry) const {
  const auto found = reports_.find(&entry);
  return found == reports_.end() ? no_reports_ : found->second;
}

}  // namespace seqlink::map
