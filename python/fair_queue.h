// A queue in which peers take turns, and each peer's channels share its turns by their weights, as they share
// a dispatch thread. The values of one channel keep their order. Not thread-safe.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <numeric>
#include <string>
#include <unordered_map>

#include "common/backlog_allocator.h"
#include "seqlink/config.h"

namespace seqlink::python {

using ChannelWeights = decltype(MessengerConfig::channel_weights);

template <typename Value>
class FairQueue {
 public:
  explicit FairQueue(const ChannelWeights& weights) : weights_(weights) {}

  [[nodiscard]] bool is_empty() const { return front_values_.empty() && turns_.empty(); }

  // Omits the values that are held, or have been moved to the front.
  [[nodiscard]] std::size_t count_values(const std::string& peer_name, Channel max_channel) const {
    const auto peer = peers_.find(peer_name);
    if (peer == peers_.end()) return 0;
    const auto& counts = peer->second.value_counts;
    return std::reduce(counts.begin(), counts.begin() + max_channel + 1);
  }

  void push_value(const std::string& peer_name, Channel channel, Value value) {
    if (const auto hold = holds_.empty() ? holds_.end() : holds_.find(peer_name);
        hold != holds_.end() && hold->second.contains_value(channel, value))
      return hold->second.entries.push_back({std::move(value), channel});
    PeerQueue& peer = find_or_add_peer(peer_name);
    const double time = std::max(peer.min_time, peer.next_times[channel]);
    peer.next_times[channel] = time + 1.0 / weights_[channel];
    peer.values.emplace(time, Entry{std::move(value), channel});
    ++peer.value_counts[channel];
  }

  // `value` follows all earlier values of the peer, and precedes all later ones.
  void push_barrier(const std::string& peer_name, Value value) {
    release_values(peer_name);
    PeerQueue& peer = find_or_add_peer(peer_name);
    if (!peer.values.empty()) peer.min_time = std::max(peer.min_time, peer.values.rbegin()->first);
    peer.values.emplace(peer.min_time, Entry{std::move(value), kBarrierChannel});
  }

  // Until release_values or its next barrier, the peer's values of `channel` that satisfy `predicate` do not
  // count as queued. Precondition: the peer has no hold and no barrier.
  void hold_values(const std::string& peer_name, Channel channel, bool (*predicate)(const Value&)) {
    Hold& hold = holds_.try_emplace(peer_name, Hold{channel, predicate}).first->second;
    const auto peer = peers_.find(peer_name);
    if (peer == peers_.end()) return;
    auto& values = peer->second.values;
    for (auto entry = values.begin(); entry != values.end();) {
      if (!hold.contains_value(entry->second.channel, entry->second.value)) {
        ++entry;
        continue;
      }
      --peer->second.value_counts[entry->second.channel];
      hold.entries.push_back(std::move(entry->second));
      entry = values.erase(entry);
    }
    peer->second.next_times[channel] = 0;  // They will be pushed again.
    if (!values.empty()) return;
    std::erase(turns_, &*peer);
    peers_.erase(peer);
  }

  void release_values(const std::string& peer_name) {
    auto node = holds_.extract(peer_name);
    if (!node) return;
    for (Entry& entry : node.mapped().entries) push_value(peer_name, entry.channel, std::move(entry.value));
  }

  void release_all_values() {
    while (!holds_.empty()) release_values(std::string(holds_.begin()->first));
  }

  void move_peer_to_front(const std::string& peer_name) {
    const auto peer = peers_.find(peer_name);
    if (peer == peers_.end()) return;
    for (auto& [time, entry] : peer->second.values) front_values_.push_back(std::move(entry.value));
    std::erase(turns_, &*peer);
    peers_.erase(peer);
  }

  // Moves up to `max_count` values of each peer, which precede its first barrier. Returns whether any moved.
  bool move_higher_channels_to_front(Channel channel, std::size_t max_count) {
    const std::size_t previous_count = front_values_.size();
    std::erase_if(turns_, [&](auto* turn) {
      auto& [peer_name, peer] = *turn;
      std::size_t remaining_count =
          std::min(max_count, std::reduce(peer.value_counts.begin() + channel + 1, peer.value_counts.end()));
      for (auto entry = peer.values.begin();
           remaining_count > 0 && entry->second.channel != kBarrierChannel;) {
        if (entry->second.channel <= channel) {
          ++entry;
          continue;
        }
        --remaining_count;
        --peer.value_counts[entry->second.channel];
        front_values_.push_back(std::move(entry->second.value));
        entry = peer.values.erase(entry);
      }
      if (!peer.values.empty()) return false;
      peers_.erase(peers_.find(peer_name));
      return true;
    });
    return front_values_.size() > previous_count;
  }

  // Undoes pop_front.
  void push_front(Value value) { front_values_.push_front(std::move(value)); }

  // The precondition of these two: the queue is not empty.
  [[nodiscard]] const Value& get_front() const {
    return front_values_.empty() ? turns_.front()->second.values.begin()->second.value
                                 : front_values_.front();
  }
  Value pop_front() {
    if (!front_values_.empty()) {
      Value value = std::move(front_values_.front());
      front_values_.pop_front();
      return value;
    }
    auto& [peer_name, peer] = *turns_.front();
    auto node = peer.values.extract(peer.values.begin());
    peer.min_time = std::max(peer.min_time, node.key());
    ++peer.popped_count;
    if (node.mapped().channel != kBarrierChannel) --peer.value_counts[node.mapped().channel];
    if (peer.values.empty()) {
      peers_.erase(peers_.find(peer_name));
      turns_.pop_front();
    }
    return std::move(node.mapped().value);
  }

  // Passes the turn on if its peer has had enough values. Until then, pop_front continues with that peer.
  void advance_turn() {
    constexpr std::size_t kMinTurnValueCount = 8;
    if (turns_.empty() || turns_.front()->second.popped_count < kMinTurnValueCount) return;
    turns_.front()->second.popped_count = 0;
    turns_.push_back(turns_.front());
    turns_.pop_front();
  }

  // Each peer's values come in the order of pop_front, and its held ones last.
  void visit_values(const auto& visitor) const {
    for (const Value& value : front_values_) visitor(value);
    for (const auto* peer : turns_) {
      for (const auto& [time, entry] : peer->second.values) visitor(entry.value);
    }
    for (const auto& [peer_name, hold] : holds_) {
      for (const Entry& entry : hold.entries) visitor(entry.value);
    }
  }

  // The first value of the peer, in the order of pop_front, that satisfies `predicate` and is not held, or
  // null. `predicate` must reject the values of other peers.
  [[nodiscard]] const Value* find_first_value(const std::string& peer_name, const auto& predicate) const {
    if (const auto value = std::ranges::find_if(front_values_, predicate); value != front_values_.end())
      return &*value;
    const auto peer = peers_.find(peer_name);
    if (peer == peers_.end()) return nullptr;
    for (const auto& [time, entry] : peer->second.values) {
      if (predicate(entry.value)) return &entry.value;
    }
    return nullptr;
  }

 private:
  static constexpr Channel kBarrierChannel = kChannelCount;

  struct Entry {
    Value value;
    Channel channel = 0;
  };

  struct Hold {
    [[nodiscard]] bool contains_value(Channel value_channel, const Value& value) const {
      return value_channel == channel && predicate(value);
    }

    Channel channel = 0;
    bool (*predicate)(const Value&) = nullptr;
    std::deque<Entry> entries{};
  };

  // Start-time fair queueing, in virtual time. Equal times keep the order of their insertion.
  struct PeerQueue {
    std::multimap<double, Entry, std::less<>, BacklogAllocator<std::pair<const double, Entry>>> values;
    std::array<std::size_t, kChannelCount> value_counts{};
    std::array<double, kChannelCount> next_times{};
    double min_time = 0;           // Of the last barrier or popped value.
    std::size_t popped_count = 0;  // In this turn.
  };
  using Peers = std::unordered_map<std::string, PeerQueue>;

  PeerQueue& find_or_add_peer(const std::string& peer_name) {
    const auto [peer, is_new] = peers_.try_emplace(peer_name);
    if (is_new) turns_.push_back(&*peer);
    return peer->second;
  }

  ChannelWeights weights_;
  std::deque<Value> front_values_;
  Peers peers_;  // Only those with a value.
  std::deque<typename Peers::value_type*> turns_;
  std::unordered_map<std::string, Hold> holds_;
};

}  // namespace seqlink::python
