#include "consensus/history.h"

#include <gtest/gtest-spi.h>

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

TEST(HistoryTest, RestoredLogWithoutEntriesMatchesOnlyLaterRestoresOfItsBackup) {
  constexpr std::uint64_t kDigest = std::uint64_t{5} << 60;
  const auto make_identity = [](std::uint64_t digest, std::uint64_t first_index, std::uint64_t entry_count) {
    return make_committed_identity(make_restored_log_id(digest, {first_index}), {first_index + entry_count});
  };
  const LogIdentity restored = make_identity(kDigest, 2000, 0);
  for (const LogIdentity& other :
       {make_identity(kDigest, 1000, 0), make_identity(kDigest, 2000, 1), make_identity(kDigest, 3000, 1)}) {
    EXPECT_FALSE(restored.conflicts_with(other)) << other.id.value;
    EXPECT_FALSE(other.conflicts_with(restored)) << other.id.value;
  }
  for (const LogIdentity& other : {make_identity(kDigest, 1000, 1), make_identity(2 * kDigest, 3000, 0),
                                   make_committed_identity({}, {})}) {
    EXPECT_TRUE(restored.conflicts_with(other)) << other.id.value;
    EXPECT_TRUE(other.conflicts_with(restored)) << other.id.value;
  }
  EXPECT_TRUE(make_identity(kDigest, 2000, 1).conflicts_with(make_identity(kDigest, 3000, 1)));
}

using HistoryReplicaTest = ReplicaFixture;

TEST_F(HistoryReplicaTest, MonitorWithAGivenUpEntryStops) {
  write_log(std::vector<std::uint64_t>(11, 3));
  start_follower(make_position(3, 11));
  receive_message(1, {.type = MessageType::confirm, .forks = make_forks()});
  advance_time(1s);
  EXPECT_EQ(get_status().excluding_fork, make_forks().front());
  EXPECT_FALSE(replica->can_provide_copy());
  EXPECT_TRUE(sent.empty());
}

// The peers have a term of a new history and no fork yet. Their log would replace the data at index 2.
class PendingForkTest : public ReplicaFixture {
 protected:
  PendingForkTest() {
    write_log({1, 1});
    start_replica();
  }

  void offer_copy(std::uint64_t settled_index = 1) {
    advance_time(2 * config.heartbeat_interval);
    answer_probe_with({1, 2, 3}, {.is_initialized = true,
                                  .is_disk_current = true,
                                  .term = {kForkTerm},
                                  .position = make_position(2, 2),
                                  .index = {settled_index}});
    advance_time(config.heartbeat_interval);
    answer_confirm({1, 2, 3});
    const Position previous = get_last_sent(1, MessageType::copy).position;
    std::vector<Entry> entries = make_entries(0, {1, 2});
    std::erase_if(entries, [&](const Entry& entry) { return entry.index <= previous.index; });
    answer_request({1}, {.type = MessageType::copy_reply,
                         .is_accepted = true,
                         .term = {kForkTerm},
                         .position = previous,
                         .index = {settled_index},
                         .entries = entries});
  }
};

TEST_F(PendingForkTest, MonitorKeepsItsDataAndStopsIfNoForkFollows) {
  offer_copy();
  EXPECT_EQ(get_status().role, Role::recovering);
  EXPECT_FALSE(get_status().excluding_fork);
  advance_time(10s);
  offer_copy();
  EXPECT_TRUE(get_status().excluding_fork);
  EXPECT_EQ(get_status().last_position, make_position(1, 2));
}

TEST_F(PendingForkTest, MonitorAdoptsTheLogOnceItGetsTheCommand) {
  offer_copy();
  EXPECT_EQ(get_status().last_position, make_position(1, 2));
  replica->force_recovery({{0, 1, 2, 3}, kEarliestWallTime});
  offer_copy();
  EXPECT_EQ(get_status().role, Role::follower);
  EXPECT_EQ(get_status().last_position, make_position(2, 2));
}

TEST_F(PendingForkTest, MonitorAdoptsACommittedReplacement) {
  offer_copy(2);
  EXPECT_EQ(get_status().role, Role::follower);
  EXPECT_EQ(get_status().last_position, make_position(2, 2));
}

TEST_F(HistoryReplicaTest, ForkOfAnAbandonedHistoryOrOfADeposedLeaderStopsNoMonitor) {
  write_log(std::vector<std::uint64_t>(11, 3));
  start_follower(make_position(3, 11));
  receive_append(1, kForkTerm + 1, make_position(3, 11));
  receive_message(2, {.type = MessageType::append, .term = {kForkTerm}, .forks = make_forks()});
  receive_append(1, kForkTerm + kTermsPerHistory, make_position(3, 11));
  receive_message(2, {.type = MessageType::confirm, .forks = make_forks()});
  EXPECT_EQ(get_status().role, Role::follower);
}

TEST_F(HistoryReplicaTest, ForcedRecoveryClaimsAGenerationFarAboveAllKnownOnes) {
  write_log({1});
  start_replica();
  replica->force_recovery({{0, 1, 2}, kEarliestWallTime});
  answer_probe_with({1, 2}, {.registrations = {{4, {{std::uint64_t{7} << 32}}}}});
  EXPECT_GT(disk.metadata.generation.value >> 32, 7 + 1000);
}

TEST_F(HistoryReplicaTest, LeaderOfANewHistorySendsItsForkBeforeItCommits) {
  write_log({3});
  disk.metadata.term = {kForkTerm - 1};
  start_leader();
  EXPECT_EQ(get_last_sent(1, MessageType::append).forks, Forks({{make_position(3, 1), {kForkTerm}}}));
  EXPECT_THAT(get_last_sent(1, MessageType::confirm).forks, testing::IsEmpty());
}

TEST_F(HistoryReplicaTest, RepeatedCopyStaysInTheHistoryOfItsCommand) {
  disk.metadata.is_initialized = false;
  start_replica();
  RecoveryCommand command{{0, 1, 2}, kEarliestWallTime};
  command.highest_term = Term{3};
  replica->force_recovery(command);
  const auto answer_round = [&](Position position) {
    answer_probe_with({1}, {.is_initialized = true, .term = position.term, .position = position});
    answer_probe_with({2}, {});
    advance_time(config.heartbeat_interval);
    answer_confirm({1, 2});
  };
  answer_round(make_position(3, 1));
  answer_request({1}, {.type = MessageType::copy_reply});  // A refusal restarts the probing, as a sync does.
  advance_time(config.heartbeat_interval);
  const std::uint64_t leader_term = get_next_history_term({3}, command.time).value + 1;
  answer_round(make_position(leader_term, 2));
  answer_request({1}, {.type = MessageType::copy_reply,
                       .is_accepted = true,
                       .term = {leader_term},
                       .entries = make_entries(0, {3, leader_term})});
  EXPECT_TRUE(replica->get_metadata().is_initialized);
  EXPECT_EQ(get_status().term.value, leader_term);
}

TEST_F(HistoryReplicaTest, LeaderOfTheNewHistoryExemptsNoReplacedData) {
  write_log({1, 1});
  start_follower();
  const Forks forks = {{make_position(2, 2), {kForkTerm}, {1}}};
  PeerMessage append{
      .type = MessageType::append, .term = {kForkTerm}, .position = make_position(2, 2), .forks = forks};
  receive_message(1, append);  // Fails log matching.
  ASSERT_EQ(get_status().leader, 1);
  receive_message(1, {.type = MessageType::confirm, .term = {kForkTerm}});
  append.position = make_position(1, 1);
  append.entries = make_entries(1, {2});
  receive_message(1, append);
  EXPECT_EQ(get_status().excluding_fork, forks.front());
  EXPECT_EQ(get_status().last_position, make_position(1, 2));
}

using HistoryKnownIssueTest = ReplicaFixture;

TEST_F(HistoryKnownIssueTest, CandidateWithoutTheKeptDataGetsNoVoteToStartAHistory) {
  write_log({1, 1});
  start_follower();
  const bool is_granted = request_vote(1, kForkTerm, make_position(2, 2));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_granted), "is_granted");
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
  replica->force_recovery({{0, 1, 2, 3, 4}, kEarliestWallTime});
  advance_time(config.heartbeat_interval);
  answer_probe({1, 2, 3, 4});
  answer_confirm({1, 2, 3, 4});
  EXPECT_EQ(get_status().role, Role::follower);
  EXPECT_EQ(get_status().term, Term{1});
}

}  // namespace
}  // namespace seqlink::consensus
