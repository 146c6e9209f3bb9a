#include "client/protocol.h"

#include <fmt/core.h>

#include <array>

#include "common/result.h"
#include "config/config_loader.h"

namespace seqlink::client {
namespace {

using EnvelopeHeader = std::array<std::uint8_t, 2>;

Result<void> validate_size(std::string_view field, std::size_t size, std::size_t limit) {
  if (size <= limit) return {};
  return make_error(ErrorCode::invalid_argument,
                    fmt::format("{} of {} bytes exceeds the limit of {} bytes", field, size, limit));
}

Result<void> validate_key(const std::string& key) {
  if (key.empty()) return make_error(ErrorCode::invalid_argument, "key is empty");
  return validate_size("key", key.size(), kMaxKeyBytes);
}

Result<void> validate_write(const proto::Request& request) {
  if (request.client_id().size() != kClientIdBytes || request.request_number() == 0 ||
      request.first_pending_number() > request.request_number()) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("write has client_id of {} bytes, request_number {} and "
                                  "first_pending_number {}; expected {} bytes and a pending request_number",
                                  request.client_id().size(), request.request_number(),
                                  request.first_pending_number(), kClientIdBytes));
  }
  SEQLINK_RETURN_IF_ERROR(validate_key(request.write().key()));
  SEQLINK_RETURN_IF_ERROR(validate_size("value", request.write().value().size(), kMaxValueBytes));
  return validate_size("expected value", request.write().expected_value().size(), kMaxValueBytes);
}

proto::Code to_response_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::unavailable:
    case ErrorCode::shutting_down:
      return proto::NOT_LEADER;
    case ErrorCode::outcome_unknown:
      return proto::OUTCOME_UNKNOWN;
    case ErrorCode::would_block:
      return proto::OVERLOADED;
    case ErrorCode::invalid_argument:
    case ErrorCode::message_too_large:
    case ErrorCode::protocol_error:
      return proto::INVALID_ARGUMENT;
    case ErrorCode::permission_denied:
      return proto::PERMISSION_DENIED;
    case ErrorCode::not_found:
      return proto::NOT_FOUND;
    default:
      return proto::STORE_ERROR;
  }
}

}  // namespace

Message encode_message(MessageType type, const google::protobuf::MessageLite& body) {
  PayloadBuffer buffer(body.ByteSizeLong());
  if (!buffer.get_bytes().empty()) {
    body.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(buffer.get_bytes().data()));
  }
  return {
      .payload = std::move(buffer).to_payload(),
      .header = MessageHeader::copy_from(EnvelopeHeader{kProtocolVersion, static_cast<std::uint8_t>(type)})};
}

Result<MessageType> get_message_type(const Message& message) {
  EnvelopeHeader header{};
  if (!message.header.copy_to(header)) {
    return make_error(ErrorCode::protocol_error,
                      fmt::format("message header has {} bytes, expected {}",
                                  message.header.get_bytes().size(), header.size()));
  }
  const auto [version, type] = header;
  if (version != kProtocolVersion) {
    return make_error(ErrorCode::protocol_error,
                      fmt::format("client protocol version is {}, expected {}", version, kProtocolVersion));
  }
  if (type == 0 || type > static_cast<std::uint8_t>(MessageType::monitor_addresses)) {
    return make_error(ErrorCode::protocol_error, fmt::format("message type {} is unknown", type));
  }
  return static_cast<MessageType>(type);
}

Result<void> decode_message(const Message& message, MessageType expected_type,
                            google::protobuf::MessageLite& body) {
  const auto type = get_message_type(message);
  SEQLINK_RETURN_IF_ERROR(type);
  if (*type == expected_type &&
      body.ParseFromArray(message.payload.data(), static_cast<int>(message.payload.size()))) {
    return {};
  }
  return make_error(ErrorCode::protocol_error,
                    fmt::format("message of type {} and {} bytes is not a valid {}", static_cast<int>(*type),
                                message.payload.size(), body.GetTypeName()));
}

Result<void> validate_request(const proto::Request& request) {
  switch (request.operation_case()) {
    case proto::Request::kGet:
      return validate_key(request.get().key());
    case proto::Request::kList:
      SEQLINK_RETURN_IF_ERROR(validate_size("prefix", request.list().prefix().size(), kMaxKeyBytes));
      return validate_size("start_after", request.list().start_after().size(), kMaxKeyBytes);
    case proto::Request::kWrite:
      return validate_write(request);
    case proto::Request::OPERATION_NOT_SET:
      return make_error(ErrorCode::invalid_argument, "request has no operation that this version supports");
    default:
      return {};
  }
}

bool has_side_effect(const proto::Request& request) {
  const auto operation = request.admin().operation();
  return request.has_write() || operation == map::proto::AdminRequest::MARK_DOWN ||
         operation == map::proto::AdminRequest::RETIRE;
}

Result<void> authorize_request(const proto::Request& request, std::string_view peer_name) {
  if (!request.has_admin() || !has_side_effect(request) || config::get_role(peer_name) == "admin") return {};
  return make_error(ErrorCode::permission_denied,
                    fmt::format("changing a daemon's state needs an admin.* certificate, not {}",
                                get_certificate_name(peer_name)));
}

proto::Response make_response(const proto::Request& request) {
  proto::Response response;
  response.set_request_number(request.request_number());
  response.set_attempt(request.attempt());
  return response;
}

proto::Response make_error_response(const proto::Request& request, const Error& error) {
  proto::Response response = make_response(request);
  response.set_code(to_response_code(error.code));
  response.set_error_message(error.message);
  return response;
}

Message encode_monitor_addresses(const std::map<std::string, Address>& addresses) {
  proto::MonitorAddresses body;
  for (const auto& [name, address] : addresses) (*body.mutable_addresses())[name] = to_string(address);
  return encode_message(MessageType::monitor_addresses, body);
}

Result<std::map<std::string, Address>> apply_monitor_addresses(Messenger& messenger, const Message& message) {
  proto::MonitorAddresses body;
  SEQLINK_RETURN_IF_ERROR(decode_message(message, MessageType::monitor_addresses, body));
  std::map<std::string, Address> addresses;
  for (const auto& [name, text] : body.addresses()) {
    const auto address = parse_address(text);
    SEQLINK_RETURN_IF_ERROR(address);
    if (config::get_role(name) == "monitor") addresses[name] = *address;
  }
  for (const auto& [name, address] : addresses) messenger.update_peer(name, {.address = address});
  return addresses;
}

}  // namespace seqlink::client
