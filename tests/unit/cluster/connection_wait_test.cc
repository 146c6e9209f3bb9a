// Which sessions a ConnectionWait waits for. tests/simulation/cluster/return_test.cc covers its timeouts.
#include "cluster/connection_wait.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace seqlink::cluster {
namespace {

class ConnectionWaitTest : public testing::Test {
 protected:
  void SetUp() override {
    map::proto::MapUpdate update;
    update.set_epoch(1);
    for (int index = 0; index < 100; ++index) {
      const std::string name = fmt::format("daemon.{}", index);
      sessions.push_back({.peer_name = name, .connection = {.state = ConnectionState::connected}});
      const DaemonInfo daemon{
          .name = name, .host = name, .address = {"192.0.2.1", 7000}, .incarnation = {1}, .state_epoch = {1}};
      update.add_records(map::encode_record({daemon, 1, MapEpoch{1}}));
    }
    ASSERT_TRUE(daemon_map.apply_update(update));
    wait.start_after_outage(TimePoint());
  }
  bool is_waiting_after_check() {
    wait.check_sessions(sessions, daemon_map, wait.get_next_deadline());
    return wait.is_waiting();
  }

  std::vector<SessionStatus> sessions;
  map::DaemonMap daemon_map;
  ConnectionWait wait;
};

TEST_F(ConnectionWaitTest, WaitsForTheBacklogOfASingleSession) {
  sessions[0].unwritten_messages = 1;
  EXPECT_TRUE(is_waiting_after_check());
  EXPECT_TRUE(is_waiting_after_check());
  sessions[0].unwritten_messages = 0;
  EXPECT_FALSE(is_waiting_after_check());
}

TEST_F(ConnectionWaitTest, NewMessagesOfChangingSessionsAreNoBacklog) {
  sessions[0].unwritten_messages = 1;
  EXPECT_TRUE(is_waiting_after_check());
  std::swap(sessions[0].unwritten_messages, sessions[1].unwritten_messages);
  EXPECT_FALSE(is_waiting_after_check());
}

TEST_F(ConnectionWaitTest, TimeoutCountsFromTheLastProgressOfTheConnections) {
  for (SessionStatus& session : sessions) session.connection.state = ConnectionState::disconnected;
  TimePoint now;
  for (std::size_t index = 0; now < TimePoint() + 2 * ConnectionWait::kTimeout; index += 2) {
    now = wait.get_next_deadline();
    sessions.at(index).connection.state = sessions.at(index + 1).connection.state =
        ConnectionState::connected;
    ASSERT_TRUE(is_waiting_after_check());
  }
  while (is_waiting_after_check()) ASSERT_LE(wait.get_next_deadline(), now + ConnectionWait::kTimeout);
}

TEST_F(ConnectionWaitTest, CheckIsDueWithTheConnectionThatCanEndTheWait) {
  for (SessionStatus& session : sessions) session.connection.state = ConnectionState::disconnected;
  const TimePoint now = TimePoint() + std::chrono::milliseconds(1);
  wait.start_after_boot(now);
  int check_count = 0;
  for (std::size_t index = 0; index < 95; ++index) {
    ASSERT_TRUE(wait.is_waiting());
    sessions[index].connection.state = ConnectionState::connected;
    wait.record_connection(now);
    if (wait.get_next_deadline() > now) continue;
    wait.check_sessions(sessions, daemon_map, now);
    ++check_count;
  }
  EXPECT_FALSE(wait.is_waiting());
  EXPECT_EQ(check_count, 2);
  wait.record_connection(now);
  EXPECT_EQ(wait.get_next_deadline(), TimePoint::max());
}

TEST_F(ConnectionWaitTest, DoesNotWaitForAFewUnreachablePeers) {
  for (std::size_t index = 0; index < 6; ++index) {
    sessions[index].connection.state = ConnectionState::disconnected;
    sessions[index].unwritten_messages = 100;
  }
  EXPECT_TRUE(is_waiting_after_check());
  sessions[0] = {.peer_name = "daemon.0", .connection = {.state = ConnectionState::connected}};
  EXPECT_FALSE(is_waiting_after_check());
}

}  // namespace
}  // namespace seqlink::cluster
