// The frames of the current session on its active connection: messages, acks, credit and the replay. Acks and
// keepalives are piggybacked on any record. Guarded like its Peer.
#pragma once

#include "session/flow_controller.h"
#include "session/replay_limiter.h"

namespace seqlink::session {

class SessionStream {
 public:
  SessionStream(PeerContext& context, LivenessTracker& liveness, FlowController& flow)
      : context_(context), liveness_(liveness), flow_(flow) {}

  // The start and the end of a connection.

  void set_peer_frame_types(std::uint64_t frame_types) {
    may_announce_plain_ =
        context_.settings.is_client && wire::has_frame_type<wire::PlainCreditRequest>(frame_types);
    // A peer that follows no map lists no EpochData.
    may_send_origin_ = !context_.is_peer_client && wire::has_frame_type<wire::EpochData>(frame_types) &&
                       wire::has_frame_type<wire::ForwardData>(frame_types);
  }
  // Counts the credit in the result as granted.
  [[nodiscard]] wire::Resume make_resume(bool is_early, std::uint64_t record_token, TimePoint now);
  // Writes unconfirmed messages before the peer's Resume says which of them it needs.
  void write_early_messages(wire::FrameWriter& writer, TimePoint now);
  // Moves each channel to the first byte that the peer lacks. Returns for how long the connections of this
  // session have brought some channel no further.
  [[nodiscard]] Result<Duration> rewind_channels(const wire::Resume& resume, TimePoint now);
  // Follows rewind_channels.
  void start_streaming(const wire::Resume& resume, TimePoint now);
  void end_connection();

  // Frames. Precondition: the connection is streaming.

  // Takes any frame after the handshake except Close. `is_early`: this side has granted no credit yet.
  // Errors: message_too_large, which ends the session; resource_exhausted and protocol_error, which end the
  // connection.
  [[nodiscard]] Result<void> handle_frame(const wire::Frame& frame, bool is_early, TimePoint now);
  // Whether something cannot wait for the next message or keepalive.
  [[nodiscard]] bool has_output() const;
  void write_frames(wire::FrameWriter& writer, TimePoint now);

  // The limit after a long outage.

  void record_new_message(const Message& message) {
    if (replay_limiter_) replay_limiter_->record_new_message(flow::get_message_cost(message));
  }
  [[nodiscard]] bool is_replay_limited() const { return replay_limiter_ != nullptr; }
  // When update_replay_budget is due. Each time is returned once.
  [[nodiscard]] std::optional<TimePoint> take_replay_deadline() {
    if (!replay_limiter_) return std::nullopt;
    return replay_limiter_->take_poll_time();
  }
  void update_replay_budget(TimePoint now);

 private:
  [[nodiscard]] Result<void> handle_ack(const wire::Ack& ack, TimePoint now);
  [[nodiscard]] Result<void> handle_short_ack(const wire::ShortAck& ack, TimePoint now);
  [[nodiscard]] Result<void> handle_credit_request(const wire::CreditRequest& request, bool is_plain,
                                                   TimePoint now);
  [[nodiscard]] Result<void> handle_control_frame(const wire::Frame& frame, TimePoint now);
  void record_arrivals(std::uint64_t fragment_count, TimePoint now);
  void start_limit_if_needed(TimePoint now);
  // For the messages of the next record.
  [[nodiscard]] std::size_t get_write_budget() const {
    return replay_limiter_ ? replay_limiter_->get_record_budget() : std::numeric_limits<std::size_t>::max();
  }

  PeerContext& context_;
  LivenessTracker& liveness_;
  FlowController& flow_;
  std::unique_ptr<ReplayLimiter> replay_limiter_;
  Duration base_round_trip_time_ = Duration::max();  // TCP's minimum, over the peer's connections.
  bool may_send_origin_ = false;
  bool may_announce_plain_ = false;
  bool is_skipping_early_message_ = false;  // It has found no credit, so the peer replays it.
};

}  // namespace seqlink::session
