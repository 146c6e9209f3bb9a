// What a replica that does not read costs its callers, and their sources.
#include <numeric>

#include "integration/call_group/fixture.h"

namespace seqlink::test {
namespace {

using testing::Each;
using testing::StartsWith;

constexpr std::size_t kLimitBytes = 8 * kMiB;
constexpr std::size_t kPayloadBytes = 32 * kKiB;
constexpr std::size_t kWriteCount = 4 * kLimitBytes / kPayloadBytes;

// The caller is a primary, which forwards each message of `client` to its first `target_count` replicas.
class PrimaryTest : public CallGroupTest {
 protected:
  void start_primary(std::size_t target_count,
                     const std::function<CallGroupOptions(std::uint64_t)>& make_write_options) {
    start_nodes(3, make_limited_config(1, kLimitBytes), {.on_message = [=, this](Delivery& delivery) {
                  const std::uint64_t index = get_message_index(delivery.message);
                  EXPECT_TRUE(call_group(make_targets(target_count, index, kPayloadBytes),
                                         make_write_options(index), make_callback()));
                }});
    client.emplace(make_config(9));
    client_session = client->connect_to(*caller);
  }

  void pause_replica(std::size_t index) {
    pauses.push_back(replicas[index].node.open_session("daemon.1").acquire_pause(kRequestChannel));
  }

  // Those of the calls, in the order of their delivery.
  [[nodiscard]] std::vector<std::uint64_t> get_replicated_indexes(std::size_t replica_index) const {
    std::vector<std::uint64_t> indexes;
    for (const DeliveryRecord& delivery : replicas[replica_index].node.get_deliveries()) {
      if (delivery.channel == kRequestChannel) indexes.push_back(delivery.index);
    }
    return indexes;
  }

  std::optional<TestNode> client;
  Session client_session;
  std::vector<DeliveryPause> pauses;
  SharedList<std::uint64_t> unsent_indexes;  // Of the first replica.
  std::atomic<std::size_t> reported_count = 0;
};

class LaggingReplicaTest : public PrimaryTest, public testing::WithParamInterface<std::size_t> {};

TEST_P(LaggingReplicaTest, GetsItsCallsInOrderWhileItsShareLastsAndDoesNotHoldTheSource) {
  start_primary(3, [this](std::uint64_t index) {
    CallGroupOptions options = make_options(GetParam());
    options.on_other_result = [this, index](std::size_t call_index, const Session&, CallResult& result) {
      if (call_index != 0) return;
      if (result.is_never_sent()) unsent_indexes.append_value(index);
      ++reported_count;
    };
    return options;
  });
  pause_replica(0);
  std::size_t max_deferred_bytes = 0;
  for (std::uint64_t index = 0; index < kWriteCount; ++index) {
    send_messages(client_session, index, 1);
    ASSERT_TRUE(client_session.flush(kTestTimeout));
    if (index % 16 != 15) continue;
    ASSERT_THAT(outcomes.take_values(16), Each(StartsWith("won")));
    max_deferred_bytes =
        std::max<std::size_t>(max_deferred_bytes, sessions[0].get_status().deferred_messages * kPayloadBytes);
  }
  // An entry of a withdrawn call can count until its report has run.
  EXPECT_GT(max_deferred_bytes, 0U);
  EXPECT_LE(max_deferred_bytes, kLimitBytes / 32 + 17 * kPayloadBytes);
  EXPECT_LE((*caller)->get_metrics().peak_send_queue_bytes, kLimitBytes);
  EXPECT_GT(unsent_indexes.get_count(), kWriteCount / 2);

  pauses.clear();
  ASSERT_TRUE(wait_until([&] { return reported_count == kWriteCount; }));
  std::vector<std::uint64_t> indexes = get_replicated_indexes(0);
  EXPECT_TRUE(std::ranges::is_sorted(indexes));
  std::ranges::copy(unsent_indexes.take_values(0), std::back_inserter(indexes));
  std::ranges::sort(indexes);
  std::vector<std::uint64_t> expected_indexes(kWriteCount);
  std::iota(expected_indexes.begin(), expected_indexes.end(), 0);
  EXPECT_EQ(indexes, expected_indexes);
}

INSTANTIATE_TEST_SUITE_P(RequiredCounts, LaggingReplicaTest, testing::Values(1, 2));

TEST_F(PrimaryTest, HoldsTheSourceUntilRequiredCountCallsAreAccepted) {
  start_primary(3, [this](std::uint64_t) { return make_options(2); });
  pause_replica(0);
  pause_replica(1);
  // Once two channels are full, one call is accepted, and the write stays unconfirmed.
  std::uint64_t count = 0;
  const auto has_deferred_call = [&](std::size_t index) {
    return sessions[index].get_status().deferred_messages > 0;
  };
  while (!has_deferred_call(0) || !has_deferred_call(1)) {
    ASSERT_LT(count, kWriteCount);
    send_messages(client_session, count++, 1);
    ASSERT_TRUE(wait_until([&] { return get_replicated_indexes(2).size() == count; }));
  }
  const bool is_confirmed = client_session.flush(100ms).has_value();
  // On a slow machine, the stuck replicas' calls may have been withdrawn.
  EXPECT_TRUE(!is_confirmed || (*caller)->get_metrics().calls_withdrawn > 0);
  pauses.pop_back();
  EXPECT_TRUE(client_session.flush(kTestTimeout));
  std::ignore = outcomes.take_values(count);
}

TEST_F(PrimaryTest, SparesKeepTheSourceRunningBesideAFailedReplica) {
  start_primary(2, [this](std::uint64_t) { return make_spare_options(/*hedges_late_calls=*/false); });
  pause_replica(0);
  (*caller)->set_peer_available("daemon.2", false);
  for (std::uint64_t index = 0; index < kWriteCount; index += 16) {
    send_messages(client_session, index, 16);
    ASSERT_THAT(outcomes.take_values(16), Each("won [1 2]"));
  }
  EXPECT_TRUE(client_session.flush(kTestTimeout));
  EXPECT_LE((*caller)->get_metrics().peak_send_queue_bytes, kLimitBytes);
}

TEST_F(PrimaryTest, GroupWithoutASourceIsRefusedAsAWholeUntilTheWritableEvent) {
  std::atomic<bool> is_writable = false;
  start_nodes(2, make_limited_config(1, kLimitBytes),
              {.on_writable = [&](const Session&) { is_writable = true; }});
  pause_replica(1);
  std::uint64_t count = 0;
  Result<CallGroupHandle> group;
  while ((group = call_group(make_targets(2, count, kPayloadBytes), make_options(), make_callback()))) {
    ASSERT_LT(++count, kWriteCount);
    ASSERT_TRUE(sessions[0].flush(kTestTimeout));
    is_writable = false;
  }
  EXPECT_EQ(group.error().code, ErrorCode::would_block);
  EXPECT_LE(sessions[1].get_status().deferred_messages, 1U);
  pauses.clear();
  std::ignore = outcomes.take_values(count);
  EXPECT_TRUE(wait_until([&] { return is_writable.load(); }));
  EXPECT_EQ(get_replicated_indexes(0).size(), count);
  EXPECT_TRUE(
      wait_until([&] { return call_group(make_targets(2), make_options(), make_callback()).has_value(); }));
  EXPECT_THAT(outcomes.take_values(1), testing::ElementsAre("won [0 1]"));
  caller.reset();
}

TEST_F(PrimaryTest, ChannelContinuesOnlyAfterTheReportOfACallThatIsNeverSent) {
  start_nodes(2, make_limited_config(1, kLimitBytes));
  pause_replica(0);
  SharedList<std::shared_ptr<const void>> holds;
  std::uint64_t count = 0;
  for (; holds.get_count() == 0; ++count) {
    ASSERT_LT(count, kWriteCount);
    CallGroupOptions options = make_options(1);
    options.on_other_result = [&, count](std::size_t, const Session&, CallResult& result) {
      if (!result.is_never_sent()) return;
      unsent_indexes.append_value(count);
      holds.append_value(result.hold_later_messages());
    };
    ASSERT_TRUE(call_group(make_targets(2, count, kPayloadBytes), options, make_callback()));
    std::ignore = outcomes.take_values(1);
  }
  const std::uint64_t first_unsent_index = unsent_indexes.take_values(1).at(0);
  pauses.clear();
  ASSERT_TRUE(wait_until([&] { return get_replicated_indexes(0).size() >= first_unsent_index; }));
  ASSERT_TRUE(call_group(make_targets(2, count), make_options(1), make_callback()));
  std::ignore = outcomes.take_values(1);
  EXPECT_EQ(get_error_code(sessions[0].flush(100ms)), ErrorCode::timed_out);
  EXPECT_EQ(get_replicated_indexes(0).size(), first_unsent_index);
  EXPECT_TRUE(wait_until([&] {
    std::ignore = holds.take_values(0);
    return get_replicated_indexes(0).back() == count;
  }));
  caller.reset();
}

}  // namespace
}  // namespace seqlink::test
