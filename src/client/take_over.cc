// MonitorClient::take_over_locks and Lock::hand_over.
//
// Beside each lock KEY, the key KEY.writer holds "TOKEN CLIENT_ID" of the last holder that may have written.
// It has no lease. A take-over has four steps, and its caller writes only after the last:
//
// 1. Create the locks' keys, in ascending order, so that two take-overs cannot wait for each other.
// 2. Read the writers, provided that the locks are held.
// 3. Blocklist all but the caller in one epoch, provided that the locks' leases exist. With nobody to fence,
//    read the current epoch.
// 4. Store the caller as the writer, provided that the locks are held.
//
// Invariant: each client that has ever written under a lock is its stored writer, has handed it over, or was
// fenced in a committed epoch. Only step 4 replaces a writer. Its condition shows that the lock has been held
// since step 2, so it replaces the one that step 3 has fenced. The epoch of step 3 is no older than any that
// was committed before it, so it also covers the fences of earlier take-overs.
//
// The caller may die or pause at any point:
// - Before step 4, the previous writers stay stored. The next holder fences them, which extends the entries
//   that exist. The caller has written nothing, and needs no fence.
// - During step 4, each lock has either writer, and the next holder fences that one.
// - A delayed step 3 cannot hit a writer that has taken its lock again. The leader proposes it only while the
//   leases exist, so before that client's step 1, and refuses that client's step 4 from then on.
//
// A daemon dispatches the caller's requests only once it has the epoch. From then on, is_fenced is true there
// for every request of a fenced client, forwarded or not: see session::FenceHistory.
#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <span>

#include "client/lease_state.h"
#include "client/limited_wait.h"
#include "map/blocklist.h"

namespace seqlink {
namespace {

using client::LimitedWait;
using map::proto::AdminReply;
using map::proto::AdminRequest;

constexpr std::string_view kWriterSuffix = ".writer";
constexpr std::size_t kLocksPerTransaction = 125;
static_assert(kLocksPerTransaction <= std::min(kMaxTransactionConditionCount, kMaxTransactionOperationCount));
static_assert(kMaxKeysPerLease % kLocksPerTransaction == 0);

std::string make_writer_key(const std::string& lock_key) { return lock_key + std::string(kWriterSuffix); }

tl::unexpected<Error> make_lost_lock_error() {
  return make_error(ErrorCode::not_found, "a lock was lost during the take-over");
}

Result<void> validate_keys(const std::vector<std::string>& sorted_keys) {
  if (sorted_keys.empty() || sorted_keys.size() > kMaxTakeOverLockCount) {
    return make_error(ErrorCode::invalid_argument, fmt::format("keys has {} entries, expected 1 to {}",
                                                               sorted_keys.size(), kMaxTakeOverLockCount));
  }
  if (const auto duplicate = std::ranges::adjacent_find(sorted_keys); duplicate != sorted_keys.end())
    return make_error(ErrorCode::invalid_argument, fmt::format("keys has {:?} twice", *duplicate));
  for (const std::string& key : sorted_keys) {
    if (!key.empty() && key.size() <= client::kMaxLockKeyBytes && !key.ends_with(kWriterSuffix)) continue;
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("the key {:?} must have 1 to {} bytes, and must not end with {}",
                                  key.substr(0, 100), client::kMaxLockKeyBytes, kWriterSuffix));
  }
  return {};
}

// Returns the current epoch. Errors: unavailable, if a daemon or a monitor is too old.
Result<MapEpoch> check_take_over_support(client::MapCaller& map_caller) {
  AdminRequest request;
  request.set_operation(AdminRequest::READ_VALUE);
  request.set_checks_take_over(true);
  return map_caller.call_map_service(std::move(request))
      .and_then([](const AdminReply& reply) -> Result<MapEpoch> {
        if (reply.supports_take_over()) return MapEpoch{reply.epoch()};
        return make_error(ErrorCode::unavailable,
                          "a take-over needs release 0.6.0 on every monitor; upgrade the leader");
      });
}

}  // namespace

// One pass through the four steps. Unless it succeeds, its destructor revokes the leases.
class MonitorClient::TakeOverAttempt {
 public:
  TakeOverAttempt(MonitorClient& client, LimitedWait& wait, std::span<const std::string> sorted_keys,
                  const TakeOverOptions& options)
      : client_(client),
        wait_(wait),
        step_wait_(client, {}, "a take-over", Duration::max(), options.lock.should_continue),
        keys_(sorted_keys),
        options_(options) {}

  // Returns the fence's epoch. After not_found or outcome_unknown, another attempt can succeed.
  [[nodiscard]] Result<MapEpoch> run_steps() {
    while (locks_.size() < keys_.size()) SEQLINK_RETURN_IF_ERROR(acquire_next_locks());
    const Result<MapEpoch> fence_epoch = repeat_step(
        [this] { return read_writers().and_then(std::bind_front(&TakeOverAttempt::fence_clients, this)); });
    SEQLINK_RETURN_IF_ERROR(fence_epoch);
    SEQLINK_RETURN_IF_ERROR(repeat_step([this] { return store_writers(); }));
    SEQLINK_RETURN_IF_ERROR(repeat_step([this] { return confirm_leases(); }));
    return *fence_epoch;
  }

  // Precondition: run_steps has succeeded. Call it once for each key.
  [[nodiscard]] Lock make_lock(const std::string& key) const {
    const auto index = static_cast<std::size_t>(std::ranges::lower_bound(keys_, key) - keys_.begin());
    return {
        Lease(client::make_shared_in_process<Lease::State>(leases_[index / kMaxKeysPerLease], locks_[index])),
        key, locks_[index].version};
  }

  // The caller may exit next, and its keys would delay the next holder for one TTL.
  void wait_for_release() {
    std::vector<LeaseId> ids;
    ids.reserve(leases_.size());
    for (const auto& lease : std::exchange(leases_, {})) ids.push_back(lease->get_id());
    for (const LeaseId id : ids)
      client_.state_->router->wait_for_revocations(client::kDepartureSilenceTimeout, id,
                                                   wait_.get_unanswered_time());
  }

 private:
  template <typename Step>
  std::invoke_result_t<Step> repeat_step(const Step& run_step) {
    while (true) {
      auto result = run_step();
      if (result) return result;
      SEQLINK_RETURN_IF_ERROR(wait_.prepare_retry(result.error()));
    }
  }

  // A revocation deletes its lease's keys in one write, which kMaxKeysPerLease bounds.
  Result<void> grant_next_lease() {
    auto state =
        Lease::State::create(client_.state_->router, options_.lock.ttl, Lease::State::Purpose::general);
    SEQLINK_RETURN_IF_ERROR(state);
    leases_.push_back(std::make_shared<const Lease>(Lease(*state)));
    SEQLINK_RETURN_IF_ERROR(step_wait_.run_request<TransactionResult>(
        [&](auto done) { (*state)->start_grant({}, std::move(done)); }));
    return {};
  }

  // Step 1, for one transaction. It returns after a wait too.
  Result<void> acquire_next_locks() {
    if (locks_.size() == leases_.size() * kMaxKeysPerLease) SEQLINK_RETURN_IF_ERROR(grant_next_lease());
    const auto keys =
        keys_.subspan(locks_.size(), std::min(kLocksPerTransaction, keys_.size() - locks_.size()));
    Transaction transaction;
    for (const std::string& key : keys) {
      transaction.conditions.emplace_back(KeyVersionEquals{key, 0});
      transaction.operations.emplace_back(PutValue{key, client_id_, leases_.back()->get_id()});
    }
    const Result<TransactionResult> result = step_wait_.run_request<TransactionResult>(
        [&](auto done) { client_.commit_transaction_async(std::move(transaction), std::move(done)); });
    SEQLINK_RETURN_IF_ERROR(result);
    if (result->is_applied) {
      for (const std::string& key : keys) locks_.push_back({key, result->index});
      return {};
    }
    return wait_until_free(keys[std::min(result->failed_condition_index.value_or(0), keys.size() - 1)]);
  }

  Result<void> wait_until_free(const std::string& key) {
    // The holder may be a lock that this client has just destroyed.
    client::RequestRouter& router = *client_.state_->router;
    SEQLINK_RETURN_IF_ERROR(wait_.wait_for_revocations(router, router.get_last_pending_revocation()));
    const Result<GetResult> holder = wait_.get_value(key);
    SEQLINK_RETURN_IF_ERROR(holder);
    if (!holder->entry) return {};
    wait_.set_subject(fmt::format("the lock {:?}", key));
    SEQLINK_RETURN_IF_ERROR(wait_.wait_for_key_change(key, holder->index));
    return {};
  }

  // Runs one operation for each lock, provided that it is held, and returns what the gets have read.
  Result<std::vector<std::optional<KeyValue>>> commit_if_held(const auto& make_operation) {
    std::vector<std::future<Result<TransactionResult>>> results;
    for (std::size_t first = 0; first < locks_.size(); first += kLocksPerTransaction) {
      Transaction transaction;
      for (std::size_t index = first; index < std::min(first + kLocksPerTransaction, locks_.size());
           ++index) {
        transaction.conditions.emplace_back(locks_[index]);
        transaction.operations.emplace_back(make_operation(locks_[index]));
      }
      results.push_back(client::start_call<TransactionResult>(
          [&](auto done) { client_.commit_transaction_async(std::move(transaction), std::move(done)); }));
    }
    std::vector<std::optional<KeyValue>> entries;
    for (auto& future : results) {
      Result<TransactionResult> result = step_wait_.wait_for_result(std::move(future));
      SEQLINK_RETURN_IF_ERROR(result);
      if (!result->is_applied) return make_lost_lock_error();
      std::ranges::move(result->entries, std::back_inserter(entries));
    }
    return entries;
  }

  // Step 2. The result lacks the caller.
  Result<std::set<ClientId>> read_writers() {
    const auto entries =
        commit_if_held([](const KeyVersionEquals& lock) { return GetValue{make_writer_key(lock.key)}; });
    SEQLINK_RETURN_IF_ERROR(entries);
    std::set<ClientId> client_ids;
    for (const std::optional<KeyValue>& entry : *entries) {
      if (!entry) continue;
      const ClientId id = entry->value.substr(entry->value.find(' ') + 1);
      if (!validate_client_id(id)) {
        return make_error(ErrorCode::invalid_argument,
                          fmt::format("the key {:?} has the value {:?}, expected a token and a client ID",
                                      entry->key, entry->value.substr(0, 100)));
      }
      if (id != client_id_) client_ids.insert(id);
    }
    return client_ids;
  }

  // Step 3.
  Result<MapEpoch> fence_clients(const std::set<ClientId>& client_ids) {
    client::MapCaller& map_caller = client_.state_->map_caller;
    if (client_ids.empty()) return check_take_over_support(map_caller);
    AdminRequest request;
    request.set_operation(AdminRequest::TAKE_OVER);
    request.mutable_client_ids()->Add(client_ids.begin(), client_ids.end());
    request.set_duration_ms(static_cast<std::uint64_t>(
        std::chrono::ceil<std::chrono::milliseconds>(options_.fence_duration).count()));
    for (const auto& lease : leases_) request.add_lease_ids(lease->get_id().value);
    const Result<AdminReply> reply = map_caller.call_map_service(std::move(request));
    SEQLINK_RETURN_IF_ERROR(reply);
    if (reply->has_failed_condition()) return make_lost_lock_error();
    return MapEpoch{reply->epoch()};
  }

  // Step 4.
  Result<void> store_writers() {
    SEQLINK_RETURN_IF_ERROR(commit_if_held([this](const KeyVersionEquals& lock) {
      return PutValue{make_writer_key(lock.key), fmt::format("{} {}", lock.version, client_id_)};
    }));
    return {};
  }

  // The last response can arrive after a lease has expired.
  Result<void> confirm_leases() {
    for (const auto& lease : leases_) {
      SEQLINK_RETURN_IF_ERROR(lease->state_->check_not_ended());
      if (lease->is_valid()) continue;
      SEQLINK_RETURN_IF_ERROR(step_wait_.run_request<LeaseInfo>(
          [&](auto done) { lease->state_->start_renewal(std::move(done)); }));
    }
    return {};
  }

  MonitorClient& client_;
  LimitedWait& wait_;
  // Without the deadline: a caller that gave up in step 4 would be fenced, although it has never written.
  LimitedWait step_wait_;
  const std::span<const std::string> keys_;
  const TakeOverOptions& options_;
  const ClientId client_id_ = client_.get_client_id();
  std::vector<std::shared_ptr<const Lease>> leases_;
  std::vector<KeyVersionEquals> locks_;  // The held ones, in the order of keys_.
};

Result<TakeOver> MonitorClient::take_over_locks(const std::vector<std::string>& keys,
                                                const TakeOverOptions& options) {
  if (state_->is_daemon) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("take_over_locks: {} is a daemon, and the blocklist fences only clients; use "
                    "acquire_lock, and let the replicas compare its fencing token",
                    state_->router->get_messenger().get_name()));
  }
  std::vector<std::string> sorted_keys = keys;
  std::ranges::sort(sorted_keys);
  SEQLINK_RETURN_IF_ERROR(validate_keys(sorted_keys));
  SEQLINK_RETURN_IF_ERROR(client::validate_lease_ttl(options.lock.ttl));
  SEQLINK_RETURN_IF_ERROR(map::validate_blocklist_duration("fence_duration", options.fence_duration));
  LimitedWait wait(*this, std::bind_front(&State::start_watch, state_.get()), "a take-over",
                   options.lock.timeout, options.lock.should_continue);
  SEQLINK_RETURN_IF_ERROR(check_take_over_support(state_->map_caller));
  while (true) {
    TakeOverAttempt attempt(*this, wait, sorted_keys, options);
    const Result<MapEpoch> fence_epoch = attempt.run_steps();
    if (fence_epoch) {
      TakeOver take_over{.fence_epoch = *fence_epoch};
      take_over.locks.reserve(keys.size());
      for (const std::string& key : keys) take_over.locks.push_back(attempt.make_lock(key));
      return take_over;
    }
    attempt.wait_for_release();
    const Error& error = fence_epoch.error();
    SEQLINK_RETURN_IF_ERROR(error.code == ErrorCode::not_found ? wait.check_may_wait()
                                                               : wait.prepare_retry(error));
  }
}

Result<void> Lock::hand_over() const {
  Transaction deletion{.conditions = {KeyVersionEquals{key_, fencing_token_}},
                       .operations = {DeleteKey{make_writer_key(key_)}}};
  const Result<TransactionResult> result =
      client::call_leader(lease_.state_->get_router(), client::encode_transaction(std::move(deletion)))
          .and_then(client::decode_transaction_result);
  // The writer may be deleted, so no successor would fence a further write. The release repeats by itself.
  if (!result && result.error().code == ErrorCode::outcome_unknown) std::ignore = release();
  SEQLINK_RETURN_IF_ERROR(result);
  if (result->is_applied) return release();
  return make_error(ErrorCode::not_found, fmt::format("the lock {:?} is no longer held", key_));
}

}  // namespace seqlink
