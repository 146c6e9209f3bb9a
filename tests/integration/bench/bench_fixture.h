// Runs the `seqlink bench` program on small workloads in a temporary directory.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "bench/run/rate_search.h"
#include "build_paths.h"
#include "cli/deploy/child_process.h"
#include "common/file.h"
#include "support/temporary_directory.h"

namespace seqlink::test {

inline std::string format_fault(std::string_view kind, std::string_view target, double duration_s = 0,
                                double at_s = 0.5) {
  return fmt::format("[[fault]]\nat_s = {}\nkind = \"{}\"\ntarget = \"{}\"\ncount = 1\nduration_s = {}\n",
                     at_s, kind, target, duration_s);
}

class BenchTest : public testing::Test {
 protected:
  static constexpr std::chrono::seconds kTimeout{120};
  static constexpr const char* kProgram = SEQLINK_BINARY_DIRECTORY "/seqlink";

  // The daemons run at nice 15, so beside another test's busy process they would get 3% of a core. With
  // autogroups (sched(7)), a nice value counts only within a session. The call fails in a shell's job, which
  // therefore keeps its terminal.
  BenchTest() { ::setsid(); }

  [[nodiscard]] std::string get_path(std::string_view name) const { return directory_.get_path() / name; }

  // Writes a workload of 6 daemons on 3 hosts with one replicated stream, followed by `more_toml`. Returns
  // the command that runs it.
  [[nodiscard]] std::vector<std::string> prepare_command(double duration_s, int monitor_count,
                                                         std::string_view more_toml = "",
                                                         std::string_view cluster_toml = "") const {
    EXPECT_TRUE(write_file_atomically(get_path("workload.toml"),
                                      fmt::format(R"(
      name = "test"
      warmup_s = 0.5
      duration_s = {}
      [cluster]
      daemons = 6
      peers_per_daemon = 5
      daemons_per_host = 2
      monitors = {}{}
      [[traffic]]
      name = "writes"
      pattern = "replicate"
      fanout = 2
      rate_per_daemon = 100
      sizes = [[0, 1], [4096, 8], [65536, 1]]
      {})",
                                                  duration_s, monitor_count, cluster_toml, more_toml)));
    return {kProgram, "bench", get_path("workload.toml"), "--data-directory", get_path("data")};
  }

  // Expects that every promise held. With `allows_slow_operations`, the caller checks the latency instead.
  static nlohmann::json run_for_report(std::vector<std::string> command,
                                       bool allows_slow_operations = false) {
    command.emplace_back("--json");
    const deploy::ProgramResult result = deploy::run_program(command).value();
    nlohmann::json report = nlohmann::json::parse(result.standard_output, nullptr, false);
    if (report.is_object()) report.erase("timeline");
    const bool is_only_slow = allows_slow_operations && bench::has_only_slow_operations(report);
    EXPECT_EQ(result.exit_status, is_only_slow ? 1 : 0) << result.standard_error << report.dump(1);
    EXPECT_GT(report.at("checked_messages"), 0);
    return report;
  }

  static bool wait_until(const std::function<bool()>& condition) {
    for (const TimePoint deadline = Clock::now() + kTimeout; !condition();
         std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
      if (Clock::now() > deadline) return false;
    }
    return true;
  }

  [[nodiscard]] bool wait_for_log_text(std::string_view log_name, std::string_view text) const {
    return wait_until(
        [&] { return read_file(get_path(log_name)).value_or("").find(text) != std::string::npos; });
  }

 private:
  TemporaryDirectory directory_;
};

}  // namespace seqlink::test
