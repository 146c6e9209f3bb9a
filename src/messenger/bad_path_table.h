// Remembers the pairs of IP addresses between which a messenger has replaced connections. The sessions have
// left a bad path within milliseconds, so nothing else would show it to an operator. Thread-safe; its mutex
// is a leaf lock.
#pragma once

#include <algorithm>
#include <map>

#include "common/mutex.h"
#include "seqlink/status.h"

namespace seqlink::detail {

class BadPathTable {
 public:
  void record_replacement(const std::string& local_ip, const std::string& remote_ip,
                          const std::string& peer_name, TimePoint now) {
    const MutexLock lock(mutex_);
    erase_expired_paths(now);
    ++replacement_count_;
    BadPath& path = paths_[{local_ip, remote_ip}];
    path = {local_ip, remote_ip, peer_name, path.replacement_count + 1, now};
  }

  // As for MessengerMetrics::bad_paths.
  [[nodiscard]] std::vector<BadPath> list_paths(TimePoint now) {
    const MutexLock lock(mutex_);
    erase_expired_paths(now);
    std::vector<const BadPath*> ranked_paths;
    ranked_paths.reserve(paths_.size());
    for (const auto& [ips, path] : paths_) ranked_paths.push_back(&path);
    // It is stable, so that equal paths do not replace each other's series at each scrape.
    std::ranges::stable_sort(ranked_paths, std::greater(), &BadPath::replacement_count);
    std::vector<BadPath> paths(std::min(ranked_paths.size(), BadPath::kMaxListedCount));
    for (std::size_t index = 0; index < paths.size(); ++index) paths[index] = *ranked_paths[index];
    return paths;
  }

  [[nodiscard]] std::uint64_t get_replacement_count() const {
    const MutexLock lock(mutex_);
    return replacement_count_;
  }

 private:
  void erase_expired_paths(TimePoint now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    std::erase_if(paths_,
                  [&](const auto& item) { return now - item.second.replaced_at >= BadPath::kLifetime; });
  }

  mutable Mutex mutex_;
  std::map<std::pair<std::string, std::string>, BadPath> paths_ ABSL_GUARDED_BY(mutex_);
  std::uint64_t replacement_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace seqlink::detail
