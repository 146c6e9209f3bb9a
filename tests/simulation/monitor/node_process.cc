#include "simulation/monitor/node_process.h"

#include <fmt/core.h>

#include "common/assert.h"
#include "map/events.pb.h"
#include "map/map_message.h"
#include "monitor/offline/offline.h"
#include "monitor/storage/encoding.h"
#include "monitor/storage/history_start.h"

namespace seqlink::monitor_simulation {
namespace {

// From the first event on, each changed daemon of an epoch is the subject of an event of that epoch, no event
// repeats, and none is of an epoch that was never committed. Returns the violation, or "".
std::string check_events(const monitor::Snapshot& snapshot, std::uint64_t& described_epoch_count) {
  std::map<std::uint64_t, std::set<std::string>> subjects_by_epoch;
  std::set<std::string> encoded_events;
  std::string violation;
  const auto add_event = [&](std::string_view, std::string_view stored) {
    stored.remove_prefix(sizeof(std::uint64_t));
    const auto event = monitor::parse_proto<map::proto::Event>(stored).value();
    if (event.map_epoch() == 0) return true;
    if (!encoded_events.emplace(stored).second) violation = "an event repeats";
    subjects_by_epoch[event.map_epoch()].insert(event.subjects().begin(), event.subjects().end());
    return true;
  };
  SEQLINK_ASSERT(monitor::scan_prefix(snapshot, monitor::Family::event, "e", "", add_event).has_value());
  if (subjects_by_epoch.empty()) return violation;
  const std::uint64_t first_epoch = subjects_by_epoch.begin()->first;
  std::uint64_t last_epoch = 0;
  const auto check_epoch = [&](std::string_view, std::string_view command) {
    const map::proto::MapUpdate update = map::decode_map_message(command).value().update();
    last_epoch = update.epoch();
    if (update.epoch() < first_epoch || update.epoch() != update.base_epoch() + 1) return true;
    ++described_epoch_count;
    const auto subjects = subjects_by_epoch.find(update.epoch());
    for (const std::string& record : update.records()) {
      if (subjects == subjects_by_epoch.end() || !subjects->second.contains(map::decode_record(record)->name))
        violation = fmt::format("a change of epoch {} has no event", update.epoch());
    }
    return true;
  };
  SEQLINK_ASSERT(monitor::scan_prefix(snapshot, monitor::Family::map, "epoch/", "", check_epoch).has_value());
  return subjects_by_epoch.rbegin()->first > last_epoch ? "an event is of a future epoch" : violation;
}

}  // namespace
namespace {

using monitor::PeerMessageKind;

constexpr const char* kClusterId = "simulation";
static_assert(monitor::kLaneCount <= Cluster::kLaneCount);

PacketKind classify_message(const Message& message) {
  if (map::is_map_message(message)) return kOtherKind;
  switch (monitor::decode_peer_header(kClusterId, message).value()) {
    case PeerMessageKind::consensus:
    case PeerMessageKind::staged_append:
      return get_kind(consensus::decode_message(message.payload).value().type);
    case PeerMessageKind::sync_request:
      return kSyncRequestKind;
    case PeerMessageKind::sync_manifest:
      return kSyncManifestKind;
    case PeerMessageKind::sync_chunk:
      return kSyncChunkKind;
    default:
      return kOtherKind;
  }
}

template <typename Proto>
std::uint64_t get_transfer_id(const Message& message) {
  return monitor::parse_proto<Proto>(message.payload.get_text()).value().transfer_id();
}

}  // namespace

NodeProcess::NodeProcess(Cluster& cluster, MonitorId id, History& history, RollingUpgrade& upgrade,
                         ClientReceiver receive_as_client)
    : cluster_(cluster),
      id_(id),
      history_(history),
      upgrade_(upgrade),
      receive_as_client_(std::move(receive_as_client)) {
  for (MonitorId member = 0; member < cluster.get_machine_count(); ++member) {
    names_.push_back(Cluster::make_member(cluster.get_monitor_id(member)).name);
  }
}

void NodeProcess::initialize_disk(const consensus::Membership& membership) {
  erase_disk();
  rollback_model_.forget_images();
  SEQLINK_ASSERT(monitor::initialize_disk(disk_, {kClusterId, names_[id_]}, membership).has_value());
}

void NodeProcess::edit_log(const std::function<void(consensus::LogWrite&)>& edit) {
  const auto volume = monitor::Volume::open(disk_, std::nullopt, monitor::OpenMode::read_write).value();
  consensus::LogWrite write{.metadata = volume->get_log().read_metadata().value()};
  edit(write);
  SEQLINK_ASSERT(volume->get_log().write_log(write).has_value());
}

void NodeProcess::accept_lost_writes() {
  const auto volume = monitor::Volume::open(disk_, std::nullopt, monitor::OpenMode::read_write).value();
  SEQLINK_ASSERT(monitor::accept_lost_writes(*volume, cluster_.get_wall_time(), draw_random()).has_value());
}

monitor::DiskOwner NodeProcess::get_disk_owner() const { return {kClusterId, names_[id_]}; }

void NodeProcess::submit_membership_request(const client::proto::MembershipRequest& request,
                                            const std::string& client_name) {
  client::proto::Request envelope;
  envelope.set_client_id(std::string(client::kClientIdBytes, 'm'));
  envelope.set_request_number(1);
  envelope.set_first_pending_number(1);
  envelope.set_membership(request.SerializeAsString());
  node_->handle_client_message(client_name, client::encode_message(client::MessageType::request, envelope));
}

void NodeProcess::force_recovery(const RecoveryRequest& command) {
  client::proto::MembershipRequest request;
  request.set_operation(client::proto::MembershipRequest::RECOVER);
  for (const MonitorId id : command.monitors) request.add_reachable_names(names_[id]);
  using std::chrono::microseconds;
  client::proto::RecoveryScope& scope = *request.mutable_recovery_scope();
  scope.set_incarnation(incarnation_.value);
  scope.set_deadline_us(std::chrono::floor<microseconds>(command.deadline.time_since_epoch()).count());
  scope.set_wall_time_us(command.time.time_since_epoch().count());
  scope.set_highest_term(command.highest_term.value);
  scope.set_history_id(command.id.value);
  submit_membership_request(request);
}

void NodeProcess::change_membership(MonitorId id, bool is_added) {
  client::proto::MembershipRequest request;
  request.set_operation(is_added ? client::proto::MembershipRequest::ADD
                                 : client::proto::MembershipRequest::REMOVE);
  request.set_name(names_[id]);
  request.set_address(Cluster::make_member(id).address);
  submit_membership_request(request);
}

void NodeProcess::start_process(const consensus::Membership& configured) {
  std::map<std::string, std::string> addresses;
  for (const auto& [id, member] : configured.members) addresses[member.name] = member.address;
  const ClusterSettings& settings = cluster_.settings;
  monitor::NodeConfig config{.cluster_id = kClusterId,
                             .name = names_[id_],
                             .monitor_addresses = addresses,
                             .consensus = cluster_.get_consensus_config(),
                             .sync = {.chunk_bytes = settings.sync_chunk_bytes,
                                      .window_chunks = settings.sync_window_chunks,
                                      .progress_timeout = settings.consensus.copy_timeout,
                                      .idle_timeout = 4 * settings.consensus.copy_timeout,
                                      .extends_log_limit = settings.extends_log_limit},
                             .watches = {.progress_bytes = settings.consensus.retained_log_bytes / 16,
                                         .recent_key_bytes = settings.consensus.cache_bytes}};
  config.space = settings.space;
  config.max_inline_entry_bytes = settings.max_inline_entry_bytes;
  config.disk_verification_interval =
      settings.disk_verification_interval.value_or(config.disk_verification_interval);
  incarnation_ = incarnation_.get_next();
  auto node = monitor::Node::create(config, disk_, *this);
  if (!node) return write_log(LogLevel::error, node.error().message);
  node_ = std::move(*node);
  if (rollback_model_.observe_start(get_replica().get_metadata(), write_marker == 0))
    cluster_.scheduler.report_violation(
        fmt::format("stale_disk_counts: monitor {} ignores its write marker", id_));
  upgrade_.choose_release(cluster_.scheduler, id_, *node_);
  is_stopped_at_start_ = node_->is_stopped();
  has_started_with_edited_list_ = cluster_.has_edited_list(id_);
  if (cluster_.is_foreign(id_) && !cluster_.has_old_disk(id_) && configured.members.size() > 2 &&
      !node_->is_stopped())
    cluster_.scheduler.report_violation(
        fmt::format("second_cluster: machine {} ignores its configured list", id_));
  sample_store();
}

// Any other stop, such as a failed cross-check, is a failure.
bool NodeProcess::has_conflict() const {
  if (!node_ || !node_->is_stopped() || node_->get_failure()) return false;
  const bool has_wrong_list = has_started_with_edited_list_ && get_replica().get_metadata().write_id == 0;
  return get_replica().get_status().excluding_fork || cluster_.is_foreign(id_) || has_wrong_list ||
         (is_stopped_at_start_ && cluster_.checker.coverage.conflict_count > 0);
}

bool NodeProcess::ignores_other_log() const {
  return !node_ || !node_->is_stopped() ||
         node_->get_status().wait_reason().find("separate `init`") == std::string::npos;
}

// A separate cluster must stop once another monitor of a running one reports that its name votes there.
void NodeProcess::check_foreign_monitor(const Packet& packet) {
  if (node_->is_stopped() || names_[packet.sender] == names_[id_] || cluster_.is_foreign(packet.sender) ||
      map::is_map_message(packet.message) ||
      monitor::decode_peer_header(kClusterId, packet.message) != PeerMessageKind::peer_probe) {
    return;
  }
  const auto probe =
      monitor::parse_proto<monitor::proto::PeerProbe>(packet.message.payload.get_text()).value();
  const auto initial = consensus::decode_membership(probe.initial_membership()).value();
  const auto committed = consensus::decode_membership(probe.committed_membership()).value();
  if (probe.has_entries() && initial.members.size() > 1 && committed.has_voter(cluster_.get_monitor_id(id_)))
    cluster_.scheduler.report_violation(fmt::format("second_cluster: machine {} still serves", id_));
}

void NodeProcess::kill_process() {
  if (cluster_.checker.is_loss_allowed() && !has_failed()) sample_store();
  node_.reset();
  disk_.crash();
  permitted_transfers_.clear();
  learner_names_.clear();
  reached_names_.clear();
  sampled_sync_count_ = 0;
}

bool NodeProcess::is_complete() const {
  const consensus::ReplicaStatus status = get_replica().get_status();
  return status.is_initialized && !status.is_syncing && !status.copy_provider;
}

void NodeProcess::handle_packet(const Packet& packet) {
  if (packet.kind == kSyncRequestKind && is_complete()) {
    permitted_transfers_.insert(get_transfer_id<monitor::proto::SyncRequest>(packet.message));
  }
  node_->handle_monitor_message(names_[packet.sender],
                                upgrade_.translate_message(cluster_.scheduler, id_, packet.message));
  if (cluster_.is_foreign(id_) && !cluster_.has_old_disk(id_)) check_foreign_monitor(packet);
}

void NodeProcess::request_transfer(MonitorId requester) {
  monitor::proto::SyncRequest request;
  request.set_transfer_id(draw_random());
  handle_packet({requester, id_, kSyncRequestKind,
                 monitor::make_peer_message(kClusterId, PeerMessageKind::sync_request, request)});
}

void NodeProcess::send_to_monitor(const std::string& monitor_name, Message message) {
  const PacketKind kind = classify_message(message);
  if (kind == kSyncManifestKind &&
      !permitted_transfers_.contains(get_transfer_id<monitor::proto::SyncManifest>(message))) {
    cluster_.scheduler.report_violation(
        fmt::format("incomplete_provider: monitor {} started a transfer to {}", id_, monitor_name));
  }
  if (!map::is_map_message(message) &&
      monitor::decode_peer_header(kClusterId, message) == PeerMessageKind::entry_fragment &&
      node_->get_feature_gate().get_enabled_version() < monitor::kStagingFeatureVersion) {
    cluster_.scheduler.report_violation(fmt::format("early_feature: monitor {} staged an entry", id_));
  }
  const auto recipient = static_cast<MonitorId>(std::ranges::find(names_, monitor_name) - names_.begin());
  cluster_.send_to_monitor(
      {id_, recipient, kind, upgrade_.translate_message(cluster_.scheduler, id_, std::move(message))});
}

// A firewall refuses some attempts, although the learner's own connections work.
void NodeProcess::check_monitor_address(const std::string& monitor_name, const std::string& /*address*/,
                                        std::function<void(Result<void>)> done) {
  run_in_background(
      monitor::Lane::address_check, [] {},
      [this, monitor_name, done = std::move(done)] {
        if (cluster_.scheduler.draw_chance(200))
          return done(make_error(ErrorCode::connection_refused, "refused"));
        reached_names_.insert(monitor_name);
        done({});
      });
}

void NodeProcess::check_promotions() {
  const std::set<std::string> previous_names = std::exchange(learner_names_, {});
  if (get_replica().get_status().role != consensus::Role::leader) return;
  for (const auto& [id, member] : get_replica().get_membership().members) {
    if (!member.is_voter) {
      learner_names_.insert(member.name);
    } else if (previous_names.contains(member.name) && !reached_names_.contains(member.name)) {
      cluster_.scheduler.report_violation(fmt::format(
          "unreached_voter: monitor {} promoted {} without reaching its address", id_, member.name));
    }
  }
}

void NodeProcess::flush_output() {
  node_->flush();
  rollback_model_.observe_step(get_replica());
  check_promotions();
  if (!node_->is_stopped() &&
      node_->get_store_state().applied.index > get_replica().get_status().last_position.index)
    cluster_.scheduler.report_violation(
        fmt::format("store_beyond_log: monitor {} has a store that its log does not reach", id_));
  upgrade_.check_step(cluster_.scheduler, id_, names_[id_], *node_);
  const std::uint64_t sync_count = node_->get_counters().sync_count;
  if (std::exchange(sampled_sync_count_, sync_count) != sync_count) sample_store();
}

StoreSummary NodeProcess::get_store_summary() const {
  const monitor::StoreState& state = node_->get_store_state();
  return {state.applied, state.digest.high ^ state.digest.low};
}

void NodeProcess::sample_store() {
  if (cluster_.is_foreign(id_)) return;
  const auto snapshot = node_->get_store()->create_snapshot();
  const monitor::StoreState state = monitor::read_store_state(*snapshot).value();
  const Result<monitor::Digest> digest = monitor::compute_digest(*snapshot);
  if (!digest && cluster_.settings.disk_verification_interval) return;
  if (digest.value() != state.digest) {
    cluster_.scheduler.report_violation(
        fmt::format("diverged_store: the records of monitor {} at index {} do not match its digest", id_,
                    state.applied.index.value));
  }
  KeyValues& sample = history_.store_samples.emplace(state.get_version(), KeyValues())->second;
  const auto add_record = [&](std::string_view key, std::string_view stored) {
    const monitor::VersionedValue decoded = monitor::decode_versioned_value(stored, state.version_ranges);
    sample[std::string(key)] = {decoded.version, std::string(decoded.value)};
    return true;
  };
  SEQLINK_ASSERT(monitor::scan_family(*snapshot, monitor::Family::key_value, "", add_record).has_value());
  check_stored_bytes(*snapshot, sample);
  if (const std::string violation = check_events(*snapshot, cluster_.checker.coverage.described_epoch_count);
      !violation.empty())
    cluster_.scheduler.report_violation(fmt::format("wrong_events: monitor {}: {}", id_, violation));
  const auto add_epoch = [this](std::string_view key, std::string_view command) {
    history_.epoch_commands[std::stoull(std::string(key.substr(key.find('/') + 1)))].emplace(command);
    return true;
  };
  SEQLINK_ASSERT(monitor::scan_prefix(*snapshot, monitor::Family::map, "epoch/", "", add_epoch).has_value());
}

void NodeProcess::check_stored_bytes(const monitor::Snapshot& snapshot, const KeyValues& keys) {
  std::map<std::string, std::uint64_t> expected_totals;
  std::map<std::string, std::uint64_t> totals;
  bool has_dangling_record = false;
  const auto add_record = [&](std::string_view record_key, std::string_view value) {
    const std::string key(record_key.substr(1));
    if (record_key.starts_with('n')) {
      totals[key] = monitor::consume_integer<std::uint64_t>(value).value();
    } else if (record_key.starts_with('s')) {
      totals["results of " + key] = monitor::consume_integer<std::uint64_t>(value).value();
    } else if (record_key.starts_with('q')) {
      totals["pages of " + key] = monitor::consume_integer<std::uint64_t>(value).value();
    } else if (record_key.starts_with('p')) {
      ++expected_totals["pages of " + std::string(value)];
      has_dangling_record |=
          !snapshot.read_value(monitor::make_store_key(monitor::Family::retry, key)).value();
    } else if (record_key.starts_with('r')) {
      const std::uint64_t byte_count = monitor::consume_integer<std::uint64_t>(value).value();
      expected_totals["results of " + std::string(value)] += byte_count;
      const auto result = snapshot.read_value(monitor::make_store_key(monitor::Family::retry, key)).value();
      has_dangling_record |= result.value_or("").size() != byte_count;
    } else if (keys.contains(key)) {
      for (const std::string& name : {std::string(), std::string(value)})
        expected_totals[name] += kStoredKeyOverheadBytes + key.size() + keys.at(key).value.size();
    } else {
      has_dangling_record = true;
    }
    return true;
  };
  SEQLINK_ASSERT(monitor::scan_family(snapshot, monitor::Family::quota, "", add_record).has_value());
  cluster_.checker.coverage.charged_store_count += totals.empty() ? 0 : 1;
  if (has_dangling_record || totals != expected_totals)
    cluster_.scheduler.report_violation(
        fmt::format("wrong_stored_bytes: the totals of monitor {} differ from its keys", id_));
}

void NodeProcess::report_lease_end(std::uint64_t lease_id, std::uint64_t version) {
  if (cluster_.is_foreign(id_) || !history_.lease_end_versions.insert(version).second) return;
  Operation operation{.commit_index_at_end = version, .start_time = get_time(), .is_lease_end = true};
  *operation.request.mutable_transaction() = client::make_lease_revocation({lease_id});
  operation.response.emplace().set_index(version);
  history_.operations.push_back(std::move(operation));
  ++cluster_.checker.coverage.ended_lease_count;
}

void NodeProcess::write_log(LogLevel /*level*/, std::string_view text) {
  if (cluster_.scheduler.trace) cluster_.scheduler.trace(fmt::format("monitor {} logs: {}", id_, text));
}

}  // namespace seqlink::monitor_simulation
