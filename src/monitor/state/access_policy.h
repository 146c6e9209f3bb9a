// Grants, quotas and revoked certificates: one record of the replicated store, and the check of a request
// against it.
#pragma once

#include <map>
#include <set>

#include "client/protocol.pb.h"
#include "map/events.pb.h"
#include "monitor/storage/store.h"

namespace seqlink::monitor {

// Each limits the encoded size of its list: about 25,000 typical grants, and 13,000 revocations.
inline constexpr std::size_t kMaxGrantListBytes = std::size_t{1} << 20;
inline constexpr std::size_t kMaxRevocationListBytes = std::size_t{1} << 20;
inline constexpr int kMaxQuotaCount = 16384;

// The policy of a store that has no record yet. Release 0.1.0 let every certificate write every key, which
// the upgrade grant preserves.
[[nodiscard]] client::proto::AccessPolicy make_initial_policy(bool needs_upgrade_grant);
[[nodiscard]] Result<std::optional<client::proto::AccessPolicy>> read_access_policy(const Snapshot& snapshot);
[[nodiscard]] Result<client::proto::AccessPolicy> read_access_policy(StoreTransaction& transaction);
[[nodiscard]] Result<void> write_access_policy(StoreTransaction& transaction,
                                               const client::proto::AccessPolicy& policy);
// Returns whether `policy` changed. `version` is that of the write. Errors: invalid_argument (a list is
// full).
[[nodiscard]] Result<bool> apply_access_change(client::proto::AccessPolicy& policy,
                                               const client::proto::ChangeAccess& change,
                                               std::uint64_t version);
[[nodiscard]] map::proto::Event make_access_event(const client::proto::ChangeAccess& change,
                                                  std::string_view peer_name);
[[nodiscard]] std::string describe_access_change(const client::proto::ChangeAccess& change);

// The key fingerprints of the certificate chain with which a client has connected.
using ClientKeys = std::vector<std::string>;

// Its code is unavailable, so that a client whose certificate was renewed retries on its next connection.
[[nodiscard]] tl::unexpected<Error> make_revocation_error(const std::string& key_fingerprint);

class GrantTable {
 public:
  GrantTable() = default;
  explicit GrantTable(const client::proto::AccessPolicy& policy);

  // Errors: permission_denied, which names the missing grant.
  [[nodiscard]] Result<void> check_access(std::string_view certificate_name,
                                          const client::proto::Request& request) const;
  // Precondition: the name is no administrator's.
  [[nodiscard]] client::proto::Proposal::Prefixes list_writable_prefixes(
      std::string_view certificate_name) const;
  [[nodiscard]] bool is_key_revoked(const std::string& key_fingerprint) const {
    return revoked_keys_.contains(key_fingerprint);
  }
  [[nodiscard]] Result<void> check_keys(const ClientKeys& keys) const;

 private:
  [[nodiscard]] Result<void> check_prefix(std::string_view certificate_name, const std::string& prefix,
                                          bool is_write) const;

  std::set<std::string> revoked_keys_;
  std::multimap<std::string, client::proto::Grant, std::less<>> grants_by_name_;
  std::vector<client::proto::Grant> wildcard_grants_;
  std::set<std::string, std::less<>> read_only_names_;  // A read grant replaces their default for "NAME/".
};

}  // namespace seqlink::monitor
