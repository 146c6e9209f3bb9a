// A daemon's contact with the monitors. tests/simulation/cluster covers the rest of the agent.
#include "cluster/agent.h"

#include <gmock/gmock.h>

#include "map/map_message.h"
#include "seqlink/log.h"

namespace seqlink::cluster {
namespace {

using testing::ElementsAre;

class AgentStatusTest : public testing::Test, public AgentHost {
 protected:
  AgentStatusTest() {
    agent.emplace(
        AgentConfig{
            .name = "daemon.0", .incarnation = {1}, .monitor_names = {"monitor.0", "monitor.1", "monitor.2"}},
        static_cast<AgentHost&>(*this), now);
  }

  std::vector<std::string> list_next_status_recipients() {
    while (recipients_.empty()) {
      now = agent->get_next_deadline();
      agent->handle_timeout(now);
    }
    return std::exchange(recipients_, {});
  }

  TimePoint now;
  map::DaemonMap daemon_map;
  std::vector<SessionStatus> sessions;
  map::proto::DaemonStatus last_status;
  std::set<std::string> open_sessions;
  std::optional<Agent> agent;

 private:
  void send_to_monitor(const std::string& monitor_name, const Message& message) override {
    recipients_.push_back(monitor_name);
    open_sessions.insert(monitor_name);
    last_status = map::decode_map_message(message.payload.get_text()).value().status();
  }
  void close_monitor_session(const std::string& monitor_name) override { open_sessions.erase(monitor_name); }
  [[nodiscard]] const map::DaemonMap& get_map() const override { return daemon_map; }
  Result<MapChanges> apply_map_update(const map::proto::MapUpdate& /*update*/) override { return {}; }
  void update_sessions(std::span<const std::string> /*timed_peers*/,
                       std::vector<SessionStatus>& result) override {
    result = sessions;
  }
  [[nodiscard]] MessengerMetrics get_thread_metrics() const override { return {}; }
  void set_closely_observed(const std::string& /*name*/, bool /*is_observed*/) override {}
  void update_peer(const std::string& /*name*/, const PeerInfo& /*info*/) override {}
  void mark_joined() override {}
  Result<Incarnation> advance_incarnation(Incarnation floor, bool /*is_for_boot*/) override { return floor; }
  [[nodiscard]] std::optional<Duration> read_run_queue_wait() const override { return {}; }
  void report_map_changes(const MapChanges& /*changes*/) override {}
  void report_state(MemberState /*state*/) override {}
  void report_join(Incarnation /*incarnation*/) override {}
  void report_mark_down(StateCause /*cause*/) override {}
  void report_retirement(const RetirementNotice& /*notice*/) override {}

  std::vector<std::string> recipients_;
};

TEST_F(AgentStatusTest, SilentMonitorGetsStatusesUntilTheNextOneIsConnected) {
  EXPECT_THAT(list_next_status_recipients(), ElementsAre("monitor.0"));
  agent->handle_connection_change("monitor.0", true, now);
  EXPECT_THAT(list_next_status_recipients(), ElementsAre("monitor.0"));
  for (const char* next_name : {"monitor.1", "monitor.1", "monitor.2"})
    EXPECT_THAT(list_next_status_recipients(), ElementsAre("monitor.0", next_name));
  agent->handle_connection_change("monitor.2", true, now);
  EXPECT_THAT(list_next_status_recipients(), ElementsAre("monitor.2"));
}

TEST_F(AgentStatusTest, DialsOneMonitorAtATimeWhileAllRefuse) {
  for (const char* name : {"monitor.0", "monitor.1", "monitor.2", "monitor.0"}) {
    ASSERT_THAT(list_next_status_recipients(), ElementsAre(name));
    EXPECT_THAT(open_sessions, ElementsAre(name));
    agent->handle_connection_change(name, false, now);
    agent->get_subscriber().handle_refused_dial(name);
  }
  EXPECT_LT(now, TimePoint(std::chrono::seconds(1)));
}

TEST_F(AgentStatusTest, LateAnswerEndsTheChangeOfMonitor) {
  map::proto::MapMessage body;
  body.mutable_heartbeat();
  const Message heartbeat = map::encode_map_message(body);
  for (const char* name : {"monitor.0", "monitor.0", "monitor.1", "monitor.1"})
    ASSERT_THAT(list_next_status_recipients(), ElementsAre(name));

  agent->handle_message("monitor.0", heartbeat, now);
  EXPECT_THAT(list_next_status_recipients(), ElementsAre("monitor.0"));
}

TEST_F(AgentStatusTest, MonitorThatLagsCausesAWarningAndNoClaimOfLostData) {
  map::proto::MapUpdate update;
  update.set_epoch(9);
  ASSERT_TRUE(daemon_map.apply_update(update));
  map::proto::MapMessage body;
  body.mutable_heartbeat()->set_epoch(8);
  testing::internal::CaptureStderr();
  for (const TimePoint end_time = now + std::chrono::minutes(1); now < end_time;) {
    for (const std::string& name : list_next_status_recipients())
      agent->handle_message(name, map::encode_map_message(body), now);
  }
  flush_log();
  const std::string log = testing::internal::GetCapturedStderr();
  EXPECT_THAT(log, testing::HasSubstr("daemon.0 has map epoch 9, and monitor.0 still reports epoch 8"));
  EXPECT_THAT(log, testing::Not(testing::ContainsRegex("lost|error")));
}

TEST_F(AgentStatusTest, PeerStaysQueuedUntilItsReportOfASlowPathCanHaveEnded) {
  map::proto::MapUpdate update;
  update.set_epoch(1);
  for (const char* name : {"daemon.0", "daemon.1"}) {
    update.add_records(map::encode_record({{.name = name,
                                            .host = "host.0",
                                            .address = {"192.0.2.1", 7000},
                                            .incarnation = {1},
                                            .state = DaemonState::up,
                                            .state_epoch = {1}},
                                           0,
                                           MapEpoch{1}}));
  }
  ASSERT_TRUE(daemon_map.apply_update(update));
  sessions = {{.peer_name = "daemon.1", .delivery_stall = std::chrono::seconds(12)}};
  for (int status_index = 0; status_index < 5; ++status_index) {
    list_next_status_recipients();
    EXPECT_THAT(last_status.queued_peers(), ElementsAre("daemon.1")) << "status_index " << status_index;
    sessions[0].delivery_stall = {};  // The worker has reached that session.
  }
  list_next_status_recipients();
  list_next_status_recipients();
  EXPECT_THAT(last_status.queued_peers(), testing::IsEmpty());
}

}  // namespace
}  // namespace seqlink::cluster
