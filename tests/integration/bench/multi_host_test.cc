// One `seqlink bench --hosts` process for each simulated machine, each on its own loopback address.
#include <unistd.h>

#include "check/manifest.h"
#include "integration/bench/bench_fixture.h"

namespace seqlink::test {
namespace {

constexpr int kHostCount = 4;

// Hosts 0 to 2 each have a monitor and two daemons. Host 3 is the client.
class MultiHostTest : public BenchTest {
 protected:
  void start_hosts(double duration_s, int monitor_count, std::string_view more_toml,
                   double start_delay_s = 8) {
    std::string hosts = "drain_s = 8\n";
    for (int index = 0; index < kHostCount; ++index) {
      // The process identifier keeps concurrent tests apart.
      hosts += fmt::format("[[host]]\nname = \"127.{}.{}.{}\"\nroles = [{}]\n", 252 + index,
                           ::getpid() / 256 % 256, ::getpid() % 256,
                           index < 3 ? R"("daemons", "monitor")" : R"("client")");
    }
    ASSERT_TRUE(write_file_atomically(get_path("hosts.toml"), hosts));
    ASSERT_EQ(
        deploy::run_program({kProgram, "bench-credentials", get_path("credentials")}).value().exit_status, 0);
    command_ = prepare_command(duration_s, monitor_count, more_toml);
    command_.insert(
        command_.end(),
        {"--hosts", get_path("hosts.toml"), "--credentials", get_path("credentials"), "--start-at",
         fmt::format("{:.3f}", check::to_unix_seconds(Clock::now()) + start_delay_s)});
    for (int index = 0; index < kHostCount; ++index) start_host(index);
  }

  [[nodiscard]] std::vector<std::string> make_host_command(int index) const {
    std::vector<std::string> command = command_;
    command.insert(command.end(), {"--host-index", std::to_string(index), "--history",
                                   get_path(fmt::format("histories/{}", index))});
    return command;
  }

  void start_host(int index) {
    hosts_.at(index) =
        deploy::ChildProcess::start_program(make_host_command(index), get_path(fmt::format("log.{}", index)))
            .value();
  }

  void kill_host(int index) { hosts_.at(index).kill_process(); }

  // Runs the command of a host that is already running.
  deploy::ProgramResult run_host_again(int index) {
    return deploy::run_program(make_host_command(index)).value();
  }

  void wait_for_hosts() {
    for (int index = 0; index < kHostCount; ++index) {
      EXPECT_EQ(hosts_.at(index).wait_for_exit(kTimeout), 0)
          << read_file(get_path(fmt::format("log.{}", index))).value();
    }
  }

 private:
  std::vector<std::string> command_;
  std::array<deploy::ChildProcess, kHostCount> hosts_;
};

constexpr std::string_view kFaults = R"(
  [monitor_traffic]
  writes_per_s = 50
  reads_per_s = 50
  keys = 10
  [[fault]]
  at_s = 0.5
  kind = "mark_down_reset"
  target = "daemons"
  count = 3
  [[fault]]
  at_s = 2
  kind = "restart"
  target = "daemons"
  count = 2
  duration_s = 0.5
)";

TEST_F(MultiHostTest, HostsDeriveTheSameFaultsAndTheirHistoriesMerge) {
  start_hosts(4, 3, kFaults);
  wait_for_hosts();
  const nlohmann::json report = run_for_report({kProgram, "report", get_path("histories")});
  EXPECT_EQ(report.at("hosts"), kHostCount);
  EXPECT_EQ(report.at("faults").at(0).at("targets"), 3);
  EXPECT_EQ(report.at("faults").at(1).at("targets"), 2);
  EXPECT_GT(report.at("monitor").at("commits"), 0);
}

TEST_F(MultiHostTest, KilledHostRejoinsAtTheAddressesThatEarlierFaultsAssigned) {
  start_hosts(8, 0, "[[fault]]\nat_s = 0\nkind = \"mark_down\"\ntarget = \"daemons\"\ncount = 6");
  ASSERT_TRUE(wait_for_log_text("log.1", " 1.0 s  "));
  const double kill_time = check::to_unix_seconds(Clock::now());
  kill_host(1);
  start_host(1);
  wait_for_hosts();
  ASSERT_TRUE(write_file_atomically(
      get_path("faults.jsonl"),
      fmt::format(R"({{"kind": "power_loss", "start_unix_s": {:.3f}, "duration_s": 1, "hosts": [1]}})",
                  kill_time)));
  const nlohmann::json report =
      run_for_report({kProgram, "report", get_path("histories"), "--faults", get_path("faults.jsonl")});
  EXPECT_EQ(report.at("session_resets_by_reason").at("peer_restarted"), 2 * 4);
  EXPECT_EQ(report.at("faults").at(1).at("recovered"), true);
}

TEST_F(MultiHostTest, MonitorThatStartsLateWithoutADiskWarnsAtOnce) {
  start_hosts(600, 3, "", -1);
  EXPECT_TRUE(wait_for_log_text("log.1", "monitor.1 starts after --start-at with no data directory"));
}

TEST_F(MultiHostTest, SecondCommandForARunningHostIsRefused) {
  start_hosts(600, 0, "");
  ASSERT_TRUE(wait_for_log_text("log.1", " 1.0 s  "));
  const auto result = run_host_again(1);
  EXPECT_EQ(result.exit_status, 2);
  EXPECT_THAT(result.standard_error, testing::HasSubstr("is this --host-index already running?"));
}

}  // namespace
}  // namespace seqlink::test
