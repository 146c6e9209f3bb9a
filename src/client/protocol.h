// The envelope of the messages between a monitor and a client, and the checks on a request.
//
// The message header has two bytes: kProtocolVersion and a MessageType. The payload is a protobuf message.
// All functions are safe from any thread.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "client/protocol.pb.h"
#include "seqlink/messenger.h"
#include "seqlink/monitor_client.h"

namespace seqlink::client {

inline constexpr std::uint8_t kProtocolVersion = 1;
inline constexpr std::size_t kClientIdBytes = 16;
// A list page ends after the entry that takes it past this size.
inline constexpr std::size_t kMaxListPageBytes = std::size_t{4} << 20;
// Monitors keep a client's retry records for at least this long after its last write.
inline constexpr auto kRetryRecordLifetime = 2 * kMaxRequestTimeout;

enum class MessageType : std::uint8_t {
  request = 1,            // proto::Request
  response = 2,           // proto::Response
  monitor_addresses = 3,  // proto::MonitorAddresses
};

[[nodiscard]] Message encode_message(MessageType type, const google::protobuf::MessageLite& body);
// Fails with protocol_error on another version or an unknown type.
[[nodiscard]] Result<MessageType> get_message_type(const Message& message);
// Fails with protocol_error unless `message` has `expected_type` and a payload that parses.
[[nodiscard]] Result<void> decode_message(const Message& message, MessageType expected_type,
                                          google::protobuf::MessageLite& body);

// Checks the key and value limits and the request's identity. Clients and monitors both call it.
[[nodiscard]] Result<void> validate_request(const proto::Request& request);
// Whether the request changes the store or the map.
[[nodiscard]] bool has_side_effect(const proto::Request& request);
// Marking daemons down and retiring them needs an admin.* name.
[[nodiscard]] Result<void> authorize_request(const proto::Request& request, std::string_view peer_name);

// An OK response with the request's number and attempt.
[[nodiscard]] proto::Response make_response(const proto::Request& request);
[[nodiscard]] proto::Response make_error_response(const proto::Request& request, const Error& error);

[[nodiscard]] Message encode_monitor_addresses(const std::map<std::string, Address>& addresses);
// Passes the addresses in a monitor_addresses message to Messenger::update_peer, and returns them.
Result<std::map<std::string, Address>> apply_monitor_addresses(Messenger& messenger, const Message& message);

}  // namespace seqlink::client
