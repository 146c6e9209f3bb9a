// The addresses that clients learn from a monitor whose configuration file is outdated.
#include "client/cluster_directory.h"
#include "common/file.h"
#include "seqlink/cluster.h"
#include "seqlink/cluster_client.h"
#include "support/cluster/command_test.h"

namespace seqlink::test {
namespace {

using MonitorAddressTest = CommandTest;

TEST_F(MonitorAddressTest, OutdatedFileOfAMonitorReplacesNoCorrectAddressOfAClient) {
  start_cluster();
  const std::filesystem::path path = get_layout().get_config_path("monitor.0");
  ProcessConfig config = unwrap_result(load_process_config(get_layout().get_config_path("admin.0")));
  config.path.clear();  // No saved directory, and no reload.
  const std::map<std::string, Address> correct_addresses = config.messenger.peer_addresses;
  const Address correct_address = correct_addresses.at("monitor.1");
  const Address outdated_address{correct_address.ip, static_cast<std::uint16_t>(correct_address.port + 50)};
  std::string text = unwrap_result(read_file(path));
  text.replace(text.find(to_string(correct_address)), to_string(correct_address).size(),
               to_string(outdated_address));
  for (const char* name : {"monitor.0", "monitor.1", "monitor.2"}) stop_process(name);
  unwrap_result(write_file_atomically(path, text));

  // monitor.0 has not heard monitor.1. A status follows the directory on its channel.
  start_process("monitor.0");
  const auto client = unwrap_result(MonitorClient::create(config));
  wait_until("monitor.0 answers",
             [&] { return unwrap_result(client->get_monitor_statuses()).at(0).state != "unreachable"; });
  EXPECT_EQ(unwrap_result(client->get_monitor_statuses()).at(1).address, correct_address);

  // Once it has, it also corrects a client with the outdated address.
  config.messenger.peer_addresses["monitor.1"] = outdated_address;
  const auto outdated_client = unwrap_result(MonitorClient::create(config));
  start_process("monitor.1");
  wait_until("the client has the correct address", [&] {
    return unwrap_result(outdated_client->get_monitor_statuses()).at(1).address == correct_address;
  });
  wait_until("the warning", [&] { return count_log_matches("monitor.0", "correct its") > 0; });
}

TEST_F(MonitorAddressTest, ConfiguredMonitorIsDialedIfTheSavedOnesAreGone) {
  start_cluster({.monitor_count = 1, .daemon_count = 1});
  const auto save_outdated_list = [this](const std::string& name, const std::string& monitor_name) {
    if (name != "daemon.0") std::ignore = create_client(name);  // Issues the certificate.
    ProcessConfig config = unwrap_result(load_process_config(get_layout().get_config_path(name)));
    Address address = config.messenger.peer_addresses.at("monitor.0");
    address.port += 50;
    client::proto::Directory outdated;
    outdated.set_cluster_id(config.cluster_id);
    outdated.set_member_list_version(1);
    (*outdated.mutable_addresses())[monitor_name] = to_string(address);
    unwrap_result(client::ClusterDirectory(config).apply_update(outdated));
    return config;
  };
  const auto store =
      unwrap_result(MonitorClient::create(save_outdated_list("client.0", "monitor.9"), {kTimeout}));
  const auto client = unwrap_result(ClusterClient::create(save_outdated_list("client.1", "monitor.0")));
  const auto member = unwrap_result(ClusterMember::create(
      unwrap_result(load_cluster_config(save_outdated_list("daemon.0", "monitor.9").path)), {}, {}));
  unwrap_result(store->get_value("client.0/key"));
  unwrap_result(client->wait_for_map(kTimeout));
  unwrap_result(member->wait_until_joined(kTimeout));
}

}  // namespace
}  // namespace seqlink::test
