#include "integration/monitor/monitor_fixture.h"

namespace seqlink::test {
namespace {

using MonitorRestartTest = MonitorTest;

TEST_F(MonitorRestartTest, AllFiveRestartWithOneEmptyAndOneOldDisk) {
  start_monitors(5);
  write_keys(4);
  const std::string leader = wait_for_leader();
  const std::string follower = list_followers()[0];
  save_disk_image(leader);
  write_past_retained_log();
  start_background_writes();
  write_keys(4);
  const std::vector<std::string> names = get_layout().list_names("monitor");
  for (const std::string& name : names) kill_process(name);
  roll_back_disk(leader);
  wipe_disk(follower);
  for (const std::string& name : names) start_process(name);
  write_keys(4);
  verify_cluster();
}

TEST_F(MonitorRestartTest, RepeatedLeaderKillsApplyEachWriteOnce) {
  start_monitors(5);
  start_background_writes();
  for (int round = 0; round < 5; ++round) {
    const std::string leader = wait_for_leader();
    kill_process(leader);
    write_keys(4);
    start_process(leader);
    wait_for_voters();
  }
  verify_cluster();
}

TEST_F(MonitorRestartTest, WriteOnBareMajoritySurvivesWipeOfOneHolder) {
  start_monitors(5);
  const std::string leader = wait_for_leader();
  const std::vector<std::string> followers = list_followers();
  kill_process(followers[0]);
  kill_process(followers[1]);
  write_keys(1);
  pause_process(leader);
  pause_process(followers[3]);
  wipe_disk(followers[2]);
  for (int index = 0; index < 3; ++index) start_process(followers[index]);
  const auto short_timeout_client = create_client("admin.0", {.request_timeout = std::chrono::seconds(4)});
  EXPECT_FALSE(short_timeout_client->get_value(confirmed_values.begin()->first));
  wait_until("status names the paused monitors", [&] {
    return testing::Matches(testing::IsSupersetOf({leader, followers[3]}))(
        get_monitor_status(followers[0]).waiting_for);
  });
  resume_process(leader);
  resume_process(followers[3]);
  verify_cluster();
}

TEST_F(MonitorRestartTest, RecoverCommandRebuildsClusterAfterMajorityIsLost) {
  start_monitors(3);
  write_past_retained_log();
  wait_for_convergence();
  kill_process("monitor.0");
  wipe_disk("monitor.1");
  wipe_disk("monitor.2");
  for (const std::string& name : get_layout().list_names("monitor")) start_process(name);
  wait_until("the command states its risk", [&] {
    const deploy::ProgramResult unconfirmed = run_seqlink({"monitor", "recover"});
    return unconfirmed.exit_status == 1 &&
           testing::Matches(HasSubstr("A confirmed write is lost"))(unconfirmed.standard_error);
  });
  EXPECT_EQ(run_seqlink({"monitor", "recover", "--yes"}).exit_status, 0);
  write_keys(1);
  verify_cluster();
}

}  // namespace
}  // namespace seqlink::test
