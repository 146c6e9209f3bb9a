#include "monitor/offline/offline_volume.h"

#include <fmt/format.h>

#include <random>

#include "common/result.h"
#include "monitor/offline/overlay_database.h"
#include "monitor/state/log_replay.h"

namespace seqlink::monitor {
namespace {

using consensus::Entry;
using consensus::LogIndex;

// An entry is committed if it is settled, or has the term of an applied entry and no higher index: one leader
// appended both. The index alone is no proof, because a monitor may apply an entry before it replaces a
// conflicting one on disk.
Result<LogSuffix> find_log_suffix(const CompleteVolume& source) {
  const Result<LastBatch> last_batch = source.volume->get_store()->read_last_batch();
  SEQLINK_RETURN_IF_ERROR(last_batch);
  const consensus::Position flushed = source.state.applied;
  const consensus::Position applied = std::max(flushed, decode_applied_position(last_batch->metadata));
  const LogIndex settled_index = source.metadata.settled_index.value_or(LogIndex{});
  if (flushed.index < source.metadata.base.index) {
    return make_error(ErrorCode::corrupt_data,
                      fmt::format("the store is at index {}, but the log starts after index {}",
                                  flushed.index.value, source.metadata.base.index.value));
  }
  LogSuffix suffix{flushed.index, source.metadata.last_index, applied.index, 0, last_batch->is_exact};
  bool continues_store = flushed == source.metadata.base;
  const auto classify_entries = [&](const std::vector<Entry>& entries) -> Result<void> {
    for (const Entry& entry : entries) {
      continues_store |= entry.get_position() == flushed;
      if (entry.index <= flushed.index) continue;
      if (!entry.data.empty() && !is_log_id_entry(entry)) ++suffix.command_count;
      if (entry.index > settled_index && (entry.term != applied.term || entry.index > applied.index))
        continue;
      suffix.commit_index = entry.index;
      suffix.command_count = 0;
    }
    return {};
  };
  SEQLINK_RETURN_IF_ERROR(visit_log(source.volume->get_log(),
                                    {source.metadata.base.index.get_next(), source.metadata.last_index},
                                    classify_entries));
  // After a crash at the end of a sync, the log is that of the replaced store.
  if (!continues_store) suffix = {flushed.index, flushed.index, applied.index, 0, last_batch->is_exact};
  suffix.may_lack_applied_entries = source.metadata.may_apply_ahead && !last_batch->is_exact;
  return suffix;
}

}  // namespace

std::string CompleteVolume::describe_loss() const {
  if (!metadata.is_abstaining) return "";
  const std::string loss = volume->get_superblock().loss();
  return loss.empty() ? "it has not finished a recovery" : loss;
}

Result<CompleteVolume> open_complete_volume(Disk& disk, const std::optional<DiskOwner>& owner,
                                            OpenMode mode) {
  Result<CompleteVolume> source = Volume::open(disk, owner, mode).and_then(read_complete_volume);
  if (!source || !source->metadata.is_abstaining) return source;
  return make_error(
      ErrorCode::corrupt_data,
      fmt::format(
          "the disk may lack confirmed writes, until its peers repair it or `seqlink monitor recover` gives "
          "them up: {}. `seqlink-monitor backup --uncommitted include` exports what it holds",
          source->describe_loss()));
}

Result<CompleteVolume> read_complete_volume(std::unique_ptr<Volume> volume) {
  const Result<consensus::LogMetadata> metadata = volume->get_log().read_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  if (!metadata->is_initialized) {
    return make_error(ErrorCode::not_found,
                      "the store is incomplete: the monitor started on an empty disk and has not recovered");
  }
  std::shared_ptr<const Snapshot> snapshot = volume->get_store()->create_snapshot();
  const Result<StoreState> state = read_store_state(*snapshot);
  SEQLINK_RETURN_IF_ERROR(state);
  return CompleteVolume{std::move(volume), *metadata, std::move(snapshot), *state};
}

HistorySeed draw_history_seed() {
  std::random_device random_device;
  return {std::chrono::floor<std::chrono::microseconds>(std::chrono::system_clock::now()),
          std::uniform_int_distribution<std::uint64_t>()(random_device)};
}

Result<void> verify_digest(const Digest& actual, const Digest& expected) {
  if (actual == expected) return {};
  return make_error(
      ErrorCode::corrupt_data,
      fmt::format("the store has {} keys with digest {}, and its metadata says {} keys with digest {}",
                  actual.key_count, to_string(actual), expected.key_count, to_string(expected)));
}

Result<void> create_first_volume(Disk& disk, const DiskOwner& owner, const Volume::Initializer& initialize,
                                 bool is_upgraded) {
  const auto superblock = disk.read_superblock();
  SEQLINK_RETURN_IF_ERROR(superblock);
  const auto ids = disk.list_databases();
  SEQLINK_RETURN_IF_ERROR(ids);
  if (*superblock || !ids->empty())
    return make_error(ErrorCode::already_exists, "the data directory already holds a monitor's disk");
  Result<void> result = Volume::create(disk, owner, initialize, is_upgraded).map([](const auto&) {});
  if (result) return result;
  // The command can then be repeated. If the removal fails too, the first error is the relevant one.
  for (const DatabaseId id : disk.list_databases().value_or(*ids)) std::ignore = disk.remove_database(id);
  return result;
}

Result<LogSuffix> replay_log(CompleteVolume& source, ReplayLimit limit) {
  Result<LogSuffix> suffix = find_log_suffix(source);
  SEQLINK_RETURN_IF_ERROR(suffix);
  const std::shared_ptr<Database> overlay = create_overlay_database(source.snapshot);
  const LogIndex last_index = limit == ReplayLimit::committed ? suffix->commit_index : suffix->last_index;
  SEQLINK_RETURN_IF_ERROR(replay_entries(source.volume->get_log(), *overlay, last_index));
  source.snapshot = overlay->create_snapshot();
  const Result<StoreState> state = read_store_state(*source.snapshot);
  SEQLINK_RETURN_IF_ERROR(state);
  source.state = *state;
  return suffix;
}

std::string describe_log_suffix(const LogSuffix& suffix, std::string_view treatment) {
  std::string text;
  if (suffix.command_count > 0) {
    text = fmt::format(
        "Log entries {} to {} hold {} changes that this disk does not show as committed. Clients may have "
        "had them confirmed, or a later leader may have discarded them. {}\n",
        suffix.commit_index.value + 1, suffix.last_index.value, suffix.command_count, treatment);
  }
  if (suffix.lacks_applied_entries()) {
    text += fmt::format(
        "The monitor had applied the entries {} to {}, but this disk does not hold all of them.\n",
        suffix.commit_index.value + 1, suffix.applied_index.value);
  } else if (suffix.may_lack_applied_entries) {
    text += fmt::format(
        "The monitor was the leader and did not stop cleanly, so it may have applied entries after {} that "
        "had not "
        "reached this disk. A follower's disk holds all that it applied.\n",
        suffix.last_index.value);
  }
  return text;
}

}  // namespace seqlink::monitor
