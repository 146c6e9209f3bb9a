// Any bytes open as a record or give an error. A sealed record opens to its frames unless a bit is inverted.
#include "fuzz/input_reader.h"
#include "transport/record_codec.h"

namespace seqlink::transport {
namespace {

// Record 0 is encrypted in both modes, so the codec starts behind it.
RecordCodec make_codec(Security security) {
  RecordCodec codec(security, {});
  std::array<std::byte, 32> buffer{};
  std::ignore = codec.seal_record(buffer, 1);
  return codec;
}

Result<wire::Bytes> open_first_record(Security security, wire::MutableBytes input) {
  RecordCodec codec = make_codec(security);
  const auto record_size = codec.get_record_size(input, wire::kMaxRecordFrameBytes);
  if (!record_size || *record_size == 0 || *record_size > input.size()) {
    return make_error(ErrorCode::protocol_error, "the input has no whole record");
  }
  return codec.open_record(input.first(*record_size));
}

void check_record(test::InputReader& reader) {
  const Security security = reader.read_bool() ? Security::crc : Security::encrypted;
  const auto bit_index = reader.read_integer<std::uint32_t>();
  const wire::Bytes frames = reader.read_bytes(wire::kMaxRecordFrameBytes);
  std::vector<std::byte> record(frames.begin(), frames.end());
  std::ignore = open_first_record(security, record);
  if (frames.empty()) return;

  record.resize(kRecordHeaderBytes + frames.size() + sizeof(AesGcm::Tag));
  std::ranges::copy(frames, record.begin() + kRecordHeaderBytes);
  record.resize(make_codec(security).seal_record(record, frames.size()).size());
  std::vector<std::byte> damaged_record = record;
  const auto opened = open_first_record(security, record);
  SEQLINK_ASSERT(opened && std::ranges::equal(*opened, frames));

  // A shorter length could end at an embedded checksum, so the inverted bit lies behind the header.
  const std::size_t offset = kRecordHeaderBytes + bit_index / 8 % (record.size() - kRecordHeaderBytes);
  damaged_record[offset] ^= std::byte{1} << (bit_index % 8);
  SEQLINK_ASSERT(!open_first_record(security, damaged_record), "offset {}", offset);
}

}  // namespace
}  // namespace seqlink::transport

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  seqlink::test::InputReader reader(data, size);
  seqlink::transport::check_record(reader);
  return 0;
}
