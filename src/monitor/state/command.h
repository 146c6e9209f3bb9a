// The encoding of the commands in log entries. Stateless. See docs/reference/disk-formats.md.
#pragma once

#include "client/protocol.pb.h"
#include "consensus/storage.h"

namespace seqlink::monitor {

// The first byte of an entry. An empty entry changes nothing. A new kind needs a new FeatureVersion.
enum class CommandKind : char {
  write = 'w',  // A client::proto::LoggedRequest with a Write or a ChangeAccess.
  // A record whose key is a LoggedRequest without an operation, and whose value is a Transaction.
  transaction = 't',
  map = 'm',     // A command of the map service.
  expire = 'y',  // An index and client IDs, for expire_clients.
  // The expiry of release 0.1.0. Peers may have applied it with that release, so it must record no floor.
  expire_without_floor = 'x',
  events = 'e',  // An EventBatch.
  described_map =
      'd',  // A record whose key is an EventBatch, and whose value is a command of the map service.
  enable_features = 'f',  // See encode_feature_version.
};

[[nodiscard]] Payload encode_command(CommandKind kind, std::string_view body);
[[nodiscard]] Payload encode_command(CommandKind kind, const google::protobuf::MessageLite& body);
// Returns the body of `entry` if it is a command of `kind`. `map` also matches the value of a
// `described_map`.
[[nodiscard]] std::optional<std::string_view> match_command(const consensus::Entry& entry, CommandKind kind);

[[nodiscard]] Payload encode_described_map_command(std::string_view encoded_events, std::string_view command);
// Returns the encoded EventBatch of a `described_map`, and otherwise "".
[[nodiscard]] std::string_view get_map_command_events(const consensus::Entry& entry);

// Whether `entry` is a `write` with a ChangeAccess. It parses no key or value.
[[nodiscard]] bool is_access_change(const consensus::Entry& entry);

// A command of kind `write` or `transaction`.
struct ClientCommand {
  client::proto::LoggedRequest request;  // The contents of a Write have moved to `transaction`.
  client::proto::Transaction transaction;
};

// Precondition: client::is_store_write(request).
[[nodiscard]] Payload encode_client_command(const client::proto::Request& request);
// Returns false if `entry` is of another kind. `command` keeps its allocations from one call to the next.
// Errors: protocol_error.
[[nodiscard]] Result<bool> decode_client_command(const consensus::Entry& entry, ClientCommand& command);

}  // namespace seqlink::monitor
