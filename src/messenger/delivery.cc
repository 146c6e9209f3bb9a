// The public Delivery and DeferredConfirmation, and their shared state.
#include "common/allocation.h"
#include "common/client_id.h"
#include "common/fallback_memory.h"
#include "common/payload_memory.h"
#include "common/result.h"
#include "messenger/event_dispatch.h"
#include "messenger/peer_link.h"
#include "messenger/pending_delivery.h"
#include "messenger/runtime.h"

namespace seqlink {
namespace detail {

using session::ReleasedBy;

namespace {

constexpr Duration kMaxCoarseClockLag = std::chrono::milliseconds(20);  // Two ticks at the lowest rate.

// Clock, as of the kernel's last tick. It costs a fraction of Clock::now().
TimePoint read_coarse_clock() {
  timespec time{};
  ::clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
}

}  // namespace

PendingDelivery::PendingDelivery(std::shared_ptr<SessionHandle> session_handle,
                                 SequenceNumber message_sequence, const Message& message)
    : handle(std::move(session_handle)),
      sequence(message_sequence),
      call_id(session::is_request_tag(message.call_tag) ? session::get_call_id(message.call_tag)
                                                        : session::CallId{}),
      deadline(message.call_tag.deadline),
      origin(message.origin),
      channel(message.channel),
      cost_(static_cast<std::uint32_t>(flow::get_message_cost(message))),
      arrival_time_(message.call_tag.start_time),
      dispatch_time_(call_id.value != 0 ? read_coarse_clock() : TimePoint()) {}

PendingDelivery::~PendingDelivery() {
  if (call_id.value != 0 && !has_answer && !handle->fork_detector.is_in_child())
    record_call_if_slow("unanswered");
  if (is_released_ || handle->fork_detector.is_in_child()) return;
  const FallbackScope fallback_scope;
  handle->link->update_peer([&](session::Peer& peer) {
    peer.close_session(*handle, ResetReason::delivery_abandoned, Clock::now());
    peer.release_message(*handle, channel, sequence);
  });
}

void PendingDelivery::record_call_if_slow(std::string_view result) const {
  const PeerLink& link = *handle->link;
  session::SlowCallLog& slow_calls = *link.get_shard().get_peer_settings().slow_calls;
  if (!slow_calls.is_slow(arrival_time_, read_coarse_clock() + kMaxCoarseClockLag)) return;
  // With the coarse clock, a call could appear shorter than the calls that its handler has waited for.
  const TimePoint now = Clock::now();
  if (!slow_calls.is_slow(arrival_time_, now)) return;
  const FallbackScope fallback_scope;
  const TimePoint dispatch_time = std::max(arrival_time_, dispatch_time_);
  slow_calls.record_call(
      link.get_name(),
      {.is_incoming = true,
       .channel = channel,
       .start_time = arrival_time_,
       .stage_times = {Duration(), Duration(), dispatch_time - arrival_time_, now - dispatch_time},
       .result = result});
}

void PendingDelivery::confirm_message() {
  if (handle->fork_detector.is_in_child()) return;
  const FallbackScope fallback_scope;
  const ReleasedBy released_by = get_running_delivery() == this ? ReleasedBy::handler : ReleasedBy::worker;
  bool is_finished = false;
  const auto submit_release = [&](SubmissionQueue& queue) {
    is_confirmed_ = true;
    if (try_mark_released()) queue.submit_release(channel, sequence, released_by);
    is_finished = is_released_;
  };
  if (released_by == ReleasedBy::worker && handle->link->try_submit(*handle, nullptr, submit_release) &&
      is_finished)
    return;
  handle->link->update_peer([&](session::Peer& peer) {
    is_confirmed_ = true;
    if (try_mark_released()) {
      peer.release_message(*handle, channel, sequence, released_by);
    } else if (!is_released_) {
      peer.record_confirmation(*handle, channel, sequence);
    }
  });
}

bool PendingDelivery::is_fenced() const {
  PeerLink& link = *handle->link;
  if (link.is_fenced(*handle)) return true;
  if (!origin) return false;
  MapEpochSource& map = link.get_runtime().get_map_epoch_source();
  if (map.has_stopped_following()) {
    Session(handle).close();  // Its client may be innocent, so its sender must not get a confirmation.
    return true;
  }
  // A client's own link decides on its messages, and ends its session first.
  return map.get_fence_history().is_fenced(origin) && get_client_id(link.get_name()).empty();
}

void PendingDelivery::end_deferral(session::Peer& peer) {
  --deferral_count_;
  if (try_mark_released()) peer.release_message(*handle, channel, sequence, ReleasedBy::worker);
}

bool PendingDelivery::try_mark_released() {
  if (!is_confirmed_ || deferral_count_ > 0 || std::exchange(is_released_, true)) return false;
  source_.reset();
  tenant_charge.release_request();
  return true;
}

std::weak_ptr<const flow::MessageSource> PendingDelivery::get_source() {
  const PeerLink& link = *handle->link;
  return link.run_locked([&] {
    if (!source_ && !is_released_) {
      const flow::MemoryBudget& inbox = *link.get_shard().get_peer_settings().inbox_budget;
      source_ = std::make_shared<flow::MessageSource>(flow::MessageSource{inbox.get_pressure(), cost_});
    }
    return std::weak_ptr(source_);
  });
}

MessageOrigin get_forward_origin(const PendingDelivery* source) {
  if (source == nullptr) source = get_running_delivery();
  return source != nullptr ? source->origin : MessageOrigin();
}

}  // namespace detail

namespace {

Expected<void, ErrorCode> check_send(const detail::PendingDelivery& source,
                                     const detail::SessionHandle* target, Channel channel) {
  if (target == nullptr || channel <= source.channel) return tl::unexpected(ErrorCode::invalid_argument);
  if (source.handle->fork_detector.is_in_child() || target->fork_detector.is_in_child())
    return tl::unexpected(ErrorCode::used_after_fork);
  // This work frees memory, so it may use the reserve.
  if (!restore_memory_reserve() && !can_allocate_memory())
    return tl::unexpected(ErrorCode::resource_exhausted);
  return {};
}

// A rejection frees memory, so it does without its reason while memory is short.
Payload copy_reason(std::string_view reason) {
  if (reason.empty()) return {};
  std::optional<PayloadBuffer> buffer =
      try_allocate_payload_buffer(std::min(reason.size(), kMaxRejectionReasonBytes));
  if (!buffer) return {};
  std::memcpy(buffer->get_bytes().data(), reason.data(), buffer->get_bytes().size());
  return std::move(*buffer).to_payload();
}

// A call has at most one answer, which is a reply or a rejection.
Expected<void, ErrorCode> send_answer(detail::PendingDelivery& call, const Message& answer,
                                      Duration max_wait) {
  if (call.has_answer.exchange(true)) return tl::unexpected(ErrorCode::already_exists);
  call.tenant_charge.release_request();
  const auto result = call.handle->send_or_defer(answer, call, max_wait);
  if (!result) call.has_answer = false;
  if (result) call.record_call_if_slow(session::is_rejection_tag(answer.call_tag) ? "rejected" : "replied");
  return result;
}

}  // namespace

Expected<void, ErrorCode> DeliveryContext::send_or_defer(const Session& target, const Message& message,
                                                         Duration max_wait) const {
  SEQLINK_RETURN_IF_ERROR(check_send(*state_, target.handle_.get(), message.channel));
  const FallbackScope fallback_scope;
  return state_->forward_message(message, [&](const Message& forward) {
    return target.handle_->send_or_defer(forward, *state_, max_wait);
  });
}

CallHandle DeliveryContext::call_or_defer(const Session& target, const Message& request, Duration timeout,
                                          CallCallback callback, Duration max_wait) const {
  SEQLINK_RETURN_IF_ERROR(check_send(*state_, target.handle_.get(), request.channel));
  const FallbackScope fallback_scope;
  return target.handle_->start_call(request, timeout, std::move(callback), state_.get(), max_wait);
}

Expected<void, ErrorCode> DeliveryContext::reply(const Message& message, Duration max_wait) const {
  SEQLINK_RETURN_IF_ERROR(check_send(*state_, state_->handle.get(), message.channel));
  const FallbackScope fallback_scope;
  if (!is_call()) {
    state_->handle->record_reply(state_->channel);
    return state_->handle->send_or_defer(message, *state_, max_wait);
  }
  Message tagged_message = message;
  tagged_message.call_tag = session::make_reply_tag(state_->call_id);
  return send_answer(*state_, tagged_message, max_wait);
}

Expected<void, ErrorCode> DeliveryContext::reject(ErrorCode error, std::string_view reason) const {
  if (!is_call()) return tl::unexpected(ErrorCode::invalid_argument);
  SEQLINK_RETURN_IF_ERROR(check_send(*state_, state_->handle.get(), kChannelCount - 1));
  const FallbackScope fallback_scope;
  const Message rejection = session::make_rejection(state_->call_id, error, copy_reason(reason));
  const Expected<void, ErrorCode> result = send_answer(*state_, rejection, {});
  if (result || result.error() == ErrorCode::session_reset || result.error() == ErrorCode::shutting_down)
    state_->confirm_message();
  return result;
}

bool DeliveryContext::is_call() const { return state_->call_id.value != 0; }

bool DeliveryContext::is_fenced() const { return state_->is_fenced(); }

TimePoint DeliveryContext::get_deadline() const { return state_->deadline; }

void DeferredConfirmation::confirm() const { state_->confirm_message(); }

// peer_incarnation is set once, before the first message, so it needs no lock here.
Delivery::Delivery(std::shared_ptr<detail::PendingDelivery> state, Message&& received_message)
    : DeliveryContext(std::move(state)),
      session(state_->handle),
      peer_incarnation(state_->handle->peer_incarnation),
      sequence(state_->sequence),
      message(std::move(received_message)) {
  message.call_tag = {};
}

DeferredConfirmation Delivery::defer_confirmation() {
  state_->is_confirmation_deferred = true;
  return DeferredConfirmation(state_);
}

}  // namespace seqlink
