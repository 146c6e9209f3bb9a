// The writes of one client that have ended with outcome_unknown, and so may still apply. Sans-I/O, and the
// owner serializes all calls.
//
// A later request waits until they are settled: a cancellation has committed, after which each has either
// applied or never will. For the store that is an empty transaction, whose first_pending_number passes them.
#pragma once

#include <map>
#include <vector>

#include "client/protocol.pb.h"
#include "seqlink/types.h"

namespace seqlink::client {

class AbandonedWrites {
 public:
  void add_store_write(std::uint64_t request_number);
  // Precondition: `change` has a request_id.
  void add_map_change(const map::proto::AdminRequest& change);

  // The count that a new `request` must wait for. `first_pending_number` is that of the client's next write.
  [[nodiscard]] std::uint64_t get_awaited_count(const proto::Request& request,
                                                std::uint64_t first_pending_number) const;
  [[nodiscard]] bool is_settled(std::uint64_t awaited_count) const { return awaited_count <= settled_count_; }
  [[nodiscard]] bool is_empty() const { return is_settled(count_); }

  // Returns the requests that settle all. It returns none while earlier ones are pending, or while a write
  // that precedes an abandoned one is. Precondition: !is_empty().
  [[nodiscard]] std::vector<proto::Request> start_cancellations(std::uint64_t first_pending_number);
  // The timeout of those. It can exceed the client's, and grows without an answer, because commits can be
  // slower than the client's requests allow.
  [[nodiscard]] Duration get_cancellation_timeout(Duration request_timeout) const;
  // Call once for each. A refusal is an answer too: it applies to the abandoned write as well. Returns
  // whether more writes are settled now.
  [[nodiscard]] bool finish_cancellation(bool is_answered);

 private:
  std::uint64_t count_ = 0;  // Of all abandoned writes so far.
  std::uint64_t settled_count_ = 0;
  std::uint64_t last_store_write_count_ = 0;                   // count_ at the last add_store_write.
  std::uint64_t highest_request_number_ = 0;                   // Of the store writes.
  std::map<std::uint64_t, proto::Request> map_cancellations_;  // The unsettled ones, by count_.
  std::size_t pending_cancellation_count_ = 0;
  int failed_round_count_ = 0;         // Since the last settlement.
  std::uint64_t cancelled_count_ = 0;  // What the pending cancellations settle.
};

}  // namespace seqlink::client
