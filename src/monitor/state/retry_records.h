// The results of recent writes, which let a retried write be applied once. They are part of the replicated
// store, so they survive a failover and a sync. Stateless.
//
// Each client has one record that lists its pages. A page holds the results of 32 consecutive request
// numbers, so a write costs two point updates however many are in flight. The details of a transaction's
// result can be large, so they have a record of their own, which is deleted once the client has finished
// that request.
//
// Records expire, and no clock bounds how late a suspended client retries. So the store keeps an expiry
// floor: every expired result has an index at or below it. Each attempt of a write is logged above the
// request's first_seen_index, so a write without a result is certainly new only if that index is not below
// the floor.
#pragma once

#include "client/protocol.pb.h"
#include "monitor/storage/store.h"

namespace seqlink::monitor {

struct WriteResult {
  consensus::LogIndex index;  // Of the entry that first carried the write.
  bool is_applied = false;
  std::uint64_t previous_version = 0;
  bool has_details = false;         // write_result_details has stored them.
  bool exceeds_page_quota = false;  // The write was refused, and nothing is stored for it.

  friend bool operator==(const WriteResult&, const WriteResult&) = default;
};

struct RequestIdentity {
  std::string_view client_id;
  std::uint64_t request_number = 0;
  std::uint64_t first_pending_number = 0;
  consensus::LogIndex first_seen_index;
};

inline constexpr std::uint64_t kResultsPerPage = 32;
inline constexpr std::size_t kMaxPagesPerClient = 4096;

// Returns the stored result of the request, or calls `apply_write` and stores its result. A write that would
// add a page beyond the quota of `proposal` gets neither.
// Errors that are not storage errors, for which `apply_write` is not called: outcome_unknown (the client has
// declared the request finished), would_block (the client has kMaxPagesPerClient pages), timed_out
// (first_seen_index is below the expiry floor).
// The leader must not propose a write that `apply_write` refuses: the client's finished results are then
// deleted without its first_pending_number being stored. Every release does that, so a change would diverge
// the stores.
[[nodiscard]] Result<WriteResult> apply_once(StoreTransaction& transaction, const RequestIdentity& identity,
                                             const client::proto::Proposal& proposal,
                                             consensus::LogIndex index,
                                             const std::function<Result<WriteResult>()>& apply_write);

// Only for the `apply_write` of apply_once, whose result must then have has_details.
[[nodiscard]] Result<void> write_result_details(StoreTransaction& transaction,
                                                const RequestIdentity& identity,
                                                const client::proto::Proposal& proposal,
                                                const client::proto::TransactionResult& details);
// `ranges` are the store's. Errors: not_found (the client has finished the request, or its records have
// expired).
[[nodiscard]] Result<client::proto::TransactionResult> read_result_details(const Snapshot& snapshot,
                                                                           const VersionRanges& ranges,
                                                                           const RequestIdentity& identity);

// Returns the concatenated IDs of up to `max_count` clients whose last write is at or below `index`, in
// ascending order from the first ID above `after_client_id`.
[[nodiscard]] Result<std::string> list_idle_clients(const Snapshot& snapshot, consensus::LogIndex index,
                                                    std::string_view after_client_id, std::size_t max_count);
// Deletes the records of those of `client_ids` whose last write is still at or below `index`.
[[nodiscard]] Result<void> expire_clients(StoreTransaction& transaction, std::string_view client_ids,
                                          consensus::LogIndex index);
[[nodiscard]] Result<void> raise_expiry_floor(StoreTransaction& transaction, consensus::LogIndex index);

}  // namespace seqlink::monitor
