// Opens the log and the store that a superblock names, and repairs each separately. Blocks.
//
// A repair never changes a damaged database. It writes a new one, and the caller then makes that live, and
// the old one an archive, in one write of the superblock. So a crash repeats the repair.
#pragma once

#include "consensus/config.h"
#include "monitor/monitor.pb.h"
#include "monitor/storage/storage.h"

namespace seqlink::monitor {

struct RepairOptions {
  std::optional<Error> store_damage;  // The store opens, but the caller cannot use it.
  std::optional<Error> unknown_loss;  // A reason to abstain, whatever the log shows.
  bool may_leave_store_behind = true;
  // With unknown_loss: the log keeps no later entry. Not below the store's index.
  std::optional<consensus::LogIndex> max_last_index;
};

struct LiveDatabases {
  std::unique_ptr<LogStorage> log;
  // Read-only if it is behind the log, and then empty if it is unreadable.
  std::shared_ptr<Database> store;
  std::string damage;  // Empty if both are intact, and the log continues the store.
};

[[nodiscard]] proto::RecordedLists encode_recorded_lists(const consensus::RecordedLists& lists);

// Above every database that exists or that `superblock` names, because an operator may copy a missing one
// back.
[[nodiscard]] Result<DatabaseId> choose_database_id(Disk& disk, const proto::Superblock& superblock);

// `log` is the result of opening the log with `mode`. A repair changes `superblock`, which the caller must
// write before it uses the result. With read_only, the repair is only in memory, and leaves no store behind
// the log.
[[nodiscard]] Result<LiveDatabases> open_live_databases(Disk& disk, proto::Superblock& superblock,
                                                        Result<std::unique_ptr<LogStorage>> log,
                                                        OpenMode mode, const RepairOptions& options);

}  // namespace seqlink::monitor
