#include "monitor/service/get_response.h"

#include <google/protobuf/io/coded_stream.h>

#include "client/protocol.h"
#include "common/result.h"

namespace seqlink::monitor {
namespace {

using client::proto::Entry;
using client::proto::Response;
using Output = google::protobuf::io::CodedOutputStream;

constexpr int kVarintType = 0;
constexpr int kLengthDelimitedType = 2;

// For field numbers below 16, whose tag is one byte. `integer` is the value or the length.
std::size_t get_field_header_bytes(std::uint64_t integer) { return 1 + Output::VarintSize64(integer); }

template <int FieldNumber, int WireType>
std::uint8_t* write_field_header(std::uint64_t integer, std::uint8_t* output) {
  static_assert(FieldNumber < 16);
  *output = FieldNumber << 3 | WireType;
  return Output::WriteVarint64ToArray(integer, output + 1);
}

template <int FieldNumber>
std::uint8_t* write_bytes_field(std::string_view bytes, std::uint8_t* output) {
  output = write_field_header<FieldNumber, kLengthDelimitedType>(bytes.size(), output);
  return output + bytes.copy(reinterpret_cast<char*>(output), bytes.size());
}

Message encode_get_response(const Response& response, std::string_view key, const VersionedValue& value) {
  const std::size_t entry_bytes = get_field_header_bytes(key.size()) + key.size() +
                                  get_field_header_bytes(value.value.size()) + value.value.size() +
                                  get_field_header_bytes(value.version);
  PayloadBuffer buffer(response.ByteSizeLong() + get_field_header_bytes(entry_bytes) + entry_bytes);
  std::uint8_t* output =
      response.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(buffer.get_bytes().data()));
  output = write_field_header<Response::kEntriesFieldNumber, kLengthDelimitedType>(entry_bytes, output);
  output = write_bytes_field<Entry::kKeyFieldNumber>(key, output);
  output = write_bytes_field<Entry::kValueFieldNumber>(value.value, output);
  write_field_header<Entry::kVersionFieldNumber, kVarintType>(value.version, output);
  return client::make_message(client::MessageType::response, std::move(buffer).to_payload(),
                              client::kReadChannel);
}

}  // namespace

Result<std::optional<Message>> execute_get(const Snapshot& snapshot, const VersionRanges& ranges,
                                           std::string_view key, const Response& response) {
  std::optional<Message> message;
  SEQLINK_RETURN_IF_ERROR(
      snapshot.visit_value(make_store_key(Family::key_value, key), [&](std::string_view stored) {
        message = encode_get_response(response, key, decode_versioned_value(stored, ranges));
      }));
  return message;
}

std::optional<Message> execute_cached_get(const Database& store, const VersionRanges& ranges,
                                          std::string_view key, const Response& response) {
  std::optional<Message> message;
  const auto encode_response = [&](std::string_view stored) {
    const VersionedValue value = decode_versioned_value(stored, ranges);
    if (value.version <= response.index()) message = encode_get_response(response, key, value);
  };
  store.visit_cached_value(make_store_key(Family::key_value, key), std::cref(encode_response));
  return message;
}

}  // namespace seqlink::monitor
