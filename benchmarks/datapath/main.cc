// Measures one busy daemon against bare TCP, ZeroMQ and gRPC. See docs/guides/benchmarking.md.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "bench/run/system_limits.h"
#include "table.h"
#include "trial.h"

int main(int argc, char** argv) try {
  using namespace seqlink::datapath;
  CLI::App app(
      "Measures the data path of one daemon with many peers. It needs 10 idle cores, and uses up to 16.");
  app.require_subcommand(1);

  Options trial_options;
  add_trial_options(*app.add_subcommand("trial", "Run one trial"), trial_options);

  TableOptions table_options;
  CLI::App& table =
      *app.add_subcommand("table", "Print each case's median, range and ratio to its references");
  table.add_option("--repeats", table_options.repeat_count, "Trials of each case")
      ->check(CLI::PositiveNumber);
  table.add_option("--rows", table_options.row_filter, "Run only the cases whose title contains this text");
  table.add_option("--arguments", table_options.trial_arguments,
                   "Options of `trial` that override those of each case");
  CLI11_PARSE(app, argc, argv);

  std::ignore = seqlink::bench::raise_and_read_system_limits();  // A process can have 200 messengers.
  table.parsed() ? print_table(table_options) : fmt::print("{}\n", format_result(run_trial(trial_options)));
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 1;
}
