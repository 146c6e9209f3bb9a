#include "client/session_policy.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

namespace seqlink::client {
namespace {

using namespace std::chrono_literals;
using enum SessionPolicy::Connection;
using testing::ElementsAre;
using testing::IsEmpty;

class SessionPolicyTest : public testing::Test {
 protected:
  // Applies the changes, as the router does.
  SessionPolicy::Changes update_sessions() {
    SessionPolicy::Changes changes = policy.update_sessions(links, now);
    for (SessionPolicy::Link& link : links) {
      if (std::ranges::count(changes.closed_names, link.name) > 0) link.connection = none;
      if (changes.should_open_home && link.name == policy.get_home()) link.connection = dialing;
    }
    return changes;
  }

  TimePoint now = TimePoint{} + 1h;
  SessionPolicy policy{"a", /*has_subscriber=*/false, now};
  std::vector<SessionPolicy::Link> links{{"a"}, {"b"}, {"c"}, {"d"}, {"e"}};
};

TEST_F(SessionPolicyTest, BurstOrLargeMessageMakesTheClientBusyUntilItIsIdle) {
  for (int count = 0; count < 1000; ++count) policy.record_message(100, now += 40ms);
  EXPECT_FALSE(policy.is_busy(now));
  for (int count = 0; count < 33; ++count) policy.record_message(100, now);
  EXPECT_TRUE(policy.is_busy(now + 9s));
  EXPECT_FALSE(policy.is_busy(now += 10s));
  policy.record_message(SessionPolicy::kBurstBytes + 1, now);
  EXPECT_TRUE(policy.is_busy(now));
}

TEST_F(SessionPolicyTest, ClosesAnUnusedSessionAfterItsIdleTimeoutAndADialAtOnce) {
  links[0].connection = links[1].connection = usable;
  links[1].last_use_time = now;
  links[2].connection = links[3].connection = dialing;
  links[3].is_awaited = true;
  EXPECT_THAT(update_sessions().closed_names, ElementsAre("c"));
  links[3].is_awaited = false;
  now += SessionPolicy::kIdleTimeout;
  const SessionPolicy::Changes changes = update_sessions();
  EXPECT_THAT(changes.closed_names, ElementsAre("b", "d"));
  EXPECT_TRUE(changes.is_settled);
}

TEST_F(SessionPolicyTest, HomeFollowsTheSubscriberUnlessItsMonitorHasFailedARequest) {
  policy = SessionPolicy("a", /*has_subscriber=*/true, now);
  EXPECT_FALSE(update_sessions().should_open_home);
  links[1] = {"b", usable, /*is_held=*/true};
  links[2] = {.name = "c", .connection = usable, .last_use_time = now};
  EXPECT_THAT(update_sessions().closed_names, IsEmpty());
  EXPECT_EQ(policy.get_home(), "b");
  policy.handle_serving_monitor("c", now);
  now += SessionPolicy::kHeldSessionPause - 1s;
  EXPECT_THAT(update_sessions().closed_names, IsEmpty());
  now += 1s;
  EXPECT_THAT(update_sessions().closed_names, ElementsAre("c"));
}

// From any state, with any two monitors down.
TEST_F(SessionPolicyTest, IdleClientSettlesOnOneMonitorThatWorks) {
  std::set<std::string> homes;
  for (unsigned seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    const std::set<std::size_t> down_indexes{random() % 5, random() % 5};
    policy = SessionPolicy(links[random() % 5].name, /*has_subscriber=*/false, now);
    for (SessionPolicy::Link& link : links) {
      link.connection = random() % 2 == 0 ? none : dialing;
      link.last_use_time = now;
    }
    const auto down_state = random() % 2 == 0 ? dialing : failed;
    for (int step = 0; !update_sessions().is_settled; ++step) {
      ASSERT_LT(step, 400) << seed;
      now += 500ms + std::chrono::microseconds(random() % 1000);
      for (std::size_t index = 0; index < links.size(); ++index) {
        if (links[index].connection == dialing)
          links[index].connection = down_indexes.contains(index) ? down_state : usable;
      }
    }
    for (const SessionPolicy::Link& link : links)
      EXPECT_EQ(link.connection, link.name == policy.get_home() ? usable : none) << seed;
    homes.insert(policy.get_home());
  }
  EXPECT_EQ(homes.size(), links.size());
}

}  // namespace
}  // namespace seqlink::client
