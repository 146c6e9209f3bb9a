// Sends the map to the daemons and clients that follow it through one monitor.
//
// A subscriber gets one update from its last epoch to the current one, however many epochs lie between, and
// subscribers that lag by about as many epochs share one encoded payload.
//
// Every subscriber gets an is_unresponsive verdict, a value or a setting at once. A daemon gets another
// change at once only if a message may wait for it: a change of its own entry, the start or end of a peer's
// process, a change of a peer's flag, a peer that becomes available, and any change of a peer while it
// reports an impaired path. The rest answers its next status, so that an epoch does not wake the whole
// cluster at one moment. The leader's budget of epochs bounds the rate of these updates. See
// journal/restart-waits.md.
//
// Sans-I/O, and owned by the map service's thread.
#pragma once

#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "map/map_host.h"
#include "map/map_store.h"
#include "map/update_pacer.h"

namespace seqlink::map {

// Which changes a subscriber needs at once.
struct Interest {
  std::string peer_filter;  // See DaemonStatus. Empty: every change.
  bool has_impaired_path = false;
};

class Subscriptions {
 public:
  // `store` and `host` must outlive the object.
  Subscriptions(const MapStore& store, MapHost& host, std::string cluster_id)
      : store_(store), map_(store.get_map()), host_(host), cluster_id_(std::move(cluster_id)) {}

  // Starts or renews the subscription. Sends nothing.
  void renew_subscription(const std::string& peer_name, MapEpoch known_epoch, Interest interest,
                          TimePoint now);
  // Sends what the subscriber lacks. Precondition: it has a subscription.
  void send_update(const std::string& peer_name) { send_update(peer_name, subscribers_.at(peer_name)); }
  // See MapService::handle_refused_update.
  void handle_refused_update(const std::string& peer_name, MapEpoch known_epoch);
  void cancel_subscription(const std::string& peer_name);
  // Takes constant time unless the map's epoch has changed since the last call, or a waiting update is due.
  void publish_epoch(TimePoint now);
  // Call when the map has been replaced. Each subscriber's next message then has its history compared again.
  void cancel_subscriptions();

  [[nodiscard]] bool has_subscription(const std::string& peer_name) const {
    return subscribers_.contains(peer_name);
  }
  [[nodiscard]] std::size_t get_subscriber_count() const { return subscribers_.size(); }

 private:
  struct Subscriber {
    MapEpoch sent_epoch;
    TimePoint renewal_time;
    Interest interest;
  };

  using Subscribers = std::map<std::string, Subscriber>;

  // Of a daemon at published_epoch_.
  struct PublishedState {
    bool is_available = false;
    bool is_unresponsive = false;
  };

  // The changes since the last published epoch, as hashes of names.
  struct UrgentChanges {
    std::vector<std::uint64_t> for_all_peers;
    std::vector<std::uint64_t> for_impaired_peers;  // Includes the others.
    bool is_for_all_subscribers = false;
  };

  [[nodiscard]] UrgentChanges collect_urgent_changes(MapEpoch previous_epoch);
  [[nodiscard]] const MapEntry* find_own_entry(std::string_view peer_name) const;
  [[nodiscard]] const Message& get_shared_update(MapEpoch base_epoch);
  [[nodiscard]] UpdatePacer& get_pacer(std::string_view peer_name) {
    return get_peer_role(peer_name) == PeerRole::daemon ? daemon_pacer_ : client_pacer_;
  }
  void send_waiting_updates();
  void send_update(const std::string& peer_name, Subscriber& subscriber);

  const MapStore& store_;
  const DaemonMap& map_;
  MapHost& host_;
  std::string cluster_id_;
  Subscribers subscribers_;
  UpdatePacer daemon_pacer_;
  UpdatePacer client_pacer_;
  TimePoint now_;  // Of the last renewal or publication.
  MapEpoch published_epoch_;
  std::unordered_map<std::uint64_t, PublishedState> published_states_;  // By the hash of the name.
  MapEpoch cached_epoch_;
  std::map<MapEpoch, Message> shared_updates_;  // From each base to cached_epoch_.
};

}  // namespace seqlink::map
