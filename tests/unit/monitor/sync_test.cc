#include <set>

#include "monitor/storage/encoding.h"
#include "unit/monitor/node_cluster.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;
using Packet = NodeCluster::Packet;

enum class Requester { empty_disk, old_disk, lagging_voter };

// Leaves a follower of five monitors behind the retained log.
class SyncScenario {
 public:
  explicit SyncScenario(Requester kind, const std::function<void(NodeConfig&)>& configure = {})
      : cluster(5, configure), requester((cluster.wait_for_leader() + 1) % 5) {
    cluster.write_keys(10);
    cluster.run_for(6s);
    const MemoryDiskImage image = cluster.get_disk(requester).get_durable_image();
    cluster.filter_packet = [&](Packet& packet) {
      return packet.sender != requester && packet.recipient != requester;
    };
    cluster.write_keys(50);
    cluster.run_for(6s);
    cluster.filter_packet = nullptr;
    if (kind != Requester::lagging_voter) {
      cluster.start_monitor(requester, kind == Requester::old_disk ? image : MemoryDiskImage{});
    }
  }

  client::proto::MonitorStatus get_status() { return cluster.get_node(requester).get_status(); }
  void wait_for_sync_start() {
    cluster.run_until([&] { return get_status().state() == "syncing"; });
  }
  // Returns the provider.
  std::size_t wait_for_first_chunk() {
    cluster.run_until([&] { return get_status().sync_received_bytes() > 0; });
    return get_status().sync_provider().back() - '0';
  }

  NodeCluster cluster;
  std::size_t requester;
};

// Sends a sync request straight to `provider`, and returns the reason of its refusal.
std::string request_transfer(NodeCluster& cluster, std::size_t provider, std::uint64_t chunk_limit = 0) {
  proto::SyncRequest request;
  request.set_transfer_id(77);
  request.set_chunk_limit(chunk_limit);
  cluster.get_node(provider).handle_monitor_message(
      NodeCluster::get_name((provider + 1) % 5),
      make_peer_message(kClusterId, PeerMessageKind::sync_request, request));
  if (cluster.packets.empty() || !cluster.packets.back().has_kind(PeerMessageKind::sync_refusal)) return "";
  return parse_proto<proto::SyncEnd>(cluster.packets.back().message.payload.get_text())->reason();
}

std::string get_requester_name(const testing::TestParamInfo<Requester>& parameter) {
  return std::array{"EmptyDisk", "OldDisk", "LaggingVoter"}[parameter.index];
}

class SyncTest : public testing::TestWithParam<Requester> {};
INSTANTIATE_TEST_SUITE_P(Requesters, SyncTest,
                         testing::Values(Requester::empty_disk, Requester::old_disk,
                                         Requester::lagging_voter),
                         get_requester_name);

TEST_P(SyncTest, CopiesFromFollowerAndEndsEqualToQuorum) {
  SyncScenario scenario(GetParam());
  const std::size_t provider = scenario.wait_for_first_chunk();
  scenario.cluster.wait_for_convergence();
  EXPECT_EQ(scenario.get_status().completed_sync_count(), 1);
  scenario.cluster.run_for(10ms);
  EXPECT_TRUE(scenario.cluster.get_node(provider).get_status().sync_requesters().empty());
  EXPECT_NE(provider, scenario.cluster.wait_for_leader());
  EXPECT_EQ(require_value(scenario.cluster.get_disk(scenario.requester).list_databases()).size(), 2);
}

TEST_P(SyncTest, SyncingMonitorRefusesToProvide) {
  SyncScenario scenario(GetParam());
  scenario.wait_for_first_chunk();
  EXPECT_THAT(request_transfer(scenario.cluster, scenario.requester),
              HasSubstr(GetParam() == Requester::empty_disk ? "incomplete" : "catching up"));
  scenario.cluster.wait_for_convergence();
  EXPECT_EQ(request_transfer(scenario.cluster, scenario.requester), "");
}

TEST_P(SyncTest, PowerLossOfRequesterAtEveryStepLeavesOldOrNewStore) {
  std::set<std::uint64_t> surviving_indexes;
  for (int step_count = 0;; ++step_count) {
    SyncScenario scenario(GetParam());
    NodeCluster& cluster = scenario.cluster;
    const StoreState old_state = cluster.get_node(scenario.requester).get_store_state();
    const StoreState new_state = cluster.get_node(cluster.wait_for_leader()).get_store_state();
    scenario.wait_for_sync_start();
    cluster.run_until([&] { return !scenario.get_status().sync_provider().empty(); });
    for (int step = 0; step < step_count; ++step) cluster.run_step();
    const bool is_finished = scenario.get_status().state() == "follower";
    cluster.start_monitor(scenario.requester);
    const Node& node = cluster.get_node(scenario.requester);
    ASSERT_THAT(node.get_store_state(), testing::AnyOf(old_state, new_state)) << "step " << step_count;
    ASSERT_EQ(require_value(compute_digest(*node.get_store()->create_snapshot())),
              node.get_store_state().digest);
    surviving_indexes.insert(node.get_store_state().applied.index.value);
    cluster.wait_for_convergence();
    if (is_finished) break;
  }
  EXPECT_EQ(surviving_indexes.size(), 2);
}

TEST_P(SyncTest, ProviderThatStopsOrRestartsAtAnyChunkIsReplaced) {
  for (std::uint64_t chunk_number = 0; chunk_number < 6; ++chunk_number) {
    SyncScenario scenario(GetParam());
    NodeCluster& cluster = scenario.cluster;
    std::optional<std::size_t> provider;
    cluster.filter_packet = [&](Packet& packet) {
      if (provider || !packet.has_kind(PeerMessageKind::sync_chunk)) return true;
      if (decode_chunk(packet.message.payload)->number == chunk_number) provider = packet.sender;
      return !provider;
    };
    cluster.run_until([&] { return provider.has_value(); });
    chunk_number % 2 == 0 ? cluster.stop_monitor(*provider) : cluster.start_monitor(*provider);
    const TimePoint fault_time = cluster.get_time();
    cluster.wait_for_convergence();
    EXPECT_LT(cluster.get_time() - fault_time, 6s);
    EXPECT_THAT(cluster.get_log(scenario.requester),
                HasSubstr("from " + NodeCluster::get_name(*provider) + " failed"));
  }
}

TEST_P(SyncTest, SlowTransferFinishesWhileCommitsPassTheRetainedLog) {
  SyncScenario scenario(GetParam(), [](NodeConfig& config) { config.sync.max_bytes_per_second = 256; });
  NodeCluster& cluster = scenario.cluster;
  scenario.wait_for_first_chunk();
  int write_count = 0;
  for (; scenario.get_status().completed_sync_count() == 0; ++write_count) {
    cluster.write_keys(1);
    cluster.run_for(50ms);
    ASSERT_LT(write_count, 2000);
  }
  EXPECT_GT(write_count * consensus::kEntryOverheadBytes, 10 * 4096);
  cluster.wait_for_convergence();
  EXPECT_EQ(scenario.get_status().completed_sync_count(), 1);
}

std::size_t count_transfers(SyncScenario& scenario) {
  const std::string& log = scenario.cluster.get_log(scenario.requester);
  std::size_t count = 0;
  for (std::size_t offset = 0; (offset = log.find("sync: copying", offset + 1)) != std::string::npos;)
    ++count;
  return count;
}

// Carries all chunks through one queue at `bytes_per_second` until the sync completes. Returns the queue's
// peak size.
std::size_t run_sync_on_slow_link(SyncScenario& scenario, std::size_t bytes_per_second) {
  NodeCluster& cluster = scenario.cluster;
  std::deque<Packet> queue;
  std::size_t queued_bytes = 0;
  std::size_t peak_bytes = 0;
  cluster.filter_packet = [&](Packet& packet) {
    if (!packet.has_kind(PeerMessageKind::sync_chunk)) return true;
    queued_bytes += queue.emplace_back(packet).message.payload.size();
    peak_bytes = std::max(peak_bytes, queued_bytes);
    return false;
  };
  for (const TimePoint deadline = cluster.get_time() + 10min;
       scenario.get_status().completed_sync_count() == 0 && cluster.get_time() < deadline;) {
    cluster.run_for(10ms);
    if (queue.empty()) continue;
    const Packet packet = queue.front();
    cluster.run_for(1000ms * packet.message.payload.size() / bytes_per_second);
    queue.pop_front();
    queued_bytes -= packet.message.payload.size();
    cluster.get_node(packet.recipient)
        .handle_monitor_message(NodeCluster::get_name(packet.sender), packet.message);
  }
  cluster.filter_packet = nullptr;
  return peak_bytes;
}

TEST(SyncFaultTest, ValuesFarAboveTheWindowSyncInOneTransferWithinTheWindow) {
  SyncScenario scenario(Requester::empty_disk);
  NodeCluster& cluster = scenario.cluster;
  cluster.stop_monitor(scenario.requester);
  for (std::uint64_t number = 1; number <= 3; ++number) {
    cluster.execute_request(cluster.wait_for_leader(),
                            make_write(number, "large" + std::to_string(number), std::string(20'000, 'v')));
  }
  cluster.run_for(6s);
  cluster.start_monitor(scenario.requester);
  EXPECT_LT(run_sync_on_slow_link(scenario, 2000), 2 * (512 + 32));
  ASSERT_EQ(scenario.get_status().completed_sync_count(), 1);
  EXPECT_EQ(count_transfers(scenario), 1);
  cluster.wait_for_convergence();
}

TEST(SyncFaultTest, FinishesOnALinkThatNeedsLongerThanProgressTimeoutForOneChunk) {
  SyncScenario scenario(Requester::empty_disk);
  run_sync_on_slow_link(scenario, 64);
  ASSERT_EQ(scenario.get_status().completed_sync_count(), 1);
  scenario.cluster.wait_for_convergence();
}

TEST_P(SyncTest, TransferResumesAfterOutagesAndSessionResets) {
  SyncScenario scenario(GetParam(), [](NodeConfig& config) { config.sync.max_bytes_per_second = 64; });
  NodeCluster& cluster = scenario.cluster;
  const std::size_t provider = scenario.wait_for_first_chunk();
  for (int outage = 0; outage < 2; ++outage) {
    cluster.filter_packet = [&](Packet& packet) { return packet.recipient != scenario.requester; };
    cluster.run_for(20s);
    cluster.filter_packet = nullptr;
    cluster.get_node(provider).handle_monitor_reset(NodeCluster::get_name(scenario.requester));
    cluster.get_node(scenario.requester).handle_monitor_reset(NodeCluster::get_name(provider));
    cluster.run_for(1s);
    ASSERT_EQ(scenario.get_status().state(), "syncing");
  }
  cluster.wait_for_convergence();
  EXPECT_EQ(count_transfers(scenario), 1);
}

TEST_P(SyncTest, LogIsRetainedThroughRequesterPausesAndLeaderChanges) {
  SyncScenario scenario(GetParam(), [](NodeConfig& config) { config.sync.max_bytes_per_second = 64; });
  NodeCluster& cluster = scenario.cluster;
  scenario.wait_for_first_chunk();
  const auto isolate_monitor = [&](std::size_t id) {
    cluster.filter_packet = [id](Packet& packet) { return packet.sender != id && packet.recipient != id; };
  };
  cluster.run_for(1s);
  isolate_monitor(scenario.requester);
  cluster.run_for(6s);
  cluster.write_keys(100);
  cluster.run_for(6s);
  const std::size_t old_leader = cluster.wait_for_leader();
  isolate_monitor(old_leader);
  cluster.run_until([&] { return !cluster.get_node(old_leader).is_leader(); });
  EXPECT_NE(cluster.wait_for_leader(), old_leader);
  cluster.filter_packet = nullptr;
  cluster.run_for(1s);
  cluster.write_keys(100);
  ASSERT_EQ(scenario.get_status().completed_sync_count(), 0);
  cluster.wait_for_convergence();
  EXPECT_EQ(count_transfers(scenario), 1);
}

TEST(StoreFlushTest, SmallWritesAreFlushedOnlyOnceTheyAddUp) {
  NodeCluster cluster(1, [](NodeConfig& config) { config.consensus.retained_log_bytes = 1 << 20; });
  const auto count_durable_records = [&] {
    return cluster.get_disk(0).get_durable_image().databases.at({2}).records.size();
  };
  const std::size_t initial_count = count_durable_records();
  for (int second = 0; second < 60; ++second) {
    cluster.write_keys(1);
    cluster.run_for(1s);
  }
  EXPECT_EQ(count_durable_records(), initial_count);
  cluster.write_keys(200);
  cluster.run_for(6s);
  EXPECT_GT(count_durable_records(), 150);
}

void boot_daemon(NodeCluster& cluster, int number) {
  Node& leader = cluster.get_node(cluster.wait_for_leader());
  const MapEpoch epoch = leader.get_map_summary().epoch;
  map::proto::MapMessage body;
  map::proto::DaemonStatus& status = *body.mutable_status();
  status.set_name("daemon." + std::to_string(number));
  status.set_incarnation(1);
  status.set_boot_nonce(1);
  status.set_request(map::proto::DaemonStatus::BOOT);
  status.set_host("host");
  status.set_ip("127.0.0.1");
  status.set_port(7000);
  leader.handle_client_message(status.name() + "#1", map::encode_map_message(body));
  cluster.run_until([&] { return leader.get_map_summary().epoch > epoch; });
}

TEST_P(SyncTest, MapEpochsCommittedBeforeAndDuringSyncMatchTheQuorum) {
  SyncScenario scenario(GetParam(), [](NodeConfig& config) { config.sync.max_bytes_per_second = 1024; });
  NodeCluster& cluster = scenario.cluster;
  cluster.filter_packet = [&](Packet& packet) { return packet.recipient != scenario.requester; };
  for (int number = 0; number < 3; ++number) boot_daemon(cluster, number);
  cluster.run_for(500ms);
  cluster.filter_packet = nullptr;
  scenario.wait_for_first_chunk();
  for (int number = 3; number < 6; ++number) boot_daemon(cluster, number);
  EXPECT_EQ(scenario.get_status().state(), "syncing");
  cluster.wait_for_convergence();
  const map::MapSummary summary = cluster.get_node(scenario.requester).get_map_summary();
  EXPECT_EQ(summary.epoch, cluster.get_node(cluster.wait_for_leader()).get_map_summary().epoch);
  EXPECT_EQ(summary.up_count + summary.down_count, 6);
}

TEST(SyncFaultTest, LogStaysWithinItsBoundDuringStalledTransfer) {
  SyncScenario scenario(Requester::empty_disk, [](NodeConfig& config) {
    config.sync.max_bytes_per_second = 16;
    config.consensus.max_retained_log_bytes = 32 << 10;
  });
  const std::size_t provider = scenario.wait_for_first_chunk();
  for (int round = 0; round < 100; ++round) {
    scenario.cluster.write_keys(5);
    scenario.cluster.run_for(20ms);
    ASSERT_LT(scenario.cluster.get_node(provider).get_replica().get_status().log_bytes, 40 << 10);
  }
  EXPECT_EQ(scenario.get_status().state(), "syncing");
}

TEST(SyncFaultTest, AlteredChunkFailsDigestAndIsNeverInstalled) {
  SyncScenario scenario(Requester::empty_disk);
  bool is_altered = false;
  scenario.cluster.filter_packet = [&](Packet& packet) {
    if (!packet.has_kind(PeerMessageKind::sync_chunk) || std::exchange(is_altered, true)) return true;
    std::string bytes(packet.message.payload.get_text());
    bytes[bytes.find("vvvv")] = 'x';
    packet.message.payload = Payload::adopt_string(std::move(bytes));
    return true;
  };
  scenario.cluster.wait_for_convergence();
  EXPECT_THAT(scenario.cluster.get_log(scenario.requester), HasSubstr("keys with digest"));
  EXPECT_EQ(scenario.get_status().completed_sync_count(), 1);
}

TEST(SyncFaultTest, ReorderedAndDuplicatedChunksNeedNoSecondTransfer) {
  SyncScenario scenario(Requester::empty_disk);
  std::set<std::uint64_t> seen_numbers;
  scenario.cluster.filter_packet = [&](Packet& packet) {
    if (!packet.has_kind(PeerMessageKind::sync_chunk)) return true;
    const std::uint64_t number = decode_chunk(packet.message.payload)->number;
    if (!seen_numbers.insert(number).second) return true;
    scenario.cluster.packets.push_back(packet);
    return number % 2 == 1;
  };
  scenario.cluster.wait_for_convergence();
  EXPECT_GT(seen_numbers.size(), 4);
  EXPECT_THAT(scenario.cluster.get_log(scenario.requester), testing::Not(HasSubstr("failed")));
}

TEST(SyncFaultTest, RequesterRefusesManifestBelowItsOwnIndex) {
  SyncScenario scenario(Requester::old_disk);
  const StoreState own_state = scenario.cluster.get_node(scenario.requester).get_store_state();
  scenario.cluster.filter_packet = [&](Packet& packet) {
    if (!packet.has_kind(PeerMessageKind::sync_manifest)) return true;
    auto manifest = *parse_proto<proto::SyncManifest>(packet.message.payload.get_text());
    manifest.mutable_state()->set_applied_index(own_state.applied.index.value / 2);
    packet.message = make_peer_message(kClusterId, PeerMessageKind::sync_manifest, manifest);
    return true;
  };
  scenario.cluster.run_for(3s);
  EXPECT_THAT(scenario.cluster.get_log(scenario.requester), HasSubstr("is below minimum_index"));
  EXPECT_EQ(scenario.cluster.get_node(scenario.requester).get_store_state(), own_state);
}

TEST(SyncFaultTest, InterruptedRequesterNeverSettlesOnOlderPeer) {
  NodeCluster cluster;
  const std::size_t leader = cluster.wait_for_leader();
  const std::size_t requester = (leader + 1) % 3;
  const std::size_t old_peer = (leader + 2) % 3;
  cluster.write_keys(50);
  cluster.run_for(6s);
  const MemoryDiskImage old_image = cluster.get_disk(old_peer).get_durable_image();
  cluster.write_keys(50);
  cluster.run_for(6s);
  const StoreState own_state = cluster.get_node(requester).get_store_state();
  cluster.stop_monitor(requester);
  cluster.write_keys(50);
  cluster.run_for(6s);
  cluster.start_monitor(requester);
  cluster.run_until([&] { return cluster.get_node(requester).get_status().sync_received_bytes() > 0; });

  cluster.stop_monitor(leader);
  cluster.start_monitor(old_peer, old_image);
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_node(requester).get_store_state(), own_state);
  cluster.start_monitor(leader);
  cluster.wait_for_convergence();
  EXPECT_EQ(cluster.execute_request(cluster.wait_for_leader(), make_get(1, "key150")).entries_size(), 1);
}

TEST(SyncFaultTest, FullDiskDuringSyncIsReportedAndSyncResumesWithSpace) {
  SyncScenario scenario(Requester::empty_disk);
  scenario.wait_for_first_chunk();
  scenario.cluster.get_disk(scenario.requester).set_full(true);
  scenario.cluster.run_for(1s);
  EXPECT_THAT(scenario.get_status().wait_reason(), HasSubstr("No space left"));
  scenario.cluster.run_for(3s);
  EXPECT_THAT(scenario.get_status().wait_reason(), HasSubstr("the disk has 0 MiB free"));
  scenario.cluster.get_disk(scenario.requester).set_full(false);
  scenario.cluster.wait_for_convergence();
}

TEST(SyncFaultTest, ProviderWithCorruptStoreRefusesAndBothMonitorsRecover) {
  SyncScenario scenario(Requester::empty_disk);
  NodeCluster& cluster = scenario.cluster;
  // More than the provider reads ahead of its first chunk.
  cluster.stop_monitor(scenario.requester);
  cluster.write_keys(300);
  cluster.start_monitor(scenario.requester);
  const std::size_t provider = scenario.wait_for_first_chunk();
  cluster.get_disk(provider).corrupt_database({2});
  cluster.run_until([&] { return cluster.get_node(provider).get_counters().sync_count > 0; });
  EXPECT_THAT(cluster.get_log(scenario.requester), HasSubstr("store is damaged"));
  cluster.wait_for_convergence();
}

TEST(SyncFaultTest, ProviderVoidsTransferWhenItStartsToSync) {
  SyncScenario scenario(Requester::lagging_voter);
  ASSERT_EQ(request_transfer(scenario.cluster, scenario.requester), "");
  ASSERT_EQ(scenario.get_status().sync_requesters_size(), 1);
  scenario.wait_for_sync_start();
  EXPECT_EQ(scenario.get_status().sync_requesters_size(), 0);
  scenario.cluster.wait_for_convergence();
  EXPECT_THAT(request_transfer(scenario.cluster, scenario.requester, 1), HasSubstr("voided"));
}

TEST(SyncFaultTest, ProviderReleasesSnapshotOfSilentRequester) {
  NodeCluster cluster(5);
  ASSERT_EQ(request_transfer(cluster, 0), "");
  cluster.run_for(59s);
  EXPECT_EQ(cluster.get_node(0).get_status().sync_requesters_size(), 1);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_node(0).get_status().sync_requesters_size(), 0);
}

}  // namespace
}  // namespace seqlink::monitor
