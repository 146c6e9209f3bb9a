// The node's probes of its peers and of its disk: they compare member lists, and replace a slow leader.
#include <fmt/core.h>

#include "monitor/node.h"

namespace seqlink::monitor {
namespace {

// Above a jumbo frame. On a path that drops large packets, the connection then stalls even in an idle
// cluster, so the monitor behind it neither leads nor counts as following.
constexpr std::size_t kProbePaddingBytes = 9216;
constexpr std::uint64_t kProbesPerPaddedProbe = 2;

std::optional<LatencyTracker::Offer> decode_offer(const proto::PeerProbe& probe) {
  const bool is_in_cooldown = probe.has_cooldown_estimate_ms();
  if (!is_in_cooldown && !probe.has_latency_estimate_ms()) return std::nullopt;
  return LatencyTracker::Offer{
      std::chrono::milliseconds(is_in_cooldown ? probe.cooldown_estimate_ms() : probe.latency_estimate_ms()),
      is_in_cooldown, probe.is_disk_stalled()};
}

}  // namespace

void Node::probe_peers_if_due() {
  const TimePoint now = environment_.get_time();
  latency_.advance_clock(now);
  if (now < next_probe_time_) return;
  next_probe_time_ = now + LatencyTracker::kProbeInterval;
  resign_if_slow();
  // Otherwise this monitor's member list may be outdated.
  if (handled_status_.leader && !handled_status_.is_syncing) directory_->close_unused_sessions();
  measure_space();
  for (const Lane lane : kReadLanes) {
    if (!latency_.start_operation(lane)) continue;
    environment_.run_in_background(lane, [] {}, [this, lane] { latency_.finish_operation(lane); });
  }

  proto::PeerProbe probe;
  directory_->describe_lists(probe);
  probe.set_send_clock_ns(std::chrono::nanoseconds(latency_.get_clock()).count());
  const auto estimate_ms = static_cast<std::uint32_t>(
      std::chrono::floor<std::chrono::milliseconds>(latency_.get_estimate()).count());
  if (latency_.is_in_cooldown()) {
    probe.set_cooldown_estimate_ms(estimate_ms);
  } else {
    probe.set_latency_estimate_ms(estimate_ms);
  }
  probe.set_is_disk_stalled(latency_.is_disk_stalled());
  std::uint64_t turn = ++probe_count_;
  for (const std::string& name : directory_->list_contacts()) {
    // The peers take turns, because heartbeats wait behind all padding on a slow link.
    const bool is_padded = turn++ % kProbesPerPaddedProbe == 0;
    // Padding for a peer that is down would only fill its send queue.
    probe.mutable_padding()->resize(is_padded && has_recent_announcement(name) ? kProbePaddingBytes : 0);
    environment_.send_to_monitor(name,
                                 make_peer_message(config_.cluster_id, PeerMessageKind::peer_probe, probe));
  }
}

void Node::handle_peer_probe(consensus::MonitorId sender, const proto::PeerProbe& probe) {
  const std::string& name = directory_->get_name(sender);
  directory_->record_peer_lists(name, probe);
  if (std::string reason = directory_->describe_second_cluster(); !reason.empty())
    return stop_for_conflict(std::move(reason));
  latency_.record_offer(sender, decode_offer(probe));
  proto::PeerEcho echo;
  echo.set_send_clock_ns(probe.send_clock_ns());
  environment_.send_to_monitor(name, make_peer_message(config_.cluster_id, PeerMessageKind::peer_echo, echo));
  const std::string conflict = directory_->describe_peer_conflict();
  if (conflict != std::exchange(logged_peer_conflict_, conflict) && !conflict.empty()) {
    environment_.write_log(LogLevel::error, conflict);
  }
}

void Node::resign_if_slow() {
  // Before the first commit, every majority may need a slow disk. A successor would then be no faster, and
  // the same monitor could be elected and resign again without any commit.
  std::vector<consensus::FollowerStatus> followers;
  if (handled_status_.has_committed_in_term) followers = replica_->get_followers(environment_.get_time());
  const std::optional<consensus::MonitorId> successor = latency_.finish_interval(
      config_.consensus.id, replica_->get_membership(), followers,
      {counters_.applied_bytes + provider_.get_sent_bytes(), handled_status_.commit_index,
       handled_status_.uncommitted_bytes, entry_sender_.take_activity()});
  if (!successor) return;
  environment_.write_log(LogLevel::warning,
                         fmt::format("resigning in favor of {}: this monitor needs {:.3f} s for a commit",
                                     directory_->get_name(*successor),
                                     std::chrono::duration<double>(latency_.get_estimate()).count()));
  replica_->resign_leadership(*successor);
  handle_role_change();
}

void Node::resign_for_damage(Successor successor) {
  for (const consensus::FollowerStatus& follower : replica_->get_followers(environment_.get_time())) {
    const std::string& name = directory_->get_name(follower.id);
    if (!follower.is_caught_up || !replica_->get_membership().has_voter(follower.id) ||
        !has_recent_announcement(name))
      continue;
    const bool is_intact =
        !latency_.is_peer_disk_stalled(follower.id) && peers_.at(name).announcement.damage_id() == 0;
    if (!is_intact && successor == Successor::intact_voter) continue;
    environment_.write_log(LogLevel::warning,
                           fmt::format("resigning in favor of {}: this monitor's disk is damaged", name));
    replica_->resign_leadership(follower.id);
    return handle_role_change();
  }
}

std::size_t Node::count_following_voters(StalledStores stalled_stores) const {
  if (!is_leader() || latency_.is_disk_stalled()) return 0;
  const auto is_following_voter = [&](const consensus::FollowerStatus& follower) {
    return follower.is_caught_up && replica_->get_membership().has_voter(follower.id) &&
           (stalled_stores == StalledStores::included || !latency_.is_peer_disk_stalled(follower.id));
  };
  return 1 + std::ranges::count_if(replica_->get_followers(environment_.get_time()), is_following_voter);
}

}  // namespace seqlink::monitor
