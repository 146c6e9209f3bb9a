// Restarts, old disks, superseding and retirement.
#include <fstream>

#include "integration/messenger/fixture.h"

namespace seqlink::test {
namespace {

using testing::ElementsAre;

// The parameter says whether the node that restarts is the controller.
class IncarnationTest : public MessengerTest, public testing::WithParamInterface<bool> {
 protected:
  [[nodiscard]] MessengerConfig make_node_config() const { return make_config(GetParam() ? 1 : 3); }

  // Returns the configuration of a second process with the same name.
  [[nodiscard]] MessengerConfig make_second_process_config() const {
    MessengerConfig config = make_node_config();
    config.data_directory += ".second";
    return config;
  }

  // Destroys the node without a close reaching the peer, as a power loss does.
  static void crash_node(std::optional<TestNode>& node, TcpRelay& relay) {
    relay.set_refusing(true);
    relay.blackhole_connections();
    node.reset();
    relay.set_refusing(false);
  }

  const std::string node_name = make_node_config().name;
};

TEST_P(IncarnationTest, RestartedSenderNeverPrecedesItsOldBacklog) {
  Gate gate;
  const TestNode receiver(make_config(2), {.on_message = [&](Delivery&) { gate.wait_for_open(); }});
  TcpRelay relay(receiver->get_listen_address());
  std::optional<TestNode> sender(make_node_config());
  send_messages(sender->connect_to("daemon.2", relay.get_address()), 0, 100);
  EXPECT_TRUE(gate.wait_for_arrival());
  const Incarnation old_incarnation = (*sender)->get_incarnation();
  crash_node(sender, relay);

  sender.emplace(make_node_config());
  EXPECT_GT((*sender)->get_incarnation(), old_incarnation);
  const Session session = sender->connect_to("daemon.2", relay.get_address());
  send_messages(session, 1000, 10);
  EXPECT_TRUE(wait_until([&] { return is_connected(session); }));
  gate.open();
  ASSERT_TRUE(session.flush(kTestTimeout));
  EXPECT_EQ(receiver.wait_for_reset().reason, ResetReason::peer_restarted);
  const std::vector<std::uint64_t> indexes = receiver.get_delivered_indexes(node_name);
  EXPECT_TRUE(std::ranges::is_sorted(indexes));
  EXPECT_EQ(indexes.back(), 1009U);
}

TEST_P(IncarnationTest, ReceiverRestartedOnTheSameAddressGivesTheSenderANotice) {
  MessengerConfig config = make_node_config();
  std::optional<TestNode> receiver(config);
  const TestNode sender(make_config(2));
  config.listen_address = (*receiver)->get_listen_address();
  TcpRelay relay(config.listen_address);
  const Session session = establish_session(sender.connect_to(node_name, relay.get_address()));
  crash_node(receiver, relay);
  send_messages(session, 1, 4);
  ASSERT_TRUE(wait_until([&] { return Messenger::create(config, {}).has_value(); }));
  receiver.emplace(config);
  relay.cut_connections();

  const ResetNotice notice = sender.wait_for_reset();
  EXPECT_EQ(notice.reason, ResetReason::peer_restarted);
  EXPECT_EQ(notice.channels[0].last_confirmed, SequenceNumber{1});
  EXPECT_EQ(notice.channels[0].unconfirmed.size(), 4U);
  establish_session(sender.open_session(node_name));
  EXPECT_THAT(receiver->get_delivered_indexes("daemon.2"), ElementsAre(0));
}

TEST_P(IncarnationTest, DelayedAcksOfAnOldSessionConfirmNothing) {
  RelayedPair pair(make_node_config(), make_config(2));
  const Session old_session = establish_session(pair.open_first_session());
  pair.relay_to_second.set_stalled(Direction::to_dialer, true);
  send_messages(old_session, 1, 5);
  old_session.request_confirmation();
  ASSERT_TRUE(pair.second.wait_for_deliveries(6));
  old_session.close();
  EXPECT_EQ(pair.first.wait_for_reset().channels[0].unconfirmed.size(), 5U);
  EXPECT_EQ(pair.second.wait_for_reset().reason, ResetReason::peer_closed);
  const Session inbound = pair.open_second_session();
  inbound.pause_delivery(0);
  const Session session = pair.open_first_session();
  send_messages(session, 100, 10);
  pair.relay_to_second.set_stalled(Direction::to_dialer, false);
  ASSERT_TRUE(wait_until([&] { return inbound.get_status().inbox_bytes > 0; }));
  EXPECT_TRUE(holds_for([&] { return session.get_confirmed_sequence().value == 0; }));
  inbound.resume_delivery(0);
  ASSERT_TRUE(session.flush(kTestTimeout));
  EXPECT_EQ(pair.second.get_delivery_count(), 16U);
}

TEST_P(IncarnationTest, LiveOldProcessIsSupersededUntilItAdvances) {
  std::atomic<std::uint64_t> reported_incarnation = 0;
  const TestNode peer(make_config(2));
  const TestNode old_process(make_node_config(), {.on_superseded = [&](Incarnation higher) {
                               reported_incarnation = higher.value;
                             }});
  establish_session(old_process, peer);
  std::optional<TestNode> new_process(make_second_process_config());
  const Session session = establish_session(*new_process, peer);

  ASSERT_TRUE(wait_until([&] { return reported_incarnation != 0; }));
  EXPECT_EQ(reported_incarnation, (*new_process)->get_incarnation().value);
  EXPECT_EQ(old_process.wait_for_reset().reason, ResetReason::superseded);
  EXPECT_EQ(get_error_code(old_process->open_session("daemon.2")), ErrorCode::unavailable);
  establish_session(session);

  new_process.reset();
  EXPECT_GT(unwrap_result(old_process->advance_incarnation({reported_incarnation})).value,
            reported_incarnation);
  establish_session(old_process, peer);
  EXPECT_EQ(peer.get_deliveries().back().peer_incarnation, old_process->get_incarnation());
}

TEST_P(IncarnationTest, EmptyDiskWithAnEarlierClockContinuesAboveTheKnownIncarnation) {
  const TestNode peer(make_config(2));
  const Incarnation known_incarnation{std::uint64_t{1} << 60};
  peer->update_peer(node_name, {.incarnation = known_incarnation});
  std::atomic<std::uint64_t> changed_incarnation = 0;
  std::optional<TestNode> node;
  node.emplace(make_node_config(), Handlers{.on_incarnation_change = [&](Incarnation taken) {
                 changed_incarnation = taken.value;
               }});
  node->connect_to(peer);
  EXPECT_EQ(node->wait_for_reset().reason, ResetReason::incarnation_changed);
  ASSERT_TRUE(wait_until([&] { return changed_incarnation != 0; }));
  EXPECT_EQ(changed_incarnation, known_incarnation.value + 1);
  establish_session(*node, peer);

  node.emplace(make_node_config());
  EXPECT_EQ((*node)->get_incarnation().value, known_incarnation.value + 2);
}

TEST_P(IncarnationTest, RetirementResetsTheSessionAndSupersedesTheProcess) {
  std::atomic<bool> is_superseded = false;
  const TestNode peer(make_config(2));
  const TestNode node(make_node_config(), {.on_superseded = [&](Incarnation) { is_superseded = true; }});
  const Session session = establish_session(node, peer);
  peer->update_peer(node_name, {.incarnation = node->get_incarnation()});
  establish_session(session);
  peer->update_peer(node_name, {.incarnation = node->get_incarnation(), .is_retired = true});
  EXPECT_EQ(peer.wait_for_reset().reason, ResetReason::peer_retired);
  ASSERT_TRUE(wait_until([&] { return is_superseded.load(); }));
  EXPECT_EQ(node.wait_for_reset().reason, ResetReason::superseded);
  ASSERT_TRUE(node->advance_incarnation());
  establish_session(node, peer);
}

TEST_P(IncarnationTest, RetirementResetsASessionThatHasNotConnected) {
  const TestNode node(make_node_config());
  const Session session = node.open_session("daemon.9");
  ASSERT_TRUE(session.send({.payload = Payload::copy_from("hello")}));
  node->update_peer("daemon.9", {.incarnation = {5}, .is_retired = true});
  node->update_peer("daemon.9", {.incarnation = {7}});
  EXPECT_FALSE(session.is_reset()) << "it waits for the boot that follows an earlier retirement";
  node->update_peer("daemon.9", {.incarnation = {7}, .is_retired = true});
  ASSERT_TRUE(session.is_reset());
  const ResetNotice notice = node.wait_for_reset();
  EXPECT_EQ(notice.reason, ResetReason::peer_retired);
  ASSERT_EQ(notice.channels[0].unconfirmed.size(), 1);
  EXPECT_EQ(notice.channels[0].unconfirmed[0].state, DeliveryState::never_sent);
}

TEST_P(IncarnationTest, AdvanceIncarnationResetsEverySession) {
  const TestNode peer(make_config(2));
  const TestNode node(make_node_config());
  const Session session = establish_session(node, peer);
  const Incarnation floor{node->get_incarnation().value + 1'000'000'000};
  EXPECT_GT(unwrap_result(node->advance_incarnation(floor)), floor);
  EXPECT_TRUE(session.is_reset());
  EXPECT_EQ(node.wait_for_reset().reason, ResetReason::incarnation_changed);
  EXPECT_EQ(peer.wait_for_reset().reason, ResetReason::peer_restarted);
  establish_session(node, peer);
}

TEST_P(IncarnationTest, ProcessConnectsOnlyToThePrefixUntilItJoins) {
  MessengerConfig config = make_node_config();
  config.join_policy = JoinPolicy::manual;
  config.peer_prefix_before_join = "monitor.";
  const TestNode node(config);
  const TestNode monitor(environment.make_config("monitor.a"));
  const TestNode peer(make_config(2));
  const Session outbound = node.connect_to(peer);
  const Session inbound = peer.connect_to(node);
  send_messages(outbound, 0, 1);
  send_messages(inbound, 0, 1);
  establish_session(node, monitor);
  EXPECT_TRUE(holds_for([&] { return node.get_delivery_count() + peer.get_delivery_count() == 0; }));
  node->mark_joined();
  expect_clean_delivery(node, outbound, peer, 1);
  expect_clean_delivery(peer, inbound, node, 1);
}

INSTANTIATE_TEST_SUITE_P(Roles, IncarnationTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "Controller" : "Follower"; });

struct UntrustedReport {
  const char* test_name;
  const char* node_name;
  SupersedePolicy policy;
  const char* reporter_name;
  bool is_reporter_client;
  std::uint64_t incarnation = INT64_MAX;
};

std::ostream& operator<<(std::ostream& stream, const UntrustedReport& report) {
  return stream << report.test_name;
}

class SupersedeTest : public MessengerTest, public testing::WithParamInterface<UntrustedReport> {};

TEST_P(SupersedeTest, UntrustedReportHasNoEffect) {
  const UntrustedReport& report = GetParam();
  MessengerConfig config = environment.make_config(report.node_name);
  config.supersede_policy = report.policy;
  std::optional<TestNode> node(std::in_place, config, Handlers{.on_superseded = [](Incarnation) {
                                 ADD_FAILURE() << "on_superseded ran";
                               }});
  const TestNode peer(make_config(2));
  const Session session = establish_session(*node, peer);
  {
    const TestNode reporter(report.is_reporter_client ? environment.make_client_config(report.reporter_name)
                                                      : environment.make_config(report.reporter_name));
    reporter->update_peer(report.node_name, {.incarnation = {report.incarnation}});
    const Session reporter_session = reporter.connect_to(*node);
    ASSERT_TRUE(wait_until(
        [&] { return reporter->get_metrics().failed_handshakes >= 2 || is_connected(reporter_session); }));
    EXPECT_TRUE(holds_for([&] { return !session.is_reset(); }));
  }
  establish_session(session);
  node.emplace(config);
  EXPECT_LT((*node)->get_incarnation().value, std::uint64_t{1} << 60);
}

INSTANTIATE_TEST_SUITE_P(
    Reporters, SupersedeTest,
    testing::Values(
        UntrustedReport{"ClientToMonitor", "monitor.1", SupersedePolicy::servers, "client.a", true},
        UntrustedReport{"DaemonToMonitor", "monitor.1", SupersedePolicy::servers, "store.1", false},
        UntrustedReport{"DaemonToClusterDaemon", "daemon.1", SupersedePolicy::monitors, "daemon.0", false},
        UntrustedReport{"ClientInstanceToServer", "daemon.1", SupersedePolicy::servers, "daemon.3", true},
        UntrustedReport{"ClientCertificateToServer", "daemon.1", SupersedePolicy::servers, "client.a", false},
        UntrustedReport{"ValueWithoutSuccessor", "monitor.1", SupersedePolicy::monitors, "monitor.2", false,
                        UINT64_MAX}),
    testing::PrintToStringParamName());

using RestartTest = MessengerTest;

TEST_F(RestartTest, UpdateWithAnOutdatedIncarnationKeepsTheAddress) {
  const TestNode node(make_config(1));
  const TestNode peer(make_config(2));
  const TestNode dialing_peer(make_config(3));
  const TcpSocket unused_socket = TcpSocket::bind_free_port();
  const auto apply_outdated_update = [&](const TestNode& subject) {
    node->update_peer(subject->get_name(), {.address = unused_socket.get_local_address(),
                                            .incarnation = {subject->get_incarnation().value - 1}});
    EXPECT_EQ(node.open_session(subject->get_name()).get_status().peer_address,
              subject->get_listen_address());
  };
  node->update_peer("daemon.2",
                    {.address = peer->get_listen_address(), .incarnation = peer->get_incarnation()});
  apply_outdated_update(peer);  // Before the first session.
  establish_session(node.open_session("daemon.2"));
  apply_outdated_update(peer);
  establish_session(dialing_peer, node);  // The incarnation is known only from the handshake.
  apply_outdated_update(dialing_peer);
}

TEST_F(RestartTest, ReportedRestartErasesThePeersSecret) {
  std::optional<TestNode> receiver(make_config(2));
  std::optional<TcpRelay> relay(std::in_place, (*receiver)->get_listen_address());
  const TestNode sender(make_config(1));
  const Session session = sender.connect_to("daemon.2", relay->get_address());
  ASSERT_TRUE(wait_until([&] { return is_connected(session); }));
  const Incarnation incarnation = (*receiver)->get_incarnation();
  relay.reset();
  receiver.reset();
  ASSERT_TRUE(wait_until([&] { return session.get_status().connection.is_dial_refused; }));
  EXPECT_EQ(session.get_status().last_connection_error_code, ErrorCode::connection_refused);
  // Without a connection, the certificate is that of the secret.
  sender->update_peer("daemon.2", {.incarnation = incarnation});
  EXPECT_TRUE(sender->get_peer_certificate("daemon.2"));
  sender->update_peer("daemon.2", {.incarnation = incarnation.get_next()});
  EXPECT_FALSE(sender->get_peer_certificate("daemon.2"));
}

TEST_F(RestartTest, AnotherNameAtThePeersAddressCountsAsARefusal) {
  const TestNode other(make_config(3));
  const TestNode sender(make_config(1));
  const Session session = sender.connect_to("daemon.2", other->get_listen_address());
  ASSERT_TRUE(wait_until([&] { return session.get_status().connection.is_dial_refused; }));
  EXPECT_EQ(session.get_status().last_connection_error_code, ErrorCode::not_found);
}

TEST_F(RestartTest, DataDirectoryIsLockedWhileItsMessengerExists) {
  std::optional<TestNode> node(make_config(1));
  const auto result = Messenger::create(make_config(1), {});
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr(make_config(1).data_directory.string()));
  node.reset();
  EXPECT_TRUE(Messenger::create(make_config(1), {}));
}

TEST_F(RestartTest, DamagedIncarnationFileCountsAsEmpty) {
  const TestNode peer(make_config(2));
  const Incarnation known_incarnation{std::uint64_t{1} << 60};
  peer->update_peer("daemon.1", {.incarnation = known_incarnation});
  std::filesystem::create_directories(make_config(1).data_directory);
  for (const char* contents :
       {"", "damaged", "seqlink-incarnation 1 -5\n", "seqlink-incarnation 1 18446744073709551615\n",
        "seqlink-incarnation 1 99999999999999999999\n"}) {
    std::ofstream(make_config(1).data_directory / "incarnation") << contents;
    const TestNode node(make_config(1));
    EXPECT_LT(node->get_incarnation(), known_incarnation) << contents;
    node.connect_to(peer);
    EXPECT_EQ(node.wait_for_reset().reason, ResetReason::incarnation_changed);
    establish_session(node, peer);
    EXPECT_GT(node->get_incarnation(), known_incarnation) << contents;
  }
}

TEST_F(RestartTest, HighestIncarnationOfTheFirstReleaseHasSuccessors) {
  const TestNode peer(make_config(2));
  std::filesystem::create_directories(make_config(1).data_directory);
  std::ofstream(make_config(1).data_directory / "incarnation")
      << "seqlink-incarnation 1 9223372036854775807\n";
  for (std::uint64_t restart_count = 0; restart_count < 3; ++restart_count) {
    const TestNode node(make_config(1));
    establish_session(node, peer);
    EXPECT_EQ(peer.get_deliveries().back().peer_incarnation.value, (std::uint64_t{1} << 63) + restart_count);
  }
}

TEST_F(RestartTest, ManyPeersRestartWhileTheyAreDialed) {
  constexpr std::size_t kPeerCount = 100;
  const TestNode hub(make_config(150));
  std::deque<std::optional<TestNode>> peers(kPeerCount);
  for (int round = 0; round < 3; ++round) {
    for (std::size_t index = 0; index < kPeerCount; ++index) {
      const TestNode& peer = peers[index].emplace(make_config(101 + 2 * index));
      peer.connect_to(hub);
      hub.connect_to(peer);
    }
  }
  for (const auto& peer : peers) {
    // The hub's handle can belong to the previous process, so it opens another after each reset.
    EXPECT_TRUE(wait_until([&] {
      const Session session = hub.connect_to(*peer);
      return session.send(make_message(0)) && session.flush(kTestTimeout);
    }));
    EXPECT_EQ(peer->get_delivery_count(), 1U);
  }
}

}  // namespace
}  // namespace seqlink::test
