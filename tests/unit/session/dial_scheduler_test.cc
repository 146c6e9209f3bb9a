#include "session/dial_scheduler.h"

#include <gmock/gmock.h>

namespace seqlink::session {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::Ge;
using testing::Le;
using Side = DialScheduler::Side;

class DialSchedulerTest : public testing::Test, public Dialer {
 public:
  void start_dial(Duration delay, bool /*is_urgent*/) override { delays.push_back(delay); }
  void cancel_dial() override { ++cancel_count; }

  void request_dial(Side side, bool has_waiting_message) {
    EXPECT_FALSE(dialer.request_dial(side, has_waiting_message));
  }

  std::vector<Duration> delays;
  int cancel_count = 0;
  std::minstd_rand random{1};
  std::shared_ptr<DialSpread> spread = std::make_shared<DialSpread>();
  DialScheduler dialer{*this, random, spread};
};

TEST_F(DialSchedulerTest, UrgentRequestExpeditesADialOnce) {
  request_dial(Side::first, true);
  dialer.set_enabled(true);
  for (int count = 0; count < 2; ++count) request_dial(Side::second, false);
  for (int count = 0; count < 2; ++count) request_dial(Side::first, true);
  EXPECT_THAT(delays, ElementsAre(AllOf(Ge(100ms), Le(200ms)), 0s));
}

TEST_F(DialSchedulerTest, IdleDialsOfManyPeersFillTheWindowAndTheSidesDoNotOverlap) {
  spread->peer_count += 1000;
  std::array<int, 10> counts{};
  for (int index = 0; index < 1000; ++index) {
    ++counts.at((dialer.draw_idle_delay(Side::first) - 1ns) / 135ms);
    ASSERT_THAT(dialer.draw_idle_delay(Side::second), AllOf(Ge(1500ms), Le(2s)));
    ASSERT_THAT(dialer.draw_idle_delay(Side::last), AllOf(Ge(3750ms), Le(4250ms)));
  }
  EXPECT_THAT(counts, testing::Each(AllOf(Ge(60), Le(140))));
}

TEST_F(DialSchedulerTest, BackoffDoublesToOneSecondAndEndsWithANewAddress) {
  dialer.set_enabled(true);
  for (Duration max_delay = 10ms; delays.size() < 40; max_delay = std::min<Duration>(2 * max_delay, 1s)) {
    dialer.handle_dial_failure();
    request_dial(Side::first, false);
    request_dial(Side::first, true);
    ASSERT_THAT(delays.back(), AllOf(Ge(max_delay / 2), Le(max_delay)));
  }
  dialer.set_enabled(true);
  request_dial(Side::first, false);
  EXPECT_EQ(delays.back(), 0s);
  EXPECT_EQ(cancel_count, 1);
}

TEST_F(DialSchedulerTest, BackoffReachesFourSecondsOnlyIfManyPeersAwaitASuccessorThatCanDial) {
  dialer.set_enabled(true);
  const auto fail_dials = [&](bool has_peer_exited, bool can_peer_dial) {
    for (int count = 0; count < 12; ++count) {
      dialer.handle_dial_failure();
      if (has_peer_exited) dialer.handle_peer_exit(can_peer_dial);
      request_dial(Side::first, false);
    }
    return delays.back();
  };
  EXPECT_LE(fail_dials(true, true), 1s);
  spread->peer_count += 200;
  EXPECT_THAT(fail_dials(true, true), AllOf(Ge(1s), Le(2s)));
  request_dial(Side::first, true);
  EXPECT_LE(delays.back(), 1s);
  dialer.handle_dial_failure();
  dialer.handle_peer_exit(true);
  request_dial(Side::first, true);
  EXPECT_LE(delays.back(), 1s);
  EXPECT_LE(fail_dials(false, true), 1s);
  EXPECT_LE(fail_dials(true, false), 1s);
}

}  // namespace
}  // namespace seqlink::session
