#include "session/admission_controller.h"

#include <algorithm>

namespace seqlink::session {
namespace {

// While a request is pending, progress gets a packet of its own this often. It shows the sender that the
// backlog is a queue, and no stall.
constexpr Duration kReportInterval = std::chrono::milliseconds(50);
// A session that reaches start_samples this often has a window without a backlog too, to measure its
// throughput.
constexpr Duration kMaxBusyInterval = std::chrono::milliseconds(250);

}  // namespace

void AdmissionController::set_peer_frame_types(std::uint64_t frame_types) {
  const bool has_reports = (frame_types >> wire::kFrameType<wire::DispatchRequest> & 1U) != 0;
  const bool is_enabled = has_reports && context_.settings.target_queueing_delay > Duration::zero();
  next_sample_at_ = is_enabled ? TimePoint::min() : TimePoint::max();
}

void AdmissionController::end_session() {
  channels_ = decltype(channels_)();
  next_sample_at_ = TimePoint::max();
  sending_channels_ = 0;
  update_flags({});
}

void AdmissionController::end_connection() {
  for (ChannelAdmission& admission : channels_)
    admission.sent_request = admission.peer_request = admission.sent_report = {};
  update_flags({});
}

AdmissionController::ChannelAdmission& AdmissionController::use_channel(Channel channel) {
  const auto found = std::ranges::find(channels_, context_.session->channels.find_channel(channel),
                                       &ChannelAdmission::channel);
  if (found != channels_.end()) return *found;
  return channels_.emplace_back(ChannelAdmission{&context_.use_channel(*context_.session, channel)});
}

bool AdmissionController::is_overloaded(Channel channel) const {
  return !is_open(channel) && std::ranges::any_of(channels_, [&](const ChannelAdmission& admission) {
    return admission.channel->index == channel &&
           (admission.window->has_refusal() ||
            (admission.window->is_full(admission.channel->sender.get_last_accepted().value) &&
             !is_exempt(admission)));
  });
}

bool AdmissionController::is_exempt(const ChannelAdmission& admission) const {
  // The backlog of an outage is no overload. But a limit that has outlasted the outage shows one, which would
  // otherwise grow for the whole replay.
  const ConnectionState state = context_.session->connection.state;
  if (state == ConnectionState::disconnected ||
      (state == ConnectionState::replaying && !admission.window->is_limited()))
    return true;
  // A delay can have another cause than this sender, so a backlog within the guaranteed share always passes.
  const flow::MemoryAccount& account = admission.channel->sender.get_account();
  return account.get_used_bytes() + (admission.window->get_max_answer_count() + 1) * admission.last_cost <=
         account.get_budget().get_share_bytes(admission.channel->index);
}

bool AdmissionController::try_admit_to_window(const Message& message) {
  ChannelAdmission& admission = use_channel(message.channel);
  admission.last_cost = flow::get_message_cost(message);
  if (is_exempt(admission)) return true;
  const bool had_refusal = admission.window->has_refusal();
  if (admission.window->try_admit_message(admission.channel->sender.get_last_accepted().value)) return true;
  if (!had_refusal) update_channels(context_.host.get_time());
  ++context_.counters.would_block_count;
  ++context_.counters.overload_refusal_count;
  return false;
}

void AdmissionController::handle_request(const wire::DispatchRequest& request, TimePoint now) {
  ChannelAdmission& admission = use_channel(request.channel);
  if (!admission.owes_report()) admission.next_report_at = now + kReportInterval;
  admission.peer_request = request.sequence;
  is_timing_ = true;
}

Result<void> AdmissionController::handle_report(const wire::DispatchReport& report) {
  ChannelAdmission& admission = use_channel(report.channel);
  if (const SequenceNumber accepted = admission.channel->sender.get_last_accepted();
      report.dispatched > accepted) {
    return wire::make_protocol_error("DISPATCH_REPORT {} on channel {} exceeds the last message, {}",
                                     report.dispatched.value, report.channel, accepted.value);
  }
  admission.peer_dispatched = std::max(admission.peer_dispatched, report.dispatched);
  return {};
}

// By the channel rule, only a backlog on the same or a higher channel may slow a sender. Messages that are
// paused or wait for a worker do not show that the dispatch thread is behind.
flow::AdmissionWindow::Position AdmissionController::get_position(const ChannelAdmission& admission) const {
  const SendChannel& sender = admission.channel->sender;
  const bool is_connected = context_.session->connection.state == ConnectionState::connected;
  flow::AdmissionWindow::Position position{.accepted_count = sender.get_last_accepted().value,
                                           .peer_dispatched_count = admission.get_peer_dispatched().value,
                                           .confirmed_count = sender.get_highest_confirmed().value,
                                           .has_memory_refusal = is_connected && sender.has_refusal()};
  for (const ChannelState& channel : std::as_const(context_.session->channels)) {
    if (channel.index < admission.channel->index) continue;
    position.inbox_dispatched_count += channel.receiver.get_dispatched().value;
    if (channel.receiver.can_dispatch()) position.inbox_count += channel.receiver.get_undispatched_count();
  }
  return position;
}

bool AdmissionController::has_backlog() const {
  return context_.session->channels.has_channel([](const ChannelState& channel) {
    const std::uint64_t unconfirmed_count =
        channel.sender.get_last_accepted().value - channel.sender.get_confirmed().value;
    return unconfirmed_count + channel.receiver.get_undispatched_count() >=
           flow::AdmissionWindow::kMinSampledCount;
  });
}

void AdmissionController::start_samples(TimePoint now) {
  new_message_count_ = 0;
  const bool is_busy = std::exchange(next_sample_at_, now) > now - kMaxBusyInterval;
  if (is_busy) next_sample_at_ = now + context_.settings.target_queueing_delay / 4;
  if (is_busy || has_backlog()) update_channels(now);
}

void AdmissionController::update_channels(TimePoint now) {
  if (next_sample_at_ != TimePoint::max()) {
    for (const ChannelState& channel : std::as_const(context_.session->channels)) {
      if ((sending_channels_ >> channel.index & 1U) != 0) update_window(use_channel(channel.index), now);
    }
  }
  update_flags(now);
}

void AdmissionController::update_window(ChannelAdmission& admission, TimePoint now) {
  const flow::AdmissionWindow::Position position = get_position(admission);
  const Duration target_delay = context_.settings.target_queueing_delay;
  flow::AdmissionWindow& window =
      admission.window ? *admission.window : admission.window.emplace(position, target_delay, now);
  if (window.needs_round_trip_time(now)) window.set_round_trip_time(context_.host.get_round_trip_time(), now);
  window.update_window(position, now);
  if (window.try_end_refusal()) context_.session->has_writable_event = true;
  if (window.has_sample() && now >= next_sample_at_) next_sample_at_ = now + target_delay / 4;
}

void AdmissionController::update_flags(TimePoint now) {
  closed_channels_ = 0;
  is_timing_ = has_output_ = false;
  for (const ChannelAdmission& admission : channels_) {
    is_timing_ |= admission.is_timing();
    if (admission.has_report()) {
      has_output_ |= now >= admission.next_report_at ||
                     admission.channel->receiver.get_dispatched() >= admission.peer_request;
    }
    // While an earlier request is pending, the next message or report brings another record.
    has_output_ |= admission.has_request() && admission.sent_request <= admission.get_peer_dispatched();
    if (admission.window && !admission.window->is_open())
      closed_channels_ |= static_cast<std::uint8_t>(1U << admission.channel->index);
  }
}

void AdmissionController::write_pending_frames(wire::FrameWriter& writer, TimePoint now) {
  for (ChannelAdmission& admission : channels_) {
    if (admission.has_request()) {
      admission.sent_request = {admission.window->get_report_end()};
      writer.write_frame(wire::DispatchRequest{admission.channel->index, admission.sent_request});
    }
    if (admission.has_report()) {
      admission.sent_report = admission.channel->receiver.get_dispatched();
      admission.next_report_at = now + kReportInterval;
      writer.write_frame(wire::DispatchReport{admission.channel->index, admission.sent_report});
    }
  }
  update_flags(now);
}

void AdmissionController::handle_local_pause() {
  for (ChannelAdmission& admission : channels_) {
    // A loop that is far behind also has long gaps between its polls.
    if (admission.window && !admission.window->is_limited()) admission.window.reset();
  }
  update_flags({});
}

void AdmissionController::handle_blocked_handler() {
  for (ChannelAdmission& admission : channels_) {
    if (admission.window) admission.window->record_inbox_stall();
  }
}

void AdmissionController::handle_tick(TimePoint now) {
  if (channels_.empty()) return;
  update_channels(now);
  const bool is_busy = std::ranges::any_of(channels_, [](const ChannelAdmission& admission) {
    return admission.window && admission.window->is_busy();
  });
  if (!is_timing_ && !is_busy && !has_backlog()) channels_ = decltype(channels_)();
}

}  // namespace seqlink::session
