#include "flow/deferral_gate.h"

#include <algorithm>
#include <utility>

namespace seqlink::flow {

DeferralGate::DeferralGate(std::size_t limit_bytes, std::size_t min_closing_bytes,
                           const wire::MessageLimits& limits, const Watermarks& watermarks)
    : limit_bytes_(limit_bytes), min_closing_bytes_(min_closing_bytes), watermarks_(watermarks) {
  for (Channel channel = 0; channel < kChannelCount; ++channel)
    max_message_cost_ = std::max(max_message_cost_, get_max_message_cost(limits, channel));
}

void DeferralGate::replace_backlog(Channel channel, const Backlog& previous, const Backlog& next) {
  const auto get_bytes = [](const Backlog& backlog, Backlog::State state) {
    return backlog.state == state ? backlog.bytes : 0;
  };
  const auto count_oversized = [](const Backlog& backlog) -> std::size_t {
    return backlog.is_oversized && backlog.state == Backlog::State::draining ? 1 : 0;
  };
  const std::size_t draining_change =
      get_bytes(next, Backlog::State::draining) - get_bytes(previous, Backlog::State::draining);
  const MutexLock lock(mutex_);
  total_bytes_ += next.bytes - previous.bytes;
  draining_bytes_ += draining_change;
  stuck_bytes_ += get_bytes(next, Backlog::State::stuck) - get_bytes(previous, Backlog::State::stuck);
  channels_[channel].bytes += next.bytes - previous.bytes;
  channels_[channel].draining_bytes += draining_change;
  channels_[channel].oversized_count += count_oversized(next) - count_oversized(previous);
}

Channel DeferralGate::count_closed_channels(std::size_t used_bytes) const {
  ChannelBacklogs above;
  for (Channel closed_count = kChannelCount - 1; closed_count > 0; --closed_count) {
    if (channels_[closed_count].oversized_count > 0) return closed_count;
    above.bytes += channels_[closed_count].bytes;
    above.draining_bytes += channels_[closed_count].draining_bytes;
    if (above.bytes == 0 || used_bytes < min_closing_bytes_) continue;
    const Channel channel = closed_count - 1;
    // The hysteresis lets several waiters pass for each wakeup of all of them.
    const std::size_t hysteresis_bytes = channel < own_closed_count_ ? watermarks_[0] / 64 : 0;
    // Beside stuck peers that hold a watermark, one deferred message must not stop all small ones.
    const bool uses_watermark = above.draining_bytes > 0 && draining_bytes_ > max_message_cost_;
    if (used_bytes + hysteresis_bytes > (uses_watermark ? watermarks_[channel] : limit_bytes_))
      return closed_count;
  }
  return 0;
}

void DeferralGate::update_gate(const UsageCounter& usage, std::size_t stuck_bytes) {
  std::vector<Closure> ended_closures;
  {
    const MutexLock lock(mutex_);
    // Below this, the shares and the hysteresis still fit, so the gate opens when the other peers drain.
    is_saturated_ = stuck_bytes_ > 0 && stuck_bytes_ + stuck_bytes > limit_bytes_ - limit_bytes_ / 16;
    const Channel closed_count = is_saturated_ ? 0 : count_closed_channels(usage.get_bytes());
    if (std::exchange(own_closed_count_, closed_count) == closed_count) return;
    publish_closed_channels();
    const auto ended = std::ranges::partition(
        closures_, [&](const Closure& closure) { return closure.channel < closed_count; });
    std::ranges::move(ended, std::back_inserter(ended_closures));
    closures_.erase(ended.begin(), ended.end());
  }
  for (const auto& [gate, channel] : ended_closures) gate->add_closures(channel, -1);
}

void DeferralGate::publish_closed_channels() {
  Channel closed_count = kChannelCount;
  while (closed_count > own_closed_count_ && channels_[closed_count - 1].closure_count == 0) --closed_count;
  if (closed_channel_count_.exchange(closed_count) <= closed_count) return;
  for (const auto& [ticket, handler] : std::exchange(waiters_, {})) handler->schedule_wakeup();
}

void DeferralGate::add_closures(Channel channel, int count_change) {
  const MutexLock lock(mutex_);
  channels_[channel].closure_count += count_change;
  publish_closed_channels();
}

void DeferralGate::extend_closure(DeferralGate& source, Channel channel) {
  if (&source == this || !is_closed(channel)) return;
  // The closure begins first, because another thread may end it as soon as it is listed.
  source.add_closures(channel, 1);
  {
    const MutexLock lock(mutex_);
    Closure closure{source.shared_from_this(), channel};
    if (channel < own_closed_count_ && std::ranges::count(closures_, closure) == 0)
      return closures_.push_back(std::move(closure));
  }
  source.add_closures(channel, -1);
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
  return !closures_.empty() || waiters_.size() > 1 ||
         (!waiters_.empty() && waiters_.begin()->second != &handler);
}

void DeferralGate::cancel_wait(std::uint64_t& ticket) {
  if (ticket == 0) return;
  const MutexLock lock(mutex_);
  waiters_.erase(std::exchange(ticket, 0));
}

}  // namespace seqlink::flow
