#include "session/replay_scheduler.h"

#include <gmock/gmock.h>

#include "unit/session/fake_peer.h"

namespace seqlink::session {
namespace {

using testing::ElementsAre;

constexpr std::size_t kBatchBytes = ReplayScheduler::kInitialBatchBytes;

// A connection with an endless backlog.
struct FakeLink final : PacedLink, std::enable_shared_from_this<FakeLink> {
  explicit FakeLink(ReplayScheduler& replay_scheduler) : scheduler(replay_scheduler) {}

  std::optional<TcpStatus> get_tcp_status(ConnectionId id) override {
    if (id != connection) return std::nullopt;
    if (is_acknowledging) status.unacked_bytes = 0;
    if (is_losing_packets) ++status.retransmission_count;
    return status;
  }
  void grant_batch(ConnectionId id, std::size_t byte_budget) override {
    if (id != connection) return;
    budgets.push_back(byte_budget);
    if (byte_budget == ReplayScheduler::kUnlimitedBytes) return;
    status.written_bytes += byte_budget;
    status.unacked_bytes += byte_budget;
    request_batch();
  }
  void request_batch() { scheduler.request_batch(shared_from_this(), connection); }

  ReplayScheduler& scheduler;
  ConnectionId connection{1};
  TcpStatus status;
  bool is_acknowledging = false;
  bool is_losing_packets = false;
  std::vector<std::size_t> budgets;
};

class ReplaySchedulerTest : public testing::Test {
 protected:
  void add_links(std::size_t count) {
    while (count-- > 0) links.emplace_back(std::make_shared<FakeLink>(scheduler))->request_batch();
  }
  void run_for(Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += 1ms) scheduler.update_batches(now);
  }
  [[nodiscard]] std::size_t count_started_links() const {
    return std::ranges::count_if(links, [](const auto& link) { return !link->budgets.empty(); });
  }

  ReplayScheduler scheduler;
  std::vector<std::shared_ptr<FakeLink>> links;
  TimePoint now = kStartTime;
};

TEST_F(ReplaySchedulerTest, FastPathEndsPacingAfterAFewBatches) {
  add_links(1);
  links[0]->is_acknowledging = true;
  run_for(10ms);
  EXPECT_THAT(links[0]->budgets, ElementsAre(16 << 10, 32 << 10, 64 << 10, 128 << 10, 256 << 10, 512 << 10,
                                             1 << 20, ReplayScheduler::kUnlimitedBytes));
  EXPECT_EQ(scheduler.get_next_deadline(), TimePoint::max());
}

TEST_F(ReplaySchedulerTest, WindowBoundsTheBatchesAndLateOnesLeaveIt) {
  add_links(20);
  run_for(190ms);
  EXPECT_EQ(count_started_links(), 4U);
  run_for(100ms);
  EXPECT_EQ(count_started_links(), 8U);
}

TEST_F(ReplaySchedulerTest, LateBatchHalvesOnlyItsOwnConnection) {
  add_links(2);
  links[1]->is_acknowledging = true;
  run_for(1s);
  links[0]->is_acknowledging = true;
  run_for(200ms);
  EXPECT_EQ(links[0]->budgets.at(1), kBatchBytes / 2);
  EXPECT_EQ(links[0]->budgets.at(2), kBatchBytes / 2 * 9 / 8);
  EXPECT_EQ(links[1]->budgets.back(), ReplayScheduler::kUnlimitedBytes);
}

TEST_F(ReplaySchedulerTest, DelayOfThisProcessIsNoCongestion) {
  add_links(1);
  run_for(2ms);
  now += 1s;
  links[0]->is_acknowledging = true;
  run_for(1ms);
  EXPECT_THAT(links[0]->budgets, ElementsAre(kBatchBytes, 2 * kBatchBytes));
}

TEST_F(ReplaySchedulerTest, LossShrinksTheWindowButNoConnectionWaitsLongerThanTwoSeconds) {
  add_links(100);
  for (const auto& link : links) link->is_losing_packets = true;
  run_for(1s);
  EXPECT_EQ(count_started_links(), 8U);
  run_for(1001ms);
  EXPECT_EQ(count_started_links(), links.size());
}

TEST_F(ReplaySchedulerTest, SecondRetransmissionOfABatchHalvesTheWindow) {
  // Slow start enlarges the window, while the first batch stays unacknowledged.
  add_links(21);
  for (std::size_t index = 1; index < links.size(); ++index) links[index]->is_acknowledging = true;
  run_for(3ms);
  for (const auto& link : links) link->is_acknowledging = false;
  run_for(1s);
  const auto count_window_batches = [&] {
    const std::size_t previous_count = count_started_links();
    add_links(100);
    run_for(10ms);
    const std::size_t batch_count = count_started_links() - previous_count;
    for (std::size_t index = 1; index < links.size(); ++index) links[index]->connection = {};
    run_for(500ms);
    return batch_count;
  };
  const std::size_t batch_count = count_window_batches();
  ASSERT_GE(batch_count, 8U);
  ++links[0]->status.retransmission_count;
  run_for(500ms);
  EXPECT_EQ(count_window_batches(), batch_count / 2);
}

TEST_F(ReplaySchedulerTest, RepeatedRequestGetsOneBatch) {
  add_links(1);
  links[0]->request_batch();
  run_for(10ms);
  EXPECT_THAT(links[0]->budgets, ElementsAre(kBatchBytes));
}

TEST_F(ReplaySchedulerTest, NewConnectionDoesNotWaitForTheBatchOfTheOldOne) {
  add_links(1);
  run_for(3s);
  links[0]->connection = {2};
  links[0]->request_batch();
  run_for(1ms);
  EXPECT_THAT(links[0]->budgets, ElementsAre(kBatchBytes, kBatchBytes));
}

}  // namespace
}  // namespace seqlink::session
