#include "cluster/address_checker.h"

#include <algorithm>

#include "map/timing.h"

namespace seqlink::cluster {
namespace {

// In each status interval, besides one probe of an address that has not failed.
constexpr std::size_t kMaxRetryCount = 8;

}  // namespace

void AddressChecker::check_peers(const std::vector<ConnectedPeer>& peers, TimePoint now,
                                 map::proto::DaemonStatus& status) {
  for (const ConnectedPeer& peer : peers) {
    PeerState& state = peers_[peer.entry];
    if (state.address != peer.entry->address) state = {.address = peer.entry->address};
    // A new connection can end an outage, whose failed probes must not mark the peer down afterward.
    if (!is_checked(peer) && peer.entry->state == DaemonState::up) {
      state.first_failure_time.reset();
      state.is_reported = false;
    }
    if (state.is_reported) status.add_unreachable_peers(peer.entry->name);
  }
  if (now >= next_probe_time_) schedule_probes(peers, now);
}

bool AddressChecker::is_checked(const ConnectedPeer& peer) const {
  const PeerState& state = peers_.at(peer.entry);
  return state.probed_incarnation == peer.entry->incarnation &&
         state.probed_connection_count == peer.connection_count;
}

void AddressChecker::schedule_probes(const std::vector<ConnectedPeer>& peers, TimePoint now) {
  next_probe_time_ = now + map::kStatusInterval;
  const auto get_rank = [&](const ConnectedPeer& peer) {
    return std::pair(is_checked(peer), peers_[peer.entry].probe_time);
  };
  const ConnectedPeer* next_peer = nullptr;
  std::vector<ConnectedPeer> failed_peers;
  for (std::size_t offset = 0; offset < peers.size(); ++offset) {
    const ConnectedPeer& peer = peers[(first_peer_index_ + offset) % peers.size()];
    const PeerState& state = peers_[peer.entry];
    if (state.is_probing) continue;
    if (state.first_failure_time) {
      failed_peers.push_back(peer);
    } else if (next_peer == nullptr || get_rank(peer) < get_rank(*next_peer)) {
      next_peer = &peer;
    }
  }
  if (next_peer != nullptr && (!is_checked(*next_peer) || !failed_peers.empty()))
    start_probe(*next_peer, now);
  std::ranges::stable_sort(failed_peers, {},
                           [&](const ConnectedPeer& peer) { return peers_[peer.entry].probe_time; });
  failed_peers.resize(std::min(failed_peers.size(), kMaxRetryCount));
  for (const ConnectedPeer& peer : failed_peers) start_probe(peer, now);
}

void AddressChecker::start_probe(const ConnectedPeer& peer, TimePoint now) {
  PeerState& state = peers_[peer.entry];
  state.is_probing = true;
  state.probe_time = now;
  state.probed_incarnation = peer.entry->incarnation;
  state.probed_connection_count = peer.connection_count;
  probes_.push_back({peer.entry->name, state.address});
}

void AddressChecker::handle_probe_result(const AddressProbe& probe, bool is_reachable) {
  PeerState& state = peers_[map_.find_entry(probe.peer_name)];
  if (state.address != probe.address) return;
  state.is_probing = false;
  if (is_reachable) last_success_time_ = std::max(last_success_time_, state.probe_time);
  state.is_reported =
      !is_reachable && state.first_failure_time && *state.first_failure_time < last_success_time_;
  state.first_failure_time =
      is_reachable ? std::nullopt : std::optional(state.first_failure_time.value_or(state.probe_time));
}

}  // namespace seqlink::cluster
