// The part of RequestRouter that sends the renewals and the revocations of leases.
//
// A client needs about a second to leave a monitor that is paused or cut off, and the leader's lease timers
// keep running meanwhile. So a renewal that is late is also sent on other routes, which need no probe. That
// is safe, because only the leader confirms a renewal, after a read index, and a duplicate has no further
// effect.
#include "client/request_router.h"
#include "seqlink/send_batch.h"

namespace seqlink::client {
namespace {

// Bounds what a client adds to an overload. It is for each monitor, so that a silent one blocks no other.
constexpr std::size_t kMaxHedgedRenewalCount = 256;

bool is_renewal_verdict(const Result<proto::Response>& response) {
  return response || response.error().code == ErrorCode::not_found ||
         response.error().code == ErrorCode::fenced;
}

}  // namespace

struct RequestRouter::Renewal {
  void complete_once(Result<proto::Response>&& response) {
    if (!is_complete.exchange(true)) completion(std::move(response));
  }

  const proto::Request request;
  const TimePoint deadline;
  const Duration hedge_interval;
  const Completion completion;
  std::atomic<bool> is_complete = false;
  // The monitor and the leader of each hedged request. Guarded by the router's mutex.
  std::set<std::pair<std::string, std::string>> used_routes;
};

void RequestRouter::send_renewal(proto::Request request, TimePoint deadline, Duration hedge_interval,
                                 Completion completion) {
  const auto renewal = std::make_shared<Renewal>(request, deadline, hedge_interval, std::move(completion));
  schedule_hedged_renewal(renewal);
  send_to_leader(std::move(request), deadline, std::bind_front(&Renewal::complete_once, renewal));
}

void RequestRouter::schedule_hedged_renewal(const std::shared_ptr<Renewal>& renewal) {
  schedule_task(Clock::now() + renewal->hedge_interval, [this, weak_renewal = std::weak_ptr(renewal)] {
    if (const auto pending = weak_renewal.lock(); pending && !pending->is_complete)
      send_hedged_renewal(pending);
  });
}

// It tries the leader itself first, and then each other monitor as a forwarder. The target comes last.
void RequestRouter::send_hedged_renewal(const std::shared_ptr<Renewal>& renewal) {
  schedule_hedged_renewal(renewal);
  proto::Request request = renewal->request;
  // In place of the probe, this keeps a cluster that has lost a write of this client from answering.
  request.mutable_local_read();
  std::vector<std::string> names;
  {
    const std::lock_guard lock(mutex_);
    names = directory_.list_monitor_names();
    // The target has the first request, and the clients of a failed monitor must not all choose the same one.
    std::ranges::rotate(names, names.begin() + static_cast<unsigned char>(client_id_[3]) % std::ssize(names));
    std::ranges::stable_partition(names, [&](const auto& name) { return name == last_leader_name_; });
    std::ranges::stable_partition(names, [&](const auto& name) { return name != selector_.get_target(); });
    std::erase_if(names, [&](const std::string& name) {
      return directory_.find_conflict(name) || renewal->used_routes.contains({name, last_leader_name_}) ||
             hedged_renewal_counts_[name] >= kMaxHedgedRenewalCount;
    });
    if (names.empty()) return;
    ++hedged_renewal_counts_[names.front()];
    renewal->used_routes.emplace(names.front(), last_leader_name_);
    if (names.front() != last_leader_name_) request.set_unreachable_leader(last_leader_name_);
  }
  send_to_monitor(names.front(), std::move(request),
                  std::min(renewal->deadline - Clock::now(), options_.request_timeout),
                  [this, renewal, name = names.front()](Result<proto::Response>&& response) {
                    {
                      const std::lock_guard lock(mutex_);
                      --hedged_renewal_counts_[name];
                    }
                    if (is_renewal_verdict(response)) renewal->complete_once(std::move(response));
                  });
}

void RequestRouter::send_revocation(proto::Request request) {
  {
    const std::lock_guard lock(mutex_);
    ++pending_revocation_count_;
    last_revocation_time_ = Clock::now();
  }
  send_to_leader(std::move(request), [this](Result<proto::Response>&&) {
    const std::lock_guard lock(mutex_);
    --pending_revocation_count_;
    has_revocation_ended_.notify_all();
  });
}

void RequestRouter::wait_for_revocations(Duration silence_timeout) {
  if (CallbackScope::is_active() || fork_detector_.is_in_child()) return;
  detail::write_current_batch();
  const TimePoint deadline = Clock::now() + options_.request_timeout;
  std::unique_lock lock(mutex_);
  while (pending_revocation_count_ > 0 && !is_closed_) {
    const TimePoint end_time =
        std::min(deadline, std::max(last_revocation_time_, quorum_time_) + silence_timeout);
    if (Clock::now() >= end_time) return;
    has_revocation_ended_.wait_until(lock, end_time);
  }
}

}  // namespace seqlink::client
