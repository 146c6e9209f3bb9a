// Congestion control of replay across the sessions of a process. Thread-safe. See docs/internals/sessions.md.
//
// TCP controls each connection by itself, and lets a new one send a whole initial window at once. After a
// long outage, thousands of them would fill a shared link's queue, and handshakes and keepalives would time
// out in it. So a backlog is written in turns. The window bounds the bytes of the turns that the peers have
// not answered, and shrinks when an answer is late.
#pragma once

#include <array>
#include <functional>
#include <list>
#include <map>
#include <mutex>

#include "seqlink/types.h"

namespace seqlink::session {

class ReplayWindow {
 public:
  static constexpr std::size_t kMinTurnBytes = 16 << 10;

  class Member;

 private:
  // These need the mutex.
  void release_turn(Member& member);
  void release_late_turns(TimePoint now);
  void grant_turns();
  void grant_turn(Member& member);

  static constexpr std::size_t kInitialTurnCount = 4;
  static constexpr std::size_t kInitialWindowBytes = kInitialTurnCount * kMinTurnBytes;

  std::mutex mutex_;  // Guards the members below, and those of each Member. Held during on_turn_granted.
  std::size_t window_bytes_ = kInitialWindowBytes;
  bool is_in_slow_start_ = true;
  std::size_t late_turn_count_ = 0;  // Since the last turn that was not late.
  Duration typical_duration_{};      // A moving average over the turns inside the window.
  std::size_t in_flight_bytes_ = 0;
  std::size_t member_count_ = 0;
  std::list<Member*> waiting_;                 // Oldest first.
  std::multimap<TimePoint, Member*> started_;  // By deadline.
};

// One session, while its replay is paced. A turn is requested, granted, started and finished, in that order.
class ReplayWindow::Member {
 public:
  // `on_turn_granted` runs on any thread, and must not call the window.
  Member(ReplayWindow& window, std::function<void()> on_turn_granted);
  Member(const Member&) = delete;
  Member& operator=(const Member&) = delete;
  ~Member();

  void request_turn();
  // Grants the requested turn although the window is full.
  void force_turn();
  // Returns the bytes that the turn may write, or 0 if none is granted. It is late from `deadline` on.
  [[nodiscard]] std::size_t start_turn(TimePoint deadline);
  // Replaces the granted size of the started turn.
  void set_written_bytes(std::size_t bytes);
  void finish_turn(TimePoint now, Duration duration);
  void handle_tick(TimePoint now);

 private:
  friend class ReplayWindow;

  enum class State { idle, waiting, granted, started };

  void update_bypass(Duration duration);  // Needs the mutex.

  ReplayWindow& window_;
  const std::function<void()> on_turn_granted_;
  State state_ = State::idle;
  std::size_t turn_bytes_ = 0;    // Counted in the window.
  std::size_t bypass_bytes_ = 0;  // If not 0, the size of the next turn, which is outside the window.
  std::array<Duration, 3> recent_durations_{};
  std::list<Member*>::iterator waiting_position_;
  std::multimap<TimePoint, Member*>::iterator started_position_;
};

}  // namespace seqlink::session
