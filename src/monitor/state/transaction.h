// Executes a client's transaction, and tells a watch later what it has changed. Stateless and deterministic;
// the functions block on storage.
#pragma once

#include "monitor/state/command.h"
#include "monitor/state/leases.h"

namespace seqlink::monitor {

struct TransactionOutcome {
  bool is_applied =
      false;  // Otherwise a condition has failed or a limit is exceeded, and no key has changed.
  client::proto::TransactionResult result;
  std::vector<std::string> changed_keys;
  LeaseChanges lease_changes;
};

// The keys that it sets get `version`. Errors: those of storage.
[[nodiscard]] Result<TransactionOutcome> execute_transaction(StoreTransaction& store,
                                                             const ClientCommand& command,
                                                             std::uint64_t version);

// Returns null for a deletion. Precondition: `transaction` has changed `key`.
[[nodiscard]] const std::string* find_written_value(const client::proto::Transaction& transaction,
                                                    std::string_view key);

// One entry for each changed key, in key order. Precondition: `snapshot` has applied `transaction` at
// `version`, and that has changed a key. Errors: those of read_deleted_keys.
[[nodiscard]] Result<std::vector<client::proto::Entry>> read_transaction_changes(
    const Snapshot& snapshot, const client::proto::Transaction& transaction, std::uint64_t version);

}  // namespace seqlink::monitor
