// Measures one case of isolation or of bounded memory, and prints one line with each figure beside its
// target. Exits with 1 on a missed target or a violation. run_matrix.sh lists the cases.
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "processes.h"

namespace seqlink::isolation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxExtraWait = 1s;
constexpr Duration kMaxWorkerWait = 50ms;
constexpr double kMinRateRatio = 0.9;
constexpr std::uint64_t kMaxUncountedBytes = std::uint64_t{64} << 20;

// What the clients offer together between bursts. A server on one core keeps up with it.
constexpr double kOfferedBytesPerSecond = 128 << 20;
constexpr double kMaxOfferedWritesPerSecond = 5000;
constexpr Duration kRetryingClientTimeout = 2s;
constexpr Duration kProbeInterval = 50ms;

struct Options {
  std::size_t payload_bytes = std::size_t{4} << 20;
  double seconds = 10;
  std::size_t client_count = 100;
  std::size_t healthy_client_count = 1;
  std::size_t depth = 2;
  std::size_t paused_replica_count = 2;
  RetryPolicy retry_policy = RetryPolicy::none;
  bool is_paced = false;
  bool is_saturating = false;
  bool reads_on_worker = false;
  std::string log_path = "/dev/null";
};

struct Outcome {
  bool is_target_met = false;
  std::string figures;
  std::uint64_t violation_count = 0;
};

Duration to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}
double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

bool is_memory_bounded(const TrialResult& result) {
  const MessengerConfig defaults;
  return result.peak_resident_bytes <=
         defaults.send_queue_limit_bytes + defaults.inbox_limit_bytes + kMaxUncountedBytes;
}

std::string describe_memory(const TrialResult& result) {
  const MessengerConfig defaults;
  return fmt::format(
      "resident {} MiB (target {}), send queue {}, inbox {}", result.peak_resident_bytes >> 20,
      (defaults.send_queue_limit_bytes + defaults.inbox_limit_bytes + kMaxUncountedBytes) >> 20,
      result.peak_send_queue_bytes >> 20, result.peak_inbox_bytes >> 20);
}

// Runs `spec`, and the same load without its pauses and kills.
Outcome compare_waits(const TrialSpec& spec, const Options& options) {
  TrialSpec control_spec = spec;
  control_spec.paused_replica_count = 0;
  control_spec.kills_transient_clients = false;
  for (ClientSpec& client : control_spec.clients) client.reply_pause = {};
  const TrialResult control = run_trial(control_spec, options.log_path);
  const TrialResult result = run_trial(spec, options.log_path);
  // A wait ends with the trial, so a longer control wait would make any result pass.
  const bool is_conclusive =
      control.max_wait + 2 * kMaxExtraWait < spec.duration || result.max_wait + kMaxExtraWait < spec.duration;
  return {is_conclusive && result.max_wait <= control.max_wait + kMaxExtraWait && is_memory_bounded(result) &&
              is_memory_bounded(control),
          fmt::format("longest wait {:.2f} s (target {:.2f} + 1){}; healthy clients {} done (control {}), {} "
                      "failed; others {} done, {} failed; {}; {}, control {}",
                      to_seconds(result.max_wait), to_seconds(control.max_wait),
                      is_conclusive ? "" : ", inconclusive: raise --seconds", result.success_count,
                      control.success_count, result.failure_count, result.other_success_count,
                      result.other_failure_count,
                      spec.transient_client ? fmt::format("{} killed", result.transient_client_count)
                                            : fmt::format("{} withdrawn", result.withdrawn_write_count),
                      describe_memory(result), control.peak_resident_bytes >> 20),
          control.violation_count + result.violation_count};
}

// Client 0 writes often to replicas 0 and 1. The others start with a burst, unless they are paced, and then
// share the offered rate, unless they are saturating.
TrialSpec make_write_spec(const Options& options) {
  const double writes_per_second = std::min(
      kMaxOfferedWritesPerSecond, kOfferedBytesPerSecond / static_cast<double>(options.payload_bytes));
  const Duration interval =
      to_duration(static_cast<double>(options.client_count * options.depth) / writes_per_second);
  TrialSpec spec{.duration = to_duration(options.seconds),
                 .paused_replica_count = options.paused_replica_count};
  ClientSpec client{.operation = Operation::write,
                    .payload_bytes = options.payload_bytes,
                    .interval = kProbeInterval,
                    .replica_count = 2,
                    .is_measured = true};
  spec.clients.push_back(client);
  client.depth = options.depth;
  client.interval = options.is_saturating ? Duration::zero() : interval;
  for (std::size_t index = 1; index < options.client_count; ++index) {
    if (options.is_paced) client.start_delay = interval * (index - 1) / options.client_count;
    // The healthy clients are spread evenly among the others.
    const bool is_healthy =
        index * options.healthy_client_count % options.client_count < options.healthy_client_count;
    ClientSpec& added_client = spec.clients.emplace_back(client);
    if (is_healthy) continue;
    added_client.is_measured = false;
    added_client.first_replica = 2;
    added_client.retry_policy = options.retry_policy;
    if (options.retry_policy != RetryPolicy::none) added_client.timeout = kRetryingClientTimeout;
  }
  return spec;
}

Outcome measure_paused_replicas(const Options& options) {
  TrialSpec spec = make_write_spec(options);
  spec.replica_count = 4;
  return compare_waits(spec, options);
}

Outcome measure_rolling_pauses(Options options) {
  options.client_count = options.paused_replica_count + 1;
  options.is_paced = true;
  TrialSpec spec = make_write_spec(options);
  spec.replica_count = options.paused_replica_count + 2;
  spec.pause_interval = spec.duration * 2 / 3 / options.paused_replica_count;
  for (std::uint32_t index = 1; index < spec.clients.size(); ++index) {
    spec.clients[index].first_replica = index + 1;
    spec.clients[index].replica_count = 1;
  }
  return compare_waits(spec, options);
}

Outcome measure_killed_readers(const Options& options) {
  return compare_waits(
      {.duration = to_duration(options.seconds),
       .reads_on_worker = options.reads_on_worker,
       .clients = {{.payload_bytes = options.payload_bytes, .interval = kProbeInterval, .is_measured = true}},
       .transient_client = ClientSpec{.payload_bytes = options.payload_bytes, .depth = options.depth},
       .kills_transient_clients = true},
      options);
}

Outcome measure_unread_replies(const Options& options) {
  TrialSpec spec{
      .duration = to_duration(options.seconds),
      .reads_on_worker = options.reads_on_worker,
      .clients = {{.payload_bytes = options.payload_bytes, .interval = kProbeInterval, .is_measured = true}}};
  spec.clients.resize(options.client_count + 1, {.payload_bytes = options.payload_bytes,
                                                 .depth = options.depth,
                                                 .is_repeating = false,
                                                 .reply_pause = spec.duration,
                                                 .retry_policy = RetryPolicy::none});
  return compare_waits(spec, options);
}

Outcome measure_reply_memory(const Options& options) {
  const ClientSpec client{.payload_bytes = options.payload_bytes,
                          .depth = options.depth,
                          .is_repeating = false,
                          .reply_pause = to_duration(options.seconds),
                          .is_measured = true};
  const TrialResult result = run_trial({.duration = client.reply_pause + 100s,
                                        .reads_on_worker = options.reads_on_worker,
                                        .clients = std::vector(options.client_count, client)},
                                       options.log_path);
  // The application holds one reply while it builds it.
  const std::uint64_t counted_bytes =
      result.peak_send_queue_bytes + result.peak_inbox_bytes + options.payload_bytes;
  const std::uint64_t uncounted_bytes =
      result.peak_resident_bytes - std::min(result.peak_resident_bytes, counted_bytes);
  const std::size_t expected_count = options.client_count * options.depth;
  return {is_memory_bounded(result) && uncounted_bytes <= kMaxUncountedBytes &&
              result.success_count == expected_count,
          fmt::format("{}; not in the metrics {} MiB (target {}); {} of {} replies, {} retries",
                      describe_memory(result), uncounted_bytes >> 20, kMaxUncountedBytes >> 20,
                      result.success_count, expected_count, result.failure_count),
          result.violation_count};
}

Outcome measure_unconfirmed_request(const Options& options) {
  TrialSpec spec{.duration = to_duration(options.seconds),
                 .replica_count = 1,
                 .clients = {{.operation = Operation::write,
                              .payload_bytes = options.payload_bytes,
                              .depth = options.depth,
                              .replica_count = 1,
                              .is_measured = true}}};
  const TrialResult control = run_trial(spec, options.log_path);
  spec.clients[0].is_first_request_held = true;
  const TrialResult result = run_trial(spec, options.log_path);
  const double ratio = static_cast<double>(result.success_count) / static_cast<double>(control.success_count);
  return {ratio > kMinRateRatio,
          fmt::format("{:.0f} calls/s, {:.1f}% of the control's (target {:.0f}%); longest wait {:.2f} s; {}",
                      static_cast<double>(result.success_count) / options.seconds, 100 * ratio,
                      100 * kMinRateRatio, to_seconds(result.max_wait), describe_memory(result)),
          control.violation_count + result.violation_count};
}

Outcome measure_fifo_worker(const Options& options) {
  const TrialResult result =
      run_trial({.duration = to_duration(options.seconds),
                 .clients = {{.operation = Operation::work, .interval = 1ms, .is_measured = true},
                             {.operation = Operation::work, .depth = options.depth}}},
                options.log_path);
  return {
      result.max_wait <= kMaxWorkerWait,
      fmt::format("longest wait {:.1f} ms (target {:.0f}); {} done; the other client {:.0f} calls/s",
                  1000 * to_seconds(result.max_wait), 1000 * to_seconds(kMaxWorkerWait), result.success_count,
                  static_cast<double>(result.other_success_count) / options.seconds),
      result.violation_count};
}

void add_options(CLI::App& app, Options& options) {
  const std::map<std::string, RetryPolicy> retry_policies{{"none", RetryPolicy::none},
                                                          {"same-session", RetryPolicy::same_session},
                                                          {"new-session", RetryPolicy::new_session}};
  app.add_option("--size", options.payload_bytes, "Payload size, such as 4K or 16M")
      ->transform(CLI::AsSizeValue(false))
      ->check(CLI::Range(std::size_t{8}, MessengerConfig().max_message_bytes));
  app.add_option("--seconds", options.seconds,
                 "Length of each trial; for `replies`, how long no client reads")
      ->check(CLI::PositiveNumber);
  app.add_option("--clients", options.client_count, "Clients in all")->check(CLI::PositiveNumber);
  app.add_option("--healthy", options.healthy_client_count, "Those that write to healthy replicas")
      ->check(CLI::PositiveNumber);
  app.add_option("--depth", options.depth, "Outstanding calls of each client")->check(CLI::PositiveNumber);
  app.add_option("--paused", options.paused_replica_count, "Paused replicas; for `pause`, 1 or 2")
      ->check(CLI::Range(std::size_t{1}, kMaxReplicaCount - 2));
  app.add_option("--retry", options.retry_policy, "Of the clients of paused replicas, after a failure or 2 s")
      ->transform(CLI::CheckedTransformer(retry_policies));
  app.add_flag("--paced", options.is_paced, "Spread the clients' first writes, in place of a burst");
  app.add_flag("--saturating", options.is_saturating, "Each client writes again as soon as it has a reply");
  app.add_flag("--worker", options.reads_on_worker, "Reply to reads from a worker thread");
  app.add_option("--log", options.log_path, "File to which the processes append their logs");
}

int run_benchmark(int argc, char** argv) {
  CLI::App app("Isolation and memory of a primary with default settings");
  Options options;
  Outcome outcome;
  app.option_defaults()->always_capture_default();
  app.fallthrough()->require_subcommand(1);
  add_options(app, options);
  const auto add_case = [&](const char* name, const char* description, auto measure_case) {
    app.add_subcommand(name, description)->callback([&, measure_case] {
      if (options.payload_bytes % 8 != 0) throw CLI::ValidationError("--size", "must be a multiple of 8");
      outcome = measure_case(options);
    });
  };
  add_case("pause", "Some clients write only to paused replicas", measure_paused_replicas);
  add_case("rolling", "Replicas, each with one client, pause one after another", measure_rolling_pauses);
  add_case("kill", "Ten clients a second are killed during their reads", measure_killed_readers);
  add_case("unread", "Clients pipeline reads and take no reply, beside a healthy one",
           measure_unread_replies);
  add_case("replies", "Clients pipeline small requests for large replies, and read late",
           measure_reply_memory);
  add_case("unconfirmed", "One request stays unconfirmed among a client's writes",
           measure_unconfirmed_request);
  add_case("fifo", "One client keeps many calls outstanding at a FIFO worker", measure_fifo_worker);
  CLI11_PARSE(app, argc, argv);

  const bool is_passed = outcome.is_target_met && outcome.violation_count == 0;
  fmt::print("{} {}: {}; {} violations\n", is_passed ? "PASS" : "MISS", fmt::join(argv + 1, argv + argc, " "),
             outcome.figures, outcome.violation_count);
  return is_passed ? 0 : 1;
}

}  // namespace
}  // namespace seqlink::isolation

int main(int argc, char** argv) {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  return seqlink::isolation::run_benchmark(argc, argv);
}
