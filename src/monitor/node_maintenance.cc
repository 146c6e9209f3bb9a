// The node's periodic work: watching the disk's space, flushing the store so that the log can be trimmed,
// and expiring retry records.
#include <algorithm>

#include "client/protocol.h"
#include "common/result.h"
#include "monitor/node.h"
#include "monitor/offline/overlay_database.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

constexpr int kSamplesPerLifetime = 10;
constexpr std::size_t kMaxExpiredClientsPerEntry = 1024;

Payload encode_expiry(consensus::LogIndex idle_index, const std::string& client_ids) {
  return encode_command(CommandKind::expire, encode_integer(idle_index.value) + client_ids);
}

// RocksDB compacts after a number of flushes, whatever their size, so a flush needs a minimum of data.
std::uint64_t get_min_flush_bytes(const consensus::Config& config) { return config.retained_log_bytes / 16; }

Result<consensus::Position> read_last_position(LogStorage& log, const consensus::LogMetadata& metadata) {
  if (metadata.last_index == metadata.base.index) return metadata.base;
  return log.read_entries({metadata.last_index, metadata.last_index}, SIZE_MAX)
      .map([](const std::vector<consensus::Entry>& entries) { return entries.back().get_position(); });
}

}  // namespace

void Node::run_maintenance(std::function<Result<void>()> task) {
  environment_.run_task(Lane::maintenance, std::move(task), [this](const Result<void>& result) {
    if (!result) handle_storage_error(result.error());
  });
}

// This is also the probe of Lane::apply.
void Node::measure_space() {
  if (!latency_.start_operation(Lane::apply)) return;
  const std::uint64_t log_bytes = replica_->get_status().log_bytes;
  // The log may be the only intact copy of the records, so a shortage then stops the writes instead.
  const bool is_log_needed = disk_repair_.get_needed_index(*replica_).has_value();
  space_guard_.start_measurement(
      {.applied = store_state_.applied,
       .store_bytes = store_state_.digest.byte_count,
       .unflushed_bytes = unflushed_bytes_ + flushing_bytes_.value_or(0),
       .min_flush_bytes = get_min_flush_bytes(config_.consensus),
       .log_bytes = log_bytes,
       .min_log_bytes = is_log_needed ? log_bytes : config_.consensus.get_trim_step_bytes()},
      [this] { latency_.finish_operation(Lane::apply); });
}

void Node::update_peer_spaces() {
  std::map<std::string, proto::DiskSpace> spaces;
  for (const consensus::FollowerStatus& follower : replica_->get_followers(environment_.get_time())) {
    const std::string& name = directory_->get_name(follower.id);
    if (follower.is_active && has_recent_announcement(name) && peers_.at(name).announcement.has_space())
      spaces[name] = peers_.at(name).announcement.space();
  }
  space_guard_.set_peer_spaces(std::move(spaces));
}

void Node::flush_store_if_due() {
  const bool is_urgent = space_guard_.is_space_short() || environment_.get_time() >= next_store_flush_time_;
  const consensus::Config& config = config_.consensus;
  if (unflushed_bytes_ >= (is_urgent ? get_min_flush_bytes(config) : config.retained_log_bytes / 2))
    flush_store();
}

void Node::flush_store() {
  if (flushing_bytes_ || store_state_.applied.index == flushed_index_) return;
  flushing_bytes_ = std::exchange(unflushed_bytes_, 0);
  next_store_flush_time_ = environment_.get_time() + config_.store_flush_interval;
  // If a sync replaces the store meanwhile, the new one is durable at a higher index.
  environment_.run_task(
      Lane::maintenance, [&volume = *volume_] { return volume.get_store()->sync_writes(); },
      [this, index = store_state_.applied.index](const Result<void>& result) {
        flushing_bytes_.reset();
        if (!result) return handle_storage_error(result.error());
        if (index <= flushed_index_ || is_stopped()) return;
        flushed_index_ = index;
        replica_->handle_store_durable(index);
      });
}

Result<void> Node::finish_writes() {
  if (disk_repair_.is_store_behind_log()) return {};
  SEQLINK_RETURN_IF_ERROR(get_store()->sync_writes());
  Result<consensus::LogMetadata> metadata = volume_->get_log().read_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  // Until it has recovered, a monitor may lack what an earlier process applied.
  if (!metadata->may_apply_ahead || replica_->get_status().role == consensus::Role::recovering) return {};
  metadata->may_apply_ahead = false;
  consensus::LogWrite write{.metadata = *metadata};
  // The next start would discard a log that ends before the store. store_state_ can lack the last batch.
  const Result<StoreState> state = read_store_state(*get_store()->create_snapshot());
  SEQLINK_RETURN_IF_ERROR(state);
  if (state->applied.index > metadata->last_index && state->applied.term <= metadata->term) {
    const Result<consensus::Position> last_position = read_last_position(volume_->get_log(), *metadata);
    SEQLINK_RETURN_IF_ERROR(last_position);
    auto entries = replica_->read_unwritten_entries(*last_position, state->applied);
    SEQLINK_RETURN_IF_ERROR(entries);
    // This monitor has acknowledged none of them, so write_id stays that of the write marker.
    write.entries = std::move(*entries);
    write.metadata.last_index.value += write.entries.size();
  }
  return volume_->get_log().write_log(write);
}

void Node::expire_retry_records_if_due() {
  // An entry that was applied at a sample's time was proposed before it, so no wall clock is needed.
  const TimePoint now = environment_.get_time();
  auto& samples = applied_index_samples_;
  if (!samples.empty() && now - samples.back().first < config_.retry_record_lifetime / kSamplesPerLifetime)
    return;
  samples.emplace_back(now, consensus::LogIndex{store_state_.get_version()});
  if (samples.size() <= kSamplesPerLifetime) return;
  const consensus::LogIndex idle_index = samples.front().second;
  samples.pop_front();
  if (is_leader() && !disk_repair_.is_apply_paused()) propose_expiry(idle_index, "");
}

void Node::propose_expiry(consensus::LogIndex idle_index, const std::string& after_client_id) {
  environment_.run_task(
      Lane::maintenance,
      [&volume = *volume_, idle_index, after_client_id]() -> Result<std::string> {
        const std::shared_ptr<const Snapshot> snapshot = volume.get_store()->create_snapshot();
        Result<std::string> client_ids =
            list_idle_clients(*snapshot, idle_index, after_client_id, kMaxExpiredClientsPerEntry);
        if (!client_ids || client_ids->empty()) return client_ids;
        return apply_command_to_overlay(snapshot, encode_expiry(idle_index, *client_ids))
            .map([&](const AppliedEntry&) { return *client_ids; });
      },
      [this, idle_index](const Result<std::string>& client_ids) {
        if (!client_ids && client_ids.error().code == ErrorCode::corrupt_data)
          return disk_repair_.handle_failed_read(client_ids.error());
        if (!client_ids) return handle_storage_error(client_ids.error());
        if (client_ids->empty() || is_stopped()) return;
        // After a refused proposal, the next sample tries again.
        if (!replica_->propose_entry(encode_expiry(idle_index, *client_ids))) return;
        propose_expiry(idle_index, client_ids->substr(client_ids->size() - client::kClientIdBytes));
      });
}

}  // namespace seqlink::monitor
