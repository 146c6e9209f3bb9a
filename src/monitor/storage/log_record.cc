#include "monitor/storage/log_record.h"

#include "common/assert.h"
#include "monitor/monitor.pb.h"
#include "monitor/storage/digest.h"
#include "monitor/storage/encoding.h"
#include "monitor/storage/log_storage.h"

namespace seqlink::monitor {
namespace {

constexpr std::uint32_t kRecordMagic = 0x53514c47;  // "SQLG"
constexpr std::size_t kHeaderBytes = 72;

struct Header {
  SegmentOffset start;
  std::uint64_t write_offset = 0;  // Of the first record of the same write.
  std::uint64_t write_number = 0;
  std::uint64_t first_index = 0;
  std::uint32_t entry_count = 0;
  std::uint32_t entries_bytes = 0;
  std::uint32_t metadata_bytes = 0;
  std::uint64_t body_checksum = 0;
  std::uint64_t salt = 0;
};

// The first bytes of every record of the segment.
std::string encode_marker(std::uint64_t segment_number) {
  std::string marker;
  append_integer(marker, kRecordMagic);
  append_integer(marker, segment_number);
  return marker;
}

std::string encode_header(const Header& header) {
  std::string output = encode_marker(header.start.segment_number);
  output.reserve(kHeaderBytes);
  for (const std::uint64_t field : {header.start.offset, header.write_offset, header.write_number,
                                    header.first_index, header.body_checksum}) {
    append_integer(output, field);
  }
  for (const std::uint32_t field : {header.entry_count, header.entries_bytes, header.metadata_bytes}) {
    append_integer(output, field);
  }
  append_integer(output, compute_checksum(output) ^ header.salt);
  return output;
}

// Verifies the magic and the location. A damaged field shows as a wrong salt, which the caller must compare.
std::optional<Header> decode_header(std::string_view input, SegmentOffset start) {
  if (input.size() < kHeaderBytes) return std::nullopt;
  Header header{.start = start};
  std::string_view fields = input.substr(sizeof(kRecordMagic) + sizeof(SegmentOffset));
  for (std::uint64_t* field :
       {&header.write_offset, &header.write_number, &header.first_index, &header.body_checksum}) {
    *field = consume_integer<std::uint64_t>(fields).value_or(0);
  }
  for (std::uint32_t* field : {&header.entry_count, &header.entries_bytes, &header.metadata_bytes}) {
    *field = consume_integer<std::uint32_t>(fields).value_or(0);
  }
  const std::string_view checked = input.substr(0, kHeaderBytes - sizeof(header.salt));
  if (!encode_header(header).starts_with(checked)) return std::nullopt;
  header.salt = consume_integer<std::uint64_t>(fields).value_or(0) ^ compute_checksum(checked);
  return header;
}

}  // namespace

std::vector<LogRecord> encode_log_write(const consensus::LogWrite& write, std::uint64_t write_number,
                                        SegmentOffset start, std::string& output,
                                        std::uint64_t directory_id) {
  std::string metadata = encode_log_metadata(write.metadata);
  proto::LogMetadata identity;
  identity.set_directory_id(directory_id);
  identity.AppendToString(&metadata);
  SEQLINK_ASSERT(!metadata.empty());
  output.clear();
  std::vector<LogRecord> records;
  std::span entries(write.entries);
  do {
    Header header{.start = {start.segment_number, start.offset + output.size()},
                  .write_offset = start.offset,
                  .write_number = write_number,
                  .first_index = entries.empty() ? 0 : entries.front().index.value,
                  .salt = directory_id};
    const std::size_t body_offset = output.append(kHeaderBytes, '\0').size();
    for (; !entries.empty() && output.size() - body_offset < kLogRecordBytes; entries = entries.subspan(1)) {
      append_integer(output, entries.front().term.value);
      append_integer(output, static_cast<std::uint32_t>(entries.front().data.size()));
      output.append(entries.front().data.get_text());
      ++header.entry_count;
    }
    header.entries_bytes = static_cast<std::uint32_t>(output.size() - body_offset);
    if (entries.empty()) {
      output.append(metadata);
      header.metadata_bytes = static_cast<std::uint32_t>(metadata.size());
    }
    header.body_checksum = compute_checksum(std::string_view(output).substr(body_offset));
    output.replace(body_offset - kHeaderBytes, kHeaderBytes, encode_header(header));
    records.push_back({header.start,
                       kHeaderBytes + output.size() - body_offset,
                       write_number,
                       {header.first_index},
                       header.entry_count});
  } while (!entries.empty());
  return records;
}

std::uint64_t decode_directory_id(const LogRecord& record) {
  return parse_proto<proto::LogMetadata>(record.metadata).value_or(proto::LogMetadata()).directory_id();
}

std::string encode_log_seal(SegmentOffset start, std::uint64_t salt) {
  return encode_header(
      {.start = start, .write_offset = start.offset, .body_checksum = compute_checksum(""), .salt = salt});
}

std::optional<LogRecord> consume_log_record(std::string_view& input, SegmentOffset& position,
                                            std::uint64_t salt) {
  const std::optional<Header> header = decode_header(input, position);
  if (!header || (header->salt != salt && header->salt != 0)) return std::nullopt;
  const std::size_t body_bytes = std::size_t{header->entries_bytes} + header->metadata_bytes;
  const std::string_view body = input.substr(kHeaderBytes, body_bytes);
  if (body.size() != body_bytes || compute_checksum(body) != header->body_checksum) return std::nullopt;
  const LogRecord record{.start = position,
                         .byte_count = kHeaderBytes + body_bytes,
                         .write_number = header->write_number,
                         .first_index = {header->first_index},
                         .entry_count = header->entry_count,
                         .write_offset = header->write_offset,
                         .entries = body.substr(0, header->entries_bytes),
                         .metadata = body.substr(header->entries_bytes),
                         .salt = header->salt};
  input.remove_prefix(record.byte_count);
  position.offset += record.byte_count;
  return record;
}

std::vector<LogRecord> decode_log_write(std::string_view segment, SegmentOffset start) {
  std::string_view input = segment.substr(start.offset);
  const std::uint64_t salt = decode_header(input, start).value_or(Header{}).salt;
  std::vector<LogRecord> records;
  for (SegmentOffset position = start; records.empty() || records.back().metadata.empty();) {
    const std::optional<LogRecord> record = consume_log_record(input, position, salt);
    if (!record || record->write_offset != start.offset || record->salt != salt) return {};
    records.push_back(*record);
  }
  if (salt != 0 && salt != decode_directory_id(records.back())) return {};
  return records;
}

std::optional<SegmentOffset> find_next_header(std::string_view segment, SegmentOffset position) {
  const std::string marker = encode_marker(position.segment_number);
  while ((position.offset = segment.find(marker, position.offset + 1)) != std::string_view::npos) {
    if (decode_header(segment.substr(position.offset), position)) return position;
  }
  return std::nullopt;
}

bool contains_later_write(std::string_view segment, SegmentOffset start, std::uint64_t salt) {
  for (auto found = find_next_header(segment, start); found; found = find_next_header(segment, *found)) {
    const Header header = decode_header(segment.substr(found->offset), *found).value();
    if (header.salt == salt && header.write_offset > start.offset) return true;
  }
  return false;
}

std::optional<LogEntryView> consume_log_entry(std::string_view& entries) {
  const auto term = consume_integer<std::uint64_t>(entries);
  const auto data_bytes = consume_integer<std::uint32_t>(entries);
  if (!term || !data_bytes || entries.size() < *data_bytes) return std::nullopt;
  const LogEntryView entry{{*term}, entries.substr(0, *data_bytes)};
  entries.remove_prefix(*data_bytes);
  return entry;
}

}  // namespace seqlink::monitor
