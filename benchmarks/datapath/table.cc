#include "table.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>
#include <vector>

#include "trial.h"

namespace seqlink::datapath {
namespace {

struct Measure {
  double TrialResult::* value;
  const char* unit;
  int decimal_count;
};

constexpr Measure kRate{&TrialResult::writes_per_second, "writes/s", 0};
constexpr Measure kThroughput{&TrialResult::gigabytes_per_second, "GB/s", 2};
constexpr Measure kMedianLatency{&TrialResult::p50_us, "us at p50", 0};

struct Reference {
  std::string name;
  std::string arguments;  // They follow those of the row.
};

struct Row {
  std::string title;
  Measure measure;
  std::string arguments;
  std::vector<Reference> references;
};

std::vector<Row> list_rows() {
  const Reference tcp{"Bare TCP", "--backend tcp"};
  // It polls between its sends as seqlink does, so both make about as many system calls.
  const Reference batching_tcp{"Bare TCP, batching", "--backend tcp --flush-count 8"};
  const std::string bulk = "--bytes 4194304 --window 8 --warmup-ms 500";
  std::vector<Row> rows{
      {"Replicated 4 KiB writes, 1 core", kRate, "--pattern replicate", {tcp, batching_tcp}},
      {"Replicated 4 KiB writes, 4 cores", kRate, "--pattern replicate --threads 4", {tcp, batching_tcp}},
      {"Plain 4 KiB writes, 1 core", kRate, "", {tcp, batching_tcp}},
      {"Plain 4 KiB writes, 4 cores", kRate, "--threads 4", {tcp, batching_tcp}},
  };
  for (const Row& row : std::vector(rows)) {
    rows.push_back({row.title + ", unencrypted",
                    kRate,
                    row.arguments + " --encrypt 0",
                    {{"ZeroMQ", "--backend zeromq"}, {"gRPC", "--backend grpc"}}});
  }
  rows.push_back({"Replicated 4 KiB writes by call groups, 1 core",
                  kRate,
                  "--pattern replicate --call-groups 1",
                  {{"Two calls", "--call-groups 0"}}});
  rows.push_back({"4 KiB writes from 2 application threads, 4 cores",
                  kRate,
                  "--threads 2 --senders 2 --window 512",
                  {{tcp.name, "--backend tcp --threads 4 --senders 0 --window 256"}}});
  rows.push_back({"Receiving aligned 4 KiB writes, 1 core",
                  kRate,
                  "--pattern receive --alignment 4096",
                  {{"Unaligned", "--alignment 1"}}});
  rows.push_back({"Receiving 4 MiB, 1 core", kThroughput, bulk + " --pattern receive", {tcp}});
  rows.push_back({"Sending 4 MiB, 1 core", kThroughput, bulk + " --source-mib 64", {tcp}});
  rows.push_back({"One replicated write at a time",
                  kMedianLatency,
                  "--pattern replicate --peers 3 --window 1 --poll-peers 0",
                  {{"Bare TCP, polling", "--backend tcp --poll-peers 1 --poll-daemon 1"}}});
  rows.push_back(rows.back());
  rows.back().title += ", with busy polling";
  rows.back().arguments += " --busy-poll-us 500";
  return rows;
}

// "MEDIAN (MIN to MAX)"
std::string format_values(std::vector<double> values, int decimal_count) {
  std::ranges::sort(values);
  const double median = (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
  return fmt::format("{1:.{0}f} ({2:.{0}f} to {3:.{0}f})", decimal_count, median, values.front(),
                     values.back());
}

void print_row(const Row& row, const TableOptions& options) {
  const auto measure_trial = [&](const Reference& variant) {
    const TrialResult result = run_trial(parse_trial_options(
        fmt::format("{} {} {}", row.arguments, variant.arguments, options.trial_arguments)));
    fmt::print(stderr, "{}; {}: {}\n", row.title, variant.name, format_result(result));
    return result.*row.measure.value;
  };
  std::vector<double> values;
  std::vector<std::vector<double>> reference_values(row.references.size());
  for (std::uint32_t count = 0; count < options.repeat_count; ++count) {
    values.push_back(measure_trial({.name = "seqlink"}));
    for (std::size_t index = 0; index < row.references.size(); ++index)
      reference_values[index].push_back(measure_trial(row.references[index]));
  }
  for (std::size_t index = 0; index < row.references.size(); ++index) {
    std::vector<double> ratios(values.size());
    std::ranges::transform(values, reference_values[index], ratios.begin(), std::divides());
    fmt::print("| {} | {} | {} | {} | {} | {} |\n", row.title, row.measure.unit,
               format_values(values, row.measure.decimal_count), row.references[index].name,
               format_values(reference_values[index], row.measure.decimal_count), format_values(ratios, 2));
  }
}

}  // namespace

void print_table(const TableOptions& options) {
  std::vector<Row> rows = list_rows();
  std::erase_if(rows,
                [&](const Row& row) { return row.title.find(options.row_filter) == std::string::npos; });
  if (rows.empty())
    throw std::runtime_error(fmt::format("no row's title contains --rows '{}'", options.row_filter));
  fmt::print(
      "| Case | Unit | seqlink | Reference | Its result | Ratio |\n| --- | --- | --- | --- | --- | --- |\n");
  for (const Row& row : rows) {
    std::fflush(stdout);
    print_row(row, options);
  }
}

}  // namespace seqlink::datapath
