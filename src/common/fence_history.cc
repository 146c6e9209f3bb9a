#include "common/fence_history.h"

#include <algorithm>

#include "common/client_id.h"

namespace seqlink {

void FenceHistory::add_fence(std::string_view client_id, MapEpoch epoch) {
  const MutexLock lock(mutex_);
  if (recent_epochs_.size() == capacity_) {
    for (const auto& [client, forgotten_epoch] : older_epochs_)
      unknown_epoch_ = std::max(unknown_epoch_, forgotten_epoch);
    older_epochs_ = std::exchange(recent_epochs_, {});
  }
  MapEpoch& known_epoch = recent_epochs_[make_client_key(client_id)];
  known_epoch = std::max(known_epoch, epoch);
  last_epoch_ = std::max(last_epoch_.load(), epoch);
}

void FenceHistory::add_unknown_fences(MapEpoch epoch) {
  const MutexLock lock(mutex_);
  unknown_epoch_ = std::max(unknown_epoch_, epoch);
  last_epoch_ = std::max(last_epoch_.load(), epoch);
}

MapEpoch FenceHistory::find_fence_epoch(detail::ClientKey client) const {
  const MutexLock lock(mutex_);
  MapEpoch epoch = unknown_epoch_;
  for (const Epochs* epochs : {&recent_epochs_, &older_epochs_}) {
    if (const auto found = epochs->find(client); found != epochs->end())
      epoch = std::max(epoch, found->second);
  }
  return epoch;
}

}  // namespace seqlink
