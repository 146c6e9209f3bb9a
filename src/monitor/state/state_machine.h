// The meaning of log entries. Stateless and deterministic: equal logs give equal stores, whatever the batch
// boundaries. The functions block on storage.
#pragma once

#include "client/protocol.pb.h"
#include "map/map_host.h"
#include "monitor/state/command.h"
#include "monitor/state/key_values.h"
#include "monitor/state/leases.h"
#include "monitor/state/retry_records.h"

namespace seqlink::monitor {

struct CommittedEntry {
  consensus::Entry entry;
  std::vector<map::StoreWrite> map_writes;  // What the map service made of a map command.
};

struct AppliedEntry {
  StoreState state;  // After the entry.
  Result<WriteResult>
      result;  // Of a write. The errors are the refusals of apply_once and apply_access_change.
  bool exceeds_stored_bytes = false;  // This entry was refused for its writer's max_bytes.
  std::size_t log_bytes = 0;
  std::vector<std::string> changed_keys;
  Payload command;  // The entry's data, if it has changed a key.
  LeaseChanges lease_changes;
  std::optional<std::uint64_t> leadership_id;                        // Of a request with a Proposal.
  std::shared_ptr<const client::proto::AccessPolicy> access_policy;  // Null if the entry left it unchanged.
};

// Applies `entries` in one batch, or in several if they need much memory. After an error, the store may have
// applied some. Errors: those of storage, protocol_error (a command from a later version).
[[nodiscard]] Result<std::vector<AppliedEntry>> apply_entries(Database& store,
                                                              const std::vector<CommittedEntry>& entries);

}  // namespace seqlink::monitor
