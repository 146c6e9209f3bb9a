// The map epoch up to which a messenger dispatches, the links that wait for a later one, and the fences so
// far. Thread-safe.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "common/fence_history.h"
#include "common/mutex.h"
#include "flow/wakeup_handler.h"
#include "messenger/map_access.h"

namespace seqlink::detail {

class MapEpochSource {
 public:
  // Precondition: no other thread uses the messenger yet.
  void set_fetcher(MapAccess::EpochFetcher fetch_epoch) { fetch_epoch_ = std::move(fetch_epoch); }
  // Empty without a fetcher.
  [[nodiscard]] std::optional<MapEpoch> get_epoch() const {
    return fetch_epoch_ ? std::optional(epoch_.load()) : std::nullopt;
  }
  // The process has this epoch, although on_map_change may not have seen it yet.
  [[nodiscard]] MapEpoch get_received_epoch() const { return received_epoch_; }
  void set_received_epoch(MapEpoch epoch) { received_epoch_ = epoch; }
  // Whether the process has followed the map, and no longer learns of its changes.
  [[nodiscard]] bool has_stopped_following() const { return has_stopped_following_; }
  void stop_following() { has_stopped_following_ = fetch_epoch_ != nullptr; }
  [[nodiscard]] FenceHistory& get_fence_history() { return fence_history_; }
  void fetch_epoch(MapEpoch epoch) const {
    if (fetch_epoch_) fetch_epoch_(epoch);
  }
  // Wakes `waiter` once the epoch exceeds `known_epoch`.
  void add_waiter(const std::shared_ptr<flow::WakeupHandler>& waiter, MapEpoch known_epoch);
  void set_epoch(MapEpoch epoch);

 private:
  MapAccess::EpochFetcher fetch_epoch_;
  FenceHistory fence_history_;
  std::atomic<bool> has_stopped_following_ = false;
  std::atomic<MapEpoch> received_epoch_;
  std::atomic<MapEpoch> epoch_;  // Changes only under mutex_.
  Mutex mutex_;                  // No other mutex is taken under it.
  std::vector<std::weak_ptr<flow::WakeupHandler>> waiters_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace seqlink::detail
