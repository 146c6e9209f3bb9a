// The results of a group's calls, its spares and its end.
#include "messenger/call_group.h"

#include "common/deadline.h"
#include "common/fallback_memory.h"
#include "messenger/peer_link.h"
#include "messenger/pending_delivery.h"

namespace seqlink {

bool CallGroupHandle::cancel() const {
  const std::shared_ptr<detail::CallGroup> group = group_.lock();
  return group && group->cancel_group();
}

namespace detail {

using session::GroupOutcome;

CallGroup::CallGroup(CallGroupScheduler& scheduler, std::size_t target_count, CallGroupOptions&& options,
                     CallGroupCallback&& callback, PendingDelivery* source)
    : scheduler_(scheduler),
      deadline_(options.timeout < kMaxTimeout ? start_time_ + options.timeout : TimePoint::max()),
      options_(std::move(options)),
      source_(source != nullptr && options_.choose_spare ? source->shared_from_this() : nullptr),
      state_(options_.required_count, target_count, options_.choose_spare != nullptr),
      callback_(std::move(callback)) {
  calls_.reserve(target_count);
}

// The call stays outstanding during the report of its failure, so no other thread can end the group first.
void CallGroup::handle_result(std::size_t index, CallResult& result) {
  const TimePoint now = Clock::now();
  const std::optional<Channel> reply_channel = result ? std::optional(result->message.channel) : std::nullopt;
  const bool is_accepted = result && (!options_.accept_reply || options_.accept_reply(index, *result));
  lock_for_advance();
  end_timing(calls_[index], reply_channel, now);
  if (!is_accepted) {
    const ErrorCode error = result ? ErrorCode::corrupt_data : result.error();
    const std::optional<SpareCause> cause = session::classify_failure(error, result.is_rejected());
    report_other_result(index, result);
    state_.record_failure(index, error, cause);
  } else if (state_.record_reply(index)) {
    replies_.reserve(options_.required_count);  // Only now, because a recycled block is still in the cache.
    replies_.push_back({index, std::move(result->session), std::move(result->message)});
  } else {
    report_other_result(index, result);
  }
  advance_and_unlock();
}

void CallGroup::report_other_result(std::size_t index, CallResult& result) {
  if (!options_.on_other_result) return;
  const Session session = calls_[index].session;
  scheduler_.mutex.unlock();
  options_.on_other_result(index, session, result);
  scheduler_.mutex.lock();
}

void CallGroup::end_timing(Call& call, std::optional<Channel> reply_channel, TimePoint now) {
  CallGroupScheduler::Detector* const detector = std::exchange(call.detector, nullptr);
  if (detector == nullptr) return;
  detector->remove_call(call.ticket);
  session::LateChannels& late_channels = get_handle(call.session).late_channels;
  const bool overlaps_late_call = call.is_late && !late_channels.remove_late_call(call.channel);
  if (reply_channel) {
    // By the channel rule, a forward and its reply need two channels between a request and its reply.
    if (detector->record_reply(call.ticket, now, *reply_channel - call.channel > 2))
      late_channels.record_timely_reply(call.channel);
    if (call.is_sample) detector->add_sample(call.ticket, now, overlaps_late_call);
  }
  scheduler_.update_timer(*detector);
}

bool CallGroup::record_late_call(std::size_t index) {
  Call& call = calls_[index];
  call.is_late = true;
  get_handle(call.session).late_channels.add_late_call(call.channel);
  if (options_.hedges_late_calls) state_.record_suspicion(index, SpareCause::late);
  return state_.find_spare_need().has_value();
}

// An outage is no sample, and needs no further sign.
bool CallGroup::record_verdicts() {
  scheduler_.mutex.assume_locked();
  bool has_verdict = false;
  for (std::size_t index = 0; index < calls_.size(); ++index) {
    Call& call = calls_[index];
    if (call.detector == nullptr || get_handle(call.session).link->is_available()) continue;
    end_timing(call, std::nullopt, {});
    state_.record_suspicion(index, SpareCause::peer_failed);
    has_verdict = true;
  }
  return has_verdict && state_.find_spare_need();
}

void CallGroup::handle_acceptance(std::size_t index) {
  const MutexLock lock(scheduler_.mutex);
  state_.record_acceptance(index);
  release_source();
}

bool CallGroup::cancel_group() {
  if (fork_detector_.is_in_child()) return false;
  const FallbackScope fallback_scope;
  const MutexLock lock(scheduler_.mutex);
  is_cancelled_ = true;
  const bool was_pending = state_.cancel_group();
  for (std::size_t index = 0; index < calls_.size(); ++index) update_call(index);
  return was_pending;
}

void CallGroup::lock_for_advance() {
  scheduler_.mutex.lock();
  ++advancing_count_;
}

void CallGroup::advance_group() {
  lock_for_advance();
  advance_and_unlock();
}

void CallGroup::advance_and_unlock() {
  if (!is_choosing_spare_) start_spares();
  if (const GroupOutcome outcome = state_.take_outcome(); outcome != GroupOutcome::pending)
    run_callback(outcome);
  // A group that is lost has told the application before it can withdraw another call.
  release_source();

  // These are destroyed after the lock's release. The group itself can last as long as its slowest call.
  std::shared_ptr<CallGroup> self;
  decltype(options_.choose_spare) choose_spare;
  decltype(options_.on_spare_started) on_spare_started;
  std::shared_ptr<PendingDelivery> source;
  if (--advancing_count_ == 0 && !state_.is_pending()) {
    choose_spare.swap(options_.choose_spare);
    on_spare_started.swap(options_.on_spare_started);
    source.swap(source_);
    if (state_.get_outstanding_count() == 0 && !std::exchange(is_removed_, true))
      self = scheduler_.remove_group(*this);
  }
  scheduler_.mutex.unlock();
}

void CallGroup::start_spares() {
  is_choosing_spare_ = true;
  while (const auto need = state_.find_spare_need()) {
    const TimePoint now = Clock::now();
    if (now < deadline_ && scheduler_.try_begin_start()) {
      const bool has_spare =
          (!need->needs_budget() || scheduler_.try_acquire_spare(now)) && ask_for_spare(*need);
      scheduler_.end_start();
      if (has_spare) continue;
    }
    state_.decline_spare(*need);
    if (state_.has_declined_need())
      schedule_advance(now + std::max(session::kMinHedgeDelay, now - start_time_));
  }
  is_choosing_spare_ = false;
}

bool CallGroup::ask_for_spare(const session::CallGroupState::SpareNeed& need) {
  std::vector<Session> used_sessions;
  used_sessions.reserve(calls_.size());
  for (const Call& call : calls_) used_sessions.push_back(call.session);
  scheduler_.mutex.unlock();
  std::optional<CallTarget> spare = options_.choose_spare({need.call_index, need.cause, used_sessions});
  scheduler_.mutex.lock();
  if (!spare) return false;
  start_spare(need, *spare);
  scheduler_.mutex.unlock();
  if (options_.on_spare_started) options_.on_spare_started(used_sessions.size());
  spare.reset();
  scheduler_.mutex.lock();
  return true;
}

void CallGroup::schedule_advance(TimePoint time) {
  if (std::exchange(is_advance_scheduled_, true)) return;
  scheduler_.get_shard().schedule_task(time, [weak_group = weak_from_this()] {
    const std::shared_ptr<CallGroup> group = weak_group.lock();
    if (!group) return;
    group->lock_for_advance();
    group->is_advance_scheduled_ = false;
    group->state_.renew_spare_needs();
    group->advance_and_unlock();
  });
}

void CallGroup::run_callback(GroupOutcome outcome) {
  {
    const CallGroupCallback callback = std::exchange(callback_, nullptr);
    auto replies = std::move(replies_);
    CallGroupResult result{{}, replies, state_.get_spare_count(), state_.get_hedge_count()};
    if (outcome == GroupOutcome::lost)
      static_cast<Expected<void, ErrorCode>&>(result) = tl::unexpected(state_.get_error());
    scheduler_.mutex.unlock();
    callback(result);
  }
  scheduler_.mutex.lock();
}

void CallGroup::release_source() {
  while (const std::optional<std::size_t> index = state_.take_released_call()) {
    calls_[*index].is_released = true;
    update_call(*index);
  }
}

void CallGroup::update_call(std::size_t index) {
  const session::CallId id = calls_[index].id;
  const bool is_cancelled = is_cancelled_;
  if (id == session::CallId{} || !state_.is_outstanding(index) ||
      !(is_cancelled || calls_[index].is_released))
    return;
  SessionHandle& handle = get_handle(calls_[index].session);
  scheduler_.mutex.unlock();
  handle.link->update_peer([&](session::Peer& peer) {
    if (is_cancelled) {
      peer.end_call(handle, id, ErrorCode::cancelled);
    } else {
      peer.release_call_holds(handle, id);
    }
  });
  scheduler_.mutex.lock();
}

}  // namespace detail
}  // namespace seqlink
