#include "session/queue_reporter.h"

#include <algorithm>

namespace seqlink::session {
namespace {

using wire::QueueReport;

// While a request is pending, progress gets a packet of its own this often. It shows the sender that the
// backlog is a queue, and no stall.
constexpr Duration kReportInterval = std::chrono::milliseconds(50);

std::uint32_t to_microseconds(Duration duration) {
  return static_cast<std::uint32_t>(std::min<Duration::rep>(duration / std::chrono::microseconds(1),
                                                            std::numeric_limits<std::uint32_t>::max()));
}

// The messages in progress are replaced once in each service time, or less often if they queue for a worker.
Duration get_dispatch_wait(const ReceiveChannel& receiver, Duration service_time) {
  if (receiver.can_dispatch() || receiver.is_paused() || receiver.get_held_count() == 0) return {};
  return service_time / static_cast<Duration::rep>(receiver.get_held_count()) *
         static_cast<Duration::rep>(receiver.get_undispatched_count());
}

}  // namespace

void QueueReporter::start_session() {
  const Duration target_delay = context_.settings.target_queueing_delay;
  if (target_delay == Duration::zero()) return;
  queues_ = &context_.settings.receive_queues->use_shard(context_.session->channels.get_shard_index(),
                                                         target_delay);
  if (const flow::Tenant* tenant = context_.session->channels.get_tenant())
    tenant_ = &queues_->add_tenant_session(*tenant);
}

void QueueReporter::end_session(SessionState& session) {
  end_connection();
  member_.reset();
  held_channels_ = 0;
  if (queues_ == nullptr) return;
  for (ChannelState& channel : session.channels) {
    queues_->update_unlimited(channel.index, channel.queue_entry, 0);
    queues_->update_announced(channel.index, channel.queue_entry, tenant_, 0);
    if (channel.queue_entry.count > 0)
      queues_->update_entry(channel.index, channel.queue_entry, tenant_, 0, {}, {});
  }
  if (tenant_ != nullptr) queues_->remove_tenant_session(*std::exchange(tenant_, nullptr));
}

void QueueReporter::set_peer_frame_types(std::uint64_t frame_types) {
  if (queues_ == nullptr || !wire::has_frame_type<wire::DispatchRequest>(frame_types)) return member_.reset();
  if (!member_) member_.emplace(*queues_, tenant_, context_.host);
}

// The peer forgets its limits too. A session that waits for a turn keeps its position, and its next
// connection is told so again.
void QueueReporter::end_connection() {
  reports_ = decltype(reports_)();
  limited_channels_ = waiting_channels_ = 0;
  owes_report_ = has_output_ = false;
}

QueueReporter::ChannelReport& QueueReporter::use_report(Channel channel) {
  const auto found = std::ranges::find(reports_, channel, &ChannelReport::channel);
  return found != reports_.end() ? *found : reports_.emplace_back(ChannelReport{channel});
}

// A release can also wait for the queues of forwards. In an overload each of them multiplies the backlog that
// forms before the first report, so the dispatch counts wherever no worker's queue follows it.
// Peers that obey no limit would take the part of any window that sees more than the dispatch.
SequenceNumber QueueReporter::get_position(Channel channel) const {
  const ChannelState* state = context_.session->channels.find_channel(channel);
  if (state == nullptr) return {};
  const bool ends_at_release = member_ && !queues_->is_held_by_unlimited(channel) &&
                               (may_have_worker_queue(*state) || queues_->is_limiting(channel));
  return ends_at_release ? state->receiver.get_last_released() : state->receiver.get_dispatched();
}

// The RequestScheduler holds the requests of clients back before a session reaches its own limit.
bool QueueReporter::may_have_worker_queue(const ChannelState& channel) const {
  return context_.is_peer_client || channel.receiver.may_have_worker_queue();
}

// The first release after a request counts too, because it may end a stall.
bool QueueReporter::is_report_complete(const ChannelState& channel) const {
  return !has_output_ && std::ranges::any_of(reports_, [&](const ChannelReport& report) {
    const SequenceNumber position = get_position(report.channel);
    return report.channel == channel.index && report.owes_report() &&
           (position >= report.peer_request || position == report.sent_position.get_next());
  });
}

std::uint8_t QueueReporter::take_answer_channels(Channel request_channel) {
  unsigned channels = 0;
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    channels |= (answered_channels_[channel] >> request_channel & 1U) << channel;
    answered_channels_[channel] &= static_cast<std::uint8_t>(~(1U << request_channel));
  }
  return static_cast<std::uint8_t>(channels);
}

Duration QueueReporter::get_queue_wait(std::uint8_t channels, TimePoint now) const {
  Duration wait{};
  for (Channel channel = 0; channel < kChannelCount && queues_ != nullptr; ++channel) {
    if ((channels >> channel & 1U) != 0) wait = std::max(wait, queues_->get_state(channel, now).queue_wait);
  }
  return wait;
}

void QueueReporter::handle_request(const wire::DispatchRequest& request, TimePoint now) {
  if (!member_) return;
  ChannelReport& report = use_report(request.channel);
  if (!report.owes_report()) report.next_report_at = now + kReportInterval;
  report.peer_request = request.sequence;
  update_flags(now);
}

void QueueReporter::renew_limit(Channel channel, TimePoint now) {
  if (!member_ || (!queues_->is_limiting(channel) && (limited_channels_ >> channel & 1U) == 0)) return;
  const std::uint32_t limit = member_->renew_limit(channel, now).value_or(QueueReport::kNoLimit);
  ChannelReport& report = use_report(channel);
  const bool is_expiring = limit != 0 && now - report.limited_at >= QueueReport::kLimitLifetime / 2;
  // The limit varies with each measurement, and a packet for every change would add to the overload.
  const bool is_close = std::uint64_t{limit} * 4 >= std::uint64_t{report.backlog_limit} * 3 &&
                        std::uint64_t{limit} * 3 <= std::uint64_t{report.backlog_limit} * 4;
  if (report.is_turn || is_expiring || !is_close) set_limit(report, limit, /*is_turn=*/false, now);
}

void QueueReporter::update_turns(TimePoint now) {
  const std::uint8_t waiting_channels = member_->get_waiting_channels();
  const unsigned changed_channels = waiting_channels ^ waiting_channels_;
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    if ((changed_channels >> channel & 1U) != 0)
      set_limit(use_report(channel), 0, /*is_turn=*/(waiting_channels >> channel & 1U) == 0, now);
  }
}

void QueueReporter::set_limit(ChannelReport& report, std::uint32_t backlog_limit, bool is_turn,
                              TimePoint now) {
  report.backlog_limit = backlog_limit;
  report.is_turn = is_turn;
  report.limited_at = now;
  report.has_new_limit = has_output_ = true;
  const auto set_bit = [&](std::uint8_t& channels, bool is_set) {
    channels =
        static_cast<std::uint8_t>((channels & ~(1U << report.channel)) | unsigned{is_set} << report.channel);
  };
  set_bit(limited_channels_, backlog_limit != QueueReport::kNoLimit);
  set_bit(waiting_channels_, backlog_limit == 0 && !is_turn);
}

void QueueReporter::update_flags(TimePoint now) {
  owes_report_ = false;
  for (ChannelReport& report : reports_) {
    if (!report.owes_report()) continue;
    owes_report_ = true;
    const SequenceNumber position = report.position = std::max(report.position, get_position(report.channel));
    has_output_ |=
        position > report.sent_position && (position >= report.peer_request || now >= report.next_report_at);
  }
}

void QueueReporter::write_reports(wire::FrameWriter& writer, TimePoint now) {
  for (ChannelReport& report : reports_) {
    const SequenceNumber position = report.position = std::max(report.position, get_position(report.channel));
    if (!report.has_new_limit && !(report.owes_report() && position > report.sent_position)) continue;
    report.sent_position = position;
    report.next_report_at = now + kReportInterval;
    const ChannelState* channel = context_.session->channels.find_channel(report.channel);
    const SequenceNumber released =
        channel != nullptr ? channel->receiver.get_last_released() : SequenceNumber{};
    const bool has_progress = std::exchange(report.sent_released, released) < released;
    flow::QueueState state = queues_->get_state(report.channel, now);
    // That time follows the dispatch.
    const bool has_service_time = channel != nullptr && may_have_worker_queue(*channel);
    state.service_time =
        has_service_time ? std::max(state.service_time, channel->queue_entry.service_time) : Duration::zero();
    const QueueReport::Limit limit = report.is_turn ? QueueReport::Limit::turn : QueueReport::Limit::backlog;
    writer.write_frame(QueueReport{
        .channel = report.channel,
        .served = position,
        .released = released,
        .queue_wait_us = to_microseconds(state.queue_wait),
        .service_time_us = to_microseconds(state.service_time),
        .dispatch_wait_us =
            has_service_time ? to_microseconds(get_dispatch_wait(channel->receiver, state.service_time)) : 0,
        .is_draining = static_cast<std::uint8_t>(state.is_draining),
        .answer_channels = has_progress ? take_answer_channels(report.channel) : std::uint8_t{0},
        .limit = std::exchange(report.has_new_limit, false) ? limit : QueueReport::Limit::unchanged,
        .backlog_limit = report.backlog_limit});
  }
  has_output_ = false;
  update_flags(now);
}

void QueueReporter::handle_tick(TimePoint now) {
  if (member_) member_->handle_tick(now);
  if (reports_.empty()) return;
  update_flags(now);
  for (const ChannelReport& report : reports_) {
    if (now - report.limited_at >= QueueReport::kLimitLifetime)
      limited_channels_ &= static_cast<std::uint8_t>(~(1U << report.channel) | waiting_channels_);
  }
  if (!owes_report_ && !has_output_ && limited_channels_ == 0) reports_ = decltype(reports_)();
}

}  // namespace seqlink::session
