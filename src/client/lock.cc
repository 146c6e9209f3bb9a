// The lock and election functions of MonitorClient.
//
// Mutual exclusion rests on one condition alone: the lock's key is created only while it does not exist. The
// queue adds fairness. Every caller first creates a key KEY#waiter/LEASE_ID, whose version is its position,
// and watches only its predecessor's. The transaction that creates the lock's key deletes the oldest
// waiter's. So a release wakes one waiter, and nobody overtakes it.
#include <fmt/format.h>

#include "client/lease_state.h"
#include "client/limited_wait.h"

namespace seqlink {
namespace {

using client::kMaxLockKeyBytes;
using client::kWaiterInfix;
using client::LimitedWait;

// How long after its timeout a waiter stays in the queue while nobody holds the lock. The first waiter of a
// long queue is the nearest to its deadline, so each would otherwise leave before its commit.
constexpr Duration kFreeLockGracePeriod = std::chrono::seconds(1);

struct QueuePosition {
  bool is_queued = false;
  std::optional<KeyValue> predecessor;
  std::uint64_t index = 0;  // The predecessor existed at this version.
};

Result<bool> has_holder_or_waiter(MonitorClient& client, LimitedWait& wait, const std::string& key) {
  const Result<GetResult> holder = wait.get_value(key);
  // Without a read grant, the write is refused too, and its error names the grant that a lock needs.
  if (!holder && holder.error().code == ErrorCode::permission_denied) return false;
  SEQLINK_RETURN_IF_ERROR(holder);
  if (holder->entry) return true;
  const Result<ListPage> queue = wait.run_request<ListPage>([&](auto done) {
    client.list_keys_async({.prefix = key + std::string(kWaiterInfix), .limit = 1, .keys_only = true},
                           std::move(done));
  });
  return queue.map([](const ListPage& page) { return !page.entries.empty(); });
}

// Returns whether the lock is taken. A read can overtake the revocation of a lock that this client has
// destroyed, so it is repeated after those.
Result<bool> poll_lock(MonitorClient& client, client::RequestRouter& router, LimitedWait& wait,
                       const std::string& key) {
  const std::uint64_t last_revocation = router.get_last_pending_revocation();
  Result<bool> is_taken = has_holder_or_waiter(client, wait, key);
  if (!is_taken || !*is_taken || last_revocation == 0) return is_taken;
  SEQLINK_RETURN_IF_ERROR(wait.wait_for_revocations(router, last_revocation));
  return has_holder_or_waiter(client, wait, key);
}

}  // namespace

// The state machine of one position in a lock's queue, which has a lease of its own. A step that fails
// changes no state, so an outage or a cancelled watch keeps the position.
class MonitorClient::LockWaiter {
 public:
  enum class Phase {
    unqueued,
    queued,
    next,      // No waiter precedes it, and the lock was free.
    acquired,  // It has created the lock's key.
    held,      // Its lease is also valid.
    dropped    // Its lease or its key is gone, so the caller needs a new waiter.
  };

  LockWaiter(MonitorClient& client, LimitedWait& wait, const std::string& key, const std::string& value,
             std::shared_ptr<Lease::State> lease_state)
      : client_(client), wait_(wait), lease_(std::move(lease_state)), holder_{key, value, lease_.get_id()} {}

  // Returns nothing if the waiter was dropped. Its destructor then revokes the lease, as after an error.
  [[nodiscard]] Result<std::optional<Lock>> wait_for_lock() {
    while (phase_ != Phase::held && phase_ != Phase::dropped) {
      const Result<Phase> next = run_step();
      if (next) {
        phase_ = *next;
        continue;
      }
      // Unlike a watch's, a request's not_found means that the lease has ended.
      const bool has_lease_ended = next.error().code == ErrorCode::not_found;
      if (!has_lease_ended) SEQLINK_RETURN_IF_ERROR(wait_.prepare_retry(next.error()));
      if (has_lease_ended || phase_ == Phase::unqueued) phase_ = Phase::dropped;
    }
    if (phase_ == Phase::dropped) return std::nullopt;
    return Lock(std::move(lease_), holder_.key, fencing_token_);
  }

 private:
  using KeyEvent = LimitedWait::KeyEvent;

  Result<Phase> run_step() {
    SEQLINK_RETURN_IF_ERROR(lease_.state_->check_not_ended());
    if (phase_ == Phase::unqueued) return join_queue();
    if (phase_ == Phase::queued) return advance_in_queue();
    return phase_ == Phase::next ? create_lock_key() : confirm_lease();
  }

  Result<Phase> join_queue() {
    Result<TransactionResult> result = wait_.run_request<TransactionResult>([&](auto done) {
      lease_.state_->start_grant({.operations = {PutValue{waiter_key_, holder_.value, lease_.get_id()}}},
                                 std::move(done));
    });
    if (!result) {
      // The caller needs a grant for the key that it has named.
      const std::string suffix = waiter_key_.substr(holder_.key.size());
      std::string& message = result.error().message;
      if (const std::size_t offset = message.find(suffix); offset != std::string::npos)
        message.erase(offset, suffix.size());
      return tl::make_unexpected(result.error());
    }
    waiter_version_ = result->index;
    return Phase::queued;
  }

  Result<Phase> advance_in_queue() {
    // Before the queue: if the waiter's key still exists afterwards, this holder is not the waiter itself.
    // The first attempt saves this read, and assumes that the lock is free.
    const Result<GetResult> holder = wait_.has_started() ? wait_.get_value(holder_.key) : GetResult{};
    SEQLINK_RETURN_IF_ERROR(holder);
    const bool is_overdue = wait_.is_overdue();
    if (is_overdue && holder->entry && !has_unknown_commit_) return wait_.make_timeout_error();
    const Result<QueuePosition> position = read_queue_position();
    SEQLINK_RETURN_IF_ERROR(position);
    if (!position->is_queued) return find_own_acquisition();
    const std::optional<KeyValue>& predecessor = position->predecessor;
    if (!predecessor && !holder->entry) return Phase::next;
    if (is_overdue)
      return holder->entry ? wait_.make_timeout_error() : wait_while_free(predecessor->key, holder->index);
    const auto is_still_needed = [this] { return !lease_.has_ended() && !wait_.is_overdue(); };
    const Result<KeyEvent> event =
        predecessor ? wait_.wait_for_key_change(predecessor->key, position->index, is_still_needed)
                    : wait_.wait_for_key_change(holder_.key, holder->index, is_still_needed);
    SEQLINK_RETURN_IF_ERROR(event);
    return !predecessor && *event == KeyEvent::deletion ? Phase::next : Phase::queued;
  }

  // The predecessors of an overdue waiter may be leaving. It gives up once one of them takes the lock.
  Result<Phase> wait_while_free(const std::string& predecessor_key, std::uint64_t free_version) {
    const Result<KeyEvent> event = wait_.wait_for_key_change(
        holder_.key, free_version, [this] { return !lease_.has_ended(); }, predecessor_key);
    SEQLINK_RETURN_IF_ERROR(event);
    if (*event == KeyEvent::write) return wait_.make_timeout_error();
    return Phase::queued;
  }

  Result<QueuePosition> read_queue_position() {
    QueuePosition position;
    ListOptions options{.prefix = queue_prefix_, .limit = kMaxListEntries, .keys_only = true};
    for (bool has_more = true; has_more;) {
      Result<ListPage> page =
          wait_.run_request<ListPage>([&](auto done) { client_.list_keys_async(options, std::move(done)); });
      SEQLINK_RETURN_IF_ERROR(page);
      if (position.index == 0) position.index = page->index;
      has_more = page->has_more;
      if (has_more) options.start_after = page->entries.back().key;
      for (KeyValue& entry : page->entries) {
        position.is_queued = position.is_queued || entry.version == waiter_version_;
        if (entry.version < waiter_version_ &&
            (!position.predecessor || entry.version > position.predecessor->version))
          position.predecessor = std::move(entry);
      }
    }
    return position;
  }

  Result<Phase> create_lock_key() {
    const Result<TransactionResult> result = wait_.run_request<TransactionResult>([&](auto done) {
      client_.commit_transaction_async(
          {.conditions = {KeyVersionEquals{holder_.key, 0}, KeyVersionEquals{waiter_key_, waiter_version_}},
           .operations = {holder_, DeleteKey{waiter_key_}}},
          std::move(done));
    });
    if (!result && result.error().code == ErrorCode::outcome_unknown) has_unknown_commit_ = true;
    SEQLINK_RETURN_IF_ERROR(result);
    if (!result->is_applied) return wait_.check_may_wait().map([] { return Phase::queued; });
    fencing_token_ = result->index;
    return Phase::acquired;
  }

  // The waiter's key is gone. If its lease still has a key after the read, that is the lock's.
  Result<Phase> find_own_acquisition() {
    if (!has_unknown_commit_) return Phase::dropped;
    const Result<GetResult> holder = wait_.get_value(holder_.key);
    SEQLINK_RETURN_IF_ERROR(holder);
    const Result<LeaseInfo> info = renew_lease();
    SEQLINK_RETURN_IF_ERROR(info);
    if (!holder->entry || info->key_count == 0) return Phase::dropped;
    fencing_token_ = holder->entry->version;
    return Phase::acquired;
  }

  // The response to the commit can arrive after the lease has expired.
  Result<Phase> confirm_lease() {
    if (lease_.is_valid()) return Phase::held;
    if (std::exchange(has_sent_confirmation_, true)) SEQLINK_RETURN_IF_ERROR(wait_.check_may_wait());
    return renew_lease().map([](const LeaseInfo&) { return Phase::acquired; });
  }

  Result<LeaseInfo> renew_lease() {
    return wait_.run_request<LeaseInfo>([&](auto done) { lease_.state_->start_renewal(std::move(done)); });
  }

  MonitorClient& client_;
  LimitedWait& wait_;
  Lease lease_;
  const PutValue holder_;
  const std::string queue_prefix_ = holder_.key + std::string(kWaiterInfix);
  const std::string waiter_key_ = queue_prefix_ + to_string(holder_.lease_id);
  Phase phase_ = Phase::unqueued;
  std::uint64_t waiter_version_ = 0;
  std::uint64_t fencing_token_ = 0;
  bool has_unknown_commit_ = false;
  bool has_sent_confirmation_ = false;
};

// NOLINTNEXTLINE(performance-unnecessary-value-param): the signature is public.
Result<Lock> MonitorClient::acquire_lock(std::string key, std::string value, const LockOptions& options) {
  if (key.empty() || key.size() > kMaxLockKeyBytes || value.size() > kMaxLeasedValueBytes) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("the lock has a key of {} bytes and a value of {} bytes, expected 1 to {} "
                                  "and at most {}",
                                  key.size(), value.size(), kMaxLockKeyBytes, kMaxLeasedValueBytes));
  }
  SEQLINK_RETURN_IF_ERROR(client::check_may_block());
  LimitedWait wait(*this, std::bind_front(&State::start_watch, state_.get()),
                   fmt::format("the lock {:?}", key), options.timeout, options.should_continue,
                   options.timeout > Duration::zero() ? kFreeLockGracePeriod : Duration::zero());
  while (true) {
    auto lease_state = Lease::State::create(state_->router, options.ttl, Lease::State::Purpose::lock);
    SEQLINK_RETURN_IF_ERROR(lease_state);
    // A caller that polls must not queue behind others: it would cost two writes, and its key would make the
    // next such caller fail too.
    if (options.timeout <= Duration::zero()) {
      const Result<bool> is_taken = poll_lock(*this, *state_->router, wait, key);
      SEQLINK_RETURN_IF_ERROR(is_taken);
      if (*is_taken) SEQLINK_RETURN_IF_ERROR(wait.check_may_wait());
    }
    const LeaseId lease_id = (*lease_state)->get_id();
    Result<std::optional<Lock>> lock =
        LockWaiter(*this, wait, key, value, std::move(*lease_state)).wait_for_lock();
    if (lock && *lock) return std::move(**lock);
    if (lock && wait.is_overdue()) lock = wait.make_timeout_error();
    if (const Result<void> may_retry = lock ? wait.check_may_wait() : tl::make_unexpected(lock.error());
        !may_retry) {
      // The caller may exit next, and its key would delay the other waiters for one TTL.
      state_->router->wait_for_revocations(client::kDepartureSilenceTimeout, lease_id,
                                           wait.get_unanswered_time());
      return tl::make_unexpected(may_retry.error());
    }
  }
}

Result<ElectedLeader> MonitorClient::wait_for_leader(const std::string& key, std::uint64_t after_token,
                                                     Duration timeout,
                                                     const std::function<bool()>& should_continue) {
  SEQLINK_RETURN_IF_ERROR(client::check_may_block());
  LimitedWait wait(*this, std::bind_front(&State::start_watch, state_.get()),
                   fmt::format("a leader of {:?} with a token above {}", key, after_token), timeout,
                   should_continue);
  while (true) {
    Result<GetResult> current = wait.get_value(key);
    if (current && current->entry && current->entry->version > after_token)
      return ElectedLeader{std::move(current->entry->value), current->entry->version};
    if (current) SEQLINK_RETURN_IF_ERROR(wait.wait_for_key_change(key, current->index));
    if (!current) SEQLINK_RETURN_IF_ERROR(wait.prepare_retry(current.error()));
  }
}

}  // namespace seqlink
