#include "monitor/repair/live_databases.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/result.h"
#include "monitor/offline/overlay_database.h"
#include "monitor/repair/archive.h"
#include "monitor/repair/log_repair.h"
#include "monitor/repair/store_copier.h"
#include "monitor/state/log_replay.h"

namespace seqlink::monitor {
namespace {

using consensus::LogIndex;
using consensus::LogMetadata;

class EmptySnapshot final : public Snapshot {
 public:
  Result<std::optional<std::string>> read_value(std::string_view /*key*/) const override {
    return std::nullopt;
  }
  Result<std::string> read_metadata() const override { return ""; }
  Result<void> scan_range(std::string_view /*start_key*/, std::string_view /*end_key*/,
                          const RecordVisitor& /*visitor*/) const override {
    return {};
  }
};

// The part of a damaged log that a repair would keep.
class ReadOnlyLogPart final : public LogStorage {
 public:
  // `log` may be null if `metadata` includes no entry.
  ReadOnlyLogPart(std::unique_ptr<LogStorage> log, LogMetadata metadata)
      : log_(std::move(log)), metadata_(std::move(metadata)) {}

  Result<LogMetadata> read_metadata() const override { return metadata_; }
  Result<std::vector<consensus::Entry>> read_entries(consensus::IndexRange range,
                                                     std::size_t max_bytes) override {
    return log_->read_entries(range, max_bytes);
  }
  std::optional<LogDamage> get_damage() const override { return std::nullopt; }
  Result<void> write_log(const consensus::LogWrite& /*write*/) override { return make_write_error(); }
  Result<void> discard_trimmed_entries(LogIndex /*base_index*/) override { return make_write_error(); }
  Result<LogIndex> retire_files() override { return make_write_error(); }

 private:
  static tl::unexpected<Error> make_write_error() {
    return make_error(ErrorCode::invalid_argument, "the log is open with mode read_only");
  }

  std::unique_ptr<LogStorage> log_;
  LogMetadata metadata_;
};

Result<void> copy_log(LogStorage& source, LogStorage& target) {
  const Result<LogMetadata> metadata = source.read_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  if (metadata->last_index == metadata->base.index) return target.write_log({.metadata = *metadata});
  // Each write has the final metadata, so an interrupted copy is a log with missing entries.
  const auto write_batch = [&](std::vector<consensus::Entry> entries) {
    return target.write_log({.entries = std::move(entries), .metadata = *metadata});
  };
  return visit_log(source, {metadata->base.index.get_next(), metadata->last_index}, write_batch)
      .and_then([&] { return target.sync_end_record(); });
}

class DatabaseOpener {
 public:
  DatabaseOpener(Disk& disk, proto::Superblock& superblock, OpenMode mode, const RepairOptions& options)
      : disk_(disk), superblock_(superblock), mode_(mode), options_(options) {}

  Result<LiveDatabases> open_databases(Result<std::unique_ptr<LogStorage>> log) && {
    if (options_.unknown_loss) add_damage(options_.unknown_loss->message);
    SEQLINK_RETURN_IF_ERROR(accept_damage(adopt_log(std::move(log))));
    // With an outdated manifest, a read-write open deletes the later tables, which only a whole log can
    // replay.
    const bool is_log_whole = live_.damage.empty() && metadata_.base.index == LogIndex{};
    SEQLINK_RETURN_IF_ERROR(accept_damage(open_store(is_log_whole ? mode_ : OpenMode::read_only)));
    if (!applied_ && (!live_.log || live_.log->get_damage()))
      SEQLINK_RETURN_IF_ERROR(accept_damage(adopt_checkpoint()));
    if (applied_ && is_store_behind(applied_->position, metadata_.base)) {
      add_damage(fmt::format("the store is at term {} index {}, but the log starts after term {} index {}",
                             applied_->position.term.value, applied_->position.index.value,
                             metadata_.base.term.value, metadata_.base.index.value));
    }
    if (!live_.damage.empty()) {
      SEQLINK_RETURN_IF_ERROR(repair_databases());
    } else if (store_mode_ != mode_) {
      SEQLINK_RETURN_IF_ERROR(open_store(mode_));
    }
    return std::move(live_);
  }

 private:
  void add_damage(const std::string& description) {
    live_.damage += live_.damage.empty() ? description : "; " + description;
  }

  Result<void> accept_damage(const Result<void>& result) {
    if (result || result.error().code != ErrorCode::corrupt_data) return result;
    add_damage(result.error().message);
    return {};
  }

  Result<void> adopt_log(Result<std::unique_ptr<LogStorage>> log) {
    SEQLINK_RETURN_IF_ERROR(log);
    return (*log)->read_metadata().map([&](LogMetadata metadata) {
      metadata_ = std::move(metadata);
      if (!metadata_.initial_membership.members.empty())
        superblock_.set_initial_membership(encode_membership(metadata_.initial_membership));
      // A disk of format 6 has this only in its log.
      if (const auto committed = decode_committed_state(metadata_);
          committed && metadata_.settled_index > LogIndex{} && !superblock_.has_recorded_lists()) {
        const consensus::Membership list = committed->membership.value_or(metadata_.initial_membership);
        *superblock_.mutable_recorded_lists() = encode_recorded_lists({committed->log_id, list, list});
      }
      live_.log = std::move(*log);
      if (const std::optional<LogDamage> damage = live_.log->get_damage()) add_damage(damage->description);
    });
  }

  Result<void> open_store(OpenMode mode) {
    live_.store = create_overlay_database(std::make_shared<EmptySnapshot>());
    if (options_.store_damage && !replaced_store_id_) return tl::make_unexpected(*options_.store_damage);
    const auto store = disk_.open_database({superblock_.store_database()}, mode);
    SEQLINK_RETURN_IF_ERROR(store);
    return read_applied_state(*(*store)->create_snapshot()).map([&](consensus::AppliedState applied) {
      applied_ = std::move(applied);
      live_.store = *store;
      store_mode_ = mode;
    });
  }

  // A damaged log keeps only the entries that continue the store, and an unreadable store would leave it
  // none. Beside an intact log, the running monitor rebuilds the store instead, and keeps the checkpoint.
  Result<void> adopt_checkpoint() {
    if (!superblock_.has_checkpoint()) return {};
    const DatabaseId id{superblock_.checkpoint().database()};
    const Result<consensus::AppliedState> state = read_closed_store(disk_, id);
    SEQLINK_RETURN_IF_ERROR(state);
    if (is_store_behind(state->position, metadata_.base)) return {};
    replaced_store_id_ = {superblock_.store_database()};
    superblock_.set_store_database(id.value);
    superblock_.clear_checkpoint();
    return open_store(OpenMode::read_only);
  }

  Result<LogRepair> plan_repair(const consensus::AppliedState& applied) {
    const consensus::Position position = applied.position;
    Result<LogRepair> repair =
        live_.log ? plan_log_repair(*live_.log, applied,
                                    options_.may_leave_store_behind && !options_.unknown_loss &&
                                        mode_ != OpenMode::read_only)
                  : LogRepair{.metadata = {.is_initialized = position != consensus::Position{},
                                           .term = position.term,
                                           .base = position,
                                           .last_index = position.index,

                                           .is_abstaining = true}};
    SEQLINK_RETURN_IF_ERROR(repair);
    LogMetadata& metadata = repair->metadata;
    // The log may have lost every write since it adopted that list.
    if (metadata.initial_membership.members.empty()) {
      metadata.initial_membership =
          consensus::decode_membership(superblock_.initial_membership()).value_or(consensus::Membership{});
    }
    metadata.is_abstaining = metadata.is_initialized && (metadata.is_abstaining || options_.unknown_loss);
    if (options_.max_last_index) {
      metadata.last_index = std::min(metadata.last_index, *options_.max_last_index);
      metadata.settled_index = std::min(metadata.settled_index, options_.max_last_index);
    }
    return repair;
  }

  Result<void> repair_databases() {
    const consensus::AppliedState applied = applied_.value_or(consensus::AppliedState{});
    const Result<LogRepair> repair = plan_repair(applied);
    SEQLINK_RETURN_IF_ERROR(repair);
    Result<proto::Archive> archive = describe_archive(live_.log.get(), applied_, live_.damage);
    SEQLINK_RETURN_IF_ERROR(archive);
    if (replaced_store_id_) archive->add_store_databases(replaced_store_id_->value);
    if (!live_.log || (repair->metadata.is_abstaining && !metadata_.is_abstaining))
      superblock_.set_loss(live_.damage);
    if (options_.max_last_index) {
      superblock_.set_loss(live_.damage);
      superblock_.set_has_dropped_blocking_entry(true);
    }
    const bool needs_replay = repair->replay_index > applied.position.index;
    if (mode_ != OpenMode::read_only &&
        (needs_replay || !is_store_behind(applied.position, repair->metadata.base)))
      SEQLINK_RETURN_IF_ERROR(make_store_writable(*archive));
    if (needs_replay) {
      SEQLINK_RETURN_IF_ERROR(replay_entries(*live_.log, *live_.store, repair->replay_index));
      SEQLINK_RETURN_IF_ERROR(live_.store->sync_writes());
    }
    if (!live_.log || live_.log->get_damage() || repair->metadata != metadata_) {
      live_.log = std::make_unique<ReadOnlyLogPart>(std::move(live_.log), repair->metadata);
      if (mode_ != OpenMode::read_only) SEQLINK_RETURN_IF_ERROR(replace_log(*archive));
    }
    if (!list_archived_databases(*archive).empty()) *superblock_.add_archives() = std::move(*archive);
    return {};
  }

  Result<void> make_store_writable(proto::Archive& archive) {
    if (applied_ && !is_store_behind(applied_->position, metadata_.base))
      return store_mode_ == mode_ ? Result<void>{} : open_store(mode_);
    const Result<DatabaseId> id = choose_database_id(disk_, superblock_);
    SEQLINK_RETURN_IF_ERROR(id);
    const auto store = disk_.open_database(*id, OpenMode::create);
    SEQLINK_RETURN_IF_ERROR(store);
    if (applied_) SEQLINK_RETURN_IF_ERROR(copy_store(*live_.store->create_snapshot(), **store));
    live_.store = *store;
    archive.add_store_databases(superblock_.store_database());
    superblock_.set_store_database(id->value);
    return {};
  }

  Result<void> replace_log(proto::Archive& archive) {
    const Result<DatabaseId> id = choose_database_id(disk_, superblock_);
    SEQLINK_RETURN_IF_ERROR(id);
    auto log = disk_.open_log(*id, OpenMode::create);
    SEQLINK_RETURN_IF_ERROR(log);
    if (Result<void> copied = copy_log(*live_.log, **log); !copied) {
      // The disk may be full. If the removal fails too, the next start repeats it.
      log->reset();
      std::ignore = disk_.remove_database(*id);
      return copied;
    }
    live_.log = std::move(*log);
    archive.set_log_database(superblock_.log_database());
    superblock_.set_log_database(id->value);
    return {};
  }

  Disk& disk_;
  proto::Superblock& superblock_;
  const OpenMode mode_;
  const RepairOptions& options_;
  LiveDatabases live_;                              // The log is null if it is unreadable.
  LogMetadata metadata_;                            // Before the repair.
  std::optional<consensus::AppliedState> applied_;  // Absent if the store is unreadable.
  std::optional<DatabaseId> replaced_store_id_;     // If the checkpoint has become the store.
  OpenMode store_mode_ = OpenMode::read_only;
};

}  // namespace

proto::RecordedLists encode_recorded_lists(const consensus::RecordedLists& lists) {
  proto::RecordedLists record;
  record.set_log_id(lists.log_id.value);
  record.set_committed(encode_membership(lists.committed));
  record.set_latest(encode_membership(lists.latest));
  return record;
}

Result<DatabaseId> choose_database_id(Disk& disk, const proto::Superblock& superblock) {
  return disk.list_databases().map([&](std::vector<DatabaseId> ids) {
    ids.insert(
        ids.end(),
        {{superblock.log_database()}, {superblock.store_database()}, {superblock.checkpoint().database()}});
    for (const proto::Archive& archive : superblock.archives())
      std::ranges::copy(list_archived_databases(archive), std::back_inserter(ids));
    return std::ranges::max(ids).get_next();
  });
}

Result<LiveDatabases> open_live_databases(Disk& disk, proto::Superblock& superblock,
                                          Result<std::unique_ptr<LogStorage>> log, OpenMode mode,
                                          const RepairOptions& options) {
  return DatabaseOpener(disk, superblock, mode, options).open_databases(std::move(log));
}

}  // namespace seqlink::monitor
