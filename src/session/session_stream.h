// The frames of the current session on its active connection: messages, acks, credit and the replay. Acks and
// keepalives are piggybacked on any record. Guarded like its Peer.
#pragma once

#include "session/flow_controller.h"
#include "session/path.h"

namespace seqlink::session {

class SessionStream {
 public:
  SessionStream(PeerContext& context, Path& path, LivenessTracker& liveness, FlowController& flow)
      : context_(context), path_(path), liveness_(liveness), flow_(flow) {}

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
  void end_connection(TimePoint now);

  // Frames. Precondition: the connection is streaming.

  // Takes any frame after the handshake except Close. `is_early`: this side has granted no credit yet.
  // Errors: message_too_large, which ends the session; resource_exhausted and protocol_error, which end the
  // connection.
  [[nodiscard]] Result<void> handle_frame(const wire::Frame& frame, bool is_early, TimePoint now);
  // Whether something cannot wait for the next message or keepalive.
  [[nodiscard]] bool has_output() const;
  void write_frames(wire::FrameWriter& writer, TimePoint now);

  // For the Path's limit on a replay.
  void record_new_message(const Message& message) {
    if (ReplayLimiter* limiter = path_.get_replay_limiter())
      limiter->record_new_message(flow::get_message_cost(message));
  }

 private:
  [[nodiscard]] Result<void> handle_ack(const wire::Ack& ack, TimePoint now);
  [[nodiscard]] Result<void> handle_short_ack(const wire::ShortAck& ack, TimePoint now);
  [[nodiscard]] Result<void> handle_credit_request(const wire::CreditRequest& request, bool is_plain,
                                                   TimePoint now);
  [[nodiscard]] Result<void> handle_control_frame(const wire::Frame& frame, TimePoint now);
  void record_arrivals(std::uint64_t fragment_count, TimePoint now);
  void write_requests(ChannelState& channel, wire::FrameWriter& writer);
  // For the messages of the next record.
  [[nodiscard]] std::size_t get_write_budget() const {
    const ReplayLimiter* limiter = path_.get_replay_limiter();
    return limiter != nullptr ? limiter->get_record_budget() : std::numeric_limits<std::size_t>::max();
  }

  PeerContext& context_;
  Path& path_;
  LivenessTracker& liveness_;
  FlowController& flow_;
  bool may_send_origin_ = false;
  bool may_announce_plain_ = false;
  bool is_skipping_early_message_ = false;  // It has found no credit, so the peer replays it.
};

}  // namespace seqlink::session
