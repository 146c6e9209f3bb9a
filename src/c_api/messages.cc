// Payloads, sessions, calls and deliveries.
//
// The handle of a payload, a session or a call is the address of the C++ object, so a callback borrows one
// without an allocation.
#include <deque>
#include <mutex>

#include "c_api/context.h"
#include "c_api/handlers.h"
#include "common/allocation.h"
#include "seqlink/retry_budget.h"
#include "seqlink/send_batch.h"

using namespace seqlink;
using namespace seqlink::c_api;

static_assert(SEQLINK_CHANNEL_COUNT == kChannelCount);
static_assert(SEQLINK_MAX_HEADER_BYTES == MessageHeader::kMaxBytes);

struct seqlink_retry_budget : RetryBudget {
  using RetryBudget::RetryBudget;
};

namespace {

// No object is larger, so a negative size is refused before anything is allocated.
constexpr std::size_t kMaxBufferBytes = std::size_t{1} << 46;
constexpr std::size_t kMaxSegmentCount = std::size_t{1} << 20;

const Payload* to_object(const seqlink_payload* handle) { return reinterpret_cast<const Payload*>(handle); }
const Session* to_object(const seqlink_session* handle) { return reinterpret_cast<const Session*>(handle); }
const CallHandle* to_object(const seqlink_call* handle) {
  return reinterpret_cast<const CallHandle*>(handle);
}
const seqlink_payload* to_handle(const Payload& payload) {
  return reinterpret_cast<const seqlink_payload*>(&payload);
}
const seqlink_session* to_handle(const Session& session) {
  return reinterpret_cast<const seqlink_session*>(&session);
}
seqlink_payload* create_handle(Payload payload) {
  return reinterpret_cast<seqlink_payload*>(new Payload(std::move(payload)));
}
seqlink_session* create_handle(Session session) {
  return reinterpret_cast<seqlink_session*>(new Session(std::move(session)));
}

const Session& require_session(const seqlink_session* session, const char* name = "session") {
  return require_pointer(to_object(session), name);
}

Channel read_channel(std::uint32_t channel) {
  if (channel >= kChannelCount)
    throw_invalid_argument("channel is {}, expected below {}", channel, kChannelCount);
  return static_cast<Channel>(channel);
}

Message read_message(const seqlink_message* input) {
  const seqlink_message source = read_struct(input, "message");
  Message message{.channel = read_channel(source.channel), .min_map_epoch = {source.min_map_epoch}};
  if (source.header.size > 0)
    message.header = MessageHeader(read_bytes(source.header, "header", MessageHeader::kMaxBytes));
  if (source.metadata.size > 0)
    message.metadata = Payload::copy_from(read_bytes(source.metadata, "metadata", kMaxMetadataBytes));
  if (source.shared_payload == nullptr) {
    message.payload = Payload::copy_from(read_bytes(source.payload, "payload", kMaxBufferBytes));
  } else if (source.payload.size == 0) {
    message.payload = *to_object(source.shared_payload);
  } else {
    throw_invalid_argument("message sets both payload and shared_payload");
  }
  return message;
}

seqlink_stored_message view_message(const Message& message, SequenceNumber sequence) {
  return {.payload = view_bytes(message.payload),
          .header = view_bytes(message.header.get_bytes()),
          .metadata = view_bytes(message.metadata),
          .shared_payload = to_handle(message.payload),
          .sequence = sequence.value,
          .min_map_epoch = message.min_map_epoch.value,
          .channel = message.channel};
}

// Every seqlink_delivery is one of these.
struct DeliveryView : seqlink_delivery {
  explicit DeliveryView(Delivery& delivery)
      : seqlink_delivery{&stored_message, to_handle(delivery.session), delivery.peer_incarnation.value,
                         delivery.is_call()},
        stored_message(view_message(delivery.message, delivery.sequence)),
        context(&delivery),
        deferrable_delivery(&delivery) {}
  DeliveryView(const DeliveryView&) = delete;
  DeliveryView& operator=(const DeliveryView&) = delete;

  seqlink_stored_message stored_message;
  const DeliveryContext* context;
  mutable Delivery* deferrable_delivery;  // Null once it is deferred.
  bool is_owned = false;                  // It is an OwnedDelivery.
};

struct OwnedDelivery : DeliveryView {
  explicit OwnedDelivery(Delivery& delivery)
      : DeliveryView(delivery),
        owned_session(delivery.session),
        owned_message(delivery.message),
        confirmation(delivery.defer_confirmation()) {
    session = to_handle(owned_session);
    stored_message = view_message(owned_message, delivery.sequence);
    context = &confirmation;
    deferrable_delivery = nullptr;
    is_owned = true;
  }

  Session owned_session;
  Message owned_message;
  DeferredConfirmation confirmation;
};

const DeliveryView& require_delivery(const seqlink_delivery* delivery) {
  return static_cast<const DeliveryView&>(require_pointer(delivery, "delivery"));
}

std::unique_ptr<OwnedDelivery> take_owned_delivery(seqlink_delivery* deferred) {
  if (!static_cast<DeliveryView&>(require_pointer(deferred, "deferred")).is_owned)
    throw_invalid_argument("deferred is borrowed, expected a result of seqlink_defer_delivery");
  return std::unique_ptr<OwnedDelivery>(static_cast<OwnedDelivery*>(deferred));
}

CallCallback make_call_callback(seqlink_call_callback callback, void* user_data) {
  require_pointer(callback, "callback");
  return [callback, user_data](CallResult& result) {
    std::optional<DeliveryView> reply;
    if (result) reply.emplace(*result);
    const seqlink_call_result view{reply ? &*reply : nullptr, result.is_never_sent(), result.is_rejected(),
                                   view_bytes(result.get_rejection_reason())};
    callback(user_data, record_result("call", result), &view);
  };
}

// Runs start_call(CallCallback), which returns a CallHandle, and stores that in *call unless `call` is null.
CallHandle start_call_with_handle(CallCallback callback, seqlink_call** call, const auto& start_call) {
  if (call == nullptr) return start_call(std::move(callback));
  // The callback can be due on another thread at once, and may use *call or free the memory that holds it.
  const auto output_mutex = std::make_shared<std::mutex>();
  const std::lock_guard lock(*output_mutex);
  CallHandle handle = start_call([output_mutex, callback = std::move(callback)](CallResult& result) {
    std::unique_lock(*output_mutex).unlock();
    callback(result);
  });
  if (handle) *call = reinterpret_cast<seqlink_call*>(new CallHandle(handle));
  return handle;
}

struct SessionStatusView : seqlink_session_status {
  explicit SessionStatusView(const Session& session) : source(session.get_status()) {
    const std::optional<ErrorCode>& code = source.last_connection_error_code;
    static_cast<seqlink_session_status&>(*this) = {
        .is_connected = source.connection.state != ConnectionState::disconnected,
        .is_reset = session.is_reset(),
        .connection_error = code ? to_status(*code) : SEQLINK_OK,
        .connection_error_message = source.last_connection_error.c_str(),
        .peer_incarnation = source.peer_incarnation.value,
        .connection_count = source.connection.connection_count,
        .queued_messages = source.queued_messages,
        .queued_bytes = source.queued_bytes,
        .inbox_bytes = source.inbox_bytes,
        .round_trip_time_us =
            static_cast<std::uint64_t>(source.round_trip_time / std::chrono::microseconds(1))};
  }

  const SessionStatus source;
};

void report_reset(const seqlink_options& options, const Session& session, const ResetNotice& notice) {
  std::deque<seqlink_stored_message> messages;
  std::vector<seqlink_unconfirmed_message> entries;
  for (const ResetNotice::ChannelNotice& channel : notice.channels) {
    for (const UnconfirmedMessage& entry : channel.unconfirmed) {
      // This joins a gathered payload, and a handler must not throw.
      messages.push_back(retry_allocation([&] { return view_message(entry.message, entry.sequence); }));
      entries.push_back({&messages.back(), entry.state == DeliveryState::never_sent});
    }
  }
  const std::string reason(to_string(notice.reason));
  const auto pointers = list_pointers<seqlink_unconfirmed_message>(entries);
  const seqlink_reset_notice view{reason.c_str(), pointers.data(), pointers.size()};
  options.on_reset(options.user_data, to_handle(session), &view);
}

}  // namespace

Handlers c_api::make_session_handlers(const seqlink_options& options) {
  Handlers handlers;
  if (options.on_message != nullptr) {
    handlers.on_message = [on_message = options.on_message,
                           user_data = options.user_data](Delivery& delivery) {
      const DeliveryView view(delivery);
      on_message(user_data, &view);
    };
  }
  if (options.on_reset != nullptr) handlers.on_reset = std::bind_front(report_reset, options);
  if (options.on_writable != nullptr) {
    handlers.on_writable = [options](const Session& session) {
      options.on_writable(options.user_data, to_handle(session));
    };
  }
  if (options.on_connection_change != nullptr) {
    handlers.on_connection_change = [options](const Session& session, const ConnectionChange& change) {
      options.on_connection_change(options.user_data, to_handle(session),
                                   change.state != ConnectionState::disconnected);
    };
  }
  return handlers;
}

seqlink_status seqlink_wrap_buffer(seqlink_bytes bytes, seqlink_release_callback on_release, void* user_data,
                                   seqlink_payload** payload) {
  return run_function(__func__, [&] {
    seqlink_payload*& output = require_pointer(payload, "payload");
    ReleaseCallback release;
    if (on_release != nullptr) release = [=] { on_release(user_data); };
    output =
        create_handle(Payload::wrap_buffer(read_bytes(bytes, "bytes", kMaxBufferBytes), std::move(release)));
  });
}

seqlink_status seqlink_gather_segments(const seqlink_payload* const* segments, size_t segment_count,
                                       seqlink_payload** payload) {
  return run_function(__func__, [&] {
    seqlink_payload*& output = require_pointer(payload, "payload");
    if (segment_count > 0) require_pointer(segments, "segments");
    if (segment_count > kMaxSegmentCount)
      throw_invalid_argument("segment_count is {}, expected at most {}", segment_count, kMaxSegmentCount);
    std::vector<Payload> payloads;
    payloads.reserve(segment_count);
    for (std::size_t index = 0; index < segment_count; ++index)
      payloads.push_back(require_pointer(to_object(segments[index]), "an element of segments"));
    output = create_handle(Payload::gather_segments(payloads));
  });
}

seqlink_payload* seqlink_clone_payload(const seqlink_payload* payload) {
  prepare_thread();
  return payload == nullptr ? nullptr : create_handle(*to_object(payload));
}

void seqlink_free_payload(seqlink_payload* payload) {
  prepare_thread();
  delete to_object(payload);
}

seqlink_status seqlink_open_session(seqlink_context* context, const char* peer_name,
                                    seqlink_session** session) {
  return run_function(__func__, [&] {
    Messenger& messenger = require_pointer(context, "context").get_messenger();
    seqlink_session*& output = require_pointer(session, "session");
    output = create_handle(take_or_throw(messenger.open_session(&require_pointer(peer_name, "peer_name"))));
  });
}

seqlink_session* seqlink_clone_session(const seqlink_session* session) {
  prepare_thread();
  return session == nullptr ? nullptr : create_handle(*to_object(session));
}

void seqlink_free_session(seqlink_session* session) {
  prepare_thread();
  delete to_object(session);
}

void seqlink_close_session(const seqlink_session* session) {
  prepare_thread();
  if (session != nullptr) to_object(session)->close();
}

const char* seqlink_get_peer_name(const seqlink_session* session) {
  return session == nullptr ? nullptr : to_object(session)->get_peer_name().c_str();
}

uint64_t seqlink_get_session_id(const seqlink_session* session) {
  return session == nullptr ? 0 : to_object(session)->get_id();
}

const char* seqlink_get_peer_role(const seqlink_session* session) {
  // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): it views a string literal.
  return session == nullptr ? nullptr : to_string(to_object(session)->get_peer_role()).data();
}

size_t seqlink_get_shard_index(const seqlink_session* session) {
  return session == nullptr ? 0 : to_object(session)->get_shard_index();
}

seqlink_status seqlink_copy_session_status(const seqlink_session* session, seqlink_session_status** status) {
  return run_function(__func__, [&] {
    seqlink_session_status*& output = require_pointer(status, "status");
    output = new SessionStatusView(require_session(session));
  });
}

void seqlink_free_session_status(seqlink_session_status* status) {
  prepare_thread();
  delete static_cast<SessionStatusView*>(status);
}

seqlink_status seqlink_copy_peer_client_id(const seqlink_session* session, char* client_id,
                                           size_t capacity_bytes) {
  return run_function(__func__, [&] {
    const ClientId id = require_session(session).get_peer_client_id();
    if (id.size() >= capacity_bytes)
      throw_invalid_argument("capacity_bytes is {}, expected at least {}", capacity_bytes, id.size() + 1);
    std::memcpy(&require_pointer(client_id, "client_id"), id.c_str(), id.size() + 1);
  });
}

bool seqlink_is_fenced(const seqlink_session* session) {
  prepare_thread();
  return session != nullptr && to_object(session)->is_fenced();
}

seqlink_status seqlink_send_message(const seqlink_session* session, const seqlink_message* message,
                                    uint64_t* sequence) {
  return run_function(__func__, [&] {
    const SendResult result = require_session(session).send(read_message(message));
    if (result && sequence != nullptr) *sequence = result->value;
    return result;
  });
}

seqlink_status seqlink_start_call(const seqlink_session* session, const seqlink_message* request,
                                  uint64_t timeout_ms, seqlink_call_callback callback, void* user_data,
                                  seqlink_call** call) {
  return run_function(__func__, [&] {
    return start_call_with_handle(make_call_callback(callback, user_data), call, [&](CallCallback on_result) {
      return require_session(session).call(read_message(request), to_duration(timeout_ms),
                                           std::move(on_result));
    });
  });
}

bool seqlink_cancel_call(const seqlink_call* call) {
  prepare_thread();
  return call != nullptr && to_object(call)->cancel();
}

void seqlink_free_call(seqlink_call* call) {
  prepare_thread();
  delete to_object(call);
}

seqlink_status seqlink_run_send_batch(void (*function)(void* user_data), void* user_data) {
  return run_function(__func__, [&] {
    const SendBatch batch;
    require_pointer(function, "function")(user_data);
  });
}

seqlink_status seqlink_flush_session(const seqlink_session* session, uint64_t timeout_ms) {
  return run_function(__func__, [&] { return require_session(session).flush(to_duration(timeout_ms)); });
}

void seqlink_request_confirmation(const seqlink_session* session) {
  prepare_thread();
  if (session != nullptr) to_object(session)->request_confirmation();
}

seqlink_status seqlink_get_confirmed_sequence(const seqlink_session* session, uint32_t channel,
                                              uint64_t* sequence) {
  return run_function(__func__, [&] {
    require_pointer(sequence, "sequence") =
        require_session(session).get_confirmed_sequence(read_channel(channel)).value;
  });
}

seqlink_status seqlink_is_overloaded(const seqlink_session* session, uint32_t channel, bool* is_overloaded) {
  return run_function(__func__, [&] {
    require_pointer(is_overloaded, "is_overloaded") =
        require_session(session).is_overloaded(read_channel(channel));
  });
}

seqlink_status seqlink_set_delivery_paused(const seqlink_session* session, uint32_t channel, bool is_paused) {
  return run_function(__func__, [&] {
    const Session& target = require_session(session);
    is_paused ? target.pause_delivery(read_channel(channel)) : target.resume_delivery(read_channel(channel));
  });
}

seqlink_retry_budget* seqlink_create_retry_budget(double retries_per_request, double min_retries_per_second) {
  prepare_thread();
  return new seqlink_retry_budget(retries_per_request, min_retries_per_second);
}

void seqlink_record_request(seqlink_retry_budget* budget) {
  if (budget != nullptr) budget->record_request();
}

bool seqlink_try_acquire_retry(seqlink_retry_budget* budget) {
  return budget != nullptr && budget->try_acquire_retry();
}

void seqlink_free_retry_budget(seqlink_retry_budget* budget) { delete budget; }

seqlink_status seqlink_reply_to_delivery(const seqlink_delivery* delivery, const seqlink_message* message) {
  return run_function(__func__,
                      [&] { return require_delivery(delivery).context->reply(read_message(message)); });
}

seqlink_status seqlink_send_or_defer(const seqlink_delivery* delivery, const seqlink_session* target,
                                     const seqlink_message* message) {
  return run_function(__func__, [&] {
    return require_delivery(delivery).context->send_or_defer(require_session(target, "target"),
                                                             read_message(message));
  });
}

seqlink_status seqlink_call_or_defer(const seqlink_delivery* delivery, const seqlink_session* target,
                                     const seqlink_message* request, uint64_t timeout_ms,
                                     seqlink_call_callback callback, void* user_data, seqlink_call** call) {
  return run_function(__func__, [&] {
    return start_call_with_handle(make_call_callback(callback, user_data), call, [&](CallCallback on_result) {
      return require_delivery(delivery).context->call_or_defer(require_session(target, "target"),
                                                               read_message(request), to_duration(timeout_ms),
                                                               std::move(on_result));
    });
  });
}

seqlink_status seqlink_reject_delivery(const seqlink_delivery* delivery, seqlink_status error,
                                       const char* reason) {
  return run_function(__func__, [&] {
    const std::optional<ErrorCode> code = find_error_code(error);
    if (!code) throw_invalid_argument("error is {}, expected the status of a failure", error);
    return require_delivery(delivery).context->reject(*code, reason == nullptr ? "" : reason);
  });
}

bool seqlink_is_delivery_fenced(const seqlink_delivery* delivery) {
  prepare_thread();
  return delivery != nullptr && require_delivery(delivery).context->is_fenced();
}

uint64_t seqlink_get_remaining_time_ms(const seqlink_delivery* delivery) {
  if (delivery == nullptr) return 0;
  const TimePoint deadline = require_delivery(delivery).context->get_deadline();
  if (deadline == TimePoint::max()) return SEQLINK_NO_TIMEOUT;
  const Duration remaining_time = std::max(deadline - Clock::now(), Duration::zero());
  return static_cast<std::uint64_t>(std::chrono::ceil<std::chrono::milliseconds>(remaining_time).count());
}

seqlink_status seqlink_defer_delivery(const seqlink_delivery* delivery, seqlink_delivery** deferred) {
  return run_function(__func__, [&] {
    const DeliveryView& view = require_delivery(delivery);
    seqlink_delivery*& output = require_pointer(deferred, "deferred");
    if (view.deferrable_delivery == nullptr)
      throw_error({ErrorCode::already_exists, "delivery is deferred already"});
    output = new OwnedDelivery(*std::exchange(view.deferrable_delivery, nullptr));
  });
}

seqlink_status seqlink_confirm_delivery(seqlink_delivery* deferred) {
  return run_function(__func__, [&] { take_owned_delivery(deferred)->confirmation.confirm(); });
}

seqlink_status seqlink_abandon_delivery(seqlink_delivery* deferred) {
  return run_function(__func__, [&] { take_owned_delivery(deferred).reset(); });
}
