#include "transport/closing_connections.h"

#include <algorithm>
#include <thread>

#include "transport/tcp_sampler.h"

namespace seqlink::transport {
namespace {

constexpr Duration kMinCheckInterval = std::chrono::milliseconds(1);
constexpr Duration kMaxCheckInterval = std::chrono::milliseconds(50);
constexpr int kCheckIntervalDivisor = 4;  // Of the newest connection's age.
// Without progress. It outlasts a peer's pause of 30 s.
constexpr Duration kStallTimeout = std::chrono::seconds(40);
// At shutdown: without progress, and after the peer's kernel has every byte.
constexpr Duration kFinalStallTimeout = std::chrono::seconds(1);
constexpr Duration kFinalLossTimeout = std::chrono::milliseconds(400);  // If TCP is retransmitting.
constexpr Duration kFinalCloseTimeout = std::chrono::milliseconds(100);

}  // namespace

void ClosingConnections::add_connection(Connection connection, TimePoint now) {
  connection.send_end_of_stream();
  const std::size_t undelivered_bytes = connection.count_undelivered_bytes();
  const MutexLock lock(mutex_);
  entries_.push_back({std::move(connection), now, now, undelivered_bytes});
  next_deadline_ = std::min(next_deadline_.load(), now + kMinCheckInterval);
}

void ClosingConnections::take_connections(ClosingConnections& other) {
  std::list<Entry> entries;
  {
    const MutexLock lock(other.mutex_);
    entries.swap(other.entries_);
    other.next_deadline_ = TimePoint::max();
  }
  const MutexLock lock(mutex_);
  entries_.merge(entries,
                 [](const Entry& left, const Entry& right) { return left.added_at < right.added_at; });
  next_deadline_ = TimePoint::min();
}

void ClosingConnections::update_connections(TimePoint now) {
  if (now >= get_next_deadline()) update_entries(/*is_final=*/false, now);
}

bool ClosingConnections::update_entry(Entry& entry, bool is_final, TimePoint now) const {
  entry.connection.send_end_of_stream();
  if (entry.connection.discard_input()) return true;
  const std::size_t undelivered_bytes = entry.connection.count_undelivered_bytes();
  if (undelivered_bytes < std::exchange(entry.undelivered_bytes, undelivered_bytes)) entry.progress_at = now;
  // Bytes that the peer's kernel has acknowledged stay readable after a reset, so a paused peer need not be
  // waited for. The FIN counts as one byte.
  if (undelivered_bytes <= 1) return now - entry.progress_at >= (is_final ? kFinalCloseTimeout : timeout_);
  if (!is_final) return now - entry.progress_at >= kStallTimeout;
  const TcpSample sample = sample_tcp(entry.connection.get_socket());
  // The path may have failed long before the shutdown.
  return (sample.timeout_count > 1 && sample.last_ack_age >= kFinalLossTimeout) ||
         now - entry.progress_at >= (sample.is_losing_packets ? kFinalLossTimeout : kFinalStallTimeout);
}

void ClosingConnections::update_entries(bool is_final, TimePoint now) {
  const MutexLock lock(mutex_);
  entries_.remove_if([&](Entry& entry) { return update_entry(entry, is_final, now); });
  next_deadline_ = entries_.empty()
                       ? TimePoint::max()
                       : now + std::clamp((now - entries_.back().added_at) / kCheckIntervalDivisor,
                                          kMinCheckInterval, kMaxCheckInterval);
}

void ClosingConnections::finish_connections() {
  const TimePoint deadline = Clock::now() + timeout_;
  for (TimePoint now = Clock::now(); now < deadline; now = Clock::now()) {
    update_entries(/*is_final=*/true, now);
    const TimePoint next_check_at = get_next_deadline();
    if (next_check_at == TimePoint::max()) return;
    std::this_thread::sleep_for(next_check_at - now);
  }
  const MutexLock lock(mutex_);
  entries_.clear();
  next_deadline_ = TimePoint::max();
}

}  // namespace seqlink::transport
