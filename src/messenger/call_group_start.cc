// The start of a group and of its calls.
#include <algorithm>

#include "common/allocation.h"
#include "common/fallback_memory.h"
#include "common/result.h"
#include "messenger/call_group.h"
#include "messenger/event_dispatch.h"
#include "messenger/pending_delivery.h"
#include "messenger/runtime.h"

namespace seqlink {

Result<CallGroupHandle> call_group(std::span<const CallTarget> targets, CallGroupOptions options,
                                   CallGroupCallback callback) {
  return detail::CallGroup::start_group(nullptr, targets, std::move(options), std::move(callback));
}

Result<CallGroupHandle> call_group(const DeliveryContext& source, std::span<const CallTarget> targets,
                                   CallGroupOptions options, CallGroupCallback callback) {
  return detail::CallGroup::start_group(&source, targets, std::move(options), std::move(callback));
}

namespace detail {
namespace {

template <typename... Arguments>
tl::unexpected<Error> make_argument_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::invalid_argument, fmt::format(format, std::forward<Arguments>(arguments)...));
}

Result<void> check_options(const CallGroupOptions& options, std::size_t target_count, bool has_callback) {
  if (target_count == 0) return make_argument_error("call_group: targets is empty");
  if (!has_callback) return make_argument_error("call_group: callback is empty");
  if (options.required_count > target_count) {
    return make_argument_error("call_group: required_count {} exceeds the {} targets", options.required_count,
                               target_count);
  }
  if (options.timeout <= Duration::zero())
    return make_argument_error("call_group: timeout {} ns is not positive", options.timeout.count());
  if (!options.on_other_result && (options.choose_spare || options.required_count < target_count)) {
    return make_argument_error(
        "call_group: on_other_result is required with choose_spare, or a required_count below the {} targets",
        target_count);
  }
  return {};
}

PendingDelivery* find_implicit_source(std::span<const CallTarget> targets) {
  PendingDelivery* source = get_running_delivery();
  const auto is_forward = [&](const CallTarget& target) { return target.request.channel > source->channel; };
  return source != nullptr && std::ranges::all_of(targets, is_forward) ? source : nullptr;
}

}  // namespace

// A deferred call keeps this until it is accepted or has ended.
class CallGroup::AcceptanceHold {
 public:
  AcceptanceHold(std::weak_ptr<CallGroup> group, std::size_t index)
      : group_(std::move(group)), index_(index) {}
  AcceptanceHold(const AcceptanceHold&) = delete;
  AcceptanceHold& operator=(const AcceptanceHold&) = delete;
  ~AcceptanceHold() {
    if (const std::shared_ptr<CallGroup> group = group_.lock()) group->handle_acceptance(index_);
  }

  void record_refusal() { group_.reset(); }

 private:
  std::weak_ptr<CallGroup> group_;
  const std::size_t index_;
};

Result<CallGroupHandle> CallGroup::start_group(const DeliveryContext* context,
                                               std::span<const CallTarget> targets,
                                               CallGroupOptions&& options, CallGroupCallback&& callback) {
  if (options.required_count == 0) options.required_count = targets.size();
  SEQLINK_RETURN_IF_ERROR(check_options(options, targets.size(), callback != nullptr));
  if (context != nullptr && !context->state_) return make_argument_error("call_group: source is empty");
  PendingDelivery* const source = context != nullptr ? context->state_.get() : find_implicit_source(targets);
  // A forward frees memory, so it may use the reserve.
  if (!restore_memory_reserve() && (source == nullptr || !can_allocate_memory()))
    return make_allocation_error();
  SEQLINK_RETURN_IF_ERROR(check_targets(targets, source));
  if (source == nullptr && !try_admit_group(targets, options)) {
    return make_error(ErrorCode::would_block, "call_group: fewer than required_count targets have room");
  }
  Runtime& runtime = get_handle(targets[0].session).link->get_runtime();
  Shard* shard = Shard::get_current();
  if (shard == nullptr && source != nullptr) shard = &source->handle->link->get_shard();
  if (shard == nullptr || !runtime.has_shard(*shard)) shard = &runtime.get_first_shard();
  {
    const FallbackScope fallback_scope;
    const auto group =
        std::allocate_shared<CallGroup>(RecyclingAllocator<CallGroup>(), shard->get_call_groups(),
                                        targets.size(), std::move(options), std::move(callback), source);
    group->origin_ = get_forward_origin(source);
    if (group->start_targets(targets, source)) return CallGroupHandle(group);
  }
  return make_error(ErrorCode::shutting_down, "call_group: the messenger has shut down");
}

Result<void> CallGroup::check_target(const CallTarget& target, const Runtime* runtime,
                                     const PendingDelivery* source) {
  if (!target.session) return make_argument_error("session is empty");
  const Runtime& own_runtime = get_handle(target.session).link->get_runtime();
  if (runtime != nullptr && &own_runtime != runtime)
    return make_argument_error("session belongs to another messenger than the first target");
  const Message& request = target.request;
  if (request.channel >= kChannelCount - 1)
    return make_argument_error("channel {} leaves no higher channel for the reply", request.channel);
  if (source != nullptr && request.channel <= source->channel)
    return make_argument_error("channel {} is not above the source's {}", request.channel, source->channel);
  const std::size_t max_bytes = own_runtime.get_max_message_bytes(request.channel);
  if (request.payload.size() <= max_bytes && request.metadata.size() <= kMaxMetadataBytes) return {};
  return make_error(
      ErrorCode::message_too_large,
      fmt::format("{} payload and {} metadata bytes exceed the limits of {} and {}", request.payload.size(),
                  request.metadata.size(), max_bytes, kMaxMetadataBytes));
}

Result<void> CallGroup::check_targets(std::span<const CallTarget> targets, const PendingDelivery* source) {
  const Runtime* runtime = nullptr;
  for (std::size_t index = 0; index < targets.size(); ++index) {
    if (const Result<void> result = check_target(targets[index], runtime, source); !result) {
      return make_error(result.error().code,
                        fmt::format("call_group: target {}: {}", index, result.error().message));
    }
    const PeerLink& link = *get_handle(targets[index].session).link;
    runtime = &link.get_runtime();
    for (std::size_t other = 0; other < index; ++other) {
      if (get_handle(targets[other].session).link->get_name() == link.get_name())
        return make_argument_error("call_group: targets {} and {} are both {}", other, index,
                                   link.get_name());
    }
  }
  if (source != nullptr)
    SEQLINK_RETURN_IF_ERROR(
        source->handle->link->get_runtime().get_fork_detector().check_process("call_group"));
  return runtime->get_fork_detector().check_process("call_group");
}

// A call cannot be taken back, so this precedes the first one. It asks only the channels that have refused a
// call, which has then been deferred.
bool CallGroup::try_admit_group(std::span<const CallTarget> targets, const CallGroupOptions& options) {
  const FallbackScope fallback_scope;
  const auto is_admitted = [&](const CallTarget& target) {
    SessionHandle& handle = get_handle(target.session);
    return (options.choose_spare && !handle.link->is_available()) || handle.try_admit_call(target.request);
  };
  return std::cmp_greater_equal(std::ranges::count_if(targets, is_admitted), options.required_count);
}

bool CallGroup::start_targets(std::span<const CallTarget> targets, PendingDelivery* source) {
  const MutexLock lock(scheduler_.mutex);
  if (!scheduler_.try_begin_start()) return false;
  scheduler_.add_group(shared_from_this(), targets.size());
  for (const CallTarget& target : targets) {
    state_.add_call(get_handle(target.session).link->get_name());
    add_timed_call(target, start_time_);
  }
  if (record_verdicts()) schedule_advance({});
  start_calls(0, targets, source, start_time_);
  scheduler_.end_start();
  return true;
}

void CallGroup::add_timed_call(const CallTarget& target, TimePoint now) {
  CallGroupScheduler::Detector& detector = scheduler_.use_detector(target.request);
  calls_.push_back({.session = target.session,
                    .detector = &detector,
                    .ticket = detector.add_call({this, calls_.size()}, now),
                    .channel = target.request.channel});
  scheduler_.update_timer(detector);
}

// Only calls with room start at first, so that the others hold the source only if the group needs them.
void CallGroup::start_calls(std::size_t first_index, std::span<const CallTarget> targets,
                            PendingDelivery* source, TimePoint now) {
  struct Start {
    CallIdResult id;
    bool is_session_connected;
  };
  std::vector<Start, RecyclingAllocator<Start>> starts;
  starts.reserve(targets.size());
  const bool needs_every_call = first_index > 0 || targets.size() == options_.required_count;
  scheduler_.mutex.unlock();
  for (const CallTarget& target : targets) {
    CallAttempt attempt(target.request, now, deadline_, make_call_callback(first_index + starts.size()),
                        source);
    if (!attempt.request.origin) attempt.request.origin = origin_;
    attempt.is_source_waiting = needs_every_call;
    starts.push_back({get_handle(target.session).try_start_call(attempt), attempt.is_session_connected});
  }
  scheduler_.mutex.lock();
  for (std::size_t offset = 0; offset < starts.size(); ++offset) {
    Call& call = calls_[first_index + offset];
    call.is_sample = starts[offset].is_session_connected;
    if (!starts[offset].id) continue;
    call.id = *starts[offset].id;
    state_.record_acceptance(first_index + offset);
  }
  for (std::size_t offset = 0; offset < starts.size(); ++offset) {
    const std::size_t index = first_index + offset;
    if (const CallIdResult& id = starts[offset].id; !id && flow::is_refusal(id.error())) {
      defer_call(index, targets[offset], source, now);
    } else if (!id) {
      refuse_call(index, targets[offset].request.channel, id.error());
    }
    update_call(index);
  }
  release_source();
}

void CallGroup::defer_call(std::size_t index, const CallTarget& target, PendingDelivery* source,
                           TimePoint now) {
  const bool is_holding = state_.try_hold_source(index);
  scheduler_.mutex.unlock();
  SessionHandle& handle = get_handle(target.session);
  handle.record_refusal(target.request.channel);
  CallAttempt attempt(target.request, now, deadline_, make_call_callback(index),
                      is_holding ? source : nullptr);
  if (!attempt.request.origin) attempt.request.origin = origin_;
  CallIdResult id;
  if (is_holding) {
    const auto hold = std::make_shared<AcceptanceHold>(weak_from_this(), index);
    id = handle.defer_call(attempt, kDefaultMaxWait, hold);
    if (!id) hold->record_refusal();
  } else {
    id = handle.defer_optional_call(attempt);
  }
  scheduler_.mutex.lock();
  if (!id) return refuse_call(index, target.request.channel, id.error());
  calls_[index].id = *id;
}

void CallGroup::start_spare(const session::CallGroupState::SpareNeed& need, const CallTarget& spare) {
  const Runtime& runtime = get_handle(calls_[0].session).link->get_runtime();
  scheduler_.mutex.unlock();
  const Result<void> validity = check_target(spare, &runtime, source_.get());
  const bool is_overloaded =
      validity && need.needs_budget() && spare.session.is_overloaded(spare.request.channel);
  scheduler_.mutex.lock();
  std::optional<ErrorCode> error;
  if (!validity) {
    error = validity.error().code;
  } else if (!state_.is_pending()) {
    error = ErrorCode::cancelled;
  } else if (!state_.can_call_peer(spare.session.get_peer_name()) ||
             std::ranges::count(calls_, spare.session, &Call::session) > 0) {
    error = ErrorCode::invalid_argument;
  } else if (is_overloaded) {
    error = ErrorCode::would_block;
  }
  if (error) {
    const std::size_t index = state_.add_spare(need, {});
    const bool has_channel = spare.session && spare.request.channel < kChannelCount;
    calls_.push_back({.session = spare.session});
    return has_channel ? refuse_call(index, spare.request.channel, *error) : post_refusal(index, *error);
  }
  scheduler_.record_spare(need.cause == SpareCause::late);
  const std::size_t index = state_.add_spare(need, spare.session.get_peer_name());
  const TimePoint now = Clock::now();
  add_timed_call(spare, now);
  std::ignore = record_verdicts();
  start_calls(index, {&spare, 1}, source_.get(), now);
}

void CallGroup::refuse_call(std::size_t index, Channel channel, ErrorCode error) {
  SessionHandle& handle = get_handle(calls_[index].session);
  scheduler_.mutex.unlock();
  bool is_withdrawn = false;
  handle.link->update_peer([&](session::Peer& peer) {
    is_withdrawn = peer.add_withdrawn_call(handle, channel, make_call_callback(index), error);
  });
  scheduler_.mutex.lock();
  if (!is_withdrawn) post_refusal(index, error);
}

void CallGroup::post_refusal(std::size_t index, ErrorCode error) {
  scheduler_.post_report([this, index, error] {
    CallResult result(error, CallFailure::never_sent, nullptr);
    handle_result(index, result);
  });
}

// The scheduler owns the group until this has run. It is small enough to need no allocation.
CallCallback CallGroup::make_call_callback(std::size_t index) {
  return [this, index](CallResult& result) { handle_result(index, result); };
}

}  // namespace detail
}  // namespace seqlink
