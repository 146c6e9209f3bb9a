#include "monitor/state/command.h"

#include <fmt/core.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

using client::proto::LoggedRequest;
using Condition = client::proto::Transaction::Condition;
using Operation = client::proto::Transaction::Operation;

bool parse_into(google::protobuf::MessageLite& message, std::string_view encoded) {
  return message.ParseFromArray(encoded.data(), static_cast<int>(encoded.size()));
}

void move_to_transaction(client::proto::Write& write, client::proto::Transaction& transaction) {
  if (write.has_expected_version() || write.has_expected_value()) {
    Condition& condition = *transaction.add_conditions();
    condition.set_kind(write.has_expected_value() ? Condition::KEY_VALUE : Condition::KEY_VERSION);
    condition.set_key(write.key());
    condition.set_number(write.expected_version());
    if (write.has_expected_value()) condition.set_value(std::move(*write.mutable_expected_value()));
  }
  Operation& operation = *transaction.add_operations();
  operation.set_kind(write.has_value() ? Operation::PUT : Operation::DELETE);
  operation.set_key(std::move(*write.mutable_key()));
  operation.set_value(std::move(*write.mutable_value()));
}

bool decode_write(std::string_view body, ClientCommand& command) {
  command.transaction.Clear();
  if (!parse_into(command.request, body)) return false;
  if (command.request.has_write()) move_to_transaction(*command.request.mutable_write(), command.transaction);
  return command.request.operation_case() != LoggedRequest::OPERATION_NOT_SET;
}

bool decode_transaction(std::string_view body, ClientCommand& command) {
  const std::optional<RecordView> parts = consume_record(body);
  return parts && parse_into(command.request, parts->key) && parse_into(command.transaction, parts->value);
}

std::optional<RecordView> split_described_map(const consensus::Entry& entry) {
  std::string_view data = entry.data.get_text();
  if (!data.starts_with(static_cast<char>(CommandKind::described_map))) return std::nullopt;
  data.remove_prefix(1);
  return consume_record(data);
}

}  // namespace

Payload encode_command(CommandKind kind, std::string_view body) {
  PayloadBuffer buffer(1 + body.size());
  buffer.get_bytes().front() = static_cast<std::byte>(kind);
  body.copy(reinterpret_cast<char*>(buffer.get_bytes().data() + 1), body.size());
  return std::move(buffer).to_payload();
}

Payload encode_command(CommandKind kind, const google::protobuf::MessageLite& body) {
  PayloadBuffer buffer(1 + body.ByteSizeLong());
  buffer.get_bytes().front() = static_cast<std::byte>(kind);
  body.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(buffer.get_bytes().data() + 1));
  return std::move(buffer).to_payload();
}

std::optional<std::string_view> match_command(const consensus::Entry& entry, CommandKind kind) {
  const std::string_view data = entry.data.get_text();
  if (data.starts_with(static_cast<char>(kind))) return data.substr(1);
  const std::optional<RecordView> parts =
      kind == CommandKind::map ? split_described_map(entry) : std::nullopt;
  return parts ? std::optional(parts->value) : std::nullopt;
}

Payload encode_described_map_command(std::string_view encoded_events, std::string_view command) {
  std::string encoded(1, static_cast<char>(CommandKind::described_map));
  append_record(encoded, encoded_events, command);
  return Payload::adopt_string(std::move(encoded));
}

std::string_view get_map_command_events(const consensus::Entry& entry) {
  return split_described_map(entry).value_or(RecordView{}).key;
}

bool is_access_change(const consensus::Entry& entry) {
  using google::protobuf::internal::WireFormatLite;
  const std::string_view body = match_command(entry, CommandKind::write).value_or("");
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const std::uint8_t*>(body.data()),
                                               static_cast<int>(body.size()));
  for (std::uint32_t tag = input.ReadTag(); tag != 0; tag = input.ReadTag()) {
    if (WireFormatLite::GetTagFieldNumber(tag) == LoggedRequest::kChangeAccessFieldNumber) return true;
    if (!WireFormatLite::SkipField(&input, tag)) break;
  }
  return false;
}

Payload encode_client_command(const client::proto::Request& request) {
  if (!request.has_transaction()) return encode_command(CommandKind::write, request);
  LoggedRequest logged;
  logged.set_client_id(request.client_id());
  logged.set_request_number(request.request_number());
  logged.set_first_pending_number(request.first_pending_number());
  logged.set_first_seen_index(request.first_seen_index());
  *logged.mutable_proposal() = request.proposal();
  if (request.has_max_response_bytes()) logged.set_max_response_bytes(request.max_response_bytes());
  std::string command(1, static_cast<char>(CommandKind::transaction));
  append_record(command, logged.SerializeAsString(), request.transaction().SerializeAsString());
  return Payload::adopt_string(std::move(command));
}

Result<bool> decode_client_command(const consensus::Entry& entry, ClientCommand& command) {
  const std::optional<std::string_view> write = match_command(entry, CommandKind::write);
  const std::optional<std::string_view> transaction = match_command(entry, CommandKind::transaction);
  if (!write && !transaction) return false;
  if (write ? decode_write(*write, command) : decode_transaction(*transaction, command)) return true;
  return make_error(ErrorCode::protocol_error,
                    fmt::format("log entry {} is a malformed client command", entry.index.value));
}

}  // namespace seqlink::monitor
