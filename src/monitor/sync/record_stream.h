// A store as one stream of bytes: its records in key order, each encoded by append_record. The stream is cut
// into chunks at any byte, so a chunk's size does not depend on the sizes of the values.
#pragma once

#include "monitor/storage/store.h"

namespace seqlink::monitor {

// Owned by one thread.
class ChunkReader {
 public:
  explicit ChunkReader(std::shared_ptr<const Snapshot> snapshot) : snapshot_(std::move(snapshot)) {}

  // Appends the next `max_bytes` of the stream to `output`, or fewer at its end.
  [[nodiscard]] Result<void> append_chunk(std::string& output, std::size_t max_bytes);
  [[nodiscard]] bool is_finished() const { return !next_key_ && buffer_offset_ == buffer_.size(); }

 private:
  std::shared_ptr<const Snapshot> snapshot_;
  std::optional<std::string> next_key_ = "";  // Where the next scan starts. Empty after the last one.
  std::string buffer_;
  std::size_t buffer_offset_ = 0;
};

// Reassembles the records from chunks. Owned by one thread.
class RecordParser {
 public:
  using RecordHandler = std::function<Result<void>(std::string_view key, std::string_view value)>;

  // Passes on each record that ends in `chunk`. Errors: those of `handle_record`, and protocol_error if a
  // record is too large.
  [[nodiscard]] Result<void> parse_chunk(std::string_view chunk, const RecordHandler& handle_record);
  [[nodiscard]] std::size_t get_partial_bytes() const { return partial_record_.size(); }

 private:
  std::string partial_record_;
};

struct LoadProgress {
  std::uint64_t key_count = 0;
  std::uint64_t byte_count = 0;  // Of keys and values, and of a partial record.
};

// Fills an empty database from chunks. Owned by one thread.
class StoreLoader {
 public:
  explicit StoreLoader(std::shared_ptr<Database> database)
      : database_(std::move(database)), loader_(database_->create_bulk_loader()) {}

  // Returns the counts of all chunks so far. Errors: protocol_error if the keys do not ascend or a record is
  // too large.
  [[nodiscard]] Result<LoadProgress> add_chunk(std::string_view chunk);
  [[nodiscard]] Result<void> add_record(std::string_view key, std::string_view value);
  // Makes the store durable with state `expected`. Errors: protocol_error if its digest is another, or the
  // last record is truncated.
  [[nodiscard]] Result<std::shared_ptr<Database>> finish_loading(const StoreState& expected);

 private:
  std::shared_ptr<Database> database_;
  std::unique_ptr<BulkLoader> loader_;
  RecordParser parser_;
  std::string last_key_;
  LoadProgress progress_;  // Of whole records.
};

}  // namespace seqlink::monitor
