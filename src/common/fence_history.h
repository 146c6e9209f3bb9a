// The last map epoch in which each client was on the blocklist, as far as this process knows. It decides
// whether a forward is fenced. Sans-I/O and thread-safe.
//
// A primary dispatches a client's message only while that client is not blocklisted in its own map, and
// stamps it with that map's epoch. So the message precedes every entry that exists in a later epoch. Such an
// entry fences the message for good, even if the entry has ended: its client has lost its locks, and a
// successor may have written since.
//
// Invariant: once the process has recorded every update through epoch E, is_fenced is true for an origin if
// its client is blocklisted in any epoch above the origin's and through E. Without such an entry, it is true
// only if an entry of an unknown client may exist in those epochs. A true result never changes.
#pragma once

#include <atomic>
#include <map>

#include "common/mutex.h"
#include "seqlink/cluster_map.h"
#include "seqlink/message.h"

namespace seqlink {

class FenceHistory {
 public:
  // It remembers at least the latest `capacity` clients, and at most twice as many.
  explicit FenceHistory(std::size_t capacity = kMaxBlocklistEntryCount) : capacity_(capacity) {}

  // `client_id` is on the blocklist in `epoch`.
  void add_fence(std::string_view client_id, MapEpoch epoch);
  // Any client may have been on it in an epoch through `epoch`.
  void add_unknown_fences(MapEpoch epoch);

  // Every daemon gets a fence at once, so nearly all origins are of a later epoch, and need no lookup.
  [[nodiscard]] bool is_fenced(const MessageOrigin& origin) const {
    return origin && origin.map_epoch < last_epoch_.load() &&
           find_fence_epoch(origin.client) > origin.map_epoch;
  }

 private:
  using Epochs = std::map<detail::ClientKey, MapEpoch>;

  [[nodiscard]] MapEpoch find_fence_epoch(detail::ClientKey client) const;

  const std::size_t capacity_;
  std::atomic<MapEpoch> last_epoch_;  // The highest of all the epochs below. It changes under mutex_.
  mutable Mutex mutex_;               // No other mutex is taken under it.
  Epochs recent_epochs_ ABSL_GUARDED_BY(mutex_);
  Epochs older_epochs_ ABSL_GUARDED_BY(mutex_);
  MapEpoch unknown_epoch_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace seqlink
