#include "light_peer.h"

#include <fmt/core.h>

#include <algorithm>
#include <random>

#include "map/name_hash.h"
#include "map/timing.h"
#include "support/cluster/unwrap_result.h"

namespace seqlink::benchmark {
namespace {

constexpr std::size_t kDaemonsPerHost = 12;
constexpr std::size_t kHostsPerRack = 20;
constexpr std::size_t kPeersPerDaemon = 200;

std::string encode_synthetic_reports(const PeerConfig& config, std::mt19937_64& random) {
  constexpr std::size_t kNeighborDistance = 97;
  map::proto::MapMessage body;
  std::string& filter = *body.mutable_status()->mutable_peer_filter();
  filter.assign(kPeersPerDaemon * map::kFilterBytesPerName, '\0');
  for (std::size_t count = 0; count < kPeersPerDaemon; ++count)
    map::add_to_filter(filter, map::hash_name(get_daemon_name(random() % config.daemon_count)));
  for (std::size_t count = 1; count <= map::kNeighborHostCount; ++count) {
    map::proto::NeighborReport& report = *body.mutable_status()->add_neighbor_reports();
    report.set_name(get_daemon_name((config.index + count * kNeighborDistance) % config.daemon_count));
    report.set_result(map::proto::NeighborReport::REACHED);
    report.set_has_trusted_keys(true);
  }
  return body.SerializeAsString();
}

}  // namespace

std::string PeerConfig::get_name() const {
  return fmt::format("{}.{}", is_daemon ? "daemon" : "client", index);
}

LightPeer::LightPeer(const PeerConfig& config, const Credentials& credentials,
                     const std::map<std::string, Address>& monitors, const transport::Poller& poller,
                     void* poller_context, PeerCounters& counters)
    : monitors_(monitors),
      counters_(counters),
      context_{{config.get_name(), true, defaults_.handshake_timeout, defaults_.connection_timeout,
                defaults_.session_timeout, &send_budget_, &inbox_budget_},
               {{1}, map::hash_name(config.get_name())},
               test::unwrap_result(transport::Authenticator::create(config.get_name(), credentials,
                                                                    defaults_.security, /*is_client=*/true)),
               &poller,
               poller_context} {
  std::mt19937_64 random(context_.identity.nonce);
  std::vector<std::string> monitor_names;
  monitor_names.reserve(monitors.size());
  for (const auto& [name, address] : monitors) monitor_names.push_back(name);
  std::ranges::shuffle(monitor_names, random);
  if (!config.is_daemon) {
    subscriber_.emplace(config.get_name(), "", monitor_names, 0, static_cast<AgentHost&>(*this));
    return;
  }
  const std::size_t host = config.index / kDaemonsPerHost;
  agent_.emplace(
      cluster::AgentConfig{.name = config.get_name(),
                           .host = fmt::format("host.{}", host),
                           .address = {fmt::format("127.1.{}.{}", host / 250, host % 250 + 1),
                                       static_cast<std::uint16_t>(7000 + config.index % kDaemonsPerHost)},
                           .incarnation = context_.identity.incarnation,
                           .boot_nonce = random(),
                           .monitor_names = monitor_names,
                           .stall_threshold = Duration::max(),
                           .labels = {{"rack", fmt::format("r{}", host / kHostsPerRack)}}},
      static_cast<AgentHost&>(*this), Clock::now());
  synthetic_reports_ = encode_synthetic_reports(config, random);
}

TimePoint LightPeer::handle_wakeup(bool has_socket_event) {
  const TimePoint now = Clock::now();
  const bool is_tick_due = now >= next_tick_time_;
  if (is_tick_due) next_tick_time_ = now + session::get_tick_interval(context_.settings);
  for (auto& [name, link] : links_) {
    if (has_socket_event || now >= link.get_dial_deadline()) link.poll_socket(now);
    if (is_tick_due) link.get_peer().handle_tick(now, {});
    dispatch_events(link, now);
  }
  TimePoint deadline = std::min(next_tick_time_, run_timers(now));
  for (auto& [name, link] : links_) {
    link.transmit_frames(now);
    deadline = std::min(deadline, link.get_dial_deadline());
  }
  return deadline;
}

TimePoint LightPeer::run_timers(TimePoint now) {
  if (agent_) {
    if (now >= agent_->get_next_deadline()) agent_->handle_timeout(now);
    return agent_->get_next_deadline();
  }
  if (subscriber_->poll_monitor_change(now) || now >= next_renewal_time_) {
    map::proto::MapMessage body;
    body.mutable_subscription()->set_map_epoch(map_.get_epoch().value);
    subscriber_->send_message(std::move(body), now);
    next_renewal_time_ = now + map::kStatusInterval;
  }
  return std::min(next_renewal_time_, subscriber_->get_next_deadline());
}

void LightPeer::dispatch_events(MonitorLink& link, TimePoint now) {
  using Kind = session::Event::Kind;
  session::Peer& peer = link.get_peer();
  while (peer.has_event()) {
    const session::Event event = peer.take_event();
    if (event.kind == Kind::message) {
      if (map::is_map_message(event.message)) handle_message(peer.get_name(), event.message, now);
      peer.release_message(*event.session, event.message.channel, event.sequence);
    } else if (event.kind != Kind::writable) {
      const bool is_connected = event.connection.state != ConnectionState::disconnected;
      counters_.connection_count += event.connection.state == ConnectionState::connected ? 1 : 0;
      if (agent_) agent_->handle_connection_change(peer.get_name(), is_connected, now);
      if (subscriber_) subscriber_->handle_connection_change(peer.get_name(), is_connected, now);
      if (event.kind != Kind::reset && event.connection.is_dial_refused && (agent_ || subscriber_))
        (agent_ ? agent_->get_subscriber() : *subscriber_).handle_refused_dial(peer.get_name());
    }
  }
}

void LightPeer::handle_message(const std::string& monitor_name, const Message& message, TimePoint now) {
  counters_.received_bytes += message.payload.size() + message.metadata.size();
  counters_.answer_time = now;
  if (agent_) agent_->handle_message(monitor_name, message, now);
  if (subscriber_ && subscriber_->handle_message(monitor_name, message, now).changes)
    counters_.is_ready = true;
  counters_.map_epoch = map_.get_epoch().value;
}

// Protobuf merges concatenated messages.
Message LightPeer::add_synthetic_reports(const Message& message) const {
  if (!agent_ || agent_->get_state() != MemberState::up) return message;
  return map::make_map_message(
      Payload::adopt_string(std::string(message.payload.get_text()) + synthetic_reports_));
}

void LightPeer::send_to_monitor(const std::string& monitor_name, const Message& message) {
  session::Peer& peer = links_.try_emplace(monitor_name, context_, monitor_name, monitors_.at(monitor_name))
                            .first->second.get_peer();
  const auto session = peer.open_session(Clock::now());
  const SessionStatus status = peer.get_status(*session, Clock::now());
  if (status.connection.state != ConnectionState::disconnected || status.queued_messages == 0)
    std::ignore = peer.send_message(*session, add_synthetic_reports(message));
}

void LightPeer::close_monitor_session(const std::string& monitor_name) {
  session::Peer& peer = links_.at(monitor_name).get_peer();
  if (session::SessionState* session = peer.get_current_session())
    peer.close_session(*session, ResetReason::local_close, Clock::now());
}

// Otherwise three CPUs would do the work of a thousand hosts.
Result<cluster::MapChanges> LightPeer::apply_map_update(const map::proto::MapUpdate& update) {
  map::proto::MapUpdate own_update;
  own_update.set_base_epoch(update.base_epoch());
  own_update.set_epoch(update.epoch());
  for (const std::string& record : update.records()) {
    if (record.find(context_.settings.local_name) != std::string::npos) own_update.add_records(record);
  }
  return map_.apply_update(own_update);
}

void LightPeer::report_state(MemberState state) { counters_.is_ready = state == MemberState::up; }

void LightPeer::report_mark_down(StateCause cause) {
  if (cause != StateCause::administrator) ++counters_.false_mark_down_count;
}

}  // namespace seqlink::benchmark
