// Follows the map through one monitor at a time, for a daemon or a client, and fails over to another monitor.
//
// The owner sends one message each second, and the monitor answers with a heartbeat and the missing epochs.
// Each message carries the cluster's ID and the digest of the latest epoch, so neither another cluster nor
// one that has lost epochs can extend this map. Sans-I/O, and owned by one thread.
//
// A failover takes seconds, and a monitor that is paused, cut off or behind cannot tell that it lacks an
// epoch. So while the process waits for one, it also subscribes at further monitors, one after another. Those
// only supply updates. Any peer can name an epoch that does not exist, and that must neither move the
// statuses to another monitor nor cause repeated handshakes. An application that waits for the next change
// may do so all the time, so that wait adds a monitor only while the subscriber's own leaves a request
// unanswered.
//
// A monitor compares the epoch that a message names, but the map can advance while that message is under way,
// to an epoch that a forced recovery then gives up. So an update from another history is deferred until its
// sender has accepted the map's current epoch. A heartbeat is that acceptance, but does not say which message
// it answers. The subscriber therefore sends a barrier, a HistoryRequest that the monitor echoes: each
// heartbeat after the echo answers a message that was sent after the barrier.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/monitor_selector.h"
#include "map/daemon_map.h"

namespace seqlink::cluster {

using map::MapChanges;

// No function may call back into the subscriber or its owner.
class SubscriberHost {
 public:
  virtual ~SubscriberHost() = default;

  // Opens a session if there is none. May drop the message while an earlier one waits for a connection.
  virtual void send_to_monitor(const std::string& monitor_name, const Message& message) = 0;
  virtual void close_monitor_session(const std::string& monitor_name) = 0;

  // The probes of the application's messenger. See session/peer_probe.h.
  [[nodiscard]] virtual std::set<std::string> list_unanswered_peers() const { return {}; }
  [[nodiscard]] virtual Duration get_probe_timeout() const { return {}; }
  virtual void probe_peer(const std::string& /*peer_name*/) {}

  // The host owns the map, because the application's threads read it.
  [[nodiscard]] virtual const map::DaemonMap& get_map() const = 0;
  [[nodiscard]] virtual Result<MapChanges> apply_map_update(const map::proto::MapUpdate& update) = 0;
  // The answer to MapSubscriber::send_request.
  virtual void handle_history_page(const map::proto::HistoryPage& /*page*/) {}
  // A host without a version gets no quotas. See client/quota_updates.h.
  [[nodiscard]] virtual std::optional<std::uint64_t> get_quota_version() const { return std::nullopt; }
  virtual void handle_quota_update(const std::string& /*encoded*/) {}
};

class MapSubscriber {
 public:
  // What one message meant. At most one optional member has a value.
  struct Event {
    std::optional<MapChanges> changes;
    std::optional<map::proto::Heartbeat> heartbeat;
    std::optional<map::proto::CrashQueries> crash_queries;
    std::optional<std::string> probe_message;
    std::optional<std::string> history_error;  // The monitors have lost an epoch of this map.
    bool is_echo_outdated =
        false;  // With `heartbeat`: the echo that the monitor has expires before the next status.
  };

  // `host` must outlive the subscriber. With an empty `cluster_id`, it takes that of the first answer.
  // Precondition: `monitor_names` is not empty.
  MapSubscriber(std::string name, std::string cluster_id, const std::vector<std::string>& monitor_names,
                std::size_t first_monitor_index, SubscriberHost& host);

  // Takes a message for which map::is_map_message holds.
  [[nodiscard]] Event handle_message(const std::string& monitor_name, const Message& message, TimePoint now);
  // Call after handle_message until it returns nothing, and handle each result like Event::changes.
  [[nodiscard]] std::optional<MapChanges> apply_deferred_update();
  // Also call it with is_connected = false when the session resets.
  void handle_connection_change(const std::string& monitor_name, bool is_connected, TimePoint now);
  // Call after handle_connection_change if the monitor's port has refused a dial. Closes that session:
  // otherwise every subscriber would dial every monitor after an outage, and start five handshakes instead of
  // one.
  void handle_refused_dial(const std::string& monitor_name);

  // Precondition: `names` is not empty.
  void set_monitors(const std::vector<std::string>& names);
  // Does what is due. Returns true if it has changed its monitor. The owner then sends its message at once.
  [[nodiscard]] bool poll_monitor_change(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const {
    return std::min({selector_.get_next_deadline().value_or(TimePoint::max()), answer_deadline_,
                     epoch_wait_ ? epoch_wait_->next_request_time : TimePoint::max(),
                     change_wait_ ? change_wait_->next_request_time : TimePoint::max()});
  }

  [[nodiscard]] std::uint64_t get_map_digest() const { return map_digest_; }

  // `body` holds a status or a subscription.
  void send_message(map::proto::MapMessage body, TimePoint now);
  // Sends `body` to the current monitor. A missing answer causes no change of monitor.
  void send_request(map::proto::MapMessage body);
  void send_probe_message(std::string probe_message);
  // Changes the monitor unless it sends anything within `timeout`. Each further one that does not accept a
  // connection gets twice as long as the previous.
  void await_answer(Duration timeout, TimePoint now);
  // Asks further monitors until the map has `epoch`, for at most kMapEpochTimeout after the last call.
  void await_epoch(MapEpoch epoch, TimePoint now);
  // The same for the epoch after the map's, which need not exist. Asks no further monitor while its own
  // answers.
  void await_next_epoch(TimePoint now);

 private:
  struct MonitorContact {
    std::uint64_t heartbeat_time_ms = 0;  // From its latest heartbeat.
    bool is_connected = false;
    // Set if the monitor only supplies updates: its session stays open at least until this time.
    std::optional<TimePoint> update_source_until;
  };

  struct EpochWait {
    MapEpoch epoch;
    TimePoint next_request_time;
    TimePoint end_time;
  };

  // The updates of one monitor, from the first of another history on. It sends none of them again.
  struct DeferredUpdates {
    std::deque<map::proto::MapMessage> messages;
    MapEpoch echoed_epoch;    // Of the map when it sent the last barrier that has returned.
    MapEpoch accepted_epoch;  // The monitor's history contains it.
  };

  [[nodiscard]] Result<Event> handle_body(const std::string& monitor_name, map::proto::MapMessage body,
                                          TimePoint now);
  [[nodiscard]] Result<Event> handle_update(const std::string& monitor_name, map::proto::MapMessage body);
  [[nodiscard]] Result<Event> apply_update(const map::proto::MapMessage& body);
  void record_history_answer(const std::string& monitor_name, const map::proto::MapMessage& body);
  void send_barrier(const std::string& monitor_name);
  void extend_wait(std::optional<EpochWait>& wait, MapEpoch epoch, TimePoint now);
  [[nodiscard]] bool is_wait_finished(const EpochWait& wait, TimePoint now) const;
  void continue_epoch_wait(TimePoint now);
  void continue_change_wait(TimePoint now);
  void add_update_source(TimePoint now);
  void send_subscription(const std::string& monitor_name);
  void record_answer(const std::string& monitor_name);
  void set_common_fields(map::proto::MapMessage& body) const;
  void handle_heartbeat(const std::string& monitor_name, const map::proto::Heartbeat& heartbeat,
                        TimePoint now);

  std::string name_;
  std::string cluster_id_;
  SubscriberHost& host_;
  client::MonitorSelector selector_;
  std::vector<std::string> monitor_names_;
  std::size_t update_source_index_;  // In monitor_names_, of the last one that an EpochWait has asked.
  std::optional<EpochWait> epoch_wait_;
  std::optional<EpochWait> change_wait_;       // Of await_next_epoch.
  MapEpoch probed_epoch_;                      // The last one for which change_wait_ has sent a request.
  std::optional<TimePoint> unanswered_since_;  // The first request since the last heartbeat.
  Duration heartbeat_latency_{};               // Of the last answered request.
  std::map<std::string, DeferredUpdates> deferred_updates_;   // By monitor.
  std::map<std::string, MonitorContact> contacted_monitors_;  // The monitors that have a session.
  TimePoint answer_deadline_ = TimePoint::max();
  Duration answer_timeout_{};  // 0 if the target has answered since await_answer.
  std::uint64_t map_digest_ = 0;
  std::optional<TimePoint> behind_since_;  // Every heartbeat since then had an epoch below that of the map.
};

}  // namespace seqlink::cluster
