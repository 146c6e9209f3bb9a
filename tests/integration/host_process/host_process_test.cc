// Neither a forked child nor another certificate of the cluster can end a monitor or a member.
#include <gmock/gmock.h>

#include <fstream>

#include "seqlink/cluster.h"
#include "support/cluster/test_cluster.h"
#include "support/messenger/forked_child.h"

namespace seqlink::test {
namespace {

class HostProcessTest : public ClusterTest {
 protected:
  ClusterConfig load_config(const std::string& name) {
    return unwrap_result(load_cluster_config(get_layout().get_config_path(name)));
  }

  std::unique_ptr<ClusterMember> start_member() {
    ClusterConfig config = load_config("daemon.0");
    config.metrics_address = Address{"127.0.0.1", 0};
    auto member = unwrap_result(ClusterMember::create(config, {}));
    unwrap_result(member->wait_until_joined(Duration::max()));
    return member;
  }
};

TEST_F(HostProcessTest, ForkedChildHoldsNothingOfAMemberOrAMonitorClient) {
  start_cluster({.monitor_count = 1, .daemon_count = 1});
  const auto initial_descriptors = list_descriptor_targets();
  auto member = start_member();
  auto client = create_client("admin.0");
  unwrap_result(client->put_value("key", "parent"));
  // A child inherits the temporary file of a write in progress, which keeps nothing from the parent.
  const std::filesystem::path data_directory = load_config("daemon.0").messenger.data_directory;
  wait_until("the member has saved the monitors, and holds only its lock", [&] {
    return std::filesystem::exists(data_directory / "cluster-directory") &&
           std::ranges::count_if(list_descriptor_targets(), [&](const std::string& target) {
             return target.starts_with(std::filesystem::canonical(data_directory).string());
           }) == 1;
  });

  run_in_forked_child([&] {
    EXPECT_THAT(list_descriptor_targets(), testing::IsSubsetOf(initial_descriptors));
    const auto expect_refusal = [](const auto& result) {
      ASSERT_FALSE(result);
      EXPECT_EQ(result.error().code, ErrorCode::used_after_fork);
    };
    expect_refusal(client->put_value("key", "child"));
    expect_refusal(client->watch_prefix(""));
    expect_refusal(client->get_monitor_statuses());
    expect_refusal(client->list_daemons());
    expect_refusal(member->wait_until_joined(Duration::max()));
    expect_refusal(member->rebind());
    member->shutdown();
    member.reset();
    client.reset();
  });

  EXPECT_EQ(unwrap_result(client->get_value("key")).entry->value, "parent");
  EXPECT_EQ(unwrap_result(client->list_daemons()).daemons.at(0).state, DaemonState::up);
  EXPECT_EQ(member->get_state(), MemberState::up);
}

TEST_F(HostProcessTest, DaemonCannotSupersedeAMonitorOrAnotherDaemon) {
  start_cluster({.daemon_count = 2});
  const auto member = start_member();
  const Incarnation incarnation = member->get_messenger().get_incarnation();
  const ClusterConfig config = load_config("daemon.1");
  std::map<std::string, Address> addresses = config.monitors;
  addresses["daemon.0"] = unwrap_result(get_client().list_daemons({"daemon.0"})).daemons.at(0).address;
  for (const auto& [name, address] : addresses) {
    const auto reporter =
        unwrap_result(Messenger::create({.name = "daemon.1",
                                         .credentials = config.messenger.credentials,
                                         .data_directory = get_temporary_directory() / "reporter",
                                         .listen_address = {"127.0.0.1", 0}},
                                        {}));
    reporter->update_peer(name, {.address = address, .incarnation = {INT64_MAX}});
    unwrap_result(reporter->open_session(name));
    wait_until("two refused handshakes", [&] { return reporter->get_metrics().failed_handshakes >= 2; });
  }

  unwrap_result(get_client().put_value("key", "value"));
  for (const auto& [name, address] : config.monitors) {
    stop_process(name);
    start_process(name);
    wait_for_voters();
    EXPECT_LT(get_monitor_status(name).incarnation, std::uint64_t{1} << 60);
  }
  EXPECT_EQ(member->get_messenger().get_incarnation(), incarnation);
  EXPECT_TRUE(member->get_messenger().open_session("daemon.1"));
}

TEST_F(HostProcessTest, ClusterStartsFromIncarnationFilesAtTheMaximumOfTheFirstRelease) {
  start_cluster({.daemon_count = 1});
  unwrap_result(get_client().put_value("key", "value"));
  start_member();
  const ClusterConfig config = load_config("daemon.0");
  for (const auto& [name, address] : config.monitors) stop_process(name);
  std::size_t file_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(get_temporary_directory())) {
    if (entry.path().filename() != "incarnation") continue;
    std::ofstream(entry.path()) << "seqlink-incarnation 1 " << INT64_MAX << '\n';
    ++file_count;
  }
  ASSERT_EQ(file_count, config.monitors.size() + 1);

  for (const auto& [name, address] : config.monitors) start_process(name);
  wait_for_voters();
  EXPECT_EQ(unwrap_result(get_client().get_value("key")).entry->value, "value");
  EXPECT_GT(start_member()->get_messenger().get_incarnation().value, std::uint64_t{INT64_MAX});
}

}  // namespace
}  // namespace seqlink::test
