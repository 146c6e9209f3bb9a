#include "monitor/repair/checkpoint_writer.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/result.h"
#include "monitor/offline/offline_volume.h"
#include "monitor/repair/store_copier.h"

namespace seqlink::monitor {
namespace {

// A clean stop waits for one chunk.
constexpr std::uint64_t kChunkBytes = std::uint64_t{8} << 20;
constexpr Duration kRetryInterval = std::chrono::minutes(1);
// Until the next checkpoint, the log, the store and its uncompacted files each grow by one interval.
constexpr std::uint64_t kReservedIntervalCount = 3;
constexpr Duration kMeasurementInterval = std::chrono::milliseconds(200);

Error make_space_error(std::uint64_t required_bytes, std::uint64_t available_bytes) {
  return {ErrorCode::io_error, fmt::format("it needs {} bytes of free space, and the disk has {}",
                                           required_bytes, available_bytes)};
}

}  // namespace

// Used only on Lane::stage, where a rebuild reads the checkpoint too. Closing a database can block.
class CheckpointWriter::Attempt {
 public:
  explicit Attempt(Volume& volume) : volume_(volume) {}

  // The flush keeps the checkpoint from being the only copy of a write whose log entry is damaged.
  Result<void> take_snapshot() {
    const std::shared_ptr<Database> store = volume_.get_store();
    source_ = store->create_snapshot();
    return store->sync_writes();
  }

  // Returns whether the copy is complete.
  Result<bool> copy_chunk() {
    if (!target_) SEQLINK_RETURN_IF_ERROR(create_target());
    const Result<std::optional<Digest>> digest = copier_->copy_records(kChunkBytes);
    SEQLINK_RETURN_IF_ERROR(digest);
    if (!*digest) return false;
    return verify_digest(**digest, state_.digest).map([] { return true; });
  }

  // Returns the ID of the copy, if one was created.
  std::optional<DatabaseId> close_databases() {
    copier_.reset();
    source_.reset();
    const std::optional<NumberedDatabase> target = std::exchange(target_, std::nullopt);
    return target ? std::optional(target->id) : std::nullopt;
  }

  [[nodiscard]] consensus::Position get_position() const { return state_.applied; }
  [[nodiscard]] std::uint64_t get_byte_count() const { return state_.digest.byte_count; }

 private:
  Result<void> create_target() {
    const Result<StoreState> state = read_store_state(*source_);
    SEQLINK_RETURN_IF_ERROR(state);
    state_ = *state;
    return volume_.create_staging_store().map([this](NumberedDatabase target) {
      copier_.emplace(*source_, *target_.emplace(std::move(target)).database);
    });
  }

  Volume& volume_;
  StoreState state_;
  std::shared_ptr<const Snapshot> source_;
  std::optional<NumberedDatabase> target_;
  std::optional<StoreCopier> copier_;
};

CheckpointWriter::CheckpointWriter(const consensus::Config& config, Volume& volume, Environment& environment,
                                   CheckpointHost& host)
    : own_id_(config.id),
      retained_log_bytes_(config.retained_log_bytes),
      max_retained_log_bytes_(config.max_retained_log_bytes),
      volume_(volume),
      environment_(environment),
      host_(host) {
  const proto::Checkpoint checkpoint = volume.get_superblock().checkpoint();
  if (checkpoint.database() != 0) position_ = {{checkpoint.term()}, {checkpoint.index()}};
  byte_count_ = checkpoint.byte_count();
}

// A learner may not have its copy yet.
bool CheckpointWriter::is_only_voter(const consensus::Replica& replica) const {
  return replica.get_membership().count_voters() == 1 && replica.get_membership().has_voter(own_id_);
}

bool CheckpointWriter::can_rebuild_store(const consensus::Replica& replica, const StoreState& store) const {
  if (!is_usable(replica)) return false;
  // The replay also writes the values that it overwrites. Files exceed their records, and the log keeps
  // growing.
  const std::uint64_t record_bytes =
      std::max(byte_count_, store.digest.byte_count) + replica.get_log_bytes_after(position_.value()).value();
  return available_bytes_ > record_bytes / 4 * 5 + retained_log_bytes_ / 4;
}

bool CheckpointWriter::is_usable(const consensus::Replica& replica) const {
  return position_ && !is_damaged_ && replica.get_log_bytes_after(*position_);
}

std::optional<consensus::LogIndex> CheckpointWriter::get_needed_index(
    const consensus::Replica& replica) const {
  if (!is_only_voter(replica) || has_failed_) return std::nullopt;
  return is_usable(replica) ? position_->index : consensus::LogIndex{};
}

// A longer interval copies a large store less often, and a shorter one leaves a start less log to read.
std::uint64_t CheckpointWriter::compute_interval_bytes(const StoreState& store) const {
  return std::max(retained_log_bytes_, std::min(store.digest.byte_count, max_retained_log_bytes_) / 2);
}

void CheckpointWriter::measure_free_space() {
  if (environment_.get_time() < next_measurement_time_) return;
  next_measurement_time_ = TimePoint::max();
  environment_.run_task(
      Lane::provide, [&volume = volume_] { return volume.get_available_bytes(); },
      [this](const Result<std::uint64_t>& byte_count) {
        next_measurement_time_ = environment_.get_time() + kMeasurementInterval;
        if (byte_count) available_bytes_ = *byte_count;
      });
}

void CheckpointWriter::handle_tick(const consensus::Replica& replica, const StoreState& store,
                                   bool may_be_store_damaged) {
  if (!position_ && !is_running_ && !is_only_voter(replica)) return;
  measure_free_space();
  // For the writes until a deletion has ended.
  const std::uint64_t reserved_bytes = 2 * retained_log_bytes_ + store.digest.byte_count / 4;
  is_space_short_ = available_bytes_ && *available_bytes_ < reserved_bytes;
  if (is_running_) return;
  needs_archive_ = position_ && !replica.get_log_bytes_after(*position_) &&
                   get_history_id(position_->term) != get_history_id(store.applied.term);
  // An abstaining disk may lack writes that the checkpoint holds.
  if (!position_ || !is_space_short_ || may_be_store_damaged || replica.get_metadata().is_abstaining) return;
  record_failure(make_space_error(reserved_bytes, *available_bytes_));
  switch_checkpoint(nullptr);
}

void CheckpointWriter::advance_checkpoint(const consensus::Replica& replica, const StoreState& store) {
  if (is_running_) return;
  if (position_ && (!is_only_voter(replica) || (has_failed_ && !is_usable(replica))))
    return switch_checkpoint(nullptr);
  if (!is_only_voter(replica) || !available_bytes_) return;
  const std::uint64_t interval_bytes = compute_interval_bytes(store);
  const std::optional<std::uint64_t> log_bytes =
      replica.get_log_bytes_after(position_.value_or(consensus::Position{}));
  const bool is_due = is_damaged_ || !log_bytes || *log_bytes > interval_bytes;
  if (!is_due || environment_.get_time() < next_attempt_time_) return;
  const std::uint64_t required_bytes = store.digest.byte_count + kReservedIntervalCount * interval_bytes;
  if (*available_bytes_ >= required_bytes) return start_copy();
  record_failure(make_space_error(required_bytes, *available_bytes_));
}

void CheckpointWriter::start_copy() {
  is_running_ = true;
  attempt_start_time_ = environment_.get_time();
  has_failed_ = false;
  const auto attempt = std::make_shared<Attempt>(volume_);
  environment_.run_task(
      Lane::stage, [attempt] { return attempt->take_snapshot(); },
      [this, attempt](const Result<void>& result) {
        if (!result) return host_.handle_checkpoint_storage_error(result.error());
        copy_next_chunk(attempt);
      });
}

void CheckpointWriter::copy_next_chunk(const std::shared_ptr<Attempt>& attempt) {
  environment_.run_task(
      Lane::stage, [attempt] { return attempt->copy_chunk(); },
      [this, attempt](const Result<bool>& is_complete) {
        if (!is_complete) return fail_attempt(attempt, is_complete.error());
        if (*is_complete) return switch_checkpoint(attempt);
        if (is_space_short_) return fail_attempt(attempt, {ErrorCode::io_error, "the disk is nearly full"});
        copy_next_chunk(attempt);
      });
}

void CheckpointWriter::fail_attempt(const std::shared_ptr<Attempt>& attempt, const Error& error) {
  environment_.run_task(
      Lane::stage,
      [&volume = volume_, attempt] {
        const std::optional<DatabaseId> id = attempt->close_databases();
        return id ? volume.remove_staging_store(*id) : Result<void>{};
      },
      [this, error](const Result<void>& result) {
        if (!result) return host_.handle_checkpoint_storage_error(result.error());
        record_failure(error);
      });
}

void CheckpointWriter::record_failure(const Error& error) {
  is_running_ = false;
  next_attempt_time_ = environment_.get_time() + kRetryInterval;
  if (std::exchange(has_failed_, true)) return;
  environment_.write_log(
      LogLevel::warning,
      "writing a checkpoint failed, so the store may become the only copy of its records: " + error.message);
  host_.handle_failed_checkpoint(error);
}

// Without `attempt`, the disk then has no checkpoint.
void CheckpointWriter::switch_checkpoint(const std::shared_ptr<Attempt>& attempt) {
  is_running_ = true;
  environment_.run_task(
      Lane::stage,
      [&volume = volume_, attempt, needs_archive = needs_archive_] {
        std::optional<proto::Checkpoint> checkpoint;
        if (attempt) {
          checkpoint.emplace().set_database(attempt->close_databases().value().value);
          checkpoint->set_term(attempt->get_position().term.value);
          checkpoint->set_index(attempt->get_position().index.value);
          checkpoint->set_byte_count(attempt->get_byte_count());
        }
        return volume.switch_checkpoint(checkpoint, needs_archive);
      },
      [this, attempt](const Result<void>& result) {
        if (!result) return host_.handle_checkpoint_storage_error(result.error());
        is_running_ = is_damaged_ = false;
        position_ = attempt ? std::optional(attempt->get_position()) : std::nullopt;
        if (position_) {
          byte_count_ = attempt->get_byte_count();
          // Writes can exceed max_retained_log_bytes during each copy, which must not then run continuously.
          next_attempt_time_ = environment_.get_time() + (environment_.get_time() - attempt_start_time_);
          environment_.write_log(LogLevel::info,
                                 fmt::format("wrote a checkpoint at index {}", position_->index.value));
        }
        host_.handle_replaced_checkpoint();
      });
}

Result<void> load_checkpoint(Volume& volume, Database& store) {
  const Result<std::shared_ptr<Database>> checkpoint = volume.open_checkpoint();
  SEQLINK_RETURN_IF_ERROR(checkpoint);
  const std::shared_ptr<const Snapshot> source = (*checkpoint)->create_snapshot();
  const Result<StoreState> state = read_store_state(*source);
  SEQLINK_RETURN_IF_ERROR(state);
  return copy_store(*source, store).and_then([&](const Digest& digest) {
    return verify_digest(digest, state->digest);
  });
}

}  // namespace seqlink::monitor
