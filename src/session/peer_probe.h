// Finds out within a fraction of a second that a peer has stopped answering. A message that gets no frame in
// return is followed by a Ping, which the peer's library threads answer whatever its handlers do. If that
// stays unanswered, the peer is listed in the ProbeResults until its next frame, or the end of the session.
// It also times one call, and one plain request, at a time. Guarded like its Peer.
#pragma once

#include "session/call_timer.h"
#include "session/message_balance.h"
#include "session/peer_context.h"
#include "session/probe_timers.h"
#include "session/response_sample.h"

namespace seqlink::session {

class PeerProbe {
 public:
  explicit PeerProbe(PeerContext& context) : context_(context) {}
  PeerProbe(const PeerProbe&) = delete;
  PeerProbe& operator=(const PeerProbe&) = delete;
  ~PeerProbe() { stop_timer(); }

  void record_received_message(CallTag tag, TimePoint now) {
    ++new_message_count_;
    if (is_reply_tag(tag)) call_timer_.record_reply(tag, now);
    if (CallCounter* counter = find_call_counter(tag))
      call_meter_.record_received_message(tag, context_.is_peer_client, *counter, now);
  }
  // A fragment of `message` is being written. Returns true if it expects an answer.
  bool record_sent_message(const Message& message, TimePoint now) {
    if (CallCounter* counter = find_call_counter(message.call_tag))
      call_meter_.record_sent_fragment(message.call_tag, *counter, now);
    const bool is_ahead = balance_.record_send(context_.counters.messages_accepted, now);
    if (is_request_tag(message.call_tag) && state_ != State::unanswered)
      call_timer_.record_request(message.call_tag, now);
    if (is_plain_tag(message.call_tag) ? !is_ahead : is_reply_tag(message.call_tag)) {
      sample_.has_answered_peer = true;
      return false;
    }
    if (state_ == State::idle) start_wait(is_plain_tag(message.call_tag), now);
    return true;
  }
  void record_refused_call() { call_timer_.record_refused_request(); }
  // Sends a Ping at once, unless one is unanswered. Precondition: the connection is streaming.
  void start_ping(TimePoint now);
  // Call after the frames of a record. Any frame answers.
  void record_answer(TimePoint now) {
    if (new_message_count_ > 0) record_messages(now);
    if (state_ != State::idle) handle_answer(now);
  }
  // A ShortAck has confirmed every written message, so the peer has run since the wait began. It can still be
  // older than a Ping.
  void record_short_ack(TimePoint now) {
    if (state_ == State::waiting) handle_answer(now);
  }
  // The time of a reconnect is no evidence. A peer that is listed stays so.
  void end_connection();
  void reset_state();

  [[nodiscard]] bool is_timer_expired() const { return timer_.has_expired(); }
  // Precondition: is_timer_expired(), and the host has read the active connection since.
  void handle_expiry(TimePoint now);

  [[nodiscard]] bool has_unwritten_ping() const { return state_ == State::ping_unwritten; }
  void record_ping_write() {
    if (state_ == State::ping_unwritten) state_ = State::ping_written;
  }

  // Covers the time since the last call.
  [[nodiscard]] ResponseSample take_response_sample();

 private:
  // The timeout runs in ping_unwritten too, because a failed peer's socket can be full.
  enum class State : std::uint8_t { idle, waiting, ping_unwritten, ping_written, unanswered };

  // Null unless `tag` is of a call or reply, and this process sends probes.
  [[nodiscard]] CallCounter* find_call_counter(CallTag tag) const {
    ProbeTimers* timers = is_plain_tag(tag) ? nullptr : context_.host.get_probe_timers();
    return timers != nullptr && timers->get_results().is_enabled() ? &timers->get_call_counter() : nullptr;
  }
  void record_messages(TimePoint now);
  void start_wait(bool is_plain, TimePoint now);
  void handle_answer(TimePoint now);
  // Returns false if this peer is not probed.
  [[nodiscard]] bool try_start_timer(ProbeTimers::Kind kind, TimePoint now);
  void stop_timer();

  PeerContext& context_;
  ProbeTimers* timers_ = nullptr;  // Those of the latest timer.
  TimePoint wait_start_time_;
  ProbeTimers::Timer timer_;
  MessageBalance balance_;
  CallTimer call_timer_;
  CallMeter call_meter_;
  ResponseSample sample_;            // Of plain messages.
  std::uint64_t timed_request_ = 0;  // The count of sent messages with the one that is being timed, or 0.
  TimePoint timed_request_time_;
  std::uint32_t new_message_count_ = 0;  // In the current record.
  State state_ = State::idle;
  bool is_one_way_ = false;  // The last wait outlasted kPingDelay.
};

}  // namespace seqlink::session
