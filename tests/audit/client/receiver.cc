#include "receiver.h"

namespace audit {

using namespace std::chrono_literals;
using seqlink::Clock;

Receiver::Receiver(const Json& options, Traffic& traffic)
    : traffic_(traffic),
      forward_names_(options.at("forward_names")),
      token_percent_(options.at("token_percent")),
      increments_channel_(options.at("increments_channel")),
      last_ring_channel_(options.at("ring_channels").back()),
      handler_delay_(options.at("handler_delay_us").get<int>()),
      worker_([this](const std::stop_token& stop_token) { run_worker(stop_token); }) {}

seqlink::Handlers Receiver::make_handlers() {
  return {.on_message = std::bind_front(&Receiver::handle_message, this),
          .on_reset = std::bind_front(&Receiver::handle_reset, this),
          .on_writable = std::bind_front(&Receiver::handle_writable, this),
          .on_connection_change = std::bind_front(&Receiver::handle_connection_change, this)};
}

void Receiver::abandon_next_delivery(std::uint32_t peer_index) {
  const std::scoped_lock lock(mutex_);
  peers_to_abandon_.insert(peer_index);
}

std::unique_lock<std::shared_mutex> Receiver::block_handlers() { return std::unique_lock(handler_mutex_); }

void Receiver::withhold_peer(std::uint32_t peer_index, seqlink::Channel channel_count,
                             seqlink::Duration duration, bool pauses_delivery) {
  const std::scoped_lock lock(mutex_);
  for (seqlink::Channel channel = 0; channel < channel_count; ++channel) {
    withholdings_[{peer_index, channel}] = {Clock::now() + duration, pauses_delivery};
  }
}

void Receiver::handle_message(seqlink::Delivery& delivery) {
  TrafficRecord& record = traffic_.start_record(delivery.session);
  const auto verified_header = traffic_.verify_message(delivery.message);
  const TrafficHeader header = verified_header.value_or(TrafficHeader{});
  record.channel = delivery.message.channel;
  record.flags = verified_header ? 0 : kCorruptFlag;
  record.payload_bytes = delivery.message.payload.size();
  record.sequence = delivery.sequence.value;
  record.peer_incarnation = delivery.peer_incarnation.value;
  record.origin_process_id = header.process_id;
  record.origin_slot = header.slot;
  Traffic::publish_record(record, TrafficKind::delivery);

  const std::shared_lock handler_lock(handler_mutex_);
  if (handler_delay_ > 0us) std::this_thread::sleep_for(handler_delay_);
  if (header.spec.action == Action::reply) {
    const MessageSpec reply{header.slot % 200, header.slot, header.spec.channel};
    traffic_.send_message(delivery.session, reply, traffic_.make_payload(reply));
  }

  const std::scoped_lock lock(mutex_);
  if (paused_channels_.contains({record.session_id, record.channel})) record.flags |= kPausedDeliveryFlag;
  const bool is_withheld = withholdings_[{record.peer_index, record.channel}].end_time > Clock::now();
  const auto hold_delivery = [&] {
    return HeldDelivery{delivery.session, delivery.message.payload, delivery.defer_confirmation(), &record,
                        header.spec};
  };
  if (peers_to_abandon_.erase(record.peer_index) > 0) record.flags |= kAbandonedFlag;
  if (header.spec.action == Action::forward && header.spec.remaining_hops > 0 &&
      (!increments_channel_ || record.channel < last_ring_channel_)) {
    forward_delivery(delivery, header, hold_delivery());
  } else if (is_withheld || header.spec.pattern_offset % 100 < token_percent_) {
    schedule_release(hold_delivery(), record.peer_index);
  } else if (delivery.is_call() || (record.flags & kAbandonedFlag) != 0) {
    HeldDelivery held = hold_delivery();
    release_delivery(held);
  } else {
    record.release_ns = get_time_ns();
  }
  record.end_ns = get_time_ns();
}

void Receiver::forward_delivery(const seqlink::Delivery& delivery, const TrafficHeader& header,
                                HeldDelivery held) {
  --held.spec.remaining_hops;
  const std::string& next_hop_name = forward_names_[held.spec.pattern_offset % forward_names_.size()];
  const auto next_hop = delivery.session.get_messenger().open_session(next_hop_name);
  if (next_hop && increments_channel_) {
    ++held.spec.channel;
    traffic_.forward_message(delivery, header, *next_hop, held.spec);
  } else if (next_hop) {
    const auto result = traffic_.send_message(*next_hop, held.spec, held.payload);
    if (!result && result.error() == seqlink::ErrorCode::would_block) {
      pause_channel(held);
      blocked_forwards_[next_hop->get_id()].push_back(std::move(held));
      return;
    }
  }
  release_delivery(held);
}

void Receiver::schedule_release(HeldDelivery held, std::uint32_t peer_index) {
  const Withholding& withholding = withholdings_[{peer_index, held.spec.channel}];
  const seqlink::TimePoint now = Clock::now();
  if (withholding.end_time > now && withholding.pauses_delivery) pause_channel(held);
  // The varying delay releases tokens out of order.
  const auto release_time = std::max(now, withholding.end_time) + held.spec.pattern_offset % 3001 * 1us;
  deliveries_by_release_time_.emplace(release_time, std::move(held));
  release_condition_.notify_one();
}

void Receiver::pause_channel(HeldDelivery& held) {
  held.is_paused = true;
  paused_channels_.emplace(held.session.get_id(), held.spec.channel);
  held.session.pause_delivery(held.spec.channel);
}

void Receiver::release_delivery(HeldDelivery& held) {
  held.payload = {};
  if ((held.record->flags & kAbandonedFlag) == 0) {
    held.record->release_ns = get_time_ns();
    if (held.confirmation.is_call()) {
      const auto result = held.confirmation.reply(
          traffic_.make_call_reply({held.record->origin_process_id, held.record->origin_slot, held.spec}));
      held.record->result = result ? kOkResult : encode_error(result.error());
    }
    held.confirmation.confirm();
  }
  if (held.is_paused) {
    paused_channels_.erase({held.session.get_id(), held.spec.channel});
    held.session.resume_delivery(held.spec.channel);
  }
}

void Receiver::handle_writable(const seqlink::Session& session) {
  TrafficRecord& record = traffic_.start_record(session);
  Traffic::publish_record(record, TrafficKind::writable);
  const std::scoped_lock lock(mutex_);
  std::deque<HeldDelivery> still_blocked;
  for (HeldDelivery& held : blocked_forwards_[session.get_id()]) {
    const auto result = traffic_.send_message(session, held.spec, held.payload);
    if (!result && result.error() == seqlink::ErrorCode::would_block) {
      still_blocked.push_back(std::move(held));
    } else {
      release_delivery(held);
    }
  }
  blocked_forwards_[session.get_id()] = std::move(still_blocked);
  record.end_ns = get_time_ns();
}

void Receiver::handle_connection_change(const seqlink::Session& session,
                                        const seqlink::ConnectionChange& change) {
  TrafficRecord& record = traffic_.start_record(session);
  record.result = change.state == seqlink::ConnectionState::connected ? kOkResult : kPendingResult;
  record.flags = change.state == seqlink::ConnectionState::replaying ? kReplayingFlag : 0;
  record.end_ns = get_time_ns();
  Traffic::publish_record(record, TrafficKind::connection_change);
}

void Receiver::handle_reset(const seqlink::Session& session, const seqlink::ResetNotice& notice) {
  const std::uint64_t start_ns = get_time_ns();
  Json fields = traffic_.describe_session(session);
  fields["start_ns"] = start_ns;
  fields["reason"] = to_string(notice.reason);
  for (const auto& channel : std::span(notice.channels).first(kCallReplyChannel)) {
    Json unconfirmed = Json::array();
    for (const auto& [sequence, state, message] : channel.unconfirmed) {
      const std::uint32_t slot = traffic_.verify_message(message).value_or(TrafficHeader{}).slot;
      unconfirmed.push_back({sequence.value, slot, state == seqlink::DeliveryState::never_sent});
    }
    fields["channels"].push_back(
        {{"last_confirmed", channel.last_confirmed.value}, {"unconfirmed", std::move(unconfirmed)}});
  }
  write_event("reset", std::move(fields));

  const std::scoped_lock lock(mutex_);
  for (HeldDelivery& held : blocked_forwards_[session.get_id()]) release_delivery(held);
  blocked_forwards_.erase(session.get_id());
}

void Receiver::run_worker(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (release_condition_.wait(lock, stop_token, [&] { return !deliveries_by_release_time_.empty(); }) &&
         !stop_token.stop_requested()) {
    const auto first = deliveries_by_release_time_.begin();
    if (const seqlink::TimePoint release_time = first->first; release_time > Clock::now()) {
      release_condition_.wait_until(lock, std::min(release_time, Clock::now() + 100ms));
      continue;
    }
    release_delivery(first->second);
    deliveries_by_release_time_.erase(first);
  }
}

}  // namespace audit
