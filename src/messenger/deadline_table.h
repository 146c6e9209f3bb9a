// The next deadline of each link of one event loop. Thread-safe; its mutex is a leaf lock.
//
// A message can advance a deadline, while only a tick reads them. So the table is an unordered array, in
// which a change touches one cache line, and a tick touches no link that is not due.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "common/mutex.h"
#include "seqlink/types.h"

namespace seqlink::detail {

class PeerLink;

class DeadlineTable {
 public:
  static constexpr TimePoint kInitialDeadline = TimePoint::min();

  // Returns the link's index.
  [[nodiscard]] std::size_t add_link(std::shared_ptr<PeerLink> link) {
    const MutexLock lock(mutex_);
    const auto index =
        static_cast<std::size_t>(std::ranges::find(entries_, nullptr, &Entry::link) - entries_.begin());
    if (index == entries_.size()) entries_.emplace_back();
    entries_[index] = {kInitialDeadline, std::move(link)};
    return index;
  }

  // The caller keeps a reference to the link, so that it is not destroyed under the lock.
  void remove_link(const PeerLink* link) {
    const MutexLock lock(mutex_);
    for (Entry& entry : entries_) {
      if (entry.link.get() == link) entry = {};
    }
  }

  // Has no effect on a link that was removed.
  void set_deadline(std::size_t index, const PeerLink* link, TimePoint deadline) {
    const MutexLock lock(mutex_);
    if (index < entries_.size() && entries_[index].link.get() == link) entries_[index].deadline = deadline;
  }

  // The links stay in the table.
  [[nodiscard]] std::vector<std::shared_ptr<PeerLink>> list_due_links(TimePoint now) const {
    std::vector<std::shared_ptr<PeerLink>> due_links;
    const MutexLock lock(mutex_);
    for (const Entry& entry : entries_) {
      if (entry.deadline <= now) due_links.push_back(entry.link);
    }
    return due_links;
  }

  void clear_links() {
    std::vector<Entry> entries;  // Destroyed after the lock is released.
    const MutexLock lock(mutex_);
    entries.swap(entries_);
  }

 private:
  struct Entry {
    TimePoint deadline = TimePoint::max();
    std::shared_ptr<PeerLink> link;  // Null in a free entry.
  };

  mutable Mutex mutex_;
  std::vector<Entry> entries_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace seqlink::detail
