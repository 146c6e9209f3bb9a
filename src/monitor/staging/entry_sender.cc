#include "monitor/staging/entry_sender.h"

#include <algorithm>

#include "monitor/state/command.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

using consensus::MonitorId;
using consensus::PeerMessage;

constexpr Duration kQueryRepeatInterval = std::chrono::milliseconds(500);
// The follower copies a fragment while it holds the node.
constexpr std::size_t kMaxFragmentBytes = std::size_t{256} << 10;
// A transfer stays after its command has entered the log, because the follower's append can follow later.
constexpr Duration kUnusedTransferLifetime = std::chrono::seconds(10);
constexpr std::size_t kMaxUnusedTransferBytes = std::size_t{32} << 20;

}  // namespace

// The map's commands are small for the cluster's links, and verdicts must not wait for further round trips.
bool EntrySender::needs_staging(const Payload& data) const {
  if (data.size() <= max_inline_bytes_ || feature_gate_.get_enabled_version() < kStagingFeatureVersion)
    return false;
  const auto kind = static_cast<CommandKind>(data.get_text().front());
  return kind == CommandKind::write || kind == CommandKind::transaction;
}

bool EntrySender::has_entry(const Follower& follower, const Payload& data) {
  const auto transfer = follower.transfers.find(data.data());
  return transfer != follower.transfers.end() && transfer->second.get_missing_bytes() == 0;
}

bool EntrySender::is_staged_on_majority(const Payload& data, const consensus::Membership& membership) const {
  const auto has_command = [&](const auto& item) {
    return membership.has_voter(item.first) && has_entry(item.second, data);
  };
  return std::cmp_greater_equal(1 + std::ranges::count_if(followers_, has_command),
                                membership.get_majority());
}

void EntrySender::finish_staging(const Payload& data) {
  std::erase_if(unlogged_commands_, [&](const Payload& command) { return command.data() == data.data(); });
}

std::uint64_t EntrySender::allocate_id() {
  if (!last_id_) last_id_ = environment_.draw_random();
  return ++*last_id_;
}

EntrySender::Transfer& EntrySender::get_transfer(Follower& follower, const Payload& data) {
  const auto [found, is_new] = follower.transfers.try_emplace(data.data());
  if (is_new) found->second = {.data = data, .id = allocate_id()};
  found->second.use_time = environment_.get_time();
  return found->second;
}

void EntrySender::send_consensus_message(MonitorId recipient, PeerMessage message) {
  if (message.type != consensus::MessageType::append)
    return send_message_(recipient, make_consensus_message(cluster_id_, message));
  Follower& follower = followers_[recipient];
  if (!follower.held_appends.empty()) {
    const PeerMessage& last = follower.held_appends.back();
    if (message.term != last.term || message.position != last.entries.back().get_position()) {
      follower.held_appends.clear();  // The leader has started again at another index.
    } else if (message.entries.empty()) {
      return;  // Confirmation rounds keep the follower in contact.
    }
  }
  follower.held_appends.push_back(std::move(message));
  release_appends(recipient, follower);
}

void EntrySender::release_appends(MonitorId id, Follower& follower) {
  const auto is_missing = [&](const consensus::Entry& entry) {
    return needs_staging(entry.data) && !has_entry(follower, entry.data);
  };
  for (; !follower.held_appends.empty(); follower.held_appends.pop_front()) {
    PeerMessage& append = follower.held_appends.front();
    if (std::ranges::any_of(append.entries, is_missing)) return;
    std::string references;
    for (std::size_t index = 0; index < append.entries.size(); ++index) {
      Payload& data = append.entries[index].data;
      if (!needs_staging(data)) continue;
      append_integer(references, static_cast<std::uint32_t>(index));
      append_integer(references, follower.transfers.extract(data.data()).mapped().id);
      data = {};
    }
    Message message = make_peer_message(
        cluster_id_, references.empty() ? PeerMessageKind::consensus : PeerMessageKind::staged_append,
        consensus::encode_message(append));
    if (!references.empty()) message.metadata = Payload::adopt_string(std::move(references));
    send_message_(id, std::move(message));
  }
}

void EntrySender::handle_reply(MonitorId sender, const proto::StagingRound& reply) {
  const auto found = followers_.find(sender);
  if (found == followers_.end()) return;
  Follower& follower = found->second;
  if (!follower.round || follower.round->query.round_id() != reply.round_id()) return;
  follower.burst_sizer.finish_burst(follower.round->sent_bytes, environment_.get_time());
  follower.round.reset();
  follower.link_use_deadline = {};
  std::map<std::uint64_t, std::uint64_t> received_bytes;
  for (const proto::StagingRound::Progress& progress : reply.entries())
    received_bytes[progress.id()] = progress.received_bytes();
  for (auto& [address, transfer] : follower.transfers) {
    if (const auto bytes = received_bytes.find(transfer.id); bytes != received_bytes.end())
      transfer.received_bytes = std::min<std::size_t>(bytes->second, transfer.data.size());
  }
  release_appends(sender, follower);
}

// Otherwise each append with such an entry would be dropped once, and wait for the next heartbeat.
void EntrySender::record_run_id(MonitorId sender, const consensus::RunId& run_id) {
  const auto found = followers_.find(sender);
  if (found == followers_.end()) return;
  Follower& follower = found->second;
  if (std::exchange(follower.run_id, run_id).value_or(run_id) != run_id) follower.transfers.clear();
}

void EntrySender::advance_transfers(const consensus::Replica& replica) {
  const auto is_idle = [](const auto& item) {
    return item.second.transfers.empty() && item.second.held_appends.empty();
  };
  if (unlogged_commands_.empty() && std::ranges::all_of(followers_, is_idle)) return;
  const TimePoint now = environment_.get_time();
  const std::vector<consensus::FollowerStatus> statuses = replica.get_followers(now);
  std::erase_if(followers_, [&](const auto& item) {
    return std::ranges::count(statuses, item.first, &consensus::FollowerStatus::id) == 0;
  });
  const consensus::LogIndex base_index = replica.get_status().base.index;
  for (const consensus::FollowerStatus& status : statuses) {
    Follower& follower = followers_[status.id];
    if (!follower.round) {
      // A follower below the log's base needs its link for a sync.
      start_round(status.id, follower, status.match_index >= base_index);
    } else if (now >= follower.round->repeat_time) {
      send_query(status.id, *follower.round);
    }
    has_activity_ = has_activity_ || (follower.round && status.is_active);
  }
}

// Empty bursts and the others exclude each other, and the empty ones go first. Otherwise one follower's bytes
// on a shared link would look like a delay that does not depend on the bursts, and all would grow.
bool EntrySender::acquire_link(Follower& follower) {
  const TimePoint now = environment_.get_time();
  const bool is_empty = follower.burst_sizer.is_empty_burst_due();
  const bool is_free = std::ranges::none_of(followers_, [&](const auto& item) {
    return now < item.second.link_use_deadline && item.second.burst_sizer.is_empty_burst_due() != is_empty;
  });
  if (is_free || is_empty) follower.link_use_deadline = now + kQueryRepeatInterval;
  return is_free;
}

void EntrySender::start_round(MonitorId id, Follower& follower, bool takes_unlogged_commands) {
  std::vector<Transfer*> transfers;
  const auto add_transfer = [&](const Payload& data) {
    if (Transfer& transfer = get_transfer(follower, data); transfer.get_missing_bytes() > 0)
      transfers.push_back(&transfer);
  };
  for (const PeerMessage& append : follower.held_appends) {
    for (const consensus::Entry& entry : append.entries) {
      if (needs_staging(entry.data)) add_transfer(entry.data);
    }
  }
  if (transfers.empty() && takes_unlogged_commands) std::ranges::for_each(unlogged_commands_, add_transfer);
  if (transfers.empty()) follower.link_use_deadline = {};
  if (transfers.empty() || !acquire_link(follower)) return;
  Round& round = follower.round.emplace(Round{});
  round.query.set_round_id(allocate_id());
  send_burst(id, transfers, follower.burst_sizer.start_burst(environment_.get_time()), round);
  send_query(id, round);
}

// Half of a burst goes to the transfers that are nearest to their end, so that a far larger one does not
// block them. The rest goes to the oldest, so that none starves.
void EntrySender::send_burst(MonitorId id, const std::vector<Transfer*>& transfers, std::size_t limit_bytes,
                             Round& round) {
  std::map<std::uint64_t, std::size_t> shares;  // By ID.
  const auto assign_shares = [&](const std::vector<Transfer*>& order, std::size_t end_bytes) {
    for (const Transfer* transfer : order) {
      std::size_t& share = shares[transfer->id];
      const std::size_t bytes = std::min(transfer->get_missing_bytes() - share, end_bytes - round.sent_bytes);
      share += bytes;
      round.sent_bytes += bytes;
    }
  };
  std::vector<Transfer*> shortest_first = transfers;
  std::ranges::stable_sort(shortest_first, {}, &Transfer::get_missing_bytes);
  assign_shares(shortest_first, limit_bytes / 2);
  assign_shares(transfers, limit_bytes);
  for (const Transfer* transfer : transfers) {
    const std::size_t end = transfer->received_bytes + shares[transfer->id];
    if (end > transfer->received_bytes) round.query.add_entries()->set_id(transfer->id);
    for (std::size_t offset = transfer->received_bytes; offset < end; offset += kMaxFragmentBytes) {
      Message fragment =
          make_peer_message(cluster_id_, PeerMessageKind::entry_fragment,
                            transfer->data.make_slice(offset, std::min(kMaxFragmentBytes, end - offset)));
      fragment.metadata = Payload::adopt_string(concatenate(
          encode_integer(transfer->id), encode_integer(transfer->data.size()), encode_integer(offset)));
      send_message_(id, std::move(fragment));
    }
  }
}

void EntrySender::send_query(MonitorId id, Round& round) {
  round.repeat_time = environment_.get_time() + kQueryRepeatInterval;
  send_message_(id, make_peer_message(cluster_id_, PeerMessageKind::staging_query, round.query));
}

void EntrySender::handle_tick() {
  for (auto& [id, follower] : followers_) discard_unused_transfers(follower);
}

void EntrySender::discard_unused_transfers(Follower& follower) const {
  const TimePoint now = environment_.get_time();
  const auto mark_used = [&](const Payload& data) {
    if (const auto found = follower.transfers.find(data.data()); found != follower.transfers.end())
      found->second.use_time = now;
  };
  std::ranges::for_each(unlogged_commands_, mark_used);
  for (const PeerMessage& append : follower.held_appends) {
    for (const consensus::Entry& entry : append.entries) mark_used(entry.data);
  }
  std::map<std::uint64_t, const Transfer*, std::greater<>> unused_transfers;  // The newest first.
  for (const auto& [address, transfer] : follower.transfers) {
    if (transfer.use_time < now) unused_transfers[transfer.id] = &transfer;
  }
  std::size_t kept_bytes = 0;
  for (const auto& [id, transfer] : unused_transfers) {
    const bool is_kept =
        kept_bytes < kMaxUnusedTransferBytes && now - transfer->use_time < kUnusedTransferLifetime;
    kept_bytes += transfer->data.size();
    if (!is_kept) follower.transfers.erase(transfer->data.data());
  }
}

}  // namespace seqlink::monitor
