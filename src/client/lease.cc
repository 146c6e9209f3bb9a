// Lease, and the lease functions of MonitorClient.
#include <fmt/core.h>

#include <random>

#include "client/lease_access.h"
#include "client/lease_state.h"
#include "common/deadline.h"

namespace seqlink {
namespace {

using client::proto::Request;
using client::proto::Response;
using std::chrono::milliseconds;
using Operation = client::proto::Transaction::Operation;

constexpr int kRenewalsPerTtl = 3;
// A renewal has two thirds of the TTL, in which it tries five more routes.
constexpr int kHedgesPerTtl = 8;
// No timer counts the time of a suspend, so a waiter reads BootClock this often.
constexpr Duration kSuspendCheckInterval = milliseconds(250);

// The client chooses the ID, so that it can revoke a lease whose grant has an unknown outcome.
LeaseId draw_lease_id() {
  std::random_device device;
  return {std::uniform_int_distribution<std::uint64_t>(1)(device)};
}

Request make_renewal(LeaseId id) {
  Request request;
  request.mutable_renew_lease()->set_lease_id(id.value);
  return request;
}

Request make_revocation(LeaseId id) {
  Request request;
  *request.mutable_transaction() = client::make_lease_revocation(id);
  return request;
}

Request make_lock_deletion(const KeyVersionEquals& lock) {
  return client::encode_transaction({.conditions = {lock}, .operations = {DeleteKey{lock.key}}});
}

LeaseInfo decode_lease_info(const client::proto::LeaseInfo& info) {
  return {.id = {info.lease_id()},
          .owner_name = info.owner_name(),
          .ttl = milliseconds(info.ttl_ms()),
          .remaining_ttl = milliseconds(info.remaining_ms()),
          .key_count = info.key_count()};
}

Result<LeaseInfo> decode_renewal(const Response& response) {
  if (response.leases_size() == 1) return decode_lease_info(response.leases(0));
  return make_error(
      ErrorCode::protocol_error,
      fmt::format("the response to a renewal has {} leases, expected 1", response.leases_size()));
}

}  // namespace

std::string to_string(LeaseId id) { return fmt::format("{:016x}", id.value); }

Result<std::shared_ptr<Lease::State>> Lease::State::create(std::shared_ptr<client::RequestRouter> router,
                                                           Duration ttl, Purpose purpose, LeaseId id) {
  SEQLINK_RETURN_IF_ERROR(router->get_fork_detector().check_process("MonitorClient"));
  SEQLINK_RETURN_IF_ERROR(client::validate_lease_ttl(ttl));
  return client::make_shared_in_process<State>(std::move(router), ttl, purpose,
                                               id == LeaseId{} ? draw_lease_id() : id);
}

Lease::State::State(std::shared_ptr<client::RequestRouter> router, Duration ttl, Purpose purpose, LeaseId id)
    : router_(std::move(router)), id_(id), ttl_(ttl), purpose_(purpose) {}

Lease::State::State(std::shared_ptr<const Lease> parent, const KeyVersionEquals& lock)
    : router_(parent->state_->router_),
      id_(parent->get_id()),
      ttl_(parent->state_->ttl_),
      purpose_(Purpose::lock),
      parent_(std::move(parent)),
      shared_lock_(lock),
      is_active_(true) {}

void Lease::State::start_grant(Transaction transaction, MonitorClient::Callback<TransactionResult> callback) {
  Request request = client::encode_transaction(std::move(transaction));
  auto& operations = *request.mutable_transaction()->mutable_operations();
  Operation& grant = *operations.Add();
  grant.set_kind(Operation::GRANT_LEASE);
  grant.set_lease_id(id_.value);
  grant.set_ttl_ms(static_cast<std::uint32_t>(std::chrono::ceil<milliseconds>(ttl_).count()));
  std::rotate(operations.pointer_begin(), operations.pointer_end() - 1, operations.pointer_end());
  {
    const std::lock_guard lock(mutex_);
    is_active_ = true;  // A caller that gives up before the response revokes the lease.
  }
  auto handle_response = [weak_state = weak_from_this(), send_time = BootClock::now(),
                          callback = std::move(callback)](Result<Response>&& response) {
    Result<TransactionResult> result = std::move(response).and_then(client::decode_transaction_result);
    if (const auto state = weak_state.lock(); state && result && result->is_applied) {
      const std::lock_guard lock(state->mutex_);
      state->expiry_time_ = send_time + state->ttl_;
      state->schedule_renewal(send_time);
    } else if (state && (result || result.error().code != ErrorCode::outcome_unknown)) {
      state->stop_renewals();
    }
    callback(std::move(result));
  };
  router_->send_to_leader(std::move(request), std::move(handle_response));
}

void Lease::State::resume_renewals(BootClock::time_point send_time) {
  const std::lock_guard lock(mutex_);
  is_active_ = true;
  expiry_time_ = send_time + ttl_;
  schedule_renewal(send_time);
}

void Lease::State::schedule_renewal(BootClock::time_point last_send_time) {
  if (!is_active_) return;
  const Duration delay = last_send_time + ttl_ / kRenewalsPerTtl - BootClock::now();
  renewal_task_ = router_->schedule_task(Clock::now() + delay, [weak_state = weak_from_this()] {
    if (const auto state = weak_state.lock()) state->send_periodic_renewal();
  });
}

// It does not wait for the previous response, because a leader whose reads are slow still counts each
// arrival.
void Lease::State::send_periodic_renewal() {
  {
    const std::lock_guard lock(mutex_);
    if (!is_active_) return;
    schedule_renewal(BootClock::now());
  }
  send_renewal(ttl_, [](const Result<LeaseInfo>&) {});
}

void Lease::State::start_renewal(MonitorClient::Callback<LeaseInfo> callback) {
  send_renewal(router_->get_options().request_timeout, std::move(callback));
}

void Lease::State::send_renewal(Duration timeout, MonitorClient::Callback<LeaseInfo> callback) {
  router_->send_renewal(make_renewal(id_), Clock::now() + timeout, ttl_ / kHedgesPerTtl,
                        [weak_state = weak_from_this(), send_time = BootClock::now(),
                         callback = std::move(callback)](const Result<Response>& response) {
                          Result<LeaseInfo> info = response.and_then(decode_renewal);
                          if (const auto state = weak_state.lock()) state->handle_renewal(send_time, info);
                          callback(std::move(info));
                        });
}

void Lease::State::handle_renewal(BootClock::time_point send_time, const Result<LeaseInfo>& info) {
  if (!info) {
    if (info.error().code == ErrorCode::not_found || info.error().code == ErrorCode::fenced)
      mark_ended(info.error());
    return;
  }
  if (purpose_ == Purpose::lock && info->key_count == 0) {
    start_revocation();
    return mark_ended(client::make_unknown_lease_error(id_).value());
  }
  const std::lock_guard lock(mutex_);
  if (is_active_) expiry_time_ = std::max(expiry_time_, send_time + ttl_);
}

bool Lease::State::stop_renewals() {
  if (is_in_child()) return false;
  const std::lock_guard lock(mutex_);
  renewal_task_.cancel();
  return std::exchange(is_active_, false);
}

void Lease::State::mark_ended(Error cause) {
  stop_renewals();
  {
    const std::lock_guard lock(mutex_);
    if (!end_cause_) end_cause_ = std::move(cause);
    has_changed_.notify_all();
  }
  finish_waiters(true);
}

void Lease::State::add_waiter(std::function<void(bool)> callback) {
  if (is_in_child()) return callback(true);
  {
    const std::lock_guard lock(mutex_);
    waiters_.push_back(std::move(callback));
  }
  check_expiry();
}

Duration Lease::State::get_remaining_validity() const {
  if (end_cause_) return Duration::zero();
  if (!parent_) return std::max(expiry_time_ - BootClock::now(), Duration::zero());
  const std::lock_guard lock(parent_->state_->mutex_);
  return parent_->state_->get_remaining_validity();
}

void Lease::State::check_expiry() {
  std::unique_lock lock(mutex_);
  if (waiters_.empty()) return;
  const Duration delay = std::min(get_remaining_validity(), kSuspendCheckInterval);
  if (delay == Duration::zero()) {
    lock.unlock();
    return finish_waiters(true);
  }
  expiry_task_.cancel();
  expiry_task_ = router_->schedule_task(Clock::now() + delay, [weak_state = weak_from_this()] {
    if (const auto state = weak_state.lock()) state->check_expiry();
  });
}

void Lease::State::finish_waiters(bool is_invalid) {
  if (is_in_child()) return;
  std::unique_lock lock(mutex_);
  expiry_task_.cancel();
  const auto waiters = std::exchange(waiters_, {});
  lock.unlock();
  const client::CallbackScope scope;
  for (const auto& callback : waiters) callback(is_invalid);
}

void Lease::State::start_revocation() {
  if (!stop_renewals() || purpose_ == Purpose::adopted) return;
  if (shared_lock_) return parent_->state_->start_lock_deletion(*shared_lock_);
  router_->send_revocation(id_, make_revocation(id_));
}

void Lease::State::start_lock_deletion(const KeyVersionEquals& lock) {
  if (!check_not_ended()) return;
  const auto retry_deletion = [weak_state = weak_from_this(), lock] {
    if (const auto state = weak_state.lock()) state->start_lock_deletion(lock);
  };
  router_->send_revocation(id_, make_lock_deletion(lock),
                           [router = router_.get(), delay = ttl_ / kHedgesPerTtl, retry_deletion] {
                             router->schedule_task(Clock::now() + delay, retry_deletion);
                           });
}

Result<void> Lease::State::revoke_lease() {
  SEQLINK_RETURN_IF_ERROR(router_->get_fork_detector().check_process("revoke"));
  SEQLINK_RETURN_IF_ERROR(client::check_may_block());
  finish_waiters(false);
  mark_ended(client::make_unknown_lease_error(id_).value());
  const Result<TransactionResult> result =
      client::call_leader(*router_, shared_lock_ ? make_lock_deletion(*shared_lock_) : make_revocation(id_))
          .and_then(client::decode_transaction_result);
  if (result || result.error().code == ErrorCode::not_found) return {};
  if (shared_lock_) parent_->state_->start_lock_deletion(*shared_lock_);
  return tl::make_unexpected(result.error());
}

bool Lease::State::is_valid() {
  if (is_in_child()) return false;
  const std::lock_guard lock(mutex_);
  return get_remaining_validity() > Duration::zero();
}

Result<void> Lease::State::check_not_ended() {
  if (is_in_child()) return {};
  const std::lock_guard lock(mutex_);
  if (end_cause_) return tl::make_unexpected(*end_cause_);
  return {};
}

Result<bool> Lease::State::wait_until_invalid(Duration timeout) {
  SEQLINK_RETURN_IF_ERROR(router_->get_fork_detector().check_process("wait_until_invalid"));
  SEQLINK_RETURN_IF_ERROR(client::check_may_block());
  const TimePoint deadline = make_deadline(timeout);
  std::unique_lock lock(mutex_);
  while (true) {
    const Duration delay = std::min(get_remaining_validity(), kSuspendCheckInterval);
    if (delay == Duration::zero()) return true;
    const TimePoint now = Clock::now();
    if (now >= deadline) return false;
    const TimePoint wake_time = std::min(deadline, now + delay);
    has_changed_.wait_until(lock, wake_time);
  }
}

Lease& Lease::operator=(Lease&& other) noexcept {
  Lease previous(std::move(other));
  state_.swap(previous.state_);
  return *this;
}

Lease::~Lease() {
  if (!state_) return;
  state_->finish_waiters(false);
  state_->start_revocation();
}

LeaseId Lease::get_id() const { return state_->get_id(); }

bool Lease::is_valid() const { return state_->is_valid(); }

bool Lease::has_ended() const { return !state_->check_not_ended(); }

Result<bool> Lease::wait_until_invalid(Duration timeout) const { return state_->wait_until_invalid(timeout); }

void Lease::wait_until_invalid_async(std::function<void(bool)> callback) const {
  state_->add_waiter(std::move(callback));
}

Result<void> Lease::revoke() const { return state_->revoke_lease(); }

void Lease::detach() const { state_->stop_renewals(); }

Result<Lease> MonitorClient::grant_lease(Duration ttl) {
  auto state = Lease::State::create(state_->router, ttl, Lease::State::Purpose::general);
  SEQLINK_RETURN_IF_ERROR(state);
  Lease lease(std::move(*state));
  const TimePoint send_time = Clock::now();
  SEQLINK_RETURN_IF_ERROR(client::wait_for_call<TransactionResult>(
      // NOLINTNEXTLINE(clang-analyzer-cplusplus.NewDeleteLeaks): the router owns the completion.
      [&](auto done) { lease.state_->start_grant({}, std::move(done)); }));
  // After a slow commit, the caller would get a lease that is about to count as invalid, or has ended.
  if (Clock::now() - send_time > ttl / kRenewalsPerTtl) {
    std::ignore =
        client::wait_for_call<LeaseInfo>([&](auto done) { lease.state_->start_renewal(std::move(done)); });
  }
  SEQLINK_RETURN_IF_ERROR(lease.state_->check_not_ended());
  return lease;
}

Result<std::pair<Lease, LeaseInfo>> detail::LeaseAccess::adopt_lease(MonitorClient& client, LeaseId id) {
  const BootClock::time_point send_time = BootClock::now();
  Result<LeaseInfo> info = client.renew_lease(id);
  SEQLINK_RETURN_IF_ERROR(info);
  auto state = Lease::State::create(client.state_->router, info->ttl, Lease::State::Purpose::adopted, id);
  SEQLINK_RETURN_IF_ERROR(state);
  (*state)->resume_renewals(send_time);
  return std::pair(Lease(std::move(*state)), std::move(*info));
}

Result<LeaseInfo> MonitorClient::renew_lease(LeaseId id) {
  return client::call_leader(*state_->router, make_renewal(id)).and_then(decode_renewal);
}

Result<void> MonitorClient::revoke_lease(LeaseId id) {
  SEQLINK_RETURN_IF_ERROR(
      client::call_leader(*state_->router, make_revocation(id)).and_then(client::decode_transaction_result));
  return {};
}

Result<std::vector<LeaseInfo>> MonitorClient::list_leases() {
  std::vector<LeaseInfo> leases;
  Request request;
  request.mutable_list_leases();
  while (true) {
    const Result<Response> page = client::call_leader(*state_->router, request);
    SEQLINK_RETURN_IF_ERROR(page);
    for (const client::proto::LeaseInfo& info : page->leases()) leases.push_back(decode_lease_info(info));
    if (!page->has_more()) return leases;
    request.mutable_list_leases()->set_after_lease_id(page->last_scanned_lease_id());
  }
}

}  // namespace seqlink
