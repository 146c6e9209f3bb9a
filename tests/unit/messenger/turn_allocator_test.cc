#include "messenger/turn_allocator.h"

#include <gtest/gtest.h>

namespace seqlink::detail {
namespace {

using namespace std::chrono_literals;

class TurnAllocatorTest : public testing::Test {
 protected:
  // Runs a phase with those turns and `other_time` of I/O and finished turns, and begins the next one.
  void run_round(int finished_count, int unfinished_count, Duration other_time) {
    for (int count = 0; count < finished_count; ++count) allocator_.record_turn({}, true);
    for (int count = 0; count < unfinished_count; ++count) allocator_.record_turn(5ms, false);
    allocator_.begin_phase(now_ += other_time + unfinished_count * 5ms);
  }

  int take_extra_slices() {
    int count = 0;
    while (allocator_.try_take_extra_slice(count)) ++count;
    return count;
  }

 private:
  TurnAllocator allocator_;
  TimePoint now_;
};

TEST_F(TurnAllocatorTest, BusiestLinksShareAsMuchTimeAsTheOtherWorkHasTaken) {
  run_round(200, 4, 40ms);
  for (int link_count = 0; link_count < 4; ++link_count) EXPECT_EQ(take_extra_slices(), 20);
  EXPECT_EQ(take_extra_slices(), 0);
}

TEST_F(TurnAllocatorTest, FloodOfALoopThatKeepsUpGetsNoExtraSlice) {
  run_round(10, 1, 400us);
  EXPECT_EQ(take_extra_slices(), 0);
}

TEST_F(TurnAllocatorTest, SleepOrDelayOfTheThreadFreesNoSlice) {
  run_round(200, 0, 1s);
  EXPECT_EQ(take_extra_slices(), 0);
  run_round(0, 2, 1s);
  EXPECT_EQ(take_extra_slices(), 0);
}

}  // namespace
}  // namespace seqlink::detail
