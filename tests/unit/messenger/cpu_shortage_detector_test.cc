#include "messenger/cpu_shortage_detector.h"

#include <gtest/gtest.h>

namespace seqlink::detail {
namespace {

using namespace std::chrono_literals;

class CpuShortageDetectorTest : public testing::Test {
 protected:
  CpuShortageDetectorTest() { advance_time(1h, 0s, 0s); }

  bool advance_time(Duration elapsed, Duration wait_time, Duration run_time) {
    delay_.wait_time += wait_time;
    delay_.run_time += run_time;
    return detector_.poll_shortage(now_ += elapsed, [this] { return delay_; });
  }

 private:
  CpuShortageDetector detector_;
  RunQueueDelay delay_;
  TimePoint now_;
};

TEST_F(CpuShortageDetectorTest, ThreadThatMostlyWaitsHasAShortageAtTheEndOfEachWindow) {
  EXPECT_FALSE(advance_time(500ms, 350ms, 10ms));
  EXPECT_TRUE(advance_time(500ms, 350ms, 10ms));
  EXPECT_TRUE(advance_time(3s, 2900ms, 1ms));
  EXPECT_FALSE(advance_time(1s, 0s, 20ms));
}

TEST_F(CpuShortageDetectorTest, SharedCpuAndShortWaitsAndAPauseAreNoShortage) {
  EXPECT_FALSE(advance_time(1s, 600ms, 400ms));
  EXPECT_FALSE(advance_time(1s, 300ms, 10ms));
  EXPECT_FALSE(advance_time(20s, 1ms, 0s));
}

}  // namespace
}  // namespace seqlink::detail
