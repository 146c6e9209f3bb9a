#include "session/replay_window.h"

#include <gmock/gmock.h>

#include <deque>
#include <optional>

namespace seqlink::session {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;

constexpr std::size_t kTurnBytes = ReplayWindow::kMinTurnBytes;
constexpr Duration kTimeout = std::chrono::milliseconds(200);

class ReplayWindowTest : public testing::Test {
 protected:
  void add_waiting_members(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      members.emplace_back(std::in_place, window, [this, index] { grants.push_back(index); })->request_turn();
    }
  }

  // Runs one turn of the only member, and returns its size.
  std::size_t run_turn(Duration duration) {
    const std::size_t bytes = members[0]->start_turn(now + kTimeout);
    members[0]->finish_turn(now += duration, duration);
    members[0]->request_turn();
    return bytes;
  }

  ReplayWindow window;
  std::vector<std::size_t> grants;
  std::deque<std::optional<ReplayWindow::Member>> members;
  TimePoint now{std::chrono::hours(1)};
};

TEST_F(ReplayWindowTest, GrantsTurnsInOrderAsRepliesOpenTheWindow) {
  add_waiting_members(8);
  EXPECT_THAT(grants, ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(members[4]->start_turn(now + kTimeout), 0U);
  EXPECT_EQ(members[1]->start_turn(now + kTimeout), kTurnBytes);
  members[1]->finish_turn(now, {});
  EXPECT_THAT(grants, ElementsAre(0, 1, 2, 3, 4, 5));
}

TEST_F(ReplayWindowTest, LateTurnsShrinkTheWindowToOneTurnUnlessAllAreLate) {
  add_waiting_members(10);
  for (const std::size_t index : {0, 1}) ASSERT_EQ(members[index]->start_turn(now + kTimeout), kTurnBytes);
  members[9]->handle_tick(now += kTimeout);
  members[0]->finish_turn(now, {});
  EXPECT_THAT(grants, ElementsAre(0, 1, 2, 3));
  ASSERT_EQ(members[2]->start_turn(now + kTimeout), kTurnBytes);
  members[9]->handle_tick(now += kTimeout);
  EXPECT_THAT(grants, ElementsAre(0, 1, 2, 3, 4, 5, 6));
}

TEST_F(ReplayWindowTest, CountsTheWrittenBytesOfATurn) {
  add_waiting_members(8);
  ASSERT_EQ(members[0]->start_turn(now + kTimeout), kTurnBytes);
  members[0]->set_written_bytes(2 * kTurnBytes);
  members[1].reset();
  EXPECT_THAT(grants, ElementsAre(0, 1, 2, 3));
  members[0].reset();
  EXPECT_THAT(grants, ElementsAre(0, 1, 2, 3, 4, 5));
}

TEST_F(ReplayWindowTest, ForcedTurnIgnoresTheWindowAndARemovedWaiterGetsNone) {
  add_waiting_members(8);
  members[5]->force_turn();
  members[5]->force_turn();
  for (const std::size_t index : {4, 0, 1}) members[index].reset();
  EXPECT_THAT(grants, ElementsAre(0, 1, 2, 3, 5, 6));
}

TEST_F(ReplayWindowTest, GrowsSlowlyAfterALateTurnAndRestartsWhenUnused) {
  add_waiting_members(1);
  for (int count = 0; count < 10; ++count) run_turn({});
  const std::size_t late_bytes = run_turn(kTimeout);
  EXPECT_GT(late_bytes, 9 * kTurnBytes);
  const std::size_t reduced_bytes = run_turn({});
  EXPECT_THAT(static_cast<double>(reduced_bytes), DoubleNear(0.75 * static_cast<double>(late_bytes), 2));
  EXPECT_EQ(run_turn({}) / 16, (reduced_bytes + reduced_bytes / 128) / 16);

  members.clear();
  add_waiting_members(1);
  EXPECT_EQ(run_turn({}), kTurnBytes);
  EXPECT_EQ(run_turn({}), kTurnBytes * 5 / 4);
}

TEST_F(ReplayWindowTest, MuchFasterSessionBypassesTheWindowUntilItSlowsDown) {
  add_waiting_members(2);
  for (int count = 0; count < 50; ++count) run_turn(2 * kTimeout);
  const auto run_fast_turn = [&](Duration duration) {
    const std::size_t bytes = members[1]->start_turn(now + kTimeout);
    members[1]->finish_turn(now, duration);
    members[1]->request_turn();
    return bytes;
  };
  ASSERT_GT(members[0]->start_turn(now + kTimeout), 0U);
  members[0]->set_written_bytes(100 * kTurnBytes);  // The window is full.
  EXPECT_EQ(run_fast_turn(kTimeout / 100), kTurnBytes);
  EXPECT_EQ(run_fast_turn(kTimeout / 100), 2 * kTurnBytes);
  EXPECT_EQ(run_fast_turn(kTimeout * 3 / 4), 4 * kTurnBytes);
  for (const std::size_t turn_count : {4, 2, 1}) EXPECT_EQ(run_fast_turn(kTimeout), turn_count * kTurnBytes);
  EXPECT_EQ(members[1]->start_turn(now + kTimeout), 0U);
}

}  // namespace
}  // namespace seqlink::session
