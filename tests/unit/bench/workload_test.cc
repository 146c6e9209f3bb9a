#include "bench/workload/workload.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <regex>
#include "build_paths.h"

namespace seqlink::bench {
namespace {

using namespace std::chrono_literals;

// Has 10 lines.
constexpr std::string_view kMinimalWorkload = R"(name = "test"
duration_s = 10
[cluster]
daemons = 8
peers_per_daemon = 4
[[traffic]]
name = "writes"
pattern = "replicate"
rate_per_daemon = 100
sizes = [[4096, 1]]
)";

TEST(WorkloadTest, SizesAboveTheDefaultMaximumSetChannelMaxima) {
  const auto parse_application = [](int limit_mib) {
    const std::string text =
        std::regex_replace(std::string(kMinimalWorkload), std::regex("4096"), "16777216");
    return parse_workload(text + "[application]\ninbox_limit_mib = " + std::to_string(limit_mib), "test.toml")
        .value()
        .application;
  };
  EXPECT_THAT(parse_application(256).channel_max_message_bytes, testing::IsEmpty());
  EXPECT_EQ(parse_application(40).channel_max_message_bytes.at(0), 16 << 20);
  EXPECT_EQ(parse_application(40).inbox_limit_bytes, 40 << 20);
  EXPECT_EQ(parse_application(32).inbox_limit_bytes >> 20, 36);
}

TEST(WorkloadTest, AppliesDefaults) {
  const Workload workload = parse_workload(kMinimalWorkload, "test.toml").value();
  EXPECT_EQ(workload.warmup, 3s);
  EXPECT_EQ(workload.cluster.monitor_count, 5);
  EXPECT_EQ(workload.cluster.daemons_per_host, 12);
  EXPECT_EQ(workload.application.send_queue_limit_bytes, 1 << 30);
  EXPECT_FALSE(workload.monitor_traffic);
  const TrafficSpec& traffic = workload.traffic.at(0);
  EXPECT_EQ(traffic.reply_bytes, 128);
  EXPECT_EQ(traffic.source_count, 8);
  EXPECT_EQ(traffic.target_count, 8);
  EXPECT_EQ(traffic.start_time, -3s);
  EXPECT_EQ(traffic.stop_time, 10s);
}

TEST(WorkloadTest, ReadsOptionalKeys) {
  const Workload workload = parse_workload(std::string(kMinimalWorkload) + R"(
    fanout = 3
    channel = 2
    start_s = 0.5
    stop_s = 99
    burst = { period_s = 2, duty = 0.25, factor = 5 }
    [application]
    handler_cpu_us = 50
    sender_threads = 4
    inbox_limit_mib = 8
    lock_hold_ms = 1.5
    lock_period_ms = 20
    [monitor_traffic]
    preload_mib = 2
    keys = 7
    [[fault]]
    at_s = 1.25
    kind = "partition"
    target = "hosts"
    fraction = 0.5
    duration_s = 2
    repeat_every_s = 3
    one_way = true
  )",
                                           "test.toml")
                                .value();
  const TrafficSpec& traffic = workload.traffic.at(0);
  EXPECT_EQ(traffic.fanout, 3);
  EXPECT_EQ(traffic.channel, 2);
  EXPECT_EQ(traffic.start_time, 500ms);
  EXPECT_EQ(traffic.stop_time, 10s);
  EXPECT_EQ(traffic.burst->duty, 0.25);
  EXPECT_EQ(workload.application.handler_cpu_time, 50us);
  EXPECT_EQ(workload.application.sender_thread_count, 4);
  EXPECT_EQ(workload.application.inbox_limit_bytes, 8 << 20);
  EXPECT_EQ(workload.application.lock_hold_time, 1500us);
  EXPECT_EQ(workload.monitor_traffic->key_count, 7);
  const FaultSpec& fault = workload.faults.at(0);
  EXPECT_EQ(fault.start_time, 1250ms);
  EXPECT_EQ(fault.kind, FaultKind::partition);
  EXPECT_EQ(fault.target, FaultTarget::hosts);
  EXPECT_EQ(fault.repeat_period, 3s);
  EXPECT_TRUE(fault.is_one_way);
}

TEST(WorkloadTest, OnlyFailoverAndAQuorumReplacePlainMessagesByCallGroups) {
  const auto parse_traffic = [](const std::string& keys) {
    return parse_workload(std::string(kMinimalWorkload) + keys, "test.toml").value().traffic.at(0);
  };
  EXPECT_FALSE(parse_traffic("required = 2").has_source_groups());
  EXPECT_TRUE(parse_traffic("required = 1").has_source_groups());
  EXPECT_FALSE(parse_traffic("required = 1").has_hedging);
  EXPECT_TRUE(parse_traffic("failover = true").has_hedging);
  EXPECT_EQ(parse_traffic("failover = true").required_count, 2);
  EXPECT_TRUE(parse_traffic("failover = true\nhedging = false").has_source_groups());
  EXPECT_FALSE(parse_traffic("failover = true\nhedging = false").has_hedging);
}

TEST(WorkloadTest, AcceptsByteOrderMarkAndCrlf) {
  const std::string text =
      "\xEF\xBB\xBF\r\n" + std::regex_replace(std::string(kMinimalWorkload), std::regex("\n"), "\r\n");
  EXPECT_EQ(parse_workload(text, "test.toml").value().name, "test");
}

TEST(WorkloadTest, LoadsEveryFileOfTheRepository) {
  int file_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(SEQLINK_SOURCE_DIRECTORY "/workloads")) {
    const Result<Workload> workload = load_workload(entry);
    ASSERT_TRUE(workload) << workload.error().message;
    EXPECT_EQ(workload->name, entry.path().stem());
    ++file_count;
  }
  EXPECT_GT(file_count, 0);
}

TEST(WorkloadTest, ErrorsNameFileLineAndKey) {
  struct Case {
    std::string original;  // Empty: the replacement is appended.
    std::string replacement;
    std::string expected_error;
  };
  const std::string fault = "[[fault]]\nat_s = 1\n";
  const std::vector<Case> cases{
      {"", "fan_out = 2", "test.toml:11: traffic.fan_out: unknown key"},
      {"", "[monitors]", "test.toml:11: monitors: unknown key"},
      {"", "fanout = 5", "test.toml:11: traffic.fanout: 5 is out of range 1 to 4"},
      {"", "channel = 7", "test.toml:11: traffic.channel: 7 is out of range 0 to 6"},
      {"", "required = 3", "test.toml:11: traffic.required: 3 is out of range 1 to 2"},
      {"", "hedging = true", "test.toml:11: traffic.hedging: needs failover = true"},
      {"", "channel = 6\nfailover = true", "test.toml:11: traffic.channel: 6 is out of range 0 to 5"},
      {"", "sources = 9", "test.toml:11: traffic.sources: 9 is out of range 1 to 8"},
      {"", "peer_skew = nan", "test.toml:11: traffic.peer_skew: nan is out of range"},
      {"", "concurrency = 4", "test.toml:11: traffic.concurrency: cannot be combined with rate_per_daemon"},
      {"", "start_s = 5\nstop_s = 4", "test.toml:12: traffic.stop_s: 4 is out of range 5 to"},
      {"", "burst = { period_s = 1, duty = 2, factor = 1 }",
       "test.toml:11: traffic.burst.duty: 2 is out of range"},
      {"", "[application]\nlock_hold_ms = 5",
       "test.toml:12: application.lock_hold_ms: exceeds lock_period_ms"},
      {"", "= 1", "test.toml:11: "},
      {"", fault + "kind = \"crash\"\ntarget = \"daemons\"\ncount = 1",
       "test.toml:13: fault.kind: \"crash\" is not one of"},
      {"", fault + "kind = \"pause\"\ntarget = \"daemons\"\ncount = 1",
       "test.toml:11: fault.duration_s: required key is missing"},
      {"", fault + "kind = \"kill\"\ntarget = \"daemons\"",
       "test.toml:11: fault.count: required key is missing"},
      {"", fault + "kind = \"kill\"\ntarget = \"daemons\"\nfraction = 1.5",
       "test.toml:15: fault.fraction: 1.5 is out of range"},
      {"", fault + "kind = \"mark_down\"\ntarget = \"leader\"",
       "test.toml:14: fault.target: this value does not apply"},
      {"", "[[fault]]\nat_s = 11\nkind = \"kill\"\ntarget = \"leader\"",
       "test.toml:12: fault.at_s: 11 is out of range 0 to 10"},
      {"", fault + "kind = \"kill\"\ntarget = \"racks\"\ncount = 1",
       "test.toml:14: fault.target: \"racks\" needs cluster.hosts_per_rack"},
      {"", fault + "kind = \"kill\"\ntarget = \"zones\"\ncount = 1",
       "test.toml:14: fault.target: \"zones\" needs cluster.zones"},
      {"", fault + "kind = \"slow\"\ntarget = \"hosts\"\ncount = 1\nduration_s = 1",
       "test.toml:13: fault.kind: \"slow\" needs a positive"},
      {"", fault + "kind = \"kill\"\ntarget = \"hosts\"\ncount = 1\npacket_delay_ms = 1",
       "test.toml:16: fault.packet_delay_ms: this value does not apply"},
      {"", fault + "kind = \"rebind\"\ntarget = \"hosts\"\ncount = 1\nwith_leader = true",
       "test.toml:16: fault.with_leader: this value does not apply"},
      {"",
       fault + "kind = \"partition\"\ntarget = \"hosts\"\ncount = 2\nduration_s = 1\nbetween_targets = true",
       "test.toml:17: fault.between_targets: needs count = 2, and a cluster with"},
      {"", fault + "kind = \"kill\"\ntarget = \"hosts\"\ncount = 1\npaths = 4",
       "test.toml:16: fault.paths: this value does not apply"},
      {"", fault + "kind = \"bad_path\"\ntarget = \"hosts\"\ncount = 1\nduration_s = 1\nloss_percent = 0",
       "test.toml:17: fault.loss_percent: must be positive"},
      {"", fault + "kind = \"shutdown\"\ntarget = \"hosts\"\ncount = 1\nrolling = true",
       "test.toml:16: fault.rolling: needs count, repeat_every_s"},
      {"", "[network]\nslow_host_fraction = 0.1", "test.toml:12: network.slow_host_fraction: and slow_host_"},
      {"", "[network]\nspike_ms = 600\nspike_period_s = 1", "test.toml:12: network.spike_ms: exceeds half"},
      {"daemons = 8", "daemons = 8\nzones = 2", "test.toml:5: cluster.zones: 2 is out of range 1 to 1"},
      {"daemons = 8", "daemons = \"8\"", "test.toml:4: cluster.daemons: expected integer, found string"},
      {"peers_per_daemon = 4", "peers_per_daemon = 8",
       "test.toml:5: cluster.peers_per_daemon: 8 is out of range 1 to 7"},
      {"duration_s = 10", "", "test.toml:1: duration_s: required key is missing"},
      {"[[4096, 1]]", "[[67108865, 1]]",
       "test.toml:10: traffic.sizes: payload size 67108865 is out of range"},
      {"[[4096, 1]]", "[[1048576, 1]]\n[application]\ninbox_limit_mib = 1",
       "test.toml:10: traffic.sizes: payload size 1048576"},
      {"[[4096, 1]]", "[4096]", "test.toml:10: traffic.sizes: expected a list of"},
      {"[[4096, 1]]", "[[4096, 0]]", "test.toml:10: traffic.sizes: needs a size with a positive weight"},
  };
  for (const Case& test_case : cases) {
    std::string text(kMinimalWorkload);
    text.replace(test_case.original.empty() ? text.size() : text.find(test_case.original),
                 test_case.original.size(), test_case.replacement);
    const Result<Workload> workload = parse_workload(text, "test.toml");
    ASSERT_FALSE(workload) << test_case.replacement;
    EXPECT_THAT(workload.error().message, testing::StartsWith(test_case.expected_error));
  }
}

}  // namespace
}  // namespace seqlink::bench
