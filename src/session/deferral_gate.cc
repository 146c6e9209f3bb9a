#include "session/deferral_gate.h"

#include <algorithm>
#include <utility>

namespace seqlink::session {

DeferralGate::DeferralGate(std::size_t limit_bytes, std::size_t min_closing_bytes,
                           const wire::MessageLimits& limits, const Watermarks& watermarks)
    : limit_bytes_(limit_bytes), min_closing_bytes_(min_closing_bytes), watermarks_(watermarks) {
  for (Channel channel = 0; channel < kChannelCount; ++channel)
    max_message_cost_ = std::max(max_message_cost_, get_max_message_cost(limits, channel));
}

void DeferralGate::add_deferred_bytes(Channel channel, std::size_t bytes) {
  const MutexLock lock(mutex_);
  channel_bytes_[channel] += bytes;
  total_bytes_ += bytes;
}

void DeferralGate::remove_deferred_bytes(Channel channel, std::size_t bytes) {
  const MutexLock lock(mutex_);
  channel_bytes_[channel] -= bytes;
  total_bytes_ -= bytes;
}

void DeferralGate::update_gate(const std::atomic<std::size_t>& used_bytes) {
  const MutexLock lock(mutex_);
  Channel closed_count = kChannelCount - 1;
  while (closed_count > 0 && channel_bytes_[closed_count] == 0) --closed_count;
  for (; closed_count > 0; --closed_count) {
    const Channel channel = closed_count - 1;
    // The hysteresis lets several waiters pass for each wakeup of all of them.
    const std::size_t hysteresis_bytes = is_closed(channel) ? watermarks_[0] / 64 : 0;
    // Beside stuck peers that hold a watermark, one deferred message must not stop all small ones.
    const std::size_t max_bytes = total_bytes_ > max_message_cost_ ? watermarks_[channel] : limit_bytes_;
    if (used_bytes + hysteresis_bytes > max_bytes && used_bytes >= min_closing_bytes_) break;
  }
  if (closed_channel_count_.exchange(closed_count) <= closed_count) return;
  for (const auto& [ticket, handler] : std::exchange(waiters_, {})) handler->schedule_wakeup();
}

bool DeferralGate::wait_if_closed(Channel channel, std::uint64_t& ticket, WakeupHandler& handler) {
  if (!is_closed(channel)) return false;
  const MutexLock lock(mutex_);
  if (!is_closed(channel)) return false;
  if (ticket == 0) ticket = ++last_ticket_;
  waiters_.try_emplace(ticket, &handler);
  return true;
}

bool DeferralGate::has_other_waiter(const WakeupHandler& handler) const {
  const MutexLock lock(mutex_);
  return waiters_.size() > 1 || (!waiters_.empty() && waiters_.begin()->second != &handler);
}

void DeferralGate::cancel_wait(std::uint64_t& ticket) {
  if (ticket == 0) return;
  const MutexLock lock(mutex_);
  waiters_.erase(std::exchange(ticket, 0));
}

}  // namespace seqlink::session
