// The replica's view of its log: the term and size of every entry, a cache of the newest entries, and the
// changes that the next LogWrite must carry. Owned by the replica's thread.
//
// Invariants: base <= durable index <= written index <= last index, and every entry above the durable index
// is in the cache, so LogReader never sees an index that an outstanding write changes.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "consensus/log_id.h"
#include "consensus/storage.h"

namespace seqlink::consensus {

class Log {
 public:
  // Reads every entry that `metadata` names. Errors: corrupt_data if the log has a gap, or starts after the
  // store's position `applied`.
  [[nodiscard]] static Result<Log> load_entries(const LogMetadata& metadata, Position applied,
                                                LogReader& reader, const Config& config);

  // That of entry 1. The store supplies it if that entry is trimmed.
  [[nodiscard]] LogId get_id() const { return id_; }
  void set_id(LogId id) { id_ = id; }
  [[nodiscard]] Position get_base() const { return base_; }
  [[nodiscard]] LogIndex get_last_index() const { return {base_.index.value + end_offsets_.size()}; }
  [[nodiscard]] Position get_last_position() const { return get_position(get_last_index()); }
  [[nodiscard]] LogIndex get_durable_index() const { return durable_index_; }
  // Precondition: `index` is the base or is in the log.
  [[nodiscard]] Position get_position(LogIndex index) const;
  // The base counts as contained.
  [[nodiscard]] bool contains_position(Position position) const;
  // The last position with neither its term nor its index above `limit`'s, or else the base.
  [[nodiscard]] Position find_position_within(Position limit) const;

  // The last member list at or below `index` among the entries loaded or put since restart_at, or nullptr.
  [[nodiscard]] const Membership* find_membership(LogIndex index) const;

  // Charged bytes of the entries above `index`.
  [[nodiscard]] std::uint64_t get_bytes_after(LogIndex index) const;
  // Whether an entry in (after_index, last_index] is not empty. Precondition: after_index is not below the
  // base.
  [[nodiscard]] bool has_data_between(LogIndex after_index, LogIndex last_index) const;
  // The highest index with at least `byte_count` bytes after it, or else the base.
  [[nodiscard]] LogIndex find_index_retaining(std::uint64_t byte_count) const;

  // Returns at least one entry. Precondition: `range` is in the log and is not empty.
  [[nodiscard]] Result<std::vector<Entry>> read_entries(IndexRange range, std::size_t max_bytes) const;

  // Removes any entries from entry.index on. Precondition: base < entry.index <= last index + 1.
  void put_entry(const Entry& entry);
  // Precondition: base <= index <= durable index.
  void trim_through(LogIndex index);
  // Removes every entry. Precondition: position.index is above the base.
  void restart_at(Position position);
  // Precondition: the base is 0.
  void discard_entries();

  [[nodiscard]] bool has_unwritten_changes() const;
  // Sets write.removed, write.entries and the log's part of write.metadata.
  void start_write(LogWrite& write);
  void complete_write();

 private:
  Log(Position base, LogReader& reader, std::size_t max_cache_bytes);

  [[nodiscard]] std::uint64_t get_end_offset(LogIndex index) const;
  [[nodiscard]] LogIndex get_last_uncached_index() const { return {get_last_index().value - cache_.size()}; }
  [[nodiscard]] Result<std::vector<Entry>> read_stored_entries(IndexRange range, std::size_t max_bytes) const;
  void truncate_after(LogIndex index);
  void evict_entries();

  LogReader* reader_;
  std::size_t max_cache_bytes_;
  LogId id_;
  Position base_;
  std::deque<Position> term_starts_;       // Ascending. The first is at or before the base.
  std::uint64_t base_offset_ = 0;          // Offsets are running sums of charged bytes.
  std::deque<std::uint64_t> end_offsets_;  // One for each entry.
  std::deque<Entry> cache_;                // A suffix of the log.
  std::deque<Membership> memberships_;     // Ascending. Only the first can be at or before the base.
  LogIndex written_index_;                 // Entries up to it are unchanged since a LogWrite carried them.
  LogIndex durable_index_;
  LogIndex disk_base_index_;  // What the disk holds once the latest LogWrite has completed.
  LogIndex disk_last_index_;
};

}  // namespace seqlink::consensus
