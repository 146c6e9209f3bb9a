#include "map/bad_path_reports.h"

#include <algorithm>

#include "seqlink/status.h"

namespace seqlink::map {

void BadPathReports::record_status(const proto::DaemonStatus& status) {
  if (status.bad_paths().empty() && !reports_.contains(status.name())) return;
  const MapEntry* entry = map_.find_entry(status.name());
  if (entry == nullptr || !is_status_of_entry(status, *entry) || status.is_disconnected()) return;
  std::vector<proto::BadPathReport>& reports = reports_[status.name()];
  reports.clear();
  for (const proto::BadPathReport& report : status.bad_paths()) {
    if (reports.size() < BadPath::kMaxListedCount && validate_name(report.peer_name()))
      reports.push_back(report);
  }
  if (reports.empty()) reports_.erase(status.name());
}

std::vector<BadHostPair> BadPathReports::list_host_pairs() const {
  std::map<std::pair<std::string, std::string>, std::uint64_t> counts;
  for (const auto& [name, reports] : reports_) {
    const MapEntry* entry = map_.find_entry(name);
    // No later status would end its report.
    if (entry == nullptr || entry->state != DaemonState::up) continue;
    for (const proto::BadPathReport& report : reports) {
      const MapEntry* peer = map_.find_entry(report.peer_name());
      const std::string& peer_host = peer != nullptr ? peer->host : report.peer_name();
      counts[std::minmax(entry->host, peer_host)] += report.replacement_count();
    }
  }
  std::vector<BadHostPair> pairs;
  pairs.reserve(counts.size());
  for (const auto& [hosts, count] : counts) pairs.push_back({hosts.first, hosts.second, count});
  std::ranges::stable_sort(pairs, std::greater(), &BadHostPair::replacement_count);
  pairs.resize(std::min(pairs.size(), BadHostPair::kMaxListedCount));
  return pairs;
}

}  // namespace seqlink::map
