// Answers Watch requests from the log. One instance serves a batch of them, and decodes each entry once.
// Owned by one background task; blocks on storage.
#pragma once

#include <map>

#include "monitor/state/write_history.h"

namespace seqlink::monitor {

class ChangeReader {
 public:
  // `snapshot` is the store at `applied_index`. The results are valid only if the monitor leads throughout.
  ChangeReader(LogStorage& log, const Snapshot& snapshot, consensus::LogIndex applied_index)
      : log_(log), effects_(snapshot), applied_index_(applied_index) {}

  // Sets the entries and the index of `response`. Errors: not_found (the log has been trimmed past
  // after_version), invalid_argument (after_version is in the future), and those of storage.
  [[nodiscard]] Result<void> read_changes(const client::proto::Watch& watch,
                                          client::proto::Response& response);
  [[nodiscard]] std::size_t get_cached_bytes() const { return cached_bytes_; }

 private:
  struct DecodedEntry {
    std::size_t log_bytes = 0;
    std::optional<client::proto::Entry> change;
  };

  [[nodiscard]] Result<void> scan_log(const client::proto::Watch& watch, client::proto::Response& response);
  [[nodiscard]] Result<void> load_entries(consensus::IndexRange range);
  [[nodiscard]] Result<DecodedEntry> decode_entry(const consensus::Entry& entry);

  LogStorage& log_;
  WriteEffectReader effects_;
  consensus::LogIndex applied_index_;
  std::map<consensus::LogIndex, DecodedEntry> entries_;
  std::size_t cached_bytes_ = 0;
};

}  // namespace seqlink::monitor
