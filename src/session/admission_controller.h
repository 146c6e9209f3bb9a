// Admission by queueing delay for the current session of one peer. This class is the sender's half. It keeps
// a flow::AdmissionWindow for each channel with a backlog, asks for the reports that feed it, and obeys the
// limits in those reports. Its QueueReporter is the receiver's half. A quiet session without a backlog has no
// state here. Guarded like its Peer.
#pragma once

#include "flow/admission_window.h"
#include "session/queue_reporter.h"

namespace seqlink::session {

class AdmissionController {
 public:
  AdmissionController(PeerContext& context, const flow::PeerCondition& peer)
      : context_(context), peer_(peer), reporter_(context) {}

  [[nodiscard]] QueueReporter& get_reporter() { return reporter_; }

  // Sessions and connections.

  void start_session();
  // A monitor sends no reports, so only the memory limits apply to what it gets.
  void set_peer_frame_types(std::uint64_t frame_types);
  void end_session(SessionState& session);
  void end_connection();

  // The application. These need a session.

  // For a message that is no reply or forward. `is_waiter`: its sender blocks until the writable event, which
  // follows each refusal.
  [[nodiscard]] bool try_admit_message(const Message& message, bool is_waiter) {
    record_new_message(message.channel);
    return (is_open(message.channel) && !is_waiter) || try_admit_to_channel(message, is_waiter);
  }
  // In place of try_admit_message, if the message has been admitted while the window was open.
  void record_new_message(Channel channel) {
    ++new_message_count_;
    sending_channels_ |= static_cast<std::uint8_t>(1U << channel);
  }
  // Whether try_admit_message succeeds for any number of messages whose senders do not wait.
  [[nodiscard]] bool is_open(Channel channel) const { return (closed_channels_ >> channel & 1U) == 0; }
  // Whether a message like the last one would be refused, or would wait behind earlier refused ones.
  [[nodiscard]] bool is_overloaded(Channel channel) const;
  // The memory limits have refused a message.
  void record_memory_refusal(Channel channel);
  // That refusal has lasted until `now`.
  void extend_memory_refusal(const SendChannel& sender, TimePoint now);
  void record_dispatch(Channel channel) {
    if (is_timing_) update_channels(context_.host.get_time());
    reporter_.record_dispatch(channel);
  }

  // Frames. These need a session.

  void handle_request(const wire::DispatchRequest& request, TimePoint now) {
    reporter_.handle_request(request, now);
  }
  [[nodiscard]] Result<void> handle_report(const wire::QueueReport& report, TimePoint now);
  // Call after each received record, and before write_frames.
  void update_windows(TimePoint now) {
    if (is_timing_) return update_channels(now);
    if (new_message_count_ >= flow::AdmissionWindow::kMinSampledCount / 2 && now >= next_sample_at_)
      start_samples(now);
  }
  [[nodiscard]] bool has_output() const { return has_output_ || reporter_.has_output(); }
  void write_frames(wire::FrameWriter& writer, TimePoint now) {
    if (is_timing_) write_requests(writer);
    reporter_.write_frames(writer, now);
  }

  [[nodiscard]] bool needs_tick() const {
    return closed_channels_ != 0 || has_waiter_ || reporter_.needs_tick();
  }
  // Whether a sender waits for a backlog that does not move.
  [[nodiscard]] bool needs_probe(TimePoint now) const;
  // The pause has made the timed messages late, and the sources now send what it has delayed.
  void handle_local_pause();
  // A window cannot see this by itself: sends that outpace the growth of the inbox look like progress.
  void handle_blocked_handler();
  void handle_tick(TimePoint now);

 private:
  static constexpr std::uint8_t kAllChannels = 0xff;

  // What the peer allows each of its many senders.
  struct PeerLimit {
    std::uint32_t backlog_count = 0;
    bool has_turn = false;
    TimePoint expires_at;
  };

  // Consecutive refusals by the memory limits. Meanwhile the source has a queue of its own.
  struct MemoryRefusals {
    TimePoint overloaded_at = TimePoint::max();
    TimePoint last_refused_at{};
  };

  struct ChannelAdmission {
    const ChannelState* channel = nullptr;
    std::optional<flow::AdmissionWindow> window{};
    std::size_t last_cost = 0;  // Of a new message.
    SequenceNumber reported_position{};
    SequenceNumber reported_release{};
    SequenceNumber sent_request{};                // On this connection.
    std::uint8_t answer_channels = kAllChannels;  // Unless a recent report has named them.
    TimePoint answer_channels_set_at{};
    std::uint64_t dispatched_count_offset = 0;  // Hides the changes of answer_channels from the window.
    std::optional<PeerLimit> peer_limit{};
    bool has_peer_refusal = false;
    MemoryRefusals memory_refusals{};

    [[nodiscard]] SequenceNumber get_peer_position() const {
      return std::max(reported_position, channel->sender.get_confirmed());
    }
    [[nodiscard]] SequenceNumber get_released() const {
      return std::max(reported_release, channel->sender.get_highest_confirmed());
    }
    [[nodiscard]] std::uint64_t get_accepted_count() const {
      return channel->sender.get_last_accepted().value;
    }
    [[nodiscard]] bool is_at_peer_limit() const {
      return peer_limit && !peer_limit->has_turn &&
             get_accepted_count() - get_released().value >= peer_limit->backlog_count;
    }
    // The accepted count up to which the peer must report its progress without delay.
    [[nodiscard]] std::uint64_t get_report_end() const {
      if (peer_limit && peer_limit->backlog_count > 0) return get_accepted_count();
      return window ? window->get_report_end() : 0;
    }
    [[nodiscard]] bool has_request() const {
      return get_report_end() > std::max(sent_request, get_peer_position()).value;
    }
    [[nodiscard]] bool is_closed() const {
      return peer_limit || has_peer_refusal || (window && !window->is_open());
    }
    [[nodiscard]] bool has_waiter() const { return window && window->has_waiter(); }
    [[nodiscard]] bool is_timing() const {
      return is_closed() || has_waiter() || (window && (window->has_sample() || window->has_outage()));
    }
  };

  [[nodiscard]] bool is_enabled() const { return next_sample_at_ != TimePoint::max(); }
  [[nodiscard]] bool has_backlog() const;
  void start_samples(TimePoint now);
  [[nodiscard]] ChannelAdmission& use_channel(Channel channel);
  [[nodiscard]] flow::AdmissionWindow::Position get_position(const ChannelAdmission& admission) const;
  void set_answer_channels(ChannelAdmission& admission, std::uint8_t channels, TimePoint now);
  [[nodiscard]] bool try_admit_to_channel(const Message& message, bool is_waiter);
  [[nodiscard]] bool try_admit_within_limits(const Message& message, bool is_waiter);
  [[nodiscard]] bool try_admit_to_window(ChannelAdmission& admission, bool is_waiter);
  [[nodiscard]] bool is_exempt(const ChannelAdmission& admission) const;
  [[nodiscard]] bool is_overloaded_by_memory(const ChannelAdmission& admission) const;
  void update_memory_refusals(ChannelAdmission& admission, bool is_pending, TimePoint now) const;
  void update_channels(TimePoint now);
  void update_window(ChannelAdmission& admission, TimePoint now);
  void update_peer_state();
  void update_flags();
  void write_requests(wire::FrameWriter& writer);

  PeerContext& context_;
  const flow::PeerCondition& peer_;
  TimePoint next_sample_at_ = TimePoint::max();  // The maximum while this side has no windows.
  std::uint32_t new_message_count_ = 0;          // Since start_samples.
  std::uint8_t sending_channels_ = 0;            // Bit c: channel c has had a new message.
  // update_flags derives these four from channels_.
  std::uint8_t closed_channels_ = 0;  // Bit c: channel c has a limit for senders that do not wait.
  bool is_timing_ = false;
  bool has_waiter_ = false;
  bool has_output_ = false;
  bool is_peer_stopped_ = false;  // At the last tick.
  QueueReporter reporter_;
  std::vector<ChannelAdmission> channels_;
};

}  // namespace seqlink::session
