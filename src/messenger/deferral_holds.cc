#include "messenger/deferral_holds.h"

#include "common/fallback_memory.h"
#include "messenger/peer_link.h"
#include "messenger/pending_delivery.h"

namespace seqlink::detail {

PauseHold::PauseHold(const PendingDelivery& source)
    : PauseHold(source.handle, source.channel, PauseOwner::deferral) {}

PauseHold::PauseHold(std::shared_ptr<SessionHandle> handle, Channel channel, PauseOwner owner)
    : handle_(std::move(handle)), channel_(channel), owner_(owner) {
  handle_->link->update_peer(
      [&](session::Peer& peer) { handle_->add_pause_holds(peer, channel_, owner_, 1); });
}

PauseHold::~PauseHold() {
  if (handle_->fork_detector.is_in_child()) return;
  const FallbackScope fallback_scope;
  handle_->link->update_peer(
      [&](session::Peer& peer) { handle_->add_pause_holds(peer, channel_, owner_, -1); });
}

std::shared_ptr<ConfirmationHold> ConfirmationHold::create(PendingDelivery& source,
                                                           std::shared_ptr<SessionHandle> target) {
  List entry(1);
  auto hold = std::make_shared<ConfirmationHold>(source.shared_from_this(), std::move(target));
  entry.front() = hold;
  hold->position_ = entry.begin();
  SessionHandle& handle = *source.handle;
  handle.link->inspect_peer([&](const session::Peer&) {
    source.begin_deferral();
    hold->is_source_reset_ = handle.reset_reason.has_value();
    handle.confirmation_holds.splice(handle.confirmation_holds.end(), entry);
  });
  return hold;
}

ConfirmationHold::~ConfirmationHold() {
  source_->handle->link->update_peer([&](session::Peer& peer) {
    source_->handle->confirmation_holds.erase(position_);
    source_->end_deferral(peer);
  });
}

void ConfirmationHold::set_call(session::Peer& target_peer, session::CallId id) {
  call_id_ = id;
  withdraw_if_source_reset(target_peer);
}

void ConfirmationHold::handle_source_reset() {
  target_->link->update_peer([&](session::Peer& peer) {
    is_source_reset_ = true;
    withdraw_if_source_reset(peer);
  });
}

void ConfirmationHold::withdraw_if_source_reset(session::Peer& target_peer) {
  if (is_source_reset_) target_peer.withdraw_call(*target_, call_id_, ErrorCode::cancelled);
}

}  // namespace seqlink::detail
