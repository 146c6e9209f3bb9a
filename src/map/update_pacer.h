// Limits the bytes of the large map updates that subscribers have not confirmed, and queues the other
// subscribers. Sans-I/O, and owned by the map service's thread. See journal/monitor-scale.md.
//
// Thousands of starting processes each need the whole map. Sent at once, it would fill the send limit, and
// the messenger would evict the slowest readers, which then need the whole map again.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <utility>

#include "seqlink/cluster_map.h"

namespace seqlink::map {

class UpdatePacer {
 public:
  static constexpr std::size_t kMaxSmallUpdateBytes = std::size_t{32} << 10;
  // A subscriber confirms with its next message, so this passes in about half of kStatusInterval.
  static constexpr std::size_t kMaxUnconfirmedBytes = std::size_t{256} << 20;
  // Paused subscribers must not hold up the others for longer.
  static constexpr Duration kConfirmationTimeout = std::chrono::seconds(3);

  // If it returns false, the subscriber waits for take_next_subscriber, or its confirmation is awaited.
  [[nodiscard]] bool admit_update(const std::string& peer_name, std::size_t size_bytes, MapEpoch epoch,
                                  TimePoint now);
  // The subscriber has `epoch`.
  void handle_confirmation(const std::string& peer_name, MapEpoch epoch);
  // Its updates were refused, or its session has ended.
  void release_updates(const std::string& peer_name);
  // The next admit_update, if it is for this subscriber, passes the queue.
  [[nodiscard]] std::optional<std::string> take_next_subscriber(TimePoint now);

 private:
  struct Unconfirmed {
    std::size_t byte_count = 0;
    MapEpoch epoch;  // Of the last update.
    TimePoint deadline;
  };

  std::unordered_map<std::string, Unconfirmed> unconfirmed_;
  std::size_t unconfirmed_bytes_ = 0;
  std::deque<std::pair<TimePoint, std::string>> deadlines_;
  std::deque<std::string> queue_;
  std::unordered_set<std::string> waiting_names_;  // Those of queue_.
  std::string next_name_;
};

inline bool UpdatePacer::admit_update(const std::string& peer_name, std::size_t size_bytes, MapEpoch epoch,
                                      TimePoint now) {
  const bool is_next = std::exchange(next_name_, {}) == peer_name;
  if (size_bytes <= kMaxSmallUpdateBytes) return true;
  // One merged update after the confirmation is smaller than several.
  if (unconfirmed_bytes_ >= kMaxUnconfirmedBytes / 4 && unconfirmed_.contains(peer_name)) return false;
  if (!is_next && (unconfirmed_bytes_ >= kMaxUnconfirmedBytes || !queue_.empty())) {
    if (waiting_names_.insert(peer_name).second) queue_.push_back(peer_name);
    return false;
  }
  Unconfirmed& updates = unconfirmed_[peer_name];
  updates = {updates.byte_count + size_bytes, epoch, now + kConfirmationTimeout};
  unconfirmed_bytes_ += size_bytes;
  deadlines_.emplace_back(updates.deadline, peer_name);
  return true;
}

inline void UpdatePacer::handle_confirmation(const std::string& peer_name, MapEpoch epoch) {
  if (unconfirmed_.empty()) return;
  if (const auto found = unconfirmed_.find(peer_name);
      found != unconfirmed_.end() && found->second.epoch <= epoch)
    release_updates(peer_name);
}

inline void UpdatePacer::release_updates(const std::string& peer_name) {
  if (const auto updates = unconfirmed_.extract(peer_name)) unconfirmed_bytes_ -= updates.mapped().byte_count;
}

inline std::optional<std::string> UpdatePacer::take_next_subscriber(TimePoint now) {
  for (; !deadlines_.empty() && deadlines_.front().first <= now; deadlines_.pop_front()) {
    const auto found = unconfirmed_.find(deadlines_.front().second);
    if (found != unconfirmed_.end() && found->second.deadline <= now)
      release_updates(deadlines_.front().second);
  }
  if (queue_.empty() || unconfirmed_bytes_ >= kMaxUnconfirmedBytes) return std::nullopt;
  next_name_ = std::move(queue_.front());
  queue_.pop_front();
  waiting_names_.erase(next_name_);
  return next_name_;
}

}  // namespace seqlink::map
