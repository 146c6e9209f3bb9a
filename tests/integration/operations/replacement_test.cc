// A running monitor whose name another process takes.
#include <atomic>
#include <limits>
#include <regex>
#include <thread>

#include "common/address.h"
#include "common/file.h"
#include "monitor/server/successor_check.h"
#include "support/cluster/command_test.h"

namespace seqlink::test {
namespace {

class ReplacementTest : public CommandTest {
 protected:
  // Returns the configuration of `name` for another machine with an empty disk.
  std::filesystem::path write_second_config(const std::string& name) {
    const std::filesystem::path path = get_layout().get_config_path(name);
    const Address address = get_monitor_status(name).address;
    const std::string second_ip = std::regex_replace(address.ip, std::regex("^127\\.\\d+"), "127.255");
    std::string text = unwrap_result(read_file(path));
    text =
        std::regex_replace(text, std::regex(to_string(address)), to_string(Address{second_ip, address.port}));
    text = std::regex_replace(text, std::regex("data_directory = .*"), "data_directory = 'new_data'");
    std::filesystem::path second_path = path.parent_path() / "second.toml";
    unwrap_result(write_file_atomically(second_path, text));
    return second_path;
  }
};

TEST_F(ReplacementTest, SuccessorIsConfirmedByItsGenerationAndPossibleBesideAMajority) {
  start_cluster();
  const monitor::ServerConfig config =
      unwrap_result(monitor::load_server_config(get_layout().get_config_path("monitor.2")));
  const auto wait_for_state = [&](std::uint64_t own_generation, monitor::SuccessorState state) {
    wait_until("the successor's state", [&] {
      return monitor::check_successor(config, {own_generation},
                                      consensus::make_initial_membership(config.node.monitor_addresses)) ==
             state;
    });
  };
  wait_for_state(0, monitor::SuccessorState::confirmed);
  // The running monitor.2 stands for a successor whose generation is not confirmed yet.
  wait_for_state(UINT64_MAX, monitor::SuccessorState::possible);
  kill_process("monitor.1");
  wait_for_state(UINT64_MAX, monitor::SuccessorState::impossible);
  start_process("monitor.1");
  wait_for_state(UINT64_MAX, monitor::SuccessorState::possible);
  kill_process("monitor.2");
  run_json({"kv", "put", "key", "value", "--timeout", "60"});
  wait_for_state(UINT64_MAX, monitor::SuccessorState::impossible);
}

// A process of release 0.3.0 would exit if it were superseded.
TEST_F(ReplacementTest, ReplacedProcessExitsWithoutSupersedingItsReplacement) {
  start_cluster();
  const std::string name = list_followers().front();
  const std::filesystem::path log_path = get_temporary_directory() / "second.log";
  const deploy::ChildProcess replacement = unwrap_result(deploy::ChildProcess::start_program(
      {deploy::get_sibling_program_path("seqlink-monitor"), "run", "--config", write_second_config(name)},
      log_path));
  EXPECT_EQ(get_process(name).wait_for_exit(kTimeout), 3);
  run_json({"kv", "put", "key", "value", "--timeout", "60"});
  EXPECT_THAT(unwrap_result(read_file(log_path)), testing::Not(testing::HasSubstr("another process runs")));
}

// The messenger stands for a replacement whose disk has yet to store its generation.
TEST_F(ReplacementTest, SupersededProcessLeavesASlowReplacementConnected) {
  start_cluster();
  const std::string name = list_followers().front();
  std::atomic<bool> is_superseded = false;
  const auto replacement = unwrap_result(Messenger::create(
      unwrap_result(load_process_config(write_second_config(name))).messenger,
      {.on_message = [](Delivery&) {}, .on_superseded = [&](Incarnation) { is_superseded = true; }}));
  const Session session = unwrap_result(replacement->open_session(wait_for_leader()));
  ASSERT_TRUE(session.send({Payload::copy_from("ignored")}));
  wait_until("the old process is superseded",
             [&] { return read_log(name).find("another process runs") != std::string::npos; });
  replacement->mark_joined();
  std::this_thread::sleep_for(std::chrono::seconds(4));
  EXPECT_FALSE(is_superseded);
}

}  // namespace
}  // namespace seqlink::test
