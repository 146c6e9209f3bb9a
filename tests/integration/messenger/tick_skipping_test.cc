// The wakeups of a loop that skips its ticks, as the one between a daemon and its monitors does.
#include <sys/resource.h>

#include <future>

#include "integration/messenger/fixture.h"
#include "messenger/probe_access.h"

namespace seqlink::test {
namespace {

class TickSkippingTest : public MessengerTest {
 protected:
  TickSkippingTest() { detail::ProbeAccess::enable_tick_skipping(get_messenger()); }

  [[nodiscard]] Messenger& get_messenger() const { return *pair.first.operator->(); }
  [[nodiscard]] long count_loop_sleeps() const {
    const auto count = std::make_shared<std::promise<long>>();
    std::future<long> result = count->get_future();
    get_messenger().post_task([count] {
      rusage usage{};
      ::getrusage(RUSAGE_THREAD, &usage);
      count->set_value(usage.ru_nvcsw);
    });
    return result.get();
  }

  RelayedPair pair{make_config(0), make_config(1)};
  Session session = establish_session(pair.open_first_session());
};

TEST_F(TickSkippingTest, IdleLoopWakesLessOftenThanItsTicks) {
  const TimePoint start_time = Clock::now();
  const long first_count = count_loop_sleeps();
  std::this_thread::sleep_for(4s);
  const long sleep_count = count_loop_sleeps() - first_count;
  EXPECT_LT(sleep_count, (Clock::now() - start_time) / 250ms);
  EXPECT_EQ(get_connection_count(session), 1U);
}

TEST_F(TickSkippingTest, LazyAcksAndTheDetectionOfSilenceContinue) {
  const Session second_session = pair.open_second_session();
  send_messages(second_session, 0, 1);
  EXPECT_TRUE(wait_until([&] { return second_session.get_status().queued_messages == 0; }));
  pair.set_partitioned(true);
  send_messages(session, 1, 1);
  EXPECT_TRUE(wait_until([&] { return session.get_status().unanswered_probe_age > 0s; }));
}

TEST_F(TickSkippingTest, DeferrableTaskRunsAfterItsTimeWithoutOtherWork) {
  const TimePoint time = Clock::now() + 100ms;
  const auto run_time = std::make_shared<std::promise<TimePoint>>();
  std::future<TimePoint> result = run_time->get_future();
  detail::ProbeAccess::schedule_deferrable_task(get_messenger(), time,
                                                [run_time] { run_time->set_value(Clock::now()); });
  ASSERT_EQ(result.wait_for(kTestTimeout), std::future_status::ready);
  EXPECT_GE(result.get(), time);
}

}  // namespace
}  // namespace seqlink::test
