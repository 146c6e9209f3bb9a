#include "session/path_replacement.h"

namespace seqlink::session {
namespace {

// A replacement discards TCP's backoff and replays its backlog. Without this factor, a congested link
// collapses.
constexpr int kAckTimeoutGrowth = 4;
// Behind a queue, a loss is probably congestion, which a replacement would only add to.
constexpr int kQueueingDelayFactor = 16;

// It leaves time for the dial before connection_timeout closes the connection.
Duration get_silence_timeout(const PathCondition& condition) { return condition.connection_timeout / 12 * 7; }

}  // namespace

Duration get_ack_timeout(const PathCondition& condition) {
  // On that full link, a replacement would lose as many packets.
  const Duration max_timeout = get_silence_timeout(condition);
  if (condition.shares_link_with_replays) return max_timeout;
  // One lost segment is left to TCP, whose timer can be late by half of its minimum.
  Duration timeout = condition.peer_ack_delay +
                     std::max(kMinRetransmissionTimeout * 3 / 2, 2 * condition.round_trip_time) +
                     kQueueingDelayFactor * condition.queueing_delay;
  for (int count = 0; count < condition.recent_replacement_count && timeout < max_timeout; ++count)
    timeout *= kAckTimeoutGrowth;
  return std::min(timeout, max_timeout);
}

int count_replacements_with_next(const PathCondition& condition) {
  return condition.recent_replacement_count +
         (get_ack_timeout(condition) < get_silence_timeout(condition) ? 1 : 0);
}

ReplacementCause decide_replacement(const PathCondition& condition) {
  if (condition.ack_stall >= get_ack_timeout(condition)) return ReplacementCause::ack_stall;
  if (condition.silence >= get_silence_timeout(condition)) return ReplacementCause::silence;
  if (condition.is_rate_collapsed) return ReplacementCause::collapse;
  return condition.is_rebound ? ReplacementCause::rebind : ReplacementCause::none;
}

bool is_rate_collapsed(const TcpSample& sample) {
  // Thousands of connections on a full link also send less than a segment in each round trip, but behind a
  // queue.
  constexpr Duration kMaxRoundTripTime = std::chrono::milliseconds(100);
  constexpr std::uint64_t kLossShareDivisor = 8;
  constexpr double kMinRoundTripsPerSegment = 4;
  const double round_trip_bytes = static_cast<double>(sample.pacing_bytes_per_second) *
                                  std::chrono::duration<double>(sample.round_trip_time).count();
  return !sample.is_losing_packets &&
         sample.retransmission_count * kLossShareDivisor > sample.segment_count &&
         sample.round_trip_time < kMaxRoundTripTime &&
         round_trip_bytes * kMinRoundTripsPerSegment < static_cast<double>(sample.segment_bytes);
}

}  // namespace seqlink::session
