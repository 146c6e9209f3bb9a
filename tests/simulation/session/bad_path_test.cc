// Paths that are slow, that flap, or that pass only handshakes.
#include <gmock/gmock.h>

#include "simulation/session/simulation.h"

namespace seqlink::session::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

// Two daemons without a workload. The parameter is the sender's index, and 0 is the controller.
class BadPathTest : public testing::TestWithParam<std::size_t> {
 protected:
  void connect_daemons(std::size_t bytes_per_second, Options options = {}) {
    options.send_interval = 1'000'000h;
    options.record_bytes = wire::kMaxRecordFrameBytes;
    options.uplink_bytes_per_second = options.downlink_bytes_per_second = bytes_per_second;
    simulation = std::make_unique<Simulation>(1, options);
    sender = &simulation->get_process(GetParam());
    receiver = &simulation->get_process(1 - GetParam());
    send_message(*sender, *receiver, 100);
    simulation->run_for(3s);
    ASSERT_EQ(get_delivery_count(), 1U);
  }
  static void send_message(Process& source, const Process& target, std::size_t payload_bytes,
                           Channel channel = 0) {
    source.application.send_message(source.get_link(target.name), channel, payload_bytes);
  }
  [[nodiscard]] static SessionStatus get_status(Process& process, const Process& peer) {
    const Link& link = process.get_link(peer.name);
    return link.peer.get_status(*link.current_session, process.world.scheduler.get_time());
  }
  [[nodiscard]] std::uint64_t get_delivery_count() const { return simulation->get_statistics().deliveries; }
  [[nodiscard]] const auto& get_notices() const { return simulation->get_statistics().notices; }

  // Fails if either side would report its path to the failure detector.
  void run_without_reports(Duration duration) const {
    for (Duration time{}; time < duration; time += 250ms) {
      simulation->run_for(250ms);
      for (const SessionStatus& status : {get_status(*sender, *receiver), get_status(*receiver, *sender)}) {
        ASSERT_LT(status.transmit_stall - status.silence, 4s) << "second " << time / 1s;
        ASSERT_LT(status.unanswered_probe_age, 3s) << "second " << time / 1s;
        ASSERT_EQ(status.connection.connection_count, 1U) << "second " << time / 1s;
      }
    }
  }

  std::unique_ptr<Simulation> simulation;
  Process* sender = nullptr;
  Process* receiver = nullptr;
};

TEST_P(BadPathTest, RecordsThatTakeLongerThanTheTimeoutArriveAtTheRateOfTheLink) {
  connect_daemons(4000);
  send_message(*sender, *receiver, 128'000);
  run_without_reports(35s);
  EXPECT_EQ(get_delivery_count(), 2U);
  EXPECT_THAT(simulation->finish_run().notices, IsEmpty());
}

// Each sender pauses in the middle of a message for the first daemon.
TEST(PartialMessageTest, IsDiscardedOnlyWhileMemoryIsShortAndThenReplayed) {
  constexpr std::size_t kPayloadBytes = 64 << 10;
  constexpr std::size_t kMaxKeptCount = 6;  // Memory is short from 6.1 messages on.
  constexpr std::size_t kSenderCount = 20;
  Simulation simulation(1, {.daemon_count = 1 + kSenderCount,
                            .limit_bytes = 16 * kPayloadBytes,
                            .max_message_bytes = kPayloadBytes,
                            .socket_buffer_bytes = 4 << 10,
                            .send_interval = 1'000'000h});
  Process& receiver = simulation.get_process(0);
  for (std::size_t index = 1; index <= kSenderCount; ++index) {
    Process& sender = simulation.get_process(index);
    const std::size_t used_bytes = receiver.inbox_budget.get_used_bytes();
    sender.application.send_message(sender.get_link(receiver.name), 0, kPayloadBytes);
    for (Duration time{}; receiver.inbox_budget.get_used_bytes() <= used_bytes; time += 1ms) {
      ASSERT_LT(time, 1s) << "the message of sender " << index << " gets no credit";
      simulation.run_for(1ms);
    }
    sender.pause_process();
    simulation.run_for(1s);
    const std::size_t kept_count =
        receiver.inbox_budget.get_used_bytes() / flow::get_message_cost(kPayloadBytes);
    EXPECT_EQ(kept_count, std::min(index, kMaxKeptCount)) << "sender " << index;
  }
  EXPECT_EQ(simulation.get_statistics().deliveries, 0U);
  for (std::size_t index = 1; index <= kSenderCount; ++index) simulation.get_process(index).resume_process();
  simulation.run_for(10s);
  EXPECT_EQ(simulation.get_statistics().deliveries, kSenderCount);
  EXPECT_THAT(simulation.finish_run().notices, IsEmpty());
}

TEST_P(BadPathTest, AckBehindThePeersOwnBacklogIsNoTransmitStall) {
  connect_daemons(20'000, {.socket_buffer_bytes = 1 << 20});
  for (int count = 0; count < 4; ++count) send_message(*receiver, *sender, 128'000);
  simulation->run_for(1s);
  send_message(*sender, *receiver, 100);
  run_without_reports(35s);
  EXPECT_EQ(get_delivery_count(), 6U);
}

TEST_P(BadPathTest, LargeMessageContinuesAcrossOutagesThatAreAsLongAsItsConnections) {
  connect_daemons(50'000, {.limit_bytes = 64 << 20, .max_message_bytes = 1 << 20});
  send_message(*sender, *receiver, 1'000'000);
  for (int period = 0; period < 5; ++period) {
    simulation->run_for(8s);
    simulation->set_isolated(0, true);
    simulation->run_for(8s);
    simulation->set_isolated(0, false);
  }
  EXPECT_EQ(get_delivery_count(), 2U);
  EXPECT_THAT(simulation->finish_run().notices, IsEmpty());
}

TEST_P(BadPathTest, SessionWhoseConnectionsPassOnlySmallRecordsEndsAtSessionTimeout) {
  connect_daemons(0);
  sender->world.network.set_max_record_bytes(1500);
  send_message(*sender, *receiver, 3000);
  simulation->run_for(MessengerConfig().session_timeout);
  EXPECT_THAT(get_notices(), IsEmpty());
  simulation->run_for(20s);
  EXPECT_EQ(get_notices().count(ResetReason::session_timeout), 1U);
  EXPECT_THAT(simulation->finish_run().notices,
              ElementsAre(Key(ResetReason::peer_closed), Key(ResetReason::session_timeout)));
}

TEST_P(BadPathTest, WaitForCreditAcrossManyReconnectsEndsNoSession) {
  connect_daemons(0, {.daemon_count = 3, .session_timeout = 20s});
  // The third daemon fills the inbox first, so the sender's backlog gets no credit.
  for (Process* source : {&simulation->get_process(2), sender}) {
    receiver->application.pause_delivery(receiver->get_link(source->name), 1h);
    send_message(*source, *receiver, 100);  // Each first flight repeats it.
    for (int count = 0; count < 100; ++count) {
      send_message(*source, *receiver, 100'000);
      simulation->run_for(20ms);
    }
  }
  for (int count = 0; count < 100; ++count) {
    simulation->cut_all_connections();
    simulation->run_for(2s);
    ASSERT_EQ(get_status(*sender, *receiver).connection.state, ConnectionState::replaying);
  }
  EXPECT_THAT(simulation->finish_run().notices, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Sender, BadPathTest, testing::Values(0, 1), testing::PrintToStringParamName());

}  // namespace
}  // namespace seqlink::session::simulation
