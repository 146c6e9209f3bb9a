// Traffic patterns, options, errors and process cleanup of a single-machine run.
#include <sched.h>

#include <csignal>
#include <fstream>

#include "bench/run/cpu_affinity.h"
#include "integration/bench/bench_fixture.h"

namespace seqlink::test {
namespace {

using testing::HasSubstr;

std::vector<pid_t> list_children(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{0}/task/{0}/children", pid));
  return {std::istream_iterator<pid_t>(file), {}};
}

bool is_process_alive(pid_t pid) {
  const std::string status = read_file(fmt::format("/proc/{}/status", pid)).value_or("State:\tZ");
  return status.find("State:\tZ") == std::string::npos;
}

TEST_F(BenchTest, RunsEveryPatternOnSenderThreads) {
  const nlohmann::json report = run_for_report(prepare_command(2, 0, R"(
    [[traffic]]
    name = "open_one_way"
    pattern = "one_way"
    rate_per_daemon = 50
    sizes = [[100, 1]]
    burst = { period_s = 0.5, duty = 0.2, factor = 3 }
    [[traffic]]
    name = "closed_one_way"
    pattern = "one_way"
    concurrency = 3
    sources = 2
    targets = 1
    sizes = [[1000, 1]]
    [[traffic]]
    name = "large"
    pattern = "request_reply"
    concurrency = 1
    sources = 1
    channel = 3
    sizes = [[1048576, 1]]
    [application]
    sender_threads = 2
    handler_cpu_us = 10
    lock_hold_ms = 100
    lock_period_ms = 500)"));
  ASSERT_EQ(report.at("traffic").size(), 4);
  for (const nlohmann::json& traffic : report.at("traffic")) EXPECT_GT(traffic.at("completed"), 0);
  EXPECT_GT(report.at("handshakes"), report.at("sessions"));
}

TEST_F(BenchTest, MutualFloodWithSmallQueuesMeetsBackpressureAndDrains) {
  const nlohmann::json report = run_for_report(prepare_command(1, 0, R"(
    [[traffic]]
    name = "flood"
    pattern = "request_reply"
    concurrency = 64
    sizes = [[131072, 1]]
    reply_bytes = 131072
    [application]
    send_queue_limit_mib = 2
    inbox_limit_mib = 2)"));
  EXPECT_GT(report.at("would_block_count"), 0);
  EXPECT_GT(report.at("traffic").at("flood").at("completed"), 0);
  EXPECT_EQ(report.at("traffic").at("flood").at("reset"), 0);
}

TEST_F(BenchTest, AppliesOptionsAndKeepsACheckableHistory) {
  std::vector<std::string> command = prepare_command(2, 5);
  command.insert(command.end(),
                 {"--monitors", "0", "--security", "crc", "--rate-scale", "2", "--seed", "7", "--idle-time",
                  "0.2", "--history", get_path("history"), "--html", get_path("report.html")});
  const nlohmann::json report = run_for_report(command);
  EXPECT_EQ(report.at("security"), "crc");
  EXPECT_EQ(report.at("seed"), 7);
  EXPECT_GT(report.at("idle_max_rss_bytes"), 0);
  const nlohmann::json& writes = report.at("traffic").at("writes");
  EXPECT_NEAR(writes.at("completed").get<double>() + writes.at("refused").get<double>(), 6 * 200 * 2, 200);
  EXPECT_THAT(read_file(get_path("report.html")).value(), HasSubstr("<svg"));
  EXPECT_EQ(run_for_report({kProgram, "report", get_path("history")}).at("checked_messages"),
            report.at("checked_messages"));
  EXPECT_TRUE(std::filesystem::is_empty(get_path("data")));

  const deploy::ProgramResult second_run = deploy::run_program(command).value();
  EXPECT_EQ(second_run.exit_status, 2);
  EXPECT_THAT(second_run.standard_error, HasSubstr("is not an empty directory"));
}

TEST_F(BenchTest, BadWorkloadExitsWithStatus2) {
  const deploy::ProgramResult result = deploy::run_program(prepare_command(1, 0, "chanel = 1")).value();
  EXPECT_EQ(result.exit_status, 2);
  EXPECT_THAT(result.standard_error, HasSubstr("workload.toml:16: traffic.chanel: unknown key"));
}

TEST_F(BenchTest, LowDescriptorLimitIsNamedAtStartUp) {
  std::vector<std::string> command = prepare_command(1, 0);
  command.insert(command.begin(), {"prlimit", "--nofile=50:50"});
  const deploy::ProgramResult result = deploy::run_program(command).value();
  EXPECT_EQ(result.exit_status, 2);
  EXPECT_THAT(result.standard_error, HasSubstr("(ulimit -Hn) is 50"));
}

TEST_F(BenchTest, PinnedDaemonIsAloneOnItsCore) {
  const std::vector<int> cores = bench::list_usable_cores();
  if (cores.size() < 2) GTEST_SKIP() << "needs 2 cores";
  const std::vector<std::string> command = prepare_command(500, 1, R"(
    sources = 1
    [[pin]]
    traffic = "writes"
    role = "sources"
    cores = 1)");
  const deploy::ChildProcess bench = deploy::ChildProcess::start_program(command, get_path("log")).value();
  ASSERT_TRUE(wait_for_log_text("log", "all sessions connected"));
  std::vector<int> core_counts;  // Of the processes that may use the last core.
  for (const pid_t child : list_children(bench.get_pid())) {
    cpu_set_t mask{};
    ASSERT_EQ(::sched_getaffinity(child, sizeof(mask), &mask), 0);
    if (CPU_ISSET(cores.back(), &mask)) core_counts.push_back(CPU_COUNT(&mask));
  }
  EXPECT_THAT(core_counts, testing::ElementsAre(1));
}

TEST_F(BenchTest, PinningMoreThanTheUsableCoresIsRefused) {
  const deploy::ProgramResult result =
      deploy::run_program(
          prepare_command(1, 0, "[[pin]]\ntraffic = \"writes\"\nrole = \"targets\"\ncores = 64"))
          .value();
  EXPECT_EQ(result.exit_status, 2);
  EXPECT_THAT(result.standard_error, HasSubstr("[[pin]] needs 384 cores for 6 daemon(s)"));
}

class InterruptionTest : public BenchTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Signals, InterruptionTest, testing::Values(SIGINT, SIGTERM, SIGKILL));

TEST_P(InterruptionTest, LeavesNoProcessNotEvenAPausedOne) {
  const std::string pause =
      "[[fault]]\nat_s = 0\nkind = \"pause\"\ntarget = \"daemons\"\ncount = 2\nduration_s = 500";
  deploy::ChildProcess bench =
      deploy::ChildProcess::start_program(prepare_command(500, 1, pause), get_path("log")).value();
  ASSERT_TRUE(wait_for_log_text("log", "fault: pause"));
  const std::vector<pid_t> children = list_children(bench.get_pid());
  ASSERT_EQ(children.size(), 7);

  bench.send_signal(GetParam());
  EXPECT_EQ(bench.wait_for_exit(kTimeout), GetParam() == SIGKILL ? 128 + SIGKILL : 2);
  EXPECT_TRUE(wait_until([&] { return std::ranges::none_of(children, is_process_alive); }));
}

}  // namespace
}  // namespace seqlink::test
