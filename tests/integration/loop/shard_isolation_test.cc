// A blocked handler, or a flood of tasks, beside the sessions that do not depend on it.
#include <thread>

#include "integration/loop/attached_loops.h"

namespace seqlink::test {
namespace {

TEST(ShardIsolationTest, SourceResumesWhileAHandlerBlocksTheShardOfItsForwards) {
  constexpr std::uint64_t kWriteCount = 256;
  constexpr std::size_t kForwardBytes = 32 << 10;
  const TestEnvironment environment;
  MessengerConfig config = make_application_config(environment, 2);
  config.application_loops = false;
  config.send_queue_limit_bytes = 8 << 20;
  const TestNode writer(environment.make_config("daemon.1"));
  const TestNode replica(environment.make_config("daemon.2"));
  Session target;
  const TestNode primary(config, {.on_message = [&](Delivery& delivery) {
                           // On a loaded machine, the replica can count as stuck.
                           std::ignore = delivery.send_or_defer(target, make_message(0, kForwardBytes, 1));
                         }});
  target = primary.connect_to(replica);
  const Session replica_session = replica.open_session("daemon.0");
  replica_session.pause_delivery(1);
  Gate gate;
  primary->post_task(target, [&] { gate.wait_for_open(); });
  ASSERT_TRUE(gate.wait_for_arrival());

  const Session session = writer.connect_to(primary);
  send_messages(session, 0, kWriteCount);
  EXPECT_TRUE(wait_until([&] { return primary->get_metrics().deferred_bytes > 0; }));
  EXPECT_LT(primary.get_delivery_count(), kWriteCount);
  replica_session.resume_delivery(1);
  EXPECT_TRUE(session.flush(kTestTimeout / 2));
  gate.open();
  primary->shutdown();
}

// The parameter is the shard that blocks. The session belongs to shard 1.
class BlockedLoopTest : public testing::TestWithParam<std::size_t> {};

TEST_P(BlockedLoopTest, OtherLoopWritesALinkThatTheBlockedLoopHasQueued) {
  const TestEnvironment environment;
  const TestNode peer(environment.make_config("daemon.1"));
  const TestNode node(make_application_config(environment, 2));
  const std::array sessions{node.open_session("daemon.2"), node.connect_to(peer)};
  const Session& session = sessions[1];
  ASSERT_TRUE(session.send(make_message(0)));
  session.request_confirmation();
  ASSERT_TRUE(AttachedLoops(node, 2).run_until([&] {
    return session.get_confirmed_sequence().value == 1 && has_stored_peer_incarnation(environment);
  }));
  const auto run_round = [&](std::size_t shard_index, std::function<void()> task) {
    node->post_task(sessions[shard_index], std::move(task));
    EXPECT_TRUE(
        unwrap_result(ApplicationLoop::attach_thread(*node.operator->(), shard_index))->process_events());
  };

  Gate gate;
  const std::jthread blocked_thread(run_round, GetParam(), [&] {
    EXPECT_TRUE(session.send(make_message(1)));
    gate.wait_for_open();
  });
  ASSERT_TRUE(gate.wait_for_arrival());
  std::uint64_t write_count = 0;
  run_round(1 - GetParam(), [&] {
    write_count = node->get_metrics().socket_writes;
    EXPECT_TRUE(session.send(make_message(2)));
  });
  EXPECT_GT(node->get_metrics().socket_writes, write_count);
  gate.open();
  EXPECT_TRUE(peer.wait_for_deliveries(3));
}

INSTANTIATE_TEST_SUITE_P(Shards, BlockedLoopTest, testing::Values(0, 1));

TEST(ShardIsolationTest, BacklogGetsSeveralSlicesAfterALongTask) {
  constexpr std::uint64_t kMessageCount = 200;
  const TestEnvironment environment;
  std::size_t round_message_count = 0;
  std::size_t max_round_message_count = 0;
  std::function<void()> run_task;
  // Each handler takes exactly one time slice.
  const TestNode receiver(environment.make_config("daemon.0"), {.on_message = [&](Delivery&) {
                            ++round_message_count;
                            std::this_thread::sleep_for(600us);
                          }});
  const TestNode sender(environment.make_config("daemon.1"));
  const Session receiving = receiver.open_session("daemon.1");
  receiving.pause_delivery(0);
  const Session sending = sender.connect_to(receiver);
  send_messages(sending, 0, kMessageCount);
  ASSERT_TRUE(
      wait_until([&] { return receiving.get_status().inbox_bytes == sending.get_status().queued_bytes; }));

  run_task = [&] {
    receiving.resume_delivery(0);
    max_round_message_count = std::max(max_round_message_count, std::exchange(round_message_count, 0));
    std::this_thread::sleep_for(20ms);
    receiver->post_task(run_task);
  };
  receiver->post_task(run_task);
  EXPECT_TRUE(receiver.wait_for_deliveries(kMessageCount));
  receiver->shutdown();
  EXPECT_GT(max_round_message_count, 3U);
}

}  // namespace
}  // namespace seqlink::test
