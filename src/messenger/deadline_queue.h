// The links of one event loop, ordered by their next deadline. Thread-safe; its mutex is a leaf lock.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "common/mutex.h"
#include "seqlink/types.h"

namespace seqlink::detail {

class PeerLink;

class DeadlineQueue {
 public:
  static constexpr TimePoint kInitialDeadline = TimePoint::min();

  void add_link(const std::shared_ptr<PeerLink>& link) {
    const MutexLock lock(mutex_);
    links_.emplace(Key{kInitialDeadline, link.get()}, link);
  }

  // The caller keeps a reference to the link, so that it is not destroyed under the lock.
  void remove_link(const PeerLink* link) {
    const MutexLock lock(mutex_);
    std::erase_if(links_, [link](const auto& entry) { return entry.second.get() == link; });
  }

  // Has no effect on a link that was removed.
  void move_deadline(const PeerLink* link, TimePoint old_deadline, TimePoint new_deadline) {
    const MutexLock lock(mutex_);
    auto node = links_.extract(Key{old_deadline, link});
    if (!node) return;
    node.key().first = new_deadline;
    links_.insert(std::move(node));
  }

  // The links stay in the queue.
  [[nodiscard]] std::vector<std::shared_ptr<PeerLink>> list_due_links(TimePoint now) const {
    std::vector<std::shared_ptr<PeerLink>> due_links;
    const MutexLock lock(mutex_);
    for (auto entry = links_.begin(); entry != links_.end() && entry->first.first <= now; ++entry)
      due_links.push_back(entry->second);
    return due_links;
  }

  void clear_links() {
    Links links;  // Destroyed after the lock is released.
    const MutexLock lock(mutex_);
    links.swap(links_);
  }

 private:
  using Key = std::pair<TimePoint, const PeerLink*>;
  using Links = std::map<Key, std::shared_ptr<PeerLink>>;

  mutable Mutex mutex_;
  Links links_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace seqlink::detail
