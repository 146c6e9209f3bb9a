// The public Session and DeliveryToken.
#include <algorithm>

#include "messenger/peer_link.h"
#include "seqlink/messenger.h"

namespace seqlink {
namespace {

// Clamped, so that Duration::max() does not overflow.
TimePoint get_deadline(Duration timeout) {
  return Clock::now() + std::clamp(timeout, Duration::zero(), Duration(std::chrono::years(100)));
}

}  // namespace

SendResult Session::send(const Message& message, SendPriority) const {
  return handle_->link->send_message(*handle_, message, std::nullopt);
}

SendResult Session::send_wait(const Message& message, Duration timeout, SendPriority) const {
  if (detail::EventLoop::get_current() != nullptr) return tl::unexpected(ErrorCode::called_in_handler);
  return handle_->link->send_message(*handle_, message, get_deadline(timeout));
}

tl::expected<void, ErrorCode> Session::flush(Duration timeout) const {
  if (detail::EventLoop::get_current() != nullptr) return tl::unexpected(ErrorCode::called_in_handler);
  return handle_->link->flush_session(*handle_, get_deadline(timeout));
}

void Session::request_confirmation() const {
  handle_->link->update_peer([&](session::Peer& peer) { peer.request_confirmation(*handle_); });
}

void Session::pause_delivery(std::optional<Channel> channel) const {
  handle_->link->update_peer([&](session::Peer& peer) { peer.set_paused(*handle_, channel, true); });
}

void Session::resume_delivery(std::optional<Channel> channel) const {
  handle_->link->update_peer([&](session::Peer& peer) { peer.set_paused(*handle_, channel, false); });
}

void Session::close() const { handle_->link->close_session(*handle_); }

void Session::abort_connection() const { handle_->link->abort_connection(handle_.get()); }

const std::string& Session::get_peer_name() const { return handle_->link->get_name(); }

std::uint64_t Session::get_id() const { return handle_->id; }

bool Session::is_reset() const {
  return handle_->link->inspect_peer([&](const session::Peer&) { return handle_->reset_reason.has_value(); });
}

SequenceNumber Session::get_confirmed_sequence(Channel channel) const {
  SEQLINK_ASSERT(channel < kChannelCount, "channel {}", channel);
  return handle_->link->inspect_peer(
      [&](const session::Peer&) { return handle_->channels[channel].send_queue.confirmed; });
}

SessionStatus Session::get_status() const { return *handle_->link->get_status(handle_.get()); }

DeliveryToken& DeliveryToken::operator=(DeliveryToken&& other) noexcept {
  if (this != &other) {
    release();
    handle_ = std::move(other.handle_);
    channel_ = other.channel_;
    sequence_ = other.sequence_;
  }
  return *this;
}

void DeliveryToken::release() {
  if (const auto handle = std::move(handle_)) {
    handle->link->update_peer(
        [&](session::Peer& peer) { peer.release_message(*handle, channel_, sequence_); });
  }
}

}  // namespace seqlink
