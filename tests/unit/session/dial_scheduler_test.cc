#include "session/dial_scheduler.h"

#include <gmock/gmock.h>

namespace seqlink::session {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::Ge;
using testing::Le;

class DialSchedulerTest : public testing::Test, public PeerHost {
 public:
  std::shared_ptr<SessionState> create_session() override { return nullptr; }
  void start_dial(Duration delay, bool /*is_urgent*/) override { delays.push_back(delay); }
  void cancel_dial() override { ++cancel_count; }
  void send_frames(ConnectionId /*connection*/, wire::Bytes /*frames*/) override {}
  void close_connection(ConnectionId /*connection*/) override {}
  void handle_connection_activated() override {}
  void schedule_wakeup() override {}
  void handle_superseded(Incarnation /*own*/, Incarnation /*reported*/) override {}

  std::vector<Duration> delays;
  int cancel_count = 0;
  std::minstd_rand random{1};
  DialScheduler dialer{*this, random};
};

TEST_F(DialSchedulerTest, UrgentRequestExpeditesADialOnce) {
  dialer.request_dial(0s, true);
  dialer.set_enabled(true);
  for (int count = 0; count < 2; ++count) dialer.request_dial(200ms, false);
  for (int count = 0; count < 2; ++count) dialer.request_dial(0s, true);
  EXPECT_THAT(delays, ElementsAre(AllOf(Ge(100ms), Le(200ms)), 0s));
}

TEST_F(DialSchedulerTest, BackoffDoublesToOneSecondAndEndsWithANewAddress) {
  dialer.set_enabled(true);
  for (Duration max_delay = 10ms; delays.size() < 40; max_delay = std::min<Duration>(2 * max_delay, 1s)) {
    dialer.handle_dial_failure();
    dialer.request_dial(0s, false);
    dialer.request_dial(0s, true);
    ASSERT_THAT(delays.back(), AllOf(Ge(max_delay / 2), Le(max_delay)));
  }
  dialer.set_enabled(true);
  dialer.request_dial(0s, false);
  EXPECT_EQ(delays.back(), 0s);
  EXPECT_EQ(cancel_count, 1);
}

}  // namespace
}  // namespace seqlink::session
