#include "bench/daemon/operation_tracker.h"

#include <gtest/gtest.h>

#include "common/file.h"
#include "support/temporary_directory.h"

namespace seqlink::bench {
namespace {

// Accepts as many messages as the test allows.
struct FakeTransport final : Transport {
  Result<void> start() override { return {}; }
  void schedule_task(TimePoint, std::function<void()>) override {}
  void stop() override {}
  SendStatus send(std::uint32_t, const Message& message) override {
    if (messages.size() >= capacity) return SendStatus::would_block;
    messages.push_back(message);
    return SendStatus::accepted;
  }

  std::size_t capacity = 100;
  std::vector<Message> messages;
};

struct Daemon {
  Daemon(const std::filesystem::path& directory, std::uint32_t index)
      : context(load_daemon_context({.run_directory = directory,
                                     .history_directory = directory / "history",
                                     .daemon_index = index})
                    .value()),
        tracker(context, transport, nullptr) {
    tracker.open_session(0);
  }

  void deliver_messages(Daemon& receiver) {
    for (const Message& message : std::exchange(transport.messages, {}))
      receiver.tracker.handle_message(0, message, true);
  }

  DaemonContext context;
  FakeTransport transport;
  OperationTracker tracker;
};

class OperationTrackerTest : public testing::Test {
 protected:
  static constexpr std::size_t kQueueCapacity = 2;

  void SetUp() override {
    ASSERT_TRUE(write_file_atomically(directory.get_path() / kWorkloadFileName, R"(
      name = "test"
      duration_s = 1
      cluster = { daemons = 2, peers_per_daemon = 1 }
      traffic = [{ name = "requests", pattern = "request_reply", rate_per_daemon = 1, sizes = [[0, 1]] }])"));
    ControlBlock::create(directory.get_path() / kControlFileName, {.daemon_count = 2})
        .value()
        .get_header()
        .start_time = Clock::now();
    primary.emplace(directory.get_path(), 0);
    replica.emplace(directory.get_path(), 1);
  }

  void start_operations(int count) {
    for (int index = 0; index < count; ++index) {
      const auto operation = std::make_shared<Operation>();
      operation->payload = &payload;
      operation->peer_indexes = {0};
      primary->tracker.start_operation(operation, kQueueCapacity);
    }
  }

  test::TemporaryDirectory directory;
  CheckedPayload payload{{}, check::compute_payload_checksum({})};
  std::optional<Daemon> primary;
  std::optional<Daemon> replica;
};

TEST_F(OperationTrackerTest, QueuesRequestsUpToTheCapacityAndRefusesTheRest) {
  primary->transport.capacity = 1;
  start_operations(5);
  EXPECT_EQ(primary->tracker.take_operation_counts().refused, 2);

  primary->transport.capacity = 100;
  primary->tracker.handle_writable(0);
  primary->deliver_messages(*replica);
  replica->deliver_messages(*primary);
  EXPECT_EQ(primary->tracker.take_operation_counts().completed, 3);
  EXPECT_FALSE(primary->tracker.has_backlog(0));
}

TEST_F(OperationTrackerTest, KeepsEveryReplyThatMeetsBackpressure) {
  replica->transport.capacity = 0;
  start_operations(10);
  primary->deliver_messages(*replica);
  EXPECT_TRUE(replica->tracker.has_backlog(0));

  replica->transport.capacity = 100;
  replica->tracker.handle_writable(0);
  replica->deliver_messages(*primary);
  EXPECT_EQ(primary->tracker.take_operation_counts().completed, 10);
}

TEST_F(OperationTrackerTest, ResetEndsSentOperationsAndDiscardsWaitingReplies) {
  replica->transport.capacity = 0;
  start_operations(3);
  primary->deliver_messages(*replica);

  replica->transport.capacity = 100;
  replica->tracker.handle_reset(0, {.reason = ResetReason::peer_closed});
  primary->tracker.handle_reset(0, {.reason = ResetReason::local_close});
  EXPECT_TRUE(replica->transport.messages.empty());
  EXPECT_EQ(primary->tracker.take_operation_counts().reset, 3);
}

}  // namespace
}  // namespace seqlink::bench
