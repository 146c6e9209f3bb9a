// The envelope of the messages between a monitor and a client, and the checks on a request.
//
// The message header has two bytes: kProtocolVersion and a MessageType. The payload is a protobuf message.
// All functions are safe from any thread.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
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
inline constexpr std::size_t kMaxReadResponseBytes =
    kMaxListPageBytes + kMaxValueBytes + (std::size_t{1} << 20);
inline constexpr std::size_t kBackupWindowChunks = 32;
inline constexpr std::size_t kMaxResponseOverheadBytes = 128;  // The fields beside its entries.
inline constexpr Duration kMaxWatchWait = std::chrono::seconds(5);
// The limits of a watch stream: the changes in one message, and the messages that are not acknowledged.
inline constexpr std::size_t kMaxStreamedChangeBytes = std::size_t{512} << 10;
inline constexpr std::size_t kStreamWindowBytes = std::size_t{4} << 20;
inline constexpr Duration kStreamHeartbeatInterval = std::chrono::milliseconds(500);
// Monitors keep a client's retry records for at least this long after its last write.
inline constexpr auto kRetryRecordLifetime = 2 * kMaxRequestTimeout;

// The encoding of a request may exceed its keys and values by this much.
inline constexpr std::size_t kMaxRequestOverheadBytes = 1024;
inline constexpr std::size_t kMaxRequestBytes = kMaxKeyBytes + 2 * kMaxValueBytes + kMaxRequestOverheadBytes;

// Channel 0 carries the map's messages.
inline constexpr Channel kControlChannel = 1;  // Probes, statuses, directories and responses without values.
inline constexpr Channel kRequestChannel = 2;  // All other requests.
inline constexpr Channel kReadChannel = 3;     // Responses to reads.

// The largest log entry, after a full batch of smaller ones, and their framing. Monitors send it on channel
// 0.
inline constexpr std::size_t kMaxConsensusMessageBytes = kMaxRequestBytes + (std::size_t{3} << 19);
// The largest message of each channel that a monitor uses.
inline constexpr std::array kMaxChannelMessageBytes{kMaxConsensusMessageBytes, std::size_t{8} << 20,
                                                    kMaxRequestBytes, kMaxReadResponseBytes};
// The smallest queue limits that carry the largest key and value.
inline constexpr std::size_t kMinQueueLimitBytes = std::size_t{224} << 20;

// If the default division of its queue limits is too small for the largest key and value, and another
// division is not, sets config.channel_max_message_bytes.
void fit_channels_to_protocol(MessengerConfig& config);

enum class MessageType : std::uint8_t {
  request = 1,         // proto::Request
  response = 2,        // proto::Response
  directory = 3,       // proto::Directory
  watch_progress = 4,  // proto::WatchProgress
  watch_events = 5,    // proto::WatchEvents
};

[[nodiscard]] Message make_message(MessageType type, Payload payload, Channel channel);
[[nodiscard]] Message encode_message(MessageType type, const google::protobuf::MessageLite& body,
                                     Channel channel = kControlChannel);
// Fails with protocol_error on another version or an unknown type.
[[nodiscard]] Result<MessageType> get_message_type(const Message& message);
// Fails with protocol_error unless `message` has `expected_type` and a payload that parses.
[[nodiscard]] Result<void> decode_message(const Message& message, MessageType expected_type,
                                          google::protobuf::MessageLite& body);

// Checks the key and value limits and the request's identity. Clients and monitors both call it.
[[nodiscard]] Result<void> validate_request(const proto::Request& request);
// Decodes and validates a request, and refuses one whose encoding is longer than its fields need.
[[nodiscard]] Result<void> decode_request(const Message& message, proto::Request& request);
[[nodiscard]] inline bool is_key_write(const proto::Request& request) {
  return request.has_write() || request.has_transaction();
}
// Whether the request becomes a log entry that is applied once.
[[nodiscard]] inline bool is_store_write(const proto::Request& request) {
  return is_key_write(request) || request.has_change_access();
}
[[nodiscard]] inline bool has_key(const proto::Transaction::Condition& condition) {
  return condition.kind() != proto::Transaction::Condition::MAP_EPOCH;
}
[[nodiscard]] inline bool has_key(const proto::Transaction::Operation& operation) {
  return operation.kind() != proto::Transaction::Operation::GRANT_LEASE &&
         operation.kind() != proto::Transaction::Operation::REVOKE_LEASE;
}
[[nodiscard]] inline bool is_quota_change(const proto::ChangeAccess& change) {
  return change.has_set_quota() || change.has_remove_quota();
}
// Whether its only effect is that earlier writes of its client can no longer apply. See AbandonedWrites.
[[nodiscard]] inline bool is_cancellation(const proto::Request& request) {
  return request.admin().operation() == map::proto::AdminRequest::CANCEL ||
         (request.has_transaction() && request.transaction().operations().empty() &&
          request.transaction().conditions().empty());
}
// Whether the request fails until the cluster has enabled feature version 2.
[[nodiscard]] inline bool needs_transactions(const proto::Request& request) {
  return request.has_transaction() || request.has_renew_lease() || request.has_list_leases() ||
         request.has_list_quotas() || request.has_list_events() || is_quota_change(request.change_access()) ||
         request.admin().operation() >= map::proto::AdminRequest::REMOVE;
}
// Whether the request changes the store or the map.
[[nodiscard]] bool has_side_effect(const proto::Request& request);
// Whether it changes a map value or the blocklist.
[[nodiscard]] bool is_grantable_map_change(const proto::Request& request);
// Checks the role: all but key-value operations, statuses and reads of the map need an admin.* name.
[[nodiscard]] Result<void> authorize_request(const proto::Request& request, std::string_view peer_name);

// Errors: message_too_large, which names `subject`, if `size_bytes` exceeds request.max_response_bytes.
[[nodiscard]] Result<void> check_response_size(const proto::Request& request, std::size_t size_bytes,
                                               std::string_view subject);

[[nodiscard]] std::string describe_disabled_transactions(const std::vector<std::string>& monitor_names);

[[nodiscard]] Result<void> validate_lease_ttl(Duration ttl);
[[nodiscard]] proto::Transaction make_lease_revocation(LeaseId id);
[[nodiscard]] tl::unexpected<Error> make_unknown_lease_error(LeaseId id);

// An OK response with the request's number and attempt.
[[nodiscard]] proto::Response make_response(const proto::Request& request);
[[nodiscard]] proto::Response make_error_response(const proto::Request& request, const Error& error);
// Makes `response` a refusal of `subject`, such as "the write", which names the limit and how to raise it.
void set_quota_refusal(proto::Response& response, std::string_view subject, std::string_view certificate_name,
                       std::string_view limit_name, std::uint64_t limit);

}  // namespace seqlink::client
