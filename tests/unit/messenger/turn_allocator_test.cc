#include "messenger/turn_allocator.h"

#include <gtest/gtest.h>

namespace seqlink::detail {
namespace {

using namespace std::chrono_literals;

// The time for backlogs after a round with that many regular turns, which have taken `other_time` with its
// I/O.
Duration get_backlog_time(int regular_turn_count, Duration other_time) {
  TurnAllocator allocator;
  const TimePoint started_at = TimePoint() + 1h;
  allocator.record_regular_turn();
  allocator.end_round(started_at);
  for (int count = 0; count < regular_turn_count; ++count) allocator.record_regular_turn();
  return allocator.get_backlog_deadline(started_at + other_time) - (started_at + other_time);
}

TEST(TurnAllocatorTest, BacklogsShareAsMuchTimeAsTheOtherWorkHasTaken) {
  EXPECT_EQ(get_backlog_time(200, 40ms), 40ms);
}

TEST(TurnAllocatorTest, FloodOfALoopThatKeepsUpGetsNoSecondSlice) {
  EXPECT_LT(get_backlog_time(10, 400us), TurnAllocator::kTimeSlice);
}

TEST(TurnAllocatorTest, TurnsThatStartABacklogAreNoOtherWork) {
  TurnAllocator allocator;
  const TimePoint started_at = TimePoint() + 1h;
  allocator.end_round(started_at);
  for (int count = 0; count < 12; ++count) {
    allocator.record_regular_turn();
    allocator.record_new_backlog(200us);
  }
  EXPECT_EQ(allocator.get_backlog_deadline(started_at + 2500us), started_at + 2600us);
}

TEST(TurnAllocatorTest, TasksAreOtherWorkUpToALimit) {
  TurnAllocator allocator;
  TimePoint now = TimePoint() + 1h;
  for (const Duration task_time : {35ms, 10'000ms, 0ms}) {
    allocator.end_round(now);
    allocator.record_task_time(task_time);
    now += task_time + 1s;
    EXPECT_EQ(allocator.get_backlog_deadline(now) - now, std::min(task_time, TurnAllocator::kMaxTaskTime));
  }
}

TEST(TurnAllocatorTest, SleepOrDelayOfTheThreadFreesNoSlice) {
  EXPECT_EQ(get_backlog_time(0, 1s), 0s);
  EXPECT_EQ(get_backlog_time(2, 1s), 2 * TurnAllocator::kTimeSlice);
}

}  // namespace
}  // namespace seqlink::detail
