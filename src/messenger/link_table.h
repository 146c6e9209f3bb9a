// The links of one event loop, with their next deadlines. Thread-safe; its mutex is a leaf lock.
//
// A message can advance a deadline, while only a tick reads them. So the table is an unordered array, in
// which a change touches one cache line, and a tick touches no link that is not due.
#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <vector>

#include "common/mutex.h"
#include "seqlink/types.h"

namespace seqlink::detail {

class PeerLink;

class LinkTable {
 public:
  static constexpr TimePoint kInitialDeadline = TimePoint::min();

  void add_link(std::shared_ptr<PeerLink> link) {
    const MutexLock lock(mutex_);
    entries_.push_back({kInitialDeadline, std::move(link)});
    link_count_ = entries_.size();
  }

  // The caller keeps a reference to the link, so that it is not destroyed under the lock.
  void remove_link(const PeerLink* link) {
    const MutexLock lock(mutex_);
    const std::size_t index = find_link(link);
    if (index == entries_.size()) return;
    std::swap(entries_[index], entries_.back());
    entries_.pop_back();
    link_count_ = entries_.size();
  }

  // Has no effect on a link that was removed. `index_hint` may have any value, and is updated.
  void set_deadline(const PeerLink* link, std::size_t& index_hint, TimePoint deadline) {
    const MutexLock lock(mutex_);
    if (index_hint >= entries_.size() || entries_[index_hint].link.get() != link)
      index_hint = find_link(link);
    if (index_hint < entries_.size()) entries_[index_hint].deadline = deadline;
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
  [[nodiscard]] std::vector<std::shared_ptr<PeerLink>> list_links() const {
    return list_due_links(TimePoint::max());
  }
  [[nodiscard]] TimePoint get_earliest_deadline() const {
    TimePoint deadline = TimePoint::max();
    const MutexLock lock(mutex_);
    for (const Entry& entry : entries_) deadline = std::min(deadline, entry.deadline);
    return deadline;
  }
  [[nodiscard]] std::size_t get_link_count() const { return link_count_; }

  void clear_links() {
    std::vector<Entry> entries;  // Destroyed after the lock is released.
    const MutexLock lock(mutex_);
    entries.swap(entries_);
    link_count_ = 0;
  }

 private:
  struct Entry {
    TimePoint deadline;
    std::shared_ptr<PeerLink> link;
  };

  // Returns entries_.size() if there is no such link.
  [[nodiscard]] std::size_t find_link(const PeerLink* link) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return std::ranges::find(entries_, link, [](const Entry& entry) { return entry.link.get(); }) -
           entries_.begin();
  }

  mutable Mutex mutex_;
  std::vector<Entry> entries_ ABSL_GUARDED_BY(mutex_);
  std::atomic<std::size_t> link_count_ = 0;
};

}  // namespace seqlink::detail
