// The work that one session has at a moment, so that a drain can wait for that work while more arrives.
// Sans-I/O, and guarded like the session's Peer.
#pragma once

#include <array>

#include "session/session_state.h"

namespace seqlink::session {

class WorkMark {
 public:
  explicit WorkMark(const SessionState& session)
      : last_call_id_(session.calls.get_last_id()), last_deferral_ticket_(session.last_deferral_ticket) {
    for (const ChannelState& channel : session.channels) {
      last_received_[channel.index] = channel.receiver.get_received();
      last_accepted_[channel.index] = channel.sender.get_last_accepted();
    }
  }

  // Whether the marked calls have ended, each side has confirmed the other's marked messages, and no message
  // of the peer waits for credit. `session` must be the constructor's.
  [[nodiscard]] bool is_work_finished(const SessionState& session) const {
    const auto has_marked_message = [this](const ChannelState& channel) {
      const SequenceNumber oldest_held = channel.receiver.get_oldest_held();
      return channel.sender.get_confirmed() < last_accepted_[channel.index] ||
             (oldest_held.value != 0 && oldest_held <= last_received_[channel.index]) ||
             channel.receiver.has_credit_request() || channel.receiver.has_partial_message();
    };
    const std::optional<CallId> oldest_call = session.calls.get_oldest_call();
    return (!oldest_call || *oldest_call > last_call_id_) &&
           !session.has_deferred_message(last_deferral_ticket_) &&
           !session.channels.has_channel(has_marked_message);
  }

 private:
  CallId last_call_id_;
  std::uint64_t last_deferral_ticket_;
  std::array<SequenceNumber, kChannelCount> last_received_;
  std::array<SequenceNumber, kChannelCount> last_accepted_;
};

}  // namespace seqlink::session
