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

Result<void> check_free_space(const Volume& volume, std::uint64_t required_bytes) {
  const Result<std::uint64_t> available_bytes = volume.get_available_bytes();
  SEQLINK_RETURN_IF_ERROR(available_bytes);
  if (*available_bytes >= required_bytes) return {};
  return make_error(ErrorCode::io_error, fmt::format("it needs {} bytes of free space, and the disk has {}",
                                                     required_bytes, *available_bytes));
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
    : retained_log_bytes_(config.retained_log_bytes),
      max_retained_log_bytes_(config.max_retained_log_bytes),
      volume_(volume),
      environment_(environment),
      host_(host) {
  if (const proto::Superblock superblock = volume.get_superblock(); superblock.has_checkpoint())
    position_ = {{superblock.checkpoint().term()}, {superblock.checkpoint().index()}};
}

bool CheckpointWriter::is_usable(const consensus::Replica& replica) const {
  return position_ && !is_damaged_ && replica.get_log_bytes_after(*position_);
}

std::optional<consensus::LogIndex> CheckpointWriter::get_needed_index(
    const consensus::Replica& replica) const {
  if (replica.get_membership().members.size() != 1 || has_failed_) return std::nullopt;
  return is_usable(replica) ? position_->index : consensus::LogIndex{};
}

// A longer interval copies a large store less often, and a shorter one leaves a start less log to read.
std::uint64_t CheckpointWriter::compute_interval_bytes(const StoreState& store) const {
  return std::max(retained_log_bytes_, std::min(store.digest.byte_count, max_retained_log_bytes_) / 2);
}

void CheckpointWriter::advance_checkpoint(const consensus::Replica& replica, const StoreState& store) {
  if (is_running_) return;
  needs_archive_ = position_ && !replica.get_log_bytes_after(*position_) &&
                   get_history_id(position_->term) != get_history_id(store.applied.term);
  const bool is_only_member = replica.get_membership().members.size() == 1;
  if (position_ && (!is_only_member || (has_failed_ && !is_usable(replica))))
    return switch_checkpoint(nullptr);
  if (!is_only_member) return;
  const std::uint64_t interval_bytes = compute_interval_bytes(store);
  const std::optional<std::uint64_t> log_bytes =
      replica.get_log_bytes_after(position_.value_or(consensus::Position{}));
  const bool is_due = is_damaged_ || !log_bytes || *log_bytes > interval_bytes;
  if (is_due && environment_.get_time() >= next_attempt_time_)
    start_attempt(store.digest.byte_count + kReservedIntervalCount * interval_bytes);
}

void CheckpointWriter::start_attempt(std::uint64_t required_bytes) {
  is_running_ = true;
  attempt_start_time_ = environment_.get_time();
  environment_.run_task(
      Lane::stage, [&volume = volume_, required_bytes] { return check_free_space(volume, required_bytes); },
      [this](const Result<void>& result) {
        if (!result) return record_failure(result.error());
        start_copy();
      });
}

void CheckpointWriter::start_copy() {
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
  host_.handle_failed_checkpoint();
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
        }
        return volume.switch_checkpoint(checkpoint, needs_archive);
      },
      [this, attempt](const Result<void>& result) {
        if (!result) return host_.handle_checkpoint_storage_error(result.error());
        is_running_ = is_damaged_ = false;
        position_ = attempt ? std::optional(attempt->get_position()) : std::nullopt;
        if (position_) {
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
