#include "session/replay_window.h"

#include <gmock/gmock.h>

#include <deque>
#include <optional>

namespace seqlink::session {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;

constexpr std::size_t kBatchBytes = ReplayWindow::kMinBatchBytes;
constexpr Duration kTimeout = std::chrono::milliseconds(200);

class ReplayWindowTest : public testing::Test {
 protected:
  void add_waiting_members(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      members.emplace_back(std::in_place, window, [this, index] { grants.push_back(index); })
          ->request_batch();
    }
  }

  // Runs one batch of the only member, and returns its size.
  std::size_t run_batch(Duration duration) {
    const std::size_t bytes = members[0]->start_batch(now + kTimeout);
    members[0]->finish_batch(now += duration, duration);
    members[0]->request_batch();
    return bytes;
  }

  ReplayWindow window;
  std::vector<std::size_t> grants;
  std::deque<std::optional<ReplayWindow::Member>> members;
  TimePoint now{std::chrono::hours(1)};
};

TEST_F(ReplayWindowTest, GrantsBatchesInOrderAsRepliesOpenTheWindow) {
  add_waiting_members(8);
  EXPECT_THAT(grants, ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(members[4]->start_batch(now + kTimeout), 0U);
  EXPECT_EQ(members[1]->start_batch(now + kTimeout), kBatchBytes);
  members[1]->finish_batch(now, {});
  EXPECT_THAT(grants, ElementsAre(0, 1, 2, 3, 4, 5));
}

TEST_F(ReplayWindowTest, LateBatchesShrinkTheWindowToOneBatchUnlessAllAreLate) {
  add_waiting_members(10);
  for (const std::size_t index : {0, 1}) ASSERT_EQ(members[index]->start_batch(now + kTimeout), kBatchBytes);
  members[9]->handle_tick(now += kTimeout);
  members[0]->finish_batch(now, {});
  EXPECT_THAT(grants, ElementsAre(0, 1, 2, 3));
  ASSERT_EQ(members[2]->start_batch(now + kTimeout), kBatchBytes);
  members[9]->handle_tick(now += kTimeout);
  EXPECT_THAT(grants, ElementsAre(0, 1, 2, 3, 4, 5, 6));
}

TEST_F(ReplayWindowTest, LateAnswerToABatchThatArrivedInTimeKeepsSlowStart) {
  add_waiting_members(1);
  ASSERT_EQ(members[0]->start_batch(now + kTimeout), kBatchBytes);
  members[0]->finish_batch(now += 2 * kTimeout, 2 * kTimeout, true);
  members[0]->request_batch();
  EXPECT_EQ(members[0]->start_batch(now + kTimeout), kBatchBytes * 5 / 4);
}

TEST_F(ReplayWindowTest, CountsTheWrittenBytesOfABatch) {
  add_waiting_members(8);
  ASSERT_EQ(members[0]->start_batch(now + kTimeout), kBatchBytes);
  members[0]->set_written_bytes(2 * kBatchBytes);
  members[1].reset();
  EXPECT_THAT(grants, ElementsAre(0, 1, 2, 3));
  members[0].reset();
  EXPECT_THAT(grants, ElementsAre(0, 1, 2, 3, 4, 5));
}

TEST_F(ReplayWindowTest, ForcedBatchIgnoresTheWindowAndARemovedWaiterGetsNone) {
  add_waiting_members(8);
  members[5]->force_batch();
  members[5]->force_batch();
  for (const std::size_t index : {4, 0, 1}) members[index].reset();
  EXPECT_THAT(grants, ElementsAre(0, 1, 2, 3, 5, 6));
}

TEST_F(ReplayWindowTest, GrowsSlowlyAfterALateBatchAndRestartsWhenUnused) {
  add_waiting_members(1);
  for (int count = 0; count < 10; ++count) run_batch({});
  const std::size_t late_bytes = run_batch(kTimeout);
  EXPECT_GT(late_bytes, 9 * kBatchBytes);
  const std::size_t reduced_bytes = run_batch({});
  EXPECT_THAT(static_cast<double>(reduced_bytes), DoubleNear(0.75 * static_cast<double>(late_bytes), 2));
  EXPECT_EQ(run_batch({}) / 16, (reduced_bytes + reduced_bytes / 128) / 16);

  members.clear();
  add_waiting_members(1);
  EXPECT_EQ(run_batch({}), kBatchBytes);
  EXPECT_EQ(run_batch({}), kBatchBytes * 5 / 4);
}

TEST_F(ReplayWindowTest, MuchFasterSessionBypassesTheWindowUntilItSlowsDown) {
  add_waiting_members(2);
  for (int count = 0; count < 50; ++count) run_batch(2 * kTimeout);
  const auto run_fast_batch = [&](Duration duration) {
    const std::size_t bytes = members[1]->start_batch(now + kTimeout);
    members[1]->finish_batch(now, duration);
    members[1]->request_batch();
    return bytes;
  };
  ASSERT_GT(members[0]->start_batch(now + kTimeout), 0U);
  members[0]->set_written_bytes(100 * kBatchBytes);  // The window is full.
  EXPECT_EQ(run_fast_batch(kTimeout / 100), kBatchBytes);
  EXPECT_EQ(run_fast_batch(kTimeout / 100), 2 * kBatchBytes);
  EXPECT_EQ(run_fast_batch(kTimeout * 3 / 4), 4 * kBatchBytes);
  for (const std::size_t batch_count : {4, 2, 1})
    EXPECT_EQ(run_fast_batch(kTimeout), batch_count * kBatchBytes);
  EXPECT_EQ(members[1]->start_batch(now + kTimeout), 0U);
}

}  // namespace
}  // namespace seqlink::session
