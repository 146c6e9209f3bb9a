// Clients that have a session with one monitor, which forwards their requests.
#include <netinet/in.h>
#include <sys/socket.h>

#include <set>

#include "seqlink/cluster_client.h"
#include "support/cluster/command_test.h"

namespace seqlink::test {
namespace {

using namespace std::chrono_literals;

class OneSessionTest : public CommandTest {
 protected:
  // Includes the three of the fixture's administrator.
  std::size_t count_monitor_connections() {
    std::set<std::uint16_t> ports;
    for (const auto& [name, address] : load_config("admin.0").messenger.peer_addresses)
      ports.insert(address.port);
    std::size_t count = 0;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      sockaddr_in address{};
      socklen_t size = sizeof(address);
      if (::getpeername(std::stoi(entry.path().filename()), reinterpret_cast<sockaddr*>(&address), &size) ==
              0 &&
          address.sin_family == AF_INET)
        count += ports.count(ntohs(address.sin_port));
    }
    return count;
  }

  ProcessConfig load_config(const std::string& name) {
    return unwrap_result(load_process_config(get_layout().get_config_path(name)));
  }

  std::unique_ptr<ClusterClient> create_cluster_client() {
    std::ignore = create_client("client.0");  // Issues the certificate.
    return unwrap_result(ClusterClient::create(load_config("client.0"), {}, {}, {kTimeout}));
  }

  static void expect_change(const Watch& watch, const std::string& value) {
    EXPECT_EQ(unwrap_result(watch.wait_for_change(kTimeout)).value_or(KeyChange{}).value, value);
  }
};

TEST_F(OneSessionTest, MapStoreAndWatchShareOneSessionAlsoAfterABurst) {
  start_cluster();
  const auto client = create_cluster_client();
  MonitorClient& store = client->get_monitor_client();
  unwrap_result(client->wait_for_map(kTimeout));
  const Watch watch = unwrap_result(store.watch_prefix("client.0/key"));
  for (int count = 0; count < 100; ++count) unwrap_result(store.put_value("client.0/burst", "value"));
  EXPECT_EQ(unwrap_result(store.get_monitor_statuses(kTimeout)).size(), 3);
  wait_until("one session remains", [&] { return count_monitor_connections() == 3 + 1; });

  unwrap_result(store.put_value("client.0/key", "value"));
  expect_change(watch, "value");
  const MapEpoch epoch = unwrap_result(get_client().set_map_value("key", "value")).epoch;
  unwrap_result(client->wait_for_map_epoch(epoch, kTimeout));
  wait_until("one session remains", [&] { return count_monitor_connections() == 3 + 1; });

  client->shutdown();
  EXPECT_EQ(store.get_value("client.0/key").error().code, ErrorCode::shutting_down);
}

TEST_F(OneSessionTest, EachWriteAppliesOnceWhileEachMonitorIsKilledAndPaused) {
  start_cluster();
  const auto cluster_client = create_cluster_client();
  const auto separate_client = create_client("client.0");
  const Watch watch = unwrap_result(cluster_client->get_monitor_client().watch_prefix("client.0/"));
  std::uint64_t version = 0;
  const auto write_with_each_client = [&] {
    for (MonitorClient* store : {&cluster_client->get_monitor_client(), separate_client.get()}) {
      const std::string value = std::to_string(version);
      const WriteResult result = unwrap_result(store->put_value("client.0/key", value));
      EXPECT_EQ(result.previous_version, std::exchange(version, result.index));
      expect_change(watch, value);
    }
    const MapEpoch epoch = unwrap_result(get_client().set_map_value("key", std::to_string(version))).epoch;
    unwrap_result(cluster_client->wait_for_map_epoch(epoch, kTimeout));
  };
  for (const std::string& name : get_layout().list_names("monitor")) {
    kill_process(name);
    write_with_each_client();
    start_process(name);
    wait_for_voters();
    pause_process(name);
    write_with_each_client();
    resume_process(name);
  }
}

// Most of the clients start at a follower.
TEST_F(OneSessionTest, GetsAValueThatIsTooLargeToBeForwarded) {
  start_cluster();
  const std::string value(1 << 20, 'v');
  unwrap_result(get_client().put_value("client.0/large", value));
  for (int count = 0; count < 10; ++count) {
    const GetResult result = unwrap_result(create_client("client.0")->get_value("client.0/large"));
    EXPECT_TRUE(result.entry && result.entry->value == value);
  }
}

TEST_F(OneSessionTest, ThreeMonitorsServeMoreClientsThanOneAdmits) {
  constexpr std::size_t kSessionLimit = 20;
  create_cluster();
  for (const std::string& name : get_layout().list_names("monitor")) {
    get_process(name) = unwrap_result(
        deploy::ChildProcess::start_program({"prlimit", "--nofile=" + std::to_string(8 * kSessionLimit),
                                             deploy::get_sibling_program_path("seqlink-monitor"), "run",
                                             "--config", get_layout().get_config_path(name)},
                                            get_layout().get_log_path(name)));
  }
  wait_for_voters();
  std::vector<std::unique_ptr<MonitorClient>> clients;
  while (clients.size() < 5 * kSessionLimit / 2)
    unwrap_result(clients.emplace_back(create_client("client.0"))->put_value("client.0/key", "value"));
  for (const auto& client : clients) EXPECT_TRUE(unwrap_result(client->get_value("client.0/key")).entry);
}

}  // namespace
}  // namespace seqlink::test
