// Bounds the bytes that TCP has not acknowledged on the connections of one event loop that replay a backlog
// after a long outage. See docs/internals/sessions.md#paced-replay.
//
// TCP controls each connection by itself, and lets a new one send a whole initial window at once. Thousands
// of them would fill a shared link's queue, and handshakes would time out in it. So a connection writes one
// batch at a time. Delay shrinks that connection's batch, and packet loss also shrinks a window that all
// batches share. The peer's kernel acknowledges, so a peer that waits for a CPU does not look like a full
// link.
//
// A path can also lose packets while it is idle. So the window has a minimum, which doubles while losses
// without a queue keep the backlog from shrinking, and then for as long as that raises the throughput.
//
// Sans-I/O. request_batch is thread-safe. One thread at a time calls the rest, and holds no link's lock.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "common/mutex.h"
#include "session/peer_host.h"

namespace seqlink::session {

struct TcpStatus {
  bool has_output = false;  // The link is still writing to the socket.
  std::uint64_t written_bytes = 0;
  std::uint64_t unacked_bytes = 0;
  std::uint64_t retransmission_count = 0;
  Duration min_round_trip_time{};
  std::uint64_t accepted_bytes = 0;  // Of all messages that the application has sent to this peer.
  Duration last_round_trip_time{};   // Of the latest handshake. It can include a queue.
};

// A Peer's host, as the scheduler sees it. Both functions ignore a connection that is no longer active.
class PacedLink {
 public:
  [[nodiscard]] virtual std::optional<TcpStatus> get_tcp_status(ConnectionId connection) = 0;
  // Calls Peer::set_byte_budget, and writes the output.
  virtual void grant_batch(ConnectionId connection, std::size_t byte_budget) = 0;

 protected:
  ~PacedLink() = default;

 private:
  friend class ReplayScheduler;

  struct Batch {
    std::size_t bytes = 0;
    bool is_limited_by_window = false;
    bool is_late = false;                    // It then no longer counts in the window.
    std::uint64_t retransmission_count = 0;  // Of the connection. Later ones have not shrunk the window.
    bool has_retransmission = false;
    std::optional<std::uint64_t> end_offset;  // In the TCP stream, once it is written.
    std::optional<TimePoint> first_check_at;
    TimePoint next_check_at;
  };

  // The batches of one interval.
  struct PathSample {
    TimePoint started_at;
    std::size_t batch_count = 0;
    std::size_t steady_count = 0;  // Those that took little more than Flow::round_trip_time.
    bool has_late_batch = false;
  };

  struct Flow {
    ConnectionId connection;
    std::size_t next_batch_bytes = 0;
    bool is_in_slow_start = true;
    bool has_request = false;
    TimePoint queued_at;
    // The lowest round-trip time on this connection: its handshake's, or the age of an acknowledged batch.
    Duration round_trip_time = Duration::max();
    std::optional<PathSample> path_sample;
    bool has_longer_path = false;  // round_trip_time replaces TcpStatus::min_round_trip_time.
    std::optional<TcpStatus> last_status;
    std::optional<Batch> batch;  // Exactly while the link is in ReplayScheduler::sending_.
  };

  Flow flow_;
};

class ReplayScheduler {
 public:
  // A smaller backlog is not paced.
  static constexpr std::size_t kInitialBatchBytes = 16 << 10;
  static constexpr std::size_t kUnlimitedBytes = std::numeric_limits<std::size_t>::max();

  // Follows Peer::take_budget_request. The caller then has update_batches called soon.
  void request_batch(std::shared_ptr<PacedLink> link, ConnectionId connection);
  // Finishes and grants batches.
  void update_batches(TimePoint now);
  // When update_batches is due if there is no request.
  [[nodiscard]] TimePoint get_next_deadline() const { return next_deadline_; }
  void release_links();

 private:
  using LinkPointer = std::shared_ptr<PacedLink>;

  struct Request {
    LinkPointer link;
    ConnectionId connection;
  };

  static constexpr std::size_t kInitialWindowBytes = 4 * kInitialBatchBytes;

  // The bytes of all flows in one interval.
  struct Traffic {
    TimePoint started_at;
    std::uint64_t accepted_bytes = 0;
    std::uint64_t written_bytes = 0;
    // Late batches, with and without a retransmission. The second kind has waited in a queue.
    std::size_t lost_count = 0;
    std::size_t delayed_count = 0;
  };

  void update_min_window(TimePoint now);
  void handle_request(const Request& request, TimePoint now);
  // Returns true if the batch has ended.
  [[nodiscard]] bool check_batch(PacedLink& link, TimePoint now);
  static void update_round_trip_time(PacedLink::Flow& flow, TimePoint now);
  void end_batch(const LinkPointer& link, TimePoint now);
  void start_batch(const LinkPointer& link, std::size_t bytes, TimePoint now);

  std::atomic<bool> has_requests_ = false;
  Mutex mutex_;
  std::vector<Request> requests_ ABSL_GUARDED_BY(mutex_);

  std::deque<LinkPointer> queued_;  // They have a request and no batch. Oldest first.
  std::vector<LinkPointer> sending_;
  std::size_t window_bytes_ = kInitialWindowBytes;
  std::size_t min_window_bytes_ = kInitialBatchBytes;
  Traffic traffic_;
  bool was_behind_ = false;                  // In the last interval.
  std::optional<double> rate_before_raise_;  // If the last interval has ended with a raise of that minimum.
  std::size_t used_window_bytes_ = 0;
  bool is_window_full_ = false;  // After the last update. An unused window does not grow.
  bool is_in_slow_start_ = true;
  TimePoint last_update_at_;
  TimePoint next_deadline_ = TimePoint::max();
};

}  // namespace seqlink::session
