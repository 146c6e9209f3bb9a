#include "simulation/session/fencing_model.h"

#include "common/client_id.h"
#include "common/fnv.h"
#include "simulation/session/process.h"

namespace seqlink::session::simulation {

void FencingModel::inject_fault() {
  if (!world_.options.has_fencing || !world_.has_faults) return;
  Scheduler& scheduler = world_.scheduler;
  scheduler.schedule_step(scheduler.draw_duration(world_.options.fault_phase / 2),
                          [this] { inject_fault(); });
  Process& process = world_.processes[scheduler.draw_below(world_.processes.size())];
  if (process.is_client && scheduler.draw_percent(50)) return fence_client(process);
  const std::vector<Link*> links = process.list_links();
  if (!process.is_alive || process.is_paused() || links.empty()) return;
  // The peer's next connection has another key.
  Link& link = *scheduler.draw_from(links);
  scheduler.write_trace("{} revokes the key of {}", process.label, link.peer_name);
  link.is_revoked = true;
  link.update_peer([&](Peer& peer) {
    if (link.current_session != nullptr) {
      for (const ChannelState& channel : std::as_const(link.current_session->channels))
        world_.checker.statistics.revoked_messages += channel.receiver.get_undispatched_count();
    }
    peer.revoke_connection(scheduler.get_time());
  });
}

void FencingModel::fence_client(Process& client) {
  client.is_fenced = true;
  const ClientId id = make_client_id(client.name, client.settings.client_number);
  for (Process& daemon : world_.processes) {
    if (daemon.is_client) continue;
    daemon.schedule_step(world_.scheduler.draw_duration(200ms, 8), [this, &daemon, id] {
      if (!world_.has_faults) return;
      world_.scheduler.write_trace("{} blocklists {}", daemon.label, id);
      blocklists_.emplace(&daemon, id);
      for (Link* link : daemon.list_links()) {
        if (get_client_id(link->peer_name) != id) continue;
        link->is_fenced = true;
        link->update_peer(
            [&](Peer& peer) { peer.fence_client(ResetReason::peer_fenced, world_.scheduler.get_time()); });
      }
    });
  }
}

// The entries expire when the faults end.
bool FencingModel::is_blocklisted(const Process& daemon, std::string_view peer_name) const {
  return world_.has_faults && blocklists_.contains({&daemon, get_client_id(peer_name)});
}

MapEpoch FencingModel::draw_min_map_epoch() {
  Scheduler& scheduler = world_.scheduler;
  if (!world_.options.has_fencing || scheduler.draw_percent(50)) return {};
  if (world_.has_faults && scheduler.draw_percent(10)) committed_epoch_ = committed_epoch_.get_next();
  return world_.has_faults && scheduler.draw_percent(2) ? MapEpoch{~std::uint64_t{0}} : committed_epoch_;
}

MessageOrigin FencingModel::make_origin(const Message& message) const {
  const std::span<const std::byte> header = message.header.get_bytes();
  const std::uint64_t hash = hash_fnv1a({reinterpret_cast<const char*>(header.data()), header.size()});
  if (!world_.options.has_fencing || hash % 3 == 0) return {};
  return {{hash, ~hash}, {1 + hash % 1000}};
}

// An origin passes unchanged between daemons, whatever the connections do. A client's is its daemon's word.
void FencingModel::check_origin(const Link& link, const Message& message) const {
  MessageOrigin expected;
  if (const ClientId client_id = get_client_id(link.peer_name); !client_id.empty()) {
    expected = {make_client_key(client_id), link.get_received_map_epoch()};
  } else if (!link.owner.is_client && !is_reply_tag(message.call_tag)) {
    expected = make_origin(message);
  }
  if (expected) expected.min_map_epoch = message.min_map_epoch;
  check_that(message.origin == expected || (!expected && !message.origin),
             "fencing: {} dispatches a message of {} with the origin epoch {}, expected {} and its client",
             link.owner.label, link.peer_name, message.origin.map_epoch.value, expected.map_epoch.value);
}

void FencingModel::fetch_map_epoch(Link& link) {
  Process& process = link.owner;
  link.awaits_map_epoch = true;
  if (process.map_epoch == committed_epoch_ || !fetching_processes_.insert(&process).second) return;
  const Duration delay = world_.scheduler.draw_duration(world_.has_faults ? 8s : 10ms, 12);
  process.schedule_step(delay, [this, &process] {
    fetching_processes_.erase(&process);
    process.map_epoch = committed_epoch_;
    world_.scheduler.write_trace("{} gets map epoch {}", process.label, committed_epoch_.value);
    for (Link* waiter : process.list_links()) {
      if (std::exchange(waiter->awaits_map_epoch, false)) waiter->schedule_wakeup();
    }
  });
}

void FencingModel::check_dispatch(const Link& link, const Event& event) const {
  check_origin(link, event.message);
  const MapEpoch epoch = event.message.min_map_epoch;
  check_that(!link.is_fenced, "fencing: {} dispatches a message of the blocklisted {}", link.owner.label,
             link.peer_name);
  check_that(!link.is_revoked, "fencing: {} dispatches a message of {} after its revocation",
             link.owner.label, link.peer_name);
  if (!event.lacks_map_epoch) {
    check_that(epoch <= link.owner.map_epoch, "fencing: {} dispatches a message for epoch {} at epoch {}",
               link.owner.label, epoch.value, link.owner.map_epoch.value);
    return;
  }
  ++world_.checker.statistics.epoch_rejections;
  const auto& session = static_cast<const SessionRecord&>(*event.session);
  check_that(is_request_tag(event.message.call_tag) &&
                 world_.scheduler.get_time() - session.created_at >= kMapEpochTimeout - kMaxTickInterval,
             "fencing: {} rejects a message for epoch {} that is no call, or has not waited",
             link.owner.label, epoch.value);
}

}  // namespace seqlink::session::simulation
