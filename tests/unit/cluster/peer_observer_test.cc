// A PeerObserver's state across map updates. tests/simulation/cluster covers its measurements.
#include "cluster/peer_observer.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

namespace seqlink::cluster {
namespace {

using namespace std::chrono_literals;

// Replaces the entry of each session's peer.
void apply_next_epoch(map::DaemonMap& daemon_map, const std::vector<SessionStatus>& sessions) {
  map::proto::MapUpdate update;
  update.set_base_epoch(daemon_map.get_epoch().value);
  update.set_epoch(update.base_epoch() + 1);
  for (const SessionStatus& session : sessions) {
    update.add_records(map::encode_record({{.name = session.peer_name,
                                            .host = session.peer_name,
                                            .address = {"192.0.2.1", 7000},
                                            .incarnation = {1},
                                            .state_epoch = {1}},
                                           1,
                                           MapEpoch{update.epoch()}}));
  }
  ASSERT_TRUE(daemon_map.apply_update(update));
}

// A name of this length is on the heap, and an update of its entry frees that buffer.
TEST(PeerObserverTest, EvidenceAboutPeersWithLongNamesOutlastsUpdatesOfTheirEntries) {
  std::vector<SessionStatus> sessions(8);
  for (std::size_t index = 0; index < sessions.size(); ++index) {
    sessions[index] = {.peer_name = fmt::format("daemon.{}-in-rack-12-of-the-second-site", index),
                       .peer_incarnation = {1},
                       .connection = {.connection_count = 1},
                       .unanswered_probe_age = 1min};
  }
  map::DaemonMap daemon_map;
  PeerObserver observer(daemon_map, {.name = "daemon.9", .host = "host.9"}, 10s);
  TimePoint now = TimePoint() + 1h;
  for (int epoch = 0; epoch < 10; ++epoch, now += 1s) {
    apply_next_epoch(daemon_map, sessions);
    std::ignore = observer.measure_paths(sessions, {}, now);
  }
  apply_next_epoch(daemon_map, sessions);
  for (const SessionStatus& session : sessions)
    EXPECT_TRUE(observer.handle_refused_dial(session.peer_name, {1})) << session.peer_name;
  map::proto::DaemonStatus status;
  observer.add_reports(status, now);
  EXPECT_EQ(status.silent_peers_size(), std::ssize(sessions));
}

TEST(PeerObserverTest, SessionsThatNoSampleSeesMakeAPathSlowOnlyIfTheirConfirmationsWereRequested) {
  for (const bool is_requested : {false, true}) {
    SessionStatus session{.peer_name = "daemon.0",
                          .connection = {.changed_at = TimePoint(200ms), .connection_count = 1},
                          .is_confirmation_requested = is_requested};
    map::DaemonMap daemon_map;
    apply_next_epoch(daemon_map, {session});
    PeerObserver observer(daemon_map, {.name = "daemon.9", .host = "host.9"}, 10s);
    TimePoint now = TimePoint() + 1h;
    for (int second = 0; second <= 12; ++second, now += 1s) {
      if (second % 3 == 0) observer.handle_closed_session({session}, now);
      std::ignore = observer.measure_paths({}, {}, now);
    }
    map::proto::DaemonStatus status;
    observer.add_reports(status, now);
    EXPECT_EQ(status.slow_peers_size(), is_requested ? 1 : 0);
  }
}

// Returns for how long a peer that is down for no_progress is still reported after a reconnect has let a
// small message through. The oldest message has then waited for `unconfirmed_age`.
Duration measure_no_progress_report(Duration unconfirmed_age) {
  map::DaemonMap daemon_map;
  map::proto::MapUpdate update;
  update.set_epoch(1);
  update.add_records(map::encode_record({{.name = "daemon.0",
                                          .host = "host.0",
                                          .address = {"192.0.2.1", 7000},
                                          .incarnation = {1},
                                          .state = DaemonState::down,
                                          .cause = StateCause::no_progress,
                                          .state_epoch = {1}},
                                         1,
                                         MapEpoch{1}}));
  EXPECT_TRUE(daemon_map.apply_update(update));
  PeerObserver observer(daemon_map, {.name = "daemon.9", .host = "host.9"}, 10s);
  SessionStatus session{.peer_name = "daemon.0",
                        .connection = {.connection_count = 1},
                        .transmit_stall = 8s,
                        .unconfirmed_age = unconfirmed_age};
  const TimePoint start_time = TimePoint() + 1h;
  for (Duration elapsed{};; elapsed += 1s, session.transmit_stall = {}) {
    std::ignore = observer.measure_paths({session}, {}, start_time + elapsed);
    map::proto::DaemonStatus status;
    observer.add_reports(status, start_time + elapsed);
    map::PathFlags all_flags = 0;
    map::visit_path_reports(status, [&](std::uint64_t, map::PathFlags flags) { all_flags |= flags; });
    if ((all_flags & map::kNoProgress) == 0 || elapsed >= 1min) return elapsed;
  }
}

TEST(PeerObserverTest, ReportOfNoProgressOutlastsAReconnectWhileOldMessagesWait) {
  EXPECT_EQ(measure_no_progress_report(0s), 1s);
  EXPECT_EQ(measure_no_progress_report(9s), 11s);
}

// Returns whether the path is slow after a session has been closed every 3 s, and each probe has had
// `result`.
bool is_slow_after_closes(const SessionStatus& session, ProbeResult result) {
  map::DaemonMap daemon_map;
  apply_next_epoch(daemon_map, {session});
  PeerObserver observer(daemon_map, {.name = "daemon.9", .host = "host.9"}, 10s);
  AddressChecker& checker = observer.get_address_checker();
  TimePoint now = TimePoint() + 1h;
  for (int second = 0; second <= 12; ++second, now += 1s) {
    if (second % 3 == 0) observer.handle_closed_session({session}, now);
    std::ignore = observer.measure_paths({}, {}, now);
    for (const AddressProbe& probe : checker.take_probes()) checker.handle_probe_result(probe, result);
  }
  map::proto::DaemonStatus status;
  observer.add_reports(status, now);
  return status.slow_peers_size() > 0;
}

// Returns whether the path is slow after `duration`, in each second of which admission has refused four
// times the messages of 4 kB that it has accepted.
bool is_slow_after_refusals(Duration duration, std::uint64_t accepted_count) {
  constexpr std::uint64_t kMessageBytes = 4096;
  SessionStatus session{.peer_name = "daemon.0", .queued_messages = 10, .queued_bytes = 10 * kMessageBytes};
  map::DaemonMap daemon_map;
  apply_next_epoch(daemon_map, {session});
  PeerObserver observer(daemon_map, {.name = "daemon.9", .host = "host.9"}, 10s);
  TimePoint now = TimePoint() + 1h;
  for (const TimePoint end_time = now + duration; now < end_time; now += 1s) {
    session.payload_bytes_accepted += accepted_count * kMessageBytes;
    session.congestion_refusal_count += 4 * accepted_count;
    std::ignore = observer.measure_paths({session}, {}, now);
  }
  map::proto::DaemonStatus status;
  observer.add_reports(status, now);
  return status.slow_peers_size() > 0;
}

TEST(PeerObserverTest, LastingRefusalsAreABadPathOnlyOnASlowConnection) {
  EXPECT_TRUE(is_slow_after_refusals(12s, 20));
  EXPECT_FALSE(is_slow_after_refusals(9s, 20));
  EXPECT_FALSE(is_slow_after_refusals(1min, 20'000));
}

// The link carries 4 MB/s of 20 MB/s. A bulk sender that retries gives the same counts.
TEST(PeerObserverKnownIssueTest, FasterLinkThatCarriesAFifthOfItsLoadIsABadPath) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_slow_after_refusals(1min, 1000)), "is_slow_after_refusals");
}

TEST(PeerObserverTest, ClosedSessionsAreABadPathIfNoProbeIsAnsweredOrACertificateIsRefused) {
  SessionStatus session{.peer_name = "daemon.0"};
  EXPECT_FALSE(is_slow_after_closes(session, ProbeResult::reached));
  EXPECT_TRUE(is_slow_after_closes(session, ProbeResult::no_answer));
  session.last_connection_error_code = ErrorCode::permission_denied;
  EXPECT_TRUE(is_slow_after_closes(session, ProbeResult::reached));
}

}  // namespace
}  // namespace seqlink::cluster
