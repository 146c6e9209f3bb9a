// The records of leases, in Family::lease. Stateless and deterministic; the functions block on storage.
//
// The store holds no time: a lease ends only by a committed REVOKE_LEASE, which the leader's LeaseTable
// submits for one that has expired.
//
// Invariant: a key is attached to at most one lease, and only while both exist. Each write of a key replaces
// its attachment.
#pragma once

#include "monitor/storage/store.h"
#include "seqlink/lease.h"

namespace seqlink::monitor {

// The value is a number of leases: those of the certificate name that follows, or all.
inline constexpr std::string_view kLeaseCountPrefix = "n";

struct LeaseRecord {
  std::string owner_name;
  std::uint32_t ttl_ms = 0;
  std::uint32_t key_count = 0;

  // For any other certificate, the lease does not exist.
  [[nodiscard]] bool is_accessible_to(std::string_view certificate_name) const;
};

// The new record of each changed lease, or nothing if it has ended.
using LeaseChanges = std::map<LeaseId, std::optional<LeaseRecord>>;

[[nodiscard]] Result<void> scan_leases(const Snapshot& snapshot,
                                       const std::function<void(LeaseId, LeaseRecord)>& visit);

// The access of one log entry to the leases.
class LeaseStore {
 public:
  LeaseStore(StoreTransaction& store, LeaseChanges& changes) : store_(store), changes_(changes) {}

  [[nodiscard]] Result<std::optional<LeaseRecord>> read_lease(LeaseId id);
  // Returns 0 if the key has no lease.
  [[nodiscard]] Result<LeaseId> read_key_lease(std::string_view key);
  [[nodiscard]] Result<std::vector<std::string>> list_attached_keys(LeaseId id);
  [[nodiscard]] Result<std::uint64_t> count_leases(std::string_view owner_name);
  // Whether the cluster's limits on the number of leases permit another one.
  [[nodiscard]] Result<bool> can_create_lease(std::string_view owner_name);

  // Precondition: `id` does not exist.
  [[nodiscard]] Result<void> create_lease(LeaseId id, const LeaseRecord& record);
  // Precondition: `id` exists and has no key.
  [[nodiscard]] Result<void> delete_lease(LeaseId id);
  // Either ID may be 0. Preconditions: `old_id` is from read_key_lease, and `new_id` exists.
  [[nodiscard]] Result<void> move_key(std::string_view key, LeaseId old_id, LeaseId new_id);

 private:
  [[nodiscard]] Result<LeaseRecord> read_existing_lease(LeaseId id);
  [[nodiscard]] Result<void> write_lease(LeaseId id, std::optional<LeaseRecord> record);
  [[nodiscard]] Result<void> add_to_lease_counts(std::string_view owner_name, int delta);
  [[nodiscard]] Result<void> set_attachment(LeaseId id, std::string_view key, bool is_attached);

  StoreTransaction& store_;
  LeaseChanges& changes_;
};

}  // namespace seqlink::monitor
