#include "session/handshake.h"

#include <utility>

namespace seqlink::session {
namespace {

using HelloState = wire::Hello::State;

// A known incarnation with another nonce counts as a lower one.
bool is_superseded_by(Identity identity, Identity known) {
  if (identity.incarnation != known.incarnation) return identity.incarnation < known.incarnation;
  return known.nonce != 0 && known.nonce != identity.nonce;
}

}  // namespace

wire::Hello Handshake::make_hello(bool is_early, wire::Bytes parameters) const {
  const HelloState open_state = is_early ? HelloState::resuming : HelloState::open;
  return {identity_, peer_identity_, epoch_, generation_, is_epoch_open_ ? open_state : HelloState::closed,
          parameters};
}

Handshake::Decision Handshake::handle_hello(const wire::Hello& hello, bool has_adopted_connection) {
  if (is_superseded_by(identity_, hello.receiver)) return {Action::report_superseded};
  if (is_outdated(hello.sender)) return {Action::reject};
  if (record_peer_identity(hello.sender)) return {Action::activate, ResetReason::peer_restarted};
  const bool is_same_session = is_open_session(hello.sender, hello.receiver, hello.epoch);
  if (is_same_session && hello.state == HelloState::closed)
    return {Action::activate, ResetReason::peer_closed};
  const bool knows_last_connection = is_same_session && hello.generation == generation_;
  // A later connection can have outdated the positions in an early Resume.
  if (is_same_session && hello.state == HelloState::resuming) {
    return {knows_last_connection ? Action::resume : Action::close};
  }
  return {has_adopted_connection && !knows_last_connection ? Action::close : Action::activate};
}

Handshake::Decision Handshake::handle_accept(const wire::Accept& accept, bool is_early) {
  if (is_early) {
    if (!is_open_session(accept.sender, accept.receiver, accept.epoch)) return {Action::answer_with_hello};
    return {continues_session(accept) ? Action::resume : Action::close};
  }
  if (is_superseded_by(identity_, accept.receiver)) return {Action::report_superseded};
  if (accept.receiver != identity_) return {Action::close};
  if (is_outdated(accept.sender)) return {Action::reject};
  if (record_peer_identity(accept.sender)) return {Action::activate, ResetReason::peer_restarted};
  if (accept.generation <= generation_ || (accept.epoch == epoch_ && !is_epoch_open_)) return {Action::close};
  if (accept.epoch != epoch_ && is_epoch_open_) return {Action::activate, ResetReason::peer_closed};
  return {Action::activate};
}

bool Handshake::is_outdated(Identity peer_identity) const {
  return is_superseded_by(peer_identity, peer_identity_);
}

bool Handshake::record_peer_identity(Identity peer_identity) {
  const bool has_restarted = peer_identity.incarnation > peer_identity_.incarnation;
  if (has_restarted && !is_controller_) clear_counters();
  if (std::exchange(peer_identity_, peer_identity) != peer_identity) peer_start_time_.reset();
  return has_restarted && is_epoch_open_;
}

void Handshake::open_connection(const wire::Accept* accept) {
  if (accept != nullptr) {
    epoch_ = accept->epoch;
    generation_ = accept->generation;
  } else {
    epoch_ += is_epoch_open_ ? 0 : 1;
    ++generation_;
  }
  is_epoch_open_ = true;
  session_incarnation_ = identity_.incarnation;
}

}  // namespace seqlink::session
