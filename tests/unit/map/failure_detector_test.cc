// A FailureDetector with more daemons than tests/simulation/cluster can run.
#include "map/failure_detector.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "map/timing.h"

namespace seqlink::map {
namespace {

using namespace std::chrono_literals;

class FailureDetectorTest : public testing::Test {
 protected:
  static std::string make_name(std::size_t index) { return fmt::format("daemon.{:05}", index); }

  // Each daemon has a host of its own.
  void add_daemons(std::size_t daemon_count) {
    proto::MapUpdate update;
    update.set_epoch(1);
    for (std::size_t index = 0; index < daemon_count; ++index) {
      update.add_records(encode_record({{.name = make_name(index),
                                         .host = fmt::format("host.{}", index),
                                         .address = {"192.0.2.1", 7000},
                                         .incarnation = {1},
                                         .state_epoch = {1}},
                                        0,
                                        MapEpoch{1}}));
      proto::DaemonStatus& status = statuses.emplace_back();
      status.set_name(make_name(index));
      status.set_incarnation(1);
      status.set_map_epoch(1);
    }
    ASSERT_TRUE(daemon_map.apply_update(update));
  }

  // Returns the verdicts of the last evaluation.
  std::vector<Verdict> run_for(Duration duration) {
    std::vector<Verdict> verdicts;
    for (const TimePoint end_time = now + duration; now < end_time;) {
      now += kEvaluationInterval;
      for (const proto::DaemonStatus& status : statuses) detector.record_status(status, now);
      verdicts = detector.evaluate_daemons(now);
    }
    return verdicts;
  }

  TimePoint now{1h};
  DaemonMap daemon_map;
  std::vector<proto::DaemonStatus> statuses;
  FailureDetector detector{daemon_map, now};
};

TEST_F(FailureDetectorTest, LastingAddressReportsDoNotDisplaceTheQueryOfAnUnheardDaemon) {
  constexpr std::size_t kDaemonCount = 1200;
  add_daemons(kDaemonCount);
  statuses.pop_back();
  for (std::size_t index = 1; index < statuses.size(); ++index)
    statuses[index].add_client_unreachable_peers(make_name(index - 1));
  const std::vector<Verdict> verdicts = run_for(10s);
  EXPECT_EQ(detector.get_queries().names.size(), 1000);
  const auto verdict = std::ranges::find(verdicts, make_name(kDaemonCount - 1), &Verdict::name);
  ASSERT_NE(verdict, verdicts.end());
  EXPECT_EQ(verdict->cause, StateCause::silence);
}

TEST_F(FailureDetectorTest, DaemonIsUnverifiedUntilItsAddressAnswers) {
  add_daemons(2);
  run_for(2 * kVerificationLifetime);
  EXPECT_THAT(detector.verify_addresses().unverified_names, testing::ElementsAre(make_name(0), make_name(1)));
  proto::AddressCheck& check = *statuses[1].add_address_checks();
  check.set_name(make_name(1));
  check.set_has_answered(true);
  EXPECT_THAT(run_for(kEvaluationInterval), testing::IsEmpty());
  EXPECT_THAT(detector.verify_addresses().unverified_names, testing::ElementsAre(make_name(0)));
}

TEST_F(FailureDetectorTest, QueueOfADaemonExplainsOnlyTheSlowPathsOfTheSendersInIt) {
  add_daemons(4);
  statuses[0].add_queued_peers(make_name(1));
  add_path_report(statuses[1], make_name(0), kSlow);
  EXPECT_THAT(run_for(20s), testing::IsEmpty());
  add_path_report(statuses[2], make_name(0), kSlow);
  EXPECT_THAT(run_for(5s), testing::Contains(testing::Field(&Verdict::stall_cause, StallCause::network)));
}

TEST_F(FailureDetectorTest, FailedCheckOutweighsTheOwnAnswerOnlyIfItLastsAndItsSenderHasACurrentMap) {
  add_daemons(2);
  for (const auto& [sender, subject] : {std::pair(0, 0), std::pair(0, 1), std::pair(1, 0)}) {
    proto::AddressCheck& check = *statuses[sender].add_address_checks();
    check.set_name(make_name(subject));
    check.set_has_answered(sender == 0);
  }
  statuses[1].set_map_epoch(0);
  run_for(2 * kVerificationLifetime);
  EXPECT_THAT(detector.verify_addresses().unverified_names, testing::IsEmpty());
  statuses[1].set_map_epoch(1);
  run_for(kAddressQueryTime);
  EXPECT_THAT(detector.verify_addresses().unverified_names, testing::IsEmpty());
  run_for(kEvaluationInterval);
  EXPECT_THAT(detector.verify_addresses().unverified_names, testing::ElementsAre(make_name(0)));
}

class NeighborAnswerTest : public FailureDetectorTest {
 protected:
  // The last daemon sends no more statuses, and answers a neighbor.
  void SetUp() override {
    add_daemons(4);
    run_for(1s);
    statuses.pop_back();
    proto::NeighborReport& report = *statuses[0].add_neighbor_reports();
    report.set_name(make_name(3));
    report.set_result(proto::NeighborReport::REACHED);
    report.set_has_trusted_keys(true);
    ASSERT_THAT(run_for(20s), testing::IsEmpty());
  }

  void expect_mark_down() {
    EXPECT_THAT(run_for(kEvaluationInterval),
                testing::Contains(testing::Field(&Verdict::cause, StateCause::silence)));
  }
};

TEST_F(NeighborAnswerTest, AnswerWithoutTrustedKeysIsNoContact) {
  statuses[0].mutable_neighbor_reports(0)->set_has_trusted_keys(false);
  run_for(kHeardLifetime - kEvaluationInterval);
  expect_mark_down();
}

TEST_F(NeighborAnswerTest, ReportOfSilenceOutweighsIt) {
  add_path_report(statuses[1], make_name(3), kSilent);
  expect_mark_down();
}

class RefusedDialTest : public FailureDetectorTest {
 protected:
  // The monitor connection of the last of 6 daemons closes, and the first `witness_count` have their dials
  // refused.
  void close_connection(std::size_t witness_count) {
    add_daemons(6);
    statuses.back().set_peer_count(witness_count);
    statuses.back().set_peer_host_count(witness_count);
    // A further peer, which has not dialed yet, prevents an immediate verdict.
    if (witness_count > 1) add_path_report(statuses[witness_count], make_name(5), kHeard);
    run_for(kWitnessHoldTime);
    statuses.back().set_is_disconnected(true);
    detector.record_status(statuses.back(), now);
    statuses.pop_back();
    for (std::size_t index = 0; index < witness_count; ++index)
      add_path_report(statuses[index], make_name(5), kRefusing);
  }

  static auto has_crash() { return testing::Contains(testing::Field(&Verdict::cause, StateCause::crash)); }
};

// No witness answers the crash query, as when it is lost.
TEST_F(RefusedDialTest, OnlyPeerConfirmsACrash) {
  close_connection(1);
  EXPECT_THAT(run_for(1s), has_crash());
}

TEST_F(RefusedDialTest, AnswerToTheCrashQueryRefutesTheRefusals) {
  close_connection(2);
  ASSERT_THAT(run_for(kCrashConfirmationTime), testing::IsEmpty());
  ASSERT_THAT(run_for(kEvaluationInterval), has_crash());
  proto::CrashReport& report = *statuses[3].add_crash_reports();
  report.set_name(make_name(5));
  report.set_query_id(detector.take_crash_queries().queries(0).id());
  report.set_result(proto::CrashReport::ALIVE);
  EXPECT_THAT(run_for(kEvaluationInterval), testing::IsEmpty());
}

// A second fault silences the peer, which makes its failed probe meaningless.
TEST_F(FailureDetectorTest, OverduePathDoesNotRestartTheStallHysteresis) {
  add_daemons(2);
  run_for(kWitnessHoldTime);
  const auto report_path = [&](PathFlags flags, Duration duration) {
    clear_path_reports(statuses[0]);
    add_path_report(statuses[0], make_name(1), flags);
    return run_for(duration);
  };
  EXPECT_THAT(report_path(kUnreachable, 1s), testing::IsEmpty());
  EXPECT_THAT(report_path(kOverdue, 3s), testing::IsEmpty());
  EXPECT_THAT(report_path(kSilent, kEvaluationInterval),
              testing::Contains(testing::Field(&Verdict::stall_cause, StallCause::network)));
}

TEST_F(FailureDetectorTest, FirstReporterAfterTheLeadersIsolationMarksNoDaemonDown) {
  add_daemons(5);
  run_for(kWitnessHoldTime);
  proto::DaemonStatus reporter = statuses[0];
  statuses.clear();
  run_for(20s);
  add_path_report(reporter, make_name(1), kSilent);
  statuses = {reporter};
  const auto is_mark_down = testing::Field(&Verdict::state, DaemonState::down);
  EXPECT_THAT(run_for(4s), testing::Not(testing::Contains(is_mark_down)));
  EXPECT_THAT(run_for(2s), testing::Contains(is_mark_down));
}

TEST_F(FailureDetectorTest, DaemonWithBadPathsToTenThousandPeersIsTheOnlyOneBlamed) {
  constexpr std::size_t kDaemonCount = 10'000;
  add_daemons(kDaemonCount);
  run_for(kWitnessHoldTime);
  for (std::size_t index = 1; index < kDaemonCount; ++index) {
    statuses[index].add_silent_peers(make_name(0));
    add_path_report(statuses[index], make_name(index % (kDaemonCount - 1) + 1), kHeard);
  }
  const std::vector<Verdict> verdicts = run_for(2s);
  ASSERT_EQ(verdicts.size(), 1);
  EXPECT_EQ(verdicts[0].name, make_name(0));
  EXPECT_EQ(verdicts[0].state, DaemonState::down);
}

}  // namespace
}  // namespace seqlink::map
