#include "options.h"

#include <CLI/CLI.hpp>

namespace seqlink::datapath {
namespace {

void validate_options(const Options& options) {
  if (options.peer_count < options.thread_count) throw CLI::ValidationError("--peers is below --threads");
  if (options.pattern == Pattern::replicate && options.write_bytes > kMaxReplicatedBytes)
    throw CLI::ValidationError("--pattern replicate needs --bytes of at most " +
                               std::to_string(kMaxReplicatedBytes));
  if (options.polls_daemon && options.thread_count + options.sender_count > 1)
    throw CLI::ValidationError("--poll-daemon needs a daemon with one core");
  if (options.sender_count > 0 && options.pattern != Pattern::send)
    throw CLI::ValidationError("--senders needs --pattern send");
  if (options.backend != Backend::seqlink &&
      (options.sender_count > 0 || options.alignment_bytes > 1 || options.echo_interval_us > 0))
    throw CLI::ValidationError("--senders, --alignment and --echo-interval-us need --backend seqlink");
  if (options.uses_call_groups &&
      (options.backend != Backend::seqlink || options.pattern != Pattern::replicate))
    throw CLI::ValidationError("--call-groups needs --backend seqlink and --pattern replicate");
  if (options.backend != Backend::tcp &&
      (!options.congestion_control.empty() || options.max_flush_count != kMaxPeerCount))
    throw CLI::ValidationError("--congestion-control and --flush-count need --backend tcp");
  if (options.is_encrypted && (options.backend == Backend::zeromq || options.backend == Backend::grpc))
    throw CLI::ValidationError("--backend zeromq and --backend grpc need --encrypt 0");
}

}  // namespace

void add_trial_options(CLI::App& command, Options& options) {
  const std::map<std::string, Backend> backends{{"seqlink", Backend::seqlink},
                                                {"tcp", Backend::tcp},
                                                {"zeromq", Backend::zeromq},
                                                {"grpc", Backend::grpc}};
  const std::map<std::string, Pattern> patterns{
      {"send", Pattern::send}, {"receive", Pattern::receive}, {"replicate", Pattern::replicate}};
  command.option_defaults()->always_capture_default()->take_last();
  command.add_option("--backend", options.backend, "The messaging layer")
      ->transform(CLI::CheckedTransformer(backends));
  command.add_option("--pattern", options.pattern, "What the daemon does")
      ->transform(CLI::CheckedTransformer(patterns));
  command.add_option("--peers", options.peer_count, "The daemon's peers")
      ->check(CLI::Range(1U, kMaxPeerCount));
  command.add_option("--threads", options.thread_count, "The daemon's event loops. Each adds a core")
      ->check(CLI::Range(1U, kMaxThreadCount));
  command.add_option("--window", options.window, "Outstanding writes for each event loop or sender")
      ->check(CLI::PositiveNumber);
  command.add_option("--bytes", options.write_bytes, "The payload size of a write")
      ->check(CLI::Range(1, 64 << 20));
  command.add_option("--source-mib", options.source_mib,
                     "Each thread's writes cycle through this much memory");
  command.add_option("--encrypt", options.is_encrypted, "Use AES-128-GCM");
  command.add_option("--check", options.checks_payloads, "Verify the CRC32C of every received payload");
  command.add_option("--poll-peers", options.polls_peers,
                     "Peers do not sleep, so a send pays for no wake-up, as on a network");
  command.add_option("--poll-daemon", options.polls_daemon, "The daemon does not sleep");
  command.add_option("--warmup-ms", options.warmup_ms, "The time before the measurement");
  command.add_option("--duration-ms", options.duration_ms, "The measured time");
  command.add_option("--congestion-control", options.congestion_control,
                     "tcp: replaces the system's default");
  command
      .add_option("--flush-count", options.max_flush_count,
                  "tcp: the most sockets that are written between two polls")
      ->check(CLI::Range(1U, kMaxPeerCount));
  command
      .add_option("--senders", options.sender_count,
                  "seqlink: application threads that send. Each adds a core")
      ->check(CLI::Range(0U, kMaxThreadCount));
  command.add_option("--batch", options.batches_sends, "seqlink: those threads use a SendBatch");
  command.add_option("--call-groups", options.uses_call_groups,
                     "seqlink: the daemon replicates by a call group that hedges, instead of two calls");
  command.add_option("--busy-poll-us", options.busy_poll_us,
                     "seqlink: busy_poll_time of the daemon and its peers");
  command.add_option("--alignment", options.alignment_bytes, "seqlink: the daemon's payload_alignment_bytes");
  command.add_option(
      "--echo-interval-us", options.echo_interval_us,
      "seqlink: report the latency of small calls on another channel, which are sent at this interval");
  command.parse_complete_callback([&options] { validate_options(options); });
}

Options parse_trial_options(const std::string& arguments) {
  Options options;
  CLI::App command;
  add_trial_options(command, options);
  command.parse(arguments);
  return options;
}

}  // namespace seqlink::datapath
