#include "messenger/event_dispatch.h"

#include "messenger/pending_delivery.h"

namespace seqlink::detail {
namespace {

thread_local PendingDelivery* running_delivery = nullptr;

void dispatch_message(const Handlers& handlers, std::shared_ptr<SessionHandle> handle,
                      SequenceNumber sequence, Message&& message) {
  const auto state = std::make_shared<PendingDelivery>(std::move(handle), sequence, message);
  const CallTag call_tag = message.call_tag;
  if (!session::is_reply_tag(call_tag) && !handlers.on_message)
    return;  // The destructor of `state` resets the session.
  {
    // The payload is freed before the confirmation returns its credit.
    CallResult delivery(tl::in_place, state, std::move(message));
    running_delivery = state.get();
    if (!session::is_reply_tag(call_tag)) {
      handlers.on_message(*delivery);
    } else if (const CallCallback callback = state->handle->take_callback(session::get_call_id(call_tag))) {
      callback(delivery);
    }
    running_delivery = nullptr;
  }
  if (!state->is_confirmation_deferred) state->confirm_message();
}

void dispatch_reset(const Handlers& handlers, const std::shared_ptr<SessionHandle>& handle,
                    ResetNotice& notice) {
  handle->return_deferred_messages(notice);
  // A message that the application sends again must not match a call of the next session.
  for (ResetNotice::ChannelNotice& channel : notice.channels) {
    for (UnconfirmedMessage& unconfirmed : channel.unconfirmed) unconfirmed.message.call_tag = {};
  }
  // on_reset is first, so that the application knows of the gap before a callback retries.
  if (handlers.on_reset) handlers.on_reset(Session(handle), notice);
  handle->fail_calls(TimePoint::max(), ErrorCode::session_reset);
}

}  // namespace

PendingDelivery* get_running_delivery() { return running_delivery; }

void dispatch_event(const Handlers& handlers, session::Event& event) {
  using Kind = session::Event::Kind;
  auto handle = std::static_pointer_cast<SessionHandle>(std::move(event.session));
  switch (event.kind) {
    case Kind::message:
      dispatch_message(handlers, std::move(handle), event.sequence, std::move(event.message));
      break;
    case Kind::reset:
      dispatch_reset(handlers, handle, *event.notice);
      break;
    case Kind::writable:
      handle->send_deferred_messages();
      if (handlers.on_writable) handlers.on_writable(Session(std::move(handle)));
      break;
    case Kind::connection_change:
      if (handlers.on_connection_change)
        handlers.on_connection_change(Session(std::move(handle)), event.connection);
      break;
  }
}

}  // namespace seqlink::detail
