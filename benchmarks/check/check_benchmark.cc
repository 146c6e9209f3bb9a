// Times the recorder for each message, and the checker on a synthetic history of 2,400 daemons with 240,000
// sessions, each of which is replaced once. Usage: seqlink-check-benchmark NEW_HISTORY_DIRECTORY
#include <fmt/core.h>

#include <vector>

#include "check/manifest.h"
#include "check/recorder.h"
#include "check/report.h"
#include "common/result.h"

namespace seqlink::check {
namespace {

using std::chrono::seconds;

constexpr std::uint32_t kDaemonCount = 2400;
constexpr std::uint32_t kPeerCount = 200;
constexpr int kDurationS = 40;
constexpr std::uint64_t kQueueLimitBytes = std::uint64_t{1}
                                           << 30;  // All recorders share this process's memory.

// Each daemon's peers are the 100 before it and the 100 after it.
std::uint32_t get_peer(std::uint32_t daemon, std::uint32_t rank) {
  return (daemon + kDaemonCount - kPeerCount / 2 + rank + (rank >= kPeerCount / 2 ? 1 : 0)) % kDaemonCount;
}

double measure_seconds_since(TimePoint start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

// Sends `round_count` messages from `daemon` to each of its peers in turn.
void send_messages(std::vector<std::unique_ptr<Recorder>>& recorders, std::uint32_t daemon, int round_count,
                   std::span<const std::byte> payload) {
  Recorder& sender = *recorders[daemon];
  std::array<HandleState*, kPeerCount> handles{};
  for (std::uint32_t rank = 0; rank < kPeerCount; ++rank)
    handles[rank] = sender.open_handle(get_peer(daemon, rank));
  for (int round = 0; round < round_count; ++round) {
    for (std::uint32_t rank = 0; rank < kPeerCount; ++rank) {
      const Stamp stamp = sender.make_stamp(handles[rank], 0, compute_payload_checksum(payload), {});
      sender.record_accepted(handles[rank], stamp);
      std::ignore =
          recorders[stamp.receiver]->record_delivery(daemon, 0, std::as_bytes(std::span(&stamp, 1)), payload);
    }
  }
}

void record_timeline(Recorder& recorder, std::uint32_t daemon, TimePoint start) {
  for (std::uint32_t rank = 0; rank < kPeerCount; ++rank) {
    const std::uint32_t peer = get_peer(daemon, rank);
    recorder.record_connection_change(peer, {ConnectionState::connected, start, start, 1});
    recorder.record_connection_change(peer, {ConnectionState::disconnected, start + seconds(5), start, 1});
    recorder.record_connection_change(
        peer, {ConnectionState::connected, start + seconds(6), start + seconds(6), 2});
  }
  for (int second = 0; second < kDurationS; ++second) {
    for (int octave = 0; octave < 6; ++octave) {
      recorder.record_operation(
          {.scheduled_time = seconds(second), .latency = std::chrono::microseconds(100 << octave)});
    }
    recorder.record_sample({}, start + seconds(second + 1));
  }
  recorder.mark_clean_exit();
}

Result<int> run_benchmark(const std::filesystem::path& directory) {
  std::vector<std::unique_ptr<Recorder>> recorders;
  FaultRecord fault{.kind = "drop_connections", .at_s = 5};
  for (std::uint32_t daemon = 0; daemon < kDaemonCount; ++daemon) {
    auto recorder = Recorder::create(directory, daemon);
    SEQLINK_RETURN_IF_ERROR(recorder);
    recorders.push_back(*std::move(recorder));
    fault.daemons.push_back(daemon);
  }
  for (const std::size_t payload_bytes : {0, 4096}) {
    constexpr int kRoundCount = 20000;
    const std::vector<std::byte> payload(payload_bytes);
    const TimePoint start = Clock::now();
    send_messages(recorders, 0, kRoundCount, payload);
    fmt::print("record one {}-byte message, both ends: {:.0f} ns\n", payload_bytes,
               measure_seconds_since(start) * 1e9 / (kRoundCount * kPeerCount));
  }
  const TimePoint run_start = Clock::now();
  for (std::uint32_t daemon = 0; daemon < kDaemonCount; ++daemon) send_messages(recorders, daemon, 2, {});
  for (std::uint32_t daemon = 0; daemon < kDaemonCount; ++daemon)
    record_timeline(*recorders[daemon], daemon, run_start);
  recorders.clear();
  fault.start_unix_s = fault.end_unix_s = to_unix_seconds(run_start + seconds(5));
  SEQLINK_RETURN_IF_ERROR(append_fault(directory, 0, fault));
  SEQLINK_RETURN_IF_ERROR(write_manifest(directory, {.workload = "synthetic",
                                                     .daemon_count = kDaemonCount,
                                                     .session_count = kDaemonCount * kPeerCount / 2,
                                                     .send_queue_limit_bytes = kQueueLimitBytes,
                                                     .inbox_limit_bytes = kQueueLimitBytes,
                                                     .traffic_names = {"writes"},
                                                     .start_unix_s = to_unix_seconds(run_start),
                                                     .duration_s = kDurationS}));
  const TimePoint check_start = Clock::now();
  return build_report({directory}).map([&](const Report& report) {
    fmt::print("check {} daemons: {:.2f} s\n", kDaemonCount, measure_seconds_since(check_start));
    return get_exit_status(report);
  });
}

}  // namespace
}  // namespace seqlink::check

int main(int argc, char** argv) {
  if (argc != 2 || std::filesystem::exists(argv[1])) {
    fmt::print(stderr, "usage: seqlink-check-benchmark NEW_HISTORY_DIRECTORY\n");
    return 2;
  }
  const auto exit_status = seqlink::check::run_benchmark(argv[1]);
  if (!exit_status) fmt::print(stderr, "seqlink-check-benchmark: {}\n", exit_status.error().message);
  return exit_status.value_or(2);
}
