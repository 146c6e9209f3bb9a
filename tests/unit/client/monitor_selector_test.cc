#include "client/monitor_selector.h"

#include <gtest/gtest.h>

#include <set>

namespace seqlink::client {
namespace {

using namespace std::chrono_literals;

class MonitorSelectorTest : public ::testing::Test {
 protected:
  void connect_all() {
    for (const std::string& name : names) selector.handle_connection_change(name, true, now);
  }

  const std::vector<std::string> names{"a", "b", "c", "d", "e"};
  MonitorSelector selector{names, 0, {.silence = 1s, .retry_delay = 100ms}};
  TimePoint now = TimePoint() + 1h;
};

TEST_F(MonitorSelectorTest, KeepsTargetThatAnswers) {
  selector.handle_request_sent(now);
  selector.handle_reply("a", true, now + 900ms);
  EXPECT_FALSE(selector.poll_target_change(now + 1800ms));
  selector.handle_reply("a", false, now + 1800ms);
  EXPECT_FALSE(selector.poll_target_change(now + 1h));
}

TEST_F(MonitorSelectorTest, TriesEverySilentMonitorInTurn) {
  std::set<std::string> targets;
  for (std::size_t attempt = 0; attempt < names.size(); ++attempt) {
    selector.handle_request_sent(now);
    EXPECT_FALSE(selector.poll_target_change(now + 999ms));
    EXPECT_TRUE(selector.poll_target_change(now += 1s));
    targets.insert(selector.get_target());
  }
  EXPECT_EQ(targets.size(), names.size());
}

TEST_F(MonitorSelectorTest, LeavesTargetAtOnceOnConnectionLoss) {
  connect_all();
  selector.handle_connection_change("b", false, now);
  selector.handle_connection_change("a", false, now);
  EXPECT_TRUE(selector.poll_target_change(now));
  EXPECT_EQ(selector.get_target(), "c");
}

TEST_F(MonitorSelectorTest, FollowsFirstRedirectAtOnceAndDelaysACycle) {
  selector.handle_redirect("a", "d", now);
  EXPECT_TRUE(selector.poll_target_change(now));
  EXPECT_EQ(selector.get_target(), "d");
  selector.handle_redirect("d", "a", now);
  EXPECT_EQ(selector.get_next_deadline(), now + 100ms);
}

TEST_F(MonitorSelectorTest, IgnoresRedirectToDisconnectedLeader) {
  connect_all();
  selector.handle_connection_change("d", false, now);
  selector.handle_redirect("a", "d", now);
  EXPECT_TRUE(selector.poll_target_change(now + 100ms));
  EXPECT_EQ(selector.get_target(), "b");
}

}  // namespace
}  // namespace seqlink::client
