// Pre-vote, votes, their confirmation, check-quorum and failover timing.
#include "unit/consensus/replica_fixture.h"

namespace seqlink::consensus {
namespace {

using testing::IsEmpty;

class ElectionTest : public ReplicaFixture {};

TEST_F(ElectionTest, IsolatedMonitorDoesNotRaiseItsTerm) {
  start_follower();
  advance_time(20s);
  EXPECT_EQ(get_status().role, Role::pre_candidate);
  EXPECT_EQ(get_status().term, Term{});
}

TEST_F(ElectionTest, RefusesAPreVoteWhileItHearsTheLeader) {
  start_follower();
  receive_append(1, 1, {});
  EXPECT_FALSE(request_vote(2, 1, {}, MessageType::pre_vote));
  advance_time(config.election_timeout);
  EXPECT_TRUE(request_vote(2, 1, {}, MessageType::pre_vote));
}

TEST_F(ElectionTest, RefusesACandidateWithAnOlderLog) {
  write_log({1, 2});
  start_follower();
  EXPECT_FALSE(request_vote(1, 3, make_position(1, 9)));
  EXPECT_FALSE(request_vote(1, 3, make_position(2, 1)));
  EXPECT_TRUE(request_vote(1, 3, make_position(2, 2)));
}

// libraft 0.15.0 could vote twice in one term.
TEST_F(ElectionTest, VotesOnceInATermAcrossChangesOfRoleAndRestarts) {
  start_follower();
  EXPECT_TRUE(request_vote(1, 1, {}));
  EXPECT_FALSE(request_vote(2, 1, {}));
  receive_append(1, 1, {});
  advance_time(2 * config.election_timeout);
  ASSERT_EQ(get_status().role, Role::pre_candidate);
  EXPECT_FALSE(request_vote(2, 1, {}));
  start_follower();
  EXPECT_FALSE(request_vote(2, 1, {}));
}

TEST_F(ElectionTest, Rule1ReportsAVoteOnlyOnceItIsDurable) {
  start_follower();
  is_disk_stalled = true;
  receive_message(1, {.type = MessageType::vote, .term = {1}});
  EXPECT_THAT(sent, IsEmpty());
  resume_disk();
  EXPECT_TRUE(get_last_sent(1, MessageType::vote_reply).is_accepted);
  EXPECT_EQ(disk.metadata.voted_for, 1);
}

// libraft before 0.18.0 ran elections on entries that were not yet persisted.
TEST_F(ElectionTest, AdvertisesOnlyADurableLog) {
  start_follower();
  is_disk_stalled = true;
  receive_append(1, 1, {}, {1, 1});
  advance_time(2 * config.election_timeout);
  ASSERT_EQ(get_status().leader, std::nullopt);
  EXPECT_THAT(sent, IsEmpty());
  resume_disk();
  while (get_status().role != Role::pre_candidate) advance_time(10ms);
  EXPECT_EQ(get_last_sent(2, MessageType::pre_vote).position, make_position(1, 2));
}

TEST_F(ElectionTest, Rule2DoesNotCountAVoterThatRestarted) {
  start_candidate();
  grant_request({1, 2}, MessageType::vote_reply);
  peer_run_ids[2] = {2, 2};
  answer_confirm({1, 2});
  EXPECT_EQ(get_status().role, Role::candidate);
  grant_request({3}, MessageType::vote_reply);
  answer_confirm({1, 3});
  EXPECT_EQ(get_status().role, Role::leader);
}

TEST_F(ElectionTest, Rule2DiscardsRoundsWhenTheTermChanges) {
  start_candidate();
  grant_request({1, 2}, MessageType::vote_reply);
  request_vote(3, 2, {});
  answer_confirm({1, 2});
  EXPECT_EQ(get_status().role, Role::follower);
}

TEST_F(ElectionTest, SingleMonitorLeadsOnceItsVoteIsDurable) {
  config.configured_membership = make_membership(1);
  start_replica();
  is_disk_stalled = true;
  advance_time(2 * config.heartbeat_interval);
  EXPECT_EQ(get_status().role, Role::candidate);
  resume_disk();
  EXPECT_EQ(get_status().role, Role::leader);
  EXPECT_EQ(get_commit_index(), 1);
}

TEST_F(ElectionTest, LeaderStepsDownWithoutAQuorum) {
  start_leader();
  for (int second = 0; second < 10; ++second) {
    advance_time(1s);
    answer_confirm({1, 2});
  }
  for (int second = 0; second < 4; ++second) {
    EXPECT_EQ(get_status().role == Role::leader, second < 3);
    advance_time(1s);
    answer_confirm({1});
  }
}

TEST_F(ElectionTest, LeaderStepsDownWhenItsDiskStalls) {
  start_leader();
  commit_log();
  is_disk_stalled = true;
  propose_entries(1);
  for (Duration elapsed{}; elapsed < config.disk_stall_timeout; elapsed += 1s) {
    EXPECT_EQ(get_status().role, Role::leader);
    advance_time(1s);
    answer_confirm({1, 2});
  }
  EXPECT_EQ(get_status().role, Role::follower);
}

TEST_F(ElectionTest, StartsAPreVoteSoonAfterTheLeaderDisconnects) {
  start_follower();
  receive_append(4, 1, {});
  replica->handle_disconnect(2, now);
  advance_time(config.get_punctual_timeout() - 10ms);
  EXPECT_EQ(get_status().role, Role::follower);
  replica->handle_disconnect(4, now);
  advance_time(config.failover_timeout);
  EXPECT_EQ(get_status().role, Role::pre_candidate);
}

TEST_F(ElectionTest, StartsAPreVoteSoonAfterTheLeaderRestarts) {
  start_follower();
  receive_append(4, 1, {});
  peer_run_ids[4] = {4, 2};
  receive_message(4, {.type = MessageType::probe});
  advance_time(config.failover_timeout);
  EXPECT_EQ(get_status().role, Role::pre_candidate);
}

TEST_F(ElectionTest, LeadersRoundsCountAsContactWhileALargeEntryArrives) {
  start_follower();
  receive_append(1, 1, {});
  for (int count = 0; count < 50; ++count) {
    advance_time(config.heartbeat_interval);
    receive_message(1, {.type = MessageType::confirm});
  }
  EXPECT_EQ(get_status().leader, 1);
}

TEST_F(ElectionTest, BulkTransferCountsAsContactForAFewSecondsAfterTheLastRound) {
  start_follower();
  receive_append(1, 1, {});
  receive_message(1, {.type = MessageType::confirm});
  const auto transfer_for = [this](Duration duration) {
    for (const TimePoint end = now + duration; now < end;) {
      replica->handle_leader_transfer(now);
      advance_time(100ms);
    }
  };
  transfer_for(3s);
  EXPECT_EQ(get_status().leader, 1);
  EXPECT_EQ(list_sent(1, MessageType::confirm_reply).size(), 31);
  transfer_for(4s);
  EXPECT_EQ(list_sent(1, MessageType::confirm_reply).size(), 37);
  EXPECT_EQ(get_status().leader, std::nullopt);
}

TEST_F(ElectionTest, TransferOnACongestedLinkExtendsTheTimeoutOfOneLeader) {
  start_follower();
  receive_append(1, 1, {});
  receive_message(1, {.type = MessageType::confirm});
  advance_time(250ms);
  replica->handle_leader_transfer(now);
  advance_time(2900ms);
  EXPECT_FALSE(request_vote(2, 1, {}, MessageType::pre_vote));
  advance_time(200ms);
  EXPECT_EQ(get_status().leader, std::nullopt);
  receive_message(1, {.type = MessageType::confirm, .term = {1}});
  advance_time(400ms);
  replica->handle_leader_transfer(now);
  receive_append(2, 2, {});
  advance_time(config.election_timeout);
  EXPECT_EQ(get_status().leader, std::nullopt);
}

TEST_F(ElectionTest, TransferWithPunctualRoundsDelaysNoFailover) {
  start_follower();
  receive_append(1, 1, {});
  receive_message(1, {.type = MessageType::confirm});
  advance_time(150ms);
  replica->handle_leader_transfer(now);
  advance_time(config.election_timeout);
  EXPECT_EQ(get_status().leader, std::nullopt);
}

// Its next append may wait behind a large entry for much longer.
TEST_F(ElectionTest, RoundOfASilentLeaderRestoresItUnlessItIsIsolatedOrLeadsNoMore) {
  start_follower();
  receive_append(1, 1, {});
  advance_time(1s);
  ASSERT_EQ(get_status().role, Role::pre_candidate);
  receive_message(1, {.type = MessageType::confirm, .is_reply_requested = true, .term = {1}});
  receive_message(1, {.type = MessageType::confirm});
  EXPECT_EQ(get_status().leader, std::nullopt);
  receive_message(1, {.type = MessageType::confirm, .term = {1}});
  EXPECT_EQ(get_status().leader, 1);
  EXPECT_FALSE(request_vote(2, 1, {}, MessageType::pre_vote));
  receive_message(1, {.type = MessageType::resign, .term = {1}, .round = 2});
  receive_message(1, {.type = MessageType::confirm, .term = {1}});
  EXPECT_EQ(get_status().leader, std::nullopt);
}

TEST_F(ElectionTest, NamedSuccessorOfAResigningLeaderStartsFirst) {
  start_follower();
  receive_append(1, 1, {});
  receive_message(1, {.type = MessageType::resign, .term = {1}, .round = 0});
  advance_time(config.failover_timeout);
  EXPECT_EQ(get_status().role, Role::pre_candidate);
}

TEST_F(ElectionTest, OwnPauseIsNotSilenceOfThePeers) {
  start_follower();
  receive_append(1, 1, {});
  now += 30s;
  advance_time(10ms);
  EXPECT_EQ(get_status().role, Role::follower);
  start_leader();
  now += 30s;
  advance_time(10ms);
  EXPECT_EQ(get_status().role, Role::leader);
}

}  // namespace
}  // namespace seqlink::consensus
