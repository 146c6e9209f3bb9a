// The lease requests of NodeWorkload, and the checks of when leases end. history.cc checks their effects.
#include <fmt/core.h>

#include "simulation/monitor/node_workload.h"

namespace seqlink::monitor_simulation {
namespace {

using client::proto::Request;
using client::proto::Transaction;

constexpr std::chrono::milliseconds kLeaseTtl = kMinLeaseTtl;

// The lease that `operation` has granted or renewed, or 0.
std::uint64_t get_confirmed_lease_id(const Operation& operation) {
  const Transaction& transaction = operation.request.transaction();
  if (!operation.response || operation.response->code() != client::proto::OK) return 0;
  if (!operation.response->is_applied() || transaction.operations().empty())
    return operation.request.renew_lease().lease_id();
  return transaction.operations(0).kind() == Transaction::Operation::GRANT_LEASE
             ? transaction.operations(0).lease_id()
             : 0;
}

}  // namespace

// Older leases are no longer renewed, and expire.
std::uint64_t NodeWorkload::draw_recent_lease_id(Scheduler& random) const {
  return lease_count_ - std::min<std::uint64_t>(lease_count_ - 1, random.draw_choice({0, 0, 1, 2}));
}

void NodeWorkload::add_lease_operations(Scheduler& random, Transaction& transaction) {
  auto& operations = *transaction.mutable_operations();
  if (lease_count_ == 0 || random.draw_chance(100)) {
    Transaction::Operation& grant = *operations.Add();
    grant.set_kind(Transaction::Operation::GRANT_LEASE);
    grant.set_lease_id(++lease_count_);
    grant.set_ttl_ms(kLeaseTtl.count());
    std::rotate(operations.pointer_begin(), operations.pointer_end() - 1, operations.pointer_end());
  } else if (random.draw_chance(40)) {
    transaction = client::make_lease_revocation({draw_recent_lease_id(random)});
  }
  for (Transaction::Operation& operation : *transaction.mutable_operations()) {
    if (operation.kind() == Transaction::Operation::PUT && random.draw_chance(300))
      operation.set_lease_id(draw_recent_lease_id(random));
  }
}

void NodeWorkload::submit_renewal(Cluster& cluster, std::uint64_t lease_id) {
  Request request;
  request.mutable_renew_lease()->set_lease_id(lease_id);
  submit_request(cluster, std::move(request));
}

bool NodeWorkload::wait_until_leases_end(Cluster& cluster) {
  const auto has_no_lease = [&] {
    const std::optional<MonitorId> leader = cluster.find_leader();
    return leader && cluster.has_converged(cluster.checker.get_commit_index()) &&
           processes_[*leader]->get_node().get_client_service().get_lease_table().get_lease_count() == 0;
  };
  return cluster.scheduler.run_until(has_no_lease, std::chrono::seconds(30));
}

std::string find_early_expiry(const History& history) {
  std::map<std::uint64_t, TimePoint> renewal_times;
  for (const Operation& operation : history.operations) {
    TimePoint& time = renewal_times[get_confirmed_lease_id(operation)];
    time = std::max(time, operation.start_time);
  }
  for (const Operation& operation : history.operations) {
    if (!operation.is_lease_end) continue;
    const std::uint64_t id = operation.request.transaction().operations(0).lease_id();
    if (const Duration age = operation.start_time - renewal_times[id]; age < kLeaseTtl) {
      return fmt::format("early_expiry: lease {} expired {} ms after a confirmed grant or renewal was sent",
                         id, age / std::chrono::milliseconds(1));
    }
  }
  return {};
}

}  // namespace seqlink::monitor_simulation
