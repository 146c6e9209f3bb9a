// The lock and election functions of MonitorClient.
//
// Mutual exclusion rests on one condition alone: the lock's key is created only while it does not exist. The
// queue adds fairness. Each waiter has a key KEY#waiter/LEASE_ID, whose version is its position, and watches
// only its predecessor's. So a release wakes one waiter, and a holder cannot overtake them when it returns.
#include <fmt/format.h>

#include "client/lease_state.h"
#include "common/deadline.h"

namespace seqlink {
namespace {

constexpr std::string_view kWaiterInfix = "#waiter/";
constexpr std::size_t kMaxLockKeyBytes = kMaxKeyBytes - kWaiterInfix.size() - 2 * sizeof(LeaseId);
constexpr Duration kCancellationCheckInterval = std::chrono::milliseconds(100);

// The deadline and the cancellation of a call that waits for other processes.
class WaitLimit {
 public:
  WaitLimit(std::string subject, Duration timeout, std::function<bool()> should_continue)
      : subject_(std::move(subject)),
        deadline_(timeout > kMaxTimeout ? TimePoint::max() : make_deadline(timeout)),
        should_continue_(std::move(should_continue)) {}

  [[nodiscard]] Result<void> check_may_wait() const {
    if (Clock::now() >= deadline_)
      return make_error(ErrorCode::timed_out, "timed out waiting for " + subject_);
    if (should_continue_ && !should_continue_())
      return make_error(ErrorCode::cancelled, "cancelled while waiting for " + subject_);
    return {};
  }

  // Returns the next change of exactly `key` after `after_version`. Continues through outages.
  [[nodiscard]] Result<KeyChange> wait_for_key_change(MonitorClient& client, const std::string& key,
                                                      std::uint64_t after_version) const {
    const Result<Watch> watch = client.watch_prefix(key, after_version);
    SEQLINK_RETURN_IF_ERROR(watch);
    while (true) {
      auto change = watch->wait_for_change(std::min(kCancellationCheckInterval, deadline_ - Clock::now()));
      if (!change && change.error().code != ErrorCode::unavailable) SEQLINK_RETURN_IF_ERROR(change);
      if (change && *change && (*change)->key == key) return std::move(**change);
      SEQLINK_RETURN_IF_ERROR(check_may_wait());
    }
  }

 private:
  const std::string subject_;
  const TimePoint deadline_;
  const std::function<bool()> should_continue_;
};

struct QueuePosition {
  std::optional<KeyValue> predecessor;
  std::uint64_t index = 0;  // The predecessor existed at this version.
};

// Errors: not_found (the waiter's own key is gone).
Result<QueuePosition> read_queue_position(MonitorClient& client, const std::string& queue_prefix,
                                          const KeyValue& waiter) {
  QueuePosition position;
  bool is_queued = false;
  ListOptions options{.prefix = queue_prefix, .limit = kMaxListEntries, .keys_only = true};
  for (bool has_more = true; has_more;) {
    Result<ListPage> page = client.list_keys(options);
    SEQLINK_RETURN_IF_ERROR(page);
    if (position.index == 0) position.index = page->index;
    has_more = page->has_more;
    if (has_more) options.start_after = page->entries.back().key;
    for (KeyValue& entry : page->entries) {
      is_queued = is_queued || entry.version == waiter.version;
      if (entry.version < waiter.version &&
          (!position.predecessor || entry.version > position.predecessor->version))
        position.predecessor = std::move(entry);
    }
  }
  if (!is_queued) return make_error(ErrorCode::not_found, "the waiter's lease has ended");
  return position;
}

// Returns the fencing token. Errors: not_found (the waiter's key is gone, or a watch was cancelled).
Result<std::uint64_t> wait_in_queue(MonitorClient& client, const PutValue& holder, const KeyValue& waiter,
                                    const WaitLimit& limit) {
  while (true) {
    const auto position = read_queue_position(client, holder.key + std::string(kWaiterInfix), waiter);
    SEQLINK_RETURN_IF_ERROR(position);
    if (!position->predecessor) break;
    SEQLINK_RETURN_IF_ERROR(limit.wait_for_key_change(client, position->predecessor->key, position->index));
  }
  while (true) {
    const Result<GetResult> current = client.get_value(holder.key);
    SEQLINK_RETURN_IF_ERROR(current);
    if (current->entry)
      SEQLINK_RETURN_IF_ERROR(limit.wait_for_key_change(client, holder.key, current->index));
    const Result<TransactionResult> result = client.commit_transaction(
        {.conditions = {KeyVersionEquals{holder.key, 0}}, .operations = {holder, DeleteKey{waiter.key}}});
    SEQLINK_RETURN_IF_ERROR(result);
    if (result->is_applied) return result->index;
  }
}

bool is_transient(const Error& error) {
  return error.code == ErrorCode::not_found || error.code == ErrorCode::unavailable ||
         error.code == ErrorCode::outcome_unknown;
}

}  // namespace

Result<Lock> MonitorClient::acquire_lock(std::string key, std::string value, const LockOptions& options) {
  if (key.empty() || key.size() > kMaxLockKeyBytes || value.size() > kMaxLeasedValueBytes) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("the lock has a key of {} bytes and a value of {} bytes, expected 1 to {} "
                                  "and at most {}",
                                  key.size(), value.size(), kMaxLockKeyBytes, kMaxLeasedValueBytes));
  }
  const WaitLimit limit(fmt::format("the lock {:?}", key), options.timeout, options.should_continue);
  const std::string queue_prefix = key + std::string(kWaiterInfix);
  bool has_queued = false;
  // A failed attempt revokes its lease, which deletes whichever key it may have created.
  const auto attempt_acquisition = [&]() -> Result<Lock> {
    auto state = Lease::State::create(state_->router, options.ttl, Lease::State::Purpose::lock);
    SEQLINK_RETURN_IF_ERROR(state);
    Lease lease(std::move(*state));
    const PutValue holder{key, value, lease.get_id()};
    const Result<ListPage> queue = list_keys({.prefix = queue_prefix, .limit = 1, .keys_only = true});
    // Without a read grant, the write is refused too, and its error names the grant that a lock needs.
    if (!queue && queue.error().code != ErrorCode::permission_denied) SEQLINK_RETURN_IF_ERROR(queue);
    if (!queue || queue->entries.empty()) {
      const auto result =
          lease.state_->commit_grant({.conditions = {KeyVersionEquals{key, 0}}, .operations = {holder}});
      SEQLINK_RETURN_IF_ERROR(result);
      if (result->is_applied) return Lock(std::move(lease), key, result->index);
    }
    SEQLINK_RETURN_IF_ERROR(limit.check_may_wait());
    const std::string waiter_key = queue_prefix + to_string(lease.get_id());
    const auto queued =
        lease.state_->commit_grant({.operations = {PutValue{waiter_key, value, lease.get_id()}}});
    SEQLINK_RETURN_IF_ERROR(queued);
    has_queued = true;
    const auto token = wait_in_queue(*this, holder, {.key = waiter_key, .version = queued->index}, limit);
    if (token) return Lock(std::move(lease), key, *token);
    // The caller may exit next, and its key would delay the other waiters for one TTL.
    if (!is_transient(token.error())) std::ignore = lease.revoke();
    return tl::make_unexpected(token.error());
  };
  while (true) {
    Result<Lock> lock = attempt_acquisition();
    if (lock || !has_queued || !is_transient(lock.error())) return lock;
    SEQLINK_RETURN_IF_ERROR(limit.check_may_wait());
  }
}

Result<ElectedLeader> MonitorClient::wait_for_leader(const std::string& key, std::uint64_t after_token,
                                                     Duration timeout,
                                                     const std::function<bool()>& should_continue) {
  const WaitLimit limit(fmt::format("a leader of {:?} with a token above {}", key, after_token), timeout,
                        should_continue);
  for (bool has_waited = false;; has_waited = true) {
    Result<GetResult> current = get_value(key);
    if (current && current->entry && current->entry->version > after_token)
      return ElectedLeader{std::move(current->entry->value), current->entry->version};
    if (!current && !(has_waited && is_transient(current.error()))) SEQLINK_RETURN_IF_ERROR(current);
    SEQLINK_RETURN_IF_ERROR(limit.check_may_wait());
    if (!current) continue;
    const Result<KeyChange> change = limit.wait_for_key_change(*this, key, current->index);
    if (!change && !is_transient(change.error())) SEQLINK_RETURN_IF_ERROR(change);
  }
}

}  // namespace seqlink
