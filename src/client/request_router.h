// Sends a client's requests to the leader and retries them across failovers until their deadlines.
//
// A request is sent only to a monitor that has just said that it leads or forwards to the leader, so without
// a quorum a write has no effect. A write's outcome is unknown exactly when some attempt was sent and not
// refused. Sessions are lossless, so a request is not sent again on the session where it is outstanding.
// A watch's request stays pending while a quorum answers or its connection carries data, because a new one
// would only queue another copy of the response behind the one that is arriving. Any other read ends at its
// deadline, and further ones wait until its response has arrived, so that retries cannot build a backlog.
//
// No leader starts a write after its deadline, and later requests wait for AbandonedWrites.
//
// Administrators and monitors have a session with every monitor, so that each gets their revocations and
// shows its member list. The others follow a SessionPolicy.
//
// Safe from any thread. Completions and tasks run in a CallbackScope, with no lock held.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "client/abandoned_writes.h"
#include "client/callback_scope.h"
#include "client/cluster_directory.h"
#include "client/follower_selector.h"
#include "client/monitor_selector.h"
#include "client/protocol.h"
#include "client/send_window.h"
#include "client/session_policy.h"
#include "client/subscriber_handlers.h"
#include "common/fork.h"

namespace seqlink::client {

inline constexpr std::string_view kCertificateRefusal =
    "the certificate or the cluster_id belongs to another cluster, or the certificate is not valid now";

// Gets what concerns the watch stream, with no lock of the router held.
class StreamListener {
 public:
  virtual void handle_events(const Session& session, const proto::WatchEvents& events,
                             std::size_t size_bytes) = 0;
  virtual void handle_disconnect(const Session& session) = 0;
  virtual void handle_close() = 0;

 protected:
  ~StreamListener() = default;
};

class RequestRouter {
 public:
  using Completion = std::function<void(Result<proto::Response>&&)>;
  using WatchProgress = std::shared_ptr<std::atomic<std::uint64_t>>;

  // With a `subscriber`, the caller reloads the configuration file.
  // Errors: invalid_argument, and those of Messenger::create.
  [[nodiscard]] static Result<std::unique_ptr<RequestRouter>> create(
      const ProcessConfig& config, MonitorClientOptions options,
      std::optional<SubscriberHandlers> subscriber = {});
  ~RequestRouter() { close_router(); }

  // Waits for the revocations, and fails the other pending requests and all later ones. Must not run in a
  // completion.
  void close_router();

  // `completion` gets a response with code OK, or an error. While a Watch waits, `progress` rises to the
  // versions through which it has no change.
  void send_to_leader(proto::Request request, Completion completion, WatchProgress progress = {});
  // The same for one of several requests that share the `deadline` of a call.
  void send_to_leader(proto::Request request, TimePoint deadline, Completion completion,
                      WatchProgress progress = {});
  // Sends `request`, which has no side effect, to one monitor whatever its state.
  void send_to_monitor(const std::string& name, proto::Request request, Duration timeout,
                       Completion completion);

  // Like send_to_leader, for a Get or a List. While the leader is busy, it first tries a follower.
  void send_read(proto::Request request, Completion completion);
  // Sends a read to all monitors. `completion` gets the first response, or `error` if all fail.
  void send_to_followers(proto::Request request, Error error, Completion completion);

  // Like send_to_leader. After each `hedge_interval` without a response, it also tries other routes.
  void send_renewal(proto::Request request, TimePoint deadline, Duration hedge_interval,
                    Completion completion);
  // Sends a lease's revocation, or the deletion of one of its keys, in the background.
  void send_revocation(LeaseId lease_id, proto::Request request, std::function<void()> on_failure = {});
  // Waits for those, or only for that of `lease_id`, unless no quorum has answered for `silence_timeout`
  // since the last of them began, or since an earlier request at `unanswered_time`.
  void wait_for_revocations(Duration silence_timeout, std::optional<LeaseId> lease_id = std::nullopt,
                            TimePoint unanswered_time = TimePoint::max());
  // They are numbered from 1. Returns 0 if none is pending.
  [[nodiscard]] std::uint64_t get_last_pending_revocation();
  // Returns whether all through `last_number` have ended within `timeout`.
  [[nodiscard]] bool wait_for_revocations_through(std::uint64_t last_number, Duration timeout);

  // Call before a change of the map returns outcome_unknown.
  void abandon_map_change(const map::proto::AdminRequest& change);

  void set_stream_listener(std::weak_ptr<StreamListener> listener);
  // These two run no completion.
  [[nodiscard]] std::optional<Session> choose_stream_monitor() const;
  void avoid_follower(const std::string& name);

  // These are for the subscriber.
  [[nodiscard]] Messenger& get_messenger() const { return *messenger_; }
  [[nodiscard]] std::string get_home_monitor() const;
  // The router keeps it open until release_session. Empty if the monitor is unknown or the router is closed.
  [[nodiscard]] Session hold_session(const std::string& name);
  void release_session(const std::string& name);
  // A leader that has lost this epoch then refuses the client.
  void record_subscribed_map(MapEpoch epoch, std::uint64_t digest);
  void apply_configured_monitors(const std::map<std::string, Address>& addresses);

  // Runs `task` on the client's thread, unless the router closes first. It must not block.
  TaskHandle schedule_task(TimePoint time, std::function<void()> task) {
    return messenger_->schedule_task(time, [task = std::move(task)] {
      const CallbackScope scope;
      task();
    });
  }

  // Saves a confirmed revocation beside the configuration file, so that this client can report it. Blocks.
  void add_revoked_key(const std::string& key_fingerprint);

  [[nodiscard]] std::map<std::string, Address> get_monitor_addresses() const;
  [[nodiscard]] const MonitorClientOptions& get_options() const { return options_; }
  [[nodiscard]] ClientId get_client_id() const { return messenger_->get_client_id(); }
  [[nodiscard]] const ForkDetector& get_fork_detector() const { return fork_detector_; }
  // The number of Watch objects, which maintain it themselves.
  [[nodiscard]] std::atomic<std::size_t>& get_open_watch_count() { return open_watch_count_; }
  // Tells the leader this count at a random time within `window`. Never runs a completion.
  void schedule_watch_count_report(Duration window = {});

 private:
  struct PendingRequest {
    proto::Request request;
    std::size_t size_bytes = 0;
    TimePoint deadline;
    Completion completion;
    WatchProgress progress;
    std::string monitor_name;                                            // Empty: the leader.
    std::vector<std::pair<std::uint64_t, Session>> unanswered_attempts;  // At most one on each session.
    std::uint64_t unrefused_attempt_count = 0;
    std::string last_refusal;  // "MONITOR: CAUSE", of the latest refused attempt that had a cause.
    std::uint64_t last_limited_attempt = 0;  // It was forwarded with a lowered max_response_bytes.
    std::uint64_t awaited_count = 0;         // See AbandonedWrites.
    bool is_cancellation = false;            // Of those.
    bool is_refused = false;                 // No retry can succeed.
    bool is_in_window = false;
    bool is_accepted =
        false;  // Its last attempt was sent, and was refused at most for a change of the leader.

    void record_refusal();
    [[nodiscard]] bool is_outstanding_on(const Session& session) const;
    // Whether its response can be large, and is useless after the deadline.
    [[nodiscard]] bool is_timed_read() const {
      return request.has_get() || request.has_list() || (request.has_watch() && !progress);
    }
  };
  using RequestMap = std::map<std::uint64_t, PendingRequest>;
  struct Renewal;

  RequestRouter(const ProcessConfig& config, MonitorClientOptions options,
                std::optional<SubscriberHandlers> subscriber);
  [[nodiscard]] Handlers make_handlers();

  // Runs `action` with mutex_ held, and then the completions that it produced without it.
  template <typename Action>
  void run_locked(Action action);

  void handle_message(const Delivery& delivery);
  void handle_watch_events(const Delivery& delivery);
  void handle_connection_change(const Session& session, bool is_connected);
  [[nodiscard]] std::shared_ptr<StreamListener> get_stream_listener() const;
  [[nodiscard]] const MonitorLinks::value_type* choose_follower() const;
  void record_follower_position(const proto::WritePosition& position);
  [[nodiscard]] const proto::WritePosition& get_highest_position() const;
  void handle_probe_response(const std::string& name, const proto::Response& response);
  void handle_response(const std::string& name, proto::Response&& response);
  void handle_watch_progress(const Message& message);
  void handle_refusal(const std::string& name, const proto::Response& response);
  void handle_reset(const Session& session);
  void handle_tick(TimePoint tick_time);
  void handle_failed_attempt(const std::string& name, PendingRequest& pending,
                             const proto::Response& response);
  void record_position(const proto::Response& response);
  // Makes the messenger, the links and the selector match directory_.
  void apply_directory();
  void advance_fallback();  // See ClusterDirectory::advance_fallback.
  void report_revoked_keys(const Delivery& directory_delivery) const;

  // Sessions (request_router_sessions.cc).
  void open_session(const std::string& name);
  void forget_session(const std::string& name);
  void request_unconfirmed_lists(const proto::Directory& directory);
  void request_list(const std::string& name);
  void schedule_fallback();
  void schedule_session_update();
  void update_sessions();
  [[nodiscard]] bool prefers_forwarding(TimePoint now) const;
  // The leader to which `link` is to forward, or "".
  [[nodiscard]] std::string_view choose_forwarding_leader(const MonitorLink& link, TimePoint now) const;
  // Returns true if monitor `name`, which has refused a request, is to be probed again.
  [[nodiscard]] bool keep_refusing_target(const std::string& name, bool has_new_leader, TimePoint now);

  // Writes that outlast their calls (request_router_writes.cc).
  [[nodiscard]] std::uint64_t get_first_pending_number() const;
  void record_leader_time(const proto::Response& probe_response, TimePoint now);
  void set_write_deadline(PendingRequest& pending) const;
  // Returns whether it has added a request.
  bool start_cancellations(TimePoint now);
  void record_write_result(const PendingRequest& pending, const Result<proto::Response>& result);

  // Leases (request_router_leases.cc).
  void schedule_hedged_renewal(const std::shared_ptr<Renewal>& renewal);
  void send_hedged_renewal(const std::shared_ptr<Renewal>& renewal);
  // Those with a session, and at most one to dial, unless a faulty minority cannot include all of the former.
  [[nodiscard]] std::vector<std::string> choose_hedge_monitors(Renewal& renewal);

  [[nodiscard]] std::size_t get_max_store_bytes(Channel channel) const;
  [[nodiscard]] bool has_only_sent_watches() const;
  [[nodiscard]] Duration get_probe_interval() const;
  // Between two attempts to find a leader.
  [[nodiscard]] Duration get_search_delay(TimePoint now) const;
  [[nodiscard]] TimePoint choose_tick_time(TimePoint now) const;
  void add_request(PendingRequest&& pending);
  void advance_requests();
  void send_direct_requests(const std::string& name, TimePoint now);
  void send_probe(const std::string& name, TimePoint now);
  [[nodiscard]] std::set<std::uint64_t>& get_unsent_numbers(const PendingRequest& pending);
  void send_unsent_requests(TimePoint now);
  // Returns false if the target's send queue is full.
  [[nodiscard]] bool send_to_target(PendingRequest& pending, TimePoint now);
  void release_window_slot(PendingRequest& pending);
  [[nodiscard]] bool send_attempt(PendingRequest& pending, MonitorLink& link, TimePoint now);
  void complete_request(std::uint64_t number, Result<proto::Response>&& result);
  void fail_request(std::uint64_t number, ErrorCode code, const std::string& cause);
  // Whether most monitors refuse this client, and no other can still name their successors.
  [[nodiscard]] bool is_refused_by_cluster(bool is_final) const;
  [[nodiscard]] TimePoint get_watch_deadline(const PendingRequest& watch) const;
  void expire_requests(TimePoint now);
  void record_expired_read(const PendingRequest& pending);

  const MonitorClientOptions options_;
  const std::optional<SubscriberHandlers> subscriber_;
  const std::string client_id_;
  const ForkDetector fork_detector_;
  std::atomic<std::size_t> open_watch_count_ = 0;
  std::atomic<bool> is_watch_count_report_due_ = false;

  mutable std::mutex mutex_;  // Guards everything below.
  ClusterDirectory directory_;
  MonitorLinks monitors_;
  MonitorSelector selector_;
  FollowerSelector followers_;
  std::optional<SessionPolicy> policy_;  // Empty: a session with every monitor.
  bool is_session_update_scheduled_ = false;
  bool is_fallback_scheduled_ = false;
  std::weak_ptr<StreamListener> stream_listener_;
  bool is_target_leader_ = false;
  std::string last_leader_name_;  // The latest that a monitor has named or served for.
  std::map<std::string, std::size_t> hedged_renewal_counts_;  // The pending ones, by monitor.
  TimePoint hedge_dial_time_;                                 // Of the last dial for a renewal.
  struct PendingRevocation {
    LeaseId lease_id;
    TimePoint send_time;  // Or that of an earlier request that has had no answer.
  };
  std::uint64_t revocation_count_ = 0;
  std::map<std::uint64_t, PendingRevocation> pending_revocations_;  // By number.
  std::condition_variable has_revocation_ended_;
  // The configured message limits, if the messenger has higher ones for the map. Constant after create.
  std::optional<std::array<std::uint32_t, kChannelCount>> max_store_bytes_;
  bool is_closed_ = false;
  // Only of an administrator. Never the keys of a Directory, whose sender may be revoked without this client
  // knowing it.
  std::set<std::string> reported_keys_;
  std::filesystem::path config_directory_;        // Constant after create.
  bool has_directory_ = false;                    // A monitor of the cluster has sent its member list.
  bool has_requested_lists_ = false;              // See request_unconfirmed_lists.
  TimePoint quorum_time_;                         // Of the last OK from a leader.
  std::optional<TimePoint> search_start_time_;    // Empty after the OK of a probe.
  std::optional<proto::LeaderTime> leader_time_;  // From the target's last OK of a probe.
  TimePoint leader_time_receipt_;
  TimePoint next_tick_time_ = TimePoint::max();
  TaskHandle tick_task_;
  TimePoint next_probe_time_;
  SendWindow window_;
  proto::WritePosition seen_position_;
  // The highest from a stream or a local read. A probe that had to cover later ones might never succeed.
  proto::WritePosition follower_position_;
  proto::MapPosition seen_map_position_;
  proto::MapPosition subscribed_map_position_;  // Separate for the same reason as follower_position_.
  std::uint64_t seen_index_ = 0;                // The highest log index in a response.
  std::uint64_t next_request_number_ = 1;
  RequestMap leader_requests_;
  std::set<std::pair<TimePoint, std::uint64_t>> deadlines_;  // Of leader_requests_, with their numbers.
  RequestMap direct_requests_;                               // MonitorLink::direct_requests indexes them.
  std::set<std::uint64_t> unsent_numbers_;  // The leader requests that are not outstanding on the target.
  std::set<std::uint64_t> held_numbers_;    // Unsent reads that wait for the target's expired_read_numbers.
  // Renewals bypass window_ and the request channel, so that a client's own backlog cannot end its leases.
  std::set<std::uint64_t> unsent_renewal_numbers_;
  std::set<std::uint64_t> write_numbers_;  // The leader requests that have retry records.
  AbandonedWrites abandoned_writes_;
  std::set<std::uint64_t> unsettled_numbers_;  // The unsent requests that wait for it.
  // Watches have their own limit at the leader, so they back off here, and leave window_ to the other
  // requests.
  std::set<std::uint64_t> refused_watch_numbers_;
  TimePoint watch_retry_time_;
  // Too near their deadlines to be sent. The next tick fails them, so that no call runs another's completion.
  // The causes of the requests that the next tick fails with `unavailable`, by request number.
  std::map<std::uint64_t, std::string> deferred_failures_;
  std::size_t watch_count_ = 0;
  std::size_t watch_count_report_count_ = 0;
  std::size_t pending_bytes_ = 0;
  std::vector<std::pair<Completion, Result<proto::Response>>> finished_requests_;
  std::unique_ptr<Messenger> messenger_;
};

}  // namespace seqlink::client
