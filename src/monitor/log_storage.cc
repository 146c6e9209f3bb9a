#include "monitor/log_storage.h"

#include <fmt/core.h>

#include "common/result.h"
#include "monitor/encoding.h"
#include "monitor/monitor.pb.h"

namespace seqlink::monitor {

Result<consensus::LogMetadata> LogStorage::read_metadata() const {
  const Result<std::string> encoded = database_->create_snapshot()->read_metadata();
  SEQLINK_RETURN_IF_ERROR(encoded);
  const auto record = parse_proto<proto::LogMetadata>(*encoded);
  if (encoded->empty() || !record) {
    return make_error(ErrorCode::corrupt_data, "the log's metadata record is missing or malformed");
  }
  return consensus::LogMetadata{.is_initialized = record->is_initialized(),
                                .is_trusted = record->is_trusted(),
                                .term = {record->term()},
                                .voted_for = record->voted_for(),
                                .base = {{record->base_term()}, {record->base_index()}},
                                .last_index = {record->last_index()}};
}

Result<std::vector<consensus::Entry>> LogStorage::read_entries(consensus::IndexRange range,
                                                               std::size_t max_bytes) {
  std::vector<consensus::Entry> entries;
  consensus::LogIndex next_index = range.first;
  std::size_t charged_bytes = 0;
  const auto is_complete = [&] { return next_index > range.last || charged_bytes >= max_bytes; };
  const auto add_entry = [&](std::string_view key, std::string_view value) {
    const auto term = consume_integer<std::uint64_t>(value);
    if (consume_integer<std::uint64_t>(key) != next_index.value || !term) return false;
    entries.push_back({{*term}, next_index, Payload::copy_from(value)});
    charged_bytes += get_charged_bytes(entries.back());
    next_index = next_index.get_next();
    return !is_complete();
  };
  SEQLINK_RETURN_IF_ERROR(
      database_->create_snapshot()->scan_records(encode_integer(range.first.value), add_entry));
  if (entries.empty() || !is_complete()) {
    return make_error(ErrorCode::corrupt_data, fmt::format("log entry {} is missing", next_index.value));
  }
  return entries;
}

Result<void> LogStorage::write_log(const consensus::LogWrite& write) {
  // The metadata bounds the log, so write.removed needs no deletes: a record outside the bounds is never
  // read, and is overwritten before the bounds include its index again.
  WriteBatch batch;
  batch.mutations.reserve(write.entries.size());
  for (const consensus::Entry& entry : write.entries) {
    batch.mutations.push_back({encode_integer(entry.index.value),
                               concatenate(encode_integer(entry.term.value), entry.data.get_text())});
  }
  proto::LogMetadata record;
  record.set_is_initialized(write.metadata.is_initialized);
  record.set_is_trusted(write.metadata.is_trusted);
  record.set_term(write.metadata.term.value);
  record.set_voted_for(write.metadata.voted_for);
  record.set_base_term(write.metadata.base.term.value);
  record.set_base_index(write.metadata.base.index.value);
  record.set_last_index(write.metadata.last_index.value);
  batch.metadata = record.SerializeAsString();
  return database_->write_batch(batch, Durability::synced);
}

Result<void> LogStorage::discard_trimmed_entries(consensus::LogIndex base_index) {
  return database_->discard_records_below(encode_integer(base_index.value + 1));
}

}  // namespace seqlink::monitor
