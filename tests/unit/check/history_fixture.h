// A test fixture that plays the part of the messenger: it drives real recorders, on virtual time, and can
// lose, repeat or damage any message between them.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <map>
#include <vector>

#include "check/manifest.h"
#include "check/recorder.h"
#include "check/report.h"
#include "common/file.h"

namespace seqlink::check {

using ViolationCounts = std::map<std::string, std::uint64_t>;

class HistoryFixture : public testing::Test {
 protected:
  static constexpr double kDurationS = 60;
  static constexpr std::uint64_t kQueueLimitBytes = std::uint64_t{1} << 30;

  HistoryFixture() {
    std::string pattern = testing::TempDir() + "seqlink-history-XXXXXX";
    directory = mkdtemp(pattern.data());
    manifest = {.workload = "test",
                .daemon_count = 2,
                .session_count = 1,
                .send_queue_limit_bytes = kQueueLimitBytes,
                .inbox_limit_bytes = kQueueLimitBytes,
                .traffic_names = {"writes"},
                .start_unix_s = to_unix_seconds(start_time),
                .duration_s = kDurationS,
                .local_daemons = {0, 1}};
    start_daemon(0);
    start_daemon(1);
  }
  ~HistoryFixture() override { std::filesystem::remove_all(directory); }

  static Duration to_duration(double seconds) {
    return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
  }
  [[nodiscard]] TimePoint get_time(double at_s) const { return start_time + to_duration(at_s); }

  // Replaces any running process of `daemon`, without a clean exit.
  void start_daemon(std::uint32_t daemon) { recorders[daemon] = Recorder::create(directory, daemon).value(); }

  void add_fault(const std::string& kind, double at_s, double duration_s, std::vector<std::uint32_t> daemons,
                 std::vector<std::uint32_t> first_side = {}) {
    const double start_unix_s = manifest.start_unix_s + at_s;
    ASSERT_TRUE(append_fault(directory, 0,
                             {fault_count++,
                              kind,
                              at_s,
                              start_unix_s,
                              start_unix_s + duration_s,
                              std::move(daemons),
                              {},
                              std::move(first_side)}));
  }

  std::filesystem::path write_external_faults(const std::string& text) {
    EXPECT_TRUE(write_file_atomically(directory / "external.jsonl", text));
    return directory / "external.jsonl";
  }

  void kill_daemon(std::uint32_t daemon) {
    recorders.erase(daemon);
    add_fault("kill", 0, 0, {daemon});
  }

  // Returns a message that `sender` has stamped, but that send has not accepted.
  Message stamp_message(std::uint32_t sender, HandleState* handle, std::string_view text,
                        Channel channel = 0) {
    const Payload payload = Payload::copy_from(text);
    const Stamp stamp =
        recorders.at(sender)->make_stamp(handle, channel, compute_payload_checksum(payload.get_bytes()), {});
    return {payload, MessageHeader::copy_from(stamp), channel};
  }

  static Stamp get_stamp(const Message& message) { return parse_stamp(message.header.get_bytes()).value(); }

  std::vector<Message> send_messages(std::uint32_t sender, HandleState* handle, std::size_t count,
                                     Channel channel = 0) {
    std::vector<Message> messages;
    for (std::size_t index = 0; index < count; ++index) {
      messages.push_back(stamp_message(sender, handle, std::string(index % 7, 'x'), channel));
      recorders.at(sender)->record_accepted(handle, get_stamp(messages.back()));
    }
    return messages;
  }

  bool deliver_message(const Message& message, std::uint32_t sender = 0, std::uint32_t receiver = 1) {
    return recorders.at(receiver)
        ->record_delivery(sender, message.channel, message.header.get_bytes(), message.payload.get_bytes())
        .has_value();
  }

  // Delivers from daemon 0 to daemon 1. `counters` start at 1.
  void deliver_counters(const std::vector<Message>& messages, std::initializer_list<std::size_t> counters) {
    for (const std::size_t counter : counters) deliver_message(messages.at(counter - 1));
  }

  // A notice for channel 0 that returns every one of `messages` after `confirmed`.
  static ResetNotice make_notice(const std::vector<Message>& messages, std::uint64_t confirmed,
                                 DeliveryState state = DeliveryState::maybe_delivered) {
    ResetNotice notice{.reason = ResetReason::local_close};
    notice.channels[0].last_confirmed = {confirmed};
    for (std::uint64_t index = confirmed; index < messages.size(); ++index) {
      notice.channels[0].unconfirmed.push_back({{index + 1}, state, messages[index]});
    }
    return notice;
  }

  // Ends the running processes cleanly and writes the manifest.
  void finish_run() {
    for (const auto& [daemon, recorder] : std::exchange(recorders, {})) {
      recorder->record_sample({}, get_time(kDurationS));
      recorder->mark_clean_exit();
    }
    ASSERT_TRUE(write_manifest(directory, manifest));
  }

  Report finish_and_report(const std::optional<std::filesystem::path>& faults_file = std::nullopt) {
    finish_run();
    auto report = build_report({directory}, faults_file);
    EXPECT_TRUE(report) << report.error().message;
    return *std::move(report);
  }

  // Only the kinds with a count above 0.
  static ViolationCounts get_violations(const Report& report) {
    auto counts = report.at("violations").get<ViolationCounts>();
    std::erase_if(counts, [](const auto& entry) { return entry.second == 0; });
    return counts;
  }

  void expect_violations(const ViolationCounts& expected) {
    const Report report = finish_and_report();
    EXPECT_EQ(get_violations(report), expected) << report["violation_details"];
    EXPECT_EQ(get_exit_status(report), expected.empty() ? 0 : 1) << report["errors"];
  }

  // Virtual time starts well after the real time at which the recorders are created.
  const TimePoint start_time = Clock::now() + std::chrono::hours(1);
  std::filesystem::path directory;
  RunManifest manifest;
  std::map<std::uint32_t, std::unique_ptr<Recorder>> recorders;
  std::uint32_t fault_count = 0;
};

}  // namespace seqlink::check
