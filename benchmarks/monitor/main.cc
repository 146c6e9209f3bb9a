// Measures the monitors and etcd alternately, each run on a new cluster, and prints a Markdown table.
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "scenarios.h"
#include "seqlink/log.h"

namespace seqlink::benchmark {
namespace {

namespace fs = std::filesystem;

const std::map<std::string, decltype(&measure_sync)> kScenarios{{"throughput", measure_throughput},
                                                                {"failover", measure_failover},
                                                                {"sync", measure_sync},
                                                                {"watches", measure_watches}};
const std::map<std::string, decltype(&create_etcd_cluster)> kSystems{{"seqlink", create_seqlink_cluster},
                                                                     {"etcd", create_etcd_cluster}};

struct Arguments {
  std::vector<std::string> scenarios{"throughput", "failover", "sync"};
  std::vector<std::string> systems{"seqlink", "etcd"};
  int run_count = 3;
  fs::path parent_directory = fs::temp_directory_path();
  ScenarioOptions options;
};

// By figure, then by system.
using Samples = std::map<std::string, std::map<std::string, std::vector<double>>>;

std::string format_figure(double value) { return fmt::format("{:.{}f}", value, value < 100 ? 2 : 0); }

void print_table(const Samples& samples, const std::vector<std::string>& systems) {
  fmt::print("\n| median (range) | {} |\n| --- |{}\n", fmt::join(systems, " | "),
             fmt::join(std::vector<std::string>(systems.size(), " --- |"), ""));
  for (const auto& [figure, samples_by_system] : samples) {
    fmt::print("| {} |", figure);
    for (const std::string& system : systems) {
      const auto format_percentile = [&](double fraction) {
        return format_figure(compute_percentile(samples_by_system.at(system), fraction));
      };
      fmt::print(" {} ({} to {}) |", format_percentile(0.5), format_percentile(0), format_percentile(1));
    }
    fmt::print("\n");
  }
}

Samples run_scenarios(const Arguments& arguments, const fs::path& directory) {
  Samples samples;
  for (const std::string& scenario : arguments.scenarios) {
    for (int run = 1; run <= arguments.run_count; ++run) {
      for (const std::string& system : arguments.systems) {
        fs::create_directories(directory);
        const Figures figures = kScenarios.at(scenario)(*kSystems.at(system)(directory), arguments.options);
        fs::remove_all(directory);
        for (const auto& [figure, value] : figures) {
          fmt::print(stderr, "run {} {} {} {}\n", run, system, figure, format_figure(value));
          samples[figure][system].push_back(value);
        }
      }
    }
  }
  return samples;
}

}  // namespace
}  // namespace seqlink::benchmark

int main(int argc, char** argv) {
  using namespace seqlink::benchmark;
  Arguments arguments;
  CLI::App app("Compares five seqlink monitors with five etcd members on this machine.");
  app.option_defaults()->always_capture_default();
  app.add_option("--scenario", arguments.scenarios)->check(CLI::IsMember(kScenarios));
  app.add_option("--system", arguments.systems)->check(CLI::IsMember(kSystems));
  app.add_option("--runs", arguments.run_count)->check(CLI::PositiveNumber);
  app.add_option("--directory", arguments.parent_directory, "On the disk to measure")
      ->check(CLI::ExistingDirectory);
  app.add_option("--duration", arguments.options.duration_s, "Seconds for each throughput figure")
      ->check(CLI::Range(0.1, 3600.0));
  app.add_option("--value-bytes", arguments.options.value_bytes, "Value size for the throughput figures")
      ->check(CLI::Range(1, 1 << 20));
  app.add_option("--keys", arguments.options.key_count,
                 "Keys for the throughput figures, up to 256 MiB of values")
      ->check(CLI::PositiveNumber);
  app.add_option("--in-flight", arguments.options.concurrencies,
                 "Requests in flight for the throughput figures")
      ->check(CLI::Range(1, 4096));
  app.add_option("--kills", arguments.options.kill_count, "Leader kills in a failover run")
      ->check(CLI::PositiveNumber);
  app.add_option("--watches", arguments.options.watch_count,
                 "For --scenario watches, which needs --system seqlink");
  app.add_option("--store-mib", arguments.options.store_mib, "Size of the store to sync")
      ->check(CLI::Range(1, 1 << 20));
  app.add_option("--preload-value-bytes", arguments.options.preload_value_bytes)
      ->check(CLI::Range(1, 1 << 20));
  CLI11_PARSE(app, argc, argv);
  seqlink::set_log_level(seqlink::LogLevel::error);
  const auto directory = arguments.parent_directory / fmt::format("seqlink-benchmark-{}", ::getpid());
  try {
    print_table(run_scenarios(arguments, directory), arguments.systems);
  } catch (const std::exception& error) {
    fmt::print(stderr, "benchmark failed: {}. The members' logs and data are in {}\n", error.what(),
               directory.string());
    return 1;
  }
}
