#include "cluster/probe_reporter.h"

#include <algorithm>

#include "map/daemon_requests.h"
#include "map/path_report.h"
#include "map/probes.pb.h"
#include "map/timing.h"

namespace seqlink::cluster {
namespace {

// The interval between reports doubles while changes follow each other, as in an overloaded cluster.
constexpr Duration kMinChangeInterval = std::chrono::milliseconds(5);
constexpr Duration kMaxChangeInterval = std::chrono::milliseconds(320);
// A monitor that is sending an epoch to its subscribers answers later.
constexpr Duration kMonitorTimeoutPerDaemon = std::chrono::microseconds(50);
// A dial has several round trips, and can wait for its turn in both processes.
constexpr Duration kMinDialTimeout = std::chrono::milliseconds(500);
constexpr int kProbeTimeoutsPerDial = 2;
// The leader asks again each second, for as long as the daemon is silent.
constexpr Duration kNeighborResultLifetime = 2 * map::kStatusInterval;
// The next report can replace this one before a follower has passed it on, so it repeats the answer.
constexpr Duration kNeighborAnswerLifetime = std::chrono::milliseconds(100);

}  // namespace

void ProbeReporter::handle_message(const std::string& encoded, TimePoint now) {
  map::proto::ProbeMessage message;
  if (!message.ParseFromString(encoded) || !message.has_query()) return;
  query_term_ = message.query().time().term();
  query_time_ns_ = message.query().time().time_ns();
  is_query_unanswered_ = true;
  check_time_ = now;
  for (const std::string& name : message.query().peer_names()) host_.probe_peer(name);
  for (const std::string& name : message.query().neighbor_names()) {
    if (!is_awaiting_verdict(name)) continue;
    neighbor_probes_.push_back({.peer_name = name,
                                .address = find_peer(name)->address,
                                .purpose = ProbePurpose::inquiry,
                                .timeout = std::chrono::milliseconds(message.query().neighbor_timeout_ms())});
  }
}

// A refusal has its own, faster rule.
void ProbeReporter::handle_neighbor_result(const std::string& name, ProbeResult result, TimePoint now) {
  if (result == ProbeResult::failed || result == ProbeResult::no_answer) {
    unanswered_neighbors_[name] = now + kNeighborResultLifetime;
  } else {
    unanswered_neighbors_.erase(name);
  }
  if (result == ProbeResult::reached) {
    answering_neighbors_[name] = now + kNeighborAnswerLifetime;
    is_query_unanswered_ = true;
    check_time_ = now;
  }
  schedule_check(now);
}

void ProbeReporter::check_dials(const std::vector<SessionStatus>& sessions, TimePoint now) {
  const Duration timeout = std::max(kMinDialTimeout, kProbeTimeoutsPerDial * host_.get_probe_timeout());
  std::set<std::string> peers;
  for (const SessionStatus& session : sessions) {
    const ConnectionChange& connection = session.connection;
    // `silence` omits this process's pauses. A refused dial is reported sooner.
    if (connection.state == ConnectionState::disconnected && connection.connection_count > 0 &&
        !connection.is_dial_refused && session.queued_messages > 0 &&
        std::min(session.silence, now - connection.changed_at) >= timeout &&
        find_peer(session.peer_name) != nullptr)
      peers.insert(session.peer_name);
  }
  if (std::exchange(undialable_peers_, peers) != peers) schedule_check(now);
}

void ProbeReporter::handle_peer_connection(std::string_view peer_name, TimePoint now) {
  if (undialable_peers_.empty() && refusing_peers_.empty()) return;
  const std::string name(peer_name);
  if (undialable_peers_.erase(name) + refusing_peers_.erase(name) > 0) schedule_check(now);
}

void ProbeReporter::handle_refused_dial(std::string_view peer_name, TimePoint now) {
  const auto refusal =
      refusing_peers_.try_emplace(std::string(peer_name), now + host_.get_probe_timeout()).first;
  schedule_check(std::max(now, refusal->second));
}

void ProbeReporter::retain_refusals(const std::function<bool(const std::string&)>& is_still_refusing) {
  std::erase_if(refusing_peers_, [&](const auto& refusal) { return !is_still_refusing(refusal.first); });
}

void ProbeReporter::schedule_check(TimePoint now) {
  check_time_ = std::min(check_time_, std::max(now, last_change_time_ + change_interval_));
}

void ProbeReporter::repeat_report(TimePoint now) {
  repeat_time_ = now;
  is_repeat_urgent_ = true;
}

void ProbeReporter::cancel_report() {
  check_time_ = repeat_time_ = TimePoint::max();
  is_query_unanswered_ = false;
}

const map::MapEntry* ProbeReporter::find_peer(const std::string& name) const {
  const map::MapEntry* entry = host_.get_map().find_entry(name);
  return entry != nullptr && entry->state == DaemonState::up ? entry : nullptr;
}

bool ProbeReporter::is_awaiting_verdict(const std::string& name) const {
  const map::MapEntry* entry = find_peer(name);
  return entry != nullptr && !entry->is_unresponsive;
}

// Only these can set or clear a flag.
bool ProbeReporter::has_urgent_change(const std::set<std::string>& peers) const {
  const auto has_failed = [&](const std::string& name) {
    return !reported_peers_.contains(name) && is_awaiting_verdict(name);
  };
  const auto has_answered = [&](const std::string& name) {
    return !peers.contains(name) && find_peer(name) != nullptr;
  };
  return std::ranges::any_of(peers, has_failed) || std::ranges::any_of(reported_peers_, has_answered);
}

// The sessions of a daemon that has been down reconnect one by one, which says nothing about its peers.
std::set<std::string> ProbeReporter::list_reportable_peers(const Witness& witness, TimePoint now) {
  std::set<std::string> peers = host_.list_unanswered_peers();
  peers.insert(undialable_peers_.begin(), undialable_peers_.end());
  for (const auto& [name, report_time] : refusing_peers_) {
    if (now >= report_time) peers.insert(name);
  }
  if (witness.entry != nullptr &&
      std::exchange(state_epoch_, witness.entry->state_epoch) != witness.entry->state_epoch)
    discarded_peers_ = peers;
  std::erase_if(discarded_peers_, [&](const std::string& name) { return !peers.contains(name); });
  std::erase_if(peers, [this](const std::string& name) {
    return find_peer(name) == nullptr || discarded_peers_.contains(name);
  });
  std::erase_if(unanswered_neighbors_,
                [&](const auto& item) { return now >= item.second || !is_awaiting_verdict(item.first); });
  reported_neighbors_.clear();
  for (const auto& [name, expiry] : unanswered_neighbors_) {
    if (peers.insert(name).second) reported_neighbors_.insert(name);
  }
  return peers;
}

void ProbeReporter::send_report(const Witness& witness, TimePoint now) {
  std::set<std::string> peers = list_reportable_peers(witness, now);
  const bool is_flagged = witness.entry != nullptr && map::has_probe_flag(*witness.entry);
  const bool should_repeat = is_flagged || witness.is_hung || !peers.empty();
  const bool has_change =
      std::exchange(has_reported_hang_, witness.is_hung) != witness.is_hung || has_urgent_change(peers);
  check_time_ = TimePoint::max();
  for (const auto& [name, report_time] : refusing_peers_) {
    if (report_time > now) schedule_check(report_time);
  }
  if (!should_repeat) repeat_time_ = TimePoint::max();
  if (should_repeat) repeat_time_ = std::min(repeat_time_, now + map::kStatusInterval);
  const bool is_urgent = has_change || is_query_unanswered_ || (should_repeat && is_repeat_urgent_);
  is_query_unanswered_ = is_repeat_urgent_ = false;
  if (!is_urgent && now < repeat_time_) return;
  if (should_repeat) repeat_time_ = now + map::kStatusInterval;
  if (has_change) {
    const bool is_series = now - std::exchange(last_change_time_, now) < map::kStatusInterval;
    change_interval_ = is_series ? std::min(2 * change_interval_, kMaxChangeInterval) : kMinChangeInterval;
  }
  reported_peers_ = std::move(peers);
  send_current_report(witness, is_urgent, now);
}

void ProbeReporter::send_current_report(const Witness& witness, bool is_urgent, TimePoint now) {
  const Duration timeout = host_.get_probe_timeout();
  map::proto::ProbeMessage message;
  map::proto::ProbeReport& report = *message.mutable_report();
  report.set_timeout_ms(static_cast<std::uint32_t>(timeout / std::chrono::milliseconds(1)));
  if (witness.entry != nullptr) {
    report.set_name(witness.entry->name);
    report.set_incarnation(witness.entry->incarnation.value);
    report.set_boot_nonce(witness.entry->boot_nonce);
    report.set_sequence(++sequence_);
    report.set_is_urgent(is_urgent);
    report.set_map_epoch(host_.get_map().get_epoch().value);
    const std::size_t unanswered_count = reported_peers_.size() - reported_neighbors_.size();
    report.set_is_isolated(unanswered_count > 1 && 3 * unanswered_count > 2 * witness.peer_count);
    report.set_is_connecting(witness.is_connecting);
    report.set_is_hung(witness.is_hung);
    report.mutable_latest_query()->set_term(query_term_);
    report.mutable_latest_query()->set_time_ns(query_time_ns_);
  }
  std::erase_if(answering_neighbors_, [&](const auto& item) { return now >= item.second; });
  for (const auto& [name, expiry] : answering_neighbors_)
    report.add_answering_neighbors(map::get_peer_key(name));
  for (const std::string& name : reported_peers_) {
    (reported_neighbors_.contains(name) ? report.mutable_unanswered_neighbors()
                                        : report.mutable_unanswered_peers())
        ->Add(map::get_peer_key(name));
    // The monitor may have failed together with that peer, and would then never send the verdict.
    const bool is_evidence = !report.is_isolated() || map::get_label(*find_peer(name), "zone") !=
                                                          map::get_label(*witness.entry, "zone");
    if (is_evidence && is_awaiting_verdict(name)) report.set_needs_ack(true);
  }
  subscriber_.send_probe_message(message.SerializeAsString());
  if (report.needs_ack()) {
    const auto daemon_count = std::ssize(host_.get_map().get_table().get_rows());
    subscriber_.await_answer(timeout + kMonitorTimeoutPerDaemon * daemon_count, now);
  }
}

}  // namespace seqlink::cluster
