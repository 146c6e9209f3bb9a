#include "cluster/path_history.h"

#include <gtest/gtest.h>

namespace seqlink::cluster {
namespace {

using namespace std::chrono_literals;

// Each sample sees a new, connected session with one message, and none is ever confirmed.
Duration measure_short_sessions(bool is_confirmation_requested) {
  const map::MapEntry entry{{.name = "daemon.1", .incarnation = {1}}};
  PathHistory history;
  SessionStatus session{.peer_incarnation = {1},
                        .connection = {.connection_count = 1},
                        .is_confirmation_requested = is_confirmation_requested,
                        .queued_messages = 1,
                        .transmit_stall = 500ms,
                        .last_reset_reason = ResetReason::local_close};
  for (Duration time{}; time <= 20s; time += 1s) {
    ++session.handshakes;
    history.advance_time(1s);
    history.record_session(session, entry, TimePoint() + time);
  }
  return history.get_unconfirmed_age();
}

TEST(PathHistoryTest, ShortSessionsAddUpOnlyIfTheirConfirmationsAreDue) {
  EXPECT_EQ(measure_short_sessions(false), 0s);
  EXPECT_EQ(measure_short_sessions(true), 20s);
}

Duration measure_closed_sessions(Duration connected_duration) {
  const map::MapEntry entry{{.name = "daemon.1", .incarnation = {1}}};
  PathHistory history;
  for (TimePoint now; now <= TimePoint(20s); now += 1s) {
    history.advance_time(1s);
    history.record_closed_session({.connection = {.changed_at = now,
                                                  .established_at = now - connected_duration,
                                                  .connection_count = 1}},
                                  entry, now);
  }
  return history.get_unconfirmed_age();
}

TEST(PathHistoryTest, ClosedSessionsAddUpOnlyIfTheyHaveWaitedForTheirConfirmations) {
  EXPECT_EQ(measure_closed_sessions(10ms), 0s);
  EXPECT_EQ(measure_closed_sessions(200ms), 20s);
}

}  // namespace
}  // namespace seqlink::cluster
