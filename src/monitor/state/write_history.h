// What the store records about the writes in the log. Stateless; the functions block on storage.
//
// 1. For each leadership, its random ID and its last write. Two histories that diverged through a rollback
//    share no later ID, so a client's WritePosition tells exactly whether this history includes what it saw.
// 2. A bitmap of the writes that changed no key. With it, the log itself is the history that watches read, so
//    a watcher that lags costs the monitor neither memory nor a second copy of the values.
// 3. The keys that recent transactions have deleted, where their log entries do not show them.
#pragma once

#include "client/protocol.pb.h"
#include "monitor/storage/store.h"

namespace seqlink::monitor {

struct WritePosition {
  std::uint64_t leadership_id = 0;
  consensus::LogIndex index;  // 0 before the first write.

  void copy_to(auto& message) const {
    message.mutable_position()->set_leadership_id(leadership_id);
    message.mutable_position()->set_index(index.value);
  }
};

// Returns the position of the previous write.
[[nodiscard]] Result<WritePosition> record_write(StoreTransaction& transaction, WritePosition position);
// Call it in addition for a write that changed no key.
[[nodiscard]] Result<void> record_write_without_change(StoreTransaction& transaction,
                                                       consensus::LogIndex index);
[[nodiscard]] Result<WritePosition> read_last_write_position(const Snapshot& snapshot);
[[nodiscard]] Result<bool> contains_write(const Snapshot& snapshot, WritePosition position);

// Beyond this, record_deleted_keys discards the oldest lists. A part of the store's format.
inline constexpr std::size_t kMaxDeletedKeyBytes = std::size_t{16} << 20;

[[nodiscard]] Result<void> record_deleted_keys(StoreTransaction& transaction, consensus::LogIndex index,
                                               const std::vector<std::string_view>& keys);
// Returns nothing if no list was recorded for `index`. Errors: not_found (it may have been discarded).
[[nodiscard]] Result<std::optional<std::vector<std::string>>> read_deleted_keys(const Snapshot& snapshot,
                                                                                consensus::LogIndex index);

// Reads the bitmap, and keeps its current page.
class WriteEffectReader {
 public:
  explicit WriteEffectReader(const Snapshot& snapshot) : snapshot_(snapshot) {}

  // Precondition: record_write was called for `index`. Errors: not_found (its bit has been overwritten).
  [[nodiscard]] Result<bool> has_changed_key(consensus::LogIndex index);

 private:
  const Snapshot& snapshot_;
  std::optional<std::uint64_t> page_number_;
  std::string bits_;  // Empty if every write of the page changed a key.
};

}  // namespace seqlink::monitor
