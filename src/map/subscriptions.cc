#include "map/subscriptions.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "map/daemon_requests.h"
#include "map/name_hash.h"

namespace seqlink::map {
namespace {

// Nothing more is queued for a paused or dead daemon. It gets one merged update if it returns.
constexpr Duration kSubscriptionLifetime = std::chrono::seconds(5);

// Rounds the lag up to three significant bits. An update then spans under a quarter more epochs, and there
// are at most 33 different ones to each epoch, wherever the subscribers are.
MapEpoch round_base_epoch(MapEpoch known_epoch, MapEpoch epoch) {
  constexpr std::uint64_t kMaxLag = 512;
  const std::uint64_t lag = epoch.value - known_epoch.value;
  if (lag > kMaxLag) return {};
  const std::uint64_t step = std::max<std::uint64_t>(std::bit_floor(lag) / 4, 1);
  return {epoch.value - std::min(epoch.value, (lag + step - 1) / step * step)};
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
  now_ = now;
  get_pacer(peer_name).handle_confirmation(peer_name, known_epoch);
}

void Subscriptions::cancel_subscription(const std::string& peer_name) {
  subscribers_.erase(peer_name);
  get_pacer(peer_name).release_updates(peer_name);
}

void Subscriptions::handle_refused_update(const std::string& peer_name, MapEpoch known_epoch) {
  if (const auto found = subscribers_.find(peer_name); found != subscribers_.end())
    found->second.sent_epoch = std::min(found->second.sent_epoch, known_epoch);
  get_pacer(peer_name).release_updates(peer_name);
}

void Subscriptions::cancel_subscriptions() {
  subscribers_.clear();
  published_states_.clear();
  published_epoch_ = cached_epoch_ = {};
}

Subscriptions::UrgentChanges Subscriptions::collect_urgent_changes(MapEpoch previous_epoch) {
  UrgentChanges changes{.is_for_all_subscribers = map_.get_cluster_record().changed_epoch > previous_epoch ||
                                                  map_.get_values().get_changed_epoch() > previous_epoch ||
                                                  map_.get_blocklist().get_changed_epoch() > previous_epoch};
  for (const MapEntry* entry : map_.list_changed_entries(previous_epoch)) {
    const std::uint64_t hash = hash_name(entry->name);
    const PublishedState previous =
        std::exchange(published_states_[hash], {is_available(*entry), entry->is_unresponsive});
    const bool has_flag_changed = entry->is_unresponsive != previous.is_unresponsive;
    // No work fails over to avoid a stalled daemon, and overload stalls many.
    if (entry->is_stalled && !has_flag_changed) continue;
    changes.for_impaired_peers.push_back(hash);
    if (has_flag_changed || entry->is_slow || (is_available(*entry) && !previous.is_available) ||
        has_process_started_or_ended(*entry, previous_epoch))
      changes.for_all_peers.push_back(hash);
    // A peer_filter lacks the sessions that were opened after its status.
    changes.is_for_all_subscribers |= entry->is_unresponsive && !is_connecting(*entry);
  }
  return changes;
}

const MapEntry* Subscriptions::find_own_entry(std::string_view peer_name) const {
  return get_peer_role(peer_name) == PeerRole::daemon ? map_.find_entry(get_certificate_name(peer_name))
                                                      : nullptr;
}

void Subscriptions::send_waiting_updates() {
  for (UpdatePacer* pacer : {&daemon_pacer_, &client_pacer_}) {
    while (const std::optional<std::string> peer_name = pacer->take_next_subscriber(now_)) {
      if (has_subscription(*peer_name)) send_update(*peer_name);
    }
  }
}

void Subscriptions::publish_epoch(TimePoint now) {
  now_ = now;
  send_waiting_updates();
  if (published_epoch_ == map_.get_epoch()) return;
  const MapEpoch previous_epoch = std::exchange(published_epoch_, map_.get_epoch());
  std::erase_if(subscribers_, [&](const auto& subscriber) {
    return now - subscriber.second.renewal_time > kSubscriptionLifetime;
  });
  const UrgentChanges changes = collect_urgent_changes(previous_epoch);
  for (auto& [peer_name, subscriber] : subscribers_) {
    const Interest& interest = subscriber.interest;
    const MapEntry* own_entry = find_own_entry(peer_name);
    const auto is_peer = [&](std::uint64_t hash) { return is_in_filter(interest.peer_filter, hash); };
    if (interest.peer_filter.empty() || (own_entry != nullptr && own_entry->changed_epoch > previous_epoch) ||
        std::ranges::any_of(interest.has_impaired_path ? changes.for_impaired_peers : changes.for_all_peers,
                            is_peer)) {
      send_update(peer_name, subscriber);
    }
  }
  if (!changes.is_for_all_subscribers) return;
  // Those for which a message may be waiting have been sent theirs first.
  for (auto& [peer_name, subscriber] : subscribers_) send_update(peer_name, subscriber);
}

const Message& Subscriptions::get_shared_update(MapEpoch base_epoch) {
  if (std::exchange(cached_epoch_, map_.get_epoch()) != map_.get_epoch()) shared_updates_.clear();
  const auto [cached, is_new] = shared_updates_.try_emplace(base_epoch);
  if (is_new) {
    proto::MapMessage body;
    *body.mutable_update() = map_.make_update(base_epoch, UpdateFormat::compact);
    body.set_cluster_id(cluster_id_);
    body.set_map_digest(store_.get_digest(map_.get_epoch()));
    cached->second = encode_map_message(std::move(body));
  }
  return cached->second;
}

void Subscriptions::send_update(const std::string& peer_name, Subscriber& subscriber) {
  if (subscriber.sent_epoch >= map_.get_epoch()) return;
  const MapEpoch base_epoch = round_base_epoch(subscriber.sent_epoch, map_.get_epoch());
  Message update = get_shared_update(base_epoch);
  if (!get_pacer(peer_name).admit_update(peer_name, update.payload.size(), map_.get_epoch(), now_)) return;
  if (const MapEntry* entry = find_own_entry(peer_name);
      entry != nullptr && entry->changed_epoch > base_epoch)
    update.metadata = Payload::adopt_string(encode_record(*entry));
  if (host_.send_map_update(peer_name, update, subscriber.sent_epoch))
    subscriber.sent_epoch = map_.get_epoch();
}

}  // namespace seqlink::map
