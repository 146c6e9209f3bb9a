#include "messenger/event_dispatch.h"

#include "common/backlog_allocator.h"
#include "common/fallback_memory.h"
#include "common/recycling_allocator.h"
#include "messenger/peer_link.h"
#include "messenger/pending_delivery.h"

namespace seqlink::detail {
namespace {

thread_local PendingDelivery* running_delivery = nullptr;
thread_local bool was_confirmation_deferred = false;  // By the previous handler.

// Stops the messages that follow a withdrawn call, for as long as it exists.
class WithdrawalHold {
 public:
  WithdrawalHold(std::shared_ptr<SessionHandle> handle, session::CallId call_id)
      : handle_(std::move(handle)), call_id_(call_id) {}
  WithdrawalHold(const WithdrawalHold&) = delete;
  WithdrawalHold& operator=(const WithdrawalHold&) = delete;
  ~WithdrawalHold() {
    if (handle_->fork_detector.is_in_child()) return;
    const FallbackScope fallback_scope;
    handle_->link->update_peer(
        [&](session::Peer& peer) { peer.finish_withdrawal(*handle_, call_id_, Clock::now()); });
  }

 private:
  const std::shared_ptr<SessionHandle> handle_;
  const session::CallId call_id_;
};

void reject_unhandled_call(const Delivery& call, ErrorCode error, std::string_view reason) {
  // Otherwise the call would be confirmed, although it was neither handled nor answered.
  if (!call.reject(error, reason)) call.session.close();
}

void reject_call_of_tenant(const Delivery& call, const flow::Tenant& tenant, flow::TenantQuota::Limit limit) {
  const std::string reason = fmt::format("{} is at its limit {} on channel {}", tenant.name,
                                         tenant.quota.describe_limit(limit), call.message.channel);
  reject_unhandled_call(call, ErrorCode::resource_exhausted, reason);
}

void run_message_handler(const Handlers& handlers, const std::shared_ptr<PendingDelivery>& state,
                         session::Event& event) {
  const CallTag call_tag = event.message.call_tag;
  if (session::is_rejection_tag(call_tag)) {
    CallResult result(session::get_rejection_error(event.message), CallFailure::rejected, nullptr,
                      std::move(event.message.metadata));
    if (event.callback) event.callback(result);
    return;
  }
  // The payload is freed before the confirmation returns its credit.
  CallResult delivery(tl::in_place, state, std::move(event.message));
  if (event.tenant_verdict.reached_limit != flow::TenantQuota::Limit::none) [[unlikely]] {
    reject_call_of_tenant(*delivery, *state->handle->channels.get_tenant(),
                          event.tenant_verdict.reached_limit);
  } else if (event.lacks_map_epoch) [[unlikely]] {
    reject_unhandled_call(*delivery, ErrorCode::unavailable,
                          fmt::format("the receiver has not got map epoch {} within {} s",
                                      delivery->message.min_map_epoch.value, kMapEpochTimeout.count()));
  } else if (!session::is_reply_tag(call_tag)) {
    handlers.on_message(*delivery);
  } else if (event.callback) {
    event.callback(delivery);
  }
}

void dispatch_message(const Handlers& handlers, std::shared_ptr<SessionHandle> handle,
                      session::Event& event) {
  const auto create_state = [&](auto allocator) {
    return std::allocate_shared<PendingDelivery>(allocator, std::move(handle), event.sequence, event.message);
  };
  // Only a deferred confirmation lets these accumulate, and the heap is faster.
  const auto state = was_confirmation_deferred ? create_state(BacklogAllocator<PendingDelivery>())
                                               : create_state(RecyclingAllocator<PendingDelivery>());
  state->tenant_charge = std::move(event.tenant_verdict.charge);
  if (!session::is_reply_tag(event.message.call_tag) && !handlers.on_message)
    return;  // The destructor of `state` resets the session.
  running_delivery = state.get();
  run_message_handler(handlers, state, event);
  was_confirmation_deferred = state->is_confirmation_deferred;
  if (!state->is_confirmation_deferred) state->confirm_message();
  running_delivery = nullptr;
  event.callback = nullptr;
}

void dispatch_completions(const std::shared_ptr<SessionHandle>& handle,
                          std::unique_ptr<session::Completions> completions) {
  if (!completions) return;
  for (session::FailedCall& call : completions->failed_calls) {
    CallResult result(call.error, call.is_never_sent ? CallFailure::never_sent : CallFailure::unanswered,
                      call.is_never_sent ? std::make_shared<WithdrawalHold>(handle, call.id) : nullptr);
    std::exchange(call.callback, nullptr)(result);
  }
}

void dispatch_reset(const Handlers& handlers, const std::shared_ptr<SessionHandle>& handle,
                    ResetNotice& notice) {
  handle->handle_reset();
  for (ResetNotice::ChannelNotice& channel : notice.channels) {
    std::erase_if(channel.unconfirmed, [](const UnconfirmedMessage& unconfirmed) {
      return session::is_rejection_tag(unconfirmed.message.call_tag);
    });
    // A message that the application sends again must not match a call of the next session.
    for (UnconfirmedMessage& unconfirmed : channel.unconfirmed) unconfirmed.message.call_tag = {};
  }
  if (handlers.on_reset) handlers.on_reset(Session(handle), notice);
}

}  // namespace

PendingDelivery* get_running_delivery() { return running_delivery; }

PendingDelivery* exchange_running_delivery(PendingDelivery* delivery) {
  return std::exchange(running_delivery, delivery);
}

void dispatch_event(const Handlers& handlers, session::Event& event) {
  using Kind = session::Event::Kind;
  auto handle = std::static_pointer_cast<SessionHandle>(std::move(event.session));
  switch (event.kind) {
    case Kind::message:
      dispatch_message(handlers, std::move(handle), event);
      break;
    case Kind::reset:
      // on_reset is first, so that the application knows of the gap before a callback retries.
      dispatch_reset(handlers, handle, *event.notice);
      [[fallthrough]];
    case Kind::completions:
      dispatch_completions(handle, std::move(event.completions));
      break;
    case Kind::writable:
      if (handlers.on_writable) handlers.on_writable(Session(std::move(handle)));
      break;
    case Kind::connection_change:
      if (handlers.on_connection_change)
        handlers.on_connection_change(Session(std::move(handle)), event.connection);
      break;
  }
}

}  // namespace seqlink::detail
