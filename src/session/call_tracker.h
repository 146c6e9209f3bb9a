// A Peer's sends, calls and deferred messages. See docs/internals/sessions.md#calls. Their state is the
// session's CallTable and Deferrals, because it outlasts the session's reset. The functions that Peer
// forwards are documented there. Guarded like its Peer.
//
// No silent gap: a channel accepts messages in the order in which send_message, send_or_defer and start_call
// succeeded. Only a call can leave that order, by a withdrawal. Its entry then stays in the queue, and stops
// every later message, until the host reports that the callback has run.
#pragma once

#include "session/connection_manager.h"

namespace seqlink::session {

class CallTracker {
 public:
  CallTracker(PeerContext& context, FlowController& flow, SessionStream& stream,
              ConnectionManager& connections)
      : context_(context), flow_(flow), stream_(stream), connections_(connections) {}

  [[nodiscard]] SendResult send_message(SessionState& session, const Message& message,
                                        Retry retry = Retry::when_writable);
  [[nodiscard]] Expected<void, ErrorCode> send_or_defer(SessionState& session, const Message& message,
                                                        const DeferralHolds& holds, Overdraft overdraft);
  [[nodiscard]] Expected<CallId, ErrorCode> start_call(SessionState& session, Message& request,
                                                       TimePoint deadline, CallCallback& callback,
                                                       const DeferralHolds* holds, Overdraft overdraft,
                                                       Retry retry);
  [[nodiscard]] bool try_admit_call(SessionState& session, const Message& request);
  [[nodiscard]] bool is_admitting_freely(const SessionState& session, Channel channel) const {
    return (!session.deferrals || session.deferrals->queues[channel].messages.empty()) &&
           flow_.get_admission().is_open(channel);
  }
  [[nodiscard]] bool add_withdrawn_call(SessionState& session, Channel channel, CallCallback callback,
                                        ErrorCode error);
  void release_call_holds(SessionState& session, CallId id);
  bool end_call(SessionState& session, CallId id, ErrorCode error);
  bool withdraw_call(SessionState& session, CallId id, ErrorCode error);
  void finish_withdrawal(SessionState& session, CallId id, TimePoint now);
  void expire_calls(SessionState& session, TimePoint now);

  // Returns null if the call has ended.
  [[nodiscard]] CallCallback take_reply_callback(SessionState& session, CallTag reply_tag);
  // The current session's oldest call, if that is slow.
  [[nodiscard]] std::optional<SlowCall> find_waiting_slow_call(TimePoint now) const;
  // Accepts the deferred messages of the current session for which there is room.
  void update_deferrals(TimePoint now) {
    if (has_deferrals()) update_deferred_queues(now);
  }
  // The deadlines of calls have their own timer. See Peer::expire_calls.
  [[nodiscard]] TimePoint get_next_deadline() const { return has_deferrals() ? kNextTick : TimePoint::max(); }
  // At each tick: if the peer is stuck, ends the calls whose sources keep other senders out of an inbox.
  void end_blocking_calls(ChannelState& channel, Duration unanswered_time, Duration elapsed, TimePoint now);

  // See PayloadCompactor.
  static void compact_deferred_payloads(SessionState& session, Channel channel);

  // These two complete the reset notice of `session`.
  void return_deferred_messages(SessionState& session, Channel channel, SequenceNumber last_accepted,
                                std::vector<UnconfirmedMessage>& unconfirmed);
  void end_calls(SessionState& session, const ResetNotice& notice);

 private:
  [[nodiscard]] bool has_deferrals() const { return context_.session && context_.session->deferrals; }
  // Precondition: the session is open, and the message is valid.
  [[nodiscard]] SendResult accept_message(SessionState& session, const Message& message);
  // Precondition: `message` is charged as deferred.
  void append_deferred_message(SessionState& session, const Message& message, const DeferralHolds& holds);
  void update_deferred_queues(TimePoint now);
  // Returns false if the next message exceeds the peer's maximum, and cannot be withdrawn.
  [[nodiscard]] bool try_accept_deferred_messages(SessionState& session, Channel channel);
  [[nodiscard]] SendResult send_behind_deferrals(SessionState& session, const Message& message);
  void update_stuck_calls(SessionState& session, Channel channel);

  PeerContext& context_;
  FlowController& flow_;
  SessionStream& stream_;
  ConnectionManager& connections_;
};

}  // namespace seqlink::session
