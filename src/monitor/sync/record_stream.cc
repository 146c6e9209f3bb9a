#include "monitor/sync/record_stream.h"

#include <fmt/core.h>

#include "common/result.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

constexpr std::size_t kChunksPerScan = 16;  // Each scan starts with a seek in every level of the database.
constexpr std::size_t kMaxRecordBytes = std::size_t{64} << 20;

// The size of the record that `bytes` starts, or of its header if that is incomplete.
std::size_t get_min_record_bytes(std::string_view bytes) {
  constexpr std::size_t kHeaderBytes = 2 * sizeof(std::uint32_t);
  const auto key_bytes = consume_integer<std::uint32_t>(bytes);
  const auto value_bytes = consume_integer<std::uint32_t>(bytes);
  return key_bytes && value_bytes ? kHeaderBytes + *key_bytes + *value_bytes : kHeaderBytes;
}

}  // namespace

Result<void> ChunkReader::append_chunk(std::string& output, std::size_t max_bytes) {
  if (next_key_ && buffer_.size() - buffer_offset_ < max_bytes) {
    buffer_.erase(0, std::exchange(buffer_offset_, 0));
    const std::string start_key = *std::exchange(next_key_, std::nullopt);
    SEQLINK_RETURN_IF_ERROR(
        snapshot_->scan_records(start_key, [&](std::string_view key, std::string_view value) {
          append_record(buffer_, key, value);
          // The successor of `key`, because reading the next record's key would also read its value.
          if (buffer_.size() >= kChunksPerScan * max_bytes) next_key_ = std::string(key) + '\0';
          return !next_key_;
        }));
  }
  const std::string_view chunk = std::string_view(buffer_).substr(buffer_offset_, max_bytes);
  output.append(chunk);
  buffer_offset_ += chunk.size();
  return {};
}

// Only a record that spans chunks is copied.
Result<void> RecordParser::parse_chunk(std::string_view chunk, const RecordHandler& handle_record) {
  while (!chunk.empty()) {
    const std::size_t record_bytes = get_min_record_bytes(partial_record_.empty() ? chunk : partial_record_);
    if (record_bytes > kMaxRecordBytes)
      return make_error(ErrorCode::protocol_error, fmt::format("a record exceeds {} bytes", kMaxRecordBytes));
    std::string_view bytes = chunk.substr(0, record_bytes - partial_record_.size());
    chunk.remove_prefix(bytes.size());
    if (bytes.size() < record_bytes) bytes = partial_record_.append(bytes);
    if (const std::optional<RecordView> record = consume_record(bytes)) {
      SEQLINK_RETURN_IF_ERROR(handle_record(record->key, record->value));
      partial_record_.clear();
    }
  }
  return {};
}

Result<LoadProgress> StoreLoader::add_chunk(std::string_view chunk) {
  SEQLINK_RETURN_IF_ERROR(parser_.parse_chunk(
      chunk, [this](std::string_view key, std::string_view value) { return add_record(key, value); }));
  return LoadProgress{progress_.key_count, progress_.byte_count + parser_.get_partial_bytes()};
}

Result<void> StoreLoader::add_record(std::string_view key, std::string_view value) {
  if (key <= last_key_) return make_error(ErrorCode::protocol_error, "the records' keys do not ascend");
  last_key_ = key;
  ++progress_.key_count;
  progress_.byte_count += key.size() + value.size();
  return loader_->add_record(key, value);
}

Result<std::shared_ptr<Database>> StoreLoader::finish_loading(const StoreState& expected) {
  if (parser_.get_partial_bytes() > 0)
    return make_error(ErrorCode::protocol_error, "the last record is truncated");
  const Result<Digest> digest = loader_->finish_loading();
  SEQLINK_RETURN_IF_ERROR(digest);
  if (*digest != expected.digest) {
    return make_error(
        ErrorCode::protocol_error,
        fmt::format("the copy has {} keys with digest {}, expected {} keys with digest {}", digest->key_count,
                    to_string(*digest), expected.digest.key_count, to_string(expected.digest)));
  }
  const WriteBatch batch{.metadata = encode_store_state(expected).SerializeAsString()};
  return database_->write_batch(batch, Durability::synced).map([&] { return database_; });
}

}  // namespace seqlink::monitor
