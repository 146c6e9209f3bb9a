// The part of RequestRouter that sends the renewals and the revocations of leases.
//
// A client needs about a second to leave a monitor that is paused or cut off, and the leader's lease timers
// keep running meanwhile. So a renewal that is late is also sent on other routes, which need no probe. That
// is safe, because only the leader confirms a renewal, after a read index, and a duplicate has no further
// effect.
//
// A slow leader or a shortage of CPU time makes the renewals of all clients late at once, and handshakes
// would delay them further. So a late renewal uses the sessions that exist, and dials early only if no
// monitor's kernel acknowledges it. The leader covers the wait for a follower that is paused or cut from it:
// see ClientService::revoke_expired_leases.
#include "client/request_router.h"
#include "seqlink/send_batch.h"

namespace seqlink::client {
namespace {

// Bounds what a client adds to an overload. It is for each monitor, so that a silent one blocks no other.
constexpr std::size_t kMaxHedgedRenewalCount = 256;
// After this many hedges and this delay, a client dials although its monitors are reachable.
constexpr int kMinHedgeCountForDial = 3;
constexpr Duration kMinDialDelay = std::chrono::milliseconds(500);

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
  // The router's mutex guards the rest.
  int hedge_count = 0;
  std::set<std::pair<std::string, std::string>> used_routes;  // The monitor and the leader of each request.
  std::map<std::string, std::uint64_t>
      initial_byte_counts;  // By monitor: transferred_bytes before its first one.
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

std::vector<std::string> RequestRouter::choose_hedge_monitors(Renewal& renewal) {
  std::vector<std::string> names = directory_.list_monitor_names();
  const std::size_t max_fault_count = std::max<std::size_t>((names.size() - 1) / 2, 1);
  // It dials the leader first. The clients of a failed leader must not all choose the same follower.
  std::ranges::rotate(names, names.begin() + static_cast<unsigned char>(client_id_[3]) % std::ssize(names));
  std::ranges::stable_partition(names, [&](const auto& name) { return name == last_leader_name_; });
  std::erase_if(names, [&](const std::string& name) { return directory_.find_conflict(name); });

  std::vector<std::string> chosen_names;
  bool may_be_reachable = false;
  for (const std::string& name : names) {
    const Session& session = monitors_.at(name).session;
    if (!session) continue;
    chosen_names.push_back(name);
    const std::uint64_t byte_count = session.get_status().transferred_bytes;
    const auto [initial, is_new] = renewal.initial_byte_counts.try_emplace(name, byte_count);
    may_be_reachable = may_be_reachable || is_new || byte_count > initial->second;
  }
  ++renewal.hedge_count;
  const bool needs_dial =
      !may_be_reachable || (renewal.hedge_count >= kMinHedgeCountForDial &&
                            renewal.hedge_count * renewal.hedge_interval >= kMinDialDelay);
  // The dials that a faulty minority can need start within two intervals, and as far apart as that allows.
  const Duration dial_interval = 2 * renewal.hedge_interval /
                                 std::max<Duration::rep>(static_cast<Duration::rep>(max_fault_count) - 1, 1);
  const auto next =
      std::ranges::find_if(names, [&](const auto& name) { return !monitors_.at(name).session; });
  if (needs_dial && next != names.end() && chosen_names.size() <= max_fault_count &&
      Clock::now() - hedge_dial_time_ >= dial_interval) {
    hedge_dial_time_ = Clock::now();
    renewal.initial_byte_counts[*next] = 0;
    chosen_names.push_back(*next);
  }
  return chosen_names;
}

void RequestRouter::send_hedged_renewal(const std::shared_ptr<Renewal>& renewal) {
  std::vector<std::string> names;
  std::string leader_name;
  {
    const std::lock_guard lock(mutex_);
    leader_name = last_leader_name_;
    for (std::string& name : choose_hedge_monitors(*renewal)) {
      std::size_t& pending_count = hedged_renewal_counts_[name];
      if (pending_count >= kMaxHedgedRenewalCount || !renewal->used_routes.emplace(name, leader_name).second)
        continue;
      ++pending_count;
      names.push_back(std::move(name));
    }
  }
  for (const std::string& name : names) {
    proto::Request request = renewal->request;
    // In place of the probe, this keeps a cluster that has lost a write of this client from answering.
    request.mutable_local_read();
    if (name != leader_name) request.set_unreachable_leader(leader_name);
    send_to_monitor(name, std::move(request),
                    std::min(renewal->deadline - Clock::now(), options_.request_timeout),
                    [this, renewal, name](Result<proto::Response>&& response) {
                      {
                        const std::lock_guard lock(mutex_);
                        --hedged_renewal_counts_[name];
                      }
                      if (is_renewal_verdict(response)) renewal->complete_once(std::move(response));
                    });
  }
  // Last, so that each request has a full interval for its acknowledgement.
  schedule_hedged_renewal(renewal);
}

void RequestRouter::send_revocation(LeaseId lease_id, proto::Request request,
                                    std::function<void()> on_failure) {
  std::uint64_t number = 0;
  {
    const std::lock_guard lock(mutex_);
    number = ++revocation_count_;
    pending_revocations_[number] = {lease_id, Clock::now()};
  }
  send_to_leader(std::move(request),
                 [this, number, on_failure = std::move(on_failure)](Result<proto::Response>&& response) {
                   if (!response && on_failure) on_failure();
                   const std::lock_guard lock(mutex_);
                   pending_revocations_.erase(number);
                   has_revocation_ended_.notify_all();
                 });
}

void RequestRouter::wait_for_revocations(Duration silence_timeout, std::optional<LeaseId> lease_id,
                                         TimePoint unanswered_time) {
  if (CallbackScope::is_active() || fork_detector_.is_in_child()) return;
  detail::write_current_batch();
  const TimePoint deadline = Clock::now() + options_.request_timeout;
  const auto is_awaited = [&](const auto& item) { return !lease_id || item.second.lease_id == *lease_id; };
  std::unique_lock lock(mutex_);
  while (!is_closed_) {
    const auto last = std::find_if(pending_revocations_.rbegin(), pending_revocations_.rend(), is_awaited);
    if (last == pending_revocations_.rend()) return;
    // It is stored, so that a later wait does not count that silence again.
    TimePoint& start_time = last->second.send_time;
    start_time = std::min(start_time, unanswered_time);
    const TimePoint end_time = std::min(deadline, std::max(start_time, quorum_time_) + silence_timeout);
    if (Clock::now() >= end_time) return;
    has_revocation_ended_.wait_until(lock, end_time);
  }
}

std::uint64_t RequestRouter::get_last_pending_revocation() {
  const std::lock_guard lock(mutex_);
  return pending_revocations_.empty() ? 0 : pending_revocations_.rbegin()->first;
}

bool RequestRouter::wait_for_revocations_through(std::uint64_t last_number, Duration timeout) {
  std::unique_lock lock(mutex_);
  return has_revocation_ended_.wait_for(lock, timeout, [&] {
    return pending_revocations_.empty() || pending_revocations_.begin()->first > last_number || is_closed_;
  });
}

}  // namespace seqlink::client
