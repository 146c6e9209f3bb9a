// When sessions connect: at once at their start, for a waiting message or an observer, and otherwise spread
// over the window.
#include <gmock/gmock.h>

#include "simulation/session/simulation.h"

namespace seqlink::session::simulation {
namespace {

using testing::IsEmpty;

// One daemon with idle sessions to all others. The parameter is its index: it controls all sessions or none.
class SessionUrgencyTest : public testing::TestWithParam<std::size_t> {
 protected:
  void SetUp() override {
    for (std::size_t index = 0; index < kDaemonCount; ++index) {
      if (index == GetParam()) continue;
      peers.push_back(&simulation.get_process(index));
      send_message(hub, *peers.back());
    }
    simulation.run_for(30s);
    ASSERT_EQ(count_connected_sessions(), peers.size());
  }
  static void send_message(Process& source, const Process& target, std::size_t payload_bytes = 100) {
    source.application.send_message(source.get_link(target.name), 0, payload_bytes);
  }
  [[nodiscard]] static bool is_connected(const Link* link) {
    return link->current_session != nullptr &&
           link->current_session->connection.state != ConnectionState::disconnected;
  }
  [[nodiscard]] std::size_t count_connected_sessions() const {
    return std::ranges::count_if(hub.list_links(), is_connected);
  }
  [[nodiscard]] std::uint64_t get_delivery_count() const { return simulation.get_statistics().deliveries; }
  void expect_spread_reconnects() {
    simulation.run_for(100ms);
    EXPECT_LT(count_connected_sessions(), peers.size() / 4);
    simulation.run_for(700ms);
    EXPECT_LT(count_connected_sessions(), peers.size() * 7 / 8);
    simulation.run_for(1500ms);
    EXPECT_EQ(count_connected_sessions(), peers.size());
  }

  static constexpr std::size_t kDaemonCount = 40;
  Simulation simulation{1,
                        {.daemon_count = kDaemonCount,
                         .limit_bytes = 64 << 20,
                         .max_message_bytes = 1 << 20,
                         .dial_window_per_peer = DialSpread::kMaxWindow,
                         .send_interval = 1'000'000h}};
  Process& hub = simulation.get_process(GetParam());
  std::vector<Process*> peers;
};

TEST_P(SessionUrgencyTest, IdleRedialsAreSpreadAndDoNotCross) {
  const std::size_t connection_count = hub.world.network.get_connection_count();
  simulation.cut_all_connections();
  expect_spread_reconnects();
  EXPECT_EQ(hub.world.network.get_connection_count() - connection_count, peers.size());
}

TEST_P(SessionUrgencyTest, IdleSessionsReopenWithinTwoTicksAndNotAllAtOnce) {
  for (Link* link : hub.list_links()) hub.application.close_session(*link);
  simulation.run_for(10ms);
  for (Process* process : peers) {
    for (Link* link : {&hub.get_link(process->name), &process->get_link(hub.name)})
      link->update_peer([&](Peer& peer) { std::ignore = peer.open_session(link->get_time()); });
  }
  simulation.run_for(10ms);
  EXPECT_LT(count_connected_sessions(), peers.size() / 4);
  simulation.run_for(400ms);
  EXPECT_EQ(count_connected_sessions(), peers.size());
}

TEST_P(SessionUrgencyTest, IdleSessionsLeaveTheDialToARestartedPeerForAWhile) {
  hub.crash_process(/*is_silent=*/false);
  simulation.start_process(GetParam());
  const Process& successor = simulation.get_process(GetParam());
  std::vector<Link*> links;
  for (Process* process : peers) {
    Link& link = *links.emplace_back(&process->get_link(hub.name));
    link.update_peer(
        [&](Peer& peer) { peer.observe_incarnation(successor.stored_incarnation, false, link.get_time()); });
  }
  simulation.run_for(10ms);
  for (Link* link : links)
    link->update_peer([&](Peer& peer) { std::ignore = peer.open_session(link->get_time()); });
  send_message(*peers.front(), successor);
  simulation.run_for(3500ms);
  EXPECT_EQ(std::ranges::count_if(links, is_connected), 1);
  simulation.run_for(1s);
  EXPECT_TRUE(std::ranges::all_of(links, is_connected));
}

TEST_P(SessionUrgencyTest, RestartedProcessDialsAllItsPeersAtOnce) {
  hub.crash_process(/*is_silent=*/true);
  simulation.start_process(GetParam());
  Process& successor = simulation.get_process(GetParam());
  for (const Process* process : peers) {
    Link& link = successor.get_link(process->name);
    link.update_peer([&](Peer& peer) { std::ignore = peer.open_session(link.get_time()); });
  }
  simulation.run_for(50ms);
  EXPECT_EQ(std::ranges::count_if(successor.list_links(), is_connected), peers.size());
}

// The hub's incarnation is above those of the peers, or below them.
class SessionFirstStartTest : public testing::TestWithParam<bool> {};

TEST_P(SessionFirstStartTest, OnlyTheLaterProcessDialsAtOnce) {
  const bool is_hub_later = GetParam();
  constexpr std::size_t kDaemonCount = 12;
  Simulation simulation{1,
                        {.daemon_count = kDaemonCount,
                         .dial_window_per_peer = DialSpread::kMaxWindow,
                         .send_interval = 1'000'000h}};
  for (std::size_t index = 0; index < kDaemonCount; ++index) {
    for (int count = 0; count < 2 && (index == 5) == is_hub_later; ++count) {
      simulation.get_process(index).crash_process(/*is_silent=*/true);
      simulation.start_process(index);
    }
  }
  Process& hub = simulation.get_process(5);
  for (std::size_t index = 0; index < kDaemonCount; ++index) {
    const Process* process = &simulation.get_process(index);
    if (process == &hub) continue;
    Link& link = hub.get_link(process->name);
    link.update_peer([&](Peer& peer) {
      peer.observe_incarnation(process->stored_incarnation, false, link.get_time());
      std::ignore = peer.open_session(link.get_time());
    });
  }
  const auto count_connected_sessions = [&] {
    return std::ranges::count_if(hub.list_links(), [](const Link* link) {
      return link->current_session->connection.state != ConnectionState::disconnected;
    });
  };
  simulation.run_for(50ms);
  EXPECT_EQ(count_connected_sessions(), is_hub_later ? kDaemonCount - 1 : 0);
  simulation.run_for(1400ms);
  EXPECT_EQ(count_connected_sessions(), is_hub_later ? kDaemonCount - 1 : 0);
  simulation.run_for(700ms);
  EXPECT_EQ(count_connected_sessions(), kDaemonCount - 1);
}

INSTANTIATE_TEST_SUITE_P(IsHubLater, SessionFirstStartTest, testing::Bool());

TEST_P(SessionUrgencyTest, MessageExpeditesItsRedialAndItsReopening) {
  simulation.cut_all_connections();
  simulation.run_for(10ms);
  for (std::size_t round = 2; round <= 3; ++round) {
    for (const Process* peer : peers) send_message(hub, *peer);
    simulation.run_for(10ms);
    EXPECT_EQ(get_delivery_count(), round * peers.size());
    for (Link* link : hub.list_links()) hub.application.close_session(*link);
    simulation.run_for(10ms);
  }
}

TEST_P(SessionUrgencyTest, HalfOpenHandshakeDoesNotPostponeAReopeningUntilItsTimeout) {
  Link& link = hub.get_link(peers[0]->name);
  Socket& socket = hub.world.network.create_connection(hub, *peers[0]);
  socket.is_severed = socket.remote->is_severed = true;
  link.connections.push_back(socket.id);
  link.update_peer([&](Peer& peer) { peer.add_accepted_connection(socket.id, {}, link.get_time()); });
  hub.application.close_session(link);
  simulation.run_for(10ms);
  send_message(hub, *peers[0]);
  simulation.run_for(300ms);
  EXPECT_EQ(get_delivery_count(), peers.size() + 1);
}

TEST_P(SessionUrgencyTest, UnconfirmedMessageOfAFirstFlightKeepsTheShortTimeout) {
  for (Process* peer : peers) peer->application.pause_delivery(peer->get_link(hub.name), 1h);
  simulation.cut_all_connections();
  simulation.run_for(3ms);
  for (const Process* peer : peers) send_message(hub, *peer);
  simulation.run_for(10ms);
  ASSERT_EQ(count_connected_sessions(), peers.size());
  Network& network = hub.world.network;
  for (Socket* socket : network.list_open_sockets()) socket->is_severed = true;
  simulation.run_for(5s);
  for (const Link* link : hub.list_links())
    EXPECT_FALSE(network.get_socket(link->peer.get_active_connection()).is_severed) << link->peer_name;
}

TEST_P(SessionUrgencyTest, MessageLostInFlightIsReplayedAtOnce) {
  for (Link* link : hub.list_links()) {
    hub.world.network.get_socket(link->peer.get_active_connection()).remote->is_severed = true;
    hub.application.send_message(*link, 0, 100);
  }
  simulation.run_for(10ms);  // Less than the timeout for TCP's acknowledgement.
  ASSERT_EQ(get_delivery_count(), peers.size());
  simulation.cut_all_connections();
  simulation.run_for(10ms);
  EXPECT_EQ(get_delivery_count(), 2 * peers.size());
}

TEST_P(SessionUrgencyTest, DeliveredMessageWithoutAnAckLimitsTheDelayToItsAge) {
  for (Process* peer : peers) {
    peer->application.pause_delivery(peer->get_link(hub.name), 10s);
    send_message(hub, *peer);
  }
  simulation.run_for(120ms);
  simulation.cut_all_connections();
  simulation.run_for(50ms);
  EXPECT_LT(count_connected_sessions(), peers.size() / 2);
  simulation.run_for(80ms);
  EXPECT_GT(count_connected_sessions(), peers.size() / 2);
}

TEST_P(SessionUrgencyTest, ObserversRedialWithin25Milliseconds) {
  for (Link* link : hub.list_links()) link->peer.set_closely_observed(true);
  simulation.cut_all_connections();
  simulation.run_for(35ms);
  EXPECT_EQ(count_connected_sessions(), peers.size());
}

TEST_P(SessionUrgencyTest, ShortConnectionsThatCarryDataCauseNoBackoff) {
  Link& link = hub.get_link(peers[0]->name);
  for (int round = 0; round < 30; ++round) {
    ASSERT_TRUE(is_connected(&link)) << "round " << round;
    hub.world.network.cut_connection(hub.world.network.get_socket(link.peer.get_active_connection()), false);
    send_message(hub, *peers[0]);
    simulation.run_for(50ms);
  }
  EXPECT_THAT(simulation.finish_run().notices, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Hub, SessionUrgencyTest, testing::Values(0, 9), testing::PrintToStringParamName());

}  // namespace
}  // namespace seqlink::session::simulation
