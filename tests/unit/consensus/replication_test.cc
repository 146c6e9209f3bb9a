// Appends, commits and reads, on a leader and on a follower.
#include "unit/consensus/replica_fixture.h"

namespace seqlink::consensus {
namespace {

using testing::IsEmpty;

class ReplicationTest : public ReplicaFixture {
 protected:
  [[nodiscard]] std::size_t count_sent_entries(MonitorId recipient) const {
    std::size_t entry_count = 0;
    for (const PeerMessage& append : list_sent(recipient, MessageType::append))
      entry_count += append.entries.size();
    return entry_count;
  }
};

TEST_F(ReplicationTest, Rule2CommitsOnlyAfterTheConfirmation) {
  start_leader();
  acknowledge_index({1, 2}, 1);
  answer_confirm({1});
  EXPECT_THAT(committed, IsEmpty());
  answer_confirm({2});
  EXPECT_EQ(committed.size(), 1);
}

TEST_F(ReplicationTest, Rule2DoesNotCountAFollowerThatRestarted) {
  start_leader();
  acknowledge_index({1, 2}, 1);
  peer_run_ids[2] = {2, 2};
  answer_confirm({1, 2, 3, 4});
  EXPECT_EQ(get_commit_index(), 0);
}

TEST_F(ReplicationTest, Rule1ResetsTheMatchIndexOfANewRun) {
  start_leader();
  acknowledge_index({1}, 1);
  peer_run_ids[1] = {1, 2};
  acknowledge_index({1}, 0);
  EXPECT_EQ(replica->get_followers(now).front().match_index, LogIndex{});
}

// Figure 8 of the Raft paper, which libraft 0.15.0 got wrong.
TEST_F(ReplicationTest, DoesNotCommitAnEarlierTermByCountingReplicas) {
  write_log({1, 2});
  start_leader();
  acknowledge_index({1, 2, 3, 4}, 2);
  advance_time(config.heartbeat_interval);
  answer_confirm({1, 2, 3, 4});
  EXPECT_EQ(get_commit_index(), 0);
  commit_log();
  EXPECT_EQ(committed.size(), 3);
}

// libraft before 0.17.1 acknowledged an append after the term had changed.
TEST_F(ReplicationTest, DropsAHeldAcknowledgementWhenTheTermChanges) {
  start_follower();
  is_disk_stalled = true;
  receive_append(1, 1, {}, {1, 1});
  receive_append(2, 2, {}, {2});
  resume_disk();
  EXPECT_THAT(list_sent(1, MessageType::append_reply), IsEmpty());
  EXPECT_EQ(get_last_sent(2, MessageType::append_reply).index, LogIndex{1});
  EXPECT_EQ(disk.entries.size(), 1);
  EXPECT_EQ(disk.entries.at({1}).term, Term{2});
}

// libraft before 0.18.0 went on after a failed write. Here that write never completes.
TEST_F(ReplicationTest, FollowerNeverAcknowledgesAFailedWrite) {
  start_follower();
  is_disk_stalled = true;
  receive_append(1, 1, {}, {1});
  receive_append(1, 1, make_position(1, 1));
  EXPECT_THAT(sent, IsEmpty());
}

TEST_F(ReplicationTest, LeaderReplicatesDuringItsWriteButDoesNotCountItself) {
  start_leader();
  commit_log();
  is_disk_stalled = true;
  propose_entries(1);
  EXPECT_EQ(count_sent_entries(1), 2);
  acknowledge_index({1, 2}, 2);
  advance_time(config.heartbeat_interval);
  answer_confirm({1, 2});
  EXPECT_EQ(get_commit_index(), 1);
  acknowledge_index({3}, 2);
  answer_confirm({1, 2, 3});
  EXPECT_EQ(get_commit_index(), 2);
}

// libraft 0.15.0 committed and acknowledged entries that had not passed the log matching check.
TEST_F(ReplicationTest, FollowerCommitsAndAcknowledgesOnlyMatchedEntries) {
  write_log({1, 1, 1});
  start_follower();
  receive_append(1, 2, make_position(1, 1), {}, 3);
  EXPECT_EQ(get_commit_index(), 1);
  EXPECT_EQ(get_last_sent(1, MessageType::append_reply).index, LogIndex{1});
  receive_append(1, 2, make_position(2, 3), {}, 3);
  EXPECT_EQ(get_commit_index(), 1);
  EXPECT_FALSE(get_last_sent(1, MessageType::append_reply).is_accepted);
}

TEST_F(ReplicationTest, DuplicateAppendDoesNotTruncateTheLog) {
  start_follower();
  receive_append(1, 1, {}, {1, 1, 1});
  receive_append(1, 1, {}, {1});
  EXPECT_EQ(disk.metadata.last_index, LogIndex{3});
}

TEST_F(ReplicationTest, IgnoresMessagesThatNoCorrectPeerSends) {
  start_follower();
  receive_append(1, 1, {}, {1}, 1);
  receive_append(2, 2, {}, {2}, 1);
  EXPECT_EQ(get_status().last_position, make_position(1, 1));
  receive_append(7, 9, {});
  EXPECT_EQ(get_status().term, Term{2});
  start_leader();
  acknowledge_index({1, 2, 3}, 1000);
  answer_confirm({1, 2, 3});
  EXPECT_EQ(get_commit_index(), 1);
}

TEST_F(ReplicationTest, GroupsTheEntriesOfAnOutstandingWriteIntoOne) {
  start_leader();
  commit_log();
  write_count = 0;
  is_disk_stalled = true;
  for (int count = 0; count < 100; ++count) propose_entries(1);
  resume_disk();
  EXPECT_EQ(write_count, 2);
  EXPECT_EQ(disk.entries.size(), 101);
}

TEST_F(ReplicationTest, PipelinesAppendsUpToMaxInflightBytes) {
  config.max_inflight_bytes = 10 * kEntryBytes;
  start_leader();
  commit_log();
  sent.clear();
  for (int count = 0; count < 50; ++count) propose_entries(1);
  EXPECT_EQ(count_sent_entries(1), 10);
  acknowledge_index({1}, 11);
  EXPECT_EQ(count_sent_entries(1), 50);
}

TEST_F(ReplicationTest, RefusesProposalsAtMaxPendingBytes) {
  config.max_pending_bytes = 10 * kEntryBytes;
  start_leader();
  commit_log();
  propose_entries(10);
  EXPECT_EQ(replica->propose_entry({}).error().code, ErrorCode::would_block);
  commit_log();
  EXPECT_TRUE(replica->propose_entry({}));
}

TEST_F(ReplicationTest, ReturnsCommittedEntriesUpToMaxApplyBytes) {
  config.max_apply_bytes = 2 * kEntryBytes;
  start_follower();
  is_apply_stalled = true;
  receive_append(1, 1, {}, {1, 1, 1}, 3);
  EXPECT_EQ(committed.size(), 2);
  replica->handle_applied({1});
  process_output();
  EXPECT_EQ(committed.size(), 3);
}

TEST_F(ReplicationTest, SkipsAConflictingTermInOneStepAndResendsFromTheDisk) {
  config.cache_bytes = 0;
  write_log({1, 3, 3, 3});
  start_leader();
  answer_request(
      {1}, {.type = MessageType::append_reply, .term = {4}, .position = make_position(2, 4), .index = {4}});
  EXPECT_EQ(get_last_sent(1, MessageType::append).position, make_position(1, 1));
  acknowledge_index({1}, 1);
  EXPECT_EQ(get_last_sent(1, MessageType::append).entries.size(), 4);
}

TEST_F(ReplicationTest, ReadWaitsForTheFirstCommitOfTheTerm) {
  write_log({1, 1});
  start_leader();
  const ReadId id = replica->request_read().value();
  advance_time(config.heartbeat_interval);
  answer_confirm({1, 2});
  EXPECT_FALSE(confirmed_reads);
  commit_log();
  answer_confirm({1, 2});
  ASSERT_TRUE(confirmed_reads);
  EXPECT_EQ(confirmed_reads->last_id, id);
  EXPECT_EQ(confirmed_reads->index, LogIndex{3});
}

TEST_F(ReplicationTest, ReadCountsOnlyVotersThatAreNotInALaterTerm) {
  start_leader();
  commit_log();
  write_count = 0;
  ASSERT_TRUE(replica->request_read());
  process_output();
  answer_confirm({1});
  answer_request({2}, {.type = MessageType::confirm_reply, .is_recovering = true});
  answer_request({3}, {.type = MessageType::confirm_reply, .term = {2}});
  EXPECT_FALSE(confirmed_reads);
  answer_confirm({4});
  EXPECT_TRUE(confirmed_reads);
  EXPECT_EQ(write_count, 0);
}

}  // namespace
}  // namespace seqlink::consensus
