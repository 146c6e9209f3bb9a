// What a server concludes from the processes that connect to it: its own incarnation, and their addresses.
#include <gtest/gtest-spi.h>

#include <thread>

#include "common/file.h"
#include "integration/messenger/fixture.h"
#include "messenger/peer_incarnation_file.h"

namespace seqlink::test {
namespace {

using IdentityTest = MessengerTest;

TEST_F(IdentityTest, NewClientDoesNotKeepAServerFromLearningItsEarlierIncarnation) {
  const TestNode server(make_config(1));
  const TestNode new_client(environment.make_client_config("client.new"));
  establish_session(new_client, server);

  // It knows a previous process, whose clock was ahead and whose disk is gone.
  const Incarnation earlier_incarnation{server->get_incarnation().value + 3'600'000'000};
  const TestNode earlier_client(environment.make_client_config("client.earlier"));
  earlier_client->update_peer(server->get_name(), {.incarnation = earlier_incarnation});
  establish_session(earlier_client, server);
  EXPECT_GT(server->get_incarnation(), earlier_incarnation);
}

using IdentityProvenLimitTest = MessengerTest;

// The client learns the number after the server has started, so it could also be a successor's.
TEST_F(IdentityProvenLimitTest, ServerThatHasJoinedThroughANewDaemonLocksOutItsEarlierClients) {
  const TestNode server(make_config(1));
  const TestNode new_daemon(make_config(2));
  establish_session(new_daemon, server);
  const Incarnation incarnation = server->get_incarnation();
  const TestNode earlier_client(environment.make_client_config("client.earlier"));
  earlier_client->update_peer(server->get_name(), {.incarnation = {incarnation.value + 3'600'000'000}});
  const Session session = earlier_client.connect_to(server);
  ASSERT_TRUE(wait_until(
      [&] { return earlier_client->get_metrics().failed_handshakes >= 5 || is_connected(session); }));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_connected(session)) << "the earlier client is locked out",
                          "the earlier client is locked out");
}

TEST_F(IdentityTest, RestartedReceiverRefusesAnIncarnationBelowOneThatItHasServed) {
  const TestNode old_process(make_config(1));
  {
    MessengerConfig config = make_config(1);
    config.data_directory = environment.directory / "replacement";
    const TestNode replacement(config);
    ASSERT_GT(replacement->get_incarnation(), old_process->get_incarnation());
    const TestNode receiver(make_config(2));
    establish_session(replacement, receiver);
  }
  const TestNode restarted_receiver(make_config(2));
  const Incarnation old_incarnation = old_process->get_incarnation();
  const Session session = old_process.open_session("daemon.2");
  send_messages(session, 0, 1);
  old_process.connect_to(restarted_receiver);
  ASSERT_TRUE(wait_until([&] { return session.is_reset() || restarted_receiver.get_delivery_count() > 0; }));
  const auto old_message_count = std::ranges::count(restarted_receiver.get_deliveries(), old_incarnation,
                                                    &DeliveryRecord::peer_incarnation);
  EXPECT_EQ(old_message_count, 0);
}

// Only consensus knows which process of a monitor's name is current. See
// journal/bug-741-client-accepts-older-monitor.md.
TEST_F(IdentityProvenLimitTest, ClientRefusesAMonitorsIncarnationBelowOneThatItHasMet) {
  MessengerConfig config = environment.make_config("monitor.1");
  const TestNode old_process(config);
  config.data_directory += ".second";
  const TestNode new_process(config);
  const TestNode client(environment.make_client_config("client.1"));
  establish_session(client, new_process).close();
  EXPECT_EQ(client.wait_for_reset().reason, ResetReason::local_close);
  const Session session = client.connect_to(old_process);
  send_messages(session, 0, 1);
  ASSERT_TRUE(
      wait_until([&] { return client->get_metrics().failed_handshakes >= 5 || is_connected(session); }));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_connected(session)) << "the old process", "the old process");
}

TEST_F(IdentityTest, ChangesDuringAWriteShareTheNextWrite) {
  Gate gate;
  std::vector<std::string> written_contents;
  std::atomic<int> callback_count = 0;
  detail::PeerIncarnationFile file;
  ASSERT_TRUE(file.open_file(environment.directory, [&](const auto&, std::string contents) {
    gate.wait_for_open();
    written_contents.push_back(std::move(contents));
    return Result<void>{};
  }));
  const auto count_callback = [&] { ++callback_count; };
  EXPECT_TRUE(file.store_incarnation("daemon.1", {5}, count_callback));
  EXPECT_TRUE(gate.wait_for_arrival());
  EXPECT_TRUE(file.store_incarnation("daemon.1", {6}, count_callback));
  EXPECT_TRUE(file.store_incarnation("daemon.2", {7}, count_callback));
  EXPECT_EQ(callback_count, 0);
  gate.open();
  EXPECT_TRUE(wait_until([&] { return callback_count == 3; }));
  EXPECT_FALSE(file.store_incarnation("daemon.2", {7}, count_callback));
  file.close_file();
  EXPECT_THAT(written_contents,
              testing::ElementsAre("seqlink-peer-incarnations 1\ndaemon.1 5\n",
                                   "seqlink-peer-incarnations 1\ndaemon.1 6\ndaemon.2 7\n"));
}

// A dispatch after kMaxDispatchDelay may precede the write, so the test repeats such an attempt.
TEST_F(IdentityTest, PeersIncarnationIsStoredBeforeItsFirstDispatch) {
  const std::filesystem::path path = make_config(2).data_directory / "peer-incarnations";
  std::atomic<TimePoint> start_time;
  std::atomic<bool> is_checked = false;
  const auto check_file = [&](Delivery& delivery) {
    const std::string contents = read_file(path).value_or("");
    const bool is_stored =
        contents.find(std::to_string(delivery.peer_incarnation.value)) != std::string::npos;
    if (!is_stored && Clock::now() - start_time.load() >= detail::PeerIncarnationFile::kMaxDispatchDelay)
      return;
    EXPECT_TRUE(is_stored) << "incarnation " << delivery.peer_incarnation.value << " is not in " << contents;
    is_checked = true;
  };
  const TestNode receiver(make_config(2), {.on_message = check_file});
  for (const int index : {1, 3, 1, 3}) {
    ASSERT_TRUE(wait_until([&] {
      const TestNode sender(make_config(index));
      start_time = Clock::now();
      establish_session(sender, receiver);
      return is_checked.exchange(false);
    }));
  }
}

TEST_F(IdentityTest, RelativeDataDirectoryStaysAfterAChangeOfTheWorkingDirectory) {
  const std::filesystem::path working_directory = std::filesystem::current_path();
  MessengerConfig config = make_config(2);
  config.data_directory = "relative";
  std::filesystem::current_path(environment.directory);
  std::optional<TestNode> receiver(config);
  std::filesystem::current_path(config.data_directory);
  establish_session(TestNode(make_config(1)), *receiver);
  EXPECT_TRUE((*receiver)->advance_incarnation());
  receiver.reset();
  std::filesystem::current_path(working_directory);
  EXPECT_TRUE(std::filesystem::exists(environment.directory / "relative/peer-incarnations"));
  EXPECT_FALSE(std::filesystem::exists(environment.directory / "relative/relative"));
}

TEST_F(IdentityTest, SessionsOpenIfThePeersIncarnationsCannotBeStored) {
  const TestNode receiver(make_config(2));
  std::filesystem::create_directories(make_config(2).data_directory / "peer-incarnations/entry");
  establish_session(TestNode(make_config(1)), receiver);
  EXPECT_EQ(receiver.get_delivery_count(), 1U);
}

TEST_F(IdentityTest, DamagedLinesOfThePeersIncarnationsAreIgnored) {
  const Incarnation known_incarnation{std::uint64_t{1} << 60};
  ASSERT_TRUE(write_file_atomically(
      make_config(2).data_directory / "peer-incarnations",
      "seqlink-peer-incarnations 1\n\ndaemon.3\n- -\ndaemon.3 18446744073709551615\ndaemon.1 " +
          std::to_string(known_incarnation.value) + "\n"));
  const TestNode receiver(make_config(2));
  establish_session(TestNode(make_config(3)), receiver);
  const TestNode sender(make_config(1));
  sender.connect_to(receiver);
  EXPECT_TRUE(wait_until([&] { return sender->get_incarnation() > known_incarnation; }));
}

// The parameter is the client's name, which decides the side that controls the handshake.
class ReplacedServerTest : public MessengerTest, public testing::WithParamInterface<std::string> {
 protected:
  [[nodiscard]] MessengerConfig make_replacement_config() const {
    MessengerConfig config = make_config(1);
    config.data_directory = environment.directory / "replacement";
    return config;
  }
  // The age of a process is uncertain by the time that a handshake frame takes.
  static void wait_for_distinct_age() { std::this_thread::sleep_for(std::chrono::seconds(2)); }
};

TEST_P(ReplacedServerTest, ServerThatHasJoinedContinuesAboveThePredecessorThatAClientKnows) {
  const TestNode client(environment.make_client_config(GetParam()));
  Incarnation earlier_incarnation;
  {
    const TestNode predecessor(make_config(1));
    earlier_incarnation = unwrap_result(
        predecessor->advance_incarnation({predecessor->get_incarnation().value + 3'600'000'000}));
    establish_session(client, predecessor).close();
    std::ignore = client.wait_for_reset();
  }
  wait_for_distinct_age();
  const TestNode server(make_replacement_config());
  const TestNode new_daemon(make_config(2));
  establish_session(new_daemon, server);
  ASSERT_LT(server->get_incarnation(), earlier_incarnation);
  establish_session(client, server);
  EXPECT_GT(server->get_incarnation(), earlier_incarnation);
}

TEST_P(ReplacedServerTest, ServerThatHasJoinedContinuesAboveAnIncarnationThatAClientLearnedBeforeItsStart) {
  const TestNode client(environment.make_client_config(GetParam()));
  const TestNode new_daemon(make_config(2));
  const Incarnation earlier_incarnation{new_daemon->get_incarnation().value + 3'600'000'000};
  client->update_peer("daemon.1", {.incarnation = earlier_incarnation});
  wait_for_distinct_age();
  const TestNode server(make_config(1));
  establish_session(new_daemon, server);
  ASSERT_LT(server->get_incarnation(), earlier_incarnation);
  client->update_peer("daemon.1",
                      {.incarnation = earlier_incarnation});  // A repetition keeps the first time.
  establish_session(client, server);
  EXPECT_GT(server->get_incarnation(), earlier_incarnation);
}

TEST_P(ReplacedServerTest, ServerThatHasJoinedDoesNotContinueAboveAReplacementThatAClientHasFromUpdatePeer) {
  const TestNode client(environment.make_client_config(GetParam()));
  client->update_peer("daemon.1", {.incarnation = {1}});  // Its time must not apply to a later incarnation.
  wait_for_distinct_age();
  const TestNode old_server(make_config(1));
  const TestNode daemon(make_config(2));
  const Session daemon_session = establish_session(daemon, old_server);
  const Incarnation incarnation = old_server->get_incarnation();
  const TestNode replacement(make_replacement_config());
  client->update_peer("daemon.1", {.incarnation = replacement->get_incarnation()});

  const Session session = client.connect_to(old_server);
  ASSERT_TRUE(
      wait_until([&] { return client->get_metrics().failed_handshakes >= 5 || is_connected(session); }));
  EXPECT_EQ(old_server->get_incarnation(), incarnation);
  EXPECT_FALSE(daemon_session.is_reset());
}

TEST_P(ReplacedServerTest, ServerWithOnlyClientsDoesNotContinueAboveItsReplacement) {
  const TestNode old_server(make_config(1));
  const TestNode other_client(environment.make_client_config("client.other"));
  const Session other_session = establish_session(other_client, old_server);
  const Incarnation incarnation = old_server->get_incarnation();
  const TestNode replacement(make_replacement_config());
  const TestNode client(environment.make_client_config(GetParam()));
  establish_session(client, replacement).close();
  std::ignore = client.wait_for_reset();

  const std::uint64_t failure_count = client->get_metrics().failed_handshakes;
  const Session session = client.connect_to(old_server);
  ASSERT_TRUE(wait_until(
      [&] { return client->get_metrics().failed_handshakes >= failure_count + 5 || is_connected(session); }));
  EXPECT_EQ(old_server->get_incarnation(), incarnation);
  EXPECT_FALSE(other_session.is_reset());
}

INSTANTIATE_TEST_SUITE_P(Client, ReplacedServerTest, testing::Values("client.0", "worker.0"));

// The parameter is the server's index. Its peer is daemon.1.
class LearnedAddressTest : public MessengerTest, public testing::WithParamInterface<std::size_t> {};

TEST_P(LearnedAddressTest, RefusedProcessDoesNotReplaceTheAddressOfItsSuccessor) {
  const TestNode server(make_config(GetParam()));
  const TestNode old_process(make_config(1));
  MessengerConfig config = make_config(1);
  config.data_directory = environment.directory / "successor";
  const TestNode successor(config);
  ASSERT_GT(successor->get_incarnation(), old_process->get_incarnation());
  establish_session(successor, server);
  const Session session = server.open_session("daemon.1");
  ASSERT_EQ(session.get_status().peer_address, successor->get_listen_address());

  // A process that has joined stops when it is refused.
  const TestNode bystander(make_config(3));
  establish_session(old_process, bystander);
  const Session refused_session = old_process.connect_to(server);
  send_messages(refused_session, 0, 1);
  ASSERT_TRUE(wait_until([&] { return refused_session.is_reset(); }));
  EXPECT_EQ(session.get_status().peer_address, successor->get_listen_address());
}

TEST_P(LearnedAddressTest, NewPortIsLearnedAfterADialOfTheOldOneHasReplacedTheConnection) {
  const TestNode server(make_config(GetParam()));
  const TestNode worker(make_config(1));
  establish_session(worker, server);
  const Session session = server.open_session("daemon.1");
  const TcpSocket unused_socket = TcpSocket::bind_free_port();
  worker->update_peer(server->get_name(), {.address = unused_socket.get_local_address()});
  worker->set_published_port(worker->get_listen_address().port);
  const Address new_address = unwrap_result(worker->rebind());
  session.abort_connection();
  establish_session(session);

  worker->update_peer(server->get_name(), {.address = server->get_listen_address()});
  EXPECT_TRUE(wait_until([&] { return session.get_status().peer_address == new_address; }));
}

TEST_P(LearnedAddressTest, NewPortIsLearnedAfterARebindDuringAHandshake) {
  const TestNode server(make_config(GetParam()));
  const TestNode worker(make_config(1));
  TcpRelay relay(server->get_listen_address());
  establish_session(worker.connect_to(server->get_name(), relay.get_address()));
  const Session session = server.open_session("daemon.1");
  relay.set_stalled(Direction::to_dialer, true);
  const std::size_t connection_count = relay.get_counters().accepted_connections;
  unwrap_result(worker->rebind());
  ASSERT_TRUE(wait_until([&] { return relay.get_counters().accepted_connections > connection_count; }));
  std::this_thread::sleep_for(100ms);  // The dialer sends its first record just after the connect.
  const std::uint16_t port = unwrap_result(worker->rebind()).port;
  relay.set_stalled(Direction::to_dialer, false);
  EXPECT_TRUE(wait_until([&] { return session.get_status().peer_address.value_or(Address{}).port == port; }));
}

TEST_P(LearnedAddressTest, NewPortIsLearnedAfterTheDialThatAnnouncesItIsCutInItsHandshake) {
  const TestNode server(make_config(GetParam()));
  const TestNode worker(make_config(1));
  TcpRelay relay(server->get_listen_address());
  establish_session(worker.connect_to(server->get_name(), relay.get_address()));
  const Session session = server.open_session("daemon.1");
  // The loop ends at the first offset after the handshake.
  for (std::size_t offset = 100;; offset += 100) {
    const std::size_t fault_count = relay.get_counters().triggered_faults;
    relay.queue_connection_fault({FaultKind::cut, Direction::to_target, offset});
    // The worker's next dials fail, so that the server's dial of the old port succeeds first.
    for (int index = 0; index < 100; ++index)
      relay.queue_connection_fault({FaultKind::cut, Direction::to_target, 0});
    worker->set_published_port(worker->get_listen_address().port);
    const std::uint16_t port = unwrap_result(worker->rebind()).port;
    const auto has_new_port = [&] {
      return session.get_status().peer_address.value_or(Address{}).port == port;
    };
    ASSERT_TRUE(
        wait_until([&] { return relay.get_counters().triggered_faults > fault_count || has_new_port(); }));
    if (has_new_port()) break;
    session.abort_connection();
    establish_session(session);
    relay.clear_connection_faults();
    ASSERT_TRUE(wait_until(has_new_port)) << "offset " << offset;
  }
}

INSTANTIATE_TEST_SUITE_P(Server, LearnedAddressTest, testing::Values(0, 2),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace seqlink::test
