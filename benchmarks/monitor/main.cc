// Measures the monitors and etcd alternately, each run on a new cluster, and prints a Markdown table.
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "scenarios.h"
#include "seqlink/log.h"

namespace seqlink::benchmark {
namespace {

namespace fs = std::filesystem;

const std::map<std::string, decltype(&measure_sync)> kScenarios{
    {"throughput", measure_throughput},     {"failover", measure_failover}, {"sync", measure_sync},
    {"large-values", measure_large_values}, {"fan-out", measure_fan_out},   {"watches", measure_watches},
    {"lone-write", measure_lone_write}};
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
      if (!samples_by_system.contains(system)) {
        fmt::print(" failed |");
        continue;
      }
      const auto format_percentile = [&](double fraction) {
        return format_figure(compute_percentile(samples_by_system.at(system), fraction));
      };
      fmt::print(" {} ({} to {}) |", format_percentile(0.5), format_percentile(0), format_percentile(1));
    }
    fmt::print("\n");
  }
}

// Returns nothing, and keeps `directory`, if the run fails.
std::optional<Figures> run_scenario(const std::string& scenario, const std::string& system,
                                    ScenarioOptions options, const fs::path& directory) {
  try {
    fs::create_directories(directory);
    options.directory = directory;
    Figures figures = kScenarios.at(scenario)(*kSystems.at(system)(directory, options.client_count), options);
    fs::remove_all(directory);
    return figures;
  } catch (const std::exception& error) {
    fmt::print("A {} run of {} failed: {}. The members' logs and data are in {}\n", scenario, system,
               error.what(), directory.string());
    return std::nullopt;
  }
}

// Returns the exit status.
int run_scenarios(const Arguments& arguments) {
  Samples samples;
  int failure_count = 0;
  for (const std::string& scenario : arguments.scenarios) {
    for (int run = 1; run <= arguments.run_count; ++run) {
      for (const std::string& system : arguments.systems) {
        const std::optional<Figures> figures = run_scenario(
            scenario, system, arguments.options,
            arguments.parent_directory / fmt::format("seqlink-benchmark-{}-{}", ::getpid(), failure_count));
        if (!figures) ++failure_count;
        for (const auto& [figure, value] : figures.value_or(Figures())) {
          fmt::print(stderr, "run {} {} {} {}\n", run, system, figure, format_figure(value));
          samples[figure][system].push_back(value);
        }
      }
    }
  }
  print_table(samples, arguments.systems);
  return failure_count == 0 ? 0 : 1;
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
                 "For the scenarios fan-out and watches. The latter needs --system seqlink");
  app.add_option("--watching-clients", arguments.options.watching_client_count, "For --scenario fan-out")
      ->check(CLI::PositiveNumber);
  app.add_option("--clients", arguments.options.client_count, "Clients that share the requests")
      ->check(CLI::PositiveNumber);
  app.add_option("--watch-duration", arguments.options.watch_duration_s,
                 "Seconds for each rate of that scenario")
      ->check(CLI::Range(0.1, 3600.0));
  app.add_option("--store-mib", arguments.options.store_mib, "Size of the store to sync")
      ->check(CLI::Range(1, 1 << 20));
  app.add_option("--preload-value-bytes", arguments.options.preload_value_bytes)
      ->check(CLI::Range(1, 1 << 20));
  CLI11_PARSE(app, argc, argv);
  seqlink::set_log_level(seqlink::LogLevel::error);
  return run_scenarios(arguments);
}
