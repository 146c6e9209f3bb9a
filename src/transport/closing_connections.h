// The connections whose last record must still reach the peer. Thread-safe.
//
// Closing a socket discards the bytes that did not fit in it. If input is unread or arrives later, the kernel
// also sends a reset, and discards the rest. So a connection stays here, with its input discarded, until the
// peer closes its end or accepts no byte for a timeout. The kernel has no event for an acknowledgement, so
// the connections are polled.
#pragma once

#include <atomic>
#include <list>

#include "common/mutex.h"
#include "transport/connection.h"

namespace seqlink::transport {

class ClosingConnections {
 public:
  // `timeout` bounds finish_connections, and the wait for the close of a peer that has every byte.
  explicit ClosingConnections(Duration timeout) : timeout_(timeout) {}

  // The caller then has update_connections called soon.
  void add_connection(Connection connection, TimePoint now);
  // Moves all connections of `other` here.
  void take_connections(ClosingConnections& other);
  void update_connections(TimePoint now);
  // When update_connections is due.
  [[nodiscard]] TimePoint get_next_deadline() const { return next_deadline_.load(std::memory_order_relaxed); }
  // Blocks while the peers take bytes, at most for the timeout, and closes all connections.
  void finish_connections();

 private:
  struct Entry {
    Connection connection;
    TimePoint added_at;
    TimePoint progress_at;
    std::size_t undelivered_bytes = 0;
  };

  // Returns true if the connection can be closed.
  [[nodiscard]] bool update_entry(Entry& entry, bool is_final, TimePoint now) const;
  void update_entries(bool is_final, TimePoint now) ABSL_LOCKS_EXCLUDED(mutex_);

  const Duration timeout_;
  std::atomic<TimePoint> next_deadline_ = TimePoint::max();
  Mutex mutex_;
  std::list<Entry> entries_ ABSL_GUARDED_BY(mutex_);  // Oldest first.
};

}  // namespace seqlink::transport
