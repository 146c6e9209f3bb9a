// The part of RequestRouter that keeps a write from applying after its call has ended.
#include "client/request_router.h"

namespace seqlink::client {

std::uint64_t RequestRouter::get_first_pending_number() const {
  return write_numbers_.empty() ? next_request_number_ : *write_numbers_.begin();
}

void RequestRouter::record_leader_time(const proto::Response& probe_response, TimePoint now) {
  leader_time_.reset();
  if (probe_response.has_leader_time()) leader_time_ = probe_response.leader_time();
  leader_time_receipt_ = now;
}

// The leader read its clock before the receipt, so the result is no later than pending.deadline. A relative
// timeout would start again at each process that was paused with the request in its socket.
void RequestRouter::set_write_deadline(PendingRequest& pending) const {
  if (!leader_time_) return pending.request.clear_deadline();
  proto::LeaderTime& deadline = *pending.request.mutable_deadline() = *leader_time_;
  deadline.set_clock_us(deadline.clock_us() +
                        (pending.deadline - leader_time_receipt_) / std::chrono::microseconds(1));
}

void RequestRouter::abandon_map_change(const map::proto::AdminRequest& change) {
  const std::lock_guard lock(mutex_);
  abandoned_writes_.add_map_change(change);
}

bool RequestRouter::start_cancellations(TimePoint now) {
  if (unsettled_numbers_.empty()) return false;
  std::vector<proto::Request> requests = abandoned_writes_.start_cancellations(get_first_pending_number());
  for (proto::Request& request : requests) {
    add_request({.request = std::move(request),
                 .deadline = now + abandoned_writes_.get_cancellation_timeout(options_.request_timeout),
                 .completion = [](Result<proto::Response>&&) {},
                 .is_cancellation = true});
  }
  return !requests.empty();
}

void RequestRouter::record_write_result(const PendingRequest& pending,
                                        const Result<proto::Response>& result) {
  if (pending.is_cancellation) {
    if (abandoned_writes_.finish_cancellation(result || pending.is_refused))
      unsent_numbers_.merge(unsettled_numbers_);
  } else if (!result && result.error().code == ErrorCode::outcome_unknown &&
             is_store_write(pending.request)) {
    abandoned_writes_.add_store_write(pending.request.request_number());
  }
}

}  // namespace seqlink::client
