// Finds processes that wait only for each other. One detector is shared by the Peers of a process.
// Thread-safe; its mutex is a leaf lock. See docs/internals/sessions.md.
//
// A process waits for a peer when a refused dependent send needs that peer's acks and none arrive. It probes
// the peer at each tick, and a peer that withholds acks answers with its own WaitReport:
// - `depth` is 0 if the process waits for no one, and otherwise 1 more than the lowest depth among the peers
//   that it waits for. It grows by at most 1 for each tick. It stops growing if any chain of waits leads to
//   a process that waits for no one, so it is unbounded only in a deadlock.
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
  // Whether a dependent send is blocked, so that the process waits for every stalled queue that borrows
  // memory.
  [[nodiscard]] bool has_blocked_send() const { return blocked_count_.load(std::memory_order_relaxed) > 0; }

  // A refused dependent message fits, or a wait has ended. That postpones a reset: more memory may follow.
  void record_progress() { progress_count_.fetch_add(1, std::memory_order_relaxed); }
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
  using Reports = std::multiset<WaitReport, ReportOrder>;

  std::atomic<int> blocked_count_ = 0;
  std::atomic<std::uint32_t> refusal_count_ = 0;
  std::atomic<std::uint32_t> progress_count_ = 0;
  mutable std::mutex mutex_;  // Guards reports_.
  Reports reports_;           // One for each peer that the process waits for.
};

// The wait for one peer. Owned by the Peer, and guarded like it.
class DeadlockDetector::Edge {
 public:
  explicit Edge(DeadlockDetector& detector) : detector_(detector) {
    refusal_counts_.fill(detector.get_refusal_count());
  }
  Edge(const Edge&) = delete;
  Edge& operator=(const Edge&) = delete;
  ~Edge() { cancel_wait(); }

  // `is_stalled`: the process waits for the peer's acks. `is_blocked`: a dependent send to this peer is
  // blocked.
  void handle_tick(bool is_stalled, bool is_blocked);
  // Ignored unless the process waits for the peer.
  void handle_report(WaitReport report);
  void cancel_wait() { handle_tick(false, false); }

  [[nodiscard]] bool is_waiting() const { return tick_count_ > 0; }
  // Whether any dependent send of the process was refused since the tick before the last one.
  [[nodiscard]] bool has_recent_refusal() const {
    return refusal_counts_[0] != detector_.get_refusal_count();
  }
  // Whether the process must reset this session to end a deadlock.
  [[nodiscard]] bool is_victim(std::uint64_t own_label) const;

 private:
  void publish_report();

  DeadlockDetector& detector_;
  std::optional<Reports::iterator> published_report_;
  WaitReport peer_report_;
  std::uint32_t tick_count_ = 0;      // Consecutive ticks of waiting.
  std::uint32_t progress_count_ = 0;  // The detector's, at the last tick.
  bool is_blocked_ = false;
  std::array<std::uint32_t, 2> refusal_counts_{};  // At the last two ticks, oldest first.
};

}  // namespace seqlink::session
