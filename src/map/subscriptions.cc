#include "map/subscriptions.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "map/name_hash.h"

namespace seqlink::map {
namespace {

// Nothing more is queued for a paused or dead daemon. It gets one merged update if it returns.
constexpr Duration kSubscriptionLifetime = std::chrono::seconds(5);

// Rounds the number of changed entries up to three significant bits. An update then grows by under a quarter,
// and all updates to one epoch together take under 8 times the map's size, wherever the subscribers are.
MapEpoch round_base_epoch(const std::vector<MapEpoch>& changed_epochs, MapEpoch known_epoch) {
  const auto changed_count = static_cast<std::size_t>(
      std::ranges::lower_bound(changed_epochs, known_epoch, std::greater()) - changed_epochs.begin());
  const std::size_t step = std::max<std::size_t>(std::bit_floor(changed_count) / 4, 1);
  const std::size_t rounded_count = (changed_count + step - 1) / step * step;
  return rounded_count < changed_epochs.size() ? changed_epochs[rounded_count] : MapEpoch{};
}

bool has_process_started_or_ended(const MapEntry& entry, MapEpoch previous_epoch) {
  return entry.state_epoch > previous_epoch &&
         (entry.cause == StateCause::boot || entry.cause == StateCause::crash ||
          entry.cause == StateCause::shutdown);
}

}  // namespace

void Subscriptions::renew_subscription(const std::string& peer_name, MapEpoch known_epoch, Interest interest,
                                       TimePoint now) {
  Subscriber& subscriber = subscribers_[peer_name];
  subscriber.sent_epoch = std::max(subscriber.sent_epoch, known_epoch);
  subscriber.renewal_time = now;
  subscriber.interest = std::move(interest);
  send_update(peer_name, subscriber);
}

void Subscriptions::publish_epoch(TimePoint now) {
  if (published_epoch_ == map_.get_epoch()) return;
  const MapEpoch previous_epoch = std::exchange(published_epoch_, map_.get_epoch());
  std::erase_if(subscribers_, [&](const auto& subscriber) {
    return now - subscriber.second.renewal_time > kSubscriptionLifetime;
  });
  // Hashes of names. No work fails over to avoid a stalled daemon, and overload stalls many.
  std::vector<std::uint64_t> process_changes;
  std::vector<std::uint64_t> all_changes;
  for (const auto& [name, entry] : map_.get_entries()) {
    if (entry.changed_epoch <= previous_epoch || entry.is_stalled) continue;
    all_changes.push_back(hash_name(name));
    if (has_process_started_or_ended(entry, previous_epoch)) process_changes.push_back(all_changes.back());
  }
  const bool have_settings_changed = map_.get_cluster_record().changed_epoch > previous_epoch;
  for (auto& [peer_name, subscriber] : subscribers_) {
    const Interest& interest = subscriber.interest;
    const MapEntry* own_entry = map_.find_entry(get_certificate_name(peer_name));
    const auto is_peer = [&](std::uint64_t hash) { return is_in_filter(interest.peer_filter, hash); };
    if (interest.peer_filter.empty() || have_settings_changed ||
        (own_entry != nullptr && own_entry->changed_epoch > previous_epoch) ||
        std::ranges::any_of(interest.has_impaired_path ? all_changes : process_changes, is_peer)) {
      send_update(peer_name, subscriber);
    }
  }
}

const Message& Subscriptions::get_update(MapEpoch known_epoch) {
  if (std::exchange(cached_epoch_, map_.get_epoch()) != map_.get_epoch()) {
    updates_by_base_epoch_.clear();
    changed_epochs_.clear();
    for (const auto& [name, entry] : map_.get_entries()) changed_epochs_.push_back(entry.changed_epoch);
    std::ranges::sort(changed_epochs_, std::greater());
  }
  const MapEpoch base_epoch = round_base_epoch(changed_epochs_, known_epoch);
  const auto [cached, is_new] = updates_by_base_epoch_.try_emplace(base_epoch);
  if (is_new) {
    proto::MapMessage body;
    *body.mutable_update() = map_.make_update(base_epoch);
    body.set_cluster_id(cluster_id_);
    body.set_map_digest(store_.get_digest(map_.get_epoch()));
    cached->second = encode_map_message(std::move(body));
  }
  return cached->second;
}

void Subscriptions::send_update(const std::string& peer_name, Subscriber& subscriber) {
  if (subscriber.sent_epoch >= map_.get_epoch()) return;
  // After a refusal, the daemon's next status causes another attempt.
  if (host_.send_map_message(peer_name, get_update(subscriber.sent_epoch)))
    subscriber.sent_epoch = map_.get_epoch();
}

}  // namespace seqlink::map
