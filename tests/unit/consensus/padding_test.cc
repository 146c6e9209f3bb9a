// The window and the padding that keep two commands from sharing an index, and the proof that every leader
// pads.
#include "unit/consensus/replica_fixture.h"

namespace seqlink::consensus {
namespace {

constexpr std::uint64_t kForkTerm = 7 * kTermsPerHistory + 1;

class PaddingTest : public ReplicaFixture {
 protected:
  PaddingTest() {
    config.window_entries = 4;
    write_log({3, 3});
  }

  void start_committed_leader() {
    start_leader();
    commit_log();
  }

  [[nodiscard]] std::uint64_t get_last_index() const { return get_status().last_position.index.value; }
};

TEST_F(PaddingTest, FirstCommandFollowsThePaddingAndWaitsForTheFirstCommit) {
  start_leader();
  EXPECT_EQ(replica->propose_entry(Payload::copy_from("data")).value(), make_position(4, 7));
  process_output();
  EXPECT_EQ(get_last_index(), 6);
  acknowledge_index({1, 2}, 6);
  answer_confirm({1, 2});
  EXPECT_EQ(disk.entries.at({7}).data.get_text(), "data");
}

TEST_F(PaddingTest, CommandsBeyondTheWindowAreNeitherWrittenNorSent) {
  start_committed_leader();
  propose_entries(6);
  EXPECT_EQ(disk.metadata.last_index, LogIndex{10});
  EXPECT_EQ(get_last_sent(1, MessageType::append).entries.back().index, LogIndex{10});
  acknowledge_index({1, 2}, 7);
  answer_confirm({1, 2});
  EXPECT_EQ(disk.metadata.last_index, LogIndex{11});
}

TEST_F(PaddingTest, QueuedCommandsCountAsPendingBytes) {
  config.max_pending_bytes = 6 * kEntryBytes;
  start_committed_leader();
  propose_entries(6);
  EXPECT_EQ(replica->propose_entry(Payload::copy_from("data")).error().code, ErrorCode::would_block);
}

TEST_F(PaddingTest, QueuedMemberListBlocksTheNextOneAndTakesEffectInTheLog) {
  start_committed_leader();
  propose_entries(5);
  EXPECT_EQ(replica->propose_membership(make_membership(4)).value(), make_position(4, 12));
  EXPECT_EQ(replica->propose_membership(make_membership(4)).error().code, ErrorCode::would_block);
  EXPECT_EQ(replica->get_membership().count_voters(), 5);
  acknowledge_index({1, 2}, 10);
  answer_confirm({1, 2});
  EXPECT_EQ(replica->get_membership().count_voters(), 4);
}

TEST_F(PaddingTest, LeaderStoresThePaddedTermAtItsFirstCommit) {
  start_leader();
  EXPECT_EQ(disk.metadata.padded_term, Term{});
  commit_log();
  EXPECT_EQ(disk.metadata.padded_term, Term{4});
}

TEST(UniqueIndexTest, NeedsThePaddedTermInTheLogAndNoLaterRenumbering) {
  EXPECT_FALSE(has_unique_indexes({}, make_position(5, 9), {}));
  EXPECT_FALSE(has_unique_indexes({}, make_position(4, 9), {5}));
  EXPECT_TRUE(has_unique_indexes({}, make_position(5, 9), {5}));
  const Position last = make_position(kForkTerm, 20);
  EXPECT_TRUE(has_unique_indexes({{make_position(5, 9), {kForkTerm}, {9}}}, last, {5}));
  EXPECT_FALSE(has_unique_indexes({{make_position(4, 9), {kForkTerm}, {9}}}, last, {5}));
  EXPECT_FALSE(has_unique_indexes({{make_position(5, 9), {kForkTerm}, {8}}}, last, {5}));
  EXPECT_TRUE(has_unique_indexes({{make_position(5, 9), {kForkTerm}, {8}}}, last, {kForkTerm}));
}

TEST(UniqueIndexTest, MessageCarriesThePaddedTerm) {
  const auto lists = std::make_shared<MemberLists>(MemberLists{make_membership(3), make_membership(3)});
  for (const Term term : {Term{}, Term{kForkTerm}}) {
    for (PeerMessage message : {PeerMessage{.type = MessageType::append},
                                PeerMessage{.type = MessageType::probe_reply, .lists = lists}}) {
      message.run_id = {1, 1};
      message.padded_term = term;
      EXPECT_EQ(decode_message(encode_message(message)).value().padded_term, term);
    }
  }
}

}  // namespace
}  // namespace seqlink::consensus
