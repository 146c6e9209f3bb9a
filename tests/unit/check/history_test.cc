#include "check/history.h"

#include <csignal>
#include <random>

#include "common/file.h"
#include "unit/check/history_fixture.h"

namespace seqlink::check {
namespace {

using HistoryTest = HistoryFixture;
using HistoryDeathTest = HistoryFixture;

TEST_F(HistoryDeathTest, RecordsSurviveSigkill) {
  constexpr std::size_t kHandleCount = 2000;  // Enough to grow the file several times.
  const auto record_until_killed = [&] {
    for (std::size_t index = 0; index < kHandleCount; ++index) {
      deliver_counters(send_messages(0, recorders[0]->open_handle(1), 3), {1, 2});
    }
    raise(SIGKILL);
  };
  EXPECT_EXIT(record_until_killed(), testing::KilledBySignal(SIGKILL), "");
  kill_daemon(0);
  kill_daemon(1);
  const Report report = finish_and_report();
  EXPECT_EQ(report["checked_messages"], 2 * kHandleCount);
  EXPECT_EQ(get_exit_status(report), 0);
}

TEST(PackTest, RestoresDecreasingAndExtremeValuesAndKeepsTheOrderOfOneSendersRuns) {
  constexpr std::uint64_t kMaxValue = std::numeric_limits<std::uint64_t>::max();
  const ProcessHistory process{
      .outbound_streams = {{.accepted = 1, .confirmed = kMaxValue, .notice_confirmed = 0}},
      .runs = {{.sender = 9, .handle = 2, .first = 1, .last = 1},
               {.sender = 3, .handle = 5, .first = 1, .last = 1},
               {.sender = 9, .handle = 1, .first = 1, .last = 1}},
      .events = {{.time_us = 900}, {.time_us = 100}, {.time_us = 500}},
      .samples = {{.message_count = kMaxValue}, {.message_count = kMaxValue / 2}, {.message_count = 7}}};
  const ProcessHistory decoded = decode_pack(encode_pack({process})).value().at(0);
  const auto list_column = [](const auto& rows, auto member) {
    std::vector<std::uint64_t> values;
    values.reserve(rows.size());
    for (const auto& row : rows) values.push_back(row.*member);
    return values;
  };
  EXPECT_EQ(decoded.outbound_streams.at(0).confirmed, kMaxValue);
  EXPECT_EQ(decoded.outbound_streams.at(0).notice_confirmed, 0U);
  EXPECT_THAT(list_column(decoded.runs, &RunRecord::handle), testing::ElementsAre(5, 2, 1));
  EXPECT_THAT(list_column(decoded.events, &EventRecord::time_us), testing::ElementsAre(900, 100, 500));
  EXPECT_THAT(list_column(decoded.samples, &SampleRecord::message_count),
              testing::ElementsAre(kMaxValue, kMaxValue / 2, 7));
}

// During an upgrade run, the previous release's daemons write such files.
TEST(ProcessFileTest, Format2GetsItsSourceAndItsVerdictsFromTheProcess) {
  std::string bytes = "SQLHIST1";
  const auto append_record = [&]<typename T>(const T& record, std::uint32_t size) {
    const RecordPrefix prefix{T::kType, size};
    bytes.append(reinterpret_cast<const char*>(&prefix), sizeof(prefix));
    bytes.append(reinterpret_cast<const char*>(&record), size);
  };
  append_record(ProcessRecord{.daemon_index = 7}, 96);
  append_record(LatencyRecord{.octave = 20, .refused_count = 3}, 152);
  append_record(EventRecord{.peer = 2, .kind = EventKind::peer_down}, 24);
  const ProcessHistory process = parse_process_file(bytes).value().at(0);
  EXPECT_EQ(process.latencies.at(0).source, 7U);
  EXPECT_EQ(process.latencies.at(0).refused_count, 3U);
  EXPECT_EQ(process.events.at(1).kind, EventKind::peer_unresponsive);
}

TEST_F(HistoryTest, PackingKeepsTheReport) {
  deliver_counters(send_messages(0, recorders[0]->open_handle(1), 4), {1, 3, 3});
  for (const std::uint32_t daemon : {0, 1}) {
    recorders[daemon]->record_operation({.source = daemon,
                                         .latency = to_duration(0.01 + daemon * 0.001),
                                         .outcome = OperationOutcome::reset,
                                         .is_retried = true});
  }
  add_fault("pause", 0, 1, {1});
  const Report report = finish_and_report();
  ASSERT_TRUE(pack_history(directory));
  EXPECT_FALSE(exists(directory / "process-0-1.records"));
  EXPECT_EQ(build_report({directory}).value(), report);
}

TEST_F(HistoryTest, MergesMachinesAndTheirFaults) {
  const auto other_directory = directory / "host-1";
  RunManifest other_manifest = manifest;
  manifest.daemon_count = other_manifest.daemon_count = 3;
  manifest.core_count = other_manifest.core_count = 4;
  other_manifest.host_index = 1;
  other_manifest.local_daemons = {2};
  ASSERT_TRUE(write_manifest(other_directory, other_manifest));
  recorders[2] = Recorder::create(other_directory, 2).value();
  EXPECT_TRUE(deliver_message(send_messages(0, recorders[0]->open_handle(2), 1)[0], 0, 2));
  add_fault("pause", 5, 1, {0});
  const double start_unix_s = manifest.start_unix_s + 5;
  ASSERT_TRUE(append_fault(other_directory, 1, {0, "pause", 5, start_unix_s, start_unix_s + 1, {2}}));

  const Report report = finish_and_report();
  EXPECT_EQ(get_exit_status(report), 0);
  EXPECT_EQ(report["cores"], 8);
  EXPECT_EQ(report["checked_messages"], 1);
  ASSERT_EQ(report["faults"].size(), 1U);
  EXPECT_EQ(report["faults"][0]["targets"], 2);

  other_manifest.seed = 99;
  ASSERT_TRUE(write_manifest(other_directory, other_manifest));
  EXPECT_THAT(build_report({directory}).error().message, testing::HasSubstr("another run"));
}

TEST_F(HistoryTest, ToleratesMissingDaemonsOnlyOfADestroyedHost) {
  manifest.daemon_count = 3;
  send_messages(0, recorders[0]->open_handle(2), 1);
  EXPECT_EQ(get_exit_status(finish_and_report()), 2);
  const auto faults_file = directory / "external.jsonl";
  ASSERT_TRUE(write_file_atomically(faults_file, R"({"kind": "destroy", "start_unix_s": 1, "hosts": [1]})"));
  EXPECT_EQ(get_exit_status(finish_and_report(faults_file)), 0);
}

TEST_F(HistoryTest, CorrectsAProcessThatStartedDuringAClockStep) {
  start_daemon(1);
  finish_run();
  const History original = load_history({directory}, std::nullopt).value();
  const auto faults_file = directory / "external.jsonl";
  ASSERT_TRUE(write_file_atomically(
      faults_file, R"({"kind": "clock_step", "start_unix_s": 1, "offset_s": -60, "hosts": [0]})"));
  const History corrected = load_history({directory}, faults_file).value();
  EXPECT_EQ(corrected.daemons[1][0].get_end_us(), original.daemons[1][0].get_end_us());
  EXPECT_EQ(corrected.daemons[1][1].get_end_us(), original.daemons[1][1].get_end_us() + 60'000'000);
}

TEST_F(HistoryTest, RejectsADirectoryWithoutAManifest) {
  EXPECT_THAT(build_report({directory}).error().message, testing::HasSubstr("no manifest"));
}

TEST_F(HistoryTest, RejectsADamagedPackAndNamesIt) {
  finish_run();
  ASSERT_TRUE(pack_history(directory));
  std::string bytes = read_file(directory / "processes-1.pack").value();
  bytes[bytes.size() / 2] ^= 1;
  ASSERT_TRUE(write_file_atomically(directory / "processes-1.pack", bytes));
  EXPECT_THAT(build_report({directory}).error().message, testing::HasSubstr("processes-1.pack"));
}

TEST_F(HistoryTest, RejectsATruncatedProcessFile) {
  finish_run();
  resize_file(directory / "process-1-1.records", 50);
  EXPECT_THAT(build_report({directory}).error().message,
              testing::HasSubstr("process-1-1.records: invalid or truncated record at offset 8"));
}

// 12 daemons of 200 peers, for 120 s, in which every connection is replaced once.
TEST_F(HistoryTest, OneFleetMachinePacksIntoUnder200KiB) {
  constexpr std::uint32_t kDaemonCount = 12;
  constexpr std::uint32_t kPeerCount = 200;
  std::mt19937 random(1);
  std::lognormal_distribution<double> draw_latency_s(-6, 1.0);
  std::uniform_real_distribution<double> draw_fraction;
  const auto machine_directory = directory / "machine";
  std::vector<std::unique_ptr<Recorder>> local_recorders;
  for (std::uint32_t daemon = 0; daemon < kDaemonCount; ++daemon) {
    Recorder& recorder = *local_recorders.emplace_back(Recorder::create(machine_directory, daemon).value());
    for (std::uint32_t index = 0; index < kPeerCount; ++index) {
      const auto peer = static_cast<std::uint16_t>(random() % 2400);
      HandleState* handle = recorder.open_handle(peer);
      Stamp stamp = recorder.make_stamp(handle, 0, random(), {});
      stamp.counter = random() % 20000 + 1;
      recorder.record_accepted(handle, stamp);
      recorder.record_confirmed(handle, {stamp.counter}, get_time(120));
      stamp.counter = random() % 20000 + 1;
      stamp.chain = random();
      std::swap(stamp.sender, stamp.receiver);
      stamp.payload_checksum = compute_payload_checksum({});
      stamp.header_checksum = compute_header_checksum(stamp);
      ASSERT_TRUE(recorder.record_delivery(peer, 0, std::as_bytes(std::span(&stamp, 1)), {}));
      for (const double at_s : {-10 + 5 * draw_fraction(random), 120 * draw_fraction(random)}) {
        if (at_s > 0)
          recorder.record_connection_change(peer, {ConnectionState::disconnected, get_time(at_s), {}, 1});
        const TimePoint established_at = get_time(at_s + draw_fraction(random) / 10);
        recorder.record_connection_change(
            peer, {ConnectionState::connected, established_at + to_duration(draw_latency_s(random)),
                   established_at, 1});
      }
    }
    for (int second = 0; second < 120; ++second) {
      recorder.record_sample({}, get_time(second + draw_fraction(random) / 10));
      for (int count = 0; count < 200; ++count) {
        recorder.record_operation({.scheduled_time = to_duration(second),
                                   .latency = to_duration(draw_latency_s(random)),
                                   .is_healthy = count % 20 != 0});
      }
    }
  }
  local_recorders.clear();
  ASSERT_TRUE(pack_history(machine_directory));
  const auto pack_bytes = file_size(machine_directory / "processes-1.pack");
  RecordProperty("pack_bytes", std::to_string(pack_bytes));
  EXPECT_LT(pack_bytes, 200U << 10);
}

}  // namespace
}  // namespace seqlink::check
