// What a replica keeps on disk: one metadata record and the entries of its log. The host performs the I/O.
//
// The log and the store need no common atomic write. If the store's applied position is not in the log at a
// start, the replica restarts the log at that position.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "consensus/config.h"
#include "seqlink/error.h"

namespace seqlink::consensus {

// An empty disk has the default values.
struct LogMetadata {
  bool is_initialized = false;
  Term term;
  MonitorId voted_for = kNoVote;
  Position base;        // The last trimmed entry. The log holds the indexes in (base.index, last_index].
  LogIndex last_index;  // base.index if the log holds no entry.
  Membership initial_membership;  // Empty until the first recovery. Entries of the log supersede it.
  Generation generation;          // This monitor's own.
  Registrations registrations;
  // Each write that changes anything has a new ID. See Ready::write_marker.
  std::uint64_t write_id = 0;
  std::uint64_t previous_write_id = 0;
  // See State::get_settled_index. If absent, the store has seen no fork, and its index is settled.
  std::optional<LogIndex> settled_index;
  // The leader of this term committed an entry, and it and every later one obey Config::window_entries. 0 if
  // no such term is known, as in a log of release 0.3.0.
  Term padded_term;
  // The store may hold entries that this log lacks. A leader sets it, so that its disk delays no client.
  bool may_apply_ahead = false;
  // The disk may lack votes or entries that this monitor has acknowledged. Until its next install, it counts
  // as empty in restart rule 4, but it keeps and provides its log.
  bool is_abstaining = false;
  // RecoveryCommand::term of the last command that has fenced this disk.
  Term promised_term;
  // The monitor whose disk `init` or `restore` wrote, until the term rises. Only it can win the first
  // election, so while its own disk names it, the cluster has committed nothing.
  std::optional<MonitorId> first_candidate;
  // The host sets it in each write. The core does not interpret it.
  std::string committed_state;

  friend bool operator==(const LogMetadata&, const LogMetadata&) = default;
};

// A disk that has not run has no write_id, but an offline command has drawn its previous_write_id.
[[nodiscard]] inline std::uint64_t get_last_write_id(const LogMetadata& metadata) {
  return metadata.write_id != 0 ? metadata.write_id : metadata.previous_write_id;
}

// The write IDs of a disk ascend from a random number, with a random step at each start. So two copies of a
// disk continue with different IDs, and the IDs of unrelated disks are far apart.
[[nodiscard]] inline std::uint64_t get_first_write_id(const LogMetadata& metadata, std::uint64_t random) {
  const std::uint64_t last_id = get_last_write_id(metadata);
  return last_id + 1 + (last_id == 0 ? random / 2 : random >> 32);
}

// Both ends are included.
struct IndexRange {
  LogIndex first;
  LogIndex last;
};

// One atomic, durable write: delete `removed`, then put `entries`, then replace the metadata record.
struct LogWrite {
  std::vector<IndexRange> removed;  // Empty, except after a trim, a conflict or a sync.
  std::vector<Entry> entries;       // Consecutive indexes.
  LogMetadata metadata;
};

class LogReader {
 public:
  virtual ~LogReader() = default;

  // Returns consecutive entries from range.first: at least one, and no more once get_charged_bytes sums to
  // max_bytes. Called on the replica's thread, only for durable entries that no outstanding LogWrite changes,
  // and only at a start or for entries that have left the replica's cache.
  [[nodiscard]] virtual Result<std::vector<Entry>> read_entries(IndexRange range, std::size_t max_bytes) = 0;
};

}  // namespace seqlink::consensus
