#include "session/admission_controller.h"

#include <algorithm>

#include "common/result.h"

namespace seqlink::session {
namespace {

using flow::AdmissionWindow;

// A session that reaches start_samples this often has a window without a backlog too, to measure its
// throughput.
constexpr Duration kMaxBusyInterval = std::chrono::milliseconds(250);
// For how long the memory limits refuse before that is an overload, in target delays. At twice the capacity,
// a source has queued as much by then.
constexpr int kMemoryRefusalTargetCount = 4;
// Further refusals within this time belong to the same overload.
constexpr Duration kMemoryOverloadTimeout = std::chrono::seconds(1);
constexpr Duration kAnswerChannelsLifetime = std::chrono::seconds(1);
// A peer is probed once a waiter's backlog has missed two reports, and counts as stopped two ticks later.
// With the tick that starts the probe, that is within P3's 1 s.
constexpr Duration kWaiterProbeDelay = std::chrono::milliseconds(100);
constexpr Duration kStoppedPeerTimeout = flow::kProbeTimeout * 8 / 5;

}  // namespace

// Waiting senders are limited from the start, or they would fill the memory limits during the first
// handshake.
void AdmissionController::start_session() {
  reporter_.start_session();
  if (context_.settings.target_queueing_delay > Duration::zero()) next_sample_at_ = TimePoint::min();
}

void AdmissionController::set_peer_frame_types(std::uint64_t frame_types) {
  reporter_.set_peer_frame_types(frame_types);
  if (wire::has_frame_type<wire::DispatchRequest>(frame_types)) return;
  next_sample_at_ = TimePoint::max();
  context_.session->has_writable_event |= has_waiter_;
  channels_ = decltype(channels_)();
  update_flags();
}

void AdmissionController::end_session(SessionState& session) {
  reporter_.end_session(session);
  channels_ = decltype(channels_)();
  next_sample_at_ = TimePoint::max();
  sending_channels_ = 0;
  is_peer_stopped_ = false;
  update_flags();
}

void AdmissionController::end_connection() {
  reporter_.end_connection();
  for (ChannelAdmission& admission : channels_) {
    admission.sent_request = {};
    admission.peer_limit.reset();
  }
  update_flags();
}

AdmissionController::ChannelAdmission& AdmissionController::use_channel(Channel channel) {
  const auto found = std::ranges::find(channels_, context_.session->channels.find_channel(channel),
                                       &ChannelAdmission::channel);
  if (found != channels_.end()) return *found;
  return channels_.emplace_back(ChannelAdmission{&context_.use_channel(*context_.session, channel)});
}

bool AdmissionController::is_overloaded(Channel channel) const {
  return std::ranges::any_of(channels_, [&](const ChannelAdmission& admission) {
    if (admission.channel->index != channel) return false;
    if (admission.is_at_peer_limit() || is_overloaded_by_memory(admission)) return true;
    return admission.window &&
           (admission.window->has_refusal() ||
            (admission.window->is_full(admission.get_accepted_count()) && !is_exempt(admission)));
  });
}

// A source that has a queue of its own is refused again soon after each writable event.
bool AdmissionController::is_overloaded_by_memory(const ChannelAdmission& admission) const {
  const auto [overloaded_at, last_refused_at] = admission.memory_refusals;
  if (last_refused_at < overloaded_at) return false;
  return admission.channel->sender.has_refusal() ||
         context_.host.get_time() - last_refused_at < context_.settings.target_queueing_delay / 4;
}

void AdmissionController::record_memory_refusal(Channel channel) {
  if (is_enabled())
    update_memory_refusals(use_channel(channel), /*is_pending=*/false, context_.host.get_time());
}

void AdmissionController::extend_memory_refusal(const SendChannel& sender, TimePoint now) {
  if (is_enabled()) update_memory_refusals(use_channel(sender.get_account().get_channel()), true, now);
}

void AdmissionController::update_memory_refusals(ChannelAdmission& admission, bool is_pending,
                                                 TimePoint now) const {
  auto& [overloaded_at, last_refused_at] = admission.memory_refusals;
  const Duration target_delay = context_.settings.target_queueing_delay;
  // The backlog of an outage or of a stopped peer is no overload.
  if (context_.session->connection.state != ConnectionState::connected ||
      admission.channel->sender.get_quota().get_stall_time() >= flow::kProbeTimeout) {
    overloaded_at = TimePoint::max();
  } else if (const Duration gap = now - last_refused_at;
             overloaded_at == TimePoint::max() || (!is_pending && gap >= target_delay / 4)) {
    const bool is_repeated = last_refused_at >= overloaded_at && gap < kMemoryOverloadTimeout;
    overloaded_at = now + (is_repeated ? 1 : kMemoryRefusalTargetCount) * target_delay;
  }
  last_refused_at = now;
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

bool AdmissionController::try_admit_to_channel(const Message& message, bool is_waiter) {
  if (!is_enabled()) return true;
  if (channels_.empty()) {
    const SendChannel& sender = context_.use_channel(*context_.session, message.channel).sender;
    if (sender.get_queued_count() < AdmissionWindow::kInitialWaiterLimit) return true;
  }
  if (try_admit_within_limits(message, is_waiter)) return true;
  // A window's position can be a sample interval old, and a refusal updates it. If that has ended the wait
  // already, the sender must not start it, because a wait writes the thread's SendBatch.
  if (is_waiter && !use_channel(message.channel).has_waiter() && try_admit_within_limits(message, is_waiter))
    return true;
  ++context_.counters.would_block_count;
  if (!is_waiter) ++context_.counters.overload_refusal_count;
  return false;
}

bool AdmissionController::try_admit_within_limits(const Message& message, bool is_waiter) {
  ChannelAdmission& admission = use_channel(message.channel);
  admission.last_cost = flow::get_message_cost(message);
  if (admission.is_at_peer_limit()) {
    admission.has_peer_refusal = true;
    return false;
  }
  if (!try_admit_to_window(admission, is_waiter)) return false;
  if (admission.peer_limit) admission.peer_limit->has_turn = false;
  return true;
}

bool AdmissionController::try_admit_to_window(ChannelAdmission& admission, bool is_waiter) {
  if (!admission.window && is_waiter) update_window(admission, context_.host.get_time());
  if (!admission.window) return true;
  AdmissionWindow& window = *admission.window;
  const bool had_refusal = is_waiter ? window.has_waiter() : window.has_refusal();
  const std::uint64_t count = admission.get_accepted_count();
  if (is_waiter ? window.try_admit_waiter(count) : is_exempt(admission) || window.try_admit_message(count))
    return true;
  if (!had_refusal) update_channels(context_.host.get_time());
  return false;
}

Result<void> AdmissionController::handle_report(const wire::QueueReport& report, TimePoint now) {
  using Limit = wire::QueueReport::Limit;
  ChannelAdmission& admission = use_channel(report.channel);
  const bool has_progress = report.released > admission.reported_release;
  const SequenceNumber position = std::max(report.served, report.released);
  if (position.value > admission.get_accepted_count()) {
    return wire::make_protocol_error("a report of message {} on channel {} exceeds the last message, {}",
                                     position.value, report.channel, admission.get_accepted_count());
  }
  admission.reported_position = std::max(admission.reported_position, position);
  admission.reported_release = std::max(admission.reported_release, report.released);
  if (!is_enabled()) return {};
  if (has_progress) set_answer_channels(admission, report.answer_channels, now);
  if (admission.window) {
    admission.window->set_queue_state({.queue_wait = std::chrono::microseconds(report.queue_wait_us) +
                                                     reporter_.get_queue_wait(admission.answer_channels, now),
                                       .service_time = std::chrono::microseconds(report.service_time_us),
                                       .dispatch_wait = std::chrono::microseconds(report.dispatch_wait_us),
                                       .is_draining = report.is_draining != 0});
  }
  const TimePoint expires_at = now + wire::QueueReport::kLimitLifetime;
  if (report.limit == Limit::turn) {
    admission.peer_limit = {.has_turn = true, .expires_at = expires_at};
  } else if (report.limit == Limit::backlog && report.backlog_limit == wire::QueueReport::kNoLimit) {
    admission.peer_limit.reset();
  } else if (report.limit == Limit::backlog) {
    admission.peer_limit = {.backlog_count = report.backlog_limit,
                            .expires_at = report.backlog_limit == 0 ? TimePoint::max() : expires_at};
  }
  is_timing_ = true;  // Until the update that follows this record.
  return {};
}

void AdmissionController::set_answer_channels(ChannelAdmission& admission, std::uint8_t channels,
                                              TimePoint now) {
  const std::uint64_t dispatched_count = get_position(admission).inbox_dispatched_count;
  admission.answer_channels = channels;
  admission.answer_channels_set_at = now;
  admission.dispatched_count_offset += dispatched_count - get_position(admission).inbox_dispatched_count;
}

// By the channel rule, only a backlog on the same or a higher channel may slow a sender. Messages that are
// paused or wait for a worker do not show that the dispatch thread is behind.
AdmissionWindow::Position AdmissionController::get_position(const ChannelAdmission& admission) const {
  const SendChannel& sender = admission.channel->sender;
  const bool is_connected = context_.session->connection.state == ConnectionState::connected;
  const SequenceNumber peer_position = admission.get_peer_position();
  AdmissionWindow::Position position{.accepted_count = admission.get_accepted_count(),
                                     .peer_dispatched_count = peer_position.value,
                                     .confirmed_count = admission.get_released().value,
                                     .inbox_dispatched_count = admission.dispatched_count_offset,
                                     .has_memory_refusal = is_connected && sender.has_refusal(),
                                     .has_peer_refusal = admission.has_peer_refusal,
                                     .is_peer_stopped = is_peer_stopped_ && !peer_.is_responsive()};
  for (const ChannelState& channel : std::as_const(context_.session->channels)) {
    if (channel.index < admission.channel->index || (admission.answer_channels >> channel.index & 1U) == 0)
      continue;
    position.inbox_dispatched_count += channel.receiver.get_dispatched().value;
    if (channel.receiver.can_dispatch()) position.inbox_count += channel.receiver.get_undispatched_count();
  }
  return position;
}

bool AdmissionController::has_backlog() const {
  return context_.session->channels.has_channel([](const ChannelState& channel) {
    const std::uint64_t unconfirmed_count =
        channel.sender.get_last_accepted().value - channel.sender.get_confirmed().value;
    return unconfirmed_count + channel.receiver.get_undispatched_count() >= AdmissionWindow::kMinSampledCount;
  });
}

void AdmissionController::start_samples(TimePoint now) {
  new_message_count_ = 0;
  const bool is_busy = std::exchange(next_sample_at_, now) > now - kMaxBusyInterval;
  if (is_busy) next_sample_at_ = now + context_.settings.target_queueing_delay / 4;
  if (is_busy || has_backlog()) update_channels(now);
}

void AdmissionController::update_channels(TimePoint now) {
  if (is_enabled()) {
    for (const ChannelState& channel : std::as_const(context_.session->channels)) {
      if ((sending_channels_ >> channel.index & 1U) != 0) update_window(use_channel(channel.index), now);
    }
  }
  for (ChannelAdmission& admission : channels_) {
    if (admission.peer_limit && now >= admission.peer_limit->expires_at) admission.peer_limit.reset();
    if (!admission.is_at_peer_limit() && std::exchange(admission.has_peer_refusal, false))
      context_.session->has_writable_event = true;
  }
  update_flags();
}

void AdmissionController::update_window(ChannelAdmission& admission, TimePoint now) {
  // Answers on another channel would never start a sample, and so never be reported.
  if (!(admission.window && admission.window->has_sample()) &&
      now - admission.answer_channels_set_at >= kAnswerChannelsLifetime)
    set_answer_channels(admission, kAllChannels, now);
  const AdmissionWindow::Position position = get_position(admission);
  const Duration target_delay = context_.settings.target_queueing_delay;
  AdmissionWindow& window =
      admission.window ? *admission.window : admission.window.emplace(position, target_delay, now);
  if (window.needs_round_trip_time(now)) window.set_round_trip_time(context_.host.get_round_trip_time(), now);
  window.update_window(position, now);
  if (window.try_end_refusal()) context_.session->has_writable_event = true;
  if (window.has_sample() && now >= next_sample_at_) next_sample_at_ = now + target_delay / 4;
}

void AdmissionController::update_flags() {
  closed_channels_ = 0;
  is_timing_ = has_waiter_ = has_output_ = false;
  for (const ChannelAdmission& admission : channels_) {
    is_timing_ |= admission.is_timing();
    has_waiter_ |= admission.has_waiter();
    // While an earlier request is pending, the next message or report brings another record.
    has_output_ |= admission.has_request() && admission.sent_request <= admission.get_peer_position();
    if (admission.is_closed()) closed_channels_ |= static_cast<std::uint8_t>(1U << admission.channel->index);
  }
}

void AdmissionController::write_requests(wire::FrameWriter& writer) {
  for (ChannelAdmission& admission : channels_) {
    if (!admission.has_request()) continue;
    admission.sent_request = {admission.get_report_end()};
    writer.write_frame(wire::DispatchRequest{admission.channel->index, admission.sent_request});
  }
  update_flags();
}

void AdmissionController::handle_local_pause() {
  for (ChannelAdmission& admission : channels_) {
    // A loop that is far behind also has long gaps between its polls.
    if (admission.window && !admission.window->is_limited() && !admission.has_waiter() &&
        !admission.window->has_outage())
      admission.window.reset();
  }
  update_flags();
}

void AdmissionController::handle_blocked_handler() {
  for (ChannelAdmission& admission : channels_) {
    if (admission.window) admission.window->record_inbox_stall();
  }
}

bool AdmissionController::needs_probe(TimePoint now) const {
  return std::ranges::any_of(channels_, [&](const ChannelAdmission& admission) {
    return admission.window && admission.window->has_stalled_waiter(kWaiterProbeDelay, now);
  });
}

// The round-trip time costs a system call, so a session without a window does without it.
void AdmissionController::update_peer_state() {
  const Duration excess_time = peer_.unanswered_time - kStoppedPeerTimeout;
  is_peer_stopped_ =
      excess_time >= Duration::zero() &&
      (!peer_.is_connected || (!channels_.empty() && excess_time >= context_.host.get_round_trip_time()));
}

void AdmissionController::handle_tick(TimePoint now) {
  reporter_.handle_tick(now);
  update_peer_state();
  if (channels_.empty()) return;
  update_channels(now);
  const bool is_busy = std::ranges::any_of(channels_, [&](const ChannelAdmission& admission) {
    return (admission.window && admission.window->is_busy()) ||
           now - admission.memory_refusals.last_refused_at < kMemoryOverloadTimeout;
  });
  if (!is_timing_ && !is_busy && !has_backlog()) channels_ = decltype(channels_)();
}

}  // namespace seqlink::session
