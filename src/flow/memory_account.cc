#include "flow/memory_account.h"

#include <algorithm>
#include <utility>

namespace seqlink::flow {
namespace {

using namespace std::chrono_literals;

// Until then, a large message keeps its turn while slow handlers hold the memory that it needs.
constexpr Duration kAbandonTimeout = 10s;
// A backlog that would take longer is slow. With the defaults, a link of 1 Gbit/s drains the largest in about
// 3 s.
constexpr Duration kMaxDrainTime = 8s;
// Above kStuckTimeout, so that a backlog stays slow after each of its rare acceptances.
constexpr Duration kMaxBacklogLag = 2 * kStuckTimeout;

Activity get_activity(const PeerCondition& peer, Duration stall_time) {
  if (!peer.is_connected || stall_time >= kAbandonTimeout) return Activity::abandoned;
  // Memory that goes to a client which has stopped too returns by its eviction.
  if (!peer.is_responsive() &&
      (peer.is_client || std::max(stall_time, peer.unanswered_time) >= kStallTimeout))
    return Activity::abandoned;
  return stall_time >= kStallTimeout ? Activity::stalled : Activity::active;
}

}  // namespace

MemoryAccount::~MemoryAccount() {
  is_closed_ = true;
  cancel_wait();
  update_blocked(0);
  if (backlog_.bytes > 0) remove_deferred_bytes(backlog_.bytes);
  if (used_bytes_ > 0) remove_used_bytes(used_bytes_);
  shrink_to(0);
}

void MemoryAccount::add_used_bytes(std::size_t bytes) {
  used_bytes_ += bytes;
  budget_.usage_.add_bytes(usage_part_, bytes);
}

void MemoryAccount::remove_used_bytes(std::size_t bytes, bool is_oldest) {
  used_bytes_ -= bytes;
  budget_.remove_used_bytes(usage_part_, bytes);
  sample_.released_bytes += bytes;
  needed_bytes_ = subtract_saturating(needed_bytes_, bytes);
  passed_bytes_ = subtract_saturating(passed_bytes_, bytes);
  stalled_bytes_ = std::min(used_bytes_, subtract_saturating(stalled_bytes_, is_oldest ? bytes : 0));
  if (!is_closed_) record_progress();
}

void MemoryAccount::add_stalled_bytes(std::size_t bytes) {
  stalled_bytes_ = std::min(used_bytes_, get_exempt_bytes() + bytes);
  if (!is_borrowing()) return;
  const MutexLock lock(budget_.mutex_);
  set_pool_bytes(loan_.pool_bytes);
  budget_.serve_waiters();
}

void MemoryAccount::add_deferred_bytes(std::size_t bytes, bool is_call_reply) {
  budget_.usage_.add_bytes(usage_part_, bytes);
  set_backlog(backlog_.bytes + bytes, backlog_.state, is_call_reply);
}

void MemoryAccount::remove_deferred_bytes(std::size_t bytes) {
  const double removed_part = static_cast<double>(bytes) / static_cast<double>(backlog_.bytes);
  backlog_lag_ -= std::min(backlog_lag_, std::chrono::duration_cast<Duration>(kMaxDrainTime * removed_part));
  budget_.remove_used_bytes(usage_part_, bytes);
  set_backlog(backlog_.bytes - bytes,
              backlog_lag_ < kStuckTimeout ? Backlog::State::draining : backlog_.state);
  const MutexLock lock(budget_.mutex_);
  budget_.serve_waiters();
}

// A new backlog counts as draining. Beside slow ones, it must not fill the rest of the limit until that is
// known.
bool MemoryAccount::is_backlog_full(std::size_t bytes) const {
  return (backlog_.bytes > 0 && budget_.is_short() &&
          backlog_.bytes + bytes > budget_.get_max_backlog_bytes()) ||
         (backlog_.state != Backlog::State::draining && budget_.is_full()) ||
         (backlog_.bytes > 0 && budget_.is_full(budget_.gate_->get_draining_bytes()));
}

void MemoryAccount::set_backlog(std::size_t bytes, Backlog::State state, bool adds_call_reply) {
  const std::size_t hysteresis_bytes = backlog_.is_oversized ? budget_.limit_bytes_ / 64 : 0;
  const bool may_be_oversized =
      (adds_call_reply && backlog_.bytes > 0) || (backlog_.is_oversized && bytes > 0);
  const Backlog backlog{
      bytes, state,
      may_be_oversized && budget_.is_short() && bytes + hysteresis_bytes > budget_.get_max_backlog_bytes()};
  budget_.gate_->replace_backlog(channel_, std::exchange(backlog_, backlog), backlog);
  budget_.update_gate();
}

void MemoryAccount::update_backlog_state(const PeerCondition& peer, Duration elapsed) {
  if (backlog_.bytes == 0) return;
  backlog_lag_ = std::min(kMaxBacklogLag, backlog_lag_ + elapsed);
  const Duration stall_time = std::max(stall_time_, peer.unanswered_time);
  Backlog::State state = backlog_lag_ < kStuckTimeout ? Backlog::State::draining : Backlog::State::slow;
  if (stall_time >= kStuckTimeout) state = Backlog::State::stuck;
  // The backlog of a client that has stopped ends by its eviction, once it keeps another session waiting.
  if (peer.is_client && stall_time >= kStallTimeout) state = Backlog::State::draining;
  set_backlog(backlog_.bytes, state);
}

void MemoryAccount::take_share() {
  const std::size_t bytes = std::min(budget_.free_share_bytes_,
                                     subtract_saturating(budget_.get_share_bytes(channel_), share_bytes_));
  budget_.free_share_bytes_ -= bytes;
  share_bytes_ += bytes;
}

void MemoryAccount::set_pool_bytes(std::size_t bytes) {
  MemoryBudget::Loan loan{bytes,
                          std::min(bytes, subtract_saturating(share_bytes_ + bytes, get_standing_bytes()))};
  // Credit that no message needs may stay unused, so a waiter must not wait for it.
  needed_bytes_ = std::clamp(needed_bytes_, used_bytes_, share_bytes_ + bytes);
  if (activity_ != Activity::abandoned) {
    loan.returning_bytes = loan.borrowed_bytes;
    // An overtaken message is in no FIFO queue.
    const std::size_t queued_bytes =
        subtract_saturating(needed_bytes_, get_standing_bytes() + overtaken_bytes_ + passed_bytes_);
    loan.queued_bytes = std::min(loan.borrowed_bytes, queued_bytes);
  }
  if (activity_ == Activity::active)
    loan.active_bytes =
        subtract_saturating(loan.queued_bytes, subtract_saturating(stalled_bytes_, overtaken_bytes_));
  if (activity_ != Activity::active && bytes > 0) loan.stalled_share_bytes = share_bytes_;
  if (stall_time_ >= kStuckTimeout) loan.stuck_bytes = bytes;
  budget_.replace_loan(channel_, tenant_, std::exchange(loan_, loan), loan);
}

std::size_t MemoryAccount::get_window_bytes() const {
  return get_exempt_bytes() == 0 || budget_.is_short(budget_.active_bytes_)
             ? used_bytes_
             : used_bytes_ - get_exempt_bytes();
}

bool MemoryAccount::fits_window(std::size_t bytes, bool is_ready) const {
  const std::size_t window_bytes = get_window_bytes();
  if (window_bytes + bytes <= budget_.get_small_window()) return true;
  // Overtaken calls do not shrink their own window, or it would hold no message that could overtake the next.
  const std::size_t large_window_bytes =
      budget_.get_large_window(std::min(overtaken_bytes_, used_bytes_ - window_bytes));
  if (!is_ready && (large_window_bytes == 0 || is_peer_silent_)) return false;
  return window_bytes <= std::max(get_standing_bytes(), large_window_bytes);
}

std::size_t MemoryAccount::get_credit_window() const {
  return std::max(budget_.get_large_window(), budget_.get_small_window() / 8);
}

// Streams have a second allowance of the same size, which the unused credit of other sessions cannot take.
// Each holds at most `stream_factor` times what is free, so that a further stream gets some.
std::size_t MemoryAccount::get_tenant_credit_room(std::size_t stream_factor) const {
  if (tenant_ == nullptr || budget_.kind_ != BudgetKind::inbox) return SIZE_MAX;
  const std::size_t limit_bytes = tenant_->quota.get_max_request_bytes();
  if (limit_bytes >= budget_.limit_bytes_) return SIZE_MAX;
  const std::size_t borrowed_bytes = budget_.get_memory(*tenant_).channel_borrowed_bytes[channel_];
  if (!is_stream_) return subtract_saturating(limit_bytes, borrowed_bytes);
  const std::size_t free_bytes = subtract_saturating(2 * limit_bytes, borrowed_bytes);
  return subtract_saturating(stream_factor * free_bytes, loan_.borrowed_bytes) / (stream_factor + 1);
}

bool MemoryAccount::try_grow_by(std::size_t bytes, bool is_ready) {
  const std::size_t capacity = used_bytes_ + bytes;
  if (capacity <= get_capacity()) return true;
  const MutexLock lock(budget_.mutex_);
  take_share();
  const std::size_t missing_bytes = subtract_saturating(capacity, get_capacity());
  if (missing_bytes > budget_.get_free_bytes(channel_, backlog_.bytes > 0)) return false;
  if (missing_bytes > 0 && capacity > get_standing_bytes() && !is_flushing_backlog_) {
    if (!fits_window(bytes, is_ready) || !budget_.is_within_tenant_share(tenant_, channel_)) return false;
    if (budget_.is_contended(channel_) || !budget_.fits_active_limit(channel_, missing_bytes)) return false;
  }
  needed_bytes_ = capacity;
  set_pool_bytes(loan_.pool_bytes + missing_bytes);
  return true;
}

// Unused credit may never return, so it is allocated like a message of the lowest channel.
void MemoryAccount::grow_partially(std::size_t capacity) {
  const std::size_t standing_bytes = get_standing_bytes();
  if (std::max(capacity, standing_bytes) <= get_capacity()) return;
  const MutexLock lock(budget_.mutex_);
  take_share();
  std::size_t bytes = 0;
  if (!budget_.is_contended(channel_) && budget_.is_within_tenant_share(tenant_, channel_)) {
    bytes = std::min({subtract_saturating(capacity, get_capacity()), budget_.get_active_room(channel_),
                      subtract_saturating(get_credit_window(), get_unexempt_bytes()) / 2,
                      get_tenant_credit_room(/*stream_factor=*/1)});
  }
  bytes = std::max(bytes, subtract_saturating(standing_bytes, get_capacity()));
  set_pool_bytes(loan_.pool_bytes + std::min(bytes, budget_.get_free_bytes(0, true)));
}

void MemoryAccount::shrink_to(std::size_t capacity) {
  if (capacity >= get_capacity()) return;
  const std::size_t kept_share_bytes = is_closed_ ? 0 : budget_.get_share_bytes(channel_);
  const std::size_t share_bytes = std::min(share_bytes_, std::max(capacity, kept_share_bytes));
  if (share_bytes == get_capacity()) return;
  const MutexLock lock(budget_.mutex_);
  budget_.free_share_bytes_ += std::exchange(share_bytes_, share_bytes) - share_bytes;
  set_pool_bytes(subtract_saturating(capacity, share_bytes));
  budget_.serve_waiters();
}

bool MemoryAccount::try_keep_capacity() {
  if (is_closed_ || (uses_pool() && budget_.is_above_lowest_watermark())) return false;
  if (!is_borrowing()) return true;
  const MutexLock lock(budget_.mutex_);
  set_pool_bytes(loan_.pool_bytes);
  budget_.serve_waiters();
  // The factors are hysteresis: a window's own bytes lower the large window.
  return !budget_.is_contended(channel_) && get_unexempt_bytes() <= 2 * get_credit_window() &&
         budget_.get_active_room(channel_) > 0 && get_tenant_credit_room(/*stream_factor=*/3) > 0;
}

bool MemoryAccount::should_queue(std::size_t bytes) const {
  // An account gets one turn at a time, so a session with many messages delays others as little as one with
  // one.
  return is_waiting_ || get_window_bytes() <= (bytes > get_standing_bytes() ? get_standing_bytes() : 0);
}

MemoryAccount::WaitResult MemoryAccount::wait_for_capacity(std::size_t bytes, std::size_t min_bytes,
                                                           bool is_ready, WakeupHandler& handler,
                                                           Answer last_answer) {
  using Waiter = MemoryBudget::Waiter;
  const MutexLock lock(budget_.mutex_);
  if (ticket_.serial == 0) ticket_ = budget_.issue_ticket(channel_, last_answer, tenant_, bytes);
  MemoryBudget::ChannelPool& pool = budget_.channels_[channel_];
  auto& waiters = pool.get_queue(ticket_.queue).waiters;
  const auto [entry, is_new] = waiters.try_emplace(ticket_, Waiter{&handler, tenant_});
  pool.waiter_count += is_new ? 1 : 0;
  Waiter& waiter = entry->second;
  const std::tuple request(bytes, min_bytes, is_ready, backlog_.bytes > 0);
  if (auto queued = std::tie(waiter.bytes, waiter.min_bytes, waiter.is_ready, waiter.is_deferred);
      waiter.state == Waiter::State::queued && queued != request) {
    queued = request;
    // An account without a sample ranks last among the timely ones. Rejected retries give no samples.
    waiter.last_delay =
        last_delays_[0] == Duration::max() ? DelayLimiter::kTargetDelay : std::ranges::min(last_delays_);
    if (last_answer == Answer::rejection) waiter.last_delay = Duration::max();
    pool.may_have_timely_waiter = true;
    budget_.serve_waiters(&waiter);
  }
  is_waiting_ = waiter.state == Waiter::State::queued;
  if (is_waiting_) return WaitResult::queued;
  const Waiter result = waiters.extract(entry).mapped();
  --pool.waiter_count;
  if (result.state == Waiter::State::dismissed) return WaitResult::dismissed;
  ticket_ = {};
  budget_.replace_loan(channel_, tenant_, result.get_loan(), {});
  needed_bytes_ = used_bytes_ + result.bytes;
  passed_bytes_ = result.has_pass ? result.bytes : 0;
  set_pool_bytes(std::max(loan_.pool_bytes, subtract_saturating(needed_bytes_, share_bytes_)));
  budget_.serve_waiters();
  return WaitResult::granted;
}

void MemoryAccount::cancel_wait() {
  if (!std::exchange(is_waiting_, false)) return;
  const MutexLock lock(budget_.mutex_);
  MemoryBudget::ChannelPool& pool = budget_.channels_[channel_];
  const auto entry = pool.get_queue(ticket_.queue).waiters.extract(ticket_);
  ticket_ = {};
  --pool.waiter_count;
  budget_.replace_loan(channel_, tenant_, entry.mapped().get_loan(), {});
  budget_.serve_waiters();
}

void MemoryAccount::dismiss_waiters() {
  using State = MemoryBudget::Waiter::State;
  const MutexLock lock(budget_.mutex_);
  for (MemoryBudget::WaiterQueue& queue : budget_.channels_[channel_].queues) {
    for (auto& [ticket, waiter] : queue.waiters) {
      if (waiter.state != State::queued || !waiter.is_ready) continue;
      waiter.state = State::dismissed;
      waiter.handler->schedule_wakeup();
    }
  }
  budget_.serve_waiters();
}

void MemoryAccount::handle_tick(const PeerCondition& peer, bool is_blocked, bool may_exempt, Duration elapsed,
                                TimePoint now) {
  is_peer_silent_ = !peer.is_responsive() && (peer.is_connected || stall_time_ >= kStuckTimeout);
  const bool is_idle = !is_blocked && !is_borrowing();
  if (is_idle) {
    record_progress();
  } else if (!std::exchange(has_progress_, false)) {
    stall_time_ += elapsed;
  }
  update_backlog_state(peer, elapsed);
  if (is_idle) return;
  const Activity activity = get_activity(peer, stall_time_);
  if (activity_ == Activity::active && activity == Activity::stalled && may_exempt)
    stalled_bytes_ = used_bytes_;
  const MutexLock lock(budget_.mutex_);
  MemoryBudget::ChannelPool& pool = budget_.channels_[channel_];
  if (sample_.is_running() && !is_stalling())
    pool.delay_limiter.record_progress(now - sample_.started_at, now);
  pool.delay_limiter.handle_tick(loan_.queued_bytes > 0 && !is_stalling(), pool.queued_bytes,
                                 pool.queued_bytes - pool.active_bytes, now);
  if (is_stalling() || (sample_.is_running() && !pool.delay_limiter.is_timely(now - sample_.started_at)))
    passed_bytes_ = 0;
  activity_ = activity;
  set_pool_bytes(loan_.pool_bytes);  // The standing bytes follow the number of sessions.
  budget_.serve_waiters();
}

void MemoryAccount::update_blocked(std::size_t bytes) {
  const auto has_no_room_beside_stalls = [&] {
    const std::size_t active_bytes = budget_.active_bytes_;
    return budget_.is_short(active_bytes) ||
           budget_.pool_bytes_ + bytes > budget_.watermarks_[channel_] + active_bytes;
  };
  // The first tick may only have met the round trip of a request for credit.
  const bool is_blocked =
      std::exchange(had_waiting_sender_, bytes > 0) && bytes > 0 && has_no_room_beside_stalls();
  if (std::exchange(is_blocked_, is_blocked) == is_blocked) return;
  is_blocked ? ++budget_.pressure_->blocked_count : --budget_.pressure_->blocked_count;
}

void MemoryAccount::set_activity(Activity activity) {
  if (std::exchange(activity_, activity) == activity || !uses_pool()) return;
  const MutexLock lock(budget_.mutex_);
  set_pool_bytes(loan_.pool_bytes);
  budget_.serve_waiters();
}

void MemoryAccount::end_stall() {
  stall_time_ = {};
  set_activity(Activity::active);
}

void MemoryAccount::update_sample(TimePoint now) {
  if (sample_.is_running()) {
    const MutexLock lock(budget_.mutex_);
    MemoryBudget::ChannelPool& pool = budget_.channels_[channel_];
    last_delays_ = {now - sample_.started_at, last_delays_[0]};
    pool.delay_limiter.record_release(sample_.released_bytes, last_delays_[0], pool.queued_bytes, now);
    budget_.serve_waiters();
  }
  // Acks of fewer bytes are delayed on purpose.
  const std::size_t bytes = used_bytes_ - get_exempt_bytes();
  sample_ = {bytes > get_standing_bytes() ? bytes : 0, 0, now};
}

void MemoryAccount::record_rejection() {
  sample_ = {};
  if (!is_borrowing()) return;
  const MutexLock lock(budget_.mutex_);
  MemoryBudget::ChannelPool& pool = budget_.channels_[channel_];
  pool.delay_limiter.record_rejection(pool.queued_bytes - pool.active_bytes);
}

void MemoryAccount::close_account() {
  is_closed_ = true;
  cancel_wait();
  update_blocked(0);
  shrink_to(used_bytes_);
  set_activity(Activity::abandoned);
}

}  // namespace seqlink::flow
