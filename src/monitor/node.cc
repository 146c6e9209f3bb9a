#include "monitor/node.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/result.h"
#include "map/update_pacer.h"
#include "monitor/repair/log_repair.h"
#include "monitor/state/event_log.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

// Calls `handle` with the protobuf message in `message`.
template <typename Proto, typename Handler>
Result<void> dispatch_proto(const Message& message, const Handler& handle) {
  const std::optional<Proto> body = parse_proto<Proto>(message.payload.get_text());
  if (!body) return make_error(ErrorCode::protocol_error, "malformed " + Proto().GetTypeName());
  handle(*body);
  return {};
}

}  // namespace

Node::Node(const NodeConfig& config, std::unique_ptr<Volume> volume, Environment& environment)
    : config_(config),
      environment_(environment),
      volume_(std::move(volume)),
      entry_sender_(config.cluster_id, config.max_inline_entry_bytes, feature_gate_, environment,
                    [this](consensus::MonitorId recipient, Message message) {
                      environment_.send_to_monitor(directory_->get_name(recipient), std::move(message));
                    }),
      map_service_(config.name, *this, config.cluster_id),
      provider_(config.sync, config.cluster_id, *volume_, environment, *this),
      requester_(config.sync, config.cluster_id, *volume_, environment,
                 [this](std::optional<SyncedStore> synced) { complete_sync(std::move(synced)); }) {}

Result<std::unique_ptr<Node>> Node::create(NodeConfig config, Disk& disk, Environment& environment) {
  if (!config.monitor_addresses.contains(config.name)) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("name {} is not one of the monitors", config.name));
  }
  config.sync.reserved_bytes = config.space.log_floor_bytes;
  config.consensus.id = consensus::get_monitor_id(config.name);
  config.consensus.configured_membership = consensus::make_initial_membership(config.monitor_addresses);
  if (config.consensus.configured_membership.members.size() != config.monitor_addresses.size()) {
    return make_error(ErrorCode::invalid_argument, "two monitor names have the same hash; rename one");
  }

  const DiskOwner owner{config.cluster_id, config.name};
  auto node = start_node(config, Volume::open(disk, owner, OpenMode::read_write), environment);
  // Opening has verified all of the log, but few of the store's records.
  if (!node && node.error().code == ErrorCode::corrupt_data) {
    node = start_node(config, Volume::open(disk, owner, OpenMode::read_write, {.store_damage = node.error()}),
                      environment);
  }
  if (node || (node.error().code != ErrorCode::not_found && node.error().code != ErrorCode::corrupt_data)) {
    return node;
  }
  auto volume = Volume::archive_and_create(disk, owner, node.error().message);
  if (volume && !(*volume)->list_archive_names().empty()) {
    environment.write_log(LogLevel::warning,
                          fmt::format("starting with an empty store, to be copied from the other monitors; "
                                      "until then any existing data is quarantined, and `seqlink-monitor "
                                      "reinstate` can bring it back: {}",
                                      node.error().message));
    SEQLINK_RETURN_IF_ERROR((*volume)->store_loss(node.error().message));
  } else if (volume) {
    environment.write_log(
        LogLevel::info,
        "starting with an empty store, to be copied from the other monitors: " + node.error().message);
  }
  return start_node(config, std::move(volume), environment);
}

Result<std::unique_ptr<Node>> Node::start_node(const NodeConfig& config,
                                               Result<std::unique_ptr<Volume>> volume,
                                               Environment& environment) {
  SEQLINK_RETURN_IF_ERROR(volume);
  if (const std::string& damage = (*volume)->get_initial_damage(); !damage.empty())
    environment.write_log(LogLevel::warning,
                          "the disk is damaged; its readable data stays in use, and each database that is "
                          "replaced is quarantined in an archive: " +
                              damage);
  std::unique_ptr<Node> node(new Node(config, std::move(*volume), environment));
  SEQLINK_RETURN_IF_ERROR(node->load_state());
  return node;
}

Result<void> Node::load_state() {
  const Result<consensus::LogMetadata> metadata = volume_->read_log_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  const Result<StoreState> state = read_store_state(*get_store()->create_snapshot());
  SEQLINK_RETURN_IF_ERROR(state);
  SEQLINK_RETURN_IF_ERROR(feature_gate_.load_state(*get_store()->create_snapshot()));
  SEQLINK_RETURN_IF_ERROR(load_map());
  Result<consensus::AppliedState> applied = read_applied_state(*get_store()->create_snapshot());
  SEQLINK_RETURN_IF_ERROR(applied);
  if (is_store_behind(applied->position, metadata->base)) {
    disk_repair_.handle_store_behind_log();
    applied = decode_committed_state(*metadata);
    SEQLINK_RETURN_IF_ERROR(applied);
  }
  const Result<LastBatch> last_batch = get_store()->read_last_batch();
  SEQLINK_RETURN_IF_ERROR(last_batch);
  applied->unflushed_position = decode_applied_position(last_batch->metadata);
  config_.consensus.may_promote_learner = [this](const consensus::Member& learner) {
    return address_verifier_.is_address_reached(learner);
  };
  config_.consensus.may_extend_log = [this](consensus::Position last) {
    return disk_repair_.may_extend_log(last);
  };
  config_.consensus.recorded_lists = recorded_lists_ = volume_->get_recorded_lists();
  SEQLINK_RETURN_IF_ERROR(create_replica(*applied));
  write_marker_ = advance_marker(write_marker_, replica_->get_metadata());
  replica_->handle_store_durable(state->applied.index);
  directory_.emplace(config_.name, config_.monitor_addresses, *replica_, environment_);
  membership_service_.emplace(config_.consensus.id, *replica_, *directory_, address_verifier_, disk_repair_,
                              environment_);
  recovery_gate_.emplace(*directory_, revocations_, environment_);
  client_service_.emplace(config_.watches, *replica_, entry_sender_, map_service_, *volume_, environment_,
                          static_cast<ClientServiceHost&>(*this));
  SEQLINK_RETURN_IF_ERROR(client_service_->load_state());
  durable_base_index_ = metadata->base.index;
  handled_status_ = replica_->get_status();
  store_state_ = *state;
  flushed_index_ = state->applied.index;
  submitted_index_ = returned_index_ = applied->position.index;
  cross_check_.record_local_state(*state);
  const bool was_retaining = handled_status_.log_bytes > 2 * config_.consensus.retained_log_bytes;
  log_retention_.expect_announcements(
      directory_->list_contacts(), environment_.get_time() + (was_retaining ? config_.sync.retention_timeout
                                                                            : config_.sync.progress_timeout));
  update_log_retention();
  load_rollback_report();
  divergence_ = volume_->get_superblock().divergence();
  // This reason is not stored, because a corrected configuration file removes it.
  if (divergence_.empty()) divergence_ = directory_->describe_wrong_initialization();
  next_wait_log_time_ = environment_.get_time() + std::chrono::seconds(1);
  environment_.write_log(
      LogLevel::info,
      fmt::format(
          "recovering: is_initialized {}, is_disk_current {}, term {}, last_index {}, applied_index {}",
          metadata->is_initialized, handled_status_.is_disk_current, metadata->term.value,
          metadata->last_index.value, state->applied.index.value));
  return {};
}

Result<void> Node::load_map() {
  const auto scan_map = [this](const map::StoreVisitor& visit) {
    return scan_family(*get_store()->create_snapshot(), Family::map, "",
                       [&](std::string_view key, std::string_view value) {
                         visit(key, value);
                         return true;
                       });
  };
  return map_service_.load_map(scan_map, environment_.get_time());
}

void Node::handle_monitor_message(const std::string& monitor_name, const Message& message) {
  const std::optional<consensus::MonitorId> sender = directory_->register_peer(monitor_name);
  const Result<void> result = sender ? dispatch_monitor_message(*sender, message)
                                     : make_error(ErrorCode::permission_denied, "it is not another monitor");
  if (result) return;
  environment_.write_log(LogLevel::warning,
                         fmt::format("ignored a message from {}: {}", monitor_name, result.error().message));
}

Result<void> Node::dispatch_monitor_message(consensus::MonitorId sender, const Message& message) {
  const std::string& name = directory_->get_name(sender);
  if (map::is_map_message(message)) {
    if (!directory_->is_member(name)) return make_error(ErrorCode::permission_denied, "it is not a member");
    map_service_.handle_message(name, message, environment_.get_time());
    return {};
  }
  const Result<PeerMessageKind> kind = decode_peer_header(config_.cluster_id, message);
  SEQLINK_RETURN_IF_ERROR(kind);
  const Result<void> admitted = feature_gate_.admit_peer(name, decode_supported_version(message));
  // A probe can show that this monitor has formed a second cluster, beside one that is not upgraded yet.
  if (*kind != PeerMessageKind::peer_probe) SEQLINK_RETURN_IF_ERROR(admitted);
  // A stopped node still refuses syncs, and its transport still needs the revoked keys.
  if (is_stopped() && *kind != PeerMessageKind::sync_request && *kind != PeerMessageKind::announcement &&
      *kind != PeerMessageKind::revoked_keys) {
    return {};
  }
  switch (*kind) {
    case PeerMessageKind::consensus:
      return consensus::decode_message(message.payload).map([&](const consensus::PeerMessage& decoded) {
        handle_consensus_message(sender, decoded);
      });
    case PeerMessageKind::entry_fragment:
    case PeerMessageKind::staging_query:
    case PeerMessageKind::staging_reply:
    case PeerMessageKind::staged_append:
      return handle_staging_message(sender, *kind, message);
    case PeerMessageKind::announcement:
      return dispatch_proto<proto::Announcement>(
          message, [&](const auto& body) { handle_announcement(sender, body); });
    case PeerMessageKind::peer_probe:
      return dispatch_proto<proto::PeerProbe>(message,
                                              [&](const auto& body) { handle_peer_probe(sender, body); });
    case PeerMessageKind::peer_echo:
      return dispatch_proto<proto::PeerEcho>(message, [&](const auto& body) {
        latency_.record_echo(sender, std::chrono::nanoseconds(body.send_clock_ns()));
      });
    case PeerMessageKind::forwarded_request:
      if (!directory_->is_member(name)) return make_error(ErrorCode::permission_denied, "it is not a member");
      return decode_forwarded_message(message).map([&](const ForwardedMessage& forwarded) {
        client_service_->handle_message(make_forwarded_name(forwarded.client_name, name),
                                        forwarded.client_keys, forwarded.message);
      });
    case PeerMessageKind::forwarded_response:
      if (!directory_->is_member(name)) return make_error(ErrorCode::permission_denied, "it is not a member");
      return decode_forwarded_message(message).map([&](ForwardedMessage forwarded) {
        client_service_->handle_forwarded_response(name, std::move(forwarded));
      });
    case PeerMessageKind::read_index_request:
      if (!directory_->is_member(name)) return make_error(ErrorCode::permission_denied, "it is not a member");
      return dispatch_proto<proto::ReadIndex>(
          message, [&](const auto& body) { client_service_->handle_read_index_request(name, body); });
    case PeerMessageKind::read_index_reply:
      return dispatch_proto<proto::ReadIndex>(
          message, [&](const auto& body) { client_service_->handle_read_index_reply(body); });
    case PeerMessageKind::revoked_keys_request:
      revocations_.handle_request(name);
      return {};
    case PeerMessageKind::revoked_keys:
      return dispatch_proto<proto::RevokedKeys>(
          message, [&](const auto& body) { revocations_.handle_reply(name, body); });
    case PeerMessageKind::sync_request:
      if (!directory_->is_member(name)) return make_error(ErrorCode::permission_denied, "it is not a member");
      return dispatch_proto<proto::SyncRequest>(
          message, [&](const auto& body) { provider_.handle_request(name, body); });
    case PeerMessageKind::sync_release:
      return dispatch_proto<proto::SyncEnd>(message,
                                            [&](const auto& body) { provider_.handle_release(name, body); });
    case PeerMessageKind::sync_manifest:
      return dispatch_proto<proto::SyncManifest>(
          message, [&](const auto& body) { requester_.handle_manifest(name, body); });
    case PeerMessageKind::sync_refusal:
      return dispatch_proto<proto::SyncEnd>(message,
                                            [&](const auto& body) { requester_.handle_refusal(name, body); });
    case PeerMessageKind::sync_chunk:
      if (std::optional<SyncChunk> chunk = decode_chunk(message.payload)) {
        requester_.handle_chunk(name, std::move(*chunk));
        return {};
      }
      break;
  }
  return make_error(ErrorCode::protocol_error,
                    fmt::format("malformed message of kind {}", static_cast<int>(*kind)));
}

void Node::handle_consensus_message(consensus::MonitorId sender, const consensus::PeerMessage& message) {
  if (message.lists) directory_->add_contacts(message.lists->latest);
  entry_sender_.record_run_id(sender, message.run_id);
  replica_->handle_message(sender, message, environment_.get_time());
  handle_role_change();
}

// The sender need not be a member: the entries that this monitor lacks may add it.
Result<void> Node::handle_staging_message(consensus::MonitorId sender, PeerMessageKind kind,
                                          const Message& message) {
  if (kind == PeerMessageKind::entry_fragment)
    return entry_receiver_.handle_fragment(message, environment_.get_time());
  if (kind == PeerMessageKind::staged_append) {
    return entry_receiver_.take_append(message).map([&](const std::optional<consensus::PeerMessage>& append) {
      if (append) handle_consensus_message(sender, *append);
    });
  }
  return dispatch_proto<proto::StagingRound>(message, [&](const proto::StagingRound& round) {
    if (kind == PeerMessageKind::staging_reply) return entry_sender_.handle_reply(sender, round);
    environment_.send_to_monitor(directory_->get_name(sender),
                                 make_peer_message(config_.cluster_id, PeerMessageKind::staging_reply,
                                                   entry_receiver_.answer_query(round)));
  });
}

void Node::handle_monitor_disconnect(const std::string& monitor_name) {
  map_service_.handle_disconnect(monitor_name, environment_.get_time());
  // The directory keeps each name permanently, and each session of a client has a new one.
  if (get_certificate_name(monitor_name) != monitor_name || get_peer_role(monitor_name) != PeerRole::monitor)
    return;
  client_service_->handle_monitor_disconnect(monitor_name);
  const std::optional<consensus::MonitorId> peer = directory_->register_peer(monitor_name);
  if (!peer || is_stopped()) return;
  if (peer == handled_status_.leader) disconnected_leader_ = peer;
  replica_->handle_disconnect(*peer, environment_.get_time());
  handle_role_change();
}

void Node::handle_monitor_reset(const std::string& monitor_name) {
  // A new process takes its report's age from its wall clock, which may have been stepped.
  if (monitor_name == rollback_report_sender_) rollback_report_sender_.clear();
  if (monitor_name == get_followed_leader()) client_service_->handle_leader_reset();
  client_service_->handle_follower_reset(monitor_name);
  handle_monitor_disconnect(monitor_name);
  peers_.erase(monitor_name);
  requester_.handle_session_reset(monitor_name);
}

void Node::handle_client_message(const std::string& client_name, const Message& message,
                                 const ClientKeys& client_keys) {
  if (map::is_map_message(message))
    return map_service_.handle_client_message(client_name, message, environment_.get_time(), client_keys);
  if (client::get_message_type(message) == client::MessageType::directory)
    return handle_revocation_report(client_name, client_keys, message);
  client_service_->handle_message(client_name, client_keys, message);
}

void Node::handle_client_reset(const std::string& client_name) {
  map_service_.handle_session_reset(client_name);
  client_service_->handle_client_reset(client_name);
}

void Node::handle_tick() {
  log_wait_reason();
  record_rollback_reports();
  backups_.expire_transfers();
  provider_.review_transfers();
  entry_sender_.handle_tick();
  entry_receiver_.discard_expired_entries(environment_.get_time());
  if (is_stopped()) return;
  replica_->handle_tick(environment_.get_time());
  membership_service_->advance_requests(store_state_.applied.index);
  handle_role_change();
  client_service_->handle_tick();
  commit_lost_revocations_if_due();
  start_map_history_if_due();
  if (is_leader()) feature_gate_.propose_if_supported(*replica_, store_state_.applied.term);
  if (is_leader() && feature_gate_.get_enabled_version() >= kEventFeatureVersion)
    membership_service_->propose_events();
  address_verifier_.check_learners(*replica_);
  probe_peers_if_due();
  start_transfer_if_ready();
  requester_.handle_tick();
  map_service_.handle_tick(environment_.get_time());
  send_announcements();
  update_peer_spaces();
  store_rollback_report_if_due();
  flush_store_if_due();
  expire_retry_records_if_due();
  disk_repair_.handle_tick(*replica_, {store_state_, submitted_index_, flushed_index_,
                                       sync_start_time_ || !waiting_batches_.empty()});
  latency_.set_apply_blocked(disk_repair_.is_apply_paused());
}

void Node::flush() {
  revocations_.add_policy(client_service_->get_access_policy());
  do {
    if (is_stopped()) return;
    has_new_proposal_ = false;
    client_service_->propose_staged_writes();
    Result<consensus::Ready> ready = replica_->take_ready(environment_.get_time());
    if (!ready) return handle_storage_error(ready.error());
    if (const Result<void> stored = store_write_marker(ready->write_marker); !stored)
      return handle_storage_error(stored.error());
    directory_->publish_changes();
    handle_role_change();
    if (ready->write) write_log(std::move(*ready->write));
    for (consensus::OutgoingMessage& outgoing : ready->messages)
      entry_sender_.send_consensus_message(outgoing.recipient, std::move(outgoing.message));
    entry_sender_.advance_transfers(*replica_);
    apply_committed_entries(std::move(ready->committed_entries));
    for (; !waiting_batches_.empty() && waiting_batches_.front().back().entry.index <= ready->apply_limit;
         waiting_batches_.pop_front())
      submit_batch(std::move(waiting_batches_.front()));
    if (ready->confirmed_reads) client_service_->handle_confirmed_reads(*ready->confirmed_reads);
    client_service_->start_reads();
    if (ready->sync_request) start_sync(*ready->sync_request);
    if (!ready->fetched_entries.empty())
      disk_repair_.handle_fetched_entries(*replica_, std::move(ready->fetched_entries));
    map_service_.handle_tick(environment_.get_time());
  } while (has_new_proposal_);
}

std::optional<consensus::RecordedLists> Node::take_unrecorded_lists() {
  const consensus::LogIdentity identity = handled_status_.log_identity;
  const consensus::Membership& committed = replica_->get_committed_membership();
  const consensus::Membership& latest = replica_->get_membership();
  if (!identity.is_committed() ||
      std::tie(identity.id, committed, latest) ==
          std::tie(recorded_lists_.log_id, recorded_lists_.committed, recorded_lists_.latest))
    return std::nullopt;
  return recorded_lists_ = {identity.id, committed, latest};
}

void Node::write_log(consensus::LogWrite write) {
  const consensus::LogIndex base_index = write.metadata.base.index;
  write.metadata.committed_state =
      encode_committed_state(handled_status_.log_identity.id, replica_->get_committed_membership());
  const WriteMarker marker = advance_marker(write_marker_, write.metadata);
  latency_.start_operation(Lane::log);
  // With other voters, a lost end of the log is a stale disk, which they repair.
  const bool is_only_copy = !write.entries.empty() && replica_->get_membership().count_voters() == 1;
  environment_.run_task(
      Lane::log,
      [&volume = *volume_, write = std::move(write), is_only_copy,
       lists = take_unrecorded_lists()]() -> Result<void> {
        SEQLINK_RETURN_IF_ERROR(volume.get_log().write_log(write));
        if (is_only_copy) SEQLINK_RETURN_IF_ERROR(volume.get_log().sync_end_record());
        // After the log, so that the superblock names no fork that was never durable.
        return lists ? volume.store_recorded_lists(*lists, write.metadata.initial_membership)
                     : Result<void>{};
      },
      [this, base_index, marker, start_time = environment_.get_time()](const Result<void>& result) {
        if (!result) return handle_storage_error(result.error());
        if (is_stopped()) return;
        latency_.finish_operation(Lane::log);
        ++counters_.log_write_count;
        counters_.log_write_time += environment_.get_time() - start_time;
        if (std::exchange(durable_base_index_, base_index) < base_index) {
          environment_.write_log(LogLevel::info,
                                 fmt::format("trimmed the log through index {}", base_index.value));
          run_maintenance(
              [&log = volume_->get_log(), base_index] { return log.discard_trimmed_entries(base_index); });
        }
        write_marker_ = marker;
        replica_->handle_write_completed(environment_.get_time());
        handle_role_change();
      },
      CompletionCost::low);
}

void Node::apply_committed_entries(std::vector<consensus::Entry> entries) {
  if (!entries.empty()) returned_index_ = entries.back().index;
  if (disk_repair_.is_apply_paused() || !held_entries_.empty()) {
    std::ranges::move(entries, std::back_inserter(held_entries_));
    if (disk_repair_.is_apply_paused()) return;
    entries = std::exchange(held_entries_, {});
  }
  if (entries.empty()) return;
  submitted_index_ = entries.back().index;
  submitted_term_ = entries.back().term;
  std::vector<CommittedEntry>& batch = waiting_batches_.emplace_back();
  batch.reserve(entries.size());
  for (consensus::Entry& entry : entries) {
    CommittedEntry& committed = batch.emplace_back(CommittedEntry{.entry = std::move(entry)});
    feature_gate_.handle_committed_entry(committed.entry);
    if (is_access_change(committed.entry)) access_change_index_ = committed.entry.index;
    if (const auto command = match_command(committed.entry, CommandKind::map)) {
      committed.map_writes = map_service_.apply_command(*command, environment_.get_time());
    }
  }
}

void Node::submit_batch(std::vector<CommittedEntry> batch) {
  if (disk_repair_.is_apply_blocked()) return;
  std::uint64_t batch_bytes = 0;
  for (const CommittedEntry& committed : batch) batch_bytes += get_charged_bytes(committed.entry);
  const CompletionCost cost = batch.size() == 1 ? CompletionCost::low : CompletionCost::high;
  environment_.run_task(
      Lane::apply,
      [&volume = *volume_, batch = std::move(batch)] { return apply_entries(*volume.get_store(), batch); },
      [this, batch_bytes](const Result<std::vector<AppliedEntry>>& applied) {
        if (!applied) return handle_apply_error(applied.error());
        store_state_ = applied->back().state;
        counters_.applied_entry_count += applied->size();
        counters_.applied_bytes += batch_bytes;
        unflushed_bytes_ += batch_bytes;
        for (const AppliedEntry& entry : *applied) cross_check_.record_local_state(entry.state);
        review_cross_check();
        if (is_stopped()) return;
        replica_->handle_applied(store_state_.applied.index);
        client_service_->handle_applied_entries(*applied);
      },
      cost);
}

bool Node::can_forward_to(const std::string& leader_name) const {
  const auto peer = peers_.find(leader_name);
  return !is_stopped() && peer != peers_.end() && peer->second.announcement.serves_forwarded_requests() &&
         handled_status_.leader == consensus::get_monitor_id(leader_name);
}

void Node::handle_membership_request(const std::string& client_name, const ClientKeys& client_keys,
                                     std::string_view request, MembershipService::Responder respond) {
  const auto serve_request = [=, this, request = std::string(request)](const Result<void>& checked) {
    if (!checked) return respond(tl::make_unexpected(checked.error()));
    if (is_stopped()) return respond(make_error(ErrorCode::unavailable, "the monitor has failed"));
    membership_service_->handle_request(client_name, request, respond);
  };
  if (!MembershipService::is_recovery_request(client_name, request)) return serve_request({});
  recovery_gate_->check_client(client_name, client_keys, serve_request);
}

void Node::stop_serving() {
  membership_service_->fail_pending_requests();
  client_service_->fail_pending_requests();
  map_service_.set_leader("", handled_status_.term.value, environment_.get_time());
  provider_.review_transfers();
}

void Node::handle_storage_error(const Error& error) {
  if (failure_) return;
  failure_ = error;
  // The store's unflushed batches may be the last copy of damaged entries. If this fails, the log remains.
  if (error.code == ErrorCode::corrupt_data) {
    std::ignore = get_store()->sync_writes();
    failure_->message += "; the next start repairs the disk";
  }
  environment_.write_log(LogLevel::error, "stopping after a storage error: " + failure_->message);
  stop_serving();
}

// The log still counts toward commits and elections, as that of a monitor whose store hangs. So one intact
// store keeps the cluster available.
void Node::handle_apply_error(const Error& error) {
  if (disk_repair_.is_apply_blocked()) return;  // Each batch after the failed one fails too.
  if (error.code != ErrorCode::corrupt_data) return handle_storage_error(error);
  disk_repair_.handle_failed_apply(error);
}

void Node::handle_client_read_error(const Error& error) {
  if (error.code != ErrorCode::corrupt_data) return handle_storage_error(error);
  disk_repair_.handle_failed_read(error);
}

bool Node::send_map_message(const std::string& peer_name, const Message& message) {
  if (peer_name.starts_with("monitor.")) {
    environment_.send_to_monitor(peer_name, message);
    return true;
  }
  // A subscriber whose heartbeats wait behind the whole map would change its monitor, and need the map again.
  Message routed = message;
  if (message.payload.size() <= map::UpdatePacer::kMaxSmallUpdateBytes)
    routed.channel = client::kControlChannel;
  return environment_.try_send_to_client(peer_name, std::move(routed));
}

// Neither term decreases along the log, so the sum reaches the leader's only if both do.
std::uint64_t Node::get_directory_version() const {
  return static_cast<std::uint64_t>(client_service_->get_access_policy()->revocations_size()) +
         replica_->get_committed_membership().index.value;
}

void Node::propose_map_change(std::string command, const map::proto::EventBatch& events) {
  if (events.events().empty() || feature_gate_.get_enabled_version() < kEventFeatureVersion)
    return propose_map_command(std::move(command));
  const std::string encoded_events = encode_event_batch(events, environment_.get_wall_time());
  if (!is_stopped() && replica_->propose_entry(encode_described_map_command(encoded_events, command)))
    has_new_proposal_ = true;
}

void Node::propose_map_command(std::string command) {
  if (!is_stopped() && replica_->propose_entry(encode_command(CommandKind::map, command)))
    has_new_proposal_ = true;
}

}  // namespace seqlink::monitor
