#include "messenger/event_dispatch.h"

#include "messenger/session_handle.h"

namespace seqlink::detail {

void dispatch_event(const Handlers& handlers, session::Event& event) {
  using Kind = session::Event::Kind;
  auto handle = std::static_pointer_cast<SessionHandle>(std::move(event.session));
  if (event.kind == Kind::message) {
    const Channel channel = event.message.channel;
    // peer_incarnation is set once, before the first message, so it needs no lock here.
    Delivery delivery{Session(handle), handle->peer_incarnation, event.sequence, std::move(event.message),
                      DeliveryToken(std::move(handle), channel, event.sequence)};
    if (handlers.on_message) handlers.on_message(delivery);
    return;
  }
  const Session session(std::move(handle));
  if (event.kind == Kind::reset && handlers.on_reset) handlers.on_reset(session, *event.notice);
  if (event.kind == Kind::writable && handlers.on_writable) handlers.on_writable(session);
  if (event.kind == Kind::connection_change && handlers.on_connection_change)
    handlers.on_connection_change(session, event.connection);
}

}  // namespace seqlink::detail
