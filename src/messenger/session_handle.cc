#include "messenger/session_handle.h"

#include "common/deadline.h"
#include "messenger/pending_delivery.h"
#include "messenger/runtime.h"

namespace seqlink::detail {

SessionHandle::~SessionHandle() {
  if (fork_detector.is_in_child()) leak_object(std::move(link));
}

SendResult SessionHandle::try_send(session::Peer& peer, const Message& message) {
  if (message.channel < kChannelCount && get_deferred_count(message.channel) > 0 && !reset_reason) {
    // The first deferred message was refused, so a writable event follows for this message too.
    const bool is_too_large =
        message.payload.size() > link->get_runtime().get_max_message_bytes(message.channel) ||
        message.metadata.size() > kMaxMetadataBytes;
    return tl::unexpected(is_too_large ? ErrorCode::message_too_large : ErrorCode::would_block);
  }
  return peer.send_message(*this, message);
}

void SessionHandle::set_application_pause(session::Peer& peer, Channel channel, bool is_paused) {
  SEQLINK_ASSERT(channel < kChannelCount, "channel {}", channel);
  pause_states_[channel].is_paused_by_application = is_paused;
  update_pause(peer, channel);
}

void SessionHandle::add_deferrals(session::Peer& peer, Channel channel, int count_change) {
  pause_states_[channel].deferral_count += count_change;
  update_pause(peer, channel);
}

void SessionHandle::update_pause(session::Peer& peer, Channel channel) {
  const PauseState& state = pause_states_[channel];
  peer.set_paused(*this, channel, state.is_paused_by_application || state.deferral_count != 0);
}

std::string_view SessionHandle::describe_stall_cause(Channel channel) const {
  if (pause_states_[channel].is_paused_by_application) return "pause_delivery is in effect";
  if (pause_states_[channel].deferral_count != 0) return "a deferred message waits for queue space";
  return "the application has not confirmed it";
}

Expected<void, ErrorCode> SessionHandle::send_or_defer(const Message& message, PendingDelivery& source) {
  const SendResult result = link->send_message(*this, message, std::nullopt);
  if (result) return {};
  if (result.error() != ErrorCode::would_block) return tl::unexpected(result.error());
  Message deferred_message = message;
  return submit_message(deferred_message, &source, nullptr);
}

Expected<void, ErrorCode> SessionHandle::start_call(Message request, Duration timeout, CallCallback callback,
                                                    PendingDelivery* source) {
  if (!callback) return tl::unexpected(ErrorCode::invalid_argument);
  // The reply needs a higher channel.
  if (request.channel >= kChannelCount - 1) return tl::unexpected(ErrorCode::invalid_argument);
  NewCall call{make_deadline(timeout), std::move(callback)};
  const auto result = submit_message(request, nullptr, &call);
  if (result || result.error() != ErrorCode::would_block || source == nullptr) return result;
  return submit_message(request, source, &call);
}

Expected<void, ErrorCode> SessionHandle::submit_message(Message& message, PendingDelivery* source,
                                                        NewCall* call) {
  // The deferral begins first, because the dispatch thread may end it as soon as the message is queued.
  if (source != nullptr) source->begin_deferral();
  SendResult result;
  bool is_deferred = false;
  link->update_peer([&](session::Peer& peer) {
    if (call != nullptr) message.call_tag = session::make_request_tag(calls_.allocate_id(), call->deadline);
    result = try_send(peer, message);
    is_deferred = source != nullptr && !result && result.error() == ErrorCode::would_block;
    if (is_deferred) {
      if (!deferred_queues_) deferred_queues_ = std::make_unique<DeferredQueues>();
      (*deferred_queues_)[message.channel].push_back({message, source->shared_from_this()});
    }
    if (call != nullptr && (result || is_deferred)) {
      calls_.add_call(session::get_call_id(message.call_tag), call->deadline, std::move(call->callback));
      update_call_timer();
    }
  });
  if (is_deferred) return {};
  if (source != nullptr) source->end_deferral();
  if (!result) return tl::unexpected(result.error());
  return {};
}

void SessionHandle::send_deferred_messages() {
  std::vector<std::shared_ptr<PendingDelivery>> sources;
  link->update_peer([&](session::Peer& peer) {
    if (!deferred_queues_) return;
    // Higher channels first: their messages complete work that is already in progress.
    for (auto queue = deferred_queues_->rbegin(); queue != deferred_queues_->rend(); ++queue) {
      while (!queue->empty()) {
        const SendResult result = peer.send_message(*this, (*queue)[0].message);
        // The peer's limit is unknown until the session first connects.
        if (!result && result.error() == ErrorCode::message_too_large)
          peer.close_session(*this, ResetReason::message_too_large, Clock::now());
        if (!result) break;  // A writable event or the reset follows.
        sources.push_back(queue->pop_front().source);
        has_writable_event |= queue->empty();  // Wakes a send_wait that the queue has blocked.
      }
    }
    if (!sources.empty()) session::Peer::request_confirmation(*this);  // A flush may wait for them.
  });
  for (const auto& source : sources) source->end_deferral();
}

void SessionHandle::return_deferred_messages(ResetNotice& notice) {
  const auto queues = link->inspect_peer([&](const session::Peer&) {
    for (Channel channel = 0; channel < kChannelCount; ++channel)
      has_lost_messages |= get_deferred_count(channel) > 0;
    return std::move(deferred_queues_);
  });
  if (!queues) return;
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    auto& [last_confirmed, unconfirmed] = notice.channels[channel];
    while (!(*queues)[channel].empty()) {
      DeferredMessage deferred = (*queues)[channel].pop_front();
      const SequenceNumber sequence{last_confirmed.value + unconfirmed.size() + 1};
      unconfirmed.push_back({sequence, DeliveryState::never_sent, std::move(deferred.message)});
      deferred.source->end_deferral();
    }
  }
}

CallCallback SessionHandle::take_callback(CallId call_id) {
  return link->inspect_peer([&](const session::Peer&) { return calls_.take_callback(call_id); });
}

void SessionHandle::fail_calls(TimePoint max_deadline, ErrorCode error) {
  std::vector<CallCallback> callbacks = link->inspect_peer([&](const session::Peer&) {
    auto expired_callbacks = calls_.take_expired_callbacks(max_deadline);
    link->get_loop().cancel_task(std::exchange(call_timer_, {.time = TimePoint::max()}));
    update_call_timer();
    return expired_callbacks;
  });
  for (CallCallback& callback : callbacks) {
    CallResult result(tl::unexpect, error);
    std::exchange(callback, nullptr)(result);
  }
}

void SessionHandle::update_call_timer() {
  const TimePoint deadline = calls_.get_next_deadline();
  if (deadline >= call_timer_.time) return;
  EventLoop& loop = link->get_loop();
  loop.cancel_task(call_timer_);
  call_timer_ = loop.schedule_task(deadline, [weak_handle = weak_from_this()] {
    if (const auto handle = weak_handle.lock()) handle->fail_calls(Clock::now(), ErrorCode::timed_out);
  });
}

}  // namespace seqlink::detail
