// Groups with fixed targets: their outcome, their errors, and the report of each call.
#include "integration/call_group/fixture.h"
#include "seqlink/application_loop.h"

namespace seqlink::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;
using testing::UnorderedElementsAre;

TEST_F(CallGroupTest, WaitsForAllTargetsByDefault) {
  start_nodes(3);
  replicas[1].is_holding = true;
  start_group(3, {.timeout = Duration::max()});
  ASSERT_TRUE(sessions[0].flush(kTestTimeout) && sessions[2].flush(kTestTimeout));
  EXPECT_EQ(outcomes.get_count(), 0U);
  replicas[1].answer_calls(1);
  EXPECT_THAT(outcomes.take_values(1), ElementsAre("won [0 1 2]"));
  EXPECT_EQ((*caller)->get_metrics().call_groups_started, 1U);
  EXPECT_EQ((*caller)->get_metrics().group_calls_started, 3U);
}

TEST_F(CallGroupTest, CallbackGetsEachReplyWithItsSession) {
  start_nodes(2);
  const std::array targets{make_target(1, 11), make_target(0, 10)};
  ASSERT_TRUE(call_group(targets, {.timeout = 1h}, [&](CallGroupResult& result) {
    for (const CallGroupReply& reply : result.replies) {
      outcomes.append_value(fmt::format("{} {} {}", reply.call_index, reply.session.get_peer_name(),
                                        get_message_index(reply.message)));
    }
  }));
  EXPECT_THAT(outcomes.take_values(2), UnorderedElementsAre("0 daemon.3 11", "1 daemon.2 10"));
}

TEST_F(CallGroupTest, QuorumCompletesWithoutItsSlowestCallAndReportsItLater) {
  start_nodes(3);
  replicas[0].is_holding = true;
  start_group(3, make_options(2));
  EXPECT_THAT(outcomes.take_values(1), ElementsAre("won [1 2]"));
  EXPECT_EQ(other_results.get_count(), 0U);
  replicas[0].answer_calls(1);
  EXPECT_THAT(other_results.take_values(1), ElementsAre("0 reply"));
}

TEST_F(CallGroupTest, FailsAsSoonAsTooFewCallsRemain) {
  start_nodes(3);
  for (Replica& replica : replicas) replica.is_holding = true;
  start_group(3, make_options(2));
  EXPECT_TRUE(replicas[0].held_calls.take_values(1).at(0).reject(ErrorCode::not_found));
  EXPECT_THAT(other_results.take_values(1), ElementsAre("0 not_found"));
  EXPECT_EQ(outcomes.get_count(), 0U);
  EXPECT_TRUE(replicas[1].held_calls.take_values(1).at(0).reject(ErrorCode::permission_denied));
  EXPECT_THAT(outcomes.take_values(1), ElementsAre("permission_denied []"));
  replicas[2].answer_calls(1);
  EXPECT_THAT(other_results.take_values(2), ElementsAre("1 permission_denied", "2 reply"));
}

TEST_F(CallGroupTest, RefusedReplyCountsAsAFailure) {
  start_nodes(1);
  CallGroupOptions options = make_options();
  options.accept_reply = [](std::size_t, const Delivery&) { return false; };
  start_group(1, options);
  EXPECT_THAT(outcomes.take_values(1), ElementsAre("corrupt_data []"));
  EXPECT_THAT(other_results.take_values(1), ElementsAre("0 reply"));
}

TEST_F(CallGroupTest, TimeoutEndsTheGroupAndEachCall) {
  start_nodes(2);
  for (Replica& replica : replicas) replica.is_holding = true;
  CallGroupOptions options = make_options();
  options.timeout = 20ms;
  start_group(2, options);
  EXPECT_THAT(outcomes.take_values(1), ElementsAre("timed_out []"));
  // On a slow machine, the timeout can precede a call's write.
  EXPECT_THAT(other_results.take_values(2),
              UnorderedElementsAre(StartsWith("0 timed_out"), StartsWith("1 timed_out")));
}

TEST_F(CallGroupTest, CancelEndsAPendingGroupWithoutASpare) {
  start_nodes(3);
  for (Replica& replica : replicas) replica.is_holding = true;
  const CallGroupHandle group = start_group(2, make_spare_options(/*hedges_late_calls=*/false));
  ASSERT_TRUE(wait_until(
      [&] { return replicas[0].held_calls.get_count() == 1 && replicas[1].held_calls.get_count() == 1; }));
  EXPECT_TRUE(group.cancel());
  EXPECT_FALSE(group.cancel());
  EXPECT_THAT(outcomes.take_values(1), ElementsAre("cancelled []"));
  EXPECT_THAT(other_results.take_values(2), UnorderedElementsAre("0 cancelled", "1 cancelled"));
  EXPECT_EQ(spare_causes.get_count(), 0U);
  EXPECT_FALSE(CallGroupHandle().cancel());
}

TEST_F(CallGroupTest, CancelEndsTheCallsThatOutlastTheGroup) {
  start_nodes(2);
  replicas[1].is_holding = true;
  const CallGroupHandle group = start_group(2, make_options(1));
  EXPECT_THAT(outcomes.take_values(1), ElementsAre("won [0]"));
  ASSERT_TRUE(wait_until([&] { return replicas[1].held_calls.get_count() == 1; }));
  EXPECT_FALSE(group.cancel());
  EXPECT_THAT(other_results.take_values(1), ElementsAre("1 cancelled"));
}

TEST_F(CallGroupTest, EndedGroupReleasesItsCallbackBeforeItsLastCall) {
  start_nodes(2);
  replicas[1].is_holding = true;
  const auto capture = std::make_shared<int>();
  CallGroupOptions options = make_options(1);
  options.choose_spare = [capture](const SpareRequest&) { return std::nullopt; };
  ASSERT_TRUE(call_group(make_targets(2), std::move(options), [capture](CallGroupResult&) {}));
  EXPECT_TRUE(wait_until([&] { return capture.use_count() == 1; }));
  EXPECT_EQ(other_results.get_count(), 0U);
}

TEST_F(CallGroupTest, CallToAResetSessionIsReportedAsNeverSent) {
  start_nodes(2);
  sessions[0].close();
  std::ignore = caller->wait_for_reset();
  replicas[1].is_holding = true;
  start_group(2, make_options(1));
  EXPECT_THAT(other_results.take_values(1), ElementsAre("0 session_reset never_sent"));
  replicas[1].answer_calls(1);
  EXPECT_THAT(outcomes.take_values(1), ElementsAre("won [1]"));
}

TEST_F(CallGroupTest, ShutdownReportsEachCallAndRefusesNewGroups) {
  start_nodes(3);
  for (Replica& replica : replicas) replica.is_holding = true;
  const CallGroupHandle group = start_group(2, make_spare_options(/*hedges_late_calls=*/false));
  (*caller)->shutdown();
  EXPECT_EQ(outcomes.get_count(), 1U);
  EXPECT_EQ(other_results.get_count(), 2U);
  EXPECT_EQ(spare_causes.get_count(), 0U);
  caller.reset();
  EXPECT_FALSE(group.cancel());
  EXPECT_EQ(get_error_code(call_group(make_targets(2), make_options(), make_callback())),
            ErrorCode::shutting_down);
}

TEST_F(CallGroupTest, InvalidArgumentsSendNothing) {
  start_nodes(2);
  const auto expect_error = [&](const std::vector<CallTarget>& targets, CallGroupOptions options,
                                std::string_view text, ErrorCode code = ErrorCode::invalid_argument) {
    const Result<CallGroupHandle> group = call_group(targets, std::move(options), make_callback());
    ASSERT_EQ(get_error_code(group), code) << text;
    EXPECT_THAT(group.error().message, HasSubstr(text));
  };
  const CallTarget valid = make_target(0);
  expect_error({}, make_options(), "targets is empty");
  expect_error({valid}, make_options(2), "required_count 2 exceeds the 1 targets");
  expect_error({valid}, {}, "timeout 0 ns is not positive");
  expect_error(make_targets(2), {.required_count = 1, .timeout = 1h}, "on_other_result is required");
  expect_error({valid}, {.timeout = 1h, .choose_spare = [](const SpareRequest&) { return std::nullopt; }},
               "on_other_result is required");
  expect_error({valid, make_target(1), valid}, make_options(), "targets 0 and 2 are both daemon.2");
  expect_error({valid, {}}, make_options(), "target 1: session is empty");
  expect_error({valid, {replicas[0].node.open_session("daemon.3"), {}}}, make_options(), "another messenger");
  expect_error({valid, {sessions[1], {.channel = kChannelCount - 1}}}, make_options(), "no higher channel");
  expect_error({valid, make_target(1, 0, (*caller)->get_max_message_bytes(kRequestChannel) + 1)},
               make_options(), "exceed the limits", ErrorCode::message_too_large);
  EXPECT_EQ(get_error_code(call_group(make_targets(1), make_options(), nullptr)),
            ErrorCode::invalid_argument);
  EXPECT_EQ(
      get_error_code(call_group(DeferredConfirmation(), make_targets(1), make_options(), make_callback())),
      ErrorCode::invalid_argument);

  replicas[0].is_holding = true;
  const auto accepted_count = (*caller)->get_metrics().messages_accepted;
  EXPECT_EQ(accepted_count, 2U) << "one for each established session";
  start_group(1, make_options());
  const DeferredConfirmation source = replicas[0].held_calls.take_values(1).at(0);
  const Result<CallGroupHandle> forward =
      call_group(source, make_targets(2), make_options(), make_callback());
  ASSERT_FALSE(forward);
  EXPECT_THAT(forward.error().message, HasSubstr("channel 1 is not above the source's 1"));
  EXPECT_EQ((*caller)->get_metrics().messages_accepted, accepted_count + 1);
  EXPECT_EQ(outcomes.get_count() + other_results.get_count(), 0U);
}

TEST_F(CallGroupTest, HedgesInAnApplicationLoop) {
  MessengerConfig config = make_config(1);
  config.application_loops = true;
  caller.emplace(config);
  for (std::size_t index = 0; index < 3; ++index)
    sessions.push_back(caller->connect_to(replicas.emplace_back(make_config(index + 2)).node));
  replicas[0].is_holding = true;
  const auto loop = unwrap_result(ApplicationLoop::attach_thread(*caller->operator->()));
  std::optional<std::size_t> hedge_count;
  ASSERT_TRUE(call_group(make_targets(2), make_spare_options(/*hedges_late_calls=*/true),
                         [&, thread = std::this_thread::get_id()](CallGroupResult& result) {
                           EXPECT_EQ(std::this_thread::get_id(), thread);
                           EXPECT_TRUE(result);
                           hedge_count = result.hedge_count;
                         }));
  EXPECT_TRUE(wait_until([&] { return loop->process_events() && hedge_count; }));
  EXPECT_EQ(hedge_count, 1U);
}

}  // namespace
}  // namespace seqlink::test
