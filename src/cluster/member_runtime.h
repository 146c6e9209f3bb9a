// Runs the Agent for a ClusterMember, on the protocol's thread of a MapRuntime.
#pragma once

#include <atomic>
#include <future>
#include <memory>
#include <optional>
#include <string>

#include "client/quota_updates.h"
#include "cluster/address_prober.h"
#include "cluster/advertised_ip.h"
#include "cluster/agent.h"
#include "cluster/lazy_monitor_client.h"
#include "cluster/map_runtime.h"
#include "common/run_queue_delay.h"
#include "messenger/drain.h"
#include "messenger/session_sampler.h"
#include "seqlink/metrics.h"

namespace seqlink::cluster {

class MemberRuntime final : public MapRuntime, private AgentHost {
 public:
  // Precondition: `config` comes from complete_config.
  MemberRuntime(ClusterConfig config, ClusterHandlers cluster_handlers);
  ~MemberRuntime() override;

  [[nodiscard]] Result<void> start(Handlers handlers);

  // See ClusterMember.
  [[nodiscard]] Result<void> wait_until_joined(Duration timeout) const;
  [[nodiscard]] MemberState get_state() const;
  [[nodiscard]] LazyMonitorClient& get_monitor_client() { return monitor_client_; }
  void boot_again();
  [[nodiscard]] Result<Address> rebind();
  void shutdown();

 private:
  struct PeerEvent {
    std::string peer_name;
    Incarnation peer_incarnation;
    bool is_dial_refused = false;  // Otherwise it has connected.
  };

  // A call of Messenger::advance_incarnation on a thread of its own.
  struct IncarnationWrite {
    Incarnation previous_incarnation;
    std::future<Result<Incarnation>> result;
    bool is_result_ended = false;  // end_incarnation may have followed the write, and ended its incarnation.
  };

  // Returns the epoch that shows the shutdown, or 0 if the map has none at `deadline`.
  [[nodiscard]] MapEpoch announce_shutdown(detail::ServingWait& wait, TimePoint deadline);
  [[nodiscard]] bool is_peer_responsive(const std::string& peer_name) const;
  [[nodiscard]] Handlers wrap_application_handlers(Handlers handlers);
  void handle_peer_connection(const Session& session, const ConnectionChange& change);
  void record_closed_session(const Session& session, const ResetNotice& notice);
  std::optional<std::uint64_t> get_quota_version() const override { return quotas_.get_version(); }
  void handle_quota_update(const std::string& encoded) override;
  void answer_session_query(const Delivery& delivery) const;
  [[nodiscard]] std::vector<metrics::Metric> collect_metrics() const;
  [[nodiscard]] std::string describe_boot_wait() const;
  // Returns the new port.
  [[nodiscard]] Result<std::uint16_t> rebind_listener();

  // On the protocol's thread.
  void update_address(TimePoint now);
  void pass_peer_events();
  void pass_closed_sessions(TimePoint now);
  void warn_about_slow_boot(TimePoint now);
  template <typename Handler, typename Argument>
  void post_notice(const Handler& handler, const Argument& argument);

  void start_protocol(const std::vector<std::string>& monitor_names, const std::string& cluster_id) override;
  [[nodiscard]] MapSubscriber& get_subscriber() override { return agent_->get_subscriber(); }
  void handle_map_message(const std::string& monitor_name, const Message& message) override {
    agent_->handle_message(monitor_name, message, Clock::now());
  }
  [[nodiscard]] ProbeReporter& get_probe_reporter() override { return agent_->get_probe_reporter(); }
  void handle_connection_change(const std::string& monitor_name, bool is_connected) override;
  [[nodiscard]] TimePoint run_timers(TimePoint now) override;

  void update_sessions(std::span<const std::string> timed_peers,
                       std::vector<SessionStatus>& sessions) override;
  [[nodiscard]] std::vector<BadPath> list_bad_paths() const override;
  [[nodiscard]] MessengerMetrics get_thread_metrics() const override {
    return messenger_->get_thread_metrics();
  }
  [[nodiscard]] std::vector<session::PeerResponseSample> take_response_samples() override;
  [[nodiscard]] bool is_hung() const override;
  void end_hang() override;
  void set_closely_observed(const std::string& name, bool is_observed) override {
    messenger_->set_closely_observed(name, is_observed);
  }
  void update_peer(const std::string& name, const PeerInfo& info) override {
    messenger_->update_peer(name, info);
  }
  void mark_joined() override {
    awaited_peers_ = {.has_up_peer = true};  // The first session can connect before the agent returns.
    messenger_->mark_joined();
  }
  [[nodiscard]] Result<Incarnation> advance_incarnation(Incarnation floor, bool is_for_boot) override;
  [[nodiscard]] std::optional<Duration> read_run_queue_wait() const override;
  [[nodiscard]] Duration read_run_time() const override { return delay_reader_->read_delay().run_time; }
  void report_map_changes(const MapChanges& changes) override { queue_map_changes(changes); }
  void report_state(MemberState state) override;
  void report_join(Incarnation incarnation) override;
  void report_mark_down(StateCause cause) override;
  void report_retirement(const RetirementNotice& notice) override;

  const ClusterConfig config_;
  const ClusterHandlers cluster_handlers_;
  LazyMonitorClient monitor_client_{make_monitor_config()};
  std::optional<Address> client_address_;  // With the port that start has bound.
  std::atomic<bool> is_started_ = false;
  std::atomic<std::uint64_t> mark_down_count_ = 0;
  std::atomic<std::uint64_t> retirement_count_ = 0;
  std::atomic<AwaitedPeers> awaited_peers_;
  detail::Drain drain_;
  std::atomic<bool> is_drain_finished_ = false;

  // Guarded by mutex_.
  MemberState state_ = MemberState::booting;
  bool is_shutting_down_ = false;
  std::vector<PeerEvent> peer_events_;  // While there is one, a call of pass_peer_events is posted.
  std::map<std::string, ClosedSession> closed_sessions_;  // Merged by peer.
  AdvertisedIpSelector ip_selector_;                      // For the protocol's thread.
  std::string advertised_ip_;  // Empty until it is known. The protocol's thread alone writes it.

  // Owned by the protocol's thread.
  client::QuotaFollower quotas_;
  std::optional<Agent> agent_;
  std::optional<IncarnationWrite> incarnation_write_;
  std::optional<RunQueueDelayReader> delay_reader_;  // It measures the thread that constructs it.
  detail::SessionSampler session_sampler_;
  AddressProber prober_;
  TimePoint next_address_check_time_;
  std::optional<TimePoint> boot_warning_time_;

  std::unique_ptr<metrics::MetricsServer> metrics_server_;
};

}  // namespace seqlink::cluster
