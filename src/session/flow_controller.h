// One peer's use of the memory limits in src/flow: admission of sends, credit, the deferral gate, and what a
// stuck peer loses. It only decides the latter, and its Peer closes or resets. See
// docs/internals/sessions.md#memory. Guarded like its Peer.
#pragma once

#include "session/admission_controller.h"
#include "session/liveness_tracker.h"

namespace seqlink::session {

// Shorter than get_tick_interval while something waits for memory, so that rounding adds little to that wait.
// Thread-safe.
[[nodiscard]] Duration get_current_tick_interval(const PeerSettings& settings);
// While this is true, the host ticks every Peer, whatever its deadline. Thread-safe.
[[nodiscard]] bool should_probe_idle_peers(const PeerSettings& settings);

using TenantStatuses = std::map<std::string, TenantStatus, std::less<>>;

class FlowController {
 public:
  // The inbox memory that a stuck sender must return. Each value includes the one before it.
  enum class Revocation { none, partial_messages, credit, paused_messages };

  FlowController(PeerContext& context, LivenessTracker& liveness) : context_(context), liveness_(liveness) {}

  [[nodiscard]] AdmissionController& get_admission() { return admission_; }
  void record_refused_call() { liveness_.get_peer_probe().record_refused_call(); }
  [[nodiscard]] const AdmissionController& get_admission() const { return admission_; }
  [[nodiscard]] QueueReporter& get_queue_reporter() { return admission_.get_reporter(); }

  // Has no effect unless the peer is a client with a session.
  void add_tenant_status(TenantStatuses& statuses) const;

  // Sessions and connections.

  void start_session(TimePoint now);
  void end_session(SessionState& session);
  void end_connection();
  void set_peer_limits(const wire::MessageLimits& limits) {
    send_limits_ = wire::get_common_limits(context_.settings.limits, limits);
  }
  void set_peer_standing_credit(std::size_t bytes) { peer_standing_credit_bytes_ = bytes; }
  // The unused credit that this side may keep.
  [[nodiscard]] std::size_t get_standing_credit(Channel channel) const {
    return flow::get_channel_share(peer_standing_credit_bytes_, channel);
  }

  // Sending.

  [[nodiscard]] bool is_within_send_limits(const Message& message) const {
    return send_limits_.allows_message(message.channel, message.payload.size(), message.metadata.size());
  }
  // Precondition: the session is open, and the message is valid.
  [[nodiscard]] bool try_accept_message(SendChannel& sender, const Message& message);
  // See Peer::reserve_send_capacity. Precondition: the session is open.
  [[nodiscard]] std::size_t reserve_send_capacity(SessionState& session, Channel channel);
  [[nodiscard]] ErrorCode get_refusal_code(const SessionState& session, Channel channel) const;
  // For how long the peer has made no progress on `channel`, or answered no probe.
  [[nodiscard]] Duration get_stall_time(const SessionState& session, Channel channel) const;
  [[nodiscard]] bool try_charge_deferred(SessionState& session, const Message& message,
                                         bool may_exceed_limit);
  void release_deferred(SessionState& session, const Message& message);
  // Call after an ack.
  void update_sender(SendChannel& sender, TimePoint now);

  // Receiving.

  // Precondition: the request is within this process's message limits.
  void handle_credit_request(const wire::CreditRequest& request, TimePoint now);
  // Call after a release or a change of the pause.
  void update_receiver(ReceiveChannel& receiver) const {
    if (receiver.is_waiting_for_tenant()) receiver.admit_messages();
    if (receiver.has_credit_request()) receiver.serve_credit_request(get_condition());
  }
  // See Peer::exempt_request.
  void exempt_request(SessionState& session, Channel channel, SequenceNumber sequence, Duration stall_time);
  // Whether the channel's next message may be dispatched. If not, a wakeup, a tick or the peer's answer
  // follows.
  [[nodiscard]] bool may_dispatch(const ChannelState& channel) const {
    return !is_client_suspended() && is_gate_open(channel.index) &&
           try_acquire_turn(*context_.session, channel);
  }
  // The part of may_dispatch that shares a worker among tenants. An ended session does not wait for a turn:
  // its sender's notice lists the messages that got none.
  [[nodiscard]] bool try_acquire_turn(const SessionState& session, const ChannelState& channel) const {
    return !context_.is_peer_client || try_acquire_client_turn(session, channel);
  }
  // Precondition: channel.receiver.can_dispatch(). Returns the sequence number of `message`.
  SequenceNumber take_message(const SessionState& session, ChannelState& channel, Message& message,
                              TenantVerdict& verdict) {
    if (gate_ticket_ != 0 && refused_deferral_channel_ == 0)
      context_.settings.send_budget->get_deferral_gate().cancel_wait(gate_ticket_);
    const SequenceNumber sequence = channel.receiver.take_message(
        message, context_.is_peer_client ? take_ticket(session, channel) : 0, &verdict);
    if (!session.reset_reason) admission_.record_dispatch(channel.index);
    return sequence;
  }
  void release_message(SessionState& session, Channel channel, SequenceNumber sequence,
                       ReleasedBy released_by) {
    ChannelState& state = context_.use_channel(session, channel);
    ReceiveChannel& receiver = state.receiver;
    if (context_.is_peer_client) {
      release_ticket(channel, receiver.take_ticket(sequence), released_by);
    } else if (released_by == ReleasedBy::worker) {
      context_.settings.request_scheduler->record_daemon_release();
    }
    receiver.release_message(sequence, released_by);
    if (session.reset_reason) return;
    update_receiver(receiver);
    get_queue_reporter().record_release(state, released_by);
  }

  // Both directions. These need a session.

  // Takes the memory that has been granted.
  void update_channels(TimePoint now);
  // Call soon after the used bytes change.
  void sample_delays(TimePoint now);
  [[nodiscard]] bool should_evict_client(TimePoint now) const;
  [[nodiscard]] TimePoint get_next_deadline() const { return needs_tick() ? kNextTick : TimePoint::max(); }

  // The steps of a tick, in this order.

  void update_recent_message_time(Duration elapsed);
  // The inbox stops counting the payloads that only a stuck daemon's deferred replies keep unreleased.
  void free_confirmed_messages();
  [[nodiscard]] Revocation get_revocation() const;
  // Precondition: no connection is active.
  void discard_revoked_messages(Revocation revocation);
  void handle_channel_tick(ChannelState& channel, Duration elapsed, TimePoint now) const;
  void update_availability(ChannelState& channel);
  void handle_admission_tick(TimePoint now);
  void handle_blocked_handler() { admission_.handle_blocked_handler(); }
  void update_probe(TimePoint now);
  // Precondition: the connection is streaming.
  void return_unused_credit(TimePoint now);
  // While memory is short, no reply is produced for a client that may be dead.
  [[nodiscard]] bool is_client_suspended() const {
    return context_.is_peer_client && !get_condition().is_responsive() &&
           context_.settings.send_budget->is_short();
  }

 private:
  [[nodiscard]] const flow::PeerCondition& get_condition() const { return liveness_.get_condition(); }
  // If the deferral gate is closed, a wakeup follows.
  [[nodiscard]] bool is_gate_open(Channel channel) const {
    flow::DeferralGate& gate = context_.settings.send_budget->get_deferral_gate();
    return !gate.is_closed(channel) || !gate.wait_if_closed(channel, gate_ticket_, context_.host);
  }
  [[nodiscard]] bool try_acquire_client_turn(const SessionState& session, const ChannelState& channel) const;
  [[nodiscard]] std::uint64_t take_ticket(const SessionState& session, const ChannelState& channel);
  void release_ticket(Channel channel, std::uint64_t ticket, ReleasedBy released_by);
  // Whether the peer is a stuck daemon, and another sender waits for the inbox. A client is evicted instead.
  [[nodiscard]] bool must_return_inbox() const;
  [[nodiscard]] bool needs_tick() const;
  void probe_for_waiter(const SendChannel& sender);
  void record_answer(SessionState& session, CallTag tag);

  PeerContext& context_;
  LivenessTracker& liveness_;
  AdmissionController admission_{context_, liveness_.get_condition()};
  std::unique_ptr<flow::RequestScheduler::Client> tenant_client_;  // While a client has a session.
  wire::MessageLimits send_limits_ = context_.settings.limits;  // Includes the peer's, once they are known.
  Channel refused_deferral_channel_ = 0;   // The highest one on which try_charge_deferred has failed, or 0.
  mutable std::uint64_t gate_ticket_ = 0;  // The position among the waiters of the deferral gate, or 0.
  Duration recent_message_time_{};         // For how much longer a large message counts as recent.
  std::size_t peer_standing_credit_bytes_ = 0;  // From the peer's last Resume or Keepalive.
  TimePoint next_credit_return_at_;
  TimePoint session_created_at_;
};

}  // namespace seqlink::session
