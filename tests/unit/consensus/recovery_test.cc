// The restart rules of docs/internals/consensus.md, from the side of the monitor that recovers or provides.
#include "unit/consensus/replica_fixture.h"

namespace seqlink::consensus {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class RecoveryTest : public ReplicaFixture {
 protected:
  void answer_probe_as_restarted(Peers senders, bool is_initialized = true) {
    answer_probe_with(senders, {.is_initialized = is_initialized});
  }

  // Monitor 2 has the highest position, and monitor 3 the highest term.
  void start_copy(Position target) {
    start_replica();
    answer_probe({1, 4});
    answer_probe({2}, target.term, target);
    answer_probe({3}, {7});
    answer_confirm({1, 2, 3, 4});
    ASSERT_EQ(get_status().copy_provider, 2);
  }

  void answer_copy(const std::vector<std::uint64_t>& terms, std::uint64_t commit_index,
                   std::uint64_t term = 3) {
    const Position previous = get_last_sent(2, MessageType::copy).position;
    answer_request({2}, {.type = MessageType::copy_reply,
                         .is_accepted = true,
                         .term = {term},
                         .position = previous,
                         .index = {commit_index},
                         .entries = make_entries(previous.index.value, terms)});
  }

  [[nodiscard]] bool has_started_round() const {
    return std::ranges::any_of(list_sent(1, MessageType::confirm),
                               [](const PeerMessage& message) { return message.round != 0; });
  }
};

TEST_F(RecoveryTest, Rule1DropsRepliesToAnEarlierRun) {
  start_replica();
  const RunId old_run_id = get_last_sent(1, MessageType::probe).run_id;
  start_replica();
  for (const MonitorId peer : {1, 2, 3, 4}) {
    receive_message(
        peer, {.type = MessageType::probe_reply,
               .is_initialized = true,
               .echoed_run_id = old_run_id,
               .lists = std::make_shared<MemberLists>(MemberLists{make_membership(5), make_membership(5)})});
  }
  EXPECT_EQ(disk.metadata.generation, Generation{});
  answer_probe({1, 2, 3, 4});
  EXPECT_TRUE(has_started_round());
}

TEST_F(RecoveryTest, Rule2CountsAProbeReplyOnlyUnderTheSameRunId) {
  start_replica();
  answer_probe({1, 2, 3});
  peer_run_ids[3] = {3, 2};
  answer_confirm({1, 2, 3});
  EXPECT_EQ(get_status().role, Role::recovering);
  answer_probe({3});
  answer_confirm({1, 2, 3});
  EXPECT_EQ(get_status().role, Role::follower);
}

TEST_F(RecoveryTest, Rule2NeverCombinesTheAnswersOfTwoRounds) {
  start_replica();
  answer_probe({1, 2, 3});
  answer_confirm({1, 2});
  advance_time(config.heartbeat_interval);
  answer_confirm({3});
  EXPECT_EQ(get_status().role, Role::recovering);
  answer_confirm({1, 2});
  EXPECT_EQ(get_status().role, Role::follower);
}

TEST_F(RecoveryTest, Rule3IgnoresRaftAndRefusesClients) {
  start_replica();
  sent.clear();
  receive_append(1, 5, {}, {5});
  receive_message(1, {.type = MessageType::vote, .term = {6}});
  EXPECT_THAT(sent, IsEmpty());
  EXPECT_EQ(get_status().term, Term{});
  EXPECT_EQ(replica->propose_entry({}).error().code, ErrorCode::unavailable);
  EXPECT_EQ(replica->request_read().error().code, ErrorCode::unavailable);
}

TEST_F(RecoveryTest, Rule3AnswersProbeConfirmAndCopyWhileRecovering) {
  write_log({1, 2});
  start_replica();
  receive_message(1, {.type = MessageType::probe});
  const PeerMessage reply = get_last_sent(1, MessageType::probe_reply);
  EXPECT_TRUE(reply.is_initialized && !reply.is_disk_current);
  EXPECT_EQ(reply.position, make_position(2, 2));
  receive_message(1, {.type = MessageType::confirm, .round = 9});
  EXPECT_EQ(get_last_sent(1, MessageType::confirm_reply).round, 9);
  receive_message(1, {.type = MessageType::copy});
  EXPECT_EQ(get_last_sent(1, MessageType::copy_reply).entries.size(), 2);
  EXPECT_EQ(write_count, 0);
}

TEST_F(RecoveryTest, Rule3ProvidesNoCopyFromAnEmptyDisk) {
  disk = {};
  start_replica();
  receive_message(1, {.type = MessageType::copy});
  EXPECT_FALSE(get_last_sent(1, MessageType::copy_reply).is_accepted);
}

TEST_F(RecoveryTest, Rule3ProvidesNoCopyWhileCopying) {
  start_copy(make_position(3, 2));
  receive_message(1, {.type = MessageType::copy});
  EXPECT_FALSE(get_last_sent(1, MessageType::copy_reply).is_accepted);
}

TEST_F(RecoveryTest, Rule4DiscountsItsOwnDiskAndNamesTheAwaitedMonitors) {
  start_replica();
  advance_time(5s);
  answer_probe({1, 2});
  answer_probe_as_restarted({3}, false);
  EXPECT_FALSE(has_started_round());
  EXPECT_THAT(replica->get_awaited_monitors(now), ElementsAre(3, 4));
}

TEST_F(RecoveryTest, Rule4DiscountsTwoUnprovenDisksWithNoTimeLimit) {
  start_replica();
  for (int second = 0; second < 60; ++second) {
    answer_probe_as_restarted({1, 2, 3});
    advance_time(1s);
  }
  EXPECT_FALSE(has_started_round());
}

TEST_F(RecoveryTest, Rule4CountsADiskThatMatchesItsWriteMarker) {
  start_follower();
  receive_append(1, 1, {}, {1});
  restart_process();
  answer_probe({1, 2});
  answer_confirm({1, 2});
  EXPECT_EQ(get_status().role, Role::follower);
}

TEST_F(RecoveryTest, WriteMarkerDetectsARollbackOfOneWrite) {
  start_follower();
  const MemoryLog image = disk;
  receive_append(1, 1, {}, {1});
  disk = image;
  restart_process();
  EXPECT_FALSE(get_status().is_disk_current);
}

TEST_F(RecoveryTest, LaterGenerationVoidsAMatchingWriteMarker) {
  start_follower();
  restart_process();
  ASSERT_TRUE(get_status().is_disk_current);
  receive_message(
      1, {.type = MessageType::confirm, .registrations = {{0, {disk.metadata.generation.get_next(), true}}}});
  EXPECT_FALSE(get_status().is_disk_current);
  EXPECT_FALSE(get_status().is_fenced);
}

TEST_F(RecoveryTest, CountsOnlyPeersThatRecordedItsGeneration) {
  is_generation_recorded = false;
  start_replica();
  answer_probe({1, 2, 3, 4});
  EXPECT_NE(disk.metadata.generation, Generation{});
  EXPECT_FALSE(has_started_round());
}

TEST_F(RecoveryTest, ReplacedVoterStopsPermanently) {
  start_follower();
  receive_message(
      1, {.type = MessageType::confirm, .registrations = {{0, {disk.metadata.generation.get_next(), true}}}});
  receive_append(1, 1, {}, {1});
  advance_time(10s);
  EXPECT_TRUE(get_status().is_fenced);
  EXPECT_THAT(sent, IsEmpty());
}

TEST_F(RecoveryTest, RefusesAReplacedPeerAlsoAfterARestart) {
  start_follower();
  receive_message(1, {.type = MessageType::probe, .generation = {9}});
  start_follower();
  receive_message(1, {.type = MessageType::vote, .term = {5}, .generation = {8}});
  EXPECT_THAT(list_sent(1, MessageType::vote_reply), IsEmpty());
  EXPECT_EQ(get_last_sent(1, MessageType::confirm_reply).registrations.at(1).generation, Generation{9});
}

TEST_F(RecoveryTest, Rule4AcceptsAnInitializedMajorityIfAllReply) {
  start_replica();
  answer_probe_as_restarted({1, 2});
  answer_probe_as_restarted({3, 4}, false);
  answer_confirm({1, 2, 3, 4});
  EXPECT_EQ(get_status().role, Role::follower);
}

TEST_F(RecoveryTest, Rule5InstallsNothingUncommittedBeforeTheTarget) {
  disk = {};
  start_copy(make_position(3, 4));
  answer_copy({1, 1, 3}, 1);
  EXPECT_EQ(disk.metadata.last_index, LogIndex{1});
  EXPECT_FALSE(disk.metadata.is_initialized);
  answer_copy({3}, 1);
  EXPECT_EQ(get_status().role, Role::follower);
  EXPECT_EQ(disk.metadata.last_index, LogIndex{4});
  EXPECT_EQ(get_commit_index(), 1);
}

TEST_F(RecoveryTest, Rule5DiscardsACopyThatEndsBelowTheTarget) {
  start_copy(make_position(3, 4));
  answer_copy({1, 1}, 0);
  answer_copy({}, 0);
  EXPECT_EQ(get_status().role, Role::recovering);
  EXPECT_EQ(get_status().copy_provider, std::nullopt);
  EXPECT_EQ(disk.metadata.last_index, LogIndex{});
}

TEST_F(RecoveryTest, Rule5ProbesAgainIfTheProviderIsSilent) {
  start_copy(make_position(3, 4));
  sent.clear();
  advance_time(config.copy_timeout + 2 * config.heartbeat_interval);
  EXPECT_FALSE(list_sent(1, MessageType::probe).empty());
}

TEST_F(RecoveryTest, Rule5WaitsForASlowCopyButNotForALostOne) {
  start_copy(make_position(3, 4));
  const auto answer_rounds_for = [this](Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1s) {
      advance_time(1s);
      grant_request({2}, MessageType::confirm_reply);
    }
  };
  answer_rounds_for(10 * config.copy_timeout);
  EXPECT_EQ(get_status().copy_provider, 2);
  answer_request({2}, probe_replies.at(2));
  answer_rounds_for(config.copy_timeout);
  EXPECT_EQ(get_status().copy_provider, std::nullopt);
}

TEST_F(RecoveryTest, Rule5RequestsTheStoreIfTheProvidersLogIsTrimmed) {
  start_copy(make_position(3, 40));
  answer_request({2}, {.type = MessageType::copy_reply,
                       .is_accepted = true,
                       .is_trimmed = true,
                       .term = {3},
                       .position = make_position(3, 30)});
  ASSERT_TRUE(sync_request);
  EXPECT_EQ(sync_request->minimum_index, LogIndex{30});
  replica->finish_sync({make_position(3, 35)}, now);
  process_output();
  EXPECT_EQ(disk.metadata.base, make_position(3, 35));
  EXPECT_EQ(get_status().role, Role::recovering);
}

TEST_F(RecoveryTest, Rule6InstallsInOneWriteAndThenVotesOnlyInALaterTerm) {
  disk = {};
  start_copy(make_position(3, 2));
  const RunId recovering_run_id = get_last_sent(2, MessageType::copy).run_id;
  write_count = 0;
  is_disk_stalled = true;
  answer_copy({1, 3}, 0);
  EXPECT_EQ(get_status().role, Role::recovering);
  resume_disk();
  EXPECT_EQ(write_count, 1);
  EXPECT_TRUE(disk.metadata.is_initialized);
  EXPECT_EQ(disk.metadata.term, Term{7});
  EXPECT_EQ(disk.metadata.voted_for, kAbstained);
  EXPECT_EQ(disk.metadata.last_index, LogIndex{2});
  EXPECT_FALSE(request_vote(1, 7, make_position(3, 2)));
  EXPECT_TRUE(request_vote(1, 8, make_position(3, 2)));
  EXPECT_NE(get_last_sent(1, MessageType::vote_reply).run_id, recovering_run_id);
}

TEST_F(RecoveryTest, Rule6AdoptsTheTermOfTheCopyReply) {
  start_copy(make_position(3, 1));
  answer_copy({3}, 0, 9);
  EXPECT_EQ(disk.metadata.term, Term{9});
  EXPECT_EQ(disk.metadata.voted_for, kAbstained);
}

TEST_F(RecoveryTest, Rule7NeverInitializesWithoutAnInitializedMajority) {
  disk = {};
  start_replica();
  answer_probe({1, 2});
  answer_probe_as_restarted({3, 4}, false);
  advance_time(10s);
  EXPECT_FALSE(has_started_round());
  EXPECT_EQ(write_count, 0);
}

TEST_F(RecoveryTest, AbstainingDiskCountsAsEmptyAndProvidesItsLogUntilItsInstall) {
  write_log({1, 1});
  disk.metadata.is_abstaining = true;
  start_replica();
  answer_probe({1, 2});
  answer_probe_as_restarted({3, 4}, false);
  EXPECT_FALSE(has_started_round());
  receive_message(3, {.type = MessageType::probe});
  EXPECT_FALSE(get_last_sent(3, MessageType::probe_reply).is_initialized);
  EXPECT_EQ(get_last_sent(3, MessageType::probe_reply).position, make_position(1, 2));
  receive_message(3, {.type = MessageType::copy});
  EXPECT_EQ(get_last_sent(3, MessageType::copy_reply).entries.size(), 2);
  answer_probe({3});
  advance_time(config.heartbeat_interval);
  answer_probe({3});
  answer_confirm({1, 2, 3, 4});
  EXPECT_EQ(get_status().role, Role::follower);
  EXPECT_FALSE(disk.metadata.is_abstaining);
}

TEST_F(RecoveryTest, RestartsTheLogAtAStoreThatIsAheadOfIt) {
  write_log({1, 1});
  start_replica(make_position(4, 9));
  EXPECT_EQ(disk.metadata.base, make_position(4, 9));
  EXPECT_EQ(disk.metadata.term, Term{4});
  EXPECT_THAT(disk.entries, IsEmpty());
}

TEST_F(RecoveryTest, RefusesALogWithAGap) {
  write_log({1, 1, 1});
  disk.entries.erase({2});
  const Error error = create_replica().error();
  EXPECT_EQ(error.code, ErrorCode::corrupt_data);
  EXPECT_THAT(error.message, HasSubstr("entry 2 is missing"));
}

TEST_F(RecoveryTest, RefusesAStoreBehindTheLog) {
  disk.metadata = {.is_initialized = true, .term = {1}, .base = make_position(1, 5), .last_index = {5}};
  EXPECT_EQ(create_replica(make_position(1, 4)).error().code, ErrorCode::corrupt_data);
}

TEST_F(RecoveryTest, RefusesTooManyMonitors) {
  config.configured_membership = make_membership(kMaxMonitors + 1);
  EXPECT_THAT(create_replica().error().message, HasSubstr("10 monitors"));
}

}  // namespace
}  // namespace seqlink::consensus
