// What a deferred message holds of its source, the received message for which it was sent. Each hold takes
// the mutex of the source's link when it begins and when it ends, so no link's mutex may be held then.
#pragma once

#include <list>
#include <memory>

#include "session/peer.h"

namespace seqlink::detail {

class SessionHandle;

enum class PauseOwner : std::uint8_t { deferral, application };

// Pauses the source's channel, or the channel of a DeliveryPause.
class PauseHold {
 public:
  explicit PauseHold(const PendingDelivery& source);
  PauseHold(std::shared_ptr<SessionHandle> handle, Channel channel, PauseOwner owner);
  PauseHold(const PauseHold&) = delete;
  PauseHold& operator=(const PauseHold&) = delete;
  ~PauseHold();

 private:
  const std::shared_ptr<SessionHandle> handle_;
  const Channel channel_;
  const PauseOwner owner_;
};

// Delays the source's release, and lets the reset of the source's session withdraw a deferred call.
class ConfirmationHold {
 public:
  using List = std::list<std::weak_ptr<ConfirmationHold>>;

  [[nodiscard]] static std::shared_ptr<ConfirmationHold> create(PendingDelivery& source,
                                                                std::shared_ptr<SessionHandle> target);
  ConfirmationHold(std::shared_ptr<PendingDelivery> source, std::shared_ptr<SessionHandle> target)
      : source_(std::move(source)), target_(std::move(target)) {}
  ConfirmationHold(const ConfirmationHold&) = delete;
  ConfirmationHold& operator=(const ConfirmationHold&) = delete;
  ~ConfirmationHold();

  // Needs the mutex of the target's link.
  void set_call(session::Peer& target_peer, session::CallId id);
  // Takes the mutex of the target's link.
  void handle_source_reset();

 private:
  void withdraw_if_source_reset(session::Peer& target_peer);

  const std::shared_ptr<PendingDelivery> source_;
  const std::shared_ptr<SessionHandle> target_;
  List::iterator position_;  // In the source session's list.
  // Guarded by the mutex of the target's link.
  session::CallId call_id_;
  bool is_source_reset_ = false;
};

}  // namespace seqlink::detail
