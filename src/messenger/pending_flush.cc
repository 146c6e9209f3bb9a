#include "messenger/pending_flush.h"

#include "common/deadline.h"
#include "common/fallback_memory.h"
#include "messenger/runtime.h"

namespace seqlink::detail {

PendingFlush::PendingFlush(const Session& session) : handle_(session.handle_) {
  if (handle_->fork_detector.is_in_child()) return;
  const FallbackScope fallback_scope;
  handle_->link->inspect_peer([&](const session::Peer&) {
    if (handle_->has_lost_messages) return;
    target_ = std::make_unique<session::FlushTarget>();
    target_->last_ticket = handle_->last_deferral_ticket;
    for (Channel channel = 0; channel < kChannelCount; ++channel)
      target_->sequences[channel] = handle_->get_last_accepted(channel);
    handle_->flush_targets.push_back(target_.get());
  });
}

PendingFlush::~PendingFlush() {
  if (!target_ || handle_->fork_detector.is_in_child()) return;
  const FallbackScope fallback_scope;
  handle_->link->inspect_peer(
      [&](const session::Peer&) { std::erase(handle_->flush_targets, target_.get()); });
}

Expected<void, ErrorCode> PendingFlush::wait_for_confirmation(Duration timeout) const {
  if (handle_->fork_detector.is_in_child()) return tl::unexpected(ErrorCode::used_after_fork);
  if (is_waiting_forbidden()) return tl::unexpected(ErrorCode::called_in_handler);
  const FallbackScope fallback_scope;
  return handle_->link->flush_session(*handle_, target_.get(), make_deadline(timeout));
}

}  // namespace seqlink::detail
