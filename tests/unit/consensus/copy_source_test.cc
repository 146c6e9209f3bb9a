// Which log a recovering monitor adopts and copies, and what a start takes from the store.
#include "unit/consensus/replica_fixture.h"

namespace seqlink::consensus {
namespace {

class CopySourceTest : public ReplicaFixture {
 protected:
  // Monitors 1 and 2 have the same log, and monitor 1 has trimmed it.
  void start_copy_from_trimmed_log() {
    start_replica();
    answer_probe({1, 2}, {1}, make_position(1, 2));
    answer_probe({3, 4});
    answer_confirm({1, 2, 3, 4});
    answer_as_trimmed(1);
  }

  void answer_as_trimmed(MonitorId provider) {
    ASSERT_EQ(get_status().copy_provider, provider);
    answer_request({provider}, {.type = MessageType::copy_reply,
                                .is_accepted = true,
                                .is_trimmed = true,
                                .term = {1},
                                .position = make_position(1, 2)});
  }
};

TEST_F(CopySourceTest, CopiesAnotherLogInsteadOfTheStoreOfATrimmedOne) {
  start_copy_from_trimmed_log();
  ASSERT_EQ(get_status().copy_provider, 2);
  answer_request({2}, {.type = MessageType::copy_reply,
                       .is_accepted = true,
                       .term = {1},
                       .entries = make_entries(0, {1, 1})});
  EXPECT_EQ(get_status().role, Role::follower);
  EXPECT_FALSE(sync_request);
}

TEST_F(CopySourceTest, SyncsIfTheOtherLogEndsBelowTheTarget) {
  start_copy_from_trimmed_log();
  answer_request({2}, {.type = MessageType::copy_reply, .is_accepted = true, .term = {1}});
  answer_as_trimmed(1);
  ASSERT_TRUE(sync_request);
  EXPECT_EQ(sync_request->provider, 1);
}

TEST_F(CopySourceTest, AppliedEntryIsSettledUnlessAForkCanHaveRenumberedIt) {
  const auto get_index_after_start = [this](Position applied) {
    const AppliedState store{.unflushed_position = applied};
    auto started =
        Replica::create(config, disk.metadata, store, 0, disk, [this] { return generator(); }, now);
    return started.value()->get_status().commit_index.value;
  };
  write_log({1, 1, 2, 2});
  EXPECT_EQ(get_index_after_start(make_position(1, 2)), 2);
  disk.metadata.settled_index = LogIndex{1};
  EXPECT_EQ(get_index_after_start(make_position(1, 2)), 1);
  EXPECT_EQ(get_index_after_start(make_position(2, 3)), 3);
  EXPECT_EQ(get_index_after_start(make_position(2, 5)), 1);
}

}  // namespace
}  // namespace seqlink::consensus
