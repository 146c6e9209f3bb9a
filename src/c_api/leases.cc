// Leases and locks. A request shares the object with its handle, which may therefore be freed meanwhile.
#include "c_api/context.h"

using namespace seqlink;
using namespace seqlink::c_api;

struct seqlink_lease {
  std::shared_ptr<const Lease> object;
};

struct seqlink_lock {
  std::shared_ptr<const Lock> object;
};

namespace {

// Runs request(MonitorClient&), which returns a Result of a Lease or a Lock, and passes a new handle to
// `callback`.
template <typename Handle>
void request_handle(const char* function_name, seqlink_context* context,
                    void (*callback)(void*, seqlink_status, Handle*), void* user_data, const auto& request) {
  require_pointer(callback, "callback");
  const auto share_object = []<typename T>(T&& object) {
    return std::make_shared<const T>(std::forward<T>(object));
  };
  require_pointer(context, "context")
      .start_blocking_request([=](MonitorClient& store) { return request(store).map(share_object); },
                              [=](auto& result) {
                                if (!result)
                                  return callback(user_data, record_error(function_name, result.error()),
                                                  nullptr);
                                callback(user_data, SEQLINK_OK, new Handle{std::move(*result)});
                              });
}

// Runs request(), which returns a Result<void>.
void request_status(const char* function_name, seqlink_context* context, seqlink_status_callback callback,
                    void* user_data, const auto& request) {
  require_pointer(callback, "callback");
  require_pointer(context, "context")
      .start_blocking_request(
          [=](MonitorClient&) { return request(); },
          [=](const Result<void>& result) { callback(user_data, record_result(function_name, result)); });
}

}  // namespace

seqlink_status seqlink_grant_lease(seqlink_context* context, uint64_t ttl_ms, seqlink_lease_callback callback,
                                   void* user_data) {
  return run_function(__func__, [&, function_name = __func__] {
    request_handle(function_name, context, callback, user_data,
                   [ttl_ms](MonitorClient& store) { return store.grant_lease(to_duration(ttl_ms)); });
  });
}

uint64_t seqlink_get_lease_id(const seqlink_lease* lease) {
  return lease == nullptr ? 0 : lease->object->get_id().value;
}

bool seqlink_is_lease_valid(const seqlink_lease* lease) {
  return lease != nullptr && lease->object->is_valid();
}

seqlink_status seqlink_revoke_lease(seqlink_context* context, const seqlink_lease* lease,
                                    seqlink_status_callback callback, void* user_data) {
  return run_function(__func__, [&, function_name = __func__] {
    request_status(function_name, context, callback, user_data,
                   [object = require_pointer(lease, "lease").object] { return object->revoke(); });
  });
}

void seqlink_free_lease(seqlink_lease* lease) { delete lease; }

seqlink_status seqlink_acquire_lock(seqlink_context* context, seqlink_bytes key, seqlink_bytes value,
                                    uint64_t ttl_ms, uint64_t timeout_ms, seqlink_lock_callback callback,
                                    void* user_data) {
  return run_function(__func__, [&, function_name = __func__] {
    const LockOptions options{to_duration(ttl_ms), to_duration(timeout_ms),
                              [context] { return !context->is_closing(); }};
    request_handle(function_name, context, callback, user_data,
                   [options, key_text = copy_bytes(key, "key", kMaxKeyBytes),
                    value_text = copy_bytes(value, "value", kMaxLeasedValueBytes)](MonitorClient& store) {
                     return store.acquire_lock(key_text, value_text, options);
                   });
  });
}

uint64_t seqlink_get_fencing_token(const seqlink_lock* lock) {
  return lock == nullptr ? 0 : lock->object->get_fencing_token();
}

bool seqlink_is_lock_held(const seqlink_lock* lock) { return lock != nullptr && lock->object->is_held(); }

seqlink_status seqlink_release_lock(seqlink_context* context, const seqlink_lock* lock,
                                    seqlink_status_callback callback, void* user_data) {
  return run_function(__func__, [&, function_name = __func__] {
    request_status(function_name, context, callback, user_data,
                   [object = require_pointer(lock, "lock").object] { return object->release(); });
  });
}

void seqlink_free_lock(seqlink_lock* lock) { delete lock; }
