#include "client/send_window.h"

#include <gtest/gtest.h>

namespace seqlink::client {
namespace {

using namespace std::chrono_literals;

// A client and a leader, in steps of 1 ms of virtual time.
class SendWindowTest : public testing::Test {
 protected:
  // Returns the number of refused requests.
  std::size_t run_load(Duration duration, std::size_t offered_per_step, std::size_t completed_per_step) {
    std::size_t refused_count = 0;
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      for (std::size_t count = 0; count < offered_per_step; ++count) {
        ++(window.can_queue_request(queue_length, now) ? queue_length : refused_count);
      }
      for (; queue_length > 0 && window.can_send_request(now); --queue_length, ++outstanding_count)
        window.add_request(1000);
      window.set_has_backlog(queue_length > 0, now);
      for (std::size_t count = 0; count < completed_per_step && outstanding_count > 0;
           ++count, --outstanding_count) {
        window.handle_success(now);
        window.remove_request(1000);
      }
    }
    return refused_count;
  }

  SendWindow window{10s};
  TimePoint now{1h};
  std::size_t queue_length = 0;
  std::size_t outstanding_count = 0;
};

TEST_F(SendWindowTest, ShedsASustainedOverloadAndDrainsWithinTwoSeconds) {
  EXPECT_GT(run_load(25s, 40, 10), 0U);
  EXPECT_LE(queue_length, 10'000U);
  run_load(2s, 5, 10);
  EXPECT_EQ(queue_length, 0U);
  EXPECT_EQ(run_load(5s, 5, 10), 0U);
}

TEST_F(SendWindowTest, SlowLeaderAlsoDrainsWithinTwoSeconds) {
  run_load(25s, 8, 2);
  run_load(2s, 1, 2);
  EXPECT_EQ(queue_length + outstanding_count, 0U);
}

TEST_F(SendWindowTest, QueuesABurstAndEverythingDuringAFailover) {
  EXPECT_EQ(run_load(500ms, 100, 10), 0U);
  run_load(10s, 0, 10);
  EXPECT_EQ(run_load(1s, 2, 10) + run_load(3s, 2, 0) + run_load(5s, 2, 10), 0U);
}

TEST_F(SendWindowTest, RefusalsOfOneFlightPauseAndHalveTheWindowOnce) {
  run_load(1ms, 100, 0);
  window.handle_overload(now);
  window.handle_overload(now);
  for (; outstanding_count > 0; --outstanding_count) window.remove_request(1000);
  EXPECT_FALSE(window.can_send_request(now));
  run_load(20ms, 100, 0);
  EXPECT_EQ(outstanding_count, 50U);
}

}  // namespace
}  // namespace seqlink::client
