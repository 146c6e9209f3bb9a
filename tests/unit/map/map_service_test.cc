#include "map/map_service.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>

#include "map/compact_records.pb.h"
#include "map/daemon_requests.h"
#include "map/map_store.h"
#include "map/name_hash.h"

namespace seqlink::map {
namespace {

using namespace std::chrono_literals;
using proto::AdminRequest;
using proto::DaemonStatus;

class MapServiceTest : public testing::Test, public MapHost {
 protected:
  MapServiceTest() { service.set_leader("monitor.0", 1, now); }

  bool send_map_message(const std::string& peer_name, const Message& message) override {
    const proto::MapMessage body = decode_map_message(message.payload.get_text()).value();
    if (body.has_update()) updates[peer_name].push_back(message.payload);
    if (body.has_heartbeat()) last_heartbeat = body.heartbeat();
    if (body.has_refusal()) ++refusal_count;
    return true;
  }
  void propose_map_command(std::string command) override { proposals.push_back(std::move(command)); }

  static DaemonStatus make_boot(const std::string& name, std::uint64_t incarnation = 10) {
    DaemonStatus status;
    status.set_name(name);
    status.set_incarnation(incarnation);
    status.set_request(DaemonStatus::BOOT);
    status.set_host("host.0");
    status.set_ip("192.0.2.1");
    status.set_port(7000);
    return status;
  }

  void send_status(const DaemonStatus& status, const std::string& peer_name = "") {
    proto::MapMessage body;
    *body.mutable_status() = status;
    service.handle_client_message(peer_name.empty() ? status.name() + "#1" : peer_name,
                                  encode_map_message(body), now);
  }

  void commit_proposals() {
    service.handle_tick(now += 100ms);
    for (const std::string& command : std::exchange(proposals, {})) {
      last_command = command;
      for (const StoreWrite& write : service.apply_command(command, now))
        store[write.key] = write.value.value();
    }
    service.handle_tick(now);
  }

  void send_admin_request(AdminRequest::Operation operation, const std::vector<std::string>& names,
                          std::string_view peer_name = "admin.0#1") {
    AdminRequest request;
    request.set_operation(operation);
    request.mutable_names()->Assign(names.begin(), names.end());
    reply.reset();
    service.handle_admin_request(peer_name, request, now, [&](auto result) { reply = std::move(result); });
  }

  Result<void> load_store(MapService& target) {
    return target.load_map(
        [&](const StoreVisitor& visit) -> Result<void> {
          for (const auto& [key, value] : store) visit(key, value);
          return {};
        },
        now);
  }

  void boot_daemon(const std::string& name, std::uint64_t incarnation = 10) {
    DaemonStatus status = make_boot(name, incarnation);
    status.set_map_epoch(service.get_summary().epoch.value);
    send_status(status);
    commit_proposals();
  }

  MapEntry get_entry(const std::string& name) {
    send_admin_request(AdminRequest::LIST, {name});
    return decode_record(reply.value().value().records(0)).value();
  }

  // Sends `status` without a request, from the current epoch.
  void commit_periodic_status(DaemonStatus status) {
    status.set_request(DaemonStatus::NONE);
    status.clear_ip();
    status.set_map_epoch(service.get_epoch().value);
    send_status(status);
    commit_proposals();
  }

  DaemonStatus boot_connecting_daemon(const std::string& name) {
    DaemonStatus status = make_boot(name);
    status.set_is_connecting(true);
    send_status(status);
    commit_proposals();
    return status;
  }

  TimePoint now{1h};
  std::vector<std::string> proposals;
  int refusal_count = 0;
  std::string last_command;
  proto::Heartbeat last_heartbeat;
  std::map<std::string, std::string> store;
  std::map<std::string, std::vector<Payload>> updates;
  std::optional<Result<proto::AdminReply>> reply;
  MapService service{"monitor.0", *this};
};

TEST_F(MapServiceTest, BootedDaemonIsUnresponsiveUntilItHasConnected) {
  DaemonStatus status = boot_connecting_daemon("daemon.0");
  commit_periodic_status(status);
  service.handle_disconnect("daemon.0#1", now);
  commit_proposals();
  EXPECT_EQ(get_entry("daemon.0").state, DaemonState::up);
  EXPECT_EQ(get_entry("daemon.0").unresponsive_cause, UnresponsiveCause::connecting);
  EXPECT_FALSE(is_available(get_entry("daemon.0")));
  EXPECT_EQ(service.get_summary().connecting_count, 1);
  EXPECT_EQ(service.get_summary().impaired_count, 0);

  status.set_is_connecting(false);
  commit_periodic_status(status);
  EXPECT_EQ(service.get_summary().connecting_count, 0);
  EXPECT_TRUE(is_available(get_entry("daemon.0")));
}

TEST_F(MapServiceTest, BootsThatPrecedeTheElectionJoinTheFirstEpoch) {
  service.set_leader("", 2, now);
  send_status(make_boot("daemon.0"));
  proto::MapMessage body;
  *body.mutable_batch()->add_statuses() = make_boot("daemon.1");
  service.handle_message("monitor.1", encode_map_message(body), now);
  service.set_leader("monitor.0", 2, now += 500ms);
  commit_proposals();
  EXPECT_EQ(service.get_epoch(), MapEpoch{1});
  EXPECT_EQ(service.get_summary().up_count, 2);
}

TEST_F(MapServiceTest, HeldBootEndsWithItsConnectionItsSuccessorOrItsInterval) {
  service.set_leader("", 2, now);
  send_status(make_boot("daemon.0"));
  now += 900ms;
  for (const char* name : {"daemon.1", "daemon.2", "daemon.3"}) send_status(make_boot(name));
  service.handle_disconnect("daemon.1#1", now);
  DaemonStatus status = make_boot("daemon.2");
  status.set_request(DaemonStatus::NONE);
  send_status(status);
  service.set_leader("monitor.0", 2, now += 200ms);
  commit_proposals();
  EXPECT_EQ(service.get_summary().up_count, 1);
  EXPECT_EQ(get_entry("daemon.3").state, DaemonState::up);
}

TEST_F(MapServiceTest, FollowerServesAHeldBootAsSoonAsItHasTheLeadersEpoch) {
  boot_daemon("daemon.0");
  MapService follower("monitor.1", *this);
  proto::MapMessage boot;
  *boot.mutable_status() = make_boot("daemon.1");
  follower.handle_client_message("daemon.1#1", encode_map_message(boot), now);
  follower.set_leader("monitor.0", 1, now);
  proto::MapMessage heartbeat;
  heartbeat.mutable_heartbeat()->set_epoch(1);
  follower.handle_message("monitor.0", encode_map_message(heartbeat), now);
  follower.handle_tick(now);
  EXPECT_FALSE(updates.contains("daemon.1#1"));
  std::ignore = follower.apply_command(last_command, now);
  follower.handle_tick(now);
  EXPECT_TRUE(updates.contains("daemon.1#1"));
}

// Bug 965.
TEST_F(MapServiceTest, HeldDaemonThatShutsDownIsNotMarkedUpAtItsRelease) {
  DaemonStatus status = boot_connecting_daemon("daemon.0");
  status.set_is_connecting(false);
  send_admin_request(AdminRequest::HOLD, {"daemon.0"});
  commit_proposals();
  for (int count = 0; count < 30; ++count) {
    status.set_request(count < 29 ? DaemonStatus::MARK_UP : DaemonStatus::MARK_DOWN);
    status.set_map_epoch(service.get_epoch().value);
    send_status(status);
    commit_proposals();
  }
  EXPECT_EQ(get_entry("daemon.0").cause, StateCause::shutdown);
  send_admin_request(AdminRequest::RELEASE, {"daemon.0"});
  for (int count = 0; count < 10; ++count) commit_proposals();
  EXPECT_EQ(get_entry("daemon.0").state, DaemonState::down);
}

TEST_F(MapServiceTest, DaemonThatIsMarkedUpBeforeItHasConnectedKeepsItsFlag) {
  DaemonStatus status = boot_connecting_daemon("daemon.0");
  send_admin_request(AdminRequest::MARK_DOWN, {"daemon.0"});
  commit_proposals();
  status.set_request(DaemonStatus::MARK_UP);
  status.set_map_epoch(service.get_epoch().value);
  send_status(status);
  commit_proposals();
  EXPECT_EQ(get_entry("daemon.0").state, DaemonState::up);
  EXPECT_TRUE(is_connecting(get_entry("daemon.0")));
}

TEST_F(MapServiceTest, MarkDownClearsTheUnresponsiveFlag) {
  boot_connecting_daemon("daemon.0");
  send_admin_request(AdminRequest::MARK_DOWN, {"daemon.0"});
  commit_proposals();
  EXPECT_FALSE(get_entry("daemon.0").is_unresponsive);
  EXPECT_FALSE(is_available(get_entry("daemon.0")));
}

// A daemon of release 0.5.1 probes only the peers whose entries say so.
TEST_F(MapServiceTest, BootRecordsTheSupportOfFlags) {
  boot_daemon("daemon.0");
  EXPECT_TRUE(get_entry("daemon.0").supports_flags);
}

TEST_F(MapServiceTest, CrashIsProposedAlthoughTheEpochBudgetIsUsedUp) {
  constexpr int kDaemonCount = 10'000;
  std::vector<DaemonStatus> statuses;
  for (int index = 0; index < kDaemonCount; ++index) {
    DaemonStatus& status = statuses.emplace_back(make_boot("daemon." + std::to_string(index)));
    status.set_host("host." + std::to_string(index));
    send_status(status);
    if (index > 0) service.handle_session_reset(status.name() + "#1");  // It needs no update.
  }
  commit_proposals();
  const MapEpoch boot_epoch = service.get_epoch();
  for (int index = 0; index < 8; ++index) boot_daemon("other." + std::to_string(index));
  const MapEpoch epoch = service.get_epoch();
  ASSERT_LT(epoch.value, boot_epoch.value + 8);

  service.handle_disconnect("daemon.0#1", now);
  for (int index = 1; index <= 5; ++index) {
    DaemonStatus& status = statuses[index];
    status.set_request(DaemonStatus::NONE);
    status.set_map_epoch(epoch.value);
    status.set_is_urgent(true);
    status.set_echoed_time_ms(now.time_since_epoch() / 1ms);
    status.add_refusing_peers("daemon.0");
    send_status(status);
  }
  commit_proposals();
  EXPECT_EQ(service.get_summary().down_count, 1);
}

// A cancellation's epoch repeats the cluster record, which must not count as a change of the settings.
TEST_F(MapServiceTest, CrashVerdictSurvivesATenantsEpochThatCommitsBeforeItsProposal) {
  std::vector<DaemonStatus> statuses;
  for (int index = 0; index <= 5; ++index) {
    DaemonStatus& status = statuses.emplace_back(make_boot("daemon." + std::to_string(index)));
    status.set_host("host." + std::to_string(index));
    send_status(status);
  }
  commit_proposals();
  AdminRequest cancellation;
  cancellation.set_operation(AdminRequest::CANCEL);
  cancellation.set_key("map:table");
  cancellation.add_abandoned_request_ids(1);
  service.handle_admin_request("client.0#1", cancellation, now, [](const auto&) {});
  service.handle_tick(now += 100ms);
  ASSERT_EQ(proposals.size(), 1U);

  service.handle_disconnect("daemon.0#1", now);
  for (DaemonStatus& status : std::span(statuses).subspan(1)) {
    status.set_request(DaemonStatus::NONE);
    status.set_map_epoch(service.get_epoch().value);
    status.set_is_urgent(true);
    status.set_echoed_time_ms(now.time_since_epoch() / 1ms);
    status.add_refusing_peers("daemon.0");
    send_status(status);
  }
  commit_proposals();  // The evaluation precedes the cancellation's commit.
  ASSERT_EQ(proposals.size(), 1U);
  std::ignore = service.apply_command(proposals[0], now);
  EXPECT_EQ(service.get_summary().down_count, 1);
}

TEST_F(MapServiceTest, BootAfterManyCrashesWaitsForOneEpochIntervalAtMost) {
  constexpr int kDaemonCount = 5000;  // An interval of 0.5 s.
  constexpr int kCrashCount = 16;
  std::vector<DaemonStatus> statuses;
  for (int index = 0; index < kDaemonCount; ++index) {
    DaemonStatus& status = statuses.emplace_back(make_boot("daemon." + std::to_string(index)));
    status.set_host("host." + std::to_string(index));
    send_status(status);
    if (index >= kCrashCount) service.handle_session_reset(status.name() + "#1");  // It needs no update.
  }
  commit_proposals();
  for (int index = 0; index < kCrashCount; ++index) {
    service.handle_disconnect(statuses[index].name() + "#1", now);
    for (int witness = 1; witness <= 5; ++witness) {
      DaemonStatus status = statuses[kCrashCount + 5 * index + witness];
      status.set_request(DaemonStatus::NONE);
      status.set_map_epoch(service.get_epoch().value);
      status.set_is_urgent(true);
      status.set_echoed_time_ms(now.time_since_epoch() / 1ms);
      status.add_refusing_peers(statuses[index].name());
      send_status(status);
    }
    commit_proposals();
    ASSERT_EQ(service.get_summary().down_count, index + 1);
  }
  const MapEpoch epoch = service.get_epoch();
  boot_daemon("other.0");
  for (int tick = 0; tick < 5; ++tick) commit_proposals();
  EXPECT_GT(service.get_epoch(), epoch);
}

TEST_F(MapServiceTest, CrashWithOneWitnessIsProposedAsSoonAsItsRefusalIsRepeated) {
  boot_daemon("daemon.0");
  boot_daemon("daemon.1");
  DaemonStatus status = make_boot("daemon.1");
  status.set_request(DaemonStatus::NONE);
  status.set_map_epoch(service.get_epoch().value);
  status.set_echoed_time_ms(now.time_since_epoch() / 1ms);
  status.add_refusing_peers("daemon.0");
  service.handle_disconnect("daemon.0#1", now);
  send_status(status);
  for (int tick = 0; tick < 5; ++tick) service.handle_tick(now += 250ms);
  EXPECT_TRUE(proposals.empty());

  send_status(status);
  service.handle_tick(now += 1ms);
  ASSERT_EQ(proposals.size(), 1);
  commit_proposals();
  EXPECT_EQ(service.get_summary().down_count, 1);
}

TEST_F(MapServiceTest, HeartbeatNamesOnlyTheQueriedPeersOfItsReceiver) {
  for (int index = 0; index < 100; ++index) send_status(make_boot("daemon." + std::to_string(index)));
  for (int round = 0; round < 40; ++round) commit_proposals();
  DaemonStatus status = make_boot("daemon.0");
  send_status(status);
  EXPECT_EQ(last_heartbeat.queried_daemons_size(), 100);

  status.mutable_peer_filter()->assign(400, '\0');
  add_to_filter(*status.mutable_peer_filter(), hash_name("daemon.7"));
  send_status(status);
  ASSERT_EQ(last_heartbeat.queried_daemons_size(), 1);
  EXPECT_EQ(last_heartbeat.queried_daemons(0), "daemon.7");
}

TEST_F(MapServiceTest, BatchesBootsIntoOneEpochThatIsEncodedOnce) {
  for (int index = 0; index < 100; ++index) send_status(make_boot("daemon." + std::to_string(index)));
  commit_proposals();
  EXPECT_EQ(service.get_summary().epoch.value, 1);
  EXPECT_EQ(service.get_summary().up_count, 100);
  ASSERT_EQ(updates["daemon.0#1"].size(), 1);
  EXPECT_EQ(updates["daemon.0#1"][0].data(), updates["daemon.99#1"].at(0).data());
}

TEST_F(MapServiceTest, SubscribersAtManyEpochsShareTheEncodingOfTheMap) {
  constexpr int kEpochCount = 100;
  for (int index = 0; index < kEpochCount; ++index) boot_daemon("daemon." + std::to_string(index));
  ASSERT_EQ(service.get_epoch().value, kEpochCount);

  std::map<const std::byte*, std::size_t> buffer_sizes;
  for (int epoch = kEpochCount - 1; epoch >= 0; --epoch) {
    const std::string peer_name = "client.0#" + std::to_string(epoch);
    proto::MapMessage body;
    body.mutable_subscription()->set_map_epoch(epoch);
    service.handle_client_message(peer_name, encode_map_message(body), now);
    const Payload& update = updates[peer_name].at(0);
    buffer_sizes[update.data()] = update.size();
    const proto::MapUpdate decoded = decode_map_message(update.get_text()).value().update();
    EXPECT_LE(decoded.base_epoch(), epoch);
    proto::CompactRecords records;
    ASSERT_TRUE(records.ParseFromString(decoded.compact_records()));
    const int record_count = records.incarnations_size();
    EXPECT_EQ(record_count, kEpochCount - decoded.base_epoch());
    EXPECT_LE(record_count, (kEpochCount - epoch) * 5 / 4);
  }
  std::size_t encoded_bytes = 0;
  for (const auto& [address, size] : buffer_sizes) encoded_bytes += size;
  EXPECT_LE(encoded_bytes, 8 * updates["client.0#0"].at(0).size());
}

TEST_F(MapServiceTest, RefusesAStatusForAnotherNameOrWithInvalidFields) {
  send_status(make_boot("daemon.1"), "daemon.2#1");
  send_status(make_boot("admin.0"));
  send_status(make_boot("client.0"));
  send_status(make_boot("monitor.9"), "monitor.9");
  proto::MapMessage batch;
  *batch.mutable_batch()->add_statuses() = make_boot("daemon.1");
  service.handle_client_message("monitor.9", encode_map_message(batch), now);
  send_status(make_boot("daemon.1", 0));
  send_status(make_boot("daemon.1", ~std::uint64_t{0}));
  DaemonStatus status = make_boot("daemon.1");
  status.set_port(70000);
  send_status(status);
  service.handle_client_message("daemon.1#1", make_map_message(Payload::copy_from("\xff\xff")), now);
  commit_proposals();
  EXPECT_TRUE(store.empty());
}

TEST_F(MapServiceTest, AcceptsABootOnlyAboveTheHeldAndTheRetiredIncarnation) {
  boot_daemon("daemon.1", 10);
  boot_daemon("daemon.1", 10);
  boot_daemon("daemon.1", 9);
  EXPECT_EQ(service.get_summary().epoch.value, 1);
  send_admin_request(AdminRequest::RETIRE, {"daemon.1"});
  commit_proposals();
  boot_daemon("daemon.1", 11);
  EXPECT_EQ(service.get_summary().retired_count, 1);
  boot_daemon("daemon.1", 12);
  EXPECT_EQ(service.get_summary().up_count, 1);
}

TEST_F(MapServiceTest, RemovedNameKeepsItsIncarnationForMonitorsAndForLaterSubscribers) {
  boot_daemon("daemon.1", 10);
  for (const auto operation : {AdminRequest::RETIRE, AdminRequest::REMOVE}) {
    send_admin_request(operation, {"daemon.1"});
    commit_proposals();
  }
  ASSERT_TRUE(load_store(service));
  boot_daemon("daemon.1", 11);
  EXPECT_EQ(service.get_summary().retired_count, 0);
  EXPECT_EQ(service.get_summary().up_count, 0);

  proto::MapMessage body;
  body.mutable_subscription();
  body.set_accepts_compact_records(true);
  service.handle_client_message("client.0#1", encode_map_message(body), now);
  DaemonMap map;
  const MapChanges changes =
      map.apply_update(decode_map_message(updates["client.0#1"].at(0).get_text())->update()).value();
  EXPECT_EQ(changes.contact_changes.at(0)->incarnation.value, 10);
  EXPECT_EQ(changes.contact_changes.at(0)->get_state(), DaemonState::retired);

  boot_daemon("daemon.1", 12);
  EXPECT_EQ(service.get_summary().up_count, 1);
}

TEST_F(MapServiceTest, MarkUpAppliesOnlyToAMarkDownThatTheDaemonHasSeen) {
  boot_daemon("daemon.1");
  send_admin_request(AdminRequest::MARK_DOWN, {"daemon.1"});
  commit_proposals();
  DaemonStatus status = make_boot("daemon.1");
  status.set_request(DaemonStatus::MARK_UP);
  status.set_map_epoch(1);
  send_status(status);
  commit_proposals();
  EXPECT_EQ(service.get_summary().down_count, 1);

  // The administrator's answer shows it down, although its own request arrives at the same time.
  status.set_map_epoch(2);
  send_status(status);
  send_admin_request(AdminRequest::MARK_DOWN, {"daemon.1"});
  commit_proposals();
  EXPECT_EQ(decode_admin_reply(reply.value().value())->daemons.at(0).state, DaemonState::down);
  commit_proposals();
  EXPECT_EQ(service.get_summary().up_count, 1);
}

TEST_F(MapServiceTest, FailedAdminRequestChangesNothingAndNamesItsCause) {
  boot_daemon("daemon.1");
  send_admin_request(AdminRequest::MARK_DOWN, {"daemon.1"}, "daemon.2#1");
  EXPECT_EQ(reply.value().error().code, ErrorCode::permission_denied);
  send_admin_request(AdminRequest::RETIRE, {});
  EXPECT_EQ(reply.value().error().code, ErrorCode::invalid_argument);
  send_admin_request(AdminRequest::MARK_DOWN, {"daemon.1", "daemon.9"});
  commit_proposals();
  EXPECT_EQ(reply.value().error().code, ErrorCode::not_found);
  EXPECT_EQ(service.get_summary().epoch.value, 1);
}

TEST_F(MapServiceTest, LossOfLeadershipMakesAProposedRequestUnknown) {
  boot_daemon("daemon.1");
  send_admin_request(AdminRequest::MARK_DOWN, {"daemon.1"});
  service.handle_tick(now += 100ms);
  service.set_leader("monitor.1", 2, now);
  EXPECT_EQ(reply.value().error().code, ErrorCode::outcome_unknown);
  send_admin_request(AdminRequest::MARK_DOWN, {"daemon.1"});
  EXPECT_EQ(reply.value().error().code, ErrorCode::unavailable);
}

TEST_F(MapServiceTest, RepeatedOrMalformedCommandChangesNothing) {
  boot_daemon("daemon.1");
  EXPECT_TRUE(service.apply_command(last_command, now).empty());
  EXPECT_TRUE(service.apply_command("\xff\xff", now).empty());
  EXPECT_EQ(service.get_summary().epoch.value, 1);
}

TEST_F(MapServiceTest, LoadsItsStoreAndRefusesACorruptOne) {
  boot_daemon("daemon.1");
  boot_daemon("daemon.2");
  MapService other("monitor.1", *this);
  ASSERT_TRUE(load_store(other));
  EXPECT_EQ(other.get_summary().epoch.value, 2);
  store["daemon/daemon.1"] = "\xff\xff";
  EXPECT_EQ(load_store(other).error().code, ErrorCode::corrupt_data);
  EXPECT_EQ(other.get_summary().up_count, 2);
}

TEST_F(MapServiceTest, SubscriberOfAnotherHistoryOrClusterGetsNoUpdate) {
  boot_daemon("daemon.1");
  boot_daemon("daemon.2");
  const std::uint64_t digest = decode_map_message(updates["daemon.1#1"].at(0).get_text())->map_digest();
  const auto subscribe_client = [&](std::uint64_t map_digest, const std::string& cluster_id) {
    proto::MapMessage body;
    body.mutable_subscription()->set_map_epoch(1);
    body.set_map_digest(map_digest);
    body.set_cluster_id(cluster_id);
    service.handle_client_message("client.0#1", encode_map_message(body), now);
  };
  subscribe_client(digest + 1, "");
  subscribe_client(digest, "other");
  EXPECT_EQ(refusal_count, 2);
  EXPECT_TRUE(updates["client.0#1"].empty());
  subscribe_client(digest, "");
  EXPECT_EQ(updates["client.0#1"].size(), 1);
}

TEST_F(MapServiceTest, RestoredMapExceedsTheOldEpochsAndIncarnations) {
  boot_daemon("daemon.1", 10);
  const auto writes = make_restored_map(
      [&](const StoreVisitor& visit) -> Result<void> {
        for (const auto& [key, value] : store) visit(key, value);
        return {};
      },
      5000, {9000});
  store.clear();
  for (const StoreWrite& write : writes.value()) store[write.key] = write.value.value();
  ASSERT_TRUE(load_store(service));
  EXPECT_EQ(service.get_summary().missing_count, 1);
  boot_daemon("daemon.1", 9000);
  boot_daemon("daemon.2", 9000);
  EXPECT_EQ(service.get_summary().epoch.value, 5001);
  boot_daemon("daemon.1", std::uint64_t{1} << 52);
  EXPECT_EQ(service.get_summary().up_count, 1);
}

TEST_F(MapServiceTest, HistoryMovesOnlyTheChangesOfAnUnsettledEpochAndKeepsItsBoots) {
  for (const std::string name : {"daemon.0", "daemon.1"}) {
    send_status(make_boot(name));
    commit_proposals();
  }
  proposals.push_back(service.make_history_command({1000}, /*is_epoch_settled=*/false));
  commit_proposals();
  MapStore loaded;
  ASSERT_TRUE(loaded.load_map([&](const StoreVisitor& visit) -> Result<void> {
    for (const auto& [key, value] : store) visit(key, value);
    return {};
  }));
  EXPECT_EQ(loaded.get_map().find_entry("daemon.0")->state_epoch, MapEpoch{1});
  const MapEntry& unsettled = *loaded.get_map().find_entry("daemon.1");
  EXPECT_EQ(unsettled.state, DaemonState::up);
  EXPECT_EQ(unsettled.state_epoch, MapEpoch{1000});
  EXPECT_EQ(unsettled.incarnation.value, make_boot("daemon.1").incarnation());
  EXPECT_FALSE(loaded.is_skipped_epoch({2}));
}

TEST_F(MapServiceTest, HistoryRetiresNoHeldDaemon) {
  const auto count_retired_after_history = [this](std::uint64_t first_epoch) {
    EXPECT_TRUE(load_store(service));
    proposals.push_back(service.make_history_command({first_epoch}, /*is_epoch_settled=*/false));
    commit_proposals();
    return service.get_summary().retired_count;
  };
  boot_daemon("daemon.0");
  send_admin_request(AdminRequest::HOLD, {"daemon.0"});
  commit_proposals();
  ASSERT_EQ(service.get_summary().down_count, 1);
  EXPECT_EQ(count_retired_after_history(1000), 0);
  boot_daemon("daemon.0", std::uint64_t{1} << 52);
  ASSERT_EQ(service.get_epoch(), MapEpoch{1001});
  EXPECT_EQ(count_retired_after_history(2000), 0);
}

TEST_F(MapServiceTest, EpochsThatAHistorySkippedStayRefusedAfterARestart) {
  send_status(make_boot("daemon.0"));
  commit_proposals();
  proposals.push_back(service.make_history_command({1000}, /*is_epoch_settled=*/true));
  commit_proposals();
  ASSERT_EQ(service.get_epoch(), MapEpoch{1000});
  // The history's first epoch is no longer retained.
  std::erase_if(store, [](const auto& record) { return record.first.starts_with("epoch/"); });
  MapStore loaded;
  proto::MapMessage later;
  later.mutable_update()->set_epoch(2000);
  store["epoch/00000000000000002000"] = encode_map_message(later).payload.get_text();
  ASSERT_TRUE(loaded.load_map([&](const StoreVisitor& visit) -> Result<void> {
    for (const auto& [key, value] : store) visit(key, value);
    return {};
  }));
  for (const std::uint64_t epoch : {0, 1000, 1001}) EXPECT_FALSE(loaded.is_skipped_epoch({epoch})) << epoch;
  // Without its digest, the last kept epoch cannot be told from one that was given up.
  for (const std::uint64_t epoch : {1, 2, 999}) EXPECT_TRUE(loaded.is_skipped_epoch({epoch})) << epoch;
  EXPECT_GT(loaded.get_map().get_boot_floor("daemon.1").value, std::uint64_t{1} << 48);
}

TEST(MapStoreTest, IncarnationFloorFollowsTheClockThroughEarlierHistories) {
  using Records = std::map<std::string, std::string>;
  const auto make_scanner = [](const Records& records) {
    return [&records](const StoreVisitor& visit) -> Result<void> {
      for (const auto& [key, value] : records) visit(key, value);
      return {};
    };
  };
  const auto restore_map = [&](const Records& records, std::uint64_t time_us) {
    const std::vector<StoreWrite> writes =
        make_restored_map(make_scanner(records), time_us, {time_us}).value();
    Records restored;
    for (const auto& [key, value] : writes) restored[key] = value.value();
    return restored;
  };
  const auto get_floor = [&](const Records& records) {
    MapStore store;
    EXPECT_TRUE(store.load_map(make_scanner(records)));
    return store.get_map().get_cluster_record().incarnation_floor.value;
  };
  constexpr std::uint64_t kMinuteUs = 60'000'000;
  constexpr std::uint64_t kStartUs = std::uint64_t{1} << 51;
  const Records first = restore_map({}, kStartUs);
  const Records second = restore_map(first, kStartUs + kMinuteUs);
  EXPECT_GT(get_floor(second), get_floor(first));
  for (const Records& backup : {Records{}, first})
    EXPECT_GT(get_floor(restore_map(backup, kStartUs + 2 * kMinuteUs)), get_floor(second));
  for (const std::uint64_t earlier_time_us : {std::uint64_t{1}, kStartUs, kStartUs + kMinuteUs})
    EXPECT_GT(get_floor(restore_map(second, earlier_time_us)), get_floor(second) + 1'000'000);
}

// Release 0.3.0 added this to the floor at each restore or forced recovery.
constexpr std::uint64_t kEarlierFloorStep = std::uint64_t{1} << 48;
constexpr std::uint64_t kEarlierHistoryTimeUs = std::uint64_t{1} << 51;

// Restores a backup that has `backup_floor`, one minute after kEarlierHistoryTimeUs.
std::uint64_t compute_restored_floor(std::uint64_t backup_floor) {
  ClusterRecord cluster;
  cluster.incarnation_floor = {backup_floor};
  const auto scan_backup = [&](const StoreVisitor& visit) -> Result<void> {
    visit("cluster", encode_cluster_record(cluster));
    return {};
  };
  constexpr std::uint64_t kTimeUs = kEarlierHistoryTimeUs + 60'000'000;
  const std::vector<StoreWrite> writes = make_restored_map(scan_backup, kTimeUs, {kTimeUs}).value();
  MapStore store;
  EXPECT_TRUE(store.load_map([&](const StoreVisitor& visit) -> Result<void> {
    for (const auto& [key, value] : writes) visit(key, value.value());
    return {};
  }));
  return store.get_map().get_cluster_record().incarnation_floor.value;
}

TEST(MapStoreTest, RestoredFloorExceedsThoseOfEightHistoriesOfAnEarlierRelease) {
  for (const std::uint64_t backup_floor : {std::uint64_t{0}, kEarlierHistoryTimeUs + kEarlierFloorStep})
    EXPECT_GT(compute_restored_floor(backup_floor), kEarlierHistoryTimeUs + 8 * kEarlierFloorStep);
}

TEST(MapStoreTest, KnownIssueRestoredFloorExceedsThatOfANinthHistoryOfAnEarlierRelease) {
  const std::uint64_t restored_floor = compute_restored_floor(kEarlierHistoryTimeUs + kEarlierFloorStep);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(restored_floor, kEarlierHistoryTimeUs + 9 * kEarlierFloorStep),
                          "restored_floor");
}

}  // namespace
}  // namespace seqlink::map
