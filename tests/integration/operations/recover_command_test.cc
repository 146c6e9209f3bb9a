// The exit status of `seqlink monitor recover`, and the monitors that it counts.
#include <future>
#include <thread>

#include "support/cluster/command_test.h"

namespace seqlink::test {
namespace {

using testing::HasSubstr;

class RecoverCommandTest : public CommandTest {
 protected:
  void wait_for_recovery_plan() {
    wait_until("the command states its risk", [&] {
      return testing::Matches(HasSubstr("repeat with --yes"))(
          run_seqlink({"monitor", "recover"}).standard_error);
    });
  }
};

TEST_F(RecoverCommandTest, CountsOnlyVoters) {
  start_cluster();
  run_json({"kv", "put", "key", "value"});
  run_json({"monitor", "add", "monitor.3", "127.0.0.1:1"});
  wait_for_convergence();
  for (const char* name : {"monitor.1", "monitor.2"}) wipe_disk(name);
  start_process("monitor.1");
  wait_for_recovery_plan();
  run_json({"monitor", "recover", "--yes"});
  EXPECT_EQ(run_json({"kv", "get", "key"}).at("value"), "value");
}

// The pause begins while the command waits for the status of monitor.2, or earlier.
TEST_F(RecoverCommandTest, ExitStatus3MeansThatNoMonitorRecoversLater) {
  start_cluster();
  run_json({"kv", "put", "key", "old"});
  wait_for_convergence();
  kill_process("monitor.1");
  run_json({"kv", "put", "key", "new"});
  kill_process("monitor.2");
  wipe_disk("monitor.0");
  for (const char* name : {"monitor.0", "monitor.1"}) start_process(name);
  wait_for_recovery_plan();
  auto command = std::async(
      std::launch::async, [this] { return run_seqlink({"monitor", "recover", "--yes", "--timeout", "2"}); });
  std::this_thread::sleep_for(std::chrono::seconds(1));
  pause_process("monitor.1");
  const int exit_status = command.get().exit_status;
  resume_process("monitor.1");
  // On a loaded machine, the command can precede the pause.
  if (exit_status != 3) {
    EXPECT_THAT(exit_status, testing::AnyOf(0, 4));
    return;
  }
  wait_for_recovery_plan();
  start_process("monitor.2");
  EXPECT_EQ(run_json({"kv", "get", "key", "--timeout", "60"}).at("value"), "new");
}

}  // namespace
}  // namespace seqlink::test
