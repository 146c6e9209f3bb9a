// The replicated log on a Disk. One thread at a time writes; reads and discards are safe from any thread.
//
// The metadata bounds the log, so LogWrite::removed needs no deletes: an entry outside the bounds is never
// read, and is overwritten before the bounds include its index again.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "consensus/storage.h"
#include "monitor/storage/read_pacer.h"

namespace seqlink::monitor {

// What was missing or unreadable when a log was opened. The ranges ascend, and are within the log's bounds.
struct LogDamage {
  std::string description;
  std::vector<consensus::IndexRange> missing_ranges;
  // These entries are readable, but an unreadable write may have replaced them.
  std::vector<consensus::IndexRange> unverified_ranges;
  // A durable write follows the last readable one, so the metadata is outdated.
  bool is_end_lost = false;
  std::optional<consensus::LogIndex> recorded_last_index;  // From the record of the log's end, if it exists.
};

class LogStorage : public consensus::LogReader {
 public:
  [[nodiscard]] virtual Result<consensus::LogMetadata> read_metadata() const = 0;
  // Atomic and durable. Trimmed entries keep their space until discard_trimmed_entries.
  [[nodiscard]] virtual Result<void> write_log(const consensus::LogWrite& write) = 0;
  // Makes the record of the log's end durable, so that a loss of the last write shows after a power loss too.
  // Precondition: that write had entries.
  [[nodiscard]] virtual Result<void> sync_end_record() { return {}; }
  // Precondition: a durable write has a base at or above `base_index`.
  [[nodiscard]] virtual Result<void> discard_trimmed_entries(consensus::LogIndex base_index) = 0;
  // Deletes the files that discard_trimmed_entries has kept for reuse.
  [[nodiscard]] virtual Result<void> remove_spare_files() { return {}; }
  // Whether a process of disk format 5 or later has written to the log. Call before the first write.
  [[nodiscard]] virtual bool has_directory_id() const { return false; }
  // Whether a write does not continue the one before it, as in a mix of two logs without directory IDs.
  [[nodiscard]] virtual bool has_unrelated_writes() const { return false; }
  // A log that was opened with damage refuses every write. See plan_log_repair.
  [[nodiscard]] virtual std::optional<LogDamage> get_damage() const = 0;
  // Continues in a new file. Returns the base at which discard_trimmed_entries deletes all earlier files.
  // Counts as a write.
  [[nodiscard]] virtual Result<consensus::LogIndex> retire_files() = 0;
  // Reads every durable record that a start would read, past the page cache. Safe from any thread.
  [[nodiscard]] virtual Result<void> verify_files(const ReadPacer& /*pacer*/) const { return {}; }
};

// For a read that uses both the log and the store, whose caller must know which of them is damaged.
[[nodiscard]] Error mark_as_log_error(Error error);
[[nodiscard]] bool is_log_error(const Error& error);

// Gathers the result of LogReader::read_entries.
class EntryCollector {
 public:
  EntryCollector(consensus::IndexRange range, std::size_t max_bytes) : range_(range), max_bytes_(max_bytes) {}

  [[nodiscard]] bool is_complete() const;
  [[nodiscard]] consensus::LogIndex get_next_index() const { return {range_.first.value + entries_.size()}; }
  // Copies the entry at get_next_index.
  void add_entry(consensus::Term term, std::string_view data);
  // Errors: corrupt_data unless is_complete.
  [[nodiscard]] Result<std::vector<consensus::Entry>> take_entries() &&;

 private:
  consensus::IndexRange range_;
  std::size_t max_bytes_;
  std::size_t charged_bytes_ = 0;
  std::vector<consensus::Entry> entries_;
};

[[nodiscard]] std::string encode_log_metadata(const consensus::LogMetadata& metadata);
// Errors: corrupt_data if `encoded` is empty or malformed.
[[nodiscard]] Result<consensus::LogMetadata> decode_log_metadata(std::string_view encoded);

}  // namespace seqlink::monitor
