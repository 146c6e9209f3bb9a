// Boots of several processes of one name, whose statuses and maps arrive late.
#include <gmock/gmock.h>

#include "cluster/agent.h"
#include "map/boot_order.h"
#include "map/daemon_requests.h"
#include "map/map_message.h"

namespace seqlink::cluster {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kName = "daemon.0";

class Process : public AgentHost {
 public:
  // All processes of a test share the clock `now`.
  Process(std::uint64_t incarnation, std::uint64_t boot_nonce, TimePoint& now, std::uint16_t port = 7000,
          Incarnation stored_incarnation = {})
      : incarnation_{incarnation}, now_(now) {
    agent.emplace(AgentConfig{.name = kName,
                              .host = "host",
                              .address = {"10.0.0.1", port},
                              .incarnation = incarnation_,
                              .boot_nonce = boot_nonce,
                              .monitor_names = {"monitor.0"},
                              .stored_incarnation = stored_incarnation},
                  static_cast<AgentHost&>(*this), now_);
  }

  map::proto::DaemonStatus take_next_status() {
    while (!status_) {
      now_ = std::max(now_, agent->get_next_deadline());
      agent->handle_timeout(now_);
    }
    return std::exchange(status_, std::nullopt).value();
  }

  void receive_map(const map::DaemonMap& monitor_map) {
    map::proto::MapMessage body;
    if (monitor_map.get_epoch() > map_.get_epoch()) {
      *body.mutable_update() = monitor_map.make_update(map_.get_epoch());
      agent->handle_message("monitor.0", map::encode_map_message(body), now_);
    }
    body.mutable_heartbeat()->set_epoch(monitor_map.get_epoch().value);
    agent->handle_message("monitor.0", map::encode_map_message(body), now_);
  }

  std::optional<Agent> agent;
  std::vector<StateCause> retirement_causes;
  bool is_disk_full = false;

 private:
  void send_to_monitor(const std::string& /*monitor_name*/, const Message& message) override {
    status_ = map::decode_map_message(message.payload.get_text()).value().status();
  }
  void close_monitor_session(const std::string& /*monitor_name*/) override {}
  [[nodiscard]] const map::DaemonMap& get_map() const override { return map_; }
  Result<MapChanges> apply_map_update(const map::proto::MapUpdate& update) override {
    return map_.apply_update(update);
  }
  void update_sessions(std::span<const std::string> /*timed_peers*/,
                       std::vector<SessionStatus>& /*sessions*/) override {}
  [[nodiscard]] MessengerMetrics get_thread_metrics() const override { return {}; }
  void set_closely_observed(const std::string& /*name*/, bool /*is_observed*/) override {}
  void update_peer(const std::string& /*name*/, const PeerInfo& /*info*/) override {}
  void mark_joined() override {}
  Result<Incarnation> advance_incarnation(Incarnation floor, bool /*is_for_boot*/) override {
    if (is_disk_full) return make_error(ErrorCode::io_error, "the disk is full");
    return incarnation_ = std::max(incarnation_, floor).get_next();
  }
  [[nodiscard]] std::optional<Duration> read_run_queue_wait() const override { return {}; }
  void report_map_changes(const MapChanges& /*changes*/) override {}
  void report_state(MemberState /*state*/) override {}
  void report_join(Incarnation /*incarnation*/) override {}
  void report_mark_down(StateCause /*cause*/) override {}
  void report_retirement(const RetirementNotice& notice) override {
    retirement_causes.push_back(notice.cause);
  }

  Incarnation incarnation_;
  TimePoint& now_;
  map::DaemonMap map_;
  std::optional<map::proto::DaemonStatus> status_;
};

class BootTest : public testing::Test {
 protected:
  void commit_entry(const map::MapEntry& entry) {
    map::proto::MapUpdate update;
    update.set_base_epoch(leader_map.get_epoch().value);
    update.set_epoch(leader_map.get_epoch().value + 1);
    update.add_records(map::encode_record(entry));
    ASSERT_TRUE(leader_map.apply_update(update));
  }

  void handle_status(map::proto::DaemonStatus status) {
    const std::int64_t start_time_us = map::BootOrder::estimate_start_time_us(
        status, (now.time_since_epoch() + wall_clock_offset) / std::chrono::microseconds(1));
    const map::BootOrder::Rank rank = boot_order.record_status(leader_map, status, now, start_time_us);
    status.set_boot_start_time_us(status.is_late() ? 0 : start_time_us);
    if (rank == map::BootOrder::Rank::undecided) return;
    status.set_is_older_boot(rank == map::BootOrder::Rank::older);
    if (const auto entry = map::make_requested_entry(leader_map, status)) commit_entry(*entry);
  }

  // Returns the first BOOT of `process`, which the leader has not received.
  map::proto::DaemonStatus take_boot_request(Process& process) const {
    for (int count = 0; count < 5; ++count) {
      auto status = process.take_next_status();
      if (status.request() == map::proto::DaemonStatus::BOOT) return status;
      process.receive_map(leader_map);
    }
    ADD_FAILURE() << "the process sends no BOOT";
    return {};
  }

  void exchange_statuses(Process& process) {
    for (int count = 0; count < 5; ++count) {
      handle_status(process.take_next_status());
      process.receive_map(leader_map);
    }
  }

  void retire_daemon(StateCause cause) {
    commit_entry(
        map::change_state(get_entry(), DaemonState::retired, cause, leader_map.get_epoch().get_next()));
  }

  void expect_owner(std::uint64_t boot_nonce) const {
    EXPECT_EQ(get_entry().boot_nonce, boot_nonce);
    EXPECT_EQ(get_entry().state, DaemonState::up);
  }

  [[nodiscard]] const map::MapEntry& get_entry() const { return *leader_map.find_entry(kName); }

  TimePoint now;
  Duration wall_clock_offset = std::chrono::hours(24);  // The leader's.
  map::DaemonMap leader_map;
  map::BootOrder boot_order{now};
  Process old_process{1000, 1, now};
  Process new_process{10, 2, now};  // Its clock is behind, and its disk is empty.
};

// One boot may be kept by the next forced recovery, and the other given up.
TEST_F(BootTest, TwoProcessesTakeDifferentIncarnationsAboveTheFloorOfAHistory) {
  map::ClusterRecord cluster = leader_map.get_cluster_record();
  cluster.incarnation_floor = {std::uint64_t{1} << 48};
  cluster.changed_epoch = {1};
  map::proto::MapUpdate update;
  update.set_epoch(1);
  update.set_cluster_record(map::encode_cluster_record(cluster));
  ASSERT_TRUE(leader_map.apply_update(update));
  for (Process* process : {&old_process, &new_process}) {
    process->take_next_status();
    process->receive_map(leader_map);
  }
  const std::uint64_t incarnation = take_boot_request(old_process).incarnation();
  EXPECT_GT(incarnation, cluster.incarnation_floor.value);
  EXPECT_NE(take_boot_request(new_process).incarnation(), incarnation);
}

TEST_F(BootTest, StaleDownTimeoutDoesNotRetireTheReplacement) {
  exchange_statuses(old_process);
  retire_daemon(StateCause::down_timeout);
  old_process.receive_map(leader_map);
  exchange_statuses(new_process);
  exchange_statuses(old_process);
  expect_owner(2);
  EXPECT_THAT(old_process.retirement_causes, ElementsAre(StateCause::down_timeout, StateCause::boot));
}

TEST_F(BootTest, AutomaticBootThatWaitedForItsDiskDoesNotUndoALaterRetirement) {
  exchange_statuses(old_process);
  retire_daemon(StateCause::down_timeout);
  old_process.is_disk_full = true;
  exchange_statuses(old_process);
  retire_daemon(StateCause::administrator);
  exchange_statuses(old_process);
  old_process.is_disk_full = false;
  exchange_statuses(old_process);
  EXPECT_EQ(get_entry().state, DaemonState::retired);
  EXPECT_THAT(old_process.retirement_causes,
              ElementsAre(StateCause::down_timeout, StateCause::administrator));
}

TEST_F(BootTest, UnseenBootDoesNotUndoItsRetirement) {
  handle_status(take_boot_request(old_process));
  retire_daemon(StateCause::administrator);
  exchange_statuses(old_process);
  EXPECT_EQ(get_entry().state, DaemonState::retired);
  EXPECT_THAT(old_process.retirement_causes, ElementsAre(StateCause::administrator));

  old_process.agent.value().boot_again(now);
  exchange_statuses(old_process);
  expect_owner(1);
}

TEST_F(BootTest, UnseenBootDoesNotRetireTheReplacement) {
  handle_status(take_boot_request(old_process));
  exchange_statuses(new_process);
  exchange_statuses(old_process);
  expect_owner(2);
  EXPECT_THAT(old_process.retirement_causes, ElementsAre(StateCause::boot));

  old_process.agent.value().boot_again(now);
  exchange_statuses(old_process);
  expect_owner(1);
}

TEST_F(BootTest, DelayedBootDoesNotRetireTheSuccessor) {
  const auto delayed_status = take_boot_request(old_process);
  exchange_statuses(new_process);
  handle_status(delayed_status);
  expect_owner(2);
}

TEST_F(BootTest, SuccessorBootsAfterTheLateBootOfItsPredecessor) {
  const auto delayed_status = take_boot_request(old_process);
  Process successor(1001, 3, now);
  const auto overtaken_status = take_boot_request(successor);
  handle_status(delayed_status);
  handle_status(overtaken_status);
  exchange_statuses(successor);
  expect_owner(3);
  EXPECT_THAT(successor.retirement_causes, IsEmpty());
}

TEST_F(BootTest, ReplacementWithAStaleFirstMapBoots) {
  exchange_statuses(old_process);
  const map::DaemonMap stale_map = leader_map;
  Process predecessor(2000, 3, now);
  exchange_statuses(predecessor);
  Process replacement(10, 4, now);
  replacement.receive_map(stale_map);
  exchange_statuses(replacement);
  expect_owner(4);
  EXPECT_THAT(replacement.retirement_causes, IsEmpty());
}

TEST_F(BootTest, ProcessThatWasCutOffSinceItsStartDoesNotRetireALaterOne) {
  now += std::chrono::seconds(4);
  Process replacement(2000, 3, now);
  exchange_statuses(replacement);
  exchange_statuses(old_process);
  expect_owner(3);
  EXPECT_THAT(old_process.retirement_causes, ElementsAre(StateCause::boot));

  old_process.agent.value().boot_again(now);
  exchange_statuses(old_process);
  expect_owner(1);
}

TEST_F(BootTest, ProcessThatWasLongCutOffDoesNotRetireOneThatStartedASecondLater) {
  now += std::chrono::seconds(1);
  Process replacement(2000, 3, now);
  exchange_statuses(replacement);
  now += std::chrono::seconds(60);
  exchange_statuses(replacement);
  exchange_statuses(old_process);
  expect_owner(3);
  EXPECT_THAT(old_process.retirement_causes, ElementsAre(StateCause::boot));
}

TEST_F(BootTest, ProcessThatWasBrieflyCutOffDoesNotRetireOneThatStartedASecondLater) {
  now += std::chrono::seconds(1);
  Process replacement(2000, 3, now, 7001);
  for (int count = 0; count < 30; ++count) {
    for (Process* process : {&replacement, &old_process}) {
      handle_status(process->take_next_status());
      process->receive_map(leader_map);
      expect_owner(3);
    }
  }
  EXPECT_THAT(old_process.retirement_causes, ElementsAre(StateCause::boot));
}

TEST_F(BootTest, OlderBootThatFollowsTheCommitOfALaterOneAtOnceDoesNotRetireIt) {
  now += std::chrono::seconds(7);
  Process replacement(2000, 3, now);
  handle_status(take_boot_request(replacement));
  exchange_statuses(old_process);
  expect_owner(3);
}

TEST_F(BootTest, OlderBootWaitsForATimelyStatusOfALaterOneWhoseRequestWasLate) {
  now += std::chrono::seconds(7);
  Process replacement(2000, 3, now);
  map::proto::DaemonStatus request = take_boot_request(replacement);
  request.set_is_late(true);
  handle_status(request);
  old_process.receive_map(leader_map);
  handle_status(take_boot_request(old_process));
  expect_owner(3);
  exchange_statuses(replacement);
  exchange_statuses(old_process);
  expect_owner(3);
}

TEST_F(BootTest, NewLeaderWhoseClockIsAheadWaitsForTheStatusOfTheLaterProcessAndNoLonger) {
  now += std::chrono::seconds(7);
  Process replacement(2000, 3, now, 7001);
  exchange_statuses(replacement);
  boot_order = map::BootOrder(now);
  wall_clock_offset += std::chrono::hours(1);
  old_process.receive_map(leader_map);
  handle_status(take_boot_request(old_process));
  expect_owner(3);
  exchange_statuses(old_process);
  expect_owner(1);
}

TEST_F(BootTest, NewLeaderKeepsASilentReplacementOfAProcessThatWasCutOff) {
  now += std::chrono::seconds(1);
  Process replacement(2000, 3, now, 7001);
  exchange_statuses(replacement);
  boot_order = map::BootOrder(now);
  now += std::chrono::minutes(1);
  exchange_statuses(old_process);
  expect_owner(3);
  exchange_statuses(replacement);
  exchange_statuses(old_process);
  expect_owner(3);
  EXPECT_THAT(old_process.retirement_causes, ElementsAre(StateCause::boot));
}

// Bug 910.
TEST_F(BootTest, StoredStartInTheFutureOfANewLeaderDelaysNoSuccessor) {
  exchange_statuses(old_process);
  Process successor(2000, 3, now, 7001);
  now += std::chrono::seconds(8);
  boot_order = map::BootOrder(now);
  wall_clock_offset -= std::chrono::hours(2);
  exchange_statuses(successor);
  expect_owner(3);
}

// The stored start is in the leader's past, and still later than that of the successor.
TEST_F(BootTest, SuccessorWithTheSameDataDirectoryBootsWhateverTheClocks) {
  exchange_statuses(old_process);
  Process successor(2000, 3, now, 7001, /*stored_incarnation=*/{1000});
  now += std::chrono::minutes(2);
  boot_order = map::BootOrder(now);
  wall_clock_offset -= std::chrono::minutes(1);
  successor.receive_map(leader_map);
  handle_status(take_boot_request(successor));
  expect_owner(3);
}

TEST_F(BootTest, NewLeaderWhoseClockIsBehindDelaysAReplacementOnlyUntilTheRetirement) {
  exchange_statuses(old_process);
  Process replacement(2000, 3, now, 7001);
  now += std::chrono::minutes(2);
  boot_order = map::BootOrder(now);
  wall_clock_offset -= std::chrono::minutes(1);
  exchange_statuses(replacement);
  expect_owner(1);
  retire_daemon(StateCause::down_timeout);
  exchange_statuses(replacement);
  expect_owner(3);

  wall_clock_offset -= std::chrono::hours(1);
  boot_order = map::BootOrder(now);
  Process restarted(3000, 4, now, 7002);
  exchange_statuses(restarted);
  expect_owner(4);
}

TEST_F(BootTest, StepOfTheClockBeforeTheStartMakesNoBootOld) {
  Agent& agent = new_process.agent.value();
  agent.set_address({"10.0.0.1", 7001}, now - std::chrono::seconds(1));
  now -= std::chrono::seconds(1);
  EXPECT_EQ(new_process.take_next_status().boot_age_ms(), 0);
}

TEST_F(BootTest, AutomaticBootDoesNotOutrankAReplacementThatHasStartedBeforeIt) {
  exchange_statuses(old_process);
  retire_daemon(StateCause::down_timeout);
  now += std::chrono::seconds(60);
  Process replacement(2000, 3, now);
  now += std::chrono::seconds(5);
  exchange_statuses(old_process);
  exchange_statuses(replacement);
  expect_owner(3);
}

TEST_F(BootTest, ProcessThatWasCutOffSinceItsStartWaitsForTheRetirementOfASilentLaterOne) {
  now += std::chrono::seconds(4);
  Process replacement(2000, 3, now);
  exchange_statuses(replacement);
  commit_entry(map::change_state(get_entry(), DaemonState::down, StateCause::silence,
                                 leader_map.get_epoch().get_next()));
  exchange_statuses(old_process);
  EXPECT_EQ(get_entry().boot_nonce, 3);
  retire_daemon(StateCause::down_timeout);
  exchange_statuses(old_process);
  expect_owner(1);
}

TEST_F(BootTest, ProcessThatWasCutOffSinceItsStartSucceedsALaterOneThatHasCrashed) {
  now += std::chrono::seconds(4);
  Process replacement(2000, 3, now);
  exchange_statuses(replacement);
  commit_entry(map::change_state(get_entry(), DaemonState::down, StateCause::crash,
                                 leader_map.get_epoch().get_next()));
  exchange_statuses(old_process);
  expect_owner(1);
}

}  // namespace
}  // namespace seqlink::cluster
