// Archives: the databases that a monitor has stopped using because they were damaged, or belong to a history
// that was given up. They stay in their directories, and the superblock lists them. The functions block.
//
// Invariant: an archive is deleted only if is_archive_superseded, or if an operator names it.
#pragma once

#include "monitor/monitor.pb.h"
#include "monitor/storage/store.h"

namespace seqlink::monitor {

// Not empty. Operators name an archive by the first of these.
[[nodiscard]] std::vector<DatabaseId> list_archived_databases(const proto::Archive& archive);

// Errors: corrupt_data if `id` is no readable store.
[[nodiscard]] Result<consensus::AppliedState> read_closed_store(Disk& disk, DatabaseId id);

// Of some databases, the most recent readable log, and the most recent readable store that is not empty.
struct ReadableDatabases {
  std::optional<DatabaseId> log_id;
  std::unique_ptr<LogStorage> log;
  std::optional<DatabaseId> store_id;
  std::optional<consensus::AppliedState> store;

  [[nodiscard]] bool is_empty() const;  // No entry and no record is readable.
};
[[nodiscard]] Result<ReadableDatabases> find_readable_databases(Disk& disk, std::vector<DatabaseId> ids);

// Whether database `id` holds nothing that log `log_id` cannot supply, like an interrupted copy or replay of
// that log.
[[nodiscard]] Result<bool> is_derived_from_log(Disk& disk, DatabaseId id, DatabaseId log_id);

// Sets the history and the last position of what `log` and `store` hold, and names no database. Either is
// absent if it is unreadable.
[[nodiscard]] Result<proto::Archive> describe_archive(LogStorage* log,
                                                      const std::optional<consensus::AppliedState>& store,
                                                      const std::string& reason);
// Precondition: `ids` is not empty.
[[nodiscard]] Result<proto::Archive> make_archive(Disk& disk, const std::vector<DatabaseId>& ids,
                                                  const std::string& reason);

// Whether `archive` holds no confirmed write that `store` lacks. Precondition: `store` has reached `state`,
// which is after an entry of the current term, and its monitor has recovered since the archive was made.
[[nodiscard]] Result<bool> is_archive_superseded(Disk& disk, const proto::Archive& archive,
                                                 const Snapshot& store, const StoreState& state);

}  // namespace seqlink::monitor
