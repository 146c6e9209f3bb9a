// The subcommands `seqlink bench` and `seqlink bench-credentials`.
#include "cli/command.h"

#include "bench/run/benchmark.h"
#include "bench/run/progress.h"
#include "cli/options.h"

namespace seqlink::bench {
namespace {

int get_exit_status(const Result<int>& result) {
  if (!result) print_progress("error: " + result.error().message);
  return result.value_or(cli::kExitUsageError);
}

void add_multi_host_options(CLI::App& command, BenchOptions& options) {
  const std::string group = "Several machines";
  CLI::Option* hosts =
      command.add_option("--hosts", options.hosts_path, "Run this machine's part of the hosts in this file")
          ->group(group);
  for (CLI::Option* option : {
           command.add_option("--host-index", options.host_index,
                              "This machine's position in the hosts file, from 0"),
           command
               .add_option("--start-at", options.start_unix_seconds, "Start of the warm-up, in Unix seconds")
               ->check(cli::make_range_validator(1, 8e9)),
           command.add_option("--credentials", options.credentials_directory,
                              "Directory from `seqlink bench-credentials`"),
       }) {
    hosts->needs(option->needs(hosts)->group(group));
  }
  hosts->needs("--history", "--data-directory")
      ->excludes("--find-max-rate", "--html", "--idle-time", "--upgrade-from");
}

void add_bench_command(CLI::App& app, int& exit_status) {
  const auto options = std::make_shared<BenchOptions>();
  CLI::App* command =
      app.add_subcommand("bench", "Start a cluster, run a workload with its faults, and check every promise");
  command->add_option("FILE", options->workload_path, "Workload file")->required();
  command->add_flag("--json", options->is_json, "Print the report as JSON");
  command->add_option("--html", options->html_path, "Also write the report as a web page to this file");
  command->add_option("--seed", options->seed, "Replace the file's seed")
      ->check(cli::make_range_validator(0, 0x1p64));
  command->add_option("--rate-scale", options->rate_scale, "Multiply every rate_per_daemon")
      ->check(cli::make_range_validator(1e-6, 1e6));
  command->add_flag("--find-max-rate", options->should_find_max_rate,
                    "Report the highest rate scale with p99 at most 10 ms and under 0.1% refused");
  command->add_option("--transport", options->transport, "Messaging layer under the load")
      ->check(CLI::IsMember({"seqlink", "zeromq", "grpc", "tcp"}))
      ->capture_default_str();
  command->add_option("--security", options->security, "Protection of the traffic")
      ->check(CLI::IsMember({"encrypted", "crc"}))
      ->capture_default_str();
  command
      ->add_option("--monitors", options->monitor_count,
                   "Replace the file's monitor count; 0 uses a static address book")
      ->check(CLI::Range(0U, kMaxMonitorCount));
  command->add_option("--history", options->history_directory,
                      "Keep the history in this empty directory, for `seqlink check`");
  command->add_option("--data-directory", options->data_directory,
                      "Put data directories and logs under this one instead of $TMPDIR");
  command
      ->add_option("--idle-time", options->idle_seconds,
                   "Measure the idle daemons for this many seconds before the warm-up")
      ->check(cli::make_range_validator(0, 3600));
  command->add_flag("--start-all-at-once", options->should_start_all_at_once,
                    "Start the daemons without waiting for earlier ones to connect");
  command
      ->add_option("--upgrade-from", options->previous_program_directory,
                   "Start with the programs in this directory, and replace one process at a time")
      ->check(CLI::ExistingDirectory);
  add_multi_host_options(*command, *options);
  command->callback([options, &exit_status] { exit_status = get_exit_status(run_benchmark(*options)); });
}

void add_credentials_command(CLI::App& app, int& exit_status) {
  const auto directory = std::make_shared<std::filesystem::path>();
  CLI::App* command = app.add_subcommand("bench-credentials",
                                         "Create the credentials that the machines of `bench --hosts` share");
  command->add_option("DIRECTORY", *directory, "Directory to create")->required();
  command->callback([directory, &exit_status] {
    exit_status = get_exit_status(create_benchmark_credentials(*directory).map([] { return 0; }));
  });
}

const cli::CommandRegistration kBenchRegistration(add_bench_command);
const cli::CommandRegistration kCredentialsRegistration(add_credentials_command);

}  // namespace
}  // namespace seqlink::bench
