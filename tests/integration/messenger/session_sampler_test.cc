// A SessionSampler keeps the statuses of idle sessions, and misses no change of the others.
#include "messenger/session_sampler.h"

#include "integration/messenger/fixture.h"
#include "messenger/probe_access.h"

namespace seqlink::test {
namespace {

class SessionSamplerTest : public MessengerTest {
 protected:
  const std::vector<SessionStatus>& sample_sessions(const std::vector<std::string>& timed_peers = {}) {
    sampler_.update_sessions(detail::ProbeAccess::get_runtime(*pair.first.operator->()), timed_peers,
                             sessions_);
    return sessions_;
  }
  // Returns whether the next sample keeps the first status.
  [[nodiscard]] bool is_status_kept() {
    sample_sessions();
    sessions_.front().peer_software_version = "kept";
    return sample_sessions().front().peer_software_version == "kept";
  }
  [[nodiscard]] bool wait_until_idle() {
    return wait_until([this] { return is_status_kept(); });
  }

  RelayedPair pair{
      make_short_timeout_config(0), make_short_timeout_config(2), {.on_message = [](Delivery& delivery) {
        if (!delivery.is_call()) return;
        EXPECT_TRUE(delivery.reply(make_message(0, 16, 1)));
      }}};
  Session session = establish_session(pair.open_first_session());

 private:
  detail::SessionSampler sampler_;
  std::vector<SessionStatus> sessions_;
};

TEST_F(SessionSamplerTest, KeptStatusFollowsTheKeepalives) {
  ASSERT_TRUE(wait_until_idle());
  ASSERT_TRUE(wait_until([&] { return sample_sessions().front().silence > 500ms; }));
  EXPECT_TRUE(wait_until([&] { return sample_sessions().front().silence < 500ms; }));
}

TEST_F(SessionSamplerTest, ExchangeBetweenTwoSamplesIsCounted) {
  ASSERT_TRUE(wait_until_idle());
  establish_session(session);
  EXPECT_EQ(sample_sessions().front().messages_confirmed, 2U);
  ASSERT_TRUE(wait_until_idle());
  establish_session(pair.open_second_session());
  EXPECT_EQ(sample_sessions().front().messages_delivered, 1U);
}

TEST_F(SessionSamplerTest, ReplyOfAnIdleSessionReachesTheNextResponseSamples) {
  const auto take_samples = [&] {
    sample_sessions();
    return detail::ProbeAccess::take_response_samples(*pair.first.operator->());
  };
  ASSERT_TRUE(wait_until_idle());
  std::ignore = take_samples();
  EXPECT_THAT(take_samples(), testing::IsEmpty());
  ASSERT_TRUE(pair.open_second_session().call(make_message(0), kTestTimeout, [](CallResult&) {}));
  ASSERT_TRUE(pair.first.wait_for_deliveries(1));
  ASSERT_TRUE(wait_until_idle());
  EXPECT_THAT(take_samples(), testing::SizeIs(1));
}

TEST_F(SessionSamplerTest, ReconnectBetweenTwoSamplesIsCounted) {
  ASSERT_TRUE(wait_until_idle());
  const std::uint64_t connection_count = get_connection_count(session);
  pair.first->abort_connections();
  ASSERT_TRUE(wait_until([&] { return get_connection_count(session) > connection_count; }));
  EXPECT_GT(sample_sessions().front().connection.connection_count, connection_count);
}

TEST_F(SessionSamplerTest, OverdueKeepaliveIsReported) {
  ASSERT_TRUE(wait_until_idle());
  pair.set_partitioned(true);
  ASSERT_TRUE(wait_until([&] { return session.get_status().unanswered_probe_age > 0s; }));
  EXPECT_GT(sample_sessions().front().unanswered_probe_age, 0s);
}

TEST_F(SessionSamplerTest, ObservationAndPausesAreReported) {
  ASSERT_TRUE(wait_until_idle());
  pair.first->set_closely_observed("daemon.2", true);
  EXPECT_TRUE(sample_sessions().front().is_closely_observed);
  pair.first->set_closely_observed("daemon.2", false);
  ASSERT_TRUE(wait_until_idle());
  session.pause_delivery(0);
  EXPECT_TRUE(sample_sessions().front().is_paused);
}

TEST_F(SessionSamplerTest, OnlyATimedPeerHasTheValuesOfTheKernel) {
  ASSERT_TRUE(wait_until_idle());
  EXPECT_TRUE(wait_until([&] { return sample_sessions({"daemon.2"}).front().round_trip_time > 0s; }));
  EXPECT_EQ(sample_sessions({"daemon.1"}).front().round_trip_time, 0s);
}

TEST_F(SessionSamplerTest, SessionsBeginAndEndBeforeAKeptOne) {
  const auto list_names = [&] {
    std::vector<std::string> names;
    for (const SessionStatus& status : sample_sessions()) names.push_back(status.peer_name);
    return names;
  };
  ASSERT_TRUE(wait_until_idle());
  const Session other_session = pair.first.open_session("daemon.1");
  EXPECT_THAT(list_names(), testing::ElementsAre("daemon.1", "daemon.2", ""));
  other_session.close();
  EXPECT_THAT(list_names(), testing::ElementsAre("daemon.2", ""));
  session.close();
  EXPECT_THAT(list_names(), testing::ElementsAre(""));
}

}  // namespace
}  // namespace seqlink::test
