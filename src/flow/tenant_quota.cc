#include "flow/tenant_quota.h"

#include <fmt/core.h>

#include <algorithm>

namespace seqlink::flow {
namespace {

// It doubles with each turn that a waiter misses, so a loop that is merely slow gets one.
constexpr Duration kReservationTimeout = std::chrono::milliseconds(100);
constexpr int kMaxMissedTurnCount = 6;

}  // namespace

void TenantQuota::set_limits(const TenantLimits& limits) {
  const MutexLock lock(mutex_);
  limits_ = limits;
  max_request_bytes_ = limits.max_request_bytes;
  is_limited_ = std::min(limits.max_requests, limits.max_request_bytes) != TenantLimits::kUnlimited;
  for (Usage& usage : usages_) wake_waiter(usage);
}

TenantLimits TenantQuota::get_limits() const {
  const MutexLock lock(mutex_);
  return limits_;
}

TenantQuota::Limit TenantQuota::find_reached_limit(const Usage& usage) const {
  if (usage.request_count >= limits_.max_requests) return Limit::max_requests;
  return usage.request_bytes >= limits_.max_request_bytes ? Limit::max_request_bytes : Limit::none;
}

bool TenantQuota::has_spare_room(const Usage& usage, std::size_t bytes) const {
  return usage.request_count + 1 < limits_.max_requests &&
         usage.request_bytes + bytes < limits_.max_request_bytes;
}

TenantQuota::Limit TenantQuota::try_charge_request(Channel channel, std::size_t bytes, WakeupHandler* waiter,
                                                   Charge& charge) {
  const MutexLock lock(mutex_);
  Usage& usage = usages_[channel];
  const auto position = std::ranges::find(usage.waiters, waiter, &Waiter::handler);
  Limit limit = find_reached_limit(usage);
  // The session that has released a request retries at once, and would always precede the one that it woke.
  if (limit == Limit::none && waiter != nullptr && position > usage.find_first_waiter() &&
      !has_spare_room(usage, bytes))
    limit = Limit::earlier_waiter;
  if (limit != Limit::none) {
    if (position != usage.waiters.end()) {
      *position = {.handler = waiter, .bytes = bytes, .missed_turn_count = position->missed_turn_count};
    } else if (waiter != nullptr) {
      usage.waiters.push_back({waiter, bytes});
    }
    return limit;
  }
  if (position != usage.waiters.end()) usage.waiters.erase(position);
  add_request(channel, bytes, charge);
  wake_waiter(usage);
  return Limit::none;
}

TenantQuota::Charge TenantQuota::charge_request(Channel channel, std::size_t bytes) {
  Charge charge;
  const MutexLock lock(mutex_);
  add_request(channel, bytes, charge);
  return charge;
}

void TenantQuota::add_request(Channel channel, std::size_t bytes, Charge& charge) {
  Usage& usage = usages_[channel];
  usage.unused_since = TimePoint::max();
  ++usage.request_count;
  usage.request_bytes += bytes;
  charge.quota_ = this;
  charge.bytes_ = static_cast<std::uint32_t>(bytes);
  charge.channel_ = channel;
}

void TenantQuota::handle_tick(Channel channel, TimePoint now) {
  const MutexLock lock(mutex_);
  Usage& usage = usages_[channel];
  const auto first = usage.find_first_waiter();
  if (first == usage.waiters.end() || !first->is_woken || find_reached_limit(usage) != Limit::none) {
    usage.unused_since = TimePoint::max();
    return;
  }
  usage.unused_since = std::min(usage.unused_since, now);
  if (now - usage.unused_since < kReservationTimeout * (Duration::rep{1} << first->missed_turn_count)) return;
  usage.unused_since = now;
  // All others are woken, so that the sessions of a blocked loop together cost one more timeout.
  for (Waiter& waiter : usage.waiters) {
    if (!std::exchange(waiter.is_woken, true)) {
      waiter.handler->schedule_wakeup();
    } else if (!std::exchange(waiter.is_passed_over, true) &&
               waiter.missed_turn_count < kMaxMissedTurnCount) {
      ++waiter.missed_turn_count;
    }
  }
}

void TenantQuota::cancel_wait(Channel channel, WakeupHandler& waiter) {
  const MutexLock lock(mutex_);
  std::erase_if(usages_[channel].waiters, [&](const Waiter& entry) { return entry.handler == &waiter; });
  wake_waiter(usages_[channel]);
}

std::string TenantQuota::describe_limit(Limit limit) const {
  const TenantLimits limits = get_limits();
  return limit == Limit::max_requests ? fmt::format("max_requests ({})", limits.max_requests)
                                      : fmt::format("max_request_bytes ({})", limits.max_request_bytes);
}

void TenantQuota::wake_waiter(Usage& usage) {
  if (find_reached_limit(usage) != Limit::none) return;
  const auto waiter = std::ranges::find(usage.waiters, false, &Waiter::is_woken);
  if (waiter == usage.waiters.end()) return;
  if (waiter != usage.find_first_waiter() && !has_spare_room(usage, waiter->bytes)) return;
  waiter->is_woken = true;
  waiter->handler->schedule_wakeup();
}

void TenantQuota::release_request(Channel channel, std::size_t bytes) {
  const MutexLock lock(mutex_);
  Usage& usage = usages_[channel];
  --usage.request_count;
  usage.request_bytes -= bytes;
  wake_waiter(usage);
}

}  // namespace seqlink::flow
