#include "session/probe_timers.h"

#include <gtest/gtest.h>

#include <thread>

namespace seqlink::session {
namespace {

using namespace std::chrono_literals;

class ProbeTimersTest : public testing::Test, public flow::WakeupHandler {
 protected:
  ProbeTimersTest() { timers_.expire_timers(now_); }

  void schedule_wakeup() override { ++expiry_count_; }

  void start_wait() { timers_.start_timer(timer_, ProbeTimers::Kind::wait, *this, now_); }
  void start_and_stop_wait() {
    start_wait();
    timers_.stop_timer(timer_);
  }
  void poll_at(TimePoint time) { timers_.expire_timers(now_ = time); }

  TimePoint now_ = TimePoint() + 1h;
  ProbeResults results_;
  ProbeTimers timers_{results_};
  ProbeTimers::Timer timer_;
  int expiry_count_ = 0;
};

TEST_F(ProbeTimersTest, AnsweredWaitsOfThePollingThreadLeaveNoDeadline) {
  for (int count = 0; count < 3; ++count) {
    start_and_stop_wait();
    poll_at(now_ + 15ms);
    EXPECT_EQ(timers_.get_next_deadline(), TimePoint::max());
  }
}

TEST_F(ProbeTimersTest, UnansweredWaitOfThePollingThreadExpiresAfterThePingDelay) {
  now_ += 5ms;
  const TimePoint start_time = now_;
  start_wait();
  while (timers_.get_next_deadline() != TimePoint::max()) poll_at(timers_.get_next_deadline());
  EXPECT_EQ(expiry_count_, 1);
  EXPECT_EQ(now_ - start_time, ProbeTimers::kPingDelay);
}

TEST_F(ProbeTimersTest, AckTimerExpiresOnTimeEvenBeforeTheNextScan) {
  for (const Duration timeout : {3ms, 20ms, 320ms}) {
    const TimePoint expiry = now_ + timeout;
    timers_.start_ack_timer(timer_, *this, expiry);
    while (timers_.get_next_deadline() != TimePoint::max()) poll_at(timers_.get_next_deadline());
    EXPECT_TRUE(timer_.has_expired());
    EXPECT_EQ(now_, expiry);
  }
  EXPECT_EQ(expiry_count_, 3);
}

TEST_F(ProbeTimersTest, AckTimerOfAnotherThreadWakesThePollingThreadUnlessSuchTimersAreFrequent) {
  for (int count = 0; count < 3; ++count) {
    std::thread([&] { timers_.start_ack_timer(timer_, *this, now_ + 20ms); }).join();
    timers_.stop_timer(timer_);
    poll_at(now_ + 15ms);
  }
  EXPECT_EQ(expiry_count_, 1);
}

TEST_F(ProbeTimersTest, ScansContinueWhileAnotherThreadStartsWaits) {
  std::thread([&] { start_and_stop_wait(); }).join();
  poll_at(now_ + 15ms);
  ASSERT_LE(timers_.get_next_deadline(), now_ + ProbeTimers::kPingDelay);
  poll_at(timers_.get_next_deadline());
  EXPECT_EQ(timers_.get_next_deadline(), TimePoint::max());
}

TEST_F(ProbeTimersTest, ScansContinueWhileTheDetachedPollingThreadStartsWaits) {
  timers_.detach_polling_thread();
  start_and_stop_wait();
  poll_at(now_ + 15ms);
  EXPECT_LE(timers_.get_next_deadline(), now_ + ProbeTimers::kPingDelay);
}

}  // namespace
}  // namespace seqlink::session
