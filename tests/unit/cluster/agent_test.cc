// Which monitors receive a daemon's status. tests/simulation/cluster covers the rest of the agent.
#include "cluster/agent.h"

#include <gmock/gmock.h>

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
  std::optional<Agent> agent;

 private:
  void send_to_monitor(const std::string& monitor_name, const Message& /*message*/) override {
    recipients_.push_back(monitor_name);
  }
  void close_monitor_session(const std::string& /*monitor_name*/) override {}
  [[nodiscard]] const map::DaemonMap& get_map() const override { return map_; }
  Result<MapChanges> apply_map_update(const map::proto::MapUpdate& /*update*/) override { return {}; }
  [[nodiscard]] std::vector<SessionStatus> list_sessions() const override { return {}; }
  [[nodiscard]] MessengerMetrics get_thread_metrics() const override { return {}; }
  void set_closely_observed(const std::string& /*name*/, bool /*is_observed*/) override {}
  void update_peer(const std::string& /*name*/, const PeerInfo& /*info*/) override {}
  void mark_joined() override {}
  Result<Incarnation> advance_incarnation(Incarnation floor) override { return floor; }
  void report_map_changes(const MapChanges& /*changes*/) override {}
  void report_state(MemberState /*state*/) override {}
  void report_join(Incarnation /*incarnation*/) override {}
  void report_mark_down(StateCause /*cause*/) override {}
  void report_retirement(const RetirementNotice& /*notice*/) override {}

  map::DaemonMap map_;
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

}  // namespace
}  // namespace seqlink::cluster
