#include "messenger/session_handle.h"

#include "common/deadline.h"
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

void exempt_source(const PendingDelivery& source, Duration target_stall_time) {
  if (target_stall_time == Duration::zero()) return;
  source.handle->link->update_peer([&](session::Peer& peer) {
    peer.exempt_request(*source.handle, source.channel, source.sequence, target_stall_time);
  });
}

}  // namespace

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
  link->get_runtime().get_release_owner().mark_message(request);
  const TimePoint now = request.call_tag.start_time = Clock::now();
  const TimePoint deadline = timeout < kMaxTimeout ? now + clamp_timeout(timeout) : TimePoint::max();
  Expected<session::CallId, ErrorCode> call_id;
  Duration stall_time{};
  std::weak_ptr<const flow::MessageSource> message_source;
  if (source != nullptr) message_source = source->get_source();
  const auto submit_call = [&](SubmissionQueue& queue) {
    call_id = queue.submit_call(request, deadline, callback, std::move(message_source));
  };
  if (request.channel < kChannelCount - 1 && link->try_submit(*this, &request, submit_call))
    return {weak_from_this(), call_id->value};
  const auto try_start = [&](session::Peer& peer, const session::DeferralHolds* holds, Overdraft overdraft) {
    advance_call_timer(deadline);
    call_id = peer.start_call(*this, request, deadline, callback, holds, overdraft,
                              source != nullptr ? Retry::by_deferral : Retry::when_writable);
    if (!call_id || source == nullptr) return;
    calls.set_source(*call_id, request.channel, std::move(message_source));
    stall_time = peer.get_stall_time(*this, request.channel);
  };
  link->update_peer([&](session::Peer& peer) { try_start(peer, nullptr, Overdraft::none); });
  if (!call_id && is_refusal(call_id.error()) && source != nullptr) {
    const auto confirmation_hold = ConfirmationHold::create(*source, shared_from_this());
    const session::DeferralHolds holds{std::make_shared<PauseHold>(*source), confirmation_hold};
    const auto result = link->retry_until_writable(
        *this, std::min(deadline, make_deadline(max_wait)), [&](session::Peer& peer) {
          try_start(peer, &holds, get_overdraft_of_thread(request.channel));
          return call_id.map(
              [&](session::CallId started_id) { confirmation_hold->set_call(peer, started_id); });
        });
    if (!result) return tl::unexpected(result.error());
    extend_gate_closure(*this);
  }
  if (!call_id) return tl::unexpected(call_id.error());
  if (source != nullptr) exempt_source(*source, stall_time);
  return {weak_from_this(), call_id->value};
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
