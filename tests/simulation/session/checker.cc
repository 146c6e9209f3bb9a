#include "simulation/session/checker.h"

namespace seqlink::session::simulation {
namespace {

Message make_expected_message(const MessageTag& tag, Channel channel, std::size_t payload_bytes,
                              std::size_t metadata_bytes) {
  constexpr std::size_t kOffsetCount = 4093;
  static const Payload pattern = [] {
    std::string bytes((1 << 20) + kOffsetCount, '\0');
    std::ranges::generate(bytes, std::minstd_rand(1));
    return Payload::adopt_string(std::move(bytes));
  }();
  const std::size_t offset = (tag.session_id * 131 + tag.index) % kOffsetCount;
  return {.payload = pattern.make_slice(offset, payload_bytes),
          .header = MessageHeader::copy_from(tag),
          .channel = channel,
          .metadata = pattern.make_slice(offset + 1, metadata_bytes),
          .call_tag = {offset % 3 == 0 ? 0 : offset}};
}

// The second segment is a copy, so that a read past its end gets wrong bytes.
Payload split_into_segments(const Payload& payload) {
  const std::size_t offset = payload.size() / 3;
  const std::size_t end_offset = std::min(payload.size(), offset + 100);
  return Payload::gather_segments(
      std::array{payload.make_slice(0, offset),
                 Payload::copy_from(payload.make_slice(offset, end_offset - offset).get_bytes()),
                 payload.make_slice(end_offset, payload.size() - end_offset)});
}

MessageTag get_tag(const Message& message) {
  MessageTag tag;
  check_that(message.header.copy_to(tag), "P1: header has {} bytes", message.header.get_bytes().size());
  return tag;
}

void check_payload(const SessionRecord& sender, std::size_t index, const Message& message) {
  const MessageTag tag = get_tag(message);
  const SessionRecord::SentMessage& sent = sender.streams[message.channel].messages.at(index);
  check_that(tag.index == sent.serial,
             "P1: session {} skips or repeats a message: {} is at the position of {}", sender.id, tag.index,
             sent.serial);
  const Message expected =
      make_expected_message(tag, message.channel, sent.payload_bytes, sent.metadata_bytes);
  check_that(message.payload.get_text() == expected.payload.get_text() &&
                 message.metadata.get_text() == expected.metadata.get_text() &&
                 message.call_tag.value == sent.call_tag.value && message.min_map_epoch == sent.min_map_epoch,
             "P1: message {} of session {} has a wrong payload, metadata, call tag or epoch", tag.index,
             sender.id);
}

// A deadline is never early, and never lost.
void check_deadline(const SessionRecord& receiver, TimePoint sent_deadline, TimePoint deadline) {
  const bool is_expected = sent_deadline != TimePoint::max();
  check_that(deadline >= sent_deadline && is_expected == (deadline != TimePoint::max()),
             "calls: a request in session {} has a wrong deadline", receiver.id);
}

void submit_message(SessionRecord& session, const Message& message) {
  SessionRecord::Stream& stream = session.streams[message.channel];
  stream.deferred.push_back({message.payload.size(), message.metadata.size(), message.call_tag,
                             stream.submitted_count++, message.min_map_epoch});
  session.max_sent_epoch = std::max(session.max_sent_epoch, message.min_map_epoch);
  session.max_payload_bytes = std::max(session.max_payload_bytes, message.payload.size());
}

void accept_next_message(SessionRecord& session, Channel channel) {
  SessionRecord::Stream& stream = session.streams[channel];
  check_that(!stream.deferred.empty() && !stream.deferred.front().is_withdrawn,
             "P1: session {} sends a message on channel {} before it has reported an earlier withdrawal",
             session.id, channel);
  const SessionRecord::SentMessage& sent = stream.messages.emplace_back(stream.deferred.front());
  stream.deferred.pop_front();
  const std::size_t cost = flow::get_message_cost(sent.payload_bytes + sent.metadata_bytes);
  ++stream.queued_count;
  stream.queued_bytes += cost;
  session.link->queued_bytes[channel] += cost;
  session.link->process->queued_bytes += cost;
}

void accept_deferred_messages(SessionRecord& session, Channel channel) {
  while (session.streams[channel].messages.size() < session.get_last_accepted(channel).value)
    accept_next_message(session, channel);
}

bool is_call(const SessionRecord::SentMessage& sent, CallId id) {
  return is_request_tag(sent.call_tag) && get_call_id(sent.call_tag) == id;
}

void settle_message(SessionRecord& session, Channel channel, std::size_t index) {
  SessionRecord::Stream& stream = session.streams[channel];
  SessionRecord::SentMessage& sent = stream.messages[index];
  if (std::exchange(sent.is_settled, true)) return;
  --stream.queued_count;
  const std::size_t cost = flow::get_message_cost(sent.payload_bytes + sent.metadata_bytes);
  stream.queued_bytes -= cost;
  session.link->queued_bytes[channel] -= cost;
  session.link->process->queued_bytes -= cost;
}

bool has_oversized_message(const SessionRecord& sender, const SessionRecord& receiver) {
  return sender.max_payload_bytes > receiver.link->process->max_message_bytes;
}

void record_resume(SessionRecord& session, const wire::Resume& resume) {
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    const std::pair<std::uint64_t, std::uint64_t> position{resume.channels[channel].received.value,
                                                           resume.channels[channel].partial_bytes};
    SessionRecord::ResumeHistory& history = session.resumes[channel];
    if (position > history.max_position) {
      history = {.max_position = position};
    } else {
      ++history.stagnant_count;
    }
  }
}

}  // namespace

void Statistics::add_statistics(const Statistics& other) {
  deliveries += other.deliveries;
  refusals += other.refusals;
  overload_refusals += other.overload_refusals;
  tenant_rejections += other.tenant_rejections;
  activations += other.activations;
  reused_connections += other.reused_connections;
  early_messages += other.early_messages;
  replays += other.replays;
  selectively_acked_messages += other.selectively_acked_messages;
  never_sent_messages += other.never_sent_messages;
  maybe_delivered_messages += other.maybe_delivered_messages;
  replied_calls += other.replied_calls;
  rejected_calls += other.rejected_calls;
  deferred_messages += other.deferred_messages;
  worker_waits += other.worker_waits;
  revoked_messages += other.revoked_messages;
  epoch_rejections += other.epoch_rejections;
  for (const auto& [error, count] : other.withdrawals) withdrawals[error] += count;
  for (const auto& [reason, count] : other.notices) notices[reason] += count;
  link_ticks += other.link_ticks;
  pings += other.pings;
  steps += other.steps;
}

void Checker::record_identity(const ProcessRecord& process) {
  scheduler_.write_trace("{} takes incarnation {}", process.label, process.identity.incarnation.value);
  identities_.emplace(process.name, process.identity);
}

void Checker::record_commit(const ProcessRecord& process) {
  Incarnation& committed = committed_incarnations_[process.name];
  committed = std::max(committed, process.identity.incarnation);
}

void Checker::check_committed(const std::string& name, Incarnation incarnation) const {
  const auto committed = committed_incarnations_.find(name);
  check_that(committed == committed_incarnations_.end() || incarnation.value - 1 <= committed->second.value ||
                 incarnation.value == 0,
             "P3: incarnation {} of {} is not committed, and could keep out its next process",
             incarnation.value, name);
}

void Checker::record_retirement(LinkRecord& link, Incarnation incarnation, Incarnation known_incarnation) {
  if (known_incarnation.value != 0 && known_incarnation <= incarnation)
    link.retirement_learned_at = scheduler_.get_time();
  link.retired_incarnation = std::max(link.retired_incarnation, incarnation);
  retired_incarnations_[link.peer_name] = std::max(retired_incarnations_[link.peer_name], incarnation);
}

Incarnation Checker::get_highest_incarnation(const std::string& name) const {
  Incarnation highest;
  for (auto [entry, end] = identities_.equal_range(name); entry != end; ++entry) {
    highest = std::max(highest, entry->second.incarnation);
  }
  return highest;
}

void Checker::check_superseded(const ProcessRecord& process, Incarnation reported) const {
  const Identity own = process.identity;
  const auto retired = retired_incarnations_.find(process.name);
  bool has_cause = retired != retired_incarnations_.end() && retired->second >= own.incarnation;
  for (auto [entry, end] = identities_.equal_range(process.name); entry != end; ++entry) {
    has_cause |= entry->second.incarnation >= own.incarnation && entry->second.nonce != own.nonce;
  }
  check_that(has_cause && reported >= own.incarnation && !process.is_client,
             "cause: {} at incarnation {} is superseded by {} without a cause", process.label,
             own.incarnation.value, reported.value);
}

std::shared_ptr<SessionRecord> Checker::create_session(LinkRecord& link) {
  const auto session = sessions_.emplace_back(std::make_shared<SessionRecord>());
  session->id = sessions_.size() - 1;
  session->channels.set_shard_index(session->id);
  session->link = &link;
  session->own_identity = link.process->identity;
  session->created_at = session->connected_at = scheduler_.get_time();
  if (link.current_session != nullptr) check_reset_cause(*link.current_session);
  link.current_session = session.get();
  link.first_session_at = std::min(link.first_session_at, session->created_at);
  scheduler_.write_trace("{} creates session {} with {}", link.process->label, session->id, link.peer_name);
  return session;
}

void Checker::record_activation(LinkRecord& link, ConnectionId connection, ConnectionId remote_connection) {
  SessionRecord& session = *link.current_session;
  scheduler_.write_trace("{} activates connection {} for session {}", link.process->label, connection.value,
                         session.id);
  ++statistics.activations;
  link.is_revoked = false;
  session.activation_connection_count = session.connection.connection_count;
  // The controller activates first.
  std::vector<Activation>& remote_activations = activations_[remote_connection];
  if (remote_activations.empty()) {
    // The follower ignores the first flight of a session that the handshake then continues or resets.
    std::erase_if(activations_[connection],
                  [](const Activation& earlier) { return !earlier.session->requested_reason; });
    activations_[connection].push_back({&session, statistics.activations});
    return;
  }
  const Activation remote = remote_activations.front();
  remote_activations.erase(remote_activations.begin());
  SessionRecord& counterpart = *remote.session;
  session.connection_counterpart = &counterpart;
  counterpart.connection_counterpart = &session;
  check_that(std::exchange(adopted_orders_[counterpart.id], remote.order) < remote.order,
             "P3: session {} leaves its connection for one that the controller has replaced", session.id);
  check_that(session.peer_incarnation == counterpart.own_identity.incarnation &&
                 counterpart.peer_incarnation == session.own_identity.incarnation,
             "P1: sessions {} and {} share a connection but not their incarnations", session.id,
             counterpart.id);
  check_that(link.retired_incarnation < session.peer_incarnation, "P2: session {} has a retired peer",
             session.id);
}

bool Checker::record_written_frames(SessionRecord& session, wire::Bytes frames) {
  bool has_message = false;
  while (!frames.empty()) {
    const wire::Frame frame = wire::decode_frame(frames).value();
    if (const auto* data = wire::get_data(frame)) {
      std::size_t& written_count = session.streams[data->channel].written_count;
      written_count = std::max(written_count, data->sequence.value);
      has_message = session.streams[data->channel].has_new_write = true;
    } else if (const auto* continuation = std::get_if<wire::Continuation>(&frame)) {
      session.streams[continuation->channel].has_new_write = true;
    }
  }
  return has_message;
}

void Checker::record_read_frames(LinkRecord& link, wire::Bytes frames) {
  while (!frames.empty()) {
    const wire::Frame frame = wire::decode_frame(frames).value();
    if (const auto* resume = std::get_if<wire::Resume>(&frame)) link.read_resume = *resume;
    const auto* report = std::get_if<wire::QueueReport>(&frame);
    if (report == nullptr || report->limit == wire::QueueReport::Limit::unchanged ||
        link.current_session == nullptr)
      continue;
    SessionRecord::Stream& stream = link.current_session->streams[report->channel];
    stream.limited_at.reset();
    stream.has_new_limit = report->backlog_limit != wire::QueueReport::kNoLimit;
    stream.is_waiting_for_turn =
        report->limit == wire::QueueReport::Limit::backlog && report->backlog_limit == 0;
  }
}

void Checker::check_link(LinkRecord& link) {
  const std::optional<wire::Resume> resume = std::exchange(link.read_resume, std::nullopt);
  SessionRecord* session = link.current_session;
  if (session == nullptr) return;
  // A Resume that is lost, or arrives on a refused connection, tells the sender nothing.
  const std::uint64_t connection_count = session->connection.connection_count;
  const bool has_connected =
      std::exchange(session->checked_connection_count, connection_count) != connection_count;
  if (resume && (has_connected || session->reset_reason)) record_resume(*session, *resume);
  settle_confirmed_messages(*session);
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    SessionRecord::Stream& stream = session->streams[channel];
    if (std::exchange(stream.has_new_write, false)) stream.written_at = scheduler_.get_time();
    for (std::size_t count = std::min(stream.written_count, stream.messages.size());
         count > 0 && !stream.messages[count - 1].written_at; --count)
      stream.messages[count - 1].written_at = scheduler_.get_time();
    if (std::exchange(stream.has_new_limit, false) && has_recent_queue(*session, channel))
      stream.limited_at = scheduler_.get_time();
    SessionRecord::ResumeHistory& history = session->resumes[channel];
    if (history.stagnant_count >= 2 && !history.stagnant_since)
      history.stagnant_since = scheduler_.get_time();
  }
  if (session->reset_reason) {
    check_reset_cause(*std::exchange(link.current_session, nullptr));
  } else if (session->connection.state != ConnectionState::disconnected) {
    session->connected_at = scheduler_.get_time();
    check_that(link.retired_incarnation < session->peer_incarnation, "P2: session {} has a retired peer",
               session->id);
  }
}

void Checker::settle_confirmed_messages(SessionRecord& session) {
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    SessionRecord::Stream& stream = session.streams[channel];
    accept_deferred_messages(session, channel);
    while (stream.settled_count < session.get_confirmed(channel).value) {
      check_that(stream.messages.at(stream.settled_count).is_released,
                 "P1: message {} on channel {} of session {} is confirmed but not delivered",
                 stream.settled_count, channel, session.id);
      if (!stream.messages[stream.settled_count].is_settled) stream.confirmed_at = scheduler_.get_time();
      settle_message(session, channel, stream.settled_count++);
    }
    const ChannelState* state = session.channels.find_channel(channel);
    if (state == nullptr || session.has_notice || state->sender.get_queued_count() == stream.queued_count)
      continue;
    for (std::size_t index = stream.settled_count; index < stream.messages.size(); ++index) {
      const SessionRecord::SentMessage& sent = stream.messages[index];
      if (sent.is_settled || state->sender.is_queued({index + 1})) continue;
      check_that(sent.is_released && !is_plain_tag(sent.call_tag),
                 "P1: message {} on channel {} of session {} is dropped before its confirmation", index,
                 channel, session.id);
      ++statistics.selectively_acked_messages;
      stream.confirmed_at = scheduler_.get_time();
      settle_message(session, channel, index);
    }
  }
}

bool Checker::may_be_stuck(const SessionRecord& session, Channel channel, Duration timeout) const {
  return scheduler_.get_time() -
             std::max(session.link->first_session_at, session.streams[channel].confirmed_at) >=
         timeout;
}

void Checker::check_reset_cause(const SessionRecord& session) {
  check_that(session.reset_reason.has_value(), "P1: session {} is replaced without a reset", session.id);
  const ProcessRecord& process = *session.link->process;
  const SessionRecord* counterpart = session.connection_counterpart;
  scheduler_.write_trace("{} resets session {}: {}", process.label, session.id,
                         to_string(*session.reset_reason));
  settle_confirmed_messages(*sessions_[session.id]);
  bool has_cause = false;
  switch (*session.reset_reason) {
    case ResetReason::peer_restarted:
      has_cause = session.peer_incarnation.value != 0 &&
                  get_highest_incarnation(session.link->peer_name) > session.peer_incarnation;
      break;
    case ResetReason::peer_retired:
      // A session that has not opened ends only in the step in which its process learns of a retirement.
      has_cause = session.peer_incarnation.value != 0
                      ? session.link->retired_incarnation >= session.peer_incarnation
                      : session.link->retirement_learned_at == scheduler_.get_time();
      break;
    case ResetReason::peer_closed:
      // A client cannot tell a dropped record from another process that has no record of it.
      has_cause = (process.is_client && identities_.count(session.link->peer_name) > 1) ||
                  (counterpart != nullptr && counterpart->reset_reason);
      break;
    case ResetReason::local_close:
      has_cause = session.requested_reason == ResetReason::local_close;
      break;
    case ResetReason::session_timeout:
      has_cause = scheduler_.get_time() - session.connected_at >= session_timeout_;
      // With connections, the peer lacks a message, and its handshakes of that time and the two before have
      // shown no new byte. Meanwhile the path has lost data of that channel, or every Ping.
      for (Channel channel = 0; channel < kChannelCount && counterpart != nullptr; ++channel) {
        const SessionRecord::Stream& stream = session.streams[channel];
        const SessionRecord::ResumeHistory& history = session.resumes[channel];
        const TimePoint start = scheduler_.get_time() - session_timeout_;
        // Only a handshake that has not completed shows that the history is current.
        if (session.connection.connection_count != session.activation_connection_count ||
            !history.stagnant_since || *history.stagnant_since > start)
          continue;
        const ChannelState* remote = counterpart->channels.find_channel(channel);
        const std::uint64_t received_count = remote != nullptr ? remote->receiver.get_received().value : 0;
        has_cause |= received_count < stream.messages.size() &&
                     (stream.written_at >= *history.stagnant_since || session.pong_at <= start);
      }
      break;
    case ResetReason::message_too_large:
      has_cause = counterpart != nullptr && (has_oversized_message(session, *counterpart) ||
                                             has_oversized_message(*counterpart, session));
      break;
    case ResetReason::delivery_abandoned:
      has_cause =
          session.requested_reason == ResetReason::delivery_abandoned ||
          (counterpart != nullptr && counterpart->requested_reason == ResetReason::delivery_abandoned);
      break;
    case ResetReason::evicted:
      for (Channel channel = 0; channel < kChannelCount; ++channel) {
        const SessionRecord::Stream& stream = session.streams[channel];
        has_cause |=
            may_be_stuck(session, channel, 250ms) && stream.queued_count + stream.deferred.size() > 0;
      }
      has_cause &= get_certificate_name(session.link->peer_name) != session.link->peer_name;
      break;
    case ResetReason::fenced:
      has_cause = process.is_fenced;
      break;
    case ResetReason::peer_fenced:
    case ResetReason::fence_missed:
      has_cause = session.link->is_fenced;
      break;
    case ResetReason::map_epoch_timeout:
      has_cause = counterpart != nullptr && (counterpart->max_sent_epoch > process.map_epoch ||
                                             counterpart->reset_reason == ResetReason::map_epoch_timeout);
      break;
    case ResetReason::map_epoch_unsupported:
      break;
    case ResetReason::incarnation_changed:
    case ResetReason::superseded:
    case ResetReason::shutdown:
      has_cause = process.identity.nonce != session.own_identity.nonce;
      break;
  }
  check_that(has_cause, "cause: session {} of {} is reset with {} without that cause", session.id,
             process.label, to_string(*session.reset_reason));
}

void Checker::record_handle(SessionRecord& session) {
  check_that(!session.has_notice, "P1: session {} reaches the application after its notice", session.id);
  session.link->handles.emplace(session.id, &session);
  const std::uint32_t oldest_id = session.link->handles.begin()->first;
  check_that(oldest_id == session.id,
             "P1: session {} reaches the application before the notice of session {}", session.id, oldest_id);
}

Message Checker::make_message(const SessionRecord& session, Channel channel, std::size_t payload_bytes,
                              std::size_t metadata_bytes, std::uint32_t remaining_hops) {
  const MessageTag tag{session.id, session.streams[channel].submitted_count, remaining_hops};
  Message message = make_expected_message(tag, channel, payload_bytes, metadata_bytes);
  if ((tag.session_id + tag.index) % 5 == 0) {
    message.payload = split_into_segments(message.payload);
    message.metadata = split_into_segments(message.metadata);
  }
  return message;
}

void Checker::record_send(SessionRecord& session, const Message& message, const SendResult& result,
                          const flow::MemoryBudget& budget) {
  LinkRecord& link = *session.link;
  SessionRecord::Stream& stream = session.streams[message.channel];
  const std::size_t cost = flow::get_message_cost(message);
  scheduler_.write_trace("{} sends {} bytes on channel {} of session {}: {}", link.process->label,
                         message.payload.size(), message.channel, session.id,
                         result ? "accepted" : to_string(result.error()));
  if (session.reset_reason) {
    check_that(!result && !flow::is_refusal(result.error()), "P1: session {} takes a send after its reset",
               session.id);
  } else if (result) {
    while (!stream.deferred.empty() && stream.messages.size() + 1 < result->value)
      accept_next_message(session, message.channel);
    check_that(stream.deferred.empty(), "P1: a send overtakes a deferred message of session {}", session.id);
    submit_message(session, message);
    accept_next_message(session, message.channel);
    check_that(result->value == stream.messages.size(), "P1: send returns sequence {}, expected {}",
               result->value, stream.messages.size());
  } else if (result.error() == ErrorCode::message_too_large) {
    check_that(message.payload.size() > link.peer_max_message_bytes, "P4: a payload of {} bytes is too large",
               message.payload.size());
  } else {
    ++statistics.refusals;
    check_that(flow::is_refusal(result.error()), "P4: send fails with {}", to_string(result.error()));
    check_that(result.error() == ErrorCode::would_block || may_be_stuck(session, message.channel, 700ms),
               "P4: session {} is unavailable although its peer makes progress", session.id);
    // Each undispatched message may be the answer to a confirmed one, which then still counts.
    std::size_t bytes = stream.queued_bytes + cost;
    for (const ChannelState& channel : std::as_const(session.channels)) {
      if (channel.index >= message.channel) bytes += cost * channel.receiver.get_undispatched_count();
    }
    // The shares of thousands of sessions are an overload too, which only their receiver can see.
    check_that(!stream.deferred.empty() || may_be_limited(session, message.channel) ||
                   bytes > budget.get_share_bytes(message.channel),
               "P3: session {} is refused within its guaranteed share", session.id);
  }
}

void Checker::record_submission(SessionRecord& session, const Message& message) {
  check_that(!session.reset_reason, "P1: session {} takes a send after its reset", session.id);
  submit_message(session, message);
  accept_deferred_messages(session, message.channel);
  const bool is_deferred = !session.streams[message.channel].deferred.empty();
  statistics.deferred_messages += is_deferred ? 1 : 0;
  scheduler_.write_trace("{} sends {} bytes with tag {} on channel {} of session {}: {}",
                         session.link->process->label, message.payload.size(), message.call_tag.value,
                         message.channel, session.id, is_deferred ? "deferred" : "accepted");
}

// No silent gap: a call that the peer will never get fails with is_never_sent, and no other one does.
void Checker::record_call_failure(SessionRecord& session, const FailedCall& failure) {
  const auto is_failed_call = [&](const SessionRecord::SentMessage& sent) {
    return is_call(sent, failure.id);
  };
  bool is_never_sent = false;
  for (SessionRecord::Stream& stream : session.streams) {
    if (const auto call = std::ranges::find_if(stream.deferred, is_failed_call);
        call != stream.deferred.end()) {
      is_never_sent = call->is_withdrawn = true;
      ++statistics.withdrawals[failure.error];
    }
    if (const auto call = std::ranges::find_if(stream.messages, is_failed_call);
        call != stream.messages.end())
      is_never_sent = call->is_reported_never_sent;
  }
  check_that(failure.is_never_sent == is_never_sent, "P1: call {} of session {} fails with is_never_sent {}",
             failure.id.value, session.id, failure.is_never_sent);
}

void Checker::finish_withdrawal(SessionRecord& session, CallId id) {
  for (SessionRecord::Stream& stream : session.streams)
    stream.deferred.remove_if([&](const SessionRecord::SentMessage& sent) { return is_call(sent, id); });
}

MessageTag Checker::record_delivery(SessionRecord& session, SequenceNumber sequence, const Message& message,
                                    bool is_above_limit) {
  MessageTag tag = get_tag(message);
  SessionRecord& sender = *sessions_.at(tag.session_id);
  SessionRecord::Stream& stream = sender.streams[message.channel];
  scheduler_.write_trace("{} delivers message {} on channel {} of session {} in session {}",
                         session.link->process->label, tag.index, message.channel, sender.id, session.id);
  ++statistics.deliveries;
  check_that(sequence.value == stream.dispatched_count + 1,
             "P1: message {} of session {} is delivered with sequence {}, expected message {}", tag.index,
             sender.id, sequence.value, stream.dispatched_count);
  tag.index = stream.dispatched_count;
  if (is_above_limit) {
    ++statistics.tenant_rejections;
    check_that(is_request_tag(stream.messages.at(tag.index).call_tag),
               "P1: message {} of session {} is rejected, but is no call", tag.index, sender.id);
  } else {
    check_payload(sender, tag.index, message);
  }
  check_deadline(session, stream.messages[tag.index].call_tag.deadline, message.call_tag.deadline);
  check_that(!stream.messages[stream.dispatched_count++].is_reported_never_sent,
             "P1: message {} of session {} is delivered after a notice marked it never_sent", tag.index,
             sender.id);
  for (const auto& [side, other] : {std::pair(&session, &sender), std::pair(&sender, &session)}) {
    const SessionRecord* previous = std::exchange(side->message_counterpart, other);
    check_that(previous == nullptr || previous == other,
               "P1: session {} exchanges messages with two sessions", side->id);
  }

  const Identity identity = sender.own_identity;
  const Identity previous = std::exchange(session.link->delivered_identity, identity);
  check_that(session.peer_incarnation == identity.incarnation, "P2: incarnation {} is reported as {}",
             identity.incarnation.value, session.peer_incarnation.value);
  check_that(identity.incarnation > previous.incarnation || identity.nonce == previous.nonce,
             "P2: a message of incarnation {} follows one of incarnation {}", identity.incarnation.value,
             previous.incarnation.value);
  return tag;
}

void Checker::record_release(const MessageTag& tag, Channel channel) {
  SessionRecord& sender = *sessions_[tag.session_id];
  SessionRecord::SentMessage& sent = sender.streams[channel].messages[tag.index];
  sender.streams[channel].released_count += std::exchange(sent.is_released, true) ? 0 : 1;
  const TimePoint now = scheduler_.get_time();
  if (now - sent.written_at.value_or(now) < target_queueing_delay_ / 2) return;
  ProcessRecord* receiver = sender.message_counterpart->link->process;
  const bool has_waiting_message = std::ranges::any_of(sessions_, [&](const auto& session) {
    const SessionRecord* counterpart = session->connection_counterpart;
    return counterpart != nullptr && !counterpart->reset_reason && counterpart->link->process == receiver &&
           session->streams[channel].written_count > session->streams[channel].released_count;
  });
  if (has_waiting_message) receiver->queued_at[channel] = now;
}

// An overload ends 2 s after its queue, and its last report can be on its way for a while.
bool Checker::has_recent_queue(const SessionRecord& sender, Channel channel) const {
  if (sender.connection_counterpart == nullptr) return false;
  const std::optional<TimePoint> queued_at = sender.connection_counterpart->link->process->queued_at[channel];
  return queued_at && scheduler_.get_time() - *queued_at <= 5s;
}

// A limit expires at a tick of the sender.
bool Checker::may_be_limited(const SessionRecord& session, Channel channel) const {
  const SessionRecord::Stream& stream = session.streams[channel];
  return stream.limited_at && (stream.is_waiting_for_turn || scheduler_.get_time() - *stream.limited_at <=
                                                                 wire::QueueReport::kLimitLifetime + 1s);
}

void Checker::record_notice(SessionRecord& session, const ResetNotice& notice) {
  scheduler_.write_trace("{} gets the notice of session {}", session.link->process->label, session.id);
  session.has_notice = true;
  session.link->handles.erase(session.id);
  ++statistics.notices[notice.reason];
  check_that(notice.reason == session.reset_reason, "cause: the notice of session {} has a wrong reason",
             session.id);
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    SessionRecord::Stream& stream = session.streams[channel];
    stream.deferred.remove_if([](const SessionRecord::SentMessage& sent) { return sent.is_withdrawn; });
    while (!stream.deferred.empty()) accept_next_message(session, channel);
    const auto& [last_confirmed, unconfirmed] = notice.channels[channel];
    check_that(last_confirmed.value == stream.settled_count && unconfirmed.size() == stream.queued_count,
               "P1: the notice of session {} has {} confirmed and {} unconfirmed of {} messages", session.id,
               last_confirmed.value, unconfirmed.size(), stream.messages.size());
    for (const UnconfirmedMessage& entry : unconfirmed) {
      while (stream.messages[stream.settled_count].is_settled) ++stream.settled_count;
      const std::size_t index = stream.settled_count;
      check_that(entry.sequence.value == index + 1, "P1: the notice of session {} lacks message {}",
                 session.id, index);
      check_payload(session, index, entry.message);
      const bool is_never_sent = entry.state == DeliveryState::never_sent;
      // A peer that shuts down can say which of the written messages it has not dispatched.
      const SessionRecord* counterpart = session.connection_counterpart;
      const bool may_be_discarded = index >= stream.dispatched_count && counterpart != nullptr &&
                                    counterpart->reset_reason == ResetReason::shutdown;
      check_that(index >= stream.written_count ? is_never_sent : !is_never_sent || may_be_discarded,
                 "P1: message {} of session {} has the wrong delivery state", index, session.id);
      stream.messages[index].is_reported_never_sent = is_never_sent;
      ++(is_never_sent ? statistics.never_sent_messages : statistics.maybe_delivered_messages);
      settle_message(session, channel, index);
    }
  }
}

void Checker::check_notices(const ProcessRecord& process) const {
  for (const auto& session : sessions_) {
    if (session->link->process != &process || !session->link->handles.contains(session->id)) continue;
    check_that(!session->reset_reason, "P1: session {} ended without a notice", session->id);
  }
}

}  // namespace seqlink::session::simulation
