#include "map/unresponsive_detector.h"

#include <fmt/format.h>

#include <algorithm>

#include "map/daemon_requests.h"
#include "map/timing.h"
#include "session/probe_timeout.h"

namespace seqlink::map {
namespace {

using std::chrono::milliseconds;
using Action = FlagVerdict::Action;

// Reports that arrive together share their queries, and many suspects do not fill the leader's thread.
constexpr Duration kMinEvaluationInterval = milliseconds(2);
constexpr Duration kEvaluationIntervalPerDaemon = std::chrono::microseconds(10);
// A longer gap between two evaluations is a pause of this monitor, after which answers may be unread.
constexpr Duration kMaxClockStep = milliseconds(20);

// A suspect has at least this long to answer, and this multiple of the time that a witness has needed.
constexpr Duration kMinAnswerTimeout = milliseconds(20);
constexpr int kAnswerDelayMultiple = 3;
// The delays that have raised a probe's timeout can also affect that answer.
constexpr int kProbeTimeoutDivisor = 5;
// A suspect has seen more of its own host's delays than any witness. So it gets its own probe timeout, up to
// this multiple of the cluster's median.
constexpr int kMaxOwnTimeoutMultiple = 2;
// Until the result of an indirect probe, whose prober polls every 20 ms for the connect and for the answer.
constexpr Duration kMinIndirectProbeTimeout = milliseconds(100);
// A query can be lost, and a daemon that has answered can fail later.
constexpr Duration kMinRepeatInterval = milliseconds(125);
constexpr Duration kMaxRepeatInterval = kStatusInterval;
// Each is on another host. Some may have failed together with the suspect, or have lost their monitor.
constexpr std::size_t kMaxAskedWitnessCount = 6;

// A daemon that is flagged again within kFlapInterval stays so for longer each time.
constexpr Duration kFlapInterval = std::chrono::seconds(60);
constexpr Duration kMinFlapBackoff = std::chrono::seconds(1);
constexpr Duration kMaxFlapBackoff = std::chrono::seconds(8);

// Bounds the search for neighbors if most daemons are unavailable, or on one host.
constexpr std::size_t kMaxPredecessorCount = 64;

// A daemon that sends no requests keeps its initial timeout, which says nothing about the network.
bool is_measured(Duration probe_timeout) {
  return probe_timeout > Duration::zero() && probe_timeout != session::ProbeTimeout::kInitialTimeout;
}

}  // namespace

void UnresponsiveDetector::follow_map() {
  const MapEpoch previous_epoch = std::exchange(observed_epoch_, map_.get_epoch());
  if (previous_epoch == observed_epoch_) return;
  verdicts_.clear();
  for (const MapEntry* entry : map_.list_changed_entries(previous_epoch)) {
    const std::uint64_t key = get_peer_key(entry->name);
    if (!peer_keys_.find_index(key)) {
      peer_keys_.add_key(key, static_cast<DaemonIndex>(daemons_.size()));
      daemons_.push_back({.entry = entry});
    }
    const DaemonIndex index = *peer_keys_.find_index(key);
    follow_entry(index);
    follow_flag(index);
  }
  const auto has_daemons = [](const auto& host) { return !host.second.daemons.empty(); };
  up_host_count_ = static_cast<std::size_t>(std::ranges::count_if(hosts_, has_daemons));
  std::size_t up_count = 0;
  for (const auto& [name, host] : hosts_) up_count += host.daemons.size();
  max_flag_count_ = (up_count + 2) / 3;
  for (const auto& [name, zone] : zones_) {
    if (2 * zone.daemons.size() <= up_count) max_flag_count_ = std::max(max_flag_count_, zone.daemons.size());
  }
}

void UnresponsiveDetector::follow_entry(DaemonIndex index) {
  Daemon& daemon = daemons_[index];
  const MapEntry& entry = *daemon.entry;
  if (std::exchange(daemon.incarnation, entry.incarnation) != entry.incarnation) {
    set_unanswered_peers(index, {});
    daemon.report = {};
    hung_.erase(index);
    daemon.status.reset();
  }
  const auto set_domain = [&](Domain*& domain, Domains& domains, std::string_view name) {
    if (domain != nullptr) domain->daemons.erase(index);
    domain = entry.state == DaemonState::up && !name.empty()
                 ? &domains.try_emplace(std::string(name), std::string(name)).first->second
                 : nullptr;
    if (domain != nullptr) domain->daemons.insert(index);
  };
  set_domain(daemon.host, hosts_, entry.host);
  set_domain(daemon.rack, racks_, get_label(entry, "rack"));
  set_domain(daemon.zone, zones_, get_label(entry, "zone"));
}

void UnresponsiveDetector::follow_flag(DaemonIndex index) {
  Daemon& daemon = daemons_[index];
  if (!has_probe_flag(*daemon.entry)) {
    flagged_.erase(index);
  } else if (flagged_.insert(index).second) {
    const bool is_flapping = clock_ - std::exchange(daemon.flag_time, clock_) < kFlapInterval;
    daemon.min_flag_duration =
        is_flapping ? std::clamp(2 * daemon.min_flag_duration, kMinFlapBackoff, kMaxFlapBackoff) : Duration();
    daemon.flag_epoch = daemon.entry->changed_epoch;
    daemon.return_time = kNever;
  }
}

std::optional<DaemonIndex> UnresponsiveDetector::find_process(std::string_view name,
                                                              std::uint64_t incarnation,
                                                              std::uint64_t boot_nonce) {
  follow_map();
  const std::optional<DaemonIndex> index = peer_keys_.find_index(get_peer_key(name));
  if (!index) return std::nullopt;
  const MapEntry& entry = *daemons_[*index].entry;
  const bool is_match =
      entry.name == name && entry.incarnation.value == incarnation && entry.boot_nonce == boot_nonce;
  return is_match ? index : std::nullopt;
}

void UnresponsiveDetector::record_status(std::shared_ptr<const proto::DaemonStatus> status) {
  if (status->probe_timeout_ms() == 0) return;
  const auto index = find_process(status->name(), status->incarnation(), status->boot_nonce());
  if (!index) return;
  daemons_[*index].probe_timeout = milliseconds(status->probe_timeout_ms());
  daemons_[*index].status = std::move(status);
  daemons_[*index].status_time = clock_;
}

void UnresponsiveDetector::record_report(const proto::ProbeReport& message, TimePoint now) {
  const auto index = find_process(message.name(), message.incarnation(), message.boot_nonce());
  if (!index || message.sequence() <= daemons_[*index].report.sequence) return;
  Daemon& daemon = daemons_[*index];
  Report& report = daemon.report;
  daemon.probe_timeout = milliseconds(message.timeout_ms());
  report.sequence = message.sequence();
  report.map_epoch = {message.map_epoch()};
  report.is_isolated = message.is_isolated();
  report.is_connecting = message.is_connecting();
  if (clock_ - std::exchange(report.arrival_time, clock_) > kReportLifetime) daemon.return_time = kNever;
  if (daemon.return_time == kNever && report.map_epoch >= daemon.flag_epoch) daemon.return_time = clock_;
  const TimePoint query{Duration(message.latest_query().time_ns())};
  if (message.latest_query().term() == term_ && query > report.latest_query && query <= now) {
    report.latest_query = query;
    report.answer_delay = now - query;
  }
  if (message.is_hung()) {
    hung_.insert(*index);
    suspects_.insert(*index);
  } else {
    hung_.erase(*index);
  }
  record_indirect_answers(message, *index);
  record_link_results(message, *index);
  std::vector<DaemonIndex> peers;
  const auto add_peers = [&](const auto& keys) {
    for (const std::uint64_t key : keys) {
      // A report made before the peer's latest boot or mark-up is about an earlier failure.
      const std::optional<DaemonIndex> peer = peer_keys_.find_index(key);
      if (peer && daemons_[*peer].entry->state_epoch <= report.map_epoch) peers.push_back(*peer);
    }
    std::ranges::sort(peers);
  };
  add_peers(message.unanswered_peers());
  std::vector<DaemonIndex> session_peers = peers;
  add_peers(message.unanswered_neighbors());
  std::erase_if(peers, [&](DaemonIndex peer) {
    return link_probes_.contains({*index, peer}) && !std::ranges::binary_search(session_peers, peer);
  });
  if (report.is_isolated) peers.clear();
  set_unanswered_peers(*index, std::move(peers), std::move(session_peers));
}

void UnresponsiveDetector::record_client_suspect(std::uint64_t peer_key, Duration probe_timeout) {
  follow_map();
  // A client cannot move the median outside the range of a new daemon's timeout.
  if (probe_timeout > Duration::zero()) {
    client_timeout_ =
        std::clamp(probe_timeout, session::ProbeTimeout::kMinTimeout, session::ProbeTimeout::kInitialTimeout);
  }
  // Clients cause at most one inquiry of a daemon in each kMaxRepeatInterval.
  const std::optional<DaemonIndex> index = peer_keys_.find_index(peer_key);
  if (index && !inquiries_.contains(*index)) suspects_.insert(*index);
}

void UnresponsiveDetector::set_unanswered_peers(DaemonIndex reporter_index, std::vector<DaemonIndex> peers,
                                                std::vector<DaemonIndex> session_peers) {
  Report& report = daemons_[reporter_index].report;
  report.session_peers = std::move(session_peers);
  std::vector<DaemonIndex>& previous_peers = report.unanswered_peers;
  for (const DaemonIndex peer : previous_peers) {
    if (!std::ranges::binary_search(peers, peer)) daemons_[peer].reporters.erase(reporter_index);
  }
  for (const DaemonIndex peer : peers) {
    if (!std::ranges::binary_search(previous_peers, peer)) daemons_[peer].reporters.insert(reporter_index);
    if (is_available(*daemons_[peer].entry) && is_witness(reporter_index)) suspects_.insert(peer);
  }
  if (peers.empty() && report.session_peers.empty()) {
    reporters_.erase(reporter_index);
  } else {
    reporters_.insert(reporter_index);
  }
  previous_peers = std::move(peers);
}

void UnresponsiveDetector::expire_reports() {
  for (const DaemonIndex index : std::vector(reporters_.begin(), reporters_.end())) {
    if (clock_ - daemons_[index].report.arrival_time > kReportLifetime) set_unanswered_peers(index, {});
  }
  std::erase_if(hung_, [this](DaemonIndex index) {
    return clock_ - daemons_[index].report.arrival_time > kReportLifetime;
  });
}

// A daemon with few peers may have none that waits for it, so a late status opens its inquiry.
void UnresponsiveDetector::suspect_unobserved_daemons() {
  for (DaemonIndex index = 0; index < daemons_.size(); ++index) {
    const Daemon& daemon = daemons_[index];
    if (clock_ - daemon.status_time >= kAttributionTime && daemon.status != nullptr &&
        daemon.status->peer_host_count() < kRequiredHostCount)
      suspects_.insert(index);
  }
}

// The first reports come from the witnesses that have seen the least of the network's delays.
void UnresponsiveDetector::update_median_timeout() {
  if (clock_ - median_timeout_time_ < kEvaluationInterval) return;
  median_timeout_time_ = clock_;
  std::vector<Duration> timeouts;
  for (const Daemon& daemon : daemons_) {
    // A daemon that only serves clients has measured nothing, but they have.
    const Duration timeout = is_measured(daemon.probe_timeout) ? daemon.probe_timeout : client_timeout_;
    if (is_measured(timeout) && daemon.host != nullptr) timeouts.push_back(timeout);
  }
  if (timeouts.empty()) timeouts.push_back(session::ProbeTimeout::kInitialTimeout);
  const auto median = timeouts.begin() + (std::ssize(timeouts) - 1) / 2;
  std::ranges::nth_element(timeouts, median);
  median_timeout_ = *median;
}

bool UnresponsiveDetector::has_witness(const Daemon& daemon) const {
  return std::ranges::any_of(daemon.reporters, [this](DaemonIndex index) { return is_witness(index); });
}

bool UnresponsiveDetector::add_witness(std::vector<DaemonIndex>& witnesses, DaemonIndex index,
                                       DaemonIndex suspect_index) const {
  // In a cluster on one host, each daemon counts as a host.
  const auto is_same_host = [&](DaemonIndex other) {
    return other == index || (up_host_count_ > 1 && daemons_[other].host == daemons_[index].host);
  };
  if (!is_witness(index) || is_same_host(suspect_index) || std::ranges::any_of(witnesses, is_same_host))
    return false;
  witnesses.push_back(index);
  return true;
}

std::size_t UnresponsiveDetector::count_required_witnesses(const Daemon& suspect) const {
  const std::size_t count = up_host_count_ > 1 ? up_host_count_ : suspect.host->daemons.size();
  return std::clamp<std::size_t>(count - 1, 1, kRequiredHostCount);
}

bool UnresponsiveDetector::is_mostly_reported(const Domain& domain) const {
  const auto is_reported = [this](DaemonIndex index) { return has_witness(daemons_[index]); };
  return 2 * std::ranges::count_if(domain.daemons, is_reported) > std::ssize(domain.daemons);
}

void UnresponsiveDetector::open_inquiries() {
  std::set<const Domain*> hosts;
  std::set<const Domain*> racks;
  for (const DaemonIndex index : std::exchange(suspects_, {})) {
    const Daemon& daemon = daemons_[index];
    if (!is_available(*daemon.entry)) continue;
    if (!inquiries_.contains(index)) hosts.insert(daemon.host);
    if (daemon.rack != nullptr) racks.insert(daemon.rack);
  }
  std::erase_if(racks, [this](const Domain* rack) { return !is_mostly_reported(*rack); });
  hosts.merge(racks);
  for (const Domain* domain : hosts) {
    for (const DaemonIndex index : domain->daemons)
      inquiries_.try_emplace(index, Inquiry{last_evaluation_time_, clock_, clock_, clock_});
  }
}

bool UnresponsiveDetector::continue_inquiry(DaemonIndex index, Inquiry& inquiry) {
  const Daemon& daemon = daemons_[index];
  if (!is_available(*daemon.entry)) return false;
  const bool is_reported = has_witness(daemon) || hung_.contains(index);
  if (!is_reported && clock_ - inquiry.start_time >= kMaxRepeatInterval + median_timeout_) return false;
  if (clock_ >= inquiry.repeat_time && (is_reported || !has_suspect_answered(index, inquiry))) {
    if (has_suspect_answered(index, inquiry)) {
      inquiry.first_query = last_evaluation_time_;
      inquiry.start_time = clock_;
      inquiry.indirect_probe_time.reset();
      inquiry.has_indirect_answer = false;
    }
    inquiry.repeat_interval = std::clamp(2 * inquiry.repeat_interval, kMinRepeatInterval, kMaxRepeatInterval);
    inquiry.repeat_time = clock_ + inquiry.repeat_interval;
    inquiry.asked_witnesses.clear();
    inquiry.has_requested_probes = false;
    queries_.try_emplace(index);
  }
  if (!has_suspect_answered(index, inquiry)) ask_witnesses(index, inquiry);
  return true;
}

void UnresponsiveDetector::ask_witnesses(DaemonIndex index, Inquiry& inquiry) {
  for (const DaemonIndex reporter : daemons_[index].reporters) {
    if (inquiry.asked_witnesses.size() == kMaxAskedWitnessCount) return;
    if (add_witness(inquiry.asked_witnesses, reporter, index)) queries_.try_emplace(reporter);
  }
  if (clock_ - inquiry.start_time < kMinAnswerTimeout || std::exchange(inquiry.has_requested_probes, true))
    return;
  std::vector<DaemonIndex> witnesses = inquiry.asked_witnesses;
  std::size_t prompt_count = witnesses.size();
  if (daemons_[index].status != nullptr) {
    visit_path_reports(*daemons_[index].status, [&](std::uint64_t peer_key, PathFlags flags) {
      const std::optional<DaemonIndex> peer = peer_keys_.find_index(peer_key);
      if (!peer || (flags & ~kGoodFlags) != 0 || witnesses.size() >= kMaxAskedWitnessCount ||
          !add_witness(witnesses, *peer, index))
        return;
      queries_[*peer].peers.push_back(index);
      prompt_count += daemons_[*peer].probe_timeout <= kMaxOwnTimeoutMultiple * median_timeout_ ? 1 : 0;
    });
  }
  if (prompt_count < count_required_witnesses(daemons_[index])) ask_neighbors(index, inquiry.asked_witnesses);
}

// Its predecessors on the ring probe its address regularly, so they have a route to it.
void UnresponsiveDetector::ask_neighbors(DaemonIndex index, std::vector<DaemonIndex> witnesses) {
  const std::span<const DaemonRow> rows = map_.get_table().get_rows();
  const std::size_t row_index = map_.get_table().find_index(daemons_[index].entry->name);
  const std::size_t max_count = witnesses.size() + kNeighborHostCount;
  for (std::size_t distance = 1;
       distance < std::min(rows.size(), kMaxPredecessorCount) && witnesses.size() < max_count; ++distance) {
    const auto neighbor =
        peer_keys_.find_index(get_peer_key(rows[(row_index + rows.size() - distance) % rows.size()].name));
    if (neighbor && add_witness(witnesses, *neighbor, index)) queries_[*neighbor].neighbors.push_back(index);
  }
}

void UnresponsiveDetector::judge_daemon(DaemonIndex index, Inquiry& inquiry, Findings& findings) {
  const Daemon& daemon = daemons_[index];
  const std::size_t required_count = count_required_witnesses(daemon);
  const auto list_witnesses = [&](const auto& predicate) {
    std::vector<DaemonIndex> witnesses;
    for (const DaemonIndex reporter : daemon.reporters) {
      if (predicate(daemons_[reporter])) add_witness(witnesses, reporter, index);
      if (witnesses.size() == required_count) break;
    }
    return witnesses;
  };
  if (list_witnesses([](const Daemon&) { return true; }).size() < required_count) return;
  findings.reported.insert(index);
  if (has_suspect_answered(index, inquiry)) return;
  const TimePoint oldest_query = std::max(inquiry.first_query, last_evaluation_time_ - kReportLifetime);
  const Duration total_timeout =
      std::clamp(daemon.probe_timeout, median_timeout_, kMaxOwnTimeoutMultiple * median_timeout_);
  const auto get_answer_timeout = [&](const Daemon& witness) {
    return std::max({kMinAnswerTimeout, witness.probe_timeout / kProbeTimeoutDivisor,
                     kAnswerDelayMultiple * witness.report.answer_delay,
                     total_timeout - witness.probe_timeout});
  };
  const std::vector<DaemonIndex> witnesses = list_witnesses([&](const Daemon& witness) {
    return witness.report.latest_query >= oldest_query &&
           clock_ - inquiry.start_time >= get_answer_timeout(witness);
  });
  if (witnesses.size() < required_count) return;
  const Daemon& witness = daemons_[witnesses.front()];
  if (may_be_cut(daemon, inquiry)) {
    if (!inquiry.indirect_probe_time) {
      inquiry.indirect_probe_time = clock_;
      request_indirect_probes(index, inquiry);
    }
    if (clock_ - *inquiry.indirect_probe_time <
        std::max({kMinIndirectProbeTimeout, median_timeout_ / 2,
                  kAnswerDelayMultiple * witness.report.answer_delay}))
      return;
  }
  findings.evidence[index] = fmt::format(
      "peers such as {} have had no answer for {} ms, and the leader for {} ms", witness.entry->name,
      witness.probe_timeout / milliseconds(1), (clock_ - inquiry.start_time) / milliseconds(1));
  for (const Domain* domain : {daemon.host, daemon.rack}) {
    if (domain == nullptr) continue;
    Duration& timeout = findings.domain_timeouts[domain];
    for (const DaemonIndex other : witnesses)
      timeout = std::max(timeout, get_answer_timeout(daemons_[other]));
  }
}

// If many hang, they probably wait for the same thing, and failing over would not help. The reports of those
// that begin together get kMinAnswerTimeout to arrive. None keeps a silent daemon from being flagged.
void UnresponsiveDetector::flag_hung_daemons(const Findings& findings) {
  std::vector<DaemonIndex> indexes;
  std::ranges::copy_if(hung_, std::back_inserter(indexes), [&](DaemonIndex index) {
    return is_available(*daemons_[index].entry) && !findings.evidence.contains(index);
  });
  const auto unreported_count = static_cast<std::size_t>(
      std::ranges::count_if(indexes, [&](DaemonIndex index) { return !findings.reported.contains(index); }));
  if (flagged_.size() + findings.reported.size() + unreported_count > max_flag_count_) return;
  for (const DaemonIndex index : indexes) {
    const auto inquiry = inquiries_.find(index);
    if (inquiry != inquiries_.end() && has_answered(index, inquiry->second) &&
        clock_ - inquiry->second.open_time >= kMinAnswerTimeout) {
      verdicts_.push_back({daemons_[index].entry, Action::set_flag,
                           "it answers probes, but has stopped replying to the calls of several peers"});
    }
  }
}

void UnresponsiveDetector::judge_domain(const Domain& domain, Duration answer_timeout,
                                        Findings& findings) const {
  std::vector<DaemonIndex> silent_daemons;
  for (const DaemonIndex index : domain.daemons) {
    const auto inquiry = inquiries_.find(index);
    if (inquiry == inquiries_.end()) continue;
    if (has_suspect_answered(index, inquiry->second) || clock_ - inquiry->second.start_time < answer_timeout)
      return;
    silent_daemons.push_back(index);
  }
  if (!is_mostly_reported(domain)) return;
  for (const DaemonIndex index : silent_daemons) {
    findings.reported.insert(index);
    findings.evidence.try_emplace(index, "most daemons of its host or rack are reported, and none answers");
  }
}

// A status names peers that were heard seconds ago, so such a path counts only until a probe of it fails.
std::vector<DaemonPair> UnresponsiveDetector::list_working_paths() const {
  const auto is_current = [this](const Daemon& daemon) {
    return daemon.zone != nullptr && clock_ - daemon.status_time < kAttributionTime;
  };
  const auto is_unanswered = [this](DaemonIndex index, DaemonIndex peer) {
    return std::ranges::binary_search(daemons_[index].report.session_peers, peer);
  };
  std::vector<DaemonPair> paths;
  for (DaemonIndex index = 0; index < daemons_.size(); ++index) {
    if (!is_current(daemons_[index]) || daemons_[index].status == nullptr) continue;
    visit_path_reports(*daemons_[index].status, [&](std::uint64_t peer_key, PathFlags flags) {
      const std::optional<DaemonIndex> peer = peer_keys_.find_index(peer_key);
      if (peer && (flags & kHeard) != 0 && is_current(daemons_[*peer]) &&
          daemons_[*peer].zone != daemons_[index].zone && !is_unanswered(index, *peer) &&
          !is_unanswered(*peer, index))
        paths.push_back({index, *peer});
    });
  }
  return paths;
}

void UnresponsiveDetector::check_zone_links() {
  // A zone that has failed stops counting before its cut is judged.
  const auto is_reporting = [this](DaemonIndex index) {
    return daemons_[index].host != nullptr && clock_ - daemons_[index].report.arrival_time < kAttributionTime;
  };
  std::vector<DaemonPair> bad_paths;
  for (const DaemonIndex index : reporters_) {
    for (const DaemonIndex peer : daemons_[index].report.session_peers) {
      if (is_reporting(index) && is_reporting(peer)) bad_paths.push_back({index, peer});
    }
  }
  std::vector<ZoneMember> members;
  std::vector<DaemonPair> working_paths;
  const auto is_between_zones = [this](const DaemonPair& path) {
    return daemons_[path[0]].zone != daemons_[path[1]].zone;
  };
  if (std::ranges::any_of(bad_paths, is_between_zones)) {
    for (const Daemon& daemon : daemons_)
      members.push_back({daemon.entry, is_running(daemon), has_probe_flag(*daemon.entry)});
    working_paths = list_working_paths();
  } else {
    bad_paths.clear();
  }
  expire_link_probes();
  zone_cuts_ =
      zone_links_.find_cuts({members, bad_paths, working_paths, probed_links_, silent_links_.explained},
                            kAttributionTime + std::max(kEvaluationInterval, median_timeout_), clock_);
  for (const auto& [index, peer] : zone_links_.get_refuting_paths()) queries_[index].peers.push_back(peer);
  ZoneLinks links = zone_links_.get_suspected_links().to_probe;
  links.insert(silent_links_.to_probe.begin(), silent_links_.to_probe.end());
  for (const ZoneLink& link : links) probe_zone_link(link);
}

bool UnresponsiveDetector::is_running(const Daemon& daemon) const {
  return daemon.entry->state == DaemonState::up || (is_suspected(*daemon.entry) && !daemon.entry->is_held &&
                                                    clock_ - daemon.status_time < kReportLifetime);
}

void UnresponsiveDetector::flag_yielding_zone(const ZoneCut& cut) {
  std::vector<DaemonIndex> indexes = cut.yielding_daemons;
  std::erase_if(indexes, [this](DaemonIndex index) { return !is_available(*daemons_[index].entry); });
  if (indexes.empty()) return;
  std::size_t running_count = 0;
  std::size_t unavailable_count = indexes.size() + verdicts_.size();
  for (const Daemon& daemon : daemons_) {
    if (!is_running(daemon)) continue;
    ++running_count;
    unavailable_count += daemon.host == nullptr || has_probe_flag(*daemon.entry) ? 1 : 0;
  }
  if (2 * unavailable_count > running_count) return;
  for (const DaemonIndex index : indexes) {
    verdicts_.push_back({daemons_[index].entry, Action::set_flag,
                         fmt::format("its zone {} has had no link to {} for {} ms", cut.yielding_zone,
                                     cut.kept_zone, cut.duration / milliseconds(1))});
  }
}

bool UnresponsiveDetector::has_recovered(const Daemon& daemon) const {
  if (clock_ - daemon.flag_time < daemon.min_flag_duration) return false;
  // An earlier leader may have flagged it for its zone's link, which only other daemons' reports show.
  if (daemon.zone != nullptr && daemon.flag_epoch <= first_epoch_ && clock_ < kReportCollectionTime)
    return false;
  const Report& report = daemon.report;
  // A daemon that reaches no monitor still serves its peers.
  if (daemon.return_time == kNever || clock_ - report.arrival_time > kReportLifetime) {
    return clock_ - daemon.flag_time >= kMaxReconnectTime && !has_witness(daemon) &&
           heard_flagged_names_.contains(daemon.entry->name);
  }
  if (report.is_connecting) return false;  // ConnectionWait limits that time.
  const auto is_kept = [&](const ZoneCut& cut) { return cut.kept_zone == get_label(*daemon.entry, "zone"); };
  if (std::ranges::any_of(zone_cuts_, is_kept)) return true;  // The cut explains its unanswered probes.
  const bool has_all_connections =
      !report.is_isolated && !has_witness(daemon) &&
      std::ranges::none_of(report.unanswered_peers, [this](DaemonIndex index) { return is_witness(index); });
  return has_all_connections || report.arrival_time - daemon.return_time >= kMaxReconnectTime;
}

void UnresponsiveDetector::evaluate_daemons(TimePoint now) {
  const Duration interval =
      kMinEvaluationInterval + kEvaluationIntervalPerDaemon * (std::ssize(inquiries_) + std::ssize(flagged_));
  if (now - last_evaluation_time_ < interval) return;
  clock_ += std::min(now - std::exchange(last_evaluation_time_, now), interval + kMaxClockStep);
  follow_map();
  if (clock_ >= periodic_check_time_) {
    periodic_check_time_ = clock_ + kEvaluationInterval;
    expire_reports();
    suspect_unobserved_daemons();
    check_zone_links();
  }
  open_inquiries();
  if (inquiries_.empty()) {
    client_timeout_ = {};
  } else {
    update_median_timeout();
  }

  Findings findings;
  for (auto inquiry = inquiries_.begin(); inquiry != inquiries_.end();) {
    const bool is_open = continue_inquiry(inquiry->first, inquiry->second);
    if (is_open) judge_daemon(inquiry->first, inquiry->second, findings);
    inquiry = is_open ? std::next(inquiry) : inquiries_.erase(inquiry);
  }
  for (const auto& [domain, timeout] : findings.domain_timeouts) judge_domain(*domain, timeout, findings);

  verdicts_.clear();
  if (flagged_.size() + findings.reported.size() <= max_flag_count_) {
    for (auto& [index, evidence] : findings.evidence)
      verdicts_.push_back({daemons_[index].entry, Action::set_flag, std::move(evidence)});
  }
  flag_hung_daemons(findings);
  for (const ZoneCut& cut : zone_cuts_) {
    if (cut.is_proven) flag_yielding_zone(cut);
  }
  for (const DaemonIndex index : flagged_) {
    const Daemon& daemon = daemons_[index];
    const auto is_yielding = [&](const ZoneCut& cut) {
      return std::ranges::binary_search(cut.yielding_daemons, index);
    };
    if (std::ranges::none_of(zone_cuts_, is_yielding) && !hung_.contains(index) && has_recovered(daemon))
      verdicts_.push_back({daemon.entry, Action::clear_flag});
  }
}

proto::ProbeQueryBatch UnresponsiveDetector::take_queries() {
  proto::ProbeQueryBatch batch;
  for (const auto& [index, targets] : std::exchange(queries_, {})) {
    proto::ProbeQueryBatch::Entry& entry = *batch.add_entries();
    entry.set_daemon_name(daemons_[index].entry->name);
    proto::ProbeQuery& query = *entry.mutable_query();
    query.mutable_time()->set_term(term_);
    query.mutable_time()->set_time_ns(last_evaluation_time_.time_since_epoch().count());
    for (const DaemonIndex peer : targets.peers) query.add_peer_names(daemons_[peer].entry->name);
    for (const DaemonIndex neighbor : targets.neighbors)
      query.add_neighbor_names(daemons_[neighbor].entry->name);
    if (!targets.neighbors.empty())
      query.set_neighbor_timeout_ms(static_cast<std::uint32_t>(median_timeout_ / milliseconds(1)));
  }
  return batch;
}

}  // namespace seqlink::map
