// The fence and the source of a forced recovery, and the first start of a cluster.
#include "unit/consensus/replica_fixture.h"

namespace seqlink::consensus {
namespace {

constexpr Term kForkTerm{7 * kTermsPerHistory};
constexpr HistoryId kHistoryId{77};

class ForcedRecoveryTest : public ReplicaFixture {
 protected:
  ForcedRecoveryTest() {
    write_log({1, 1});
    start_replica();
  }

  void fence_replica(const std::set<MonitorId>& monitors) {
    ASSERT_TRUE(replica->force_recovery({monitors, kForkTerm, kHistoryId}));
    probe_replies.clear();
    process_output();
  }

  void answer_as_fenced(Peers senders, Position position = {}) {
    answer_probe_with(senders, {.is_abstaining = position != Position{},
                                .term = position.term,
                                .position = position,
                                .recovery_id = kHistoryId});
  }

  // Answers a confirmation round first, if there is one.
  [[nodiscard]] bool starts_history(Peers peers) {
    if (!list_sent(1, MessageType::confirm).empty()) answer_confirm(peers);
    return !replica->get_membership().forks.empty();
  }
};

TEST_F(ForcedRecoveryTest, MostRecentLogStartsTheHistoryOnceEveryNamedMonitorIsFenced) {
  fence_replica({0, 1, 2, 3});
  answer_as_fenced({1, 2}, make_position(1, 2));
  answer_probe_with({3}, {});
  EXPECT_FALSE(starts_history({1, 2, 3}));
  answer_as_fenced({3});
  advance_time(config.heartbeat_interval);
  answer_as_fenced({3});
  ASSERT_TRUE(starts_history({1, 2, 3}));
  EXPECT_EQ(replica->get_membership().forks.back().id, kHistoryId);
  EXPECT_EQ(disk.entries.at({3}).term, kForkTerm);
  EXPECT_EQ(get_status().role, Role::follower);
}

TEST_F(ForcedRecoveryTest, LessRecentLogWaitsForTheForkOfTheSource) {
  fence_replica({0, 1, 2});
  answer_as_fenced({1, 2}, make_position(1, 3));
  EXPECT_FALSE(starts_history({1, 2}));
  EXPECT_FALSE(get_status().copy_provider);
  Membership forked = make_membership(5);
  forked.forks = {{.parent = make_position(1, 3), .term = kForkTerm, .id = kHistoryId}};
  answer_probe_with({1}, {.is_initialized = true,
                          .term = kForkTerm,
                          .position = {kForkTerm, {4}},
                          .lists = std::make_shared<MemberLists>(MemberLists{make_membership(5), forked})});
  advance_time(config.heartbeat_interval);
  answer_confirm({1, 2});
  EXPECT_EQ(get_status().copy_provider, 1);
}

TEST_F(ForcedRecoveryTest, NeedsAFencedMajority) {
  fence_replica({0, 1});
  answer_as_fenced({1});
  answer_probe_with({2}, {});
  EXPECT_FALSE(starts_history({1, 2}));
}

TEST_F(ForcedRecoveryTest, ClaimsAGenerationFarAboveAllKnownOnes) {
  fence_replica({0, 1, 2});
  answer_probe_with({1, 2}, {.registrations = {{4, {{std::uint64_t{7} << 32}}}}, .recovery_id = kHistoryId});
  EXPECT_GT(disk.metadata.generation.value >> 32, 7 + 1000);
}

TEST_F(ForcedRecoveryTest, MonitorThatReturnsWithALaterTermNeitherLeadsNorBecomesTheSource) {
  start_follower();
  fence_replica({0, 1, 2});
  const PeerMessage vote{
      .type = MessageType::vote, .term = kForkTerm.get_next(), .position = make_position(2, 2)};
  receive_message(3, vote);
  answer_probe({3}, {2}, make_position(2, 2));
  answer_as_fenced({1, 2});
  ASSERT_TRUE(starts_history({1, 2, 3}));
  receive_message(3, vote);
  EXPECT_THAT(list_sent(3, MessageType::vote_reply), testing::IsEmpty());
  EXPECT_EQ(replica->get_membership().forks.back().parent, make_position(1, 2));
}

TEST_F(ForcedRecoveryTest, FenceOutlastsARestartAndTheCommandDoesNot) {
  fence_replica({0, 1, 2});
  restart_process();
  answer_as_fenced({1, 2});
  answer_probe({3, 4});
  EXPECT_FALSE(starts_history({1, 2, 3, 4}));
  EXPECT_EQ(get_status().role, Role::recovering);
  EXPECT_FALSE(replica->force_recovery({{0, 1, 2}, kForkTerm.get_next(), {5}}));
  EXPECT_EQ(replica->get_recovery_outlook({0}).highest_term, kForkTerm);
}

TEST_F(ForcedRecoveryTest, FollowerOfALeaderIsNotFenced) {
  start_follower();
  receive_append(1, 1, make_position(1, 2));
  EXPECT_FALSE(replica->force_recovery({{0, 1, 2}, kForkTerm, kHistoryId}));
  EXPECT_EQ(get_status().leader, 1);
}

class FirstStartTest : public ReplicaFixture {
 protected:
  FirstStartTest() {
    disk = {};
    start_replica();
    answer_probe_with({1}, {.is_abstaining = true, .first_candidate = 1});
    answer_probe_with({2, 3}, {});
  }
};

TEST_F(FirstStartTest, EmptyDiskJoinsOnceEveryVoterHasRepliedAndSupportsOnlyTheSource) {
  EXPECT_EQ(write_count, 0);
  EXPECT_THAT(replica->get_awaited_monitors(now), testing::ElementsAre(4));
  answer_probe_with({4}, {});
  answer_confirm({1, 2, 3, 4});
  advance_time(5s);
  EXPECT_EQ(get_status().role, Role::follower);
  EXPECT_FALSE(request_vote(2, 0, {}, MessageType::pre_vote));
  EXPECT_TRUE(request_vote(1, 0, {}, MessageType::pre_vote));
  EXPECT_TRUE(request_vote(1, 1, {}));
  EXPECT_FALSE(disk.metadata.first_candidate);
}

TEST_F(FirstStartTest, SourceStartsNothingBesideAMonitorThatHasSeenAnElection) {
  answer_probe({4}, {1});
  EXPECT_EQ(write_count, 0);
}

}  // namespace
}  // namespace seqlink::consensus
