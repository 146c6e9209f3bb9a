// Which subscribers a follower sends each epoch to, and in which format.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "map/blocklist.h"
#include "map/daemon_requests.h"
#include "map/map_service.h"
#include "map/name_hash.h"

namespace seqlink::map {
namespace {

using namespace std::chrono_literals;
using Names = std::vector<std::string>;

class SubscriptionsTest : public testing::Test, public MapHost {
 protected:
  SubscriptionsTest() {
    service.set_leader("monitor.1", 1, now);
    commit_flag(std::nullopt);
    send_leader_heartbeat({1});
  }

  void send_leader_heartbeat(MapEpoch epoch) {
    proto::MapMessage body;
    body.mutable_heartbeat()->set_epoch(epoch.value);
    service.handle_message("monitor.1", encode_map_message(body), now);
  }

  // The follower has epoch 1, and its leader has 2.
  void expect_no_update_before_catching_up() {
    recipients.clear();
    send_status("daemon.1", "daemon.9", {});
    service.handle_tick(now);
    send_leader_heartbeat({2});
    send_status("daemon.1", "daemon.9", {});
    service.handle_tick(now);
    EXPECT_EQ(recipients, Names{});
    commit_flag(std::nullopt);
    send_leader_heartbeat({2});
    send_status("daemon.1", "daemon.9", {});
    ASSERT_EQ(recipients, Names{"daemon.1"});
    EXPECT_EQ(get_last_update().epoch(), 2);
  }

  bool send_map_message(const std::string& peer_name, const Message& message) override {
    if (!decode_map_message(message.payload.get_text())->has_update()) return true;
    recipients.push_back(peer_name);
    last_message = message;
    return true;
  }
  void propose_map_command(std::string /*command*/) override {}

  // Returns the recipients of the epoch.
  Names commit_update(proto::MapUpdate update) {
    update.set_base_epoch(service.get_epoch().value);
    update.set_epoch(service.get_epoch().get_next().value);
    proto::MapMessage body;
    *body.mutable_update() = std::move(update);
    EXPECT_FALSE(service.apply_command(encode_map_message(body).payload.get_text(), now).empty());
    recipients.clear();
    service.handle_tick(now);
    return recipients;
  }

  // Changes the flag of daemon.9.
  Names commit_flag(std::optional<UnresponsiveCause> cause, bool is_stalled = false) {
    MapEntry entry{{.name = "daemon.9",
                    .host = "host.9",
                    .address = {"192.0.2.9", 7000},
                    .incarnation = {1},
                    .is_stalled = is_stalled,
                    .state_epoch = {1}},
                   77,
                   service.get_epoch().get_next()};
    set_unresponsive(entry, cause);
    proto::MapUpdate update;
    update.add_records(encode_record(entry));
    return commit_update(update);
  }

  void send_status(const std::string& name, std::string_view peer_name, MapEpoch epoch = {1}) {
    proto::MapMessage body;
    proto::DaemonStatus& status = *body.mutable_status();
    status.set_name(name);
    status.set_incarnation(1);
    status.set_map_epoch(epoch.value);
    status.mutable_peer_filter()->assign(400, '\0');
    add_to_filter(*status.mutable_peer_filter(), hash_name(peer_name));
    service.handle_client_message(name, encode_map_message(body), now);
  }

  [[nodiscard]] proto::MapUpdate get_last_update() const {
    return decode_map_message(last_message.payload.get_text()).value().update();
  }

  TimePoint now{std::chrono::hours(1)};
  Names recipients;
  Message last_message;
  MapService service{"monitor.0", *this};
};

TEST_F(SubscriptionsTest, VerdictGoesToEveryDaemonAtOnceAndToItsPeersFirst) {
  send_status("daemon.1", "daemon.8");
  send_status("daemon.2", "daemon.9");
  EXPECT_EQ(commit_flag(UnresponsiveCause::unanswered_probes, /*is_stalled=*/true),
            (Names{"daemon.2", "daemon.1"}));
}

TEST_F(SubscriptionsTest, OtherChangesOfTheFlagGoOnlyToPeersAtOnce) {
  send_status("daemon.1", "daemon.8");
  send_status("daemon.2", "daemon.9");
  EXPECT_EQ(commit_flag(UnresponsiveCause::connecting), Names{"daemon.2"});
  EXPECT_EQ(commit_flag(std::nullopt), Names{"daemon.2"});
  EXPECT_EQ(commit_flag(std::nullopt, /*is_stalled=*/true), Names{});
}

// The subscribers are peers of daemon.500.
class ManySubscriptionsTest : public SubscriptionsTest {
 protected:
  static constexpr std::size_t kPeerCount = 60;

  ManySubscriptionsTest() { send_statuses(); }

  // Returns the number of updates that answer them.
  std::size_t send_statuses() {
    recipients.clear();
    for (std::size_t index = 0; index < kPeerCount; ++index)
      send_status(fmt::format("daemon.{}", 100 + index), "daemon.500");
    return recipients.size();
  }

  // Returns the number of updates that go at once.
  std::size_t commit_state(std::uint64_t incarnation, StateCause cause,
                           std::optional<UnresponsiveCause> flag = std::nullopt) {
    const MapEpoch epoch = service.get_epoch().get_next();
    const bool is_up = cause == StateCause::boot || cause == StateCause::recovery;
    const DaemonState state = is_up ? DaemonState::up : DaemonState::down;
    if (state != entry_.state || incarnation != entry_.incarnation.value) entry_.state_epoch = epoch;
    entry_.incarnation = {incarnation};
    entry_.state = state;
    entry_.cause = cause;
    entry_.changed_epoch = epoch;
    set_unresponsive(entry_, flag);
    proto::MapUpdate update;
    update.add_records(encode_record(entry_));
    return commit_update(update).size();
  }

 private:
  MapEntry entry_{{.name = "daemon.500", .host = "host.50", .address = {"192.0.2.50", 7000}}};
};

TEST_F(ManySubscriptionsTest, BootsAndReadinessGoToThePeersAtOnce) {
  send_status("daemon.1", "daemon.8");
  for (const std::uint64_t incarnation : {1, 2}) {
    EXPECT_EQ(commit_state(incarnation, StateCause::boot, UnresponsiveCause::connecting), kPeerCount);
    EXPECT_EQ(commit_state(incarnation, StateCause::boot), kPeerCount);
    EXPECT_EQ(commit_state(incarnation, StateCause::crash), kPeerCount);
  }
  EXPECT_EQ(send_statuses(), 0);
}

TEST_F(ManySubscriptionsTest, MarkUpGoesToThePeersAtOnce) {
  std::ignore = commit_state(1, StateCause::boot);
  EXPECT_EQ(commit_state(1, StateCause::administrator), 0);
  EXPECT_EQ(send_statuses(), kPeerCount);
  EXPECT_EQ(commit_state(1, StateCause::recovery), kPeerCount);
}

TEST_F(ManySubscriptionsTest, ChangesThatRequestsWaitForGoAtOnce) {
  std::ignore = commit_state(1, StateCause::boot, UnresponsiveCause::connecting);
  EXPECT_EQ(commit_state(2, StateCause::boot), kPeerCount) << "it replaces a process that is up";
  EXPECT_EQ(commit_state(2, StateCause::boot, UnresponsiveCause::unanswered_probes), kPeerCount);
  EXPECT_EQ(commit_state(2, StateCause::boot), kPeerCount);
}

TEST_F(SubscriptionsTest, DaemonThatArrivesDuringAnElectionGetsTheNextLeadersFirstEpoch) {
  service.set_leader("", 2, now);
  send_status("daemon.1", "daemon.9", {});
  EXPECT_EQ(recipients, Names{});
  service.set_leader("monitor.2", 2, now);
  EXPECT_EQ(commit_flag(UnresponsiveCause::unanswered_probes), Names{"daemon.1"});
}

TEST_F(SubscriptionsTest, FollowerThatHasLoadedItsMapSendsNothingBeforeItHasCaughtUp) {
  ASSERT_TRUE(service.load_map([](const StoreVisitor&) { return Result<void>(); }, now));
  commit_flag(std::nullopt);
  expect_no_update_before_catching_up();
}

TEST_F(SubscriptionsTest, FollowerThatWasCutOffSendsNothingBeforeItHasCaughtUp) {
  service.set_leader("", 1, now);
  now += std::chrono::minutes(1);
  send_status("daemon.1", "daemon.9", {});
  service.set_leader("monitor.1", 2, now);
  expect_no_update_before_catching_up();
}

TEST_F(SubscriptionsTest, FollowerThatWasPausedSendsNothingBeforeItHasCaughtUp) {
  now += std::chrono::minutes(1);
  expect_no_update_before_catching_up();
}

TEST_F(SubscriptionsTest, RemovalOfABlocklistEntryGoesToEveryDaemonAtOnce) {
  send_status("daemon.1", "daemon.8");
  for (const Duration duration : {Duration(std::chrono::hours(1)), Duration::zero()}) {
    proto::MapUpdate update;
    update.add_blocklist_records(encode_blocklist_record({.client_id = "client.0@0123456789abcdef",
                                                          .duration = duration,
                                                          .epoch = service.get_epoch().get_next()}));
    EXPECT_EQ(commit_update(update), Names{"daemon.1"});
  }
}

TEST_F(SubscriptionsTest, LateRefusalMakesTheNextUpdateStartAtTheLastDeliveredEpoch) {
  send_status("daemon.1", "daemon.9");
  commit_flag(UnresponsiveCause::unanswered_probes);
  commit_flag(std::nullopt);
  EXPECT_EQ(get_last_update().base_epoch(), 2);
  service.handle_refused_update("daemon.1", {1});
  send_status("daemon.1", "daemon.9");
  EXPECT_EQ(get_last_update().base_epoch(), 1);
}

TEST_F(SubscriptionsTest, RefusedUpdateIsSentAgainOnceTheSessionIsWritable) {
  send_status("daemon.1", "daemon.9");
  commit_flag(UnresponsiveCause::unanswered_probes);
  service.handle_refused_update("daemon.1", {1});
  recipients.clear();
  service.handle_writable_session("daemon.1");
  service.handle_writable_session("daemon.2");
  EXPECT_EQ(recipients, Names{"daemon.1"});
  EXPECT_EQ(get_last_update().base_epoch(), 1);
}

TEST_F(SubscriptionsTest, DaemonGetsItsOwnWholeRecordBesideTheCompactUpdate) {
  send_status("daemon.9", "daemon.1", {});
  EXPECT_TRUE(get_last_update().records().empty());
  EXPECT_EQ(decode_record(last_message.metadata.get_text()).value().boot_nonce, 77);
}

}  // namespace
}  // namespace seqlink::map
