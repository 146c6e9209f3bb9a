#include "unit/check/history_fixture.h"

namespace seqlink::check {
namespace {

// Daemon 0 has sent five messages to daemon 1.
class StreamCheckTest : public HistoryFixture {
 protected:
  void reset_handle(const ResetNotice& notice, bool is_final_close) {
    recorders[0]->record_reset(handle, notice, is_final_close);
    // The session comes back, so that only the stream checks can fail.
    recorders[0]->record_connection_change(1, {ConnectionState::connected, Clock::now(), Clock::now(), 1});
  }
  void close_with_all_confirmed() { reset_handle(make_notice(messages, 5), true); }

  HandleState* handle = recorders[0]->open_handle(1);
  std::vector<Message> messages = send_messages(0, handle, 5);
};

TEST_F(StreamCheckTest, AcceptsCompleteDelivery) {
  deliver_counters(messages, {1, 2, 3, 4, 5});
  close_with_all_confirmed();
  const Report report = finish_and_report();
  EXPECT_EQ(get_exit_status(report), 0);
  EXPECT_EQ(report["checked_messages"], 5);
}

TEST_F(StreamCheckTest, AcceptsInterleavedChannels) {
  const auto other_messages = send_messages(0, handle, 2, 3);
  deliver_counters(other_messages, {1});
  deliver_counters(messages, {1, 2, 3});
  deliver_counters(other_messages, {2});
  deliver_counters(messages, {4, 5});
  expect_violations({});
}

TEST_F(StreamCheckTest, AcceptsUndeliveredMessagesThatANoticeReturns) {
  deliver_counters(messages, {1, 2, 3});
  reset_handle(make_notice(messages, 2), false);
  expect_violations({});
}

TEST_F(StreamCheckTest, AcceptsUnconfirmedMessagesOfAKilledSender) {
  deliver_counters(messages, {1, 2});
  kill_daemon(0);
  expect_violations({});
}

TEST_F(StreamCheckTest, AcceptsSenderKilledBetweenSendAndItsRecord) {
  deliver_counters(messages, {1, 2, 3, 4, 5});
  deliver_message(stamp_message(0, handle, "last"));
  kill_daemon(0);
  expect_violations({});
}

TEST_F(StreamCheckTest, AcceptsUnconfirmedMessagesAtFinalCloseIfThePeerIsDead) {
  deliver_counters(messages, {1, 2});
  kill_daemon(1);
  reset_handle(make_notice(messages, 2), true);
  expect_violations({});
}

TEST_F(StreamCheckTest, AcceptsGapsAndANoticeAroundWithdrawnCalls) {
  for (const std::uint64_t counter : {2, 4}) recorders[0]->record_withdrawal(handle, 0, counter);
  deliver_counters(messages, {1, 3});
  reset_handle(make_notice({messages[0], messages[2], messages[4]}, 1), false);
  expect_violations({});
}

TEST_F(StreamCheckTest, DetectsGapBesideAWithdrawnCall) {
  recorders[0]->record_withdrawal(handle, 0, 2);
  deliver_counters(messages, {1, 4, 5});
  reset_handle(make_notice({}, 4), true);
  expect_violations({{"lost", 1}, {"replica_diverged", 1}});
}

TEST_F(StreamCheckTest, DetectsDeliveryOfAWithdrawnCall) {
  recorders[0]->record_withdrawal(handle, 0, 2);
  deliver_counters(messages, {1, 2, 3, 4, 5});
  reset_handle(make_notice({}, 4), true);
  expect_violations({{"duplicated", 1}});
}

TEST_F(StreamCheckTest, DetectsGap) {
  deliver_counters(messages, {1, 2, 5});
  close_with_all_confirmed();
  expect_violations({{"lost", 2}, {"replica_diverged", 1}});
}

TEST_F(StreamCheckTest, DetectsGapEvenIfTheNoticeReturnsTheMessage) {
  deliver_counters(messages, {2, 3});
  reset_handle(make_notice(messages, 0), false);
  expect_violations({{"lost", 1}, {"replica_diverged", 1}});
}

TEST_F(StreamCheckTest, DetectsConfirmationWithoutDelivery) {
  deliver_counters(messages, {1, 2, 3, 4});
  close_with_all_confirmed();
  expect_violations({{"lost", 1}, {"replica_diverged", 1}});
}

TEST_F(StreamCheckTest, DetectsConfirmationWithoutDeliveryAfterBothSidesWereKilled) {
  deliver_counters(messages, {1});
  recorders[0]->record_confirmed(handle, {3}, get_time(0));
  kill_daemon(0);
  kill_daemon(1);
  expect_violations({{"lost", 2}, {"replica_diverged", 1}});
}

TEST_F(StreamCheckTest, DetectsMessageMissingFromTheNotice) {
  deliver_counters(messages, {1, 2});
  ResetNotice notice = make_notice(messages, 2);
  notice.channels[0].unconfirmed.pop_back();
  reset_handle(notice, false);
  expect_violations({{"lost", 1}});
}

TEST_F(StreamCheckTest, DetectsMessageAcceptedAfterTheReset) {
  reset_handle(make_notice(messages, 0), false);
  send_messages(0, handle, 1, 2);
  expect_violations({{"lost", 1}});
}

TEST_F(StreamCheckTest, DetectsUndeliveredMessagesWithoutANotice) {
  deliver_counters(messages, {1, 2});
  expect_violations({{"lost", 3}});
}

TEST_F(StreamCheckTest, DetectsUnconfirmedMessagesAtFinalCloseWithALivePeer) {
  deliver_counters(messages, {1, 2, 3, 4});
  reset_handle(make_notice(messages, 3), true);
  expect_violations({{"undrained", 2}});
}

TEST_F(StreamCheckTest, DetectsMessageMissingFromTheNoticeOfTheFinalClose) {
  deliver_counters(messages, {1, 2});
  ResetNotice notice = make_notice(messages, 2);
  notice.channels[0].unconfirmed.pop_back();
  reset_handle(notice, true);
  expect_violations({{"lost", 1}, {"undrained", 2}});
}

TEST_F(StreamCheckTest, DetectsReplayedMessages) {
  deliver_counters(messages, {1, 2, 3, 2, 3, 4, 5});
  close_with_all_confirmed();
  expect_violations({{"duplicated", 2}, {"replica_diverged", 1}});
}

TEST_F(StreamCheckTest, DetectsDuplicateAcrossAReceiverRestart) {
  deliver_counters(messages, {1, 2});
  kill_daemon(1);
  start_daemon(1);
  deliver_counters(messages, {1, 2, 3, 4, 5});
  expect_violations({{"duplicated", 2}, {"replica_diverged", 1}});
}

TEST_F(StreamCheckTest, DetectsDeliveryOfANeverSentMessage) {
  deliver_counters(messages, {1, 2, 3});
  reset_handle(make_notice(messages, 2, DeliveryState::never_sent), false);
  expect_violations({{"duplicated", 1}});
}

TEST_F(StreamCheckTest, DetectsReordering) {
  deliver_counters(messages, {1, 3, 2, 4, 5});
  close_with_all_confirmed();
  expect_violations({{"reordered", 1}, {"replica_diverged", 1}});
}

TEST_F(StreamCheckTest, DetectsDamagedPayload) {
  deliver_counters(messages, {1, 2, 3, 4});
  messages[4].payload = Payload::copy_from("xxxy");
  EXPECT_FALSE(deliver_message(messages[4]));
  expect_violations({{"corrupted", 1}, {"replica_diverged", 1}});
}

TEST_F(StreamCheckTest, DetectsEveryFlippedHeaderBit) {
  deliver_counters(messages, {1, 2, 3, 4, 5});
  constexpr std::size_t kBitCount = 8 * sizeof(Stamp);
  for (std::size_t bit = 0; bit < kBitCount; ++bit) {
    auto bytes = std::bit_cast<std::array<std::byte, sizeof(Stamp)>>(get_stamp(messages[0]));
    bytes[bit / 8] ^= std::byte{1} << bit % 8;
    EXPECT_FALSE(deliver_message({.header = MessageHeader(bytes)}));
  }
  expect_violations({{"corrupted", kBitCount}});
}

TEST_F(StreamCheckTest, DetectsWrongSenderReceiverOrChannel) {
  deliver_counters(messages, {1, 2, 3, 4, 5});
  EXPECT_FALSE(deliver_message(messages[0], 7, 1));
  EXPECT_FALSE(deliver_message(messages[0], 0, 0));
  messages[0].channel = 1;
  EXPECT_FALSE(deliver_message(messages[0]));
  expect_violations({{"corrupted", 3}});
}

TEST_F(StreamCheckTest, DetectsDamagedMessageInTheNotice) {
  messages[3].payload = Payload::copy_from("other");
  reset_handle(make_notice(messages, 0), false);
  expect_violations({{"corrupted", 1}});
}

TEST_F(StreamCheckTest, DetectsDeliveryOfARefusedMessage) {
  deliver_counters(messages, {1, 2, 3, 4, 5});
  deliver_message(stamp_message(0, handle, "refused"));
  expect_violations({{"corrupted", 1}, {"replica_diverged", 1}});
}

TEST_F(StreamCheckTest, HashChainDetectsARefusedMessageDeliveredInsteadOfTheAcceptedOne) {
  deliver_counters(messages, {1, 2, 3, 4, 5});
  deliver_message(stamp_message(0, handle, "refused"));
  send_messages(0, handle, 1);
  expect_violations({{"replica_diverged", 1}});
}

TEST_F(StreamCheckTest, HashChainDetectsDivergenceAfterTheSenderWasKilled) {
  deliver_counters(messages, {1, 2, 3, 4, 5});
  deliver_message(stamp_message(0, handle, "refused"));
  deliver_counters(send_messages(0, handle, 3), {2});
  kill_daemon(0);
  expect_violations({{"replica_diverged", 1}});
}

class StaleIncarnationTest : public StreamCheckTest {
 protected:
  StaleIncarnationTest() {
    kill_daemon(0);
    start_daemon(0);
    deliver_counters(send_messages(0, recorders[0]->open_handle(1), 1, 1), {1});
  }
};

TEST_F(StaleIncarnationTest, DetectsOldProcessAfterNewOneOnAnotherChannel) {
  deliver_counters(messages, {1, 2});
  expect_violations({{"stale_incarnation", 2}});
}

TEST_F(StaleIncarnationTest, DetectsOldProcessAfterAReceiverRestart) {
  kill_daemon(1);
  start_daemon(1);
  deliver_counters(messages, {1});
  expect_violations({{"stale_incarnation", 1}});
}

TEST_F(StreamCheckTest, DetectsOldHandleAfterNewOne) {
  deliver_counters(messages, {1});
  reset_handle(make_notice(messages, 1), false);
  deliver_counters(send_messages(0, recorders[0]->open_handle(1), 1, 2), {1});
  deliver_counters(messages, {2});
  expect_violations({{"stale_incarnation", 1}, {"replica_diverged", 1}});
}

// Daemon 1 makes three calls. Daemon 0 answers them with its counters 2, 3 and 5, and all five are confirmed.
class AbandonedCallTest : public HistoryFixture {
 protected:
  AbandonedCallTest() {
    const std::vector<Message> calls = send_messages(1, caller, 3);
    for (const auto& [call_index, reply_index] : {std::pair(0, 1), {1, 2}, {2, 4}}) {
      deliver_message(calls[call_index], 1, 0);
      recorders[0]->record_reply(callee, get_stamp(calls[call_index]), get_stamp(replies[reply_index]));
    }
    recorders[0]->record_confirmed(callee, {5}, get_time(1));
  }

  HandleState* caller = recorders[1]->open_handle(0);
  HandleState* callee = recorders[0]->open_handle(1);
  std::vector<Message> replies = send_messages(0, callee, 5);
};

TEST_F(AbandonedCallTest, AcceptsThatItsReplyIsDropped) {
  for (const std::uint64_t counter : {2, 3}) recorders[1]->record_abandonment(caller, 0, counter);
  deliver_counters(replies, {1, 2, 4});
  finish_run();
  ASSERT_TRUE(pack_history(directory));
  expect_violations({});
}

TEST_F(AbandonedCallTest, DetectsTheLossOfAnyOtherMessage) {
  recorders[1]->record_abandonment(caller, 0, 2);
  deliver_counters(replies, {1, 5});
  expect_violations({{"lost", 2}, {"replica_diverged", 1}});
}

TEST_F(AbandonedCallTest, DetectsThatAnotherReplyWasDroppedInstead) {
  recorders[1]->record_abandonment(caller, 0, 2);
  deliver_counters(replies, {1, 3, 4, 5});
  expect_violations({{"lost", 1}, {"duplicated", 1}, {"replica_diverged", 1}});
}

}  // namespace
}  // namespace seqlink::check
