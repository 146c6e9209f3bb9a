#include "sending.h"

#include <fmt/core.h>

#include "call_site.h"
#include "common/allocation.h"
#include "messenger/overdraft_scope.h"
#include "messenger/pending_flush.h"
#include "messenger/waiter_scope.h"
#include "receive_tickets.h"
#include "shared_bytes.h"

namespace seqlink::python {
namespace {

// From this size, a copy takes longer than releasing the GIL and taking it again.
constexpr std::size_t kMinUnlockedCopyBytes = std::size_t{1} << 20;
// Below this size, a copy costs less than a release on another thread.
constexpr std::size_t kMinSharedBytes = std::size_t{64} << 10;

Error describe_error(const char* operation, const QueueSession& session, ErrorCode code) {
  Error error{code, fmt::format("{} on the session with {}: {}", operation, session.get_peer_name(),
                                to_string(code))};
  if (code != ErrorCode::timed_out) return error;
  const SessionStatus status = session.get_status();
  if (status.connection.state == ConnectionState::disconnected && !status.last_connection_error.empty())
    error.message += fmt::format(" (disconnected: {})", status.last_connection_error);
  return error;
}

void record_send(const QueueSession& session, Channel channel,
                 SequenceNumber sequence = UnreportedSends::kUnknownSequence) {
  if (const auto queue = session.queue.lock())
    queue->get_unreported_sends().record_send(session, channel, sequence);
}

// Calls record_report(unreported_sends) for an error that the caller is about to raise, if the caller is the
// messenger's owner. The error of any other thread, task or job may end in a future that nobody reads. If the
// owner is itself an executor's job, the cancellation of its await prevents or undoes the record.
void record_reported_failure(const QueueSession& session, const auto& record_report) {
  const auto queue = session.queue.lock();
  if (!queue || queue->get_unreported_sends().get_owner_id() != get_caller_id()) return;
  if (const py::object future = find_future_awaiting_caller()) {
    const py::cpp_function undo_record([session](py::handle done_future) {
      if (done_future.attr("cancelled")().cast<bool>()) record_send(session, 0);
    });
    // The job has caught its earlier errors, and a long one must not accumulate callbacks.
    future.attr("remove_done_callback")(py::getattr(future, "_seqlink_undo_record", py::none()));
    future.attr("_seqlink_undo_record") = undo_record;
    if (future.attr("done")().cast<bool>()) return;
    future.attr("add_done_callback")(undo_record);
  }
  record_report(queue->get_unreported_sends());
}

// Returns the error that the caller is about to raise. `code` is of `session` itself, not a peer's rejection.
Error report_error(const char* operation, const QueueSession& session, ErrorCode code) {
  if (code == ErrorCode::session_reset || code == ErrorCode::fenced)
    record_reported_failure(session, [&](UnreportedSends& sends) { sends.record_reset_error(session); });
  return describe_error(operation, session, code);
}

void raise_if_error(const char* operation, const QueueSession& session, const auto& result) {
  if (result) return;
  const Error error = report_error(operation, session, result.error());
  if (error.code == ErrorCode::unavailable) raise_peer_stuck_error(error);
  raise_error(error);
}

bool has_error(const auto& result, ErrorCode code) { return !result && result.error() == code; }

void check_size(const char* parameter, const BufferView& view, std::size_t max_bytes) {
  if (view.get_bytes().size() <= max_bytes) return;
  raise_error({ErrorCode::invalid_argument, fmt::format("{} of {} bytes exceeds {} bytes", parameter,
                                                        view.get_bytes().size(), max_bytes)});
}

// Returns the bytes object whose memory a payload can use, or null. A read-only buffer is not enough, because
// its owner can still change it. A view must cover most of the object, because the send limit counts only the
// view.
PyObject* find_shareable_owner(py::handle object, std::size_t size) {
  if (size < kMinSharedBytes || !restore_memory_reserve()) return nullptr;
  PyObject* owner = PyMemoryView_Check(object.ptr()) ? PyMemoryView_GET_BASE(object.ptr()) : object.ptr();
  if (owner == nullptr || !PyBytes_CheckExact(owner)) return nullptr;
  return static_cast<std::size_t>(PyBytes_GET_SIZE(owner)) <= size + size / 16 ? owner : nullptr;
}

Payload make_segment(py::handle object) {
  if (!PyBytes_CheckExact(object.ptr()) && py::isinstance<QueuedDelivery>(object))
    return object.cast<const QueuedDelivery&>().message.payload;
  const BufferView view(object);
  if (PyObject* owner = find_shareable_owner(object, view.get_bytes().size()))
    return SharedBytes::wrap_object(owner, view.get_bytes());
  const auto copy_bytes = [&] { return Payload::copy_from(view.get_bytes()); };
  return view.get_bytes().size() < kMinUnlockedCopyBytes ? copy_bytes() : call_without_gil(copy_bytes);
}

Payload make_payload(py::handle object) {
  if (!PyTuple_Check(object.ptr())) return make_segment(object);
  std::vector<Payload> segments;
  for (const py::handle segment : object) segments.push_back(make_segment(segment));
  return Payload::gather_segments(segments);
}

// The messages behind a withdrawn call wait until the application has handled its CallResult. A thread or
// task that is about to wait on the session has handled the one that it received last.
void prepare_wait(const QueueSession& session) {
  if (const auto queue = session.queue.lock()) release_holds_of_caller(queue, &session);
}

// The sessions of the same messenger that wait for a CallResult which nobody handles while the caller waits.
std::vector<Session> list_blocked_sessions(const QueueSession& session, std::optional<Channel> channel) {
  const auto queue = session.queue.lock();
  if (!queue) return {};
  return queue->get_withdrawal_holds().list_blocked_sessions(get_receive_ticket(queue), channel);
}

// Calls try_operation(timeout) until its result is not timed_out.
auto wait_for_result(const char* operation, const QueueSession& session, std::optional<Channel> channel,
                     std::optional<double> timeout, const auto& try_operation) {
  decltype(try_operation(Duration{})) result;
  retry_until_timeout(
      timeout, [&](Duration wait_timeout) { result = try_operation(wait_timeout); },
      [&] {
        if (!has_error(result, ErrorCode::timed_out)) return true;
        // The owner of a hold may have ended meanwhile.
        if (const auto queue = session.queue.lock())
          queue->get_withdrawal_holds().release_read_holds(nullptr, &session);
        if (std::ranges::count(list_blocked_sessions(session, channel), session) > 0) {
          raise_error({ErrorCode::would_block,
                       fmt::format("{} on the session with {} waits for the program to receive and handle "
                                   "the CallResult of a withdrawn call",
                                   operation, session.get_peer_name())});
        }
        return false;
      });
  return result;
}

// Calls try_operation(0) with the GIL, and waits without it only if the send limit is reached. Returns
// unavailable if some of that memory waits behind a withdrawn call, and so for the caller itself.
auto wait_for_memory(const QueuedDelivery& source, const QueueSession& target, Channel channel,
                     std::optional<double> timeout, const auto& try_operation) {
  auto result = try_operation(Duration::zero());
  if (!has_error(result, ErrorCode::timed_out)) return result;
  prepare_wait(target);
  const auto try_overdraft = [&] {
    const auto queue = target.queue.lock();
    if (!queue || !queue->try_grant_overdraft(source.message.channel, target, channel)) return false;
    const detail::OverdraftScope overdraft_scope;
    auto overdraft_result = try_operation(Duration::zero());
    if (!overdraft_result) return false;  // Waiting can still succeed.
    result = std::move(overdraft_result);
    return true;
  };
  if (try_overdraft()) return result;
  retry_until_timeout(
      timeout, [&](Duration wait_timeout) { result = try_operation(wait_timeout); },
      [&] {
        if (!has_error(result, ErrorCode::timed_out) || try_overdraft()) return true;
        for (const Session& session : list_blocked_sessions(target, std::nullopt)) {
          if (session.get_status().deferred_bytes > 0) result = tl::unexpected(ErrorCode::unavailable);
        }
        return has_error(result, ErrorCode::unavailable);
      });
  return result;
}

// After would_block, waits up to `timeout` for a writable event, and returns timed_out.
CallHandle try_call_or_wait(const QueueSession& session, Duration timeout, const auto& try_call) {
  const auto queue = session.queue.lock();
  // Without a queue the messenger has shut down, so the first attempt is final.
  const std::uint64_t writable_count = queue ? queue->get_writable_count() : 0;
  CallHandle call = try_call();
  if (!queue || !has_error(call, ErrorCode::would_block)) return call;
  queue->wait_for_writable(writable_count, timeout);
  return tl::unexpected(ErrorCode::timed_out);
}

// The low limit of send_wait assumes that its thread loses nothing by waiting. So the thread that receives
// gets the limit of send as soon as the peer's events wait for it.
SendResult try_send_or_wait(const QueueSession& session, const Message& message, Duration timeout) {
  const auto queue = session.queue.lock();
  if (!queue || !queue->is_caller_receiver()) return session.send_wait(message, timeout);
  for (const TimePoint deadline = Clock::now() + timeout; Clock::now() < deadline;) {
    const std::uint64_t writable_count = queue->get_writable_count();
    const bool is_waiter = !queue->has_many_events(session, message.channel);
    const detail::WaiterScope waiter_scope(is_waiter);
    if (const SendResult result = session.send(message); !has_error(result, ErrorCode::would_block))
      return result;
    queue->wait_for_writable(writable_count, deadline - Clock::now(), is_waiter ? &session : nullptr,
                             message.channel);
  }
  return session.send_wait(message, Duration::zero());
}

// `timeout` covers the wait for queue space, and then the wait for the reply.
CallHandle send_request(const QueueSession& session, const Message& request, double timeout,
                        const CallCallback& callback) {
  const TimePoint deadline = Clock::now() + convert_seconds("timeout", timeout);
  const auto try_call = [&] { return session.call(request, deadline - Clock::now(), callback); };
  CallHandle call = try_call();
  if (has_error(call, ErrorCode::would_block)) {
    prepare_wait(session);
    call = wait_for_result("call", session, request.channel, timeout, [&](Duration wait_timeout) {
      return try_call_or_wait(session, wait_timeout, try_call);
    });
  }
  raise_if_error("call", session, call);
  return call;
}

// Runs start_request(callback), which returns a successful handle or raises. Returns the call's identifier.
std::uint64_t start_queued_call(const QueueSession& session, Channel channel, const auto& start_request) {
  const auto result = std::make_shared<QueuedCallResult>(session, channel);
  CallHandle call = start_request(make_call_callback(result, session.queue, /*confirms_reply=*/false));
  if (const auto queue = session.queue.lock()) queue->add_call(*result, std::move(call));
  return result->call_id;
}

ErrorCode parse_error_code(std::string_view name) {
  for (int value = 0; value <= static_cast<int>(kLastErrorCode); ++value) {
    if (to_string(static_cast<ErrorCode>(value)) == name) return static_cast<ErrorCode>(value);
  }
  raise_error({ErrorCode::invalid_argument, fmt::format("error '{}' is not the name of an ErrorCode", name)});
}

}  // namespace

Channel convert_channel(int channel) {
  if (channel < 0 || channel >= kChannelCount) {
    raise_error(
        {ErrorCode::invalid_argument, fmt::format("channel {} is not in 0..{}", channel, kChannelCount - 1)});
  }
  return static_cast<Channel>(channel);
}

Message make_message(py::handle payload, py::handle header, py::handle metadata, int channel,
                     MapEpoch min_map_epoch) {
  const BufferView header_view(header);
  const BufferView metadata_view(metadata);
  check_size("header", header_view, MessageHeader::kMaxBytes);
  check_size("metadata", metadata_view, kMaxMetadataBytes);
  return {make_payload(payload), MessageHeader(header_view.get_bytes()), convert_channel(channel),
          Payload::copy_from(metadata_view.get_bytes()), min_map_epoch};
}

int get_higher_channel(const QueuedDelivery& delivery, std::optional<int> channel) {
  if (channel && *channel <= delivery.message.channel) {
    raise_error({ErrorCode::invalid_argument, fmt::format("channel {} is not above the delivery's channel {}",
                                                          *channel, delivery.message.channel)});
  }
  return channel.value_or(delivery.message.channel + 1);
}

std::uint64_t send_message(const QueueSession& session, const Message& message,
                           std::optional<double> timeout) {
  SendResult result = [&] {
    const detail::WaiterScope waiter_scope(timeout != 0.0);
    return session.send(message);
  }();
  if (has_error(result, ErrorCode::would_block)) {
    prepare_wait(session);
    if (timeout != 0.0) {
      result = wait_for_result("send", session, message.channel, timeout, [&](Duration wait_timeout) {
        return try_send_or_wait(session, message, wait_timeout);
      });
    }
  }
  raise_if_error("send", session, result);
  record_send(session, message.channel, *result);
  return result->value;
}

void flush_session(const QueueSession& session, std::optional<double> timeout) {
  if (!session.is_reset()) prepare_wait(session);
  const auto queue = session.queue.lock();
  const std::uint64_t send_count = queue ? queue->get_unreported_sends().get_send_count(session) : 0;
  const detail::PendingFlush flush(session);
  const auto result = wait_for_result("flush", session, std::nullopt, timeout, [&](Duration wait_timeout) {
    return flush.wait_for_confirmation(wait_timeout);
  });
  const auto record_outcome = [&](UnreportedSends& sends) { sends.record_outcome(session, send_count); };
  if (!result) {
    record_reported_failure(session, record_outcome);
  } else if (queue) {
    record_outcome(queue->get_unreported_sends());
  }
  raise_if_error("flush", session, result);
}

std::uint64_t start_call(const QueueSession& session, const Message& request, double timeout) {
  return start_queued_call(session, request.channel, [&](const CallCallback& callback) {
    return send_request(session, request, timeout, callback);
  });
}

std::shared_ptr<QueuedDelivery> run_call(const QueueSession& session, const Message& request,
                                         double timeout) {
  // The reply is confirmed on arrival, so that a call that KeyboardInterrupt ends does not reset the session.
  const auto result_queue = std::make_shared<EventQueue>(MessengerConfig());
  const auto result = std::make_shared<QueuedCallResult>(session, request.channel);
  send_request(session, request, timeout, make_call_callback(result, result_queue, /*confirms_reply=*/true));
  std::vector<Event> events;
  retry_until_timeout(
      std::nullopt, [&](Duration wait_timeout) { result_queue->wait_for_event(wait_timeout); },
      [&] { return result_queue->pop_events(events, 1, nullptr); });
  if (result->reply) return result->reply;
  if (!result->is_rejected) raise_error(report_error("call", session, result->error));
  const Error error = describe_error("call", session, result->error);
  // The reason is the peer's text, which may be neither printable nor UTF-8.
  const std::string reason =
      result->rejection_reason.empty() ? "" : fmt::format(": {:?}", result->rejection_reason);
  raise_rejected_error({error.code, fmt::format("{} (rejected by the peer{})", error.message, reason)});
}

void send_or_defer(const QueuedDelivery& delivery, const QueueSession& target, const Message& message,
                   std::optional<double> timeout) {
  raise_if_error("send_or_defer", target,
                 wait_for_memory(delivery, target, message.channel, timeout, [&](Duration max_wait) {
                   return delivery.confirmation.send_or_defer(target, message, max_wait);
                 }));
  record_send(target, message.channel);
}

std::uint64_t call_or_defer(const QueuedDelivery& delivery, const QueueSession& target,
                            const Message& request, double timeout) {
  const TimePoint deadline = Clock::now() + convert_seconds("timeout", timeout);
  return start_queued_call(target, request.channel, [&](const CallCallback& callback) {
    CallHandle call = wait_for_memory(delivery, target, request.channel, timeout, [&](Duration max_wait) {
      return delivery.confirmation.call_or_defer(target, request, deadline - Clock::now(), callback,
                                                 max_wait);
    });
    raise_if_error("call_or_defer", target, call);
    return call;
  });
}

// A failure that the requester learns of by itself raises nothing, so that it cannot end a server's loop.
bool send_reply(const QueuedDelivery& delivery, py::handle payload, py::handle header, py::handle metadata,
                std::optional<int> channel, std::uint64_t min_map_epoch, std::optional<double> timeout) {
  const DeferredConfirmation& request = delivery.confirmation;
  const bool had_ended =
      delivery.session.is_reset() && delivery.session.get_status().last_reset_reason != ResetReason::evicted;
  const Message message =
      make_message(payload, header, metadata, get_higher_channel(delivery, channel), {min_map_epoch});
  const auto result = wait_for_memory(delivery, delivery.session, message.channel, timeout,
                                      [&](Duration max_wait) { return request.reply(message, max_wait); });
  if (has_error(result, ErrorCode::unavailable) && request.is_call()) {
    request.reject(ErrorCode::unavailable);
  } else if (had_ended || !has_error(result, ErrorCode::session_reset)) {
    raise_if_error("reply", delivery.session, result);
  }
  if (!result) return false;
  record_send(delivery.session, message.channel);
  if (const auto queue = delivery.session.queue.lock()) queue->record_reply(delivery, message);
  return true;
}

bool reject_call(const QueuedDelivery& delivery, std::string_view error_name) {
  const auto result = delivery.confirmation.reject(parse_error_code(error_name));
  if (has_error(result, ErrorCode::already_exists) || has_error(result, ErrorCode::session_reset))
    return false;
  raise_if_error("reject", delivery.session, result);
  record_send(delivery.session, 0);  // It must be flushed, whichever channel it takes.
  return true;
}

}  // namespace seqlink::python
