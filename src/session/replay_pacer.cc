#include "session/replay_pacer.h"

#include <algorithm>

namespace seqlink::session {
namespace {

// Linux's shortest retransmission timeout, so that a long queue and a stalled connection both make a batch
// late.
constexpr Duration kMinBatchTimeout = std::chrono::milliseconds(200);
constexpr Duration kMaxBatchTimeout = std::chrono::seconds(1);
// Every session makes progress, however small the window is.
constexpr Duration kMaxBatchWait = std::chrono::seconds(2);
// After a late batch, a session waits this multiple of the excess. The window always allows one batch, which
// is too much if thousands of processes send to one machine.
constexpr int kBackoffFactor = 8;
// A window that allows such batches shows a path that needs no pacing.
constexpr std::size_t kMaxBatchBytes = 1 << 20;

}  // namespace

ReplayPacer::ReplayPacer(ReplayWindow& window, WakeupHandler& handler, Duration round_trip_time,
                         Duration tick_interval, std::uint64_t peer_clock_ns, TimePoint now)
    : member_(window, [&handler] { handler.schedule_wakeup(); }),
      base_timeout_(kMinBatchTimeout + 2 * round_trip_time),
      tick_interval_(tick_interval),
      clock_offset_ns_(wire::to_clock_ns(now) - peer_clock_ns),
      idle_since_(now),
      slow_since_(now) {}

void ReplayPacer::update_backlog(Backlog backlog) {
  if (state_ == State::writing && (!may_write() || backlog != Backlog::writable)) {
    state_ = State::awaiting_ping;
    is_last_batch_ = backlog == Backlog::empty;
    member_.set_written_bytes(written_bytes_);
  } else if ((state_ == State::idle || state_ == State::backing_off) && backlog == Backlog::empty) {
    state_ = State::finished;
  } else if (state_ == State::idle && backlog == Backlog::writable) {
    state_ = State::requested;
    member_.request_batch();
  }
}

void ReplayPacer::handle_wakeup(TimePoint now) {
  if (state_ != State::requested) return;
  // While every batch is slow, the timeout grows, so that a delay which this process does not cause cannot
  // throttle it permanently.
  constexpr int kSlowTimeDivisor = 40;
  timeout_ = std::min(std::max(base_timeout_, (now - slow_since_) / kSlowTimeDivisor), kMaxBatchTimeout);
  granted_bytes_ = member_.start_batch(now + timeout_);
  if (granted_bytes_ == 0) return;
  state_ = granted_bytes_ > kMaxBatchBytes ? State::finished : State::writing;
  started_at_ = now;
  written_bytes_ = 0;
}

void ReplayPacer::handle_ping_written(std::uint64_t identifier) {
  if (state_ != State::awaiting_ping) return;
  state_ = State::awaiting_pong;
  ping_identifier_ = identifier;
}

void ReplayPacer::handle_pong(const wire::Pong& pong, TimePoint now) {
  if (state_ != State::awaiting_pong || pong.identifier < ping_identifier_) return;

  // The time that the Pong has spent in a queue of the other direction is no reason to back off in this one.
  const Duration reverse_delay(
      static_cast<Duration::rep>(wire::to_clock_ns(now) - pong.clock_ns - clock_offset_ns_));
  if (reverse_delay < Duration::zero()) clock_offset_ns_ = wire::to_clock_ns(now) - pong.clock_ns;
  const Duration duration =
      now - started_at_ - std::min(std::max(reverse_delay, Duration::zero()), now - started_at_);
  member_.finish_batch(now, now - started_at_, duration < timeout_);
  idle_since_ = now;
  if (duration < base_timeout_) slow_since_ = now;
  backoff_ = std::min(kBackoffFactor * (duration - timeout_), kMaxBatchWait);
  state_ = backoff_ >= tick_interval_ ? State::backing_off : State::idle;
  if (is_last_batch_) state_ = State::finished;
}

void ReplayPacer::handle_tick(TimePoint now) {
  member_.handle_tick(now);
  if (state_ == State::backing_off && now - idle_since_ >= backoff_) state_ = State::idle;
  if (now - idle_since_ >= kMaxBatchWait) member_.force_batch();
}

}  // namespace seqlink::session
