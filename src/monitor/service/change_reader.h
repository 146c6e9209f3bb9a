// Answers Watch requests from the log. One instance serves a batch of them, and decodes each entry once.
// Owned by one background task; blocks on storage.
#pragma once

#include <map>

#include "monitor/service/recent_changes.h"
#include "monitor/state/command.h"
#include "monitor/state/write_history.h"

namespace seqlink::monitor {

class ChangeReader {
 public:
  // `snapshot` has applied the planned entries. The results are valid only if the role and the term stay.
  ChangeReader(LogStorage& log, const Snapshot& snapshot, std::uint64_t version_offset)
      : log_(log), snapshot_(snapshot), effects_(snapshot), version_offset_(version_offset) {}

  // Sets the entries and the index of `response`. Errors: not_found (the log has been trimmed into the plan),
  // and those of storage. Precondition: `plan` has a range.
  [[nodiscard]] Result<void> read_changes(const client::proto::Watch& watch, const ChangePlan& plan,
                                          client::proto::Response& response);
  [[nodiscard]] std::size_t get_cached_bytes() const { return cached_bytes_; }

 private:
  struct DecodedEntry {
    std::size_t size_bytes = 0;                 // In the log, or of its changes if that is more.
    std::vector<client::proto::Entry> changes;  // In key order.
  };

  [[nodiscard]] Result<void> scan_log(std::string_view prefix, const ChangePlan& plan,
                                      client::proto::Response& response);
  [[nodiscard]] Result<void> load_entries(consensus::IndexRange range);
  [[nodiscard]] Result<DecodedEntry> decode_entry(const consensus::Entry& entry);

  LogStorage& log_;
  const Snapshot& snapshot_;
  ClientCommand command_;  // A buffer of decode_entry.
  WriteEffectReader effects_;
  std::uint64_t version_offset_;  // See StoreState.
  std::map<consensus::LogIndex, DecodedEntry> entries_;
  std::size_t cached_bytes_ = 0;
};

}  // namespace seqlink::monitor
