// The public Session.
#include "common/allocation.h"
#include "common/deadline.h"
#include "common/fallback_memory.h"
#include "messenger/event_dispatch.h"
#include "messenger/pending_delivery.h"
#include "messenger/pending_flush.h"
#include "messenger/runtime.h"
#include "messenger/waiter_scope.h"

namespace seqlink {
namespace {

bool is_in_child(const std::shared_ptr<detail::SessionHandle>& handle) {
  return handle->fork_detector.is_in_child();
}

}  // namespace

SendResult Session::send(const Message& message) const {
  if (is_in_child(handle_)) return tl::unexpected(ErrorCode::used_after_fork);
  if (!restore_memory_reserve()) return tl::unexpected(ErrorCode::resource_exhausted);
  const FallbackScope fallback_scope;
  const auto send_message = [this](const Message& sent_message) {
    return handle_->link->send_message(
        *handle_, sent_message, std::nullopt,
        detail::WaiterScope::is_active() ? session::Retry::by_waiting : session::Retry::when_writable);
  };
  const detail::PendingDelivery* source = detail::get_running_delivery();
  return source != nullptr ? source->forward_message(message, send_message) : send_message(message);
}

SendResult Session::send_wait(const Message& message, Duration timeout) const {
  if (is_in_child(handle_)) return tl::unexpected(ErrorCode::used_after_fork);
  if (detail::is_waiting_forbidden()) return tl::unexpected(ErrorCode::called_in_handler);
  if (!restore_memory_reserve()) return tl::unexpected(ErrorCode::resource_exhausted);
  const FallbackScope fallback_scope;
  const SendResult result =
      handle_->link->send_message(*handle_, message, make_deadline(timeout), session::Retry::by_waiting);
  if (result || result.error() != ErrorCode::timed_out) return result;
  // A sender that can wait no longer gets the tolerance of send.
  return handle_->link->send_message(*handle_, message, std::nullopt).map_error([](ErrorCode error) {
    return error == ErrorCode::would_block ? ErrorCode::timed_out : error;
  });
}

CallHandle Session::call(const Message& request, Duration timeout, CallCallback callback) const {
  if (is_in_child(handle_)) return tl::unexpected(ErrorCode::used_after_fork);
  detail::PendingDelivery* source = detail::get_running_delivery();
  if (source != nullptr && request.channel <= source->channel) source = nullptr;
  if (!restore_memory_reserve() && (source == nullptr || !can_allocate_memory()))
    return tl::unexpected(ErrorCode::resource_exhausted);
  const FallbackScope fallback_scope;
  return handle_->start_call(request, timeout, std::move(callback), source, {});
}

bool CallHandle::cancel() const {
  const std::shared_ptr<detail::SessionHandle> handle = session_.lock();
  if (!handle || is_in_child(handle)) return false;
  const FallbackScope fallback_scope;
  bool is_cancelled = false;
  handle->link->update_peer(
      [&](session::Peer& peer) { is_cancelled = peer.end_call(*handle, {id_}, ErrorCode::cancelled); });
  return is_cancelled;
}

Expected<void, ErrorCode> Session::flush(Duration timeout) const {
  return detail::PendingFlush(*this).wait_for_confirmation(timeout);
}

void Session::request_confirmation() const {
  if (is_in_child(handle_)) return;
  const FallbackScope fallback_scope;
  handle_->link->update_peer([&](session::Peer& peer) {
    session::Peer::request_confirmation(*handle_);
    peer.update_dial();
  });
}

DeliveryPause Session::acquire_pause(Channel channel) const {
  if (is_in_child(handle_)) return {};
  const FallbackScope fallback_scope;
  return DeliveryPause(
      std::make_shared<detail::PauseHold>(handle_, channel, detail::PauseOwner::application));
}

void Session::pause_delivery(Channel channel) const {
  if (is_in_child(handle_)) return;
  const FallbackScope fallback_scope;
  handle_->link->update_peer(
      [&](session::Peer& peer) { handle_->set_application_pause(peer, channel, true); });
}

void Session::resume_delivery(Channel channel) const {
  if (is_in_child(handle_)) return;
  const FallbackScope fallback_scope;
  handle_->link->update_peer(
      [&](session::Peer& peer) { handle_->set_application_pause(peer, channel, false); });
}

void Session::close() const {
  const FallbackScope fallback_scope;
  if (!is_in_child(handle_)) handle_->link->close_session(*handle_);
}

void Session::abort_connection() const {
  if (!is_in_child(handle_)) handle_->link->abort_connection(handle_.get());
}

const std::string& Session::get_peer_name() const { return handle_->link->get_name(); }

ClientId Session::get_peer_client_id() const { return get_client_id(get_peer_name()); }

bool Session::is_fenced() const { return handle_->link->is_fenced(*handle_); }

PeerRole Session::get_peer_role() const { return seqlink::get_peer_role(get_peer_name()); }

std::vector<std::string> Session::get_peer_key_fingerprints() const {
  if (is_in_child(handle_)) return {};
  return handle_->link->get_peer_key_fingerprints(*handle_);
}

Messenger& Session::get_messenger() const { return handle_->link->get_runtime().get_messenger(); }

std::uint64_t Session::get_id() const { return handle_->id; }

std::size_t Session::get_shard_index() const { return handle_->link->get_shard().get_index(); }

bool Session::is_reset() const {
  return is_in_child(handle_) ||
         handle_->link->inspect_peer([&](const session::Peer&) { return handle_->reset_reason.has_value(); });
}

bool Session::is_overloaded(Channel channel) const {
  SEQLINK_ASSERT(channel < kChannelCount, "channel {}", channel);
  return !is_in_child(handle_) && handle_->link->inspect_peer([&](const session::Peer& peer) {
    return peer.is_overloaded(*handle_, channel);
  });
}

bool Session::is_late(Channel channel) const {
  SEQLINK_ASSERT(channel < kChannelCount, "channel {}", channel);
  return handle_->late_channels.is_late(channel);
}

bool Session::is_available() const { return handle_->link->is_available(); }

SequenceNumber Session::get_confirmed_sequence(Channel channel) const {
  SEQLINK_ASSERT(channel < kChannelCount, "channel {}", channel);
  if (is_in_child(handle_)) return {};
  return handle_->link->inspect_peer([&](const session::Peer&) { return handle_->get_confirmed(channel); });
}

SessionStatus Session::get_status() const {
  if (is_in_child(handle_)) return {.peer_name = get_peer_name()};
  return *handle_->link->get_status(handle_.get());
}

}  // namespace seqlink
