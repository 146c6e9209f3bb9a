#include "consensus/history.h"

#include "consensus/lost_writes.h"
#include "unit/consensus/replica_fixture.h"

namespace seqlink::consensus {
namespace {

constexpr std::uint64_t kForkTerm = 7 * kTermsPerHistory + 1;

Forks make_forks() { return {{make_position(3, 10), {kForkTerm}}}; }

TEST(HistoryTest, NextHistoryFollowsTheClockAndNeverGoesBack) {
  const Term first = get_next_history_term({5}, kEarliestWallTime);
  EXPECT_EQ(first.value, kEarliestWallTime.time_since_epoch().count() + kTermsPerHistory);
  EXPECT_EQ(get_next_history_term(first, kEarliestWallTime).value, first.value + kTermsPerHistory);
  EXPECT_GT(get_next_history_term({5}, kEarliestWallTime + 1h),
            get_next_history_term(first, kEarliestWallTime));
  EXPECT_GT(get_next_history_term(first, kEarliestWallTime - 1h),
            get_next_history_term(first, kEarliestWallTime + 24h));
  EXPECT_EQ(get_history_id(get_next_history_term({5}, WallTime(-1s))), 1);
}

TEST(HistoryTest, ForkExcludesWhatFollowsItsParentInAnEarlierHistory) {
  const Forks forks = make_forks();
  for (const Position kept : {Position{}, make_position(3, 10), make_position(kForkTerm, 11)})
    EXPECT_EQ(find_excluding_fork(forks, kept), nullptr) << kept.index.value;
  for (const Position given_up :
       {make_position(3, 11), make_position(4, 9), make_position(kTermsPerHistory, 5)})
    EXPECT_EQ(find_excluding_fork(forks, given_up), forks.data()) << given_up.index.value;
}

TEST(HistoryTest, OnlyTheNamedProviderMaySupplyAStoreOfAnEarlierTerm) {
  const SyncRequest request{.provider = 1, .term = {kForkTerm}, .forks = make_forks()};
  EXPECT_TRUE(request.accepts_store(1, make_position(3, 10), {}));
  EXPECT_FALSE(request.accepts_store(1, make_position(3, 11), {}));
  EXPECT_FALSE(request.accepts_store(2, make_position(2, 9), {}));
  EXPECT_TRUE(request.accepts_store(2, make_position(kForkTerm, 11), {}));
  EXPECT_FALSE(request.accepts_store(1, make_position(kForkTerm, 11), {7}));
}

TEST(HistoryTest, OnlyAMessageWithForksOrALogIdHasVersion3) {
  PeerMessage message{.run_id = {1, 1}, .registrations = {{2, {{9}}}}};
  EXPECT_EQ(encode_message(message).get_text().front(), 2);
  message.log_identity = {LogState::uncommitted, {7}};
  EXPECT_EQ(encode_message(message).get_text().front(), 3);
  EXPECT_EQ(decode_message(encode_message(message)).value().log_identity.id, LogId{7});
  EXPECT_EQ(decode_message(encode_message(message)).value().log_identity.state, LogState::uncommitted);
  message.log_identity = {};
  message.forks = make_forks();
  const Payload encoded = encode_message(message);
  EXPECT_EQ(encoded.get_text().front(), 3);
  EXPECT_EQ(decode_message(encoded).value().forks, message.forks);
  EXPECT_EQ(decode_message(encoded).value().registrations, message.registrations);
  for (std::size_t size = 0; size < encoded.size(); ++size)
    EXPECT_FALSE(decode_message(encoded.make_slice(0, size))) << size;
}

TEST(HistoryTest, DescendantsAndLaterRecoveriesAreLater) {
  const Fork growth{.parent = make_position(3, 5), .term = {3}, .id = {1}};
  const Fork other_growth{.parent = make_position(4, 5), .term = {4}, .id = {3}};
  const Fork first{.parent = make_position(3, 9), .term = {kForkTerm}, .id = {5}};
  const Fork second{.parent = make_position(3, 8), .term = {kForkTerm + kTermsPerHistory}, .id = {7}};
  const std::vector<Forks> ascending = {{}, {growth}, {growth, first}, {growth, second}};
  for (std::size_t index = 0; index < ascending.size(); ++index) {
    EXPECT_EQ(compare_histories(ascending[index], ascending[index]), HistoryOrder::same);
    for (std::size_t earlier = 0; earlier < index; ++earlier) {
      EXPECT_EQ(compare_histories(ascending[index], ascending[earlier]), HistoryOrder::later);
      EXPECT_EQ(compare_histories(ascending[earlier], ascending[index]), HistoryOrder::earlier);
    }
  }
  EXPECT_EQ(compare_histories({growth}, {other_growth}), HistoryOrder::unrelated);
}

TEST(HistoryTest, MessageWithAHistoryIdHasVersion4) {
  const PeerMessage message{.run_id = {1, 1},
                            .forks = {{make_position(3, 9), {kForkTerm}, {9}, 2, {5}}},
                            .recovery_id = {7},
                            .first_candidate = 0};
  EXPECT_EQ(encode_message(message).get_text().front(), 4);
  const PeerMessage decoded = decode_message(encode_message(message)).value();
  EXPECT_EQ(decoded.forks, message.forks);
  EXPECT_EQ(decoded.recovery_id, message.recovery_id);
  EXPECT_EQ(decoded.first_candidate, message.first_candidate);
}

class HistoryReplicaTest : public ReplicaFixture {
 protected:
  [[nodiscard]] LogWrite make_fork_write(const Fork& fork) const {
    Membership membership = make_membership(5);
    membership.index = fork.parent.index.get_next();
    membership.forks = {fork};
    LogWrite write{
        .entries = {{fork.term, membership.index, Payload::adopt_string(encode_membership(membership))}},
        .metadata = disk.metadata};
    write.metadata.term = fork.term;
    write.metadata.last_index = membership.index;
    return write;
  }
};

TEST_F(HistoryReplicaTest, MonitorWithAGivenUpEntryStops) {
  write_log(std::vector<std::uint64_t>(11, 3));
  start_follower(make_position(3, 11));
  receive_message(1, {.type = MessageType::confirm, .forks = make_forks()});
  advance_time(1s);
  EXPECT_EQ(get_status().excluding_fork, make_forks().front());
  EXPECT_FALSE(replica->can_provide_copy());
  EXPECT_TRUE(sent.empty());
}

TEST_F(HistoryReplicaTest, NoVoteOrEntryOfAnEarlierHistoryCounts) {
  write_log({3});
  disk.apply_write(make_fork_write({make_position(3, 1), {kForkTerm}, {1}, 0, {7}}));
  start_follower();
  for (const Forks& forks :
       {Forks{}, Forks{{make_position(3, 1), {kForkTerm - kTermsPerHistory}, {1}, 0, {9}}}}) {
    for (const MessageType type : {MessageType::pre_vote, MessageType::vote, MessageType::append}) {
      receive_message(1, {.type = type,
                          .term = {kForkTerm + 5},
                          .position = make_position(kForkTerm + 4, 9),
                          .forks = forks});
      EXPECT_EQ(sent.back().message.type, MessageType::confirm_reply);
    }
  }
  EXPECT_EQ(get_status().term, Term{kForkTerm});
  EXPECT_EQ(get_status().role, Role::follower);
}

TEST_F(HistoryReplicaTest, FollowerEntersALaterHistoryOnlyByARecovery) {
  write_log({3});
  start_follower();
  receive_message(1, {.type = MessageType::append,
                      .term = {kForkTerm},
                      .position = make_position(3, 1),
                      .forks = make_forks(),
                      .entries = make_entries(1, {3})});
  EXPECT_EQ(get_status().role, Role::recovering);
  EXPECT_EQ(get_status().last_position, make_position(3, 1));
  EXPECT_FALSE(get_status().excluding_fork);
}

TEST_F(HistoryReplicaTest, CopyReplacesDataOnlyByEntriesThatTheSourceHadCommitted) {
  write_log({1, 1});
  for (const std::uint64_t commit_index : {1, 2}) {
    start_replica();
    receive_message(1, {.type = MessageType::copy_reply,
                        .forks = {{make_position(2, 2), {kForkTerm}, {commit_index}}},
                        .entries = make_entries(0, {1, 2})});
    EXPECT_EQ(get_status().excluding_fork.has_value(), commit_index == 1);
  }
}

TEST_F(HistoryReplicaTest, SourceOfAnInterruptedRecoveryMayJoinTheNextOne) {
  write_log({3});
  disk.apply_write(make_fork_write({make_position(3, 1), {kForkTerm - kTermsPerHistory}, {1}, 0, {7}}));
  start_replica();
  receive_message(1,
                  {.type = MessageType::confirm, .forks = {{make_position(3, 1), {kForkTerm}, {1}, 0, {9}}}});
  EXPECT_FALSE(get_status().excluding_fork);
  receive_message(1, {.type = MessageType::confirm, .forks = {{{}, {kForkTerm}, {}, 0, {11}}}});
  EXPECT_TRUE(get_status().excluding_fork);
}

TEST_F(HistoryReplicaTest, ReinstatedCopyOfAnOnlyMemberYieldsToTheGrownCluster) {
  config.configured_membership = make_membership(1);
  write_log({3});
  disk.apply_write(plan_loss_acceptance(0, disk.metadata, {}, disk, kEarliestWallTime, 5).value());
  config.configured_membership = make_membership(3);
  start_replica();
  const Forks grown = {{.parent = make_position(3, 9), .term = {3}, .id = {7}}};
  ASSERT_EQ(replica->get_membership().forks.size(), 1);
  EXPECT_EQ(compare_histories(replica->get_membership().forks, grown), HistoryOrder::earlier);
  receive_message(1, {.type = MessageType::probe, .forks = grown});
  EXPECT_EQ(get_status().excluding_fork, grown.front());
}

TEST_F(HistoryReplicaTest, ReinstatedDiskWithOtherMembersAbstainsInItsHistory) {
  write_log({3});
  const LogWrite write = plan_loss_acceptance(0, disk.metadata, {}, disk, kEarliestWallTime, 5).value();
  EXPECT_TRUE(write.metadata.is_abstaining);
  EXPECT_EQ(write.metadata.term, Term{3});
  EXPECT_TRUE(write.entries.empty());
}

TEST_F(HistoryReplicaTest, LeaderCompletesAnUnfinishedRecoveryOfRelease04) {
  write_log({3});
  disk.metadata.term = {kForkTerm - 1};
  start_leader();
  EXPECT_EQ(get_last_sent(1, MessageType::append).forks, Forks({{make_position(3, 1), {kForkTerm}}}));
}

TEST_F(HistoryReplicaTest, OnlyACommitInTheCurrentTermSettlesEntries) {
  write_log({3, 3, 3});
  start_follower();
  receive_append(1, kForkTerm, make_position(3, 3), {3}, 4);
  EXPECT_EQ(get_commit_index(), 4);
  EXPECT_EQ(disk.metadata.settled_index, LogIndex{1});
  receive_append(1, kForkTerm, make_position(3, 4), {kForkTerm, kForkTerm}, 5);
  EXPECT_EQ(disk.metadata.settled_index, LogIndex{5});
}

// After a sync, the log needs no copy.
TEST_F(HistoryReplicaTest, RecoveryTakesTheSettledIndexOfEachPrefixOfItsLog) {
  write_log({1, 1, 1, 3, 3});
  start_replica();
  answer_probe_with(
      {1}, {.is_initialized = true, .is_disk_current = true, .position = make_position(2, 4), .index = {4}});
  answer_probe_with(
      {2, 3, 4},
      {.is_initialized = true, .is_disk_current = true, .position = make_position(3, 5), .index = {3}});

  answer_confirm({1, 2, 3, 4});
  ASSERT_EQ(get_status().role, Role::follower);
  EXPECT_EQ(disk.metadata.settled_index, LogIndex{3});
}

TEST_F(HistoryReplicaTest, FirstLeaderAcceptsNoProposalUntilItsLogIdIsCommitted) {
  start_leader();
  EXPECT_EQ(replica->propose_entry(Payload::copy_from("data")).error().code, ErrorCode::would_block);
  commit_log();
  propose_entries(1);
  const LogId id = get_status().log_identity.id;
  EXPECT_NE(id, LogId{});
  start_replica();
  EXPECT_TRUE(get_status().log_identity.is_committed());
  EXPECT_EQ(get_status().log_identity.id, id);
}

TEST_F(HistoryReplicaTest, RecoveryProbesALeaderThatNoKnownListHas) {
  start_replica();
  receive_message(7, {.type = MessageType::confirm});
  advance_time(config.heartbeat_interval);
  EXPECT_FALSE(list_sent(7, MessageType::probe).empty());
}

TEST_F(HistoryReplicaTest, UsedDisksWithoutAListWaitForTheOperator) {
  write_log({1});
  disk.metadata.initial_membership = {};
  start_replica();
  answer_probe({1, 2, 3, 4});
  EXPECT_TRUE(get_status().needs_list_confirmation);
  EXPECT_EQ(disk.metadata.generation, Generation{});
  replica->confirm_member_list();
  advance_time(config.heartbeat_interval);
  answer_probe({1, 2, 3, 4});
  answer_confirm({1, 2, 3, 4});
  EXPECT_EQ(get_status().role, Role::follower);
  EXPECT_EQ(get_status().term, Term{1});
}

}  // namespace
}  // namespace seqlink::consensus
