// Changes of the member list, from the side of the leader and of a follower.
#include "unit/consensus/replica_fixture.h"

namespace seqlink::consensus {
namespace {

class MembershipTest : public ReplicaFixture {
 protected:
  Result<Position> propose_without(Peers removed_ids) {
    Membership membership = replica->get_membership();
    for (const MonitorId id : removed_ids) membership.members.erase(id);
    return propose_list(membership);
  }
  Result<Position> propose_with(MonitorId id, bool is_voter) {
    Membership membership = replica->get_membership();
    membership.members[id] = {"monitor." + std::to_string(id), "192.0.2.9:7100", is_voter};
    return propose_list(membership);
  }
  Result<Position> propose_list(const Membership& membership) {
    Result<Position> position = replica->propose_membership(membership);
    process_output();
    return position;
  }
};

TEST_F(MembershipTest, LearnerCountsOnlyAfterItHasCaughtUp) {
  start_leader();
  commit_log();
  ASSERT_TRUE(propose_with(5, false));
  acknowledge_index({1, 5}, 2);
  advance_time(10ms);
  EXPECT_EQ(get_commit_index(), 1);
  commit_log();
  advance_time(config.heartbeat_interval);
  EXPECT_TRUE(replica->get_membership().has_voter(5));
  EXPECT_EQ(replica->get_membership().get_majority(), 4);
}

TEST_F(MembershipTest, SilentLearnerIsNeverPromoted) {
  start_leader();
  commit_log();
  ASSERT_TRUE(propose_with(5, false));
  commit_log();
  advance_time(1s);
  EXPECT_FALSE(replica->get_membership().has_voter(5));
}

TEST_F(MembershipTest, WaitsForACommitOfItsTermAndOfThePreviousList) {
  start_leader();
  EXPECT_EQ(propose_without({4}).error().code, ErrorCode::would_block);
  commit_log();
  ASSERT_TRUE(propose_without({4}));
  EXPECT_EQ(propose_without({3}).error().code, ErrorCode::would_block);
  commit_log();
  EXPECT_TRUE(propose_without({3}));
}

TEST_F(MembershipTest, RefusesTwoRemovalsANewVoterAndItsOwnRemoval) {
  start_leader();
  commit_log();
  EXPECT_EQ(propose_without({3, 4}).error().code, ErrorCode::invalid_argument);
  EXPECT_EQ(propose_with(5, true).error().code, ErrorCode::invalid_argument);
  EXPECT_EQ(propose_without({0}).error().code, ErrorCode::invalid_argument);
}

TEST_F(MembershipTest, ReplacedEntryTakesItsListWithIt) {
  start_follower();
  Membership membership = make_membership(4);
  membership.index = {1};
  receive_message(1, {.type = MessageType::append,
                      .term = {1},
                      .entries = {{{1}, {1}, Payload::adopt_string(encode_membership(membership))}}});
  EXPECT_EQ(replica->get_membership(), membership);
  receive_append(2, 2, {}, {2});
  EXPECT_EQ(replica->get_membership(), make_membership(5));
}

TEST_F(MembershipTest, RecoversAlthoughALearnerAloneHoldsItsRemoval) {
  start_replica();
  const Membership initial = make_membership(5);
  Membership without_replica = make_membership(6);
  without_replica.members.erase(0);
  without_replica.members.at(5).is_voter = false;
  const PeerMessage probe = get_last_sent(1, MessageType::probe);
  receive_message(5, {.type = MessageType::probe_reply,
                      .is_initialized = true,
                      .term = {1},
                      .echoed_run_id = probe.run_id,
                      .position = make_position(1, 9),
                      .origin = initial.compute_fingerprint(),
                      .lists = std::make_shared<MemberLists>(MemberLists{initial, without_replica})});
  answer_probe({1, 2, 3});
  answer_confirm({1, 2, 3});
  EXPECT_EQ(get_status().role, Role::follower);
}

TEST_F(MembershipTest, StoredListOverridesTheConfiguredOne) {
  start_follower();
  config.configured_membership = make_membership(1);
  start_replica();
  advance_time(10s);
  EXPECT_EQ(get_status().role, Role::recovering);
  EXPECT_EQ(replica->get_membership(), make_membership(5));
}

TEST(MembershipEncodingTest, RefusesAnEntryWithAMalformedList) {
  for (const std::string& data :
       {std::string("M\xff"), encode_membership({.index = {1}}), encode_membership(make_membership(3))}) {
    const PeerMessage message{.type = MessageType::append,
                              .term = {1},
                              .run_id = {1, 1},
                              .entries = {{{1}, {1}, Payload::copy_from(data)}}};
    EXPECT_THAT(decode_message(encode_message(message)).error().message, testing::HasSubstr("member list"));
  }
}

TEST(MembershipEncodingTest, GivesSimilarNamesDifferentIds) {
  EXPECT_EQ(get_monitor_id("monitor.7"), 7);
  for (const char* name : {"monitor.07", "monitor.7a", "monitor.4294967303"})
    EXPECT_NE(get_monitor_id(name), 7);
  EXPECT_NE(get_monitor_id("monitor.a"), get_monitor_id("monitor.0"));
}

}  // namespace
}  // namespace seqlink::consensus
