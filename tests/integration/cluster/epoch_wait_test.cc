// Messages that wait for their min_map_epoch, against real monitors.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "integration/cluster/member_fixture.h"
#include "seqlink/cluster_client.h"

namespace seqlink::test {
namespace {

using namespace std::chrono_literals;

class EpochWaitTest : public ClusterMemberTest {
 protected:
  EpochWaitTest() { start_cluster({.daemon_count = 2}); }

  ClusterMember& join_member(const ClusterConfig& config) {
    ClusterMember& member = *start_member(config).member;
    unwrap_result(member.wait_until_joined(kTimeout));
    return member;
  }

  // `subscriber` waits for an epoch that no monitor has.
  void expect_subscriptions_at_every_monitor(const auto& subscriber) {
    wait_until("a subscription at every monitor", [&] {
      EXPECT_FALSE(subscriber.wait_for_map_epoch({1'000'000}, {}));
      // This error describes each session with a monitor.
      const std::string text = subscriber.list_map_changes({1'000'000}, {}).error().message;
      return std::ranges::all_of(
          std::array{"monitor.0", "monitor.1", "monitor.2"},
          [&](const std::string& name) { return text.find(name + " is connected") != std::string::npos; });
    });
  }
};

TEST_F(EpochWaitTest, DaemonAsksFurtherMonitorsForAMissingEpoch) {
  expect_subscriptions_at_every_monitor(join_member(load_config(0)));
}

TEST_F(EpochWaitTest, ClientAsksFurtherMonitorsForAMissingEpoch) {
  std::ignore = create_client("client.0");  // Issues the certificate.
  const auto client = unwrap_result(
      ClusterClient::create(unwrap_result(load_process_config(get_layout().get_config_path("client.0")))));
  const MapEpoch epoch = unwrap_result(get_client().set_map_value("placement", "1")).epoch;
  unwrap_result(client->wait_for_map_epoch(epoch, kTimeout));
  expect_subscriptions_at_every_monitor(*client);
}

TEST_F(EpochWaitTest, ClientThatWaitsForTheNextEpochKeepsOneMonitor) {
  std::ignore = create_client("client.0");  // Issues the certificate.
  const auto client = unwrap_result(
      ClusterClient::create(unwrap_result(load_process_config(get_layout().get_config_path("client.0")))));
  const MapEpoch epoch = unwrap_result(get_client().set_map_value("placement", "1")).epoch;
  unwrap_result(client->wait_for_map_epoch(epoch, kTimeout));
  // A monitor that answers late adds a session for some seconds.
  wait_until("a second of waiting that ends with one session", [&] {
    EXPECT_FALSE(client->wait_for_map_epoch(epoch.get_next(), 1s));
    const std::string text = client->list_map_changes({1'000'000}, {}).error().message;
    const std::size_t offset = text.find(" is connected");
    return offset != std::string::npos && offset == text.rfind(" is connected");
  });
}

TEST_F(EpochWaitTest, WaitForABlockedMapChangeHandlerDoesNotExpire) {
  ClusterConfig config = load_config(0);
  config.messenger.dispatch_threads = 2;
  config.messenger.choose_shard = [](std::string_view) { return 1; };
  ClusterMember& receiver = join_member(config);
  ClusterMember& sender = join_member(load_config(1));
  send_and_confirm(1, 0);
  std::promise<void> unblock_task;
  receiver.get_messenger().post_task([future = unblock_task.get_future().share()] { future.wait(); });

  const MapEpoch epoch = unwrap_result(get_client().set_map_value("placement", "1")).epoch;
  unwrap_result(receiver.wait_for_map_epoch(epoch, kTimeout));
  const Session session = unwrap_result(sender.get_messenger().open_session(make_name(0)));
  ASSERT_TRUE(session.send({.min_map_epoch = epoch}));
  EXPECT_EQ(session.flush(kMapEpochTimeout + 1s), tl::unexpected(ErrorCode::timed_out));
  EXPECT_EQ(observers[0]->message_count, 1);
  unblock_task.set_value();
  EXPECT_TRUE(session.flush(kTimeout));
}

using EpochWaitKnownIssueTest = EpochWaitTest;

// To the receiver, paused monitors are the same as a cut from a quorum that has the epoch.
TEST_F(EpochWaitKnownIssueTest, SessionOutlastsAWaitForAnEpochWithoutAMonitor) {
  join_member(load_config(0));
  ClusterMember& sender = join_member(load_config(1));
  send_and_confirm(1, 0);
  const std::array monitor_names{"monitor.0", "monitor.1", "monitor.2"};
  for (const char* name : monitor_names) pause_process(name);
  const Session session = unwrap_result(sender.get_messenger().open_session(make_name(0)));
  ASSERT_TRUE(session.send({.min_map_epoch = {1'000'000}}));
  EXPECT_FALSE(session.flush(kTimeout));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(session.is_reset()), "is_reset");
  for (const char* name : monitor_names) resume_process(name);
}

}  // namespace
}  // namespace seqlink::test
