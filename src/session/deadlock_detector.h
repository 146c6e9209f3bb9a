// Finds processes that wait only for each other. One detector is shared by the Peers of a process.
// Thread-safe; its mutex is a leaf lock. See docs/internals/sessions.md.
//
// A process with a blocked dependent send probes each peer whose stalled queue holds the memory. A peer that
// withholds acks answers with its own WaitReport:
// - `depth` is 0 without a blocked send, and otherwise 1 more than the lowest depth among the peers that the
//   process waits for. It grows by at most 1 for each tick. It stops growing if any chain of waits leads to
//   a process that is not blocked, or could free enough memory, so it is unbounded only in a deadlock.
// - `label` is the highest process label along that chain since the depth was a power of two (Brent's cycle
//   detection). A process that gets its own label back is on a cycle, and has the highest label on it.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <set>

namespace seqlink::session {

struct WaitReport {
  std::uint32_t depth = 0;
  std::uint64_t label = 0;
};

// One peer's send queues at a tick. A stalled queue has had no ack for a tick.
struct SendStall {
  bool is_stalled = false;         // A stalled queue borrows memory or blocks a dependent send.
  std::size_t borrowed_bytes = 0;  // By the stalled queues.
  // If a dependent send is blocked: the most that the process may have borrowed for it to fit.
  std::optional<std::size_t> max_borrowed_bytes;
};

class DeadlockDetector {
 public:
  // From this depth, dependent sends and awaited messages may take the last free bytes of a budget.
  static constexpr std::uint32_t kEscalationDepth = 4;
  // From this depth, they also stop all other borrowing, so that the queues which still drain make space.
  static constexpr std::uint32_t kExclusiveDepth = 8;
  // From this depth, the process with the highest label on a cycle resets its session on that cycle.
  static constexpr std::uint32_t kResetDepth = 20;

  class Edge;

  [[nodiscard]] WaitReport get_report(std::uint64_t own_label) const;
  [[nodiscard]] bool has_blocked_send() const { return has_blocked_send_.load(std::memory_order_relaxed); }

  [[nodiscard]] bool has_slow_consumer() const { return slow_consumer_count_ > 0; }

  // Counts refused dependent sends, so that a Peer can tell whether a pause follows one.
  void record_refusal() { refusal_count_.fetch_add(1, std::memory_order_relaxed); }
  [[nodiscard]] std::uint32_t get_refusal_count() const {
    return refusal_count_.load(std::memory_order_relaxed);
  }

 private:
  // The lowest depth first, and among equal depths the highest label.
  struct ReportOrder {
    bool operator()(const WaitReport& left, const WaitReport& right) const {
      return left.depth != right.depth ? left.depth < right.depth : left.label > right.label;
    }
  };

  // What one Edge adds to the members below.
  struct Contribution {
    SendStall stall;
    std::optional<WaitReport> report;  // If the process waits for that peer.
  };

  void replace_contribution(const Contribution& previous, const Contribution& next);

  std::atomic<bool> has_blocked_send_ = false;
  std::atomic<int> slow_consumer_count_ = 0;
  std::atomic<std::uint32_t> refusal_count_ = 0;
  std::atomic<std::uint32_t> reset_count_ = 0;  // Of sessions with a stalled queue.

  mutable std::mutex mutex_;  // Guards the members below.
  std::multiset<WaitReport, ReportOrder> reports_;
  std::multiset<std::size_t> max_borrowed_bytes_;  // One for each peer with a blocked send.
  std::size_t stalled_bytes_ = 0;                  // Borrowed by all stalled queues.
  std::size_t awaited_bytes_ = 0;                  // Borrowed by those of the peers in reports_.
};

// The wait for one peer. Owned by the Peer, and guarded like it.
class DeadlockDetector::Edge {
 public:
  explicit Edge(DeadlockDetector& detector) : detector_(detector) {
    refusal_counts_.fill(detector.get_refusal_count());
  }
  Edge(const Edge&) = delete;
  Edge& operator=(const Edge&) = delete;
  ~Edge() { handle_reset(); }

  void handle_tick(const SendStall& stall);
  // Ignored unless is_stalled().
  void handle_report(WaitReport report);
  void handle_reset();
  // Whether a message of this peer has been arriving, or unfinished, for a tick, without a refusal.
  void set_consumer_slow(bool is_slow);
  [[nodiscard]] bool is_consumer_slow() const { return is_consumer_slow_; }

  [[nodiscard]] bool is_stalled() const { return tick_count_ > 0; }
  // Whether any dependent send of the process was refused since the tick before the last one.
  [[nodiscard]] bool has_recent_refusal() const {
    return refusal_counts_[0] != detector_.get_refusal_count();
  }
  // Whether the process must reset this session to end a deadlock.
  [[nodiscard]] bool is_victim(std::uint64_t own_label) const;

 private:
  void publish_stall(const SendStall& stall);

  DeadlockDetector& detector_;
  Contribution contribution_;
  WaitReport peer_report_;
  bool is_consumer_slow_ = false;
  std::uint8_t raise_count_ = 0;                   // Reports since the last tick that raised the depth.
  std::uint32_t tick_count_ = 0;                   // Consecutive ticks with a stall.
  std::uint32_t reset_count_ = 0;                  // The detector's, at the last tick.
  std::array<std::uint32_t, 2> refusal_counts_{};  // At the last two ticks, oldest first.
};

}  // namespace seqlink::session
