#include "session/call_group_state.h"

#include <algorithm>

#include "common/assert.h"

namespace seqlink::session {

std::optional<SpareCause> classify_failure(ErrorCode error, bool is_rejected) {
  if (is_rejected) return SpareCause::failed;
  switch (error) {
    case ErrorCode::session_reset:
      return SpareCause::peer_failed;
    case ErrorCode::timed_out:
    case ErrorCode::cancelled:
    case ErrorCode::fenced:
    case ErrorCode::shutting_down:
    case ErrorCode::invalid_argument:
      return std::nullopt;
    default:
      return SpareCause::failed;
  }
}

CallGroupState::CallGroupState(std::size_t required_count, std::size_t target_count, bool has_spares)
    : required_count_(required_count), has_spares_(has_spares) {
  calls_.reserve(target_count);
}

bool CallGroupState::can_call_peer(std::string_view peer_name) const {
  return std::ranges::none_of(
      calls_, [&](const Call& call) { return call.phase != Phase::failed && call.peer_name == peer_name; });
}

std::size_t CallGroupState::add_call(std::string_view peer_name) {
  calls_.push_back({peer_name});
  ++outstanding_count_;
  return calls_.size() - 1;
}

void CallGroupState::end_call(Call& call, Phase phase) {
  SEQLINK_ASSERT(call.phase == Phase::outstanding, "the call to {} has ended twice", call.peer_name);
  call.phase = phase;
  --outstanding_count_;
  if (std::exchange(call.queueing, Queueing::released) == Queueing::holding) --holding_count_;
}

bool CallGroupState::record_reply(std::size_t index) {
  end_call(calls_[index], Phase::replied);
  calls_[index].cause.reset();
  if (!is_pending()) return false;
  ++reply_count_;
  return true;
}

void CallGroupState::record_failure(std::size_t index, ErrorCode error, std::optional<SpareCause> cause) {
  Call& call = calls_[index];
  end_call(call, Phase::failed);
  if (!cause || call.cause != SpareCause::peer_failed) call.cause = cause;
  if (call.spare == Spare::declined) call.spare = Spare::none;
  if (is_pending()) error_ = error;
}

void CallGroupState::record_suspicion(std::size_t index, SpareCause cause) {
  Call& call = calls_[index];
  if (call.phase != Phase::outstanding || call.cause >= cause) return;
  call.cause = cause;
  if (call.spare == Spare::declined) call.spare = Spare::none;
}

bool CallGroupState::cancel_group() {
  if (!is_pending()) return false;
  error_ = ErrorCode::cancelled;
  return is_cancelled_ = true;
}

bool CallGroupState::needs_spare() const {
  if (!has_spares_ || !is_pending()) return false;
  const auto is_healthy = [](const Call& call) { return call.phase != Phase::failed && !call.cause; };
  return std::cmp_less(std::ranges::count_if(calls_, is_healthy), required_count_);
}

// The highest cause is first, because peer_failed needs no budget, and a late call may still reply.
std::optional<CallGroupState::SpareNeed> CallGroupState::find_spare_need() const {
  std::optional<SpareNeed> need;
  if (!needs_spare()) return need;
  for (std::size_t index = 0; index < calls_.size(); ++index) {
    const Call& call = calls_[index];
    if (call.spare == Spare::none && call.cause && (!need || *call.cause > need->cause))
      need = SpareNeed{index, *call.cause};
  }
  return need;
}

std::size_t CallGroupState::add_spare(const SpareNeed& need, std::string_view peer_name) {
  calls_[need.call_index].spare = Spare::started;
  ++spare_count_;
  if (need.cause == SpareCause::late) ++hedge_count_;
  return add_call(peer_name);
}

// If the cause has changed while the application chose, the new one has not been declined.
void CallGroupState::decline_spare(const SpareNeed& need) {
  Call& call = calls_[need.call_index];
  if (call.cause == need.cause) call.spare = Spare::declined;
}

bool CallGroupState::has_declined_need() const {
  return needs_spare() && std::ranges::any_of(calls_, [](const Call& call) {
           return call.spare == Spare::declined && call.cause;
         });
}

void CallGroupState::renew_spare_needs() {
  for (Call& call : calls_) {
    if (call.spare == Spare::declined) call.spare = Spare::none;
  }
}

void CallGroupState::record_acceptance(std::size_t index) {
  Queueing& queueing = calls_[index].queueing;
  if (queueing == Queueing::released) return;
  if (std::exchange(queueing, Queueing::accepted) == Queueing::holding) --holding_count_;
}

// A call that has been replaced does not count, so that its spare keeps the backpressure.
bool CallGroupState::needs_source() const {
  const auto is_accepted = [](const Call& call) {
    return call.phase == Phase::replied ||
           (call.queueing == Queueing::accepted && call.spare != Spare::started);
  };
  return !is_reported_ && std::cmp_less(std::ranges::count_if(calls_, is_accepted), required_count_);
}

bool CallGroupState::try_hold_source(std::size_t index) {
  const bool is_holding = needs_source();
  calls_[index].queueing = is_holding ? Queueing::holding : Queueing::released;
  if (is_holding) ++holding_count_;
  return is_holding;
}

std::optional<std::size_t> CallGroupState::take_released_call() {
  if (holding_count_ == 0 || needs_source()) return std::nullopt;
  const auto call = std::ranges::find(calls_, Queueing::holding, &Call::queueing);
  call->queueing = Queueing::released;
  --holding_count_;
  return call - calls_.begin();
}

GroupOutcome CallGroupState::take_outcome() {
  if (is_reported_) return GroupOutcome::pending;
  std::size_t possible_count = outstanding_count_;
  if (has_spares_ && !has_quorum()) {
    possible_count += std::ranges::count_if(calls_, [](const Call& call) {
      return call.phase == Phase::failed && call.spare == Spare::none && call.cause;
    });
  }
  const GroupOutcome outcome =
      decide_outcome(required_count_, reply_count_, is_cancelled_ ? 0 : possible_count);
  is_reported_ = outcome != GroupOutcome::pending;
  return outcome;
}

}  // namespace seqlink::session
