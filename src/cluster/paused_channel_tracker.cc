#include "cluster/paused_channel_tracker.h"

#include <algorithm>

#include "map/timing.h"

namespace seqlink::cluster {
namespace {

// A longer interval between two updates includes a pause of this process.
constexpr Duration kMaxUpdateInterval = 2 * map::kStatusInterval;
constexpr Duration kMaxIdleTime = std::chrono::seconds(10);
// Below the default stall threshold, so that two short pauses far apart are no stall.
constexpr Duration kMaxCountedIdleTime = std::chrono::seconds(5);
// A shorter block shows no hung worker: a rate limiter's pause can coincide with each close.
constexpr Duration kMinBlockedAge = std::chrono::milliseconds(100);
// An application that pauses a session and closes it sooner is refusing that peer.
constexpr Duration kMinAgeAtLocalClose = std::chrono::milliseconds(500);

bool has_channel(std::uint8_t channel_mask, Channel channel) { return (channel_mask & (1U << channel)) != 0; }

}  // namespace

bool PausedChannelTracker::Wait::is_resumed(Channel channel) const {
  return !has_channel(first_session.get_status().blocked_channels, channel) ||
         !has_channel(last_session.get_status().blocked_channels, channel);
}

void PausedChannelTracker::add_session(const Session& session, ResetReason reason) {
  SessionStatus status = session.get_status();
  if (reason == ResetReason::local_close && status.blocked_age < kMinAgeAtLocalClose)
    status.blocked_channels = 0;
  const std::lock_guard lock(mutex_);
  if (status.blocked_channels != 0 || !waits_.empty()) record_status(status, &session);
}

void PausedChannelTracker::record_status(const SessionStatus& status, const Session* ended_session) {
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    const bool has_progress = has_channel(status.progressed_channels, channel);
    const bool is_blocked =
        has_channel(status.blocked_channels, channel) && status.blocked_age >= kMinBlockedAge;
    if (!has_progress && !is_blocked) continue;
    const auto update_wait = [&](std::string_view name) {
      const std::pair key(std::string(name), channel);
      if (const auto entry = waits_.find(key); entry != waits_.end()) {
        Wait& wait = entry->second;
        if (!has_progress && !wait.is_resumed(channel)) {
          wait.duration += std::min(std::exchange(wait.idle_time, {}), kMaxCountedIdleTime);
          wait.is_continued = true;
          if (ended_session != nullptr) wait.last_session = *ended_session;
          return;
        }
        waits_.erase(entry);
      }
      if (is_blocked && ended_session != nullptr)
        waits_.emplace(key, Wait{*ended_session, *ended_session, status.blocked_age});
    };
    update_wait(status.peer_name);
    if (const std::string_view name = get_certificate_name(status.peer_name); name != status.peer_name)
      update_wait(name);
  }
}

void PausedChannelTracker::update_waits(const Messenger& messenger, TimePoint now) {
  const Duration elapsed = std::min(now - std::exchange(update_time_, now), kMaxUpdateInterval);
  delivery_stall_ = {};
  const std::lock_guard lock(mutex_);
  for (auto& [key, wait] : waits_) wait.idle_time += elapsed;
  std::erase_if(waits_, [](const auto& entry) {
    return entry.second.idle_time > kMaxIdleTime || entry.second.is_resumed(entry.first.second);
  });
  if (waits_.empty()) return;
  // With mutex_ held, so that no status is older than the wait that it ends.
  for (const SessionStatus& status : messenger.list_sessions(/*include_round_trip_time=*/false))
    record_status(status, nullptr);
  for (const auto& [key, wait] : waits_) {
    if (wait.is_continued) delivery_stall_ = std::max(delivery_stall_, wait.duration);
  }
}

}  // namespace seqlink::cluster
