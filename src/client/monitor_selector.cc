#include "client/monitor_selector.h"

#include <algorithm>
#include <utility>

#include "common/assert.h"

namespace seqlink::client {

MonitorSelector::MonitorSelector(const std::vector<std::string>& names, std::size_t first_index,
                                 Timeouts timeouts)
    : timeouts_(timeouts) {
  SEQLINK_ASSERT(!names.empty());
  for (const std::string& name : names) monitors_.push_back({.name = name});
  target_index_ = first_index % names.size();
}

void MonitorSelector::set_monitors(const std::vector<std::string>& names) {
  SEQLINK_ASSERT(!names.empty());
  const std::string target = get_target();
  std::erase_if(monitors_,
                [&](const Monitor& monitor) { return std::ranges::count(names, monitor.name) == 0; });
  for (const std::string& name : names) {
    if (!find_monitor(name)) monitors_.push_back({.name = name});
  }
  leader_index_.reset();
  target_index_ = find_monitor(target).value_or(target_index_ % monitors_.size());
  if (get_target() != target) change_time_ = TimePoint{};
}

void MonitorSelector::set_retry_delay(Duration delay, TimePoint now) {
  timeouts_.retry_delay = delay;
  if (change_time_) change_time_ = std::min(*change_time_, now + delay);
  next_immediate_redirect_time_ = std::min(next_immediate_redirect_time_, now + delay);
}

void MonitorSelector::select_target(std::string_view name) {
  target_index_ = find_monitor(name).value_or(target_index_);
  silence_deadline_.reset();
  change_time_.reset();
  leader_index_.reset();
}

void MonitorSelector::handle_request_sent(TimePoint now) {
  if (!silence_deadline_) silence_deadline_ = now + timeouts_.silence;
}

void MonitorSelector::handle_reply(std::string_view name, bool is_still_waiting, TimePoint now) {
  const auto index = find_monitor(name);
  if (!index) return;
  monitors_[*index].is_suspected = false;
  if (index != target_index_) return;
  silence_deadline_ = is_still_waiting ? std::optional(now + timeouts_.silence) : std::nullopt;
}

void MonitorSelector::handle_redirect(std::string_view name, std::string_view leader_name, TimePoint now) {
  handle_reply(name, false, now);
  if (name != get_target() || change_time_) return;
  change_time_ = now + timeouts_.retry_delay;
  leader_index_ = find_monitor(leader_name);
  // Followers name a dead leader until their election timeout, and two of them can name each other, so
  // such redirects are rate-limited.
  if (!leader_index_ || monitors_[*leader_index_].is_suspected || now < next_immediate_redirect_time_) return;
  change_time_ = now;
  next_immediate_redirect_time_ = now + timeouts_.retry_delay;
}

void MonitorSelector::handle_connection_change(std::string_view name, bool is_connected, TimePoint now) {
  const auto index = find_monitor(name);
  if (!index) return;
  Monitor& monitor = monitors_[*index];
  const bool was_connected = std::exchange(monitor.is_connected, is_connected);
  monitor.is_suspected = !is_connected;
  if (index == target_index_ && !is_connected && !change_time_) {
    change_time_ = was_connected ? now : now + timeouts_.retry_delay;
  } else if (is_connected && !monitors_[target_index_].is_connected && silence_deadline_) {
    change_time_ = now;
  }
}

bool MonitorSelector::poll_target_change(TimePoint now) {
  const auto deadline = get_next_deadline();
  if (!deadline || now < *deadline) return false;
  if (!change_time_) monitors_[target_index_].is_suspected = true;
  // While another monitor is known to be reachable, asking it again is faster than waiting for a suspect.
  const std::size_t next_index = choose_next_monitor();
  const bool skips_leader = leader_index_ && monitors_[*leader_index_].is_suspected &&
                            monitors_[next_index].is_connected && next_index != target_index_;
  select_target(monitors_[skips_leader ? next_index : leader_index_.value_or(next_index)].name);
  return true;
}

std::optional<TimePoint> MonitorSelector::get_next_deadline() const {
  return change_time_ ? change_time_ : silence_deadline_;
}

std::optional<std::size_t> MonitorSelector::find_monitor(std::string_view name) const {
  const auto monitor = std::ranges::find(monitors_, name, &Monitor::name);
  if (monitor == monitors_.end()) return std::nullopt;
  return monitor - monitors_.begin();
}

std::size_t MonitorSelector::choose_next_monitor() const {
  // Unless a majority is usable, the quorum may be among the others, so every monitor is tried in turn.
  const auto is_usable = [](const Monitor& monitor) { return monitor.is_connected && !monitor.is_suspected; };
  const bool prefers_usable = std::ranges::count_if(monitors_, is_usable) * 2 > std::ssize(monitors_);
  for (std::size_t offset = 1; prefers_usable && offset < monitors_.size(); ++offset) {
    const std::size_t index = (target_index_ + offset) % monitors_.size();
    if (is_usable(monitors_[index])) return index;
  }
  return (target_index_ + 1) % monitors_.size();
}

}  // namespace seqlink::client
