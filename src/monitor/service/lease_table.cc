#include "monitor/service/lease_table.h"

#include <fmt/core.h>

#include "client/protocol.h"

namespace seqlink::monitor {

using std::chrono::milliseconds;

Result<void> LeaseTable::load_leases(const Snapshot& snapshot, TimePoint now) {
  leases_.clear();
  deadlines_.clear();
  advance_clock(now);
  return scan_leases(snapshot, [this](LeaseId id, LeaseRecord record) {
    TimedLease& lease = leases_.emplace_hint(leases_.end(), id, TimedLease{std::move(record)})->second;
    start_timer(id, lease, milliseconds(lease.record.ttl_ms));
  });
}

void LeaseTable::apply_changes(const LeaseChanges& changes, TimePoint now) {
  advance_clock(now);
  for (const auto& [id, record] : changes) {
    const auto [position, is_new] = leases_.try_emplace(id);
    TimedLease& lease = position->second;
    if (!record) {
      deadlines_.erase({lease.deadline, id});
      leases_.erase(position);
      continue;
    }
    lease.record = *record;
    if (is_new) start_timer(id, lease, milliseconds(record->ttl_ms));
  }
}

void LeaseTable::restart_timers(TimePoint now) {
  advance_clock(now);
  deadlines_.clear();
  restart_time_ = last_reconnect_time_ = elapsed_time_;
  for (auto& [id, lease] : leases_) {
    lease.has_expired = false;
    lease.awaits_first_renewal = true;
    lease.deadline = elapsed_time_ + milliseconds(lease.record.ttl_ms);
    deadlines_.emplace_hint(deadlines_.end(), lease.deadline, id);
  }
}

void LeaseTable::set_isolated(bool is_isolated, TimePoint now) {
  advance_clock(now);
  is_isolated_ = is_isolated;
}

void LeaseTable::extend_lease(LeaseId id, std::string_view certificate_name, TimePoint now) {
  const auto position = leases_.find(id);
  if (position == leases_.end()) return;
  TimedLease& lease = position->second;
  if (lease.has_expired || !lease.record.is_accessible_to(certificate_name)) return;
  advance_clock(now);
  const Duration ttl = milliseconds(lease.record.ttl_ms);
  // A connected holder renews three times in each TTL.
  const Duration delay = elapsed_time_ - restart_time_;
  if (std::exchange(lease.awaits_first_renewal, false) && delay > ttl / 2 && delay <= kMaxReconnectTime)
    last_reconnect_time_ = elapsed_time_;
  start_timer(id, lease, ttl);
}

Result<void> LeaseTable::confirm_renewal(LeaseId id, std::string_view certificate_name,
                                         client::proto::Response& response) const {
  const auto position = leases_.find(id);
  if (position == leases_.end() || !position->second.record.is_accessible_to(certificate_name))
    return client::make_unknown_lease_error(id);
  if (position->second.has_expired)
    return make_error(ErrorCode::would_block, fmt::format("lease {} is expiring", to_string(id)));
  describe_lease(id, position->second, response);
  return {};
}

void LeaseTable::list_leases(LeaseId after_id, std::string_view certificate_name,
                             client::proto::Response& response) const {
  auto position = leases_.upper_bound(after_id);
  for (std::size_t count = 0; position != leases_.end() && count < kMaxScannedLeaseCount;
       ++position, ++count) {
    const auto& [id, lease] = *position;
    if (lease.record.is_accessible_to(certificate_name)) describe_lease(id, lease, response);
    response.set_last_scanned_lease_id(id.value);
  }
  response.set_has_more(position != leases_.end());
}

std::vector<LeaseId> LeaseTable::take_expired_leases(TimePoint now, std::size_t max_count,
                                                     Duration grace_period) {
  advance_clock(now);
  std::erase_if(expiring_large_leases_, [this](LeaseId id) {
    const auto lease = leases_.find(id);
    return lease == leases_.end() || !lease->second.has_expired || lease->second.deadline <= elapsed_time_;
  });
  std::size_t expiring_key_count = 0;
  for (const LeaseId id : expiring_large_leases_) expiring_key_count += get_key_count(id);
  std::vector<LeaseId> ids;
  std::size_t skipped_count = 0;
  for (std::pair<Duration, LeaseId> timer{Duration::min(), {}};
       ids.size() < max_count && skipped_count < kMaxScannedLeaseCount;) {
    const auto next = deadlines_.upper_bound(timer);
    if (next == deadlines_.end() || next->first + grace_period > elapsed_time_) break;
    timer = *next;
    const LeaseId id = timer.second;
    TimedLease& lease = leases_.at(id);
    if (const Duration expiry_time = get_expiry_time(lease); expiry_time > lease.deadline) {
      start_timer(id, lease, expiry_time - elapsed_time_);
      continue;
    }
    if (lease.record.key_count > kMaxSmallLeaseKeyCount) {
      if (expiring_key_count >= kMaxExpiringKeyCount) {
        ++skipped_count;
        continue;
      }
      expiring_key_count += lease.record.key_count;
      expiring_large_leases_.push_back(id);
    }
    ids.push_back(id);
    if (!std::exchange(lease.has_expired, true)) ++expiry_count_;
    start_timer(id, lease, kRevocationRetryInterval);
  }
  return ids;
}

void LeaseTable::advance_clock(TimePoint now) {
  const Duration step = std::min(now - std::exchange(last_clock_time_, now), kMaxClockStep);
  if (!is_isolated_) elapsed_time_ += step;
}

Duration LeaseTable::get_expiry_time(const TimedLease& lease) const {
  if (lease.has_expired) return lease.deadline;
  return std::max(lease.deadline, last_reconnect_time_ + milliseconds(lease.record.ttl_ms));
}

void LeaseTable::start_timer(LeaseId id, TimedLease& lease, Duration delay) {
  deadlines_.erase({lease.deadline, id});
  lease.deadline = elapsed_time_ + delay;
  deadlines_.emplace(lease.deadline, id);
}

void LeaseTable::describe_lease(LeaseId id, const TimedLease& lease,
                                client::proto::Response& response) const {
  client::proto::LeaseInfo& info = *response.add_leases();
  info.set_lease_id(id.value);
  info.set_owner_name(lease.record.owner_name);
  info.set_ttl_ms(lease.record.ttl_ms);
  info.set_key_count(lease.record.key_count);
  if (const Duration remaining = get_expiry_time(lease) - elapsed_time_;
      !lease.has_expired && remaining > Duration::zero())
    info.set_remaining_ms(static_cast<std::uint32_t>(remaining / milliseconds(1)));
}

}  // namespace seqlink::monitor
