// The part of ClientService that keeps a write out of the log: a large one until a majority has its bytes,
// and a costly one until its turn. The log is applied in order, so every entry delays all later ones.
#include <fmt/core.h>

#include "monitor/service/client_service.h"

namespace seqlink::monitor {
namespace {

// A small write waits behind at most this much and one more large write, in the log's write and in the apply.
constexpr std::size_t kMaxLoggedLargeWriteBytes = std::size_t{4} << 20;
// The same for the apply of the logged transactions, which takes some 100 ms.
constexpr std::size_t kMaxLoggedApplyCost = 3 * kMaxPrefixDeleteValueBytes;
// Checking or changing one key takes about 15 microseconds, however small it is.
constexpr std::size_t kKeyApplyCost = std::size_t{32} << 10;
// A conditional write and the release of a lock need no turn: the limit on pending writes bounds their work.
constexpr std::size_t kMaxFreeKeyCount = 2;
// Nor does a transaction of a few keys, such as a lock's, while the log has few pending writes.
constexpr std::size_t kMaxSmallApplyCost = 8 * kKeyApplyCost;
constexpr std::size_t kMaxSmallWriteCount = 512;
static_assert(kMaxSmallWriteCount * kMaxSmallApplyCost < kMaxLoggedApplyCost);

}  // namespace

std::size_t ClientService::compute_max_read_bytes(const client::proto::Transaction& transaction) const {
  using Operation = client::proto::Transaction::Operation;
  std::size_t read_bytes = 0;
  for (const Operation& operation : transaction.operations()) {
    if (operation.kind() == Operation::DELETE_PREFIX) return kMaxPrefixDeleteValueBytes;
    if (operation.kind() == Operation::GET) read_bytes = kMaxTransactionReadBytes;
    if (operation.kind() != Operation::REVOKE_LEASE) continue;
    const std::size_t key_count = leases_.get_key_count({operation.lease_id()});
    if (key_count > kMaxFreeKeyCount) read_bytes = key_count * kMaxLeasedValueBytes;
  }
  return read_bytes;
}

std::size_t ClientService::compute_apply_cost(const client::proto::Transaction& transaction) const {
  const auto key_count =
      static_cast<std::size_t>(transaction.conditions_size()) + transaction.operations_size();
  return compute_max_read_bytes(transaction) + (key_count > kMaxFreeKeyCount ? key_count * kKeyApplyCost : 0);
}

bool ClientService::needs_turn(const PendingWrite& write) const {
  if (write.apply_cost <= kMaxSmallApplyCost && writes_.size() < kMaxSmallWriteCount) return false;
  return write.apply_cost > 0 && (!turns_.is_empty() || logged_apply_cost_ >= kMaxLoggedApplyCost);
}

void ClientService::stage_write(StagedWrite staged) {
  const PendingWrite& write = staged.write;
  RequestQuota& quota = write.is_large ? staging_quota_ : turn_quota_;
  if (!quota.try_admit_request(write.client_name, write.size_bytes)) {
    return send_error(
        write.client_name, write.identity,
        {ErrorCode::would_block, fmt::format("{} {} are pending", quota.get_request_count(),
                                             write.is_large ? "large writes" : "transactions")});
  }
  if (!write.is_large) return wait_for_turn(std::move(staged));
  entry_sender_.start_staging(staged.command);
  staged_writes_.push_back(std::move(staged));
}

void ClientService::wait_for_turn(StagedWrite staged) {
  const std::string tenant_name(get_certificate_name(staged.write.client_name));
  const std::size_t cost = staged.write.apply_cost;
  turns_.add_item(tenant_name, cost, std::move(staged));
}

void ClientService::finish_staging(const StagedWrite& staged) {
  const PendingWrite& write = staged.write;
  if (staged.has_turn) logged_apply_cost_ -= write.apply_cost;
  (write.is_large ? staging_quota_ : turn_quota_).release_request(write.client_name, write.size_bytes);
  if (write.is_large) entry_sender_.finish_staging(staged.command);
}

// Access is decided in log order, so the policy that precedes the entry must lead to the same command.
bool ClientService::is_staged_write_allowed(StagedWrite& staged) {
  const std::string_view name = get_certificate_name(staged.write.client_name);
  const std::string proposal = staged.summary.proposal().SerializeAsString();
  staged.summary.clear_proposal();
  fill_proposal(name, staged.summary);
  return check_keys(staged.client_keys) && map_service_.check_not_fenced(staged.write.client_name) &&
         grants_.check_access(name, staged.summary) &&
         staged.summary.proposal().SerializeAsString() == proposal;
}

void ClientService::propose_staged_write(StagedWrite staged) {
  finish_staging(staged);
  PendingWrite& write = staged.write;
  if (environment_.get_time() > staged.deadline)
    return send_error(write.client_name, write.identity, make_late_write_error());
  if (!is_staged_write_allowed(staged)) {
    return send_error(write.client_name, write.identity,
                      {ErrorCode::would_block, "the access policy has changed during the request"});
  }
  // It has had its turn, and a flood of small writes must not refuse it now.
  write_quota_.add_request(write.client_name, write.size_bytes);
  append_write(std::move(write), std::move(staged.command));
}

// A large and costly write is staged, then waits for its turn, and then waits behind the other large writes.
void ClientService::propose_staged_writes() {
  const auto is_on_majority = [this](const StagedWrite& staged) {
    return entry_sender_.is_staged_on_majority(staged.command, replica_.get_membership());
  };
  for (auto next = staged_writes_.begin(); next != staged_writes_.end();) {
    const auto staged = next++;
    if (staged->write.apply_cost == 0 || staged->has_turn || !is_on_majority(*staged)) continue;
    wait_for_turn(std::move(*staged));
    staged_writes_.erase(staged);
  }
  while (!turns_.is_empty() && logged_apply_cost_ < kMaxLoggedApplyCost && has_applied_policy()) {
    StagedWrite staged = turns_.take_next_item();
    if (staged.write.is_large) {
      staged.has_turn = true;
      logged_apply_cost_ += staged.write.apply_cost;
      staged_writes_.push_back(std::move(staged));
    } else {
      propose_staged_write(std::move(staged));
    }
  }
  for (auto next = staged_writes_.begin(); next != staged_writes_.end() && has_applied_policy() &&
                                           logged_large_write_bytes_ < kMaxLoggedLargeWriteBytes;) {
    const auto staged = next++;
    if (!staged->has_turn && (staged->write.apply_cost > 0 || !is_on_majority(*staged))) continue;
    propose_staged_write(std::move(*staged));
    staged_writes_.erase(staged);
  }
}

void ClientService::drop_unproposed_writes(const UnproposedWriteFilter& is_dropped, const Error& error) {
  const auto is_staged_write_dropped = [&](const StagedWrite& staged) {
    return is_dropped(staged.write.client_name, staged.deadline);
  };
  const auto drop_staged_write = [&](const StagedWrite& staged) {
    finish_staging(staged);
    send_error(staged.write.client_name, staged.write.identity, error);
  };
  std::erase_if(queued_changes_, [&](const Change& change) {
    if (!is_dropped(change.client_name, change.deadline)) return false;
    queue_quota_.release_request(change.client_name, change.size_bytes);
    send_error(change.client_name, change.request, error);
    return true;
  });
  std::erase_if(staged_writes_, [&](const StagedWrite& staged) {
    if (!is_staged_write_dropped(staged)) return false;
    drop_staged_write(staged);
    return true;
  });
  std::ranges::for_each(turns_.take_items_if(is_staged_write_dropped), drop_staged_write);
}

}  // namespace seqlink::monitor
