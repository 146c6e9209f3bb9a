// Admission by queueing delay for the current session of one peer: a flow::AdmissionWindow for each channel
// with a backlog, and the DispatchRequest and DispatchReport frames that feed the windows of both sides. A
// quiet session without a backlog has no state here. Guarded like its Peer.
#pragma once

#include "flow/admission_window.h"
#include "session/peer_context.h"

namespace seqlink::session {

class AdmissionController {
 public:
  explicit AdmissionController(PeerContext& context) : context_(context) {}

  // Sessions and connections.

  // A peer of release 0.4.0 sends no reports, so only the memory limits apply to what it gets.
  void set_peer_frame_types(std::uint64_t frame_types);
  void end_session();
  void end_connection();

  // The application. These need a session.

  // For a message that is no reply or forward. A writable event follows a refusal.
  [[nodiscard]] bool try_admit_message(const Message& message) {
    // A handler continues admitted work, and runs only as often as this process dispatches.
    if (context_.settings.is_in_message_handler()) return true;
    record_new_message(message.channel);
    return is_open(message.channel) || try_admit_to_window(message);
  }
  // In place of try_admit_message, if the message has been admitted while the window was open.
  void record_new_message(Channel channel) {
    ++new_message_count_;
    sending_channels_ |= static_cast<std::uint8_t>(1U << channel);
  }
  // Whether try_admit_message succeeds for any number of messages.
  [[nodiscard]] bool is_open(Channel channel) const { return (closed_channels_ >> channel & 1U) == 0; }
  // Whether try_admit_message would refuse a message like the last one.
  [[nodiscard]] bool is_overloaded(Channel channel) const;
  void record_dispatch() {
    if (is_timing_) update_channels(context_.host.get_time());
  }

  // Frames. These need a session.

  void handle_request(const wire::DispatchRequest& request, TimePoint now);
  [[nodiscard]] Result<void> handle_report(const wire::DispatchReport& report);
  // Call after each received record, and before write_frames.
  void update_windows(TimePoint now) {
    if (is_timing_) return update_channels(now);
    if (new_message_count_ >= flow::AdmissionWindow::kMinSampledCount / 2 && now >= next_sample_at_)
      start_samples(now);
  }
  [[nodiscard]] bool has_output() const { return has_output_; }
  void write_frames(wire::FrameWriter& writer, TimePoint now) {
    if (is_timing_) write_pending_frames(writer, now);
  }

  [[nodiscard]] bool needs_tick() const { return closed_channels_ != 0; }
  // The pause has made the timed messages late, and the sources now send what it has delayed.
  void handle_local_pause();
  // A window cannot see this by itself: sends that outpace the growth of the inbox look like progress.
  void handle_blocked_handler();
  void handle_tick(TimePoint now);

 private:
  struct ChannelAdmission {
    const ChannelState* channel = nullptr;
    // This side as the sender.
    std::optional<flow::AdmissionWindow> window{};
    std::size_t last_cost = 0;  // Of a new message.
    SequenceNumber peer_dispatched{};
    SequenceNumber sent_request{};  // On this connection.
    // This side as the receiver, on this connection.
    SequenceNumber peer_request{};
    SequenceNumber sent_report{};
    TimePoint next_report_at{};

    [[nodiscard]] SequenceNumber get_peer_dispatched() const {
      return std::max(peer_dispatched, channel->sender.get_confirmed());
    }
    [[nodiscard]] bool has_request() const {
      return window && window->get_report_end() > std::max(sent_request, get_peer_dispatched()).value;
    }
    [[nodiscard]] bool owes_report() const { return sent_report < peer_request; }
    [[nodiscard]] bool has_report() const {
      return owes_report() && sent_report < channel->receiver.get_dispatched();
    }
    [[nodiscard]] bool is_timing() const {
      return owes_report() || (window && (window->has_sample() || !window->is_open()));
    }
  };

  [[nodiscard]] bool has_backlog() const;
  void start_samples(TimePoint now);
  [[nodiscard]] ChannelAdmission& use_channel(Channel channel);
  [[nodiscard]] flow::AdmissionWindow::Position get_position(const ChannelAdmission& admission) const;
  [[nodiscard]] bool try_admit_to_window(const Message& message);
  [[nodiscard]] bool is_exempt(const ChannelAdmission& admission) const;
  void update_channels(TimePoint now);
  void update_window(ChannelAdmission& admission, TimePoint now);
  void update_flags(TimePoint now);
  void write_pending_frames(wire::FrameWriter& writer, TimePoint now);

  PeerContext& context_;
  TimePoint next_sample_at_ = TimePoint::max();  // The maximum while this side has no windows.
  std::uint32_t new_message_count_ = 0;          // Since start_samples.
  std::uint8_t sending_channels_ = 0;            // Bit c: channel c has had a new message.
  // update_flags derives these three from channels_.
  std::uint8_t closed_channels_ = 0;  // Bit c: the window of channel c is not open.
  bool is_timing_ = false;
  bool has_output_ = false;
  std::vector<ChannelAdmission> channels_;
};

}  // namespace seqlink::session
