#include "monitor/service/watch_table.h"

#include "monitor/service/prefix_search.h"

namespace seqlink::monitor {

void WatchTable::add_watch(PendingRead watch) {
  std::vector<Summary>& summaries = summaries_by_client_[watch.client_name];
  const auto entry =
      entries_by_prefix_.emplace(watch.request.watch().prefix(), Entry{.summary_index = summaries.size()});
  summaries.push_back({watch.wait_deadline, watch.request.request_number(), entry});
  entry->second.watch = std::move(watch);
}

PendingRead WatchTable::take_watch(Entries::iterator entry) {
  const auto client = summaries_by_client_.find(entry->second.watch.client_name);
  std::vector<Summary>& summaries = client->second;
  summaries.back().entry->second.summary_index = entry->second.summary_index;
  summaries[entry->second.summary_index] = summaries.back();
  summaries.pop_back();
  if (summaries.empty()) summaries_by_client_.erase(client);
  return std::move(entries_by_prefix_.extract(entry).mapped().watch);
}

std::vector<PendingRead> WatchTable::take_matching_watches(std::string_view key) {
  std::vector<PendingRead> watches;
  for (const Entries::iterator entry : find_prefixes(entries_by_prefix_, key))
    watches.push_back(take_watch(entry));
  return watches;
}

std::vector<PendingRead> WatchTable::take_expired_watches(TimePoint time) {
  std::vector<Entries::iterator> entries;
  for (const auto& [client_name, summaries] : summaries_by_client_) {
    for (const Summary& summary : summaries) {
      if (summary.wait_deadline <= time) entries.push_back(summary.entry);
    }
  }
  std::vector<PendingRead> watches;
  watches.reserve(entries.size());
  for (const Entries::iterator entry : entries) watches.push_back(take_watch(entry));
  return watches;
}

std::map<std::string, client::proto::WatchProgress> WatchTable::list_request_numbers() const {
  std::map<std::string, client::proto::WatchProgress> progress_by_client;
  for (const auto& [client_name, summaries] : summaries_by_client_) {
    client::proto::WatchProgress& progress = progress_by_client[client_name];
    for (const Summary& summary : summaries) progress.add_request_numbers(summary.request_number);
  }
  return progress_by_client;
}

}  // namespace seqlink::monitor
