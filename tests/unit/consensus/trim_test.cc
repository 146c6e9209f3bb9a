// Log trimming, and the handover to a sync when a follower is behind the retained log.
#include "unit/consensus/replica_fixture.h"

namespace seqlink::consensus {
namespace {

using testing::IsEmpty;

class TrimTest : public ReplicaFixture {
 protected:
  TrimTest() {
    config.retained_log_bytes = 10 * kEntryBytes;
    config.max_retained_log_bytes = 40 * kEntryBytes;
  }

  void report_store_durable(std::uint64_t index) {
    replica->handle_store_durable({index});
    process_output();
  }

  void start_sync(Position base) {
    receive_message(1,
                    {.type = MessageType::append, .is_trimmed = true, .term = base.term, .position = base});
    ASSERT_TRUE(sync_request);
    EXPECT_EQ(sync_request->minimum_index, base.index);
  }
};

TEST_F(TrimTest, TrimsOnlyWhatTheStoreHasMadeDurable) {
  start_follower();
  receive_append(1, 1, {}, std::vector<std::uint64_t>(30, 1), 30);
  EXPECT_EQ(disk.entries.size(), 30);
  report_store_durable(8);
  EXPECT_EQ(disk.metadata.base, make_position(1, 8));
  report_store_durable(30);
  EXPECT_EQ(disk.entries.size(), 10);
}

TEST_F(TrimTest, RetainsTheLogForARecoveringPeerWithinTheBound) {
  start_follower();
  receive_message(2, {.type = MessageType::retain_log});
  receive_append(1, 1, {}, std::vector<std::uint64_t>(60, 1), 60);
  report_store_durable(60);
  EXPECT_EQ(disk.entries.size(), 40);
  advance_time(config.copy_timeout);
  EXPECT_EQ(disk.entries.size(), 10);
}

TEST_F(TrimTest, LeaderRetainsTheLogOnlyForActiveFollowers) {
  start_leader();
  commit_log();
  propose_entries(29);
  commit_log();
  report_store_durable(30);
  EXPECT_EQ(disk.entries.size(), 30);
  advance_time(config.get_silence_timeout());
  EXPECT_EQ(disk.entries.size(), 10);
  answer_request({1, 2}, {.type = MessageType::confirm_reply, .term = {1}});
  answer_request({3}, {.type = MessageType::append_reply, .term = {1}, .index = {30}});
  EXPECT_TRUE(get_last_sent(3, MessageType::append).is_trimmed);
  EXPECT_EQ(get_last_sent(3, MessageType::append).position, make_position(1, 20));
}

TEST_F(TrimTest, SyncingFollowerProvidesNothingAndStartsNoElection) {
  start_follower();
  start_sync(make_position(1, 20));
  EXPECT_FALSE(replica->can_provide_copy());
  advance_time(10s);
  EXPECT_THAT(list_sent(1, MessageType::pre_vote), IsEmpty());
  replica->finish_sync({make_position(1, 25)}, now);
  EXPECT_TRUE(replica->can_provide_copy());
  receive_append(1, 1, make_position(1, 20));
  EXPECT_EQ(get_last_sent(1, MessageType::append_reply).index, LogIndex{25});
}

// Seeds 5012376 and 5052626: the leader became the only member, and added another, during the sync.
TEST_F(TrimTest, FollowerThatInstallsAStoreOfALaterHistoryRecovers) {
  start_follower();
  start_sync(make_position(1, 20));
  Membership membership = config.configured_membership;
  membership.index = {23};
  membership.forks = {{.parent = make_position(1, 22), .term = {1}, .id = {7}}};
  replica->finish_sync({make_position(1, 25), membership}, now);
  EXPECT_EQ(get_status().role, Role::recovering);
}

TEST_F(TrimTest, AsksAgainAfterAFailedSync) {
  start_follower();
  start_sync(make_position(1, 20));
  replica->finish_sync({}, now);
  sync_request.reset();
  start_sync(make_position(1, 22));
}

// libraft before 0.17.1 mishandled a new term during a snapshot.
TEST_F(TrimTest, KeepsATermAndVoteFromDuringASync) {
  start_follower();
  start_sync(make_position(1, 20));
  EXPECT_TRUE(request_vote(2, 5, make_position(1, 30)));
  replica->finish_sync({make_position(1, 25)}, now);
  process_output();
  EXPECT_EQ(disk.metadata.term, Term{5});
  EXPECT_EQ(disk.metadata.voted_for, 2);
  EXPECT_EQ(disk.metadata.base, make_position(1, 25));
  EXPECT_EQ(disk.metadata.last_index, LogIndex{25});
}

TEST_F(TrimTest, AcceptsAnAppendThatStartsBeforeItsBase) {
  disk.metadata.initial_membership = config.configured_membership;
  start_follower(make_position(1, 5));
  receive_append(1, 1, make_position(1, 3), {1, 1, 1}, 6);
  EXPECT_EQ(disk.metadata.last_index, LogIndex{6});
  EXPECT_EQ(committed.size(), 1);
}

}  // namespace
}  // namespace seqlink::consensus
