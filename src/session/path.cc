#include "session/path.h"

#include "common/connect_schedule.h"

namespace seqlink::session {

void Path::set_parameters(Duration connection_timeout, Duration peer_ack_delay, bool checks_all_writes) {
  connection_timeout_ = connection_timeout;
  peer_ack_delay_ = peer_ack_delay;
  checks_all_writes_ = checks_all_writes;
}

// This side's Resume, and the replay that shares its record, count as the first write.
void Path::start_streaming(TimePoint now) {
  has_dial_timed_out_ = false;
  if (context_.session->has_data_in_flight()) expect_answer();
  record_write({}, now);
}

void Path::end_connection(TimePoint now) {
  if (is_stalled()) {
    recent_replacement_count_ = count_replacements_with_next(get_condition());
    replaced_at_ = now;
  }
  stop_timer();
  connection_ = {};
}

void Path::record_write(ByteRange bytes, TimePoint now) {
  // A server cannot dial its client, and its keepalives hide a failure of the other direction for too long.
  // With the idle interval, a tick for each and the dial's delay, this time is within P3's 10 s.
  if (checks_all_writes_ && connection_.write_check_at == TimePoint::max())
    connection_.write_check_at = now + connection_timeout_ / 2;
  const bool is_awaited = std::exchange(connection_.is_write_awaited, false);
  connection_.watch.record_write(bytes, is_awaited, now);
  if (!is_awaited || connection_.watch.get_start_time() != now) return;
  // An early expiry only restarts the timer, so a busy session rarely takes the timers' mutex.
  const TimePoint deadline = get_sample_time(now);
  if (timers_ == nullptr || timer_expiry_ - now < (deadline - now) / 2) start_timer(deadline);
}

void Path::end_answered_watch(TimePoint now) {
  if (is_stalled()) {
    take_sample(now);
  } else if (!context_.session->has_data_in_flight()) {
    connection_.is_write_awaited = false;
    connection_.watch.stop_watch();
    stop_timer();
  }
}

TcpSample Path::take_sample(TimePoint now) {
  const TcpSample sample = context_.host.sample_tcp();
  sampled_at_ = now;
  // Linux forgets a connection's minimum after this time, so a path that has become longer is learned too.
  constexpr Duration kBaseRoundTripLifetime = std::chrono::minutes(5);
  if (now - context_.session->connection.established_at > kBaseRoundTripLifetime)
    base_round_trip_time_ = Duration::max();
  base_round_trip_time_ = std::min(base_round_trip_time_, sample.min_round_trip_time);
  round_trip_time_ = std::max(std::min(sample.min_round_trip_time, sample.round_trip_time),
                              sample.round_trip_time - peer_ack_delay_);
  queueing_delay_ = *round_trip_time_ - std::min(base_round_trip_time_, *round_trip_time_);
  if (context_.is_peer_client) return sample;  // It cannot be dialed.

  connection_.watch.record_sample(sample, now);
  const std::optional<TimePoint> start_time = connection_.watch.get_start_time();
  if (!start_time) {
    stop_timer();
  } else if (!is_stalled()) {
    start_timer(get_sample_time(*start_time));
  }
  return sample;
}

void Path::check_acks(TimePoint now) {
  const std::optional<TimePoint> start_time = connection_.watch.get_start_time();
  const bool is_write_check_due = now >= connection_.write_check_at;
  if (is_write_check_due) connection_.write_check_at = TimePoint::max();
  if (is_write_check_due || (start_time && now >= get_sample_time(*start_time))) {
    take_sample(now);
  } else if (start_time && timer_.has_expired()) {
    start_timer(get_sample_time(*start_time));
  }
}

TcpSample Path::check_send_rate(TimePoint now) {
  const TcpSample sample = take_sample(now);
  connection_.is_rate_collapsed |= is_rate_collapsed(sample);
  return sample;
}

std::optional<TimePoint> Path::sample_progress(TimePoint now) {
  const TcpSample previous = connection_.progress_sample;
  const TcpSample sample = take_sample(now);
  if (previous.has_backlog() && sample.acked_bytes == previous.acked_bytes) return std::nullopt;
  connection_.progress_sample = sample;
  const TimePoint previous_time = std::exchange(connection_.progress_sampled_at, now);
  if (!previous.has_backlog() || sample.acked_bytes >= previous.written_bytes) return std::nullopt;
  connection_.progress_at = now;
  return previous_time;
}

// The kernel has usually run during the pause, so the AckWatch keeps its times.
void Path::handle_local_pause(Duration duration, TimePoint now) {
  exclude_pause(connection_.progress_sampled_at, duration, now);
  exclude_pause(connection_.progress_at, duration, now);
}

void Path::limit_replay_if_needed(std::size_t backlog_bytes, TimePoint now) {
  const TcpSample sample = take_sample(now);
  if (backlog_bytes > ReplayLimiter::kMinBacklogBytes ||
      ReplayLimiter::has_congestion(base_round_trip_time_, sample)) {
    connection_.replay_limiter =
        std::make_unique<ReplayLimiter>(backlog_bytes, base_round_trip_time_, sample, now);
    connection_.replays_end_at = now + ReplayLimiter::kMaxDuration;
  }
}

void Path::update_replay_budget(TimePoint now) {
  ReplayLimiter* limiter = get_replay_limiter();
  if (limiter != nullptr && limiter->is_poll_due(now)) limiter->update_budget(take_sample(now), now);
}

PathCondition Path::get_condition() const {
  const std::optional<TimePoint> start_time = connection_.watch.get_start_time();
  const Duration quiet_time = std::max(start_time.value_or(replaced_at_), replaced_at_) - replaced_at_;
  const auto expired_count =
      static_cast<int>(std::min<Duration::rep>(quiet_time / connection_timeout_, recent_replacement_count_));
  return {.connection_timeout = connection_timeout_,
          .peer_ack_delay = peer_ack_delay_,
          .round_trip_time = round_trip_time_.value_or(Duration::zero()),
          .queueing_delay = queueing_delay_,
          .recent_replacement_count = recent_replacement_count_ - expired_count,
          .ack_stall = connection_.watch.get_stall(),
          .shares_link_with_replays =
              get_replay_limiter() != nullptr || (start_time && *start_time < connection_.replays_end_at),
          .is_rate_collapsed = connection_.is_rate_collapsed};
}

// After a timeout, the interval continues where the previous dial has left it.
Duration Path::get_dial_round_trip_time() const {
  const Duration round_trip_time = round_trip_time_.value_or(kInitialRoundTripTime);
  return has_dial_timed_out_ ? get_connect_interval(context_.settings.handshake_timeout, round_trip_time) / 2
                             : round_trip_time;
}

// A queue that an earlier sample has shown may be gone, so it postpones no watch's first sample.
TimePoint Path::get_sample_time(TimePoint start_time) const {
  PathCondition condition = get_condition();
  if (sampled_at_ < start_time) condition.round_trip_time -= std::exchange(condition.queueing_delay, {});
  return start_time + get_ack_timeout(condition);
}

void Path::start_timer(TimePoint expiry) {
  if (timers_ == nullptr) timers_ = context_.host.get_probe_timers();
  if (timers_ != nullptr) timers_->start_ack_timer(timer_, context_.host, timer_expiry_ = expiry);
}

void Path::stop_timer() {
  if (timers_ != nullptr) std::exchange(timers_, nullptr)->stop_timer(timer_);
}

}  // namespace seqlink::session
