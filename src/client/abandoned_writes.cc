#include "client/abandoned_writes.h"

#include "client/protocol.h"
#include "map/admin_operations.h"

namespace seqlink::client {
namespace {

constexpr Duration kMinCancellationTimeout = std::chrono::seconds(10);
constexpr int kMaxTimeoutDoublings = 3;

}  // namespace

void AbandonedWrites::add_store_write(std::uint64_t request_number) {
  last_store_write_count_ = ++count_;
  highest_request_number_ = std::max(highest_request_number_, request_number);
}

void AbandonedWrites::add_map_change(const map::proto::AdminRequest& change) {
  map::proto::AdminRequest& cancellation = *map_cancellations_[++count_].mutable_admin();
  cancellation.set_operation(map::proto::AdminRequest::CANCEL);
  cancellation.set_key(map::is_grantable_change(change) ? map::list_grant_keys(change).front()
                                                        : std::string(map::kValueGrantPrefix));
  cancellation.add_abandoned_request_ids(change.request_id());
}

std::uint64_t AbandonedWrites::get_awaited_count(const proto::Request& request,
                                                 std::uint64_t first_pending_number) const {
  // These show no state, except that a watch follows the log from its version.
  if (request.has_find_leader() || request.has_renew_lease() || request.watch().accepts_progress()) return 0;
  const bool is_own_cancellation =
      is_store_write(request) && map_cancellations_.empty() && first_pending_number > highest_request_number_;
  return is_own_cancellation ? 0 : count_;
}

std::vector<proto::Request> AbandonedWrites::start_cancellations(std::uint64_t first_pending_number) {
  std::vector<proto::Request> requests;
  if (pending_cancellation_count_ > 0 || first_pending_number <= highest_request_number_) return requests;
  if (!is_settled(last_store_write_count_)) requests.emplace_back().mutable_transaction();
  for (const auto& [count, request] : map_cancellations_) requests.push_back(request);
  pending_cancellation_count_ = requests.size();
  cancelled_count_ = count_;
  return requests;
}

Duration AbandonedWrites::get_cancellation_timeout(Duration request_timeout) const {
  return std::max(request_timeout, kMinCancellationTimeout * (1 << failed_round_count_));
}

bool AbandonedWrites::finish_cancellation(bool is_answered) {
  if (!is_answered) cancelled_count_ = settled_count_;
  if (--pending_cancellation_count_ > 0) return false;
  if (is_settled(cancelled_count_)) {
    failed_round_count_ = std::min(failed_round_count_ + 1, kMaxTimeoutDoublings);
    return false;
  }
  failed_round_count_ = 0;
  settled_count_ = cancelled_count_;
  map_cancellations_.erase(map_cancellations_.begin(), map_cancellations_.upper_bound(settled_count_));
  return true;
}

}  // namespace seqlink::client
