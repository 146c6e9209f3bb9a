// The meaning of log entries, and the key-value reads. Stateless and deterministic: equal logs give equal
// stores, whatever the batch boundaries. The functions block on storage.
#pragma once

#include "client/protocol.pb.h"
#include "map/map_host.h"
#include "monitor/state/retry_records.h"

namespace seqlink::monitor {

// The first byte of an entry. An empty entry changes nothing. A new kind needs a new FeatureVersion.
enum class CommandKind : char {
  write = 'w',   // A client::proto::Request with a Write or a ChangeAccess.
  map = 'm',     // A command of the map service.
  expire = 'y',  // An index and client IDs, for expire_clients.
  // The expiry of release 0.1.0. Peers may have applied it with that release, so it must record no floor.
  expire_without_floor = 'x',
  enable_features = 'f',  // See encode_feature_version.
};

[[nodiscard]] Payload encode_command(CommandKind kind, std::string_view body);
[[nodiscard]] Payload encode_command(CommandKind kind, const google::protobuf::MessageLite& body);
// Returns the body of `entry` if it is a command of `kind`.
[[nodiscard]] std::optional<std::string_view> match_command(const consensus::Entry& entry, CommandKind kind);

struct CommittedEntry {
  consensus::Entry entry;
  std::vector<map::StoreWrite> map_writes;  // What the map service made of a map command.
};

struct AppliedEntry {
  StoreState state;  // After the entry.
  Result<WriteResult>
      result;  // Of a write. The errors are the refusals of apply_once and apply_access_change.
  std::size_t log_bytes = 0;
  std::string changed_key;                                           // Empty if the entry changed no key.
  std::optional<std::uint64_t> leadership_id;                        // Of a request with a Proposal.
  std::shared_ptr<const client::proto::AccessPolicy> access_policy;  // Null if the entry left it unchanged.
};

// Applies `entries` in one batch. Errors: those of storage, protocol_error (a command from a later version).
[[nodiscard]] Result<std::vector<AppliedEntry>> apply_entries(Database& store,
                                                              const std::vector<CommittedEntry>& entries);

struct VersionedValue {
  std::uint64_t version = 0;
  std::string_view value;
};

// Decodes a record of Family::key_value. `ranges` are the store's.
[[nodiscard]] VersionedValue decode_versioned_value(std::string_view stored, const VersionRanges& ranges);

// Adds one page of entries to `response`.
[[nodiscard]] Result<void> execute_list(const Snapshot& snapshot, const VersionRanges& ranges,
                                        const client::proto::List& list, client::proto::Response& response);

}  // namespace seqlink::monitor
