// What a reconnect and a reset cost, and what a session reports about its progress.
#include <gmock/gmock.h>

#include "seqlink/version.h"
#include "simulation/session/simulation.h"

namespace seqlink::session::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// Two daemons without a workload. The parameter is the sender's index, and 0 is the controller.
class SessionReconnectTest : public testing::TestWithParam<std::size_t> {
 protected:
  void connect_daemons(Options options = {}) {
    options.send_interval = 1'000'000h;
    simulation = std::make_unique<Simulation>(1, options);
    sender = &simulation->get_process(GetParam());
    receiver = &simulation->get_process(1 - GetParam());
    send_message(*sender, *receiver);
    simulation->run_for(3s);
    ASSERT_EQ(get_delivery_count(), 1U);
  }
  static void send_message(Process& source, const Process& target, std::size_t payload_bytes = 100) {
    source.application.send_message(source.get_link(target.name), 0, payload_bytes);
  }
  [[nodiscard]] static SessionStatus get_status(Process& process, const Process& peer) {
    const Link& link = process.get_link(peer.name);
    return link.peer.get_status(*link.current_session, process.world.scheduler.get_time());
  }
  // Only the sender notices, and only the sender can dial.
  void break_connection() const {
    receiver->get_link(sender->name).peer.set_dial_enabled(false, sender->world.scheduler.get_time());
    sender->get_link(receiver->name).update_peer([&](Peer& peer) {
      get_network().get_socket(peer.get_active_connection()).remote->is_severed = true;
      peer.handle_connection_error(peer.get_active_connection(), {ErrorCode::io_error, "reset"},
                                   sender->world.scheduler.get_time());
    });
  }
  // Returns the number of records that are written until `process` holds a message.
  [[nodiscard]] std::size_t count_records_until_receipt(Process& process, const Process& peer) const {
    process.application.pause_delivery(process.get_link(peer.name), 1s);
    const std::size_t first_count = get_network().get_record_count();
    std::size_t count = first_count;
    for (Duration time{}; time < 1s && process.inbox_budget.get_used_bytes() == 0; time += 10us) {
      count = get_network().get_record_count();
      simulation->run_for(10us);
    }
    return count - first_count;
  }
  [[nodiscard]] std::uint64_t get_delivery_count() const { return simulation->get_statistics().deliveries; }
  [[nodiscard]] Network& get_network() const { return sender->world.network; }

  std::unique_ptr<Simulation> simulation;
  Process* sender = nullptr;
  Process* receiver = nullptr;
};

TEST_P(SessionReconnectTest, DialersFirstRecordCarriesItsMessage) {
  connect_daemons();
  break_connection();
  send_message(*sender, *receiver);
  EXPECT_EQ(count_records_until_receipt(*receiver, *sender), 1U);
  EXPECT_THAT(simulation->finish_run().notices, IsEmpty());
}

TEST_P(SessionReconnectTest, AcceptorsFirstRecordCarriesItsMessage) {
  connect_daemons();
  break_connection();
  send_message(*receiver, *sender);
  receiver->get_link(sender->name).write_output();  // On the broken connection, before the count starts.
  EXPECT_LE(count_records_until_receipt(*sender, *receiver), 2U);
  EXPECT_THAT(simulation->finish_run().notices, IsEmpty());
}

TEST_P(SessionReconnectTest, ResetsAndNewIncarnationsKeepTheConnection) {
  connect_daemons({.max_join_delay = 1s});
  const std::size_t connection_count = get_network().get_connection_count();
  for (std::size_t round = 0; round < 12; ++round) {
    Process& process = round % 2 == 0 ? *sender : *receiver;
    Link& link = *process.list_links()[0];
    if (round % 3 == 0) process.advance_incarnation({});
    if (round % 3 == 1) process.application.close_session(link);
    if (round % 3 == 2) process.application.close_session(link, ResetReason::delivery_abandoned);
    simulation->run_for(10ms);
    send_message(*sender, *receiver);
    simulation->run_for(2s);
    ASSERT_EQ(get_delivery_count(), round + 2);
  }
  EXPECT_EQ(get_network().get_connection_count(), connection_count);
  EXPECT_EQ(simulation->finish_run().notices[ResetReason::delivery_abandoned], 8U);
}

TEST_P(SessionReconnectTest, SessionThatBothSidesReopenCostsThreeRecords) {
  connect_daemons();
  const std::size_t first_count = get_network().get_record_count();
  sender->application.close_session(*sender->list_links()[0]);
  simulation->run_for(10ms);
  for (const Process* process : {sender, receiver}) {
    process->list_links()[0]->update_peer(
        [&](Peer& peer) { std::ignore = peer.open_session(process->world.scheduler.get_time()); });
  }
  simulation->run_for(10ms);
  EXPECT_EQ(get_status(*sender, *receiver).connection.state, ConnectionState::connected);
  EXPECT_EQ(get_network().get_record_count() - first_count, 3U);
}

TEST_P(SessionReconnectTest, CloseIsNotAnsweredWithAPendingAck) {
  connect_daemons({.limit_bytes = MessengerConfig().inbox_limit_bytes});
  for (int count = 0; count < 2; ++count) {  // The first one may need a grant of credit.
    send_message(*sender, *receiver);
    simulation->run_for(10ms);
  }
  ASSERT_EQ(get_delivery_count(), 3U);
  ASSERT_GT(get_status(*sender, *receiver).queued_messages, 0U);
  const std::size_t first_count = get_network().get_record_count();
  sender->application.close_session(*sender->list_links()[0]);
  simulation->run_for(10ms);
  EXPECT_EQ(get_network().get_record_count() - first_count, 1U);
}

TEST_P(SessionReconnectTest, RebindReplacesAConnectionThatAResetHasKept) {
  connect_daemons();
  Link& link = sender->get_link(receiver->name);
  const ConnectionId old_connection = link.peer.get_active_connection();
  link.update_peer([](Peer& peer) { peer.replace_connection(); });
  sender->application.close_session(link);
  simulation->run_for(10ms);
  send_message(*sender, *receiver);
  simulation->run_for(100ms);
  EXPECT_EQ(get_delivery_count(), 2U);
  EXPECT_GT(link.peer.get_active_connection(), old_connection);
}

TEST_P(SessionReconnectTest, LargeMessageArrivesAlthoughEveryConnectionIsResetWithinASecond) {
  connect_daemons({.limit_bytes = 16 << 20,
                   .max_message_bytes = 1 << 20,
                   .socket_buffer_bytes = 8 << 10,
                   .uplink_bytes_per_second = 200'000,
                   .downlink_bytes_per_second = 200'000});
  send_message(*sender, *receiver, 1 << 20);
  for (int second = 0; second < 8; ++second) {
    simulation->run_for(1s);
    simulation->cut_all_connections();
  }
  EXPECT_EQ(get_delivery_count(), 2U);
  EXPECT_THAT(simulation->finish_run().notices, IsEmpty());
}

TEST_P(SessionReconnectTest, DifferentConnectionTimeoutsKeepAnIdleConnection) {
  for (const Duration timeout : {Duration(30s), Duration(120ms)}) {
    connect_daemons({.first_connection_timeout = timeout});
    const std::size_t connection_count = get_network().get_connection_count();
    simulation->run_for(2min);
    EXPECT_EQ(get_network().get_connection_count(), connection_count) << timeout / 1ms << " ms";
    EXPECT_EQ(get_status(*sender, *receiver).peer_software_version, kVersion);
  }
}

TEST_P(SessionReconnectTest, MessageAboveEitherSidesLimitIsRefusedWithoutAReset) {
  connect_daemons({.max_message_bytes = 2000, .has_smaller_receiver = true});
  Link& link = sender->get_link(receiver->name);
  const SendResult result =
      link.peer.send_message(*link.current_session, {Payload::copy_from(std::string(1001, 'p'))});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error(), ErrorCode::message_too_large);
  EXPECT_THAT(simulation->finish_run().notices, IsEmpty());
}

TEST_P(SessionReconnectTest, IncarnationWithoutASuccessorIsNotRecorded) {
  connect_daemons();
  const Incarnation incarnation = sender->identity.incarnation;
  const Link& link = receiver->get_link(sender->name);
  sender->advance_incarnation(sender->settings.get_max_incarnation());
  simulation->run_for(10ms);
  send_message(*receiver, *sender);
  simulation->run_for(3s);
  EXPECT_EQ(link.peer.get_known_incarnation(), incarnation.get_next());
  EXPECT_THAT(get_status(*receiver, *sender).last_connection_error, testing::HasSubstr("incarnation"));
}

TEST_P(SessionReconnectTest, UncommittedIncarnationOfAReplacedProcessDoesNotKeepOutItsSuccessor) {
  connect_daemons({.max_join_delay = 1'000h});
  simulation->start_process(GetParam());
  Process& successor = simulation->get_process(GetParam());
  const Incarnation incarnation = successor.identity.incarnation;
  sender->advance_incarnation(incarnation);
  simulation->run_for(10ms);
  sender->crash_process(false);
  send_message(successor, *receiver);
  simulation->run_for(1s);
  EXPECT_EQ(get_delivery_count(), 2U);
  EXPECT_EQ(successor.identity.incarnation, incarnation);
}

// The receiver refuses every connection, and has forgotten half of the resumption secrets, or all of them.
TEST_P(SessionReconnectTest, UnknownSecretDoesNotResetTheBackoff) {
  for (const unsigned lost_secret_percent : {50U, 100U}) {
    Simulation refusals(1, {.lost_secret_percent = lost_secret_percent});
    Process& refusing = refusals.get_process(GetParam());
    refusing.may_connect = false;
    for (Link* link : refusing.list_links()) link->update_dial_enabled();
    refusals.run_for(10s);
    const std::size_t connection_count = refusing.world.network.get_connection_count();
    refusals.run_for(10s);
    EXPECT_THAT(refusing.world.network.get_connection_count() - connection_count,
                testing::AllOf(testing::Ge(10), testing::Le(30)));
  }
}

TEST_P(SessionReconnectTest, SilentConnectionIsReplacedBeforeItTimesOut) {
  connect_daemons();
  get_network().get_socket(receiver->get_link(sender->name).peer.get_active_connection()).is_severed = true;
  send_message(*sender, *receiver);
  simulation->run_for(4s);
  EXPECT_EQ(get_delivery_count(), 2U);
  EXPECT_THAT(simulation->finish_run().notices, IsEmpty());
}

TEST_P(SessionReconnectTest, TransmitStallGrowsAcrossReconnectsThatCarryNoData) {
  connect_daemons();
  get_network().set_max_record_bytes(1500);
  send_message(*sender, *receiver, 3000);
  simulation->run_for(30s);
  EXPECT_GT(get_status(*sender, *receiver).connection.connection_count, 4U);
  EXPECT_GT(get_status(*sender, *receiver).transmit_stall, 28s);
  EXPECT_EQ(get_status(*receiver, *sender).transmit_stall, 0s);
  EXPECT_THAT(simulation->finish_run().notices, IsEmpty());
  EXPECT_EQ(get_status(*sender, *receiver).transmit_stall, 0s);
}

TEST_P(SessionReconnectTest, ProgressOfEarlierMessagesDoesNotRestartTheUnconfirmedAge) {
  connect_daemons({.socket_buffer_bytes = 4 << 10,
                   .uplink_bytes_per_second = 10'000,
                   .downlink_bytes_per_second = 10'000});
  for (int count = 0; count < 30; ++count) {
    send_message(*sender, *receiver, 20'000);
    simulation->run_for(1s);
  }
  EXPECT_GT(get_delivery_count(), 10U);
  EXPECT_GT(get_status(*sender, *receiver).unconfirmed_age, 12s);
  EXPECT_LT(get_status(*sender, *receiver).unconfirmed_age, 20s);
  simulation->run_for(1min);
  EXPECT_EQ(get_status(*sender, *receiver).unconfirmed_age, 0s);
}

TEST_P(SessionReconnectTest, SlowLinkAndPausedConsumerAreNoTransmitStall) {
  connect_daemons({.socket_buffer_bytes = 4 << 10,
                   .uplink_bytes_per_second = 10'000,
                   .downlink_bytes_per_second = 10'000});
  receiver->application.pause_delivery(receiver->get_link(sender->name), 1h);
  send_message(*sender, *receiver, 1 << 17);
  for (int tick = 0; tick < 120; ++tick) {
    simulation->run_for(250ms);
    ASSERT_LT(get_status(*sender, *receiver).transmit_stall, 3s) << "tick " << tick;
  }
  EXPECT_GT(receiver->inbox_budget.get_used_bytes(), 1U << 17);
}

TEST_P(SessionReconnectTest, RefusedDialIsReportedUntilAnotherResult) {
  connect_daemons();
  break_connection();
  Peer& peer = sender->get_link(receiver->name).peer;
  sender->application.dispatch_remaining_events();
  peer.handle_dial_failure({ErrorCode::connection_refused, "refused"});
  ASSERT_TRUE(peer.has_event());
  EXPECT_TRUE(peer.take_event().connection.is_dial_refused);
  peer.handle_dial_failure({ErrorCode::connection_refused, "refused"});
  EXPECT_FALSE(peer.has_event());
  peer.handle_dial_failure({ErrorCode::timed_out, "no answer"});
  EXPECT_FALSE(get_status(*sender, *receiver).connection.is_dial_refused);
}

TEST_P(SessionReconnectTest, MessageQueuedAfterAFailedDialIsReportedAsNeverSent) {
  connect_daemons();
  receiver->crash_process(false);
  simulation->run_for(6s);
  send_message(*sender, *receiver);
  const Statistics statistics = simulation->finish_run();
  EXPECT_THAT(statistics.notices, ElementsAre(Pair(ResetReason::peer_restarted, 1)));
  EXPECT_EQ(statistics.never_sent_messages, 1U);
}

// Bug 927.
TEST_P(SessionReconnectTest, MessageThatCrossesAShutdownIsReportedAsNeverSent) {
  connect_daemons();
  simulation->run_for(5s);
  send_message(*sender, *receiver);
  ASSERT_EQ(get_status(*sender, *receiver).unwritten_messages, 0U);
  receiver->shut_down();
  const Statistics statistics = simulation->finish_run();
  EXPECT_EQ(statistics.never_sent_messages, 1U);
  EXPECT_EQ(statistics.maybe_delivered_messages, 0U);
}

// Bug 916.
TEST_P(SessionReconnectTest, NewIncarnationOfThePeerEndsTheBackoffOfAnUnopenedSession) {
  connect_daemons();
  receiver->shut_down();
  simulation->run_for(1s);
  send_message(*sender, *receiver);
  Link& link = sender->get_link(receiver->name);
  const auto count_failed_dials = [&] {
    MessengerMetrics metrics;
    link.peer.add_metrics(metrics);
    return metrics.failed_handshakes;
  };
  // The backoff is then 320 to 640 ms, and has just begun.
  for (int count = 0; count_failed_dials() < 7; ++count) {
    ASSERT_LT(count, 5000);
    simulation->run_for(10ms);
  }
  const std::size_t node_index = receiver->get_node_index();
  simulation->start_process(node_index);
  link.update_peer([&](Peer& peer) {
    peer.observe_incarnation(simulation->get_process(node_index).stored_incarnation, false, link.get_time());
  });
  simulation->run_for(30ms);
  EXPECT_EQ(get_delivery_count(), 2U);
}

TEST_P(SessionReconnectTest, RequestsAndRepliesNeedNoOtherRecord) {
  connect_daemons({.limit_bytes = MessengerConfig().inbox_limit_bytes});
  const std::size_t first_count = get_network().get_record_count();
  for (int round = 0; round < 320; ++round) {
    send_message(*sender, *receiver, 2048);
    simulation->run_for(50ms);
    send_message(*receiver, *sender);
    simulation->run_for(50ms);
  }
  EXPECT_EQ(get_network().get_record_count() - first_count, 640U);
  MessengerMetrics metrics;
  sender->get_link(receiver->name).peer.add_metrics(metrics);
  EXPECT_EQ(metrics.confirmation_latency.counts[8], 20U);  // From 32 to 64 ms.
}

TEST(SessionCrossingTest, NeitherSideReportsAnOutageWhenFirstDialsCross) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    Simulation simulation(seed, {.send_interval = 1'000'000h});
    std::array<Link*, 2> links{};
    for (std::size_t index = 0; index < links.size(); ++index) {
      Process& process = simulation.get_process(index);
      links.at(index) = &process.get_link(simulation.get_process(1 - index).name);
      process.application.send_message(*links.at(index), 0, 100);
    }
    for (Duration time{}; time < 10ms; time += 10us) {
      simulation.run_for(10us);
      for (const Link* link : links) {
        const ConnectionChange& connection = link->current_session->connection;
        ASSERT_TRUE(connection.connection_count == 0 || connection.state != ConnectionState::disconnected)
            << "seed " << seed;
      }
    }
    EXPECT_EQ(simulation.get_statistics().deliveries, 2U);
  }
}

INSTANTIATE_TEST_SUITE_P(Sender, SessionReconnectTest, testing::Values(0, 1),
                         testing::PrintToStringParamName());

TEST(AbsentClientTest, IdleSessionTicksRarelyAndExpiresOnTime) {
  Simulation simulation{1, {.daemon_count = 2, .client_count = 1, .send_interval = 1'000'000h}};
  Process& daemon = simulation.get_process(0);
  Process& client = simulation.get_process(2);
  client.application.send_message(client.get_link(daemon.name), 0, 100);
  simulation.run_for(5s);
  const auto count_client_sessions = [&] {
    return std::ranges::count_if(daemon.list_links(), [&](const Link* link) {
      return link->peer_name.starts_with(client.name) && link->peer.get_current_session() != nullptr;
    });
  };
  client.crash_process(/*is_silent=*/false);
  simulation.run_for(10s);
  const std::uint64_t tick_count = simulation.get_statistics().link_ticks;
  simulation.run_for(10s);
  EXPECT_LE(simulation.get_statistics().link_ticks - tick_count, 6);
  simulation.run_for(daemon.settings.session_timeout - 20s - 100ms);
  EXPECT_EQ(count_client_sessions(), 1);
  simulation.run_for(400ms);
  EXPECT_EQ(count_client_sessions(), 0);
}

TEST(SessionWithoutAddressTest, TicksRarelyUntilItHasAMessageAndExpiresOnTime) {
  Simulation simulation{1, {.send_interval = 1'000'000h}};
  Process& process = simulation.get_process(0);
  process.may_connect = false;
  Link& link = process.get_link("daemon.1");
  const auto open_session = [&] {
    link.update_peer([&](Peer& peer) { std::ignore = peer.open_session(link.get_time()); });
  };
  const auto count_ticks = [&](Duration duration) {
    const std::uint64_t first_count = simulation.get_statistics().link_ticks;
    simulation.run_for(duration);
    return simulation.get_statistics().link_ticks - first_count;
  };
  open_session();
  EXPECT_LE(count_ticks(10s), 5);
  simulation.run_for(process.settings.session_timeout - 10s - 100ms);
  EXPECT_NE(link.peer.get_current_session(), nullptr);
  simulation.run_for(400ms);
  EXPECT_EQ(link.peer.get_current_session(), nullptr);

  open_session();
  process.application.send_message(link, 0, 100);
  EXPECT_GE(count_ticks(1s), 4);
}

}  // namespace
}  // namespace seqlink::session::simulation
