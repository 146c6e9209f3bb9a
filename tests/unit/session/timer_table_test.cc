#include "session/timer_table.h"

#include <gtest/gtest.h>

#include "unit/session/fake_peer.h"

namespace seqlink::session {
namespace {

TEST(TimerTableTest, TimerExpiresOnceAtItsDeadlineUnlessItIsStopped) {
  TimerTable timers;
  timers.start_timer(Timer::credit_return, kStartTime);
  timers.start_timer(Timer::resume, kStartTime);
  timers.stop_timer(Timer::resume);
  EXPECT_FALSE(timers.take_expired(Timer::credit_return, kStartTime - 1ns));
  EXPECT_TRUE(timers.take_expired(Timer::credit_return, kStartTime));
  EXPECT_FALSE(timers.take_expired(Timer::credit_return, kStartTime));
  EXPECT_FALSE(timers.take_expired(Timer::resume, kStartTime));
}

TEST(TimerTableTest, LocalPausePostponesTimeoutsButNotPeriodicWork) {
  TimerTable timers;
  timers.start_timer(Timer::session, kStartTime);
  timers.start_timer(Timer::credit_return, kStartTime);
  timers.postpone_timeouts(30s);
  EXPECT_TRUE(timers.take_expired(Timer::credit_return, kStartTime));
  EXPECT_FALSE(timers.take_expired(Timer::session, kStartTime + 29s));
  EXPECT_TRUE(timers.take_expired(Timer::session, kStartTime + 30s));
  EXPECT_FALSE(timers.is_running(Timer::resume));
}

}  // namespace
}  // namespace seqlink::session
