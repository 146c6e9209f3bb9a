// A pause of the process, as a jump of its clock. The linker redirects Clock::now and the timers here.
#include <sys/timerfd.h>

#include "integration/messenger/fixture.h"

namespace {

std::atomic<seqlink::Duration> clock_offset;

}  // namespace

seqlink::TimePoint read_real_clock() asm("__real__ZNSt6chrono3_V212steady_clock3nowEv");
seqlink::TimePoint read_offset_clock() asm("__wrap__ZNSt6chrono3_V212steady_clock3nowEv");
seqlink::TimePoint read_offset_clock() { return read_real_clock() + clock_offset.load(); }

int set_real_timer(int descriptor, int flags, const itimerspec* time,
                   itimerspec* previous_time) asm("__real_timerfd_settime");
int set_offset_timer(int descriptor, int flags, const itimerspec* time,
                     itimerspec* previous_time) asm("__wrap_timerfd_settime");
int set_offset_timer(int descriptor, int flags, const itimerspec* time, itimerspec* previous_time) {
  itimerspec real_time = *time;
  const time_t offset_s = clock_offset.load() / std::chrono::seconds(1);
  if ((flags & TFD_TIMER_ABSTIME) != 0 && real_time.it_value.tv_sec > offset_s)
    real_time.it_value.tv_sec -= offset_s;
  return set_real_timer(descriptor, flags, &real_time, previous_time);
}

namespace seqlink::test {
namespace {

class LocalPauseTest : public MessengerTest {
 protected:
  static constexpr Duration kPauseDuration = 60s;

  ~LocalPauseTest() override { clock_offset = Duration::zero(); }

  [[nodiscard]] MessengerConfig make_long_timeout_config(std::size_t index) const {
    MessengerConfig config = make_config(index);
    config.handshake_timeout = config.connection_timeout = config.session_timeout = 1h;
    return config;
  }

  static void pause_process() { clock_offset = kPauseDuration; }
};

TEST_F(LocalPauseTest, PauseDuringTheCertificateHandshakeIsNoHandshakeTime) {
  RelayedPair pair(make_long_timeout_config(1), make_long_timeout_config(2));
  pair.relay_to_second.set_stalled(Direction::to_dialer, true);
  const Session session = pair.open_first_session();
  send_messages(session, 0, 1);
  ASSERT_TRUE(wait_until([&] { return pair.relay_to_second.get_counters().forwarded_bytes > 0; }));
  pause_process();
  ASSERT_TRUE(wait_until([&] {
    return std::min(pair.first->get_metrics().last_pause_end, pair.second->get_metrics().last_pause_end) >
           TimePoint();
  }));
  pair.relay_to_second.set_stalled(Direction::to_dialer, false);
  expect_clean_delivery(pair.first, session, pair.second, 1);
  for (const TestNode* node : {&pair.first, &pair.second})
    EXPECT_LT((*node)->get_metrics().max_handshake_duration, kPauseDuration);
}

TEST_F(LocalPauseTest, AttemptThatEndsBeforeTheLoopNoticesThePauseDoesNotCountIt) {
  RelayedPair pair(make_long_timeout_config(1), make_long_timeout_config(2));
  const TcpSocket unused_socket = TcpSocket::bind_free_port();
  pair.second->update_peer("daemon.1", {.address = unused_socket.get_local_address()});
  const Session session = establish_session(pair.open_first_session());
  pair.relay_to_second.set_stalled(Direction::to_dialer, true);
  session.abort_connection();
  // The first flight establishes the connection, and the relay holds the answer.
  ASSERT_TRUE(wait_until([&] { return get_connection_count(pair.open_second_session()) == 2; }));
  const std::uint64_t failure_count = pair.first->get_metrics().failed_handshakes;
  pause_process();
  session.abort_connection();
  EXPECT_GT(pair.first->get_metrics().failed_handshakes, failure_count);
  EXPECT_LT(pair.first->get_metrics().max_handshake_duration, kPauseDuration);
}

}  // namespace
}  // namespace seqlink::test
