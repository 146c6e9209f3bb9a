// The applied leases, and the leader's timers for them. Every monitor keeps it, because any may lead next.
// Sans-I/O, and owned by the node's thread.
//
// A confirmed renewal promises that the lease lasts one TTL from the time when it was sent. It is not logged:
// 1. This leader restarts the timer when the renewal arrives, and confirms none once the timer has fired.
// 2. The confirmation follows a read index. So every earlier leader's revocation is applied or can never
//    commit, and every later leader was elected after the renewal was sent.
// 3. A new leader restarts every timer.
// A clock that runs fast can break only this promise. The keys of a lease still end in log order.
#pragma once

#include <set>

#include "client/protocol.pb.h"
#include "monitor/state/leases.h"

namespace seqlink::monitor {

class LeaseTable {
 public:
  // The timers count at most this much between two calls, because renewals wait unread during a pause.
  static constexpr Duration kMaxClockStep = std::chrono::milliseconds(100);
  // take_expired_leases returns a lease again after this time, because its revocation can be refused.
  static constexpr Duration kRevocationRetryInterval = std::chrono::seconds(1);
  // After an outage, the holders can wait for their handshakes at any monitor for longer than a TTL, and
  // those delay the other holders' renewals too. So for this long, each overdue first renewal restarts every
  // timer.
  static constexpr Duration kMaxReconnectTime = std::chrono::seconds(60);
  static constexpr std::size_t kMaxScannedLeaseCount = 4096;  // In one call.
  // Every later write waits for a revocation's deletions. So a lease with more than kMaxSmallLeaseKeyCount
  // keys stays due while the revocations of such leases have kMaxExpiringKeyCount keys to delete.
  static constexpr std::size_t kMaxSmallLeaseKeyCount = 16;
  static constexpr std::size_t kMaxExpiringKeyCount = 3000;

  // Call at the start, and after a sync has replaced the store.
  [[nodiscard]] Result<void> load_leases(const Snapshot& snapshot, TimePoint now);
  void apply_changes(const LeaseChanges& changes, TimePoint now);
  // Gives every lease its full TTL. Call when this monitor starts to lead.
  void restart_timers(TimePoint now);
  // Call on each tick of a leader. The timers stop while no majority answers it, because its clients leave.
  void set_isolated(bool is_isolated, TimePoint now);

  // Call when a renewal arrives.
  void extend_lease(LeaseId id, std::string_view certificate_name, TimePoint now);
  // Call once the store has reached the renewal's read index. Errors: not_found, would_block (the lease's
  // revocation is in progress, and may still be lost).
  [[nodiscard]] Result<void> confirm_renewal(LeaseId id, std::string_view certificate_name,
                                             client::proto::Response& response) const;
  void list_leases(LeaseId after_id, std::string_view certificate_name,
                   client::proto::Response& response) const;
  // Call on each tick of a leader that a majority answers, and revoke the returned leases. It omits those
  // that are due for less than `grace_period`.
  [[nodiscard]] std::vector<LeaseId> take_expired_leases(TimePoint now, std::size_t max_count,
                                                         Duration grace_period = {});

  [[nodiscard]] std::size_t get_lease_count() const { return leases_.size(); }
  [[nodiscard]] bool has_lease(LeaseId id) const { return leases_.contains(id); }
  // 0 for an unknown lease.
  [[nodiscard]] std::size_t get_key_count(LeaseId id) const {
    const auto lease = leases_.find(id);
    return lease == leases_.end() ? 0 : lease->second.record.key_count;
  }
  // The timers that have fired since the node started.
  [[nodiscard]] std::uint64_t get_expiry_count() const { return expiry_count_; }

 private:
  struct TimedLease {
    LeaseRecord record;
    Duration deadline{};  // In elapsed_time_.
    bool has_expired = false;
    bool awaits_first_renewal = false;  // Since restart_timers.
  };

  void advance_clock(TimePoint now);
  [[nodiscard]] Duration get_expiry_time(const TimedLease& lease) const;
  void start_timer(LeaseId id, TimedLease& lease, Duration delay);
  void describe_lease(LeaseId id, const TimedLease& lease, client::proto::Response& response) const;

  std::map<LeaseId, TimedLease> leases_;
  std::set<std::pair<Duration, LeaseId>> deadlines_;  // One for each lease.
  std::vector<LeaseId> expiring_large_leases_;
  bool is_isolated_ = false;
  Duration elapsed_time_{};
  Duration restart_time_{};         // In elapsed_time_, of the last restart_timers.
  Duration last_reconnect_time_{};  // Likewise, of the last overdue first renewal.
  TimePoint last_clock_time_;
  std::uint64_t expiry_count_ = 0;
};

}  // namespace seqlink::monitor
