// The bytes that each certificate name stores, in Family::quota. Deterministic; the functions block on
// storage.
//
// A key is charged to the name that wrote it last, under any prefix. A write without Proposal.quota_bytes,
// which is an administrator's or precedes kQuotaFeatureVersion, charges no one. So an upgrade needs no scan.
//
// Invariant: the total of a name is the sum over the keys whose writer record names it, and its result
// total is the sum of its result records, and its page count is the number of its page records.
#pragma once

#include "client/protocol.pb.h"
#include "monitor/storage/store.h"

namespace seqlink::monitor {

// The effect of one transaction.
class StoredBytesUpdate {
 public:
  StoredBytesUpdate(StoreTransaction& store, const client::proto::Proposal& proposal)
      : store_(store), proposal_(proposal) {}

  // Call once for each key, before it is written. `key` must outlive this object. A null `value` deletes it.
  [[nodiscard]] Result<void> add_change(std::string_view key, const std::string* value);
  // False if the changes raise the writer's total above its quota.
  [[nodiscard]] Result<bool> is_within_quota();
  [[nodiscard]] Result<void> write_records();

 private:
  [[nodiscard]] Result<void> add_to_total(std::string_view name, std::int64_t byte_count);

  StoreTransaction& store_;
  const client::proto::Proposal& proposal_;
  std::int64_t own_added_bytes_ = 0;
  std::map<std::string, std::int64_t> released_bytes_;              // Of the other names.
  std::vector<std::pair<std::string_view, bool>> changed_writers_;  // A key, and whether it is charged now.
};

// Stored results have their own total, because they end by themselves: they must not make a put fail. A small
// one is free, like the retry record of any write, so that a lock always works.
[[nodiscard]] std::uint64_t get_max_result_bytes(const client::proto::Proposal& proposal);
[[nodiscard]] Result<bool> can_store_result(StoreTransaction& store, const client::proto::Proposal& proposal,
                                            const client::proto::TransactionResult& result);
// `result_key` identifies the result.
[[nodiscard]] Result<void> charge_result(StoreTransaction& store, const client::proto::Proposal& proposal,
                                         std::string_view result_key,
                                         const client::proto::TransactionResult& result);
// Has no effect on a result that is not charged.
[[nodiscard]] Result<void> release_result(StoreTransaction& store, std::string_view result_key);

// The pages of retry records have a third allowance. A client has one while it writes sequentially, until its
// records expire, so this bounds the number of a tenant's recent clients.
[[nodiscard]] std::uint64_t get_max_retry_page_count(std::uint64_t quota_bytes);
[[nodiscard]] Result<bool> can_add_retry_page(StoreTransaction& store,
                                              const client::proto::Proposal& proposal);
[[nodiscard]] Result<void> charge_retry_page(StoreTransaction& store, const client::proto::Proposal& proposal,
                                             std::string_view page_key);
// Has no effect on a page that is not charged.
[[nodiscard]] Result<void> release_retry_page(StoreTransaction& store, std::string_view page_key);

// Adds the quotas, and the usage of each name. For any other than an administrator, it adds only its own
// usage. `watch_counts` is by certificate name.
[[nodiscard]] Result<void> execute_list_quotas(
    const Snapshot& snapshot, std::string_view certificate_name,
    const std::map<std::string, std::uint64_t, std::less<>>& watch_counts, client::proto::Response& response);

}  // namespace seqlink::monitor
