// What an idle session costs, and how soon it notices a dead connection.
#include <gmock/gmock.h>

#include "simulation/session/simulation.h"

namespace seqlink::session::simulation {
namespace {

// Daemons that have exchanged one message with each other, and are idle since.
class KeepaliveTest : public testing::Test {
 protected:
  void connect_daemons(Options options = {}) {
    options.send_interval = 1'000'000h;
    simulation = std::make_unique<Simulation>(1, options);
    for (std::size_t index = 0; index < options.daemon_count; ++index)
      simulation->get_process(index).application.send_to_all_daemons();
    link = &simulation->get_process(0).get_link("daemon.1");
    simulation->run_for(30s);
  }
  // `link` is then the client's.
  void connect_client() {
    connect_daemons({.daemon_count = 2, .client_count = 1});
    Process& client = simulation->get_process(2);
    link = &client.get_link("daemon.1");
    client.application.send_message(*link, 0, 100);
    simulation->run_for(30s);
  }
  [[nodiscard]] SessionStatus get_status() const {
    return link->peer.get_status(*link->current_session, link->owner.world.scheduler.get_time());
  }
  [[nodiscard]] std::size_t get_record_count() const { return link->owner.world.network.get_record_count(); }
  // Returns the longest silence of the second daemon, as the first one sees it.
  [[nodiscard]] Duration measure_max_silence() const {
    Duration max_silence{};
    for (Duration time{}; time < 60s; time += 50ms) {
      simulation->run_for(50ms);
      max_silence = std::max(max_silence, get_status().silence);
      EXPECT_EQ(get_status().unanswered_probe_age, 0s);
    }
    return max_silence;
  }
  void set_observed(bool is_observed) const {
    link->update_peer([&](Peer& peer) { peer.set_closely_observed(is_observed); });
  }
  void sever_connection() const {
    Socket& socket = link->owner.world.network.get_socket(link->peer.get_active_connection());
    socket.is_severed = socket.remote->is_severed = true;
  }

  std::unique_ptr<Simulation> simulation;
  Link* link = nullptr;
};

TEST_F(KeepaliveTest, IdleSessionsSendOnceIn6SecondsAtDifferentTimes) {
  constexpr std::size_t kDaemonCount = 15;
  constexpr std::size_t kLinkCount = kDaemonCount * (kDaemonCount - 1);
  connect_daemons({.daemon_count = kDaemonCount});
  const Statistics first_statistics = simulation->get_statistics();
  const std::size_t first_record_count = get_record_count();
  const std::size_t first_wakeup_count = link->wakeup_count;
  for (int second = 0; second < 100; ++second) {
    const std::size_t record_count = get_record_count();
    simulation->run_for(1s);
    EXPECT_LT(get_record_count() - record_count, kLinkCount / 3) << "second " << second;
  }
  EXPECT_LT(get_record_count() - first_record_count, kLinkCount * 18);
  EXPECT_LE(link->wakeup_count - first_wakeup_count, 1U);
  // Of 400 ticks.
  EXPECT_LT(simulation->get_statistics().link_ticks - first_statistics.link_ticks, kLinkCount * 46);
  EXPECT_EQ(simulation->get_statistics().activations, first_statistics.activations);
}

TEST_F(KeepaliveTest, SessionWithAMessageEvery5SecondsNeedsOnlyTheAcks) {
  constexpr std::size_t kMessageCount = 20;
  connect_daemons({.daemon_count = 2});
  std::size_t first_record_count = 0;
  for (std::size_t index = 0; index <= kMessageCount; ++index) {
    if (index == 1) first_record_count = get_record_count();
    link->owner.application.send_message(*link, 0, 100);
    simulation->run_for(5s);
  }
  EXPECT_EQ(get_record_count() - first_record_count, 2 * kMessageCount);
}

// The first daemon answers the second one's request, and is then owed a lazy ack.
class LazyAckTest : public KeepaliveTest {
 protected:
  void SetUp() override { connect_requester(MessengerConfig().target_queueing_delay); }
  void connect_requester(Duration target_queueing_delay) {
    connect_daemons(
        {.limit_bytes = MessengerConfig().inbox_limit_bytes, .target_queueing_delay = target_queueing_delay});
    requester = &simulation->get_process(1).get_link("daemon.0");
  }
  void exchange_messages(int reply_count = 1, std::size_t reply_bytes = 100) const {
    requester->owner.application.send_message(*requester, 0, 100);
    simulation->run_for(20ms);
    for (int index = 0; index < reply_count; ++index)
      link->owner.application.send_message(*link, 0, reply_bytes);
  }
  // Returns once the ack is in the socket of `link`, or false if it has been read.
  [[nodiscard]] bool run_until_ack_is_unread() const {
    while (get_status().queued_messages > 0) {
      simulation->run_for(10ms);
      if (link->silent_record && link->silent_record->second >= std::byte{wire::ShortAck::kMarker})
        return true;
    }
    return false;
  }

  Link* requester = nullptr;
};

TEST_F(LazyAckTest, SparseExchangesWakeEachSideOnlyForTheMessage) {
  constexpr std::size_t kExchangeCount = 40;
  const std::size_t first_wakeup_count = link->wakeup_count + requester->wakeup_count;
  const std::uint64_t first_ping_count = simulation->get_statistics().pings;
  for (std::size_t index = 0; index < kExchangeCount; ++index) {
    exchange_messages();
    simulation->run_for(1980ms);
    EXPECT_EQ(get_status().queued_messages, 0U) << "exchange " << index;
    simulation->run_for(index * 330ms);
  }
  // A tick can send the request's ack before the reply does.
  EXPECT_LE(link->wakeup_count + requester->wakeup_count - first_wakeup_count, kExchangeCount * 9 / 4);
  EXPECT_EQ(simulation->get_statistics().pings, first_ping_count);
}

TEST_F(LazyAckTest, RequestedConfirmationDoesNotWaitForTheReadOfAShortAck) {
  exchange_messages();
  ASSERT_TRUE(run_until_ack_is_unread());
  link->update_peer([&](Peer&) { Peer::request_confirmation(*link->current_session); });
  simulation->run_for(10ms);
  EXPECT_EQ(get_status().queued_messages, 0U);
}

TEST_F(LazyAckTest, ShortAckConfirmsNoMessageThatHasCrossedIt) {
  exchange_messages(3);
  ASSERT_TRUE(run_until_ack_is_unread());
  requester->owner.application.pause_delivery(*requester, 1h);
  link->owner.application.send_message(*link, 0, 100);
  simulation->run_for(5s);
  EXPECT_EQ(get_status().queued_messages, 1U);
}

TEST_F(LazyAckTest, ManyMessagesOrMuchCreditNeedAFullAck) {
  // With admission, the burst would be timed, and the report would carry the ack of its first messages.
  connect_requester(/*target_queueing_delay=*/{});
  for (const auto& [reply_count, reply_bytes] : {std::pair(17, 10), std::pair(1, 20'000)}) {
    const std::uint64_t credit_bytes = get_status().send_credit_bytes;
    exchange_messages(reply_count, reply_bytes);
    EXPECT_FALSE(run_until_ack_is_unread());
    EXPECT_GE(get_status().send_credit_bytes, credit_bytes);
  }
}

TEST_F(LazyAckTest, ShortAckIsDatedNoLaterThanAnIdle) {
  for (Duration idle_time = 3s; idle_time < 4s; idle_time += 70ms) {
    simulation->run_for(idle_time);
    exchange_messages();
    ASSERT_TRUE(run_until_ack_is_unread());
    simulation->run_for(1s);
    EXPECT_THAT(get_status().silence, testing::AllOf(testing::Gt(700ms), testing::Le(1010ms)));
  }
}

TEST_F(KeepaliveTest, ObservationSetsTheIntervalAndOutlastsAReconnect) {
  connect_daemons();
  set_observed(true);
  simulation->run_for(1s);
  EXPECT_LT(measure_max_silence(), 2s);
  simulation->cut_all_connections();
  simulation->run_for(3s);
  EXPECT_LT(measure_max_silence(), 2s);
  set_observed(false);
  EXPECT_THAT(measure_max_silence(), testing::AllOf(testing::Gt(5s), testing::Lt(6s)));
}

TEST_F(KeepaliveTest, ShortSessionTimeoutKeepsTheShortInterval) {
  connect_daemons({.session_timeout = 30s});
  EXPECT_LT(measure_max_silence(), 2s);
}

TEST_F(KeepaliveTest, ReceiverThatHoldsAMessageKeepsTheShortInterval) {
  connect_daemons();
  Process& receiver = simulation->get_process(1);
  receiver.application.pause_delivery(receiver.get_link("daemon.0"), 1h);
  link->owner.application.send_message(*link, 0, 100);
  simulation->run_for(2s);
  EXPECT_LT(measure_max_silence(), 2s);
}

TEST_F(KeepaliveTest, MessageOnAnIdleSessionIsConfirmedWithinAKeepaliveInterval) {
  connect_daemons();
  for (Duration idle_time = 100ms; idle_time < 30s; idle_time *= 2) {
    simulation->run_for(idle_time);
    link->owner.application.send_message(*link, 0, 100);
    simulation->run_for(2s);
    EXPECT_EQ(get_status().queued_messages, 0U) << idle_time / 1ms << " ms";
  }
}

TEST_F(KeepaliveTest, MessageIntoADeadIdleConnectionIsDeliveredAfterTheParallelDial) {
  connect_daemons();
  for (Duration idle_time = 3s; idle_time < 30s; idle_time += 3s) {
    simulation->run_for(idle_time);
    sever_connection();
    const std::uint64_t delivery_count = simulation->get_statistics().deliveries;
    link->owner.application.send_message(*link, 0, 100);
    simulation->run_for(5s);
    EXPECT_EQ(simulation->get_statistics().deliveries, delivery_count + 1) << idle_time / 1s << " s";
  }
}

TEST_F(KeepaliveTest, IdleClientSessionUsesTheLongIntervalAndKeepsItsConnection) {
  connect_client();
  EXPECT_THAT(measure_max_silence(), testing::AllOf(testing::Gt(5s), testing::Lt(6s)));
  EXPECT_EQ(get_status().connection.connection_count, 1U);
}

TEST_F(KeepaliveTest, IdleClientReconnectsWithin10SecondsIfEitherDirectionFails) {
  connect_client();
  for (Duration idle_time = 100ms; idle_time < 10s; idle_time += 300ms) {
    for (const bool is_outbound : {false, true}) {
      simulation->run_for(idle_time);
      const std::uint64_t connection_count = get_status().connection.connection_count;
      Socket& socket = link->owner.world.network.get_socket(link->peer.get_active_connection());
      (is_outbound ? *socket.remote : socket).is_severed = true;
      simulation->run_for(9500ms);
      EXPECT_EQ(get_status().connection.connection_count, connection_count + 1) << idle_time / 1ms << " ms";
      EXPECT_EQ(get_status().connection.state, ConnectionState::connected);
    }
  }
}

TEST_F(KeepaliveTest, DeadIdleConnectionIsReplacedWithin10SecondsWithoutAMessage) {
  connect_daemons();
  for (Duration idle_time = 100ms; idle_time < 10s; idle_time += 700ms) {
    simulation->run_for(idle_time);
    const std::uint64_t connection_count = get_status().connection.connection_count;
    sever_connection();
    simulation->run_for(10s);
    EXPECT_EQ(get_status().connection.connection_count, connection_count + 1) << idle_time / 1ms << " ms";
    EXPECT_EQ(get_status().connection.state, ConnectionState::connected);
  }
}

TEST_F(KeepaliveTest, ProbeAgeOfAnObservedPeerContinuesAcrossReconnectsAndExcludesLocalPauses) {
  connect_daemons();
  set_observed(true);
  simulation->run_for(5s);
  simulation->set_isolated(1, true);
  simulation->run_for(12s);
  const Duration age = get_status().unanswered_probe_age;
  EXPECT_THAT(age, testing::AllOf(testing::Gt(9500ms), testing::Lt(12s)));
  link->owner.pause_process();
  simulation->run_for(20s);
  link->owner.resume_process();
  EXPECT_EQ(get_status().unanswered_probe_age, age);
  simulation->set_isolated(1, false);
  simulation->run_for(8s);
  EXPECT_EQ(get_status().unanswered_probe_age, 0s);
}

}  // namespace
}  // namespace seqlink::session::simulation
