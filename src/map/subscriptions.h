// Sends the map to the daemons and clients that follow it through one monitor.
//
// A subscriber gets one update from its last epoch to the current one, however many epochs lie between, and
// subscribers that lack about as many entries share one encoded payload.
//
// A daemon gets a change at once only if a message may wait for it: a change of its own entry, the end or
// start of a peer's process, and any change of a peer while it reports an impaired path. Any other change
// answers its next status, so that an epoch does not wake the whole cluster at one moment. Sans-I/O, and
// owned by the map service's thread.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "map/map_host.h"
#include "map/map_store.h"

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

  // Starts or renews the subscription, and sends what the daemon lacks.
  void renew_subscription(const std::string& peer_name, MapEpoch known_epoch, Interest interest,
                          TimePoint now);
  void cancel_subscription(const std::string& peer_name) { subscribers_.erase(peer_name); }
  // Takes constant time unless the map's epoch has changed since the last call.
  void publish_epoch(TimePoint now);
  // Call when the map has been replaced.
  void clear_cache() { cached_epoch_ = {}; }

  [[nodiscard]] std::size_t get_subscriber_count() const { return subscribers_.size(); }

 private:
  struct Subscriber {
    MapEpoch sent_epoch;
    TimePoint renewal_time;
    Interest interest;
  };

  // Returns an update from `known_epoch`, or from an earlier epoch, to the current one.
  [[nodiscard]] const Message& get_update(MapEpoch known_epoch);
  void send_update(const std::string& peer_name, Subscriber& subscriber);

  const MapStore& store_;
  const DaemonMap& map_;
  MapHost& host_;
  std::string cluster_id_;
  std::map<std::string, Subscriber> subscribers_;
  MapEpoch published_epoch_;
  MapEpoch cached_epoch_;
  std::vector<MapEpoch> changed_epochs_;               // Of each entry at cached_epoch_, in descending order.
  std::map<MapEpoch, Message> updates_by_base_epoch_;  // Each ends at cached_epoch_.
};

}  // namespace seqlink::map
