#include "session/replay_pacer.h"

#include <gtest/gtest.h>

#include "unit/session/fake_peer.h"

namespace seqlink::session {
namespace {

using Backlog = ReplayPacer::Backlog;

class ReplayPacerTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kPingIdentifier = 7;

  void write_batch(Backlog remaining) {
    pacer.update_backlog(Backlog::writable);
    pacer.handle_wakeup(kStartTime);
    ASSERT_TRUE(pacer.may_write());
    pacer.add_written_bytes(ReplayWindow::kMinBatchBytes);
    pacer.update_backlog(remaining);
    ASSERT_TRUE(pacer.needs_ping());
    pacer.handle_ping_written(kPingIdentifier);
  }
  bool try_start_batch(TimePoint now) {
    pacer.handle_tick(now);
    pacer.update_backlog(Backlog::writable);
    pacer.handle_wakeup(now);
    return pacer.may_write();
  }

  ReplayWindow window;
  FakePeer peer;
  ReplayPacer pacer{window, peer, 1ms, 250ms, 0, kStartTime};
};

TEST_F(ReplayPacerTest, BacklogWithoutCreditRequestsNoBatch) {
  pacer.update_backlog(Backlog::without_credit);
  EXPECT_EQ(peer.wakeup_count, 0);
  pacer.update_backlog(Backlog::writable);
  EXPECT_EQ(peer.wakeup_count, 1);
  EXPECT_FALSE(pacer.may_write());
}

TEST_F(ReplayPacerTest, OnlyThePongOfItsOwnPingFinishesABatch) {
  write_batch(Backlog::writable);
  pacer.handle_pong({kPingIdentifier - 1}, kStartTime + 1ms);
  EXPECT_FALSE(try_start_batch(kStartTime + 1ms));
  pacer.handle_pong({kPingIdentifier}, kStartTime + 2ms);
  EXPECT_TRUE(try_start_batch(kStartTime + 2ms));
}

TEST_F(ReplayPacerTest, LateBatchDelaysTheNextOne) {
  write_batch(Backlog::writable);
  pacer.handle_pong({.identifier = kPingIdentifier, .clock_ns = 1s / 1ns}, kStartTime + 1s);
  EXPECT_FALSE(try_start_batch(kStartTime + 2s));
  EXPECT_TRUE(try_start_batch(kStartTime + 3s));
}

TEST_F(ReplayPacerTest, PongThatIsLateInTheOtherDirectionCausesNoBackoff) {
  write_batch(Backlog::writable);
  pacer.handle_pong({.identifier = kPingIdentifier, .clock_ns = 1ms / 1ns}, kStartTime + 1s);
  EXPECT_TRUE(try_start_batch(kStartTime + 1s));
}

TEST_F(ReplayPacerTest, NewMessagesDoNotWaitForThePongOfTheLastBatch) {
  write_batch(Backlog::empty);
  EXPECT_TRUE(pacer.may_write());
  EXPECT_FALSE(pacer.is_finished());
  pacer.handle_pong({kPingIdentifier}, kStartTime + 1ms);
  EXPECT_TRUE(pacer.is_finished());
}

}  // namespace
}  // namespace seqlink::session
