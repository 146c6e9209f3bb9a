#include "messenger/session_handle.h"

#include "common/deadline.h"
#include "common/result.h"
#include "messenger/event_dispatch.h"
#include "messenger/overdraft_scope.h"
#include "messenger/pending_delivery.h"
#include "messenger/runtime.h"

namespace seqlink::detail {
namespace {

using flow::is_refusal;
using session::Overdraft;
using session::Retry;

// A message that is deferred on `channel` stops only the handlers of lower channels.
Overdraft get_overdraft_of_thread(Channel channel) {
  if (!is_waiting_forbidden()) return OverdraftScope::is_active() ? Overdraft::one_message : Overdraft::none;
  const PendingDelivery* delivery = get_running_delivery();
  return delivery != nullptr && delivery->channel < channel ? Overdraft::unlimited : Overdraft::one_message;
}

flow::DeferralGate& get_deferral_gate(const SessionHandle& handle) {
  return handle.link->get_shard().get_peer_settings().send_budget->get_deferral_gate();
}

// The running handler may belong to another peer group or messenger than `target`. The gate of that one must
// close too, or nothing would limit what its handlers defer.
void extend_gate_closure(const SessionHandle& target) {
  if (const PendingDelivery* delivery = get_running_delivery())
    get_deferral_gate(target).extend_closure(get_deferral_gate(*delivery->handle), delivery->channel);
}

void exempt_source(const CallAttempt& attempt) {
  if (attempt.stall_time == Duration::zero()) return;
  const PendingDelivery& source = *attempt.source;
  source.handle->link->update_peer([&](session::Peer& peer) {
    peer.exempt_request(*source.handle, source.channel, source.sequence, attempt.stall_time);
  });
}

}  // namespace

CallAttempt::CallAttempt(Message call_request, TimePoint start_time, TimePoint call_deadline,
                         CallCallback call_callback, PendingDelivery* call_source)
    : request(std::move(call_request)),
      deadline(call_deadline),
      callback(std::move(call_callback)),
      source(call_source) {
  request.call_tag.start_time = start_time;
  if (source != nullptr) message_source = source->get_source();
}

SessionHandle::~SessionHandle() {
  if (fork_detector.is_in_child()) leak_object(std::move(link));
}

void SessionHandle::set_application_pause(session::Peer& peer, Channel channel, bool is_paused) {
  SEQLINK_ASSERT(channel < kChannelCount, "channel {}", channel);
  pause_states_[channel].is_paused_by_application = is_paused;
  update_pause(peer, channel);
}

void SessionHandle::add_pause_holds(session::Peer& peer, Channel channel, PauseOwner owner,
                                    int count_change) {
  SEQLINK_ASSERT(channel < kChannelCount, "channel {}", channel);
  PauseState& state = pause_states_[channel];
  (owner == PauseOwner::deferral ? state.deferral_count : state.application_hold_count) += count_change;
  update_pause(peer, channel);
}

void SessionHandle::update_pause(session::Peer& peer, Channel channel) {
  const PauseState& state = pause_states_[channel];
  const bool has_application_pause = state.is_paused_by_application || state.application_hold_count != 0;
  peer.set_paused(*this, channel, has_application_pause || state.deferral_count != 0, !has_application_pause);
}

Expected<void, ErrorCode> SessionHandle::send_or_defer(const Message& message, PendingDelivery& source,
                                                       Duration max_wait) {
  const SendResult result = link->send_message(*this, message, std::nullopt, Retry::by_deferral);
  if (result) return {};
  if (!is_refusal(result.error())) return tl::unexpected(result.error());
  // The holds begin first, because the dispatch thread may end them as soon as the message is queued.
  const session::DeferralHolds holds{std::make_shared<PauseHold>(source),
                                     ConfirmationHold::create(source, shared_from_this())};
  const auto deferral = link->retry_until_writable(*this, make_deadline(max_wait), [&](session::Peer& peer) {
    return peer.send_or_defer(*this, message, holds, get_overdraft_of_thread(message.channel));
  });
  if (deferral) extend_gate_closure(*this);
  return deferral;
}

CallHandle SessionHandle::start_call(Message request, Duration timeout, CallCallback callback,
                                     PendingDelivery* source, Duration max_wait) {
  if (!callback) return tl::unexpected(ErrorCode::invalid_argument);
  const TimePoint now = Clock::now();
  const TimePoint deadline = timeout < kMaxTimeout ? now + clamp_timeout(timeout) : TimePoint::max();
  if (!request.origin) request.origin = get_forward_origin(source);
  CallAttempt attempt{std::move(request), now, deadline, std::move(callback), source};
  CallIdResult call_id = try_start_call(attempt);
  if (!call_id && is_refusal(call_id.error()) && source != nullptr) call_id = defer_call(attempt, max_wait);
  if (!call_id) return tl::unexpected(call_id.error());
  return {weak_from_this(), call_id->value};
}

CallIdResult SessionHandle::start_call(session::Peer& peer, CallAttempt& attempt,
                                       const session::DeferralHolds* holds, Overdraft overdraft) {
  advance_call_timer(attempt.deadline);
  attempt.is_session_connected = connection.state == ConnectionState::connected;
  const CallIdResult call_id =
      peer.start_call(*this, attempt.request, attempt.deadline, attempt.callback, holds, overdraft,
                      attempt.source != nullptr ? Retry::by_deferral : Retry::when_writable);
  if (!call_id || attempt.source == nullptr) return call_id;
  calls.set_source(*call_id, attempt.request.channel, std::move(attempt.message_source));
  if (attempt.is_source_waiting) attempt.stall_time = peer.get_stall_time(*this, attempt.request.channel);
  return call_id;
}

CallIdResult SessionHandle::try_start_call(CallAttempt& attempt) {
  link->get_runtime().get_release_owner().mark_message(attempt.request);
  CallIdResult call_id;
  const auto submit_call = [&](SubmissionQueue& queue) {
    call_id = queue.submit_call(attempt.request, attempt.deadline, attempt.callback,
                                std::move(attempt.message_source));
  };
  if (attempt.request.channel < kChannelCount - 1 && link->try_submit(*this, &attempt.request, submit_call))
    return call_id;
  link->update_peer(
      [&](session::Peer& peer) { call_id = start_call(peer, attempt, nullptr, Overdraft::none); });
  exempt_source(attempt);
  return call_id;
}

CallIdResult SessionHandle::defer_call(CallAttempt& attempt, Duration max_wait,
                                       const std::shared_ptr<void>& acceptance_hold) {
  std::shared_ptr<ConfirmationHold> confirmation_hold;
  session::DeferralHolds holds;
  if (attempt.source != nullptr) {
    holds.confirmation = confirmation_hold = ConfirmationHold::create(*attempt.source, shared_from_this());
    holds.pause = std::make_shared<PauseHold>(*attempt.source);
  }
  if (acceptance_hold)
    holds.confirmation = std::make_shared<session::Holds>(session::Holds{confirmation_hold, acceptance_hold});
  const Overdraft overdraft =
      attempt.source != nullptr ? get_overdraft_of_thread(attempt.request.channel) : Overdraft::one_message;
  CallIdResult call_id;
  SEQLINK_RETURN_IF_ERROR(link->retry_until_writable(
      *this, std::min(attempt.deadline, make_deadline(max_wait)), [&](session::Peer& peer) {
        call_id = start_call(peer, attempt, &holds, overdraft);
        return call_id.map([&](session::CallId started_id) {
          if (confirmation_hold) confirmation_hold->set_call(peer, started_id);
        });
      }));
  if (attempt.source != nullptr) extend_gate_closure(*this);
  exempt_source(attempt);
  return call_id;
}

CallIdResult SessionHandle::defer_optional_call(CallAttempt& attempt) {
  CallIdResult call_id;
  link->update_peer([&](session::Peer& peer) {
    const session::DeferralHolds holds;
    call_id = start_call(peer, attempt, &holds, Overdraft::unlimited);
    if (call_id) peer.release_call_holds(*this, *call_id);
  });
  return call_id;
}

bool SessionHandle::try_admit_call(const Message& request) {
  const auto bit = static_cast<std::uint8_t>(1U << request.channel);
  if ((refusing_channels_.load(std::memory_order_relaxed) & bit) == 0) return true;
  bool is_admitted = false;
  link->update_peer([&](session::Peer& peer) {
    is_admitted = peer.try_admit_call(*this, request);
    if (peer.is_admitting_freely(*this, request.channel))
      refusing_channels_ &= static_cast<std::uint8_t>(~bit);
  });
  return is_admitted;
}

void SessionHandle::record_reply(Channel channel) {
  const auto bit = static_cast<std::uint8_t>(1U << channel);
  if ((replied_channels_.load(std::memory_order_relaxed) & bit) != 0) return;
  replied_channels_.fetch_or(bit, std::memory_order_relaxed);
  link->update_peer([&](session::Peer& peer) { peer.record_reply(*this, channel); });
}

void SessionHandle::handle_reset() {
  const ConfirmationHold::List holds = link->inspect_peer([&](const session::Peer&) {
    cancel_call_timer();
    return confirmation_holds;
  });
  for (const auto& weak_hold : holds) {
    if (const auto hold = weak_hold.lock()) hold->handle_source_reset();
  }
  link->get_runtime().get_unfinished_sessions().add_session(shared_from_this());
}

void SessionHandle::cancel_call_timer() {
  link->get_shard().cancel_task(std::exchange(call_timer_, {.time = TimePoint::max()}));
}

void SessionHandle::advance_call_timer(TimePoint deadline) {
  if (deadline >= call_timer_.time) return;
  const TaskKey timer = link->get_shard().schedule_task(deadline, [weak_handle = weak_from_this()] {
    const auto handle = weak_handle.lock();
    if (!handle) return;
    handle->link->update_peer([&](session::Peer& peer) {
      peer.expire_calls(*handle, Clock::now());
      handle->cancel_call_timer();
      handle->advance_call_timer(handle->calls.get_next_deadline());
    });
  });
  cancel_call_timer();
  call_timer_ = timer;
}

}  // namespace seqlink::detail
