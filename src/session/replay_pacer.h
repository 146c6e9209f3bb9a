// Paces one connection's backlog after a long outage. It writes in batches that the process's ReplayWindow
// grants. A Ping follows each batch, and its Pong allows the next one. Guarded like its Peer.
#pragma once

#include "session/peer_host.h"
#include "session/replay_window.h"

namespace seqlink::session {

class ReplayPacer {
 public:
  enum class Backlog { empty, without_credit, writable };

  ReplayPacer(ReplayWindow& window, WakeupHandler& handler, Duration round_trip_time, Duration tick_interval,
              std::uint64_t peer_clock_ns, TimePoint now);

  // Called whenever the backlog may have changed. A session that waits for credit requests no batch.
  void update_backlog(Backlog backlog);
  void handle_wakeup(TimePoint now);
  void add_written_bytes(std::size_t bytes) { written_bytes_ += bytes; }
  void handle_ping_written(std::uint64_t identifier);
  void handle_pong(const wire::Pong& pong, TimePoint now);
  void handle_tick(TimePoint now);

  // After the last batch, new messages do not wait for its Pong.
  [[nodiscard]] bool may_write() const {
    return state_ == State::writing ? written_bytes_ < granted_bytes_ : is_last_batch_;
  }
  [[nodiscard]] bool needs_ping() const { return state_ == State::awaiting_ping; }
  // The owner then destroys the pacer.
  [[nodiscard]] bool is_finished() const { return state_ == State::finished; }

 private:
  enum class State { idle, backing_off, requested, writing, awaiting_ping, awaiting_pong, finished };

  ReplayWindow::Member member_;
  const Duration base_timeout_;
  const Duration tick_interval_;
  State state_ = State::idle;
  bool is_last_batch_ = false;
  std::uint64_t
      clock_offset_ns_;  // The lowest difference of a frame's arrival and the peer's clock, modulo 2^64.
  Duration backoff_{};
  TimePoint idle_since_;
  TimePoint slow_since_;  // The end of the last batch that took less than base_timeout_.
  TimePoint started_at_;  // Of the current batch, like the members below.
  Duration timeout_{};
  std::size_t granted_bytes_ = 0;
  std::size_t written_bytes_ = 0;
  std::uint64_t ping_identifier_ = 0;
};

}  // namespace seqlink::session
