// The state that the public Session refers to. The link's mutex guards it.
#pragma once

#include <memory>

#include "seqlink/messenger.h"
#include "session/peer.h"

namespace seqlink::detail {

class PeerLink;

// The cycle between a link and its sessions ends when their reset notices are dispatched.
class SessionHandle : public session::SessionState {
 public:
  // One attempt of Session::send or Session::send_wait.
  [[nodiscard]] SendResult try_send(session::Peer& peer, const Message& message) {
    return peer.send_message(*this, message, false);
  }

  std::shared_ptr<PeerLink> link;
  std::uint64_t id = 0;
};

}  // namespace seqlink::detail
