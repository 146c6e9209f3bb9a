#include "messenger/transmit_queue.h"

#include "integration/loop/thread_list.h"
#include "messenger/flush_limiter.h"
#include "messenger/send_burst_detector.h"
#include "support/messenger/test_node.h"

namespace seqlink::test {
namespace {

using detail::TransmitQueue;

constexpr std::size_t kMaxWork = TransmitQueue::kMaxWorkPerThread;

// Each send on an I/O thread waits for the gate.
struct FakeLink final : detail::Transmitter {
  Outcome transmit_queued(bool is_io_thread) override {
    ++(is_io_thread ? io_thread_send_count : inline_send_count);
    if (is_io_thread) gate.wait_for_open();
    if (on_send) on_send();
    return {sent_bytes, is_io_thread && requeue_count-- > 0};
  }

  Gate gate;
  std::function<void()> on_send;
  std::size_t sent_bytes = 100;
  std::atomic<int> requeue_count = 0;
  std::atomic<std::size_t> inline_send_count = 0;
  std::atomic<std::size_t> io_thread_send_count = 0;
};

class TransmitQueueTest : public testing::Test {
 protected:
  void run_iteration(TransmitQueue& queue, std::size_t link_count) {
    for (std::size_t index = 0; index < link_count; ++index) queue.add_link(link);
    std::size_t iteration_work = 0;
    queue.flush_links(iteration_work);
  }

  const std::shared_ptr<FakeLink> link = std::make_shared<FakeLink>();
};

TEST_F(TransmitQueueTest, LoopThatKeepsUpStartsNoThread) {
  TransmitQueue queue(4);
  for (int iteration = 0; iteration < 100; ++iteration) run_iteration(queue, kMaxWork);
  EXPECT_EQ(link->inline_send_count, 100 * kMaxWork);
  EXPECT_THAT(list_thread_statuses("seqlink-io"), testing::IsEmpty());
}

TEST_F(TransmitQueueTest, LinkThatIsAddedDuringAFlushWaitsForTheNextOne) {
  TransmitQueue queue(0);
  link->on_send = [&] {
    if (link->inline_send_count < 100) queue.add_link(link);
  };
  for (int index = 0; index < 3; ++index) queue.add_link(link);
  std::size_t iteration_work = 0;
  queue.flush_links(iteration_work, queue.get_link_count());
  EXPECT_EQ(link->inline_send_count, 3);
  EXPECT_TRUE(queue.has_links());
  queue.flush_links(iteration_work);
  EXPECT_FALSE(queue.has_links());
}

TEST_F(TransmitQueueTest, BacklogGoesToThreadsThatExitWhenIdleAndRestart) {
  TransmitQueue queue(3);
  link->gate.open();
  for (std::size_t round = 1; round <= 2; ++round) {
    run_iteration(queue, 1000);
    ASSERT_TRUE(wait_until([&] { return link->io_thread_send_count == round * 1000; }));
    EXPECT_LE(list_thread_statuses("seqlink-io").size(), 3);
    ASSERT_TRUE(wait_until([] { return list_thread_statuses("seqlink-io").empty(); }));
  }
}

TEST_F(TransmitQueueTest, BytesCountAsWorkAndARequeuedLinkContinues) {
  TransmitQueue queue(1);
  link->gate.open();
  link->sent_bytes = kMaxWork * TransmitQueue::kBytesPerWork;
  link->requeue_count = 5;
  run_iteration(queue, 2);
  EXPECT_EQ(link->inline_send_count, 1);
  EXPECT_TRUE(wait_until([&] { return link->io_thread_send_count == 6; }));
}

TEST_F(TransmitQueueTest, IdleLoopSendsWhileAThreadIsDelayed) {
  TransmitQueue queue(1);
  run_iteration(queue, 100);
  ASSERT_TRUE(link->gate.wait_for_arrival());
  while (queue.has_links()) queue.transmit_next_link();
  EXPECT_EQ(link->inline_send_count, 99);
  link->gate.open();
}

TEST_F(TransmitQueueTest, LoopAddsAThreadBesideADelayedOne) {
  TransmitQueue queue(2);
  run_iteration(queue, 2 * kMaxWork);
  ASSERT_TRUE(link->gate.wait_for_arrival());
  run_iteration(queue, kMaxWork);
  EXPECT_TRUE(wait_until([&] { return link->io_thread_send_count == 2; }));
  link->gate.open();
}

TEST(FlushLimiterTest, FlushesPassThroughTheQueueInProportionToOtherWork) {
  using detail::FlushLimiter;
  FlushLimiter limiter;
  TimePoint now = Clock::now();
  const auto flush_after = [&](Duration work_time, std::size_t queued_count) {
    now += work_time;
    const std::size_t link_count = limiter.choose_link_count(queued_count, now, now);
    limiter.record_flush(now += std::chrono::seconds(1));  // The flush itself is no other work.
    return link_count;
  };
  EXPECT_EQ(flush_after(std::chrono::hours(1), 200), FlushLimiter::kMinLinkCount);  // Nor is idle time.
  EXPECT_TRUE(limiter.has_backlog());
  EXPECT_EQ(flush_after(FlushLimiter::kMaxCycleTime / 100, 200), FlushLimiter::kMinLinkCount);
  EXPECT_EQ(flush_after(FlushLimiter::kMaxCycleTime / 4, 200), 50);
  EXPECT_EQ(flush_after(std::chrono::hours(1), 200), 200);
  EXPECT_FALSE(limiter.has_backlog());
  EXPECT_EQ(flush_after({}, 3), 3);
}

TEST(SendBurstDetectorTest, CallersAreBehindAboveASustainedRateAndRecoverAfterAPause) {
  using namespace std::chrono_literals;
  detail::SendBurstDetector detector;
  TimePoint now = Clock::now();
  const auto count_queued_sends = [&](int send_count, Duration gap) {
    int queued_count = 0;
    while (send_count-- > 0) queued_count += detector.record_send(now += gap) ? 1 : 0;
    return queued_count;
  };
  EXPECT_EQ(count_queued_sends(1000, 100us), 0);
  EXPECT_GT(count_queued_sends(1000, 25us), 950);
  now += 1ms;
  EXPECT_EQ(count_queued_sends(10, 0us), 2);
}

TEST_F(TransmitQueueTest, CallerStartsAThreadOnlyForABacklogOrADelayedLoop) {
  TransmitQueue queue(1);
  link->gate.open();
  queue.add_link(link);
  queue.activate_thread_if_behind(false);
  EXPECT_THAT(list_thread_statuses("seqlink-io"), testing::IsEmpty());
  queue.activate_thread_if_behind(true);
  EXPECT_TRUE(wait_until([&] { return link->io_thread_send_count == 1; }));
  for (std::size_t index = 0; index <= kMaxWork; ++index) queue.add_link(link);
  queue.activate_thread_if_behind(false);
  EXPECT_TRUE(wait_until([&] { return link->io_thread_send_count == kMaxWork + 2; }));
}

TEST_F(TransmitQueueTest, LoopSendsEverythingIfThreadsAreDisabled) {
  TransmitQueue queue(0);
  run_iteration(queue, 1000);
  EXPECT_EQ(link->inline_send_count, 1000);
}

}  // namespace
}  // namespace seqlink::test
