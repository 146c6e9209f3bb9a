#include "messenger/map_epoch_source.h"

namespace seqlink::detail {

void MapEpochSource::add_waiter(const std::shared_ptr<flow::WakeupHandler>& waiter, MapEpoch known_epoch) {
  {
    const MutexLock lock(mutex_);
    if (epoch_.load() == known_epoch) {
      // Clients can come and go without end while the epoch stays.
      if (waiters_.size() == waiters_.capacity())
        std::erase_if(waiters_, [](const auto& other) { return other.expired(); });
      waiters_.push_back(waiter);
      return;
    }
  }
  waiter->schedule_wakeup();
}

void MapEpochSource::set_epoch(MapEpoch epoch) {
  std::vector<std::weak_ptr<flow::WakeupHandler>> waiters;
  {
    const MutexLock lock(mutex_);
    if (epoch <= epoch_.load()) return;
    epoch_ = epoch;
    waiters.swap(waiters_);
  }
  for (const auto& weak_waiter : waiters) {
    if (const auto waiter = weak_waiter.lock()) waiter->schedule_wakeup();
  }
}

}  // namespace seqlink::detail
