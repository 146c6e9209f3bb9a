// What a ClusterMember and a ClusterClient share: the application's messenger, the map, and a second,
// client-mode messenger that carries only the sessions with monitors.
//
// The protocol runs on the second messenger's dispatch thread, which no application handler can block. That
// thread alone writes map_, so it reads map_ without mutex_. No thread calls a messenger with mutex_ held.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "client/cluster_directory.h"
#include "client/subscriber_handlers.h"
#include "cluster/probe_reporter.h"
#include "common/fork.h"
#include "seqlink/messenger.h"
#include "seqlink/process_config.h"

namespace seqlink::cluster {

class MapRuntime : public virtual SubscriberHost {
 public:
  // Safe from any thread. In a forked child, they see an empty map.
  [[nodiscard]] Messenger& get_messenger() const { return *messenger_; }
  [[nodiscard]] MapEpoch get_map_epoch() const;
  [[nodiscard]] std::optional<DaemonInfo> find_daemon(std::string_view name) const;
  [[nodiscard]] DaemonList list_daemons() const;
  [[nodiscard]] std::optional<MapValue> find_map_value(std::string_view key) const;
  [[nodiscard]] bool is_blocklisted(std::string_view client_id) const;
  [[nodiscard]] Result<void> wait_for_map_epoch(MapEpoch epoch, Duration timeout);
  [[nodiscard]] Result<std::vector<MapChange>> list_map_changes(MapEpoch after_epoch, Duration timeout);
  [[nodiscard]] Result<void> replace_credentials(const Credentials& credentials);
  [[nodiscard]] const ForkDetector& get_fork_detector() const { return fork_detector_; }

 protected:
  // config.messenger.peer_addresses holds the monitors.
  MapRuntime(ProcessConfig config, std::function<void(const DaemonList&)> on_map_change);

  [[nodiscard]] Result<void> start_application_messenger(MessengerConfig config, Handlers handlers);
  // For a messenger that has only sessions with monitors.
  [[nodiscard]] ProcessConfig make_monitor_config() const;
  // Call it second. Calls start_protocol on the protocol's thread.
  [[nodiscard]] Result<void> start_monitor_messenger();
  // The derived class's destructor must call it.
  void stop_messengers();
  [[nodiscard]] std::string describe_monitor_sessions() const;
  // Runs `task` on the protocol's thread, and then the protocol's timers.
  void post_protocol_task(std::function<void()> task);

  // A client overrides these five, to share its sessions with the store.
  [[nodiscard]] virtual Result<std::shared_ptr<Messenger>> create_monitor_messenger(
      const ProcessConfig& config, client::SubscriberHandlers handlers);
  virtual void configure_monitor_messenger() { directory_.configure_messenger(*monitor_messenger_); }
  virtual void handle_configured_monitors(const std::map<std::string, Address>& addresses);
  // Empty if the messenger is shutting down.
  [[nodiscard]] virtual Session hold_monitor_session(const std::string& name) {
    return monitor_messenger_->open_session(name).value_or(Session());
  }
  virtual void release_monitor_session(const Session& session) { session.close(); }

  // On the protocol's thread.
  virtual void start_protocol(const std::vector<std::string>& monitor_names,
                              const std::string& cluster_id) = 0;
  [[nodiscard]] virtual MapSubscriber& get_subscriber() = 0;
  [[nodiscard]] virtual ProbeReporter& get_probe_reporter() = 0;
  virtual void handle_map_message(const std::string& monitor_name, const Message& message) = 0;
  virtual void handle_connection_change(const std::string& monitor_name, bool is_connected) = 0;
  // Does what is due, and returns the next deadline.
  [[nodiscard]] virtual TimePoint run_timers(TimePoint now) = 0;
  // The IP address that is being dialed for a monitor with a host name.
  [[nodiscard]] std::optional<Address> find_resolved_address(const std::string& monitor_name) const;
  // The IP addresses of the monitors, as far as they are known.
  [[nodiscard]] std::vector<Address> list_monitor_addresses() const;
  [[nodiscard]] const std::set<std::string>& get_revoked_keys() const {
    return directory_.get_revoked_keys();
  }
  // Ends the current and all later waits for the map. The first error stays.
  void fail_waits(Error error);
  // Passes the entries to on_map_change, and ends the waits for the map's epoch. The messenger must know
  // them.
  void queue_map_changes(const MapChanges& changes);
  // From any thread: passes the entry to on_map_change again if a state after `epoch` has been queued.
  void repeat_map_change(std::string_view name, MapEpoch epoch);

  [[nodiscard]] const map::DaemonMap& get_map() const final { return map_; }

  mutable std::mutex mutex_;
  mutable std::condition_variable state_changed_;
  std::unique_ptr<Messenger> messenger_;
  std::shared_ptr<Messenger> monitor_messenger_;

 private:
  void handle_monitor_message(const Delivery& delivery);
  void handle_monitor_connection(const Session& session, bool is_connected);
  void apply_directory();
  void schedule_fallback(Session previous_session);
  void check_monitor_refusal(const SessionStatus& status);
  void enable_probes();
  void run_protocol();
  void dispatch_map_changes();
  // From any thread, which may hold the messenger's locks.
  void fetch_map_epoch(MapEpoch epoch, bool is_expected_to_exist);
  void request_awaited_epoch();
  [[nodiscard]] Result<map::proto::HistoryPage> read_history_page(MapEpoch after_epoch, TimePoint deadline);
  [[nodiscard]] std::vector<std::string> shuffle_monitor_names() const;

  void send_to_monitor(const std::string& monitor_name, const Message& message) final;
  void close_monitor_session(const std::string& monitor_name) final;
  [[nodiscard]] std::set<std::string> list_unanswered_peers() const final;
  [[nodiscard]] Duration get_probe_timeout() const final;
  void probe_peer(const std::string& peer_name) final;
  [[nodiscard]] Result<MapChanges> apply_map_update(const map::proto::MapUpdate& update) final;
  void handle_history_page(const map::proto::HistoryPage& page) final;

  const ProcessConfig process_config_;
  const std::function<void(const DaemonList&)> on_map_change_;
  ForkDetector fork_detector_;
  std::atomic<bool> has_probe_result_ = false;  // A task is posted for it.

  // Guarded by mutex_.
  map::DaemonMap map_;
  std::map<std::string, SessionStatus> refused_monitor_sessions_;  // The latest of each, which is closed.
  // What on_map_change receives next. The entries are copies, because map_ may be at a later epoch by then.
  std::vector<map::MapEntry> unreported_changes_;  // Sorted by name.
  map::ValuesByKey unreported_values_;
  map::BlocklistEntries unreported_blocklist_;
  ClusterSettings reported_settings_;
  std::optional<MapEpoch> reported_epoch_;  // Empty until the first map.
  bool is_dispatch_posted_ = false;
  MapEpoch awaited_epoch_;   // The highest one that a wait has named since the last request.
  MapEpoch expected_epoch_;  // The same, among those that are expected to exist.
  bool is_epoch_request_scheduled_ = false;
  std::optional<Error> wait_error_;
  // One for each waiting read_history_page, by its after_epoch.
  std::multimap<MapEpoch, std::optional<map::proto::HistoryPage>> history_pages_;

  // Owned by the protocol's thread.
  client::ClusterDirectory directory_{process_config_};
  std::map<std::string, Session> monitor_sessions_;
  std::map<std::string, Session> sessions_with_dropped_update_;
  TaskHandle timer_;
  TimePoint timer_time_ = TimePoint::max();
};

}  // namespace seqlink::cluster
