// The public Delivery and DeferredConfirmation, and their shared state.
#include "common/result.h"
#include "messenger/peer_link.h"
#include "messenger/pending_delivery.h"

namespace seqlink {
namespace detail {

PendingDelivery::PendingDelivery(std::shared_ptr<SessionHandle> session_handle,
                                 SequenceNumber message_sequence, const Message& message)
    : handle(std::move(session_handle)),
      sequence(message_sequence),
      call_id(session::is_reply_tag(message.call_tag) ? CallId{} : session::get_call_id(message.call_tag)),
      channel(message.channel) {}

PendingDelivery::~PendingDelivery() {
  if (is_released_ || handle->fork_detector.is_in_child()) return;
  handle->link->update_peer([&](session::Peer& peer) {
    peer.close_session(*handle, ResetReason::delivery_abandoned, Clock::now());
    peer.release_message(*handle, channel, sequence);
  });
}

void PendingDelivery::confirm_message() {
  if (handle->fork_detector.is_in_child()) return;
  handle->link->update_peer([&](session::Peer& peer) {
    is_confirmed_ = true;
    release_if_finished(peer);
  });
}

void PendingDelivery::begin_deferral() {
  handle->link->update_peer([&](session::Peer& peer) {
    ++deferral_count_;
    handle->add_deferrals(peer, channel, 1);
  });
}

void PendingDelivery::end_deferral() {
  handle->link->update_peer([&](session::Peer& peer) {
    --deferral_count_;
    handle->add_deferrals(peer, channel, -1);
    release_if_finished(peer);
  });
}

void PendingDelivery::release_if_finished(session::Peer& peer) {
  if (is_confirmed_ && deferral_count_ == 0 && !std::exchange(is_released_, true))
    peer.release_message(*handle, channel, sequence, session::ReleasedBy::worker);
}

}  // namespace detail

namespace {

Expected<void, ErrorCode> check_send(const detail::PendingDelivery& source,
                                     const detail::SessionHandle* target, Channel channel) {
  if (target == nullptr || channel <= source.channel) return tl::unexpected(ErrorCode::invalid_argument);
  if (source.handle->fork_detector.is_in_child() || target->fork_detector.is_in_child())
    return tl::unexpected(ErrorCode::used_after_fork);
  return {};
}

}  // namespace

Expected<void, ErrorCode> DeliveryContext::send_or_defer(const Session& target,
                                                         const Message& message) const {
  SEQLINK_RETURN_IF_ERROR(check_send(*state_, target.handle_.get(), message.channel));
  return target.handle_->send_or_defer(message, *state_);
}

Expected<void, ErrorCode> DeliveryContext::call_or_defer(const Session& target, const Message& request,
                                                         Duration timeout, CallCallback callback) const {
  SEQLINK_RETURN_IF_ERROR(check_send(*state_, target.handle_.get(), request.channel));
  return target.handle_->start_call(request, timeout, std::move(callback), state_.get());
}

Expected<void, ErrorCode> DeliveryContext::reply(const Message& message) const {
  SEQLINK_RETURN_IF_ERROR(check_send(*state_, state_->handle.get(), message.channel));
  if (!is_call()) return state_->handle->send_or_defer(message, *state_);
  if (state_->has_reply.exchange(true)) return tl::unexpected(ErrorCode::already_exists);
  Message tagged_message = message;
  tagged_message.call_tag = session::make_reply_tag(state_->call_id);
  const auto result = state_->handle->send_or_defer(tagged_message, *state_);
  if (!result) state_->has_reply = false;
  return result;
}

bool DeliveryContext::is_call() const { return state_->call_id.value != 0; }

void DeferredConfirmation::confirm() const { state_->confirm_message(); }

// peer_incarnation is set once, before the first message, so it needs no lock here.
Delivery::Delivery(std::shared_ptr<detail::PendingDelivery> state, Message&& received_message)
    : DeliveryContext(std::move(state)),
      session(state_->handle),
      peer_incarnation(state_->handle->peer_incarnation),
      sequence(state_->sequence),
      message(std::move(received_message)) {
  message.call_tag = {};
}

DeferredConfirmation Delivery::defer_confirmation() {
  state_->is_confirmation_deferred = true;
  return DeferredConfirmation(state_);
}

}  // namespace seqlink
