#include "unit/check/history_fixture.h"

namespace seqlink::check {
namespace {

// Daemon 0 writes to daemons 1 and 2, and needs both.
class CallGroupCheckTest : public HistoryFixture {
 protected:
  struct Exchange {
    RecordedCall call;
    Message request;
    Message reply;

    [[nodiscard]] CountedReply get_counted_reply() const { return {call, reply.header.get_bytes()}; }
  };

  CallGroupCheckTest() {
    manifest.daemon_count = 3;
    manifest.required_replica_counts = {2};
    start_daemon(2);
    for (const std::uint32_t replica : {1, 2}) {
      call_handles[replica] = recorders[0]->open_handle(replica);
      reply_handles[replica] = recorders[replica]->open_handle(0);
    }
  }

  Exchange start_call(std::uint32_t replica, std::uint8_t request_id) {
    ApplicationData data{};
    data[kRequestIdOffset] = std::byte{request_id};
    const RecordedCall call{
        call_handles[replica],
        recorders[0]->make_stamp(call_handles[replica], 0, compute_payload_checksum({}), data)};
    recorders[0]->record_call_start(call);
    return {call, {{}, MessageHeader::copy_from(call.stamp), 0}, {}};
  }

  Exchange run_call(std::uint32_t replica, std::uint8_t request_id, bool is_request_delivered = true) {
    Exchange exchange = start_call(replica, request_id);
    if (is_request_delivered) deliver_message(exchange.request, 0, replica);
    const Stamp stamp = recorders[replica]->make_stamp(
        reply_handles[replica], 1, compute_payload_checksum({}), exchange.call.stamp.application_data);
    recorders[replica]->record_accepted(reply_handles[replica], stamp);
    exchange.reply = {{}, MessageHeader::copy_from(stamp), 1};
    deliver_message(exchange.reply, replica, 0);
    return exchange;
  }

  void finish_group(const std::vector<CountedReply>& replies,
                    FinishedCallGroup group = {.has_succeeded = true}) {
    group.replies = replies;
    recorders[0]->record_call_group(group);
  }

  std::map<std::uint32_t, HandleState*> call_handles;
  std::map<std::uint32_t, HandleState*> reply_handles;
};

TEST_F(CallGroupCheckTest, WritesThatCompleteOutOfOrderPassAlsoAfterPacking) {
  const std::vector<Exchange> calls{run_call(1, 1), run_call(2, 1), run_call(1, 2), run_call(2, 2)};
  finish_group({calls[3].get_counted_reply(), calls[2].get_counted_reply()});
  finish_group({calls[0].get_counted_reply(), calls[1].get_counted_reply()});
  const Report report = finish_and_report();
  EXPECT_EQ(get_exit_status(report), 0) << report["violation_details"];
  EXPECT_EQ(report["checked_writes"], 2);
  ASSERT_TRUE(pack_history(directory));
  EXPECT_EQ(build_report({directory}).value(), report);
}

TEST_F(CallGroupCheckTest, WriteWithTooFewRepliesIsAViolationAlsoInTheWarmUp) {
  finish_group({run_call(1, 1).get_counted_reply()},
               {.scheduled_time = to_duration(-1), .has_succeeded = true});
  expect_violations({{"missing_replica", 1}});
}

TEST_F(CallGroupCheckTest, FailedGroupAndCallToAPrimaryNeedNoTwoReplies) {
  finish_group({run_call(1, 1).get_counted_reply()}, {.has_succeeded = false});
  finish_group({run_call(1, 2).get_counted_reply()}, {.is_to_primary = true, .has_succeeded = true});
  expect_violations({});
}

TEST_F(CallGroupCheckTest, TwoRepliesOfOneReplicaCountOnce) {
  const std::vector<Exchange> calls{run_call(1, 1), run_call(1, 1)};
  finish_group({calls[0].get_counted_reply(), calls[1].get_counted_reply()});
  expect_violations({{"missing_replica", 1}});
}

TEST_F(CallGroupCheckTest, ReplyThatIsAttributedToAnotherReplicaDoesNotCount) {
  const std::vector<Exchange> calls{run_call(1, 1), run_call(2, 1)};
  finish_group({calls[0].get_counted_reply(), {calls[1].call, calls[0].reply.header.get_bytes()}});
  expect_violations({{"missing_replica", 1}});
}

TEST_F(CallGroupCheckTest, ReplyToAnotherWriteDoesNotCount) {
  const std::vector<Exchange> calls{run_call(1, 1), run_call(2, 1), run_call(2, 2)};
  finish_group({calls[0].get_counted_reply(), {calls[1].call, calls[2].reply.header.get_bytes()}});
  recorders[0]->record_other_result(calls[2].call);
  expect_violations({{"missing_replica", 1}});
}

TEST_F(CallGroupCheckTest, ReplicaWhoseHistoryLacksTheRequestDoesNotCount) {
  const std::vector<Exchange> calls{run_call(1, 1), run_call(2, 1, /*is_request_delivered=*/false)};
  finish_group({calls[0].get_counted_reply(), calls[1].get_counted_reply()});
  expect_violations({{"missing_replica", 1}, {"lost", 1}});
}

TEST_F(CallGroupCheckTest, CallWithoutAResultIsAViolation) {
  run_call(1, 1);
  expect_violations({{"call_result", 1}});
}

TEST_F(CallGroupCheckTest, KilledSenderMayHaveCallsWithoutAResult) {
  run_call(1, 1);
  kill_daemon(0);
  expect_violations({});
}

TEST_F(CallGroupCheckTest, CountedReplyThatIsReportedAgainIsAViolation) {
  const std::vector<Exchange> calls{run_call(1, 1), run_call(2, 1)};
  finish_group({calls[0].get_counted_reply(), calls[1].get_counted_reply()});
  recorders[0]->record_other_result(calls[1].call);
  expect_violations({{"call_result", 1}});
}

TEST_F(CallGroupCheckTest, RepeatedResultsDoNotHideMissingOnes) {
  const std::vector<Exchange> calls{run_call(1, 1), run_call(1, 2), run_call(1, 3)};
  for (int count = 0; count < 3; ++count) recorders[0]->record_other_result(calls[1].call);
  expect_violations({{"call_result", 1}});
}

TEST_F(CallGroupCheckTest, NoticeMayOmitOnlyACallThatWasReportedAsNeverSent) {
  const std::vector<Exchange> calls{start_call(1, 1), start_call(1, 2), start_call(1, 3), start_call(1, 4)};
  recorders[0]->record_other_result(calls[0].call, /*is_ended_unsent=*/true);
  recorders[0]->record_other_result(calls[1].call);
  recorders[0]->record_other_result(calls[2].call, /*is_ended_unsent=*/true);
  recorders[0]->record_reset(call_handles[1], make_notice({calls[0].request}, 0, DeliveryState::never_sent),
                             false);
  recorders[0]->record_other_result(calls[3].call, /*is_ended_unsent=*/true);
  const Report report = finish_and_report();
  EXPECT_EQ(report["violations"]["lost"], 1);
  EXPECT_EQ(report["violations"]["call_result"], 0);
}

TEST_F(CallGroupCheckTest, NoticeMayOmitOnlyACallThatWasDelivered) {
  const std::vector<Exchange> calls{run_call(1, 1), run_call(1, 2), start_call(1, 3)};
  recorders[0]->record_reset(call_handles[1], make_notice({calls[0].request}, 0), false);
  EXPECT_EQ(finish_and_report()["violations"]["lost"], 1);
}

TEST_F(CallGroupCheckTest, ReportsTheShareOfHedgesWithAndWithoutFaults) {
  add_fault("pause", 5, 1, {1});
  finish_group({}, {.scheduled_time = to_duration(-0.5), .target_count = 7, .hedge_count = 7});
  finish_group({}, {.scheduled_time = to_duration(1), .target_count = 100, .hedge_count = 1});
  finish_group(
      {}, {.scheduled_time = to_duration(5), .target_count = 100, .hedge_count = 9, .failover_count = 4});
  const Report report = finish_and_report();
  EXPECT_EQ(report["hedged_percent"], 5);
  EXPECT_EQ(report["traffic"]["writes"]["quiet_hedged_percent"], 1);
  EXPECT_EQ(report["traffic"]["writes"]["failed_over_percent"], 2);
  EXPECT_THAT(format_report_table(report), testing::ContainsRegex("hedged calls \\(%\\) +5\n"));
}

}  // namespace
}  // namespace seqlink::check
