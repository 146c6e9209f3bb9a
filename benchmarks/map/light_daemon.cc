#include "light_daemon.h"

#include <fmt/core.h>

#include <algorithm>
#include <random>

#include "support/cluster/unwrap_result.h"

namespace seqlink::benchmark {

LightDaemon::LightDaemon(const std::string& name, std::string host, const Credentials& credentials,
                         const std::map<std::string, Address>& monitors, const transport::Poller& poller,
                         DaemonCounters& counters)
    : monitors_(monitors),
      counters_(counters),
      context_{{name, true, defaults_.handshake_timeout, defaults_.connection_timeout,
                defaults_.session_timeout, &send_budget_, &inbox_budget_},
               {{1}, std::hash<std::string>()(name)},
               test::unwrap_result(transport::Authenticator::create(name, credentials, defaults_.security)),
               &poller,
               this} {
  std::mt19937_64 random(context_.identity.nonce);
  cluster::AgentConfig config{.name = name,
                              .host = std::move(host),
                              .address = {"127.0.0.1", port_},
                              .incarnation = context_.identity.incarnation,
                              .boot_nonce = random(),
                              .stall_threshold = Duration::max()};
  for (const auto& [monitor_name, address] : monitors) config.monitor_names.push_back(monitor_name);
  std::ranges::shuffle(config.monitor_names, random);
  agent_.emplace(std::move(config), static_cast<AgentHost&>(*this), Clock::now());
}

void LightDaemon::handle_wakeup(TimePoint now) {
  const bool is_tick_due = now >= next_tick_time_;
  if (is_tick_due) next_tick_time_ = now + session::get_tick_interval(context_.settings);
  for (auto& [name, link] : links_) {
    link.poll_socket(now);
    if (is_tick_due) link.get_peer().handle_tick(now, {});
    dispatch_events(link, now);
  }
  if (now >= agent_->get_next_deadline()) agent_->handle_timeout(now);
  next_deadline_ = std::min(next_tick_time_, agent_->get_next_deadline());
  for (auto& [name, link] : links_) {
    link.transmit_frames(now);
    next_deadline_ = std::min(next_deadline_, link.get_dial_deadline());
  }
}

void LightDaemon::dispatch_events(MonitorLink& link, TimePoint now) {
  using Kind = session::Event::Kind;
  session::Peer& peer = link.get_peer();
  while (peer.has_event()) {
    const session::Event event = peer.take_event();
    if (event.kind == Kind::message) {
      counters_.received_bytes += event.message.payload.size();
      if (map::is_map_message(event.message)) agent_->handle_message(peer.get_name(), event.message, now);
      peer.release_message(*event.session, event.message.channel, event.sequence);
    } else if (event.kind != Kind::writable) {
      agent_->handle_connection_change(peer.get_name(),
                                       event.connection.state != ConnectionState::disconnected, now);
    }
  }
}

void LightDaemon::send_to_monitor(const std::string& monitor_name, const Message& message) {
  const TimePoint now = Clock::now();
  longest_status_gap_ = std::max(longest_status_gap_, now - last_status_time_.value_or(now));
  last_status_time_ = now;
  session::Peer& peer = links_.try_emplace(monitor_name, context_, monitor_name, monitors_.at(monitor_name))
                            .first->second.get_peer();
  const auto session = peer.open_session(Clock::now());
  const SessionStatus status = peer.get_status(*session, Clock::now());
  if (status.connection.state != ConnectionState::disconnected || status.queued_messages == 0)
    std::ignore = peer.send_message(*session, message);
}

void LightDaemon::close_monitor_session(const std::string& monitor_name) {
  session::Peer& peer = links_.at(monitor_name).get_peer();
  if (session::SessionState* session = peer.get_current_session())
    peer.close_session(*session, ResetReason::local_close, Clock::now());
}

// Decodes only the records that contain its name. A thread that decoded whole maps for hundreds of daemons
// would leave each one silent for seconds.
Result<cluster::MapChanges> LightDaemon::apply_map_update(const map::proto::MapUpdate& update) {
  map::proto::MapUpdate own_update;
  own_update.set_base_epoch(update.base_epoch());
  own_update.set_epoch(update.epoch());
  for (const std::string& record : update.records()) {
    if (record.find(context_.settings.local_name) != std::string::npos) own_update.add_records(record);
  }
  return map_.apply_update(own_update);
}

void LightDaemon::report_state(MemberState state) {
  if (std::exchange(is_up_, state == MemberState::up)) --counters_.up_count;
  if (is_up_) ++counters_.up_count;
}

void LightDaemon::report_mark_down(StateCause cause) {
  ++(cause == StateCause::administrator ? counters_.mark_down_count : counters_.false_mark_down_count);
  if (cause == StateCause::administrator) return;
  const Duration gap = std::max(longest_status_gap_, Clock::now() - *last_status_time_);
  fmt::print(stderr, "{} was marked down, cause {}; its longest gap between two statuses was {} ms\n",
             context_.settings.local_name, to_string(cause), gap / std::chrono::milliseconds(1));
}

}  // namespace seqlink::benchmark
