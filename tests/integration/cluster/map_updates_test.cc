// How a process takes map updates, and reports them to its application.
#include <gmock/gmock.h>

#include "client/protocol.h"
#include "integration/cluster/member_fixture.h"
#include "map/map_message.h"
#include "seqlink/daemon_admin.h"

namespace seqlink::test {
namespace {

using MapUpdatesTest = ClusterMemberTest;

TEST_F(MapUpdatesTest, EntryOfADaemonWithoutAMapChangeHandlerChangesDuringANotice) {
  start_cluster({.daemon_count = 1});
  std::promise<void> end_notice;
  const auto member = unwrap_result(ClusterMember::create(
      load_config(0), {},
      {.on_joined = [future = end_notice.get_future().share()](auto) { future.wait(); }}));
  unwrap_result(member->wait_until_joined(kTimeout));
  const MapEpoch epoch = unwrap_result(DaemonAdmin(get_client()).hold_daemons({"daemon.0"}));
  EXPECT_TRUE(member->wait_for_map_epoch(epoch, kTimeout));
  end_notice.set_value();
  // The second task follows any that the notice has posted.
  for (int count = 0; count < 2; ++count) {
    std::promise<void> task_ran;
    member->get_messenger().post_task([&] { task_ran.set_value(); });
    task_ran.get_future().wait();
  }
  EXPECT_TRUE(member->find_daemon("daemon.0")->is_held);
}

// Like a real monitor, the mock sends each update once in a session. In the first session, a conflicting
// directory precedes that update.
TEST_F(MapUpdatesTest, UpdateThatIsDroppedDuringAConflictIsFetchedAgain) {
  create_cluster({.monitor_count = 1, .daemon_count = 1});
  const ClusterConfig config = load_config(0);
  const Address address = config.monitors.at("monitor.0");
  const ProcessConfig monitor_config =
      unwrap_result(load_process_config(get_layout().get_config_path("monitor.0")));
  const auto make_directory = [&](const std::string& member_name) {
    client::proto::Directory directory;
    directory.set_cluster_id(monitor_config.cluster_id);
    directory.set_member_list_version(1);
    (*directory.mutable_addresses())[member_name] = to_string(address);
    return client::encode_message(client::MessageType::directory, directory, /*channel=*/0);
  };
  std::set<std::uint64_t> session_ids;
  const auto handle_message = [&](Delivery& delivery) {
    if (!map::is_map_message(delivery.message)) return;
    map::proto::MapMessage body;
    body.set_cluster_id(monitor_config.cluster_id);
    if (session_ids.insert(delivery.session.get_id()).second) {
      std::ignore = delivery.session.send(make_directory("monitor.0"));
      if (session_ids.size() == 1) std::ignore = delivery.session.send(make_directory("monitor.9"));
      body.mutable_update()->set_epoch(1);
      std::ignore = delivery.session.send(map::encode_map_message(body));
      std::ignore = delivery.session.send(make_directory("monitor.0"));
    }
    body.mutable_heartbeat()->set_epoch(1);
    std::ignore = delivery.session.send(map::encode_map_message(body));
  };
  const auto mock = unwrap_result(Messenger::create({.name = "monitor.0",
                                                     .credentials = monitor_config.messenger.credentials,
                                                     .data_directory = get_temporary_directory() / "mock",
                                                     .listen_address = address},
                                                    {.on_message = handle_message}));

  const auto member = unwrap_result(ClusterMember::create(config, {}, {}));
  EXPECT_TRUE(member->wait_for_map_epoch({1}, kTimeout));
}

}  // namespace
}  // namespace seqlink::test
