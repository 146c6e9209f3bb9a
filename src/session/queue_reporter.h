// The receiver's half of admission for the current session of one peer: it counts the session's messages in
// the flow::ReceiveQueues of its shard, and writes the reports for the peer's AdmissionController. A report
// answers a DispatchRequest or carries a limit, so a session without a queue has none. Guarded like its Peer.
#pragma once

#include "session/peer_context.h"

namespace seqlink::session {

class QueueReporter {
 public:
  explicit QueueReporter(PeerContext& context) : context_(context) {}

  // Sessions and connections.

  void start_session();
  // `session` has ended. What remains of its messages no longer counts.
  void end_session(SessionState& session);
  // A peer that does not list DispatchRequest has admission turned off. It gets no reports and no limits.
  void set_peer_frame_types(std::uint64_t frame_types);
  void end_connection();

  // Messages. These need a session.

  // Call soon after messages have arrived or have been discarded.
  void update_entry(ChannelState& channel, TimePoint now) {
    const std::uint64_t count = channel.receiver.get_held_count() + channel.receiver.get_undispatched_count();
    if (queues_ == nullptr) return;
    update_backlog(channel);
    flow::QueueEntry& entry = channel.queue_entry;
    const std::uint32_t announced_count = channel.receiver.count_announced_messages();
    if (count == entry.count && announced_count == entry.announced_count) return;
    if (!member_ && count > entry.count)
      queues_->record_unlimited_arrivals(channel.index, count - entry.count);
    if (count != entry.count)
      queues_->update_entry(channel.index, entry, tenant_, count, channel.receiver.get_received(), now);
    queues_->update_announced(channel.index, entry, tenant_, announced_count);
    if (queues_->is_limiting(channel.index) || limited_channels_ != 0) [[unlikely]]
      renew_limit(channel.index, now);
  }
  void record_dispatch(Channel channel) {
    held_channels_ |= static_cast<std::uint8_t>(1U << channel);
    if ((backlog_channels_ >> channel & 1U) != 0 || (queues_ != nullptr && !member_))
      update_backlog(context_.use_channel(*context_.session, channel));
    if (owes_report_) update_flags(context_.host.get_time());
  }
  void record_release(ChannelState& channel, ReleasedBy released_by) {
    if (channel.receiver.get_held_count() == 0)
      held_channels_ &= static_cast<std::uint8_t>(~(1U << channel.index));
    if (channel.queue_entry.count == 0) return;
    // A worker's release measures its service time.
    using Timing = flow::ReceiveQueues::Timing;
    Timing timing = released_by == ReleasedBy::worker ? Timing::unless_frequent : Timing::during_backlog;
    if (owes_report_) timing = is_report_complete(channel) ? Timing::always : Timing::unless_frequent;
    queues_->record_release(channel.index, channel.queue_entry, tenant_, channel.receiver.get_last_released(),
                            timing, [this] { return context_.host.get_time(); });
    update_backlog(channel);
    queues_->update_announced(channel.index, channel.queue_entry, tenant_,
                              channel.receiver.count_announced_messages());
    if (owes_report_) update_flags(queues_->get_release_time(channel.index));
  }
  // A reply, a forward or a message of a handler is sent on `channel`. It may answer any message that is
  // held.
  void record_answer(Channel channel) { answered_channels_[channel] |= held_channels_; }

  // The longest of those channels in this process.
  [[nodiscard]] Duration get_queue_wait(std::uint8_t channels, TimePoint now) const;

  // Frames. These need a session.

  void handle_request(const wire::DispatchRequest& request, TimePoint now);
  [[nodiscard]] bool has_output() const { return has_output_; }
  void write_frames(wire::FrameWriter& writer, TimePoint now) {
    if (owes_report_ || has_output_) write_reports(writer, now);
  }

  // Takes the turns that the session has got, or must wait for.
  void handle_wakeup(TimePoint now) {
    if (member_ && member_->get_waiting_channels() != waiting_channels_) update_turns(now);
  }
  [[nodiscard]] bool needs_tick() const { return waiting_channels_ != 0; }
  void handle_tick(TimePoint now);

 private:
  // On this connection.
  struct ChannelReport {
    Channel channel = 0;
    bool has_new_limit = false;
    bool is_turn = false;
    std::uint32_t backlog_limit = wire::QueueReport::kNoLimit;
    TimePoint limited_at{};
    SequenceNumber peer_request{};
    SequenceNumber
        position{};  // The highest so far. A switch from dispatches to releases lowers get_position.
    SequenceNumber sent_position{};
    SequenceNumber sent_released{};
    TimePoint next_report_at{};

    [[nodiscard]] bool owes_report() const { return sent_position < peer_request; }
  };

  // A backlog is what remains after a release.
  void update_backlog(ChannelState& channel) {
    const bool has_backlog = channel.queue_entry.count > 0 && channel.queue_entry.has_release &&
                             channel.receiver.can_dispatch() &&
                             context_.session->connection.state != ConnectionState::disconnected;
    queues_->update_backlog(channel.index, channel.queue_entry,
                            has_backlog ? channel.receiver.get_undispatched_count() : 0);
    backlog_channels_ = static_cast<std::uint8_t>((backlog_channels_ & ~(1U << channel.index)) |
                                                  unsigned{has_backlog} << channel.index);
    queues_->update_unlimited(channel.index, channel.queue_entry,
                              member_ ? 0 : count_leading_messages(channel));
  }
  // Those that another source's next message waits for. Sessions take turns at the dispatch, so only one of
  // the undispatched messages counts. Clients take turns at the worker too.
  [[nodiscard]] std::uint32_t count_leading_messages(const ChannelState& channel) const {
    const std::size_t count = channel.receiver.get_held_count() + (channel.receiver.can_dispatch() ? 1 : 0);
    return static_cast<std::uint32_t>(context_.is_peer_client ? std::min<std::size_t>(count, 1) : count);
  }
  [[nodiscard]] ChannelReport& use_report(Channel channel);
  // The last message that has left the queue.
  [[nodiscard]] SequenceNumber get_position(Channel channel) const;
  [[nodiscard]] bool may_have_worker_queue(const ChannelState& channel) const;
  [[nodiscard]] bool is_report_complete(const ChannelState& channel) const;
  [[nodiscard]] std::uint8_t take_answer_channels(Channel request_channel);
  void renew_limit(Channel channel, TimePoint now);
  void set_limit(ChannelReport& report, std::uint32_t backlog_limit, bool is_turn, TimePoint now);
  void update_turns(TimePoint now);
  void update_flags(TimePoint now);
  void write_reports(wire::FrameWriter& writer, TimePoint now);

  PeerContext& context_;
  flow::ReceiveQueues* queues_ = nullptr;                // Null if target_queueing_delay is 0.
  flow::ReceiveQueues::TenantQueues* tenant_ = nullptr;  // While a client has a session.
  bool owes_report_ = false;
  bool has_output_ = false;
  // Bit c: the last limit of channel c is not kNoLimit, or says that the peer waits for a turn.
  std::uint8_t limited_channels_ = 0;
  std::uint8_t waiting_channels_ = 0;
  std::uint8_t backlog_channels_ = 0;  // Bit c: the entry of channel c may have a backlog_count.
  std::uint8_t held_channels_ = 0;     // Bit c: the application holds a message of channel c.
  // For each channel, bit c: it has carried an answer to channel c since the last report of that one.
  std::array<std::uint8_t, kChannelCount> answered_channels_{};
  std::optional<flow::ReceiveQueues::Member> member_;  // While the peer takes QueueReports.
  std::vector<ChannelReport> reports_;
};

}  // namespace seqlink::session
