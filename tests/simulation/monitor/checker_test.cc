// Each checker is given a history that contains its violation.
#include "simulation/monitor/checker.h"

#include <gmock/gmock.h>

#include "simulation/monitor/history.h"

namespace seqlink::monitor_simulation {
namespace {

using consensus::Position;
using consensus::Role;
using testing::StartsWith;

// Monitor 0 of 3 leads term 1, and has committed index 1 together with monitor 1.
class MonitorCheckerTest : public testing::Test {
 protected:
  static constexpr Position kCommitted{{1}, {1}};

  MonitorCheckerTest() {
    for (const MonitorId id : {0, 1, 2}) {
      checker.observe_start(id, Damage::none);
      observe_step(id, {.role = Role::follower}, {});
    }
    observe_step(0, {.role = Role::candidate, .term = {1}, .voted_for = 0}, {});
    observe_step(1, follower, {});
    consensus::ReplicaStatus leader = follower;
    leader.role = Role::leader;
    leader.commit_index = {1};
    observe_step(0, leader, {kCommitted, 7});
    EXPECT_EQ(scheduler.get_violation(), "");
  }

  void observe_step(MonitorId id, const consensus::ReplicaStatus& status, StoreSummary store) {
    checker.observe_step(id, status, store, checker.get_members());
  }

  Scheduler scheduler{1};
  Checker checker{scheduler, 3, 3};
  consensus::ReplicaStatus follower{
      .role = Role::follower, .term = {1}, .voted_for = 0, .last_position = kCommitted};
};

TEST_F(MonitorCheckerTest, DetectsAnIntactDiskThatAbstains) {
  observe_step(2, {.is_abstaining = true}, {});
  EXPECT_THAT(scheduler.get_violation(), StartsWith("false_abstention"));
}

TEST_F(MonitorCheckerTest, DetectsAUsedDiskThatAbstainsBesideAnotherMachineOfItsName) {
  checker.observe_step(2, {}, {}, checker.get_members(), {1});
  checker.observe_step(5, {}, {}, checker.get_members(), {2});
  EXPECT_EQ(scheduler.get_violation(), "");
  observe_step(2, {.is_abstaining = true}, {});
  EXPECT_THAT(scheduler.get_violation(), StartsWith("false_abstention"));
}

TEST_F(MonitorCheckerTest, DetectsTwoLeaders) {
  observe_step(2, {.role = Role::leader, .term = {1}}, {});
  EXPECT_THAT(scheduler.get_violation(), StartsWith("two_leaders"));
}

TEST_F(MonitorCheckerTest, DetectsALeaderWithoutACommittedEntry) {
  observe_step(2, {.role = Role::leader, .term = {2}}, {});
  EXPECT_THAT(scheduler.get_violation(), StartsWith("lost_entry"));
}

TEST_F(MonitorCheckerTest, DetectsADifferentDigest) {
  observe_step(1, follower, {kCommitted, 8});
  EXPECT_THAT(scheduler.get_violation(), StartsWith("diverged_store"));
}

TEST_F(MonitorCheckerTest, DetectsAVoterThatDidNotCatchUp) {
  checker.observe_start(1, Damage::empty);
  observe_step(1, {}, {});
  observe_step(1, {.role = Role::follower}, {});
  EXPECT_THAT(scheduler.get_violation(), StartsWith("voter_behind"));
}

TEST_F(MonitorCheckerTest, DetectsAForgottenEntryOnAGoodDisk) {
  checker.observe_start(1, Damage::none);
  observe_step(1, {.term = {1}, .voted_for = 0}, {});
  EXPECT_THAT(scheduler.get_violation(), StartsWith("entry_on_minority"));
}

TEST_F(MonitorCheckerTest, DetectsAForgottenVoteOnAGoodDisk) {
  checker.observe_start(1, Damage::none);
  observe_step(1, {.term = {1}, .last_position = kCommitted}, {});
  EXPECT_THAT(scheduler.get_violation(), StartsWith("vote_on_minority"));
}

TEST_F(MonitorCheckerTest, DetectsALaterLogWithoutTheCommittedEntry) {
  observe_step(2, {.role = Role::follower, .term = {2}, .last_position = {{2}, {1}}}, {});
  EXPECT_THAT(scheduler.get_violation(), StartsWith("replaceable_entry"));
}

class HistoryCheckerTest : public MonitorCheckerTest {
 protected:
  static constexpr consensus::Term kForkTerm{consensus::kTermsPerHistory};

  HistoryCheckerTest() { checker.allow_loss(); }

  void observe_fork(MonitorId id, Role role, consensus::Term term = kForkTerm) {
    MemberSets members = checker.get_members();
    members.forks = {{.term = term, .id = {7}}};
    observe_step(id, {.role = role}, {});
    checker.observe_step(id, {.role = role, .term = term, .last_position = {term, {1}}}, {}, members);
  }
};

TEST_F(HistoryCheckerTest, DetectsAFollowerThatEntersAnotherHistory) {
  observe_fork(2, Role::follower);
  EXPECT_THAT(scheduler.get_violation(), StartsWith("crossed_history"));
}

TEST_F(HistoryCheckerTest, DetectsASourceWithoutAFencedMajority) {
  checker.observe_fence(2, kForkTerm, {});
  observe_fork(2, Role::recovering);
  EXPECT_THAT(scheduler.get_violation(), StartsWith("unfenced_majority"));
}

TEST_F(HistoryCheckerTest, DetectsALessRecentSource) {
  checker.observe_fence(1, kForkTerm, {.is_initialized = true, .last_position = kCommitted});
  checker.observe_fence(2, kForkTerm, {});
  observe_fork(2, Role::recovering);
  EXPECT_THAT(scheduler.get_violation(), StartsWith("less_recent_source"));
}

TEST_F(HistoryCheckerTest, DetectsTwoSources) {
  for (const MonitorId source : {1, 2}) {
    const consensus::Term term{source * consensus::kTermsPerHistory};
    for (const MonitorId id : {1, 2}) checker.observe_fence(id, term, {});
    observe_fork(source, Role::recovering, term);
  }
  EXPECT_THAT(scheduler.get_violation(), StartsWith("two_sources"));
}

TEST_F(HistoryCheckerTest, DetectsADeletedWriteBeyondTheFaultBudget) {
  checker.observe_applied_command(kCommitted);
  for (const MonitorId id : {0, 2}) checker.observe_fence(id, kForkTerm, {});
  observe_fork(2, Role::recovering);
  observe_step(1, {}, {});
  EXPECT_THAT(scheduler.get_violation(), StartsWith("deleted_write"));
}

class ConflictCheckerTest : public HistoryCheckerTest {
 protected:
  // The leader appends an entry as it resigns, misses a recovery that lacks the entry, and stops.
  void observe_conflict(std::uint64_t data_bytes) {
    consensus::ReplicaStatus resigned = follower;
    resigned.last_position.index = {2};
    resigned.commit_index = {1};
    resigned.uncommitted_bytes = consensus::kEntryOverheadBytes + data_bytes;
    observe_step(0, resigned, {kCommitted, 7});

    consensus::ReplicaStatus source = follower;
    source.role = Role::recovering;
    for (const MonitorId id : {1, 2}) checker.observe_fence(id, kForkTerm, {});
    observe_step(1, source, {});
    MemberSets members = checker.get_members();
    members.forks = {{.parent = kCommitted, .term = kForkTerm, .id = {7}}};
    source.term = kForkTerm;
    source.last_position = {kForkTerm, {2}};
    source.voted_for = consensus::kAbstained;
    checker.observe_step(1, source, {}, members);

    resigned.excluding_fork = members.forks.back();
    observe_step(0, resigned, {kCommitted, 7});
  }
};

TEST_F(ConflictCheckerTest, DetectsAStopForAnEmptyEntry) {
  observe_conflict(0);
  EXPECT_THAT(scheduler.get_violation(), StartsWith("false_conflict"));
}

TEST_F(ConflictCheckerTest, AcceptsAStopForACommandOfALeaderThatResignedInTheSameStep) {
  observe_conflict(10);
  EXPECT_EQ(scheduler.get_violation(), "");
}

// A put at index 5, then a get that sees it.
class MonitorHistoryTest : public testing::Test {
 protected:
  MonitorHistoryTest() {
    put.request.mutable_write()->set_key("key");
    put.request.mutable_write()->set_value("value");
    put.response.emplace().set_index(5);
    put.response->set_is_applied(true);
    get.request.mutable_get()->set_key("key");
    get.response.emplace().set_index(5);
    client::proto::Entry& entry = *get.response->add_entries();
    entry.set_key("key");
    entry.set_value("value");
    entry.set_version(5);
    put.commit_index_at_end = get.commit_index_at_start = get.commit_index_at_end = 5;
    EXPECT_EQ(find_violation({{put, get}}), "");
  }

  Operation put;
  Operation get;
};

TEST_F(MonitorHistoryTest, DetectsAStaleRead) {
  get.response.emplace().set_index(4);
  EXPECT_THAT(find_violation({{put, get}}), StartsWith("stale_read"));
}

TEST_F(MonitorHistoryTest, DetectsALostWrite) {
  get.response->clear_entries();
  EXPECT_THAT(find_violation({{put, get}}), StartsWith("not_linearizable"));
}

TEST_F(MonitorHistoryTest, DetectsAWriteThatSawItsOwnEarlierAttempt) {
  put.response->set_previous_version(3);
  EXPECT_THAT(find_violation({{put}}), StartsWith("not_linearizable"));
}

TEST_F(MonitorHistoryTest, DetectsAWatchWithAPartOfATransactionAndAWrongResult) {
  Operation transaction{
      .commit_index_at_start = 5, .response = client::proto::Response(), .commit_index_at_end = 6};
  Operation watch = transaction;
  watch.request.mutable_watch()->set_after_version(5);
  watch.response->set_index(6);
  transaction.response->set_index(6);
  transaction.response->set_is_applied(true);
  for (const char* key : {"first", "second"}) {
    auto& operation = *transaction.request.mutable_transaction()->add_operations();
    operation.set_kind(client::proto::Transaction::Operation::PUT);
    operation.set_key(key);
    client::proto::Entry& change = *watch.response->add_entries();
    change.set_key(key);
    change.set_version(6);
  }
  EXPECT_EQ(find_violation({{put, transaction, watch}}), "");
  watch.response->mutable_entries()->RemoveLast();
  EXPECT_THAT(find_violation({{put, transaction, watch}}), StartsWith("wrong_changes"));
  transaction.response->mutable_transaction_result()->set_deleted_key_count(1);
  EXPECT_THAT(find_violation({{put, transaction}}), StartsWith("not_linearizable"));
}

TEST_F(MonitorHistoryTest, DetectsAStoreWithoutAConfirmedWrite) {
  EXPECT_EQ(find_violation({{put}, {{4, {}}}}), "");
  EXPECT_THAT(find_violation({{put}, {{5, {}}}}), StartsWith("diverged_store"));
}

}  // namespace
}  // namespace seqlink::monitor_simulation
