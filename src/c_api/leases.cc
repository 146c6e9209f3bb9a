// Leases, locks and elections. A request shares the object with its handle, which may therefore be freed
// meanwhile.
#include "c_api/context.h"

using namespace seqlink;
using namespace seqlink::c_api;

struct seqlink_lease {
  std::shared_ptr<const Lease> object;
};

struct seqlink_lock {
  std::shared_ptr<const Lock> object;
};

struct seqlink_wait {
  std::shared_ptr<std::atomic<bool>> is_cancelled = std::make_shared<std::atomic<bool>>(false);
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

// Calls start_request(should_continue). Unless `wait` is null, it first gets the handle that cancels the
// request, because the callback can run on another thread before start_request returns, and free the memory
// of *wait.
void start_wait(seqlink_context* context, seqlink_wait** wait, const auto& start_request) {
  const seqlink_wait handle;
  seqlink_wait* const previous = wait != nullptr ? std::exchange(*wait, new seqlink_wait(handle)) : nullptr;
  try {
    start_request([context, handle] { return !context->is_closing() && !*handle.is_cancelled; });
  } catch (const std::exception&) {
    if (wait != nullptr) delete std::exchange(*wait, previous);
    throw;
  }
}

// Returns the callback for Lease::wait_until_invalid_async, which may run after the context has closed.
std::function<void(bool)> make_loss_callback(const char* function_name, seqlink_context* context,
                                             seqlink_status_callback callback, void* user_data) {
  require_pointer(callback, "callback");
  std::ignore =
      require_pointer(context, "context").get_store();  // It throws unless the context can serve requests.
  const std::uint64_t id = context->get_completions()->add_pending([=](bool is_lost) {
    callback(user_data, is_lost ? SEQLINK_OK : record_error(function_name, ErrorCode::cancelled));
  });
  return std::bind_front(&CompletionQueue::finish_pending, context->get_completions(), id);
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

seqlink_status seqlink_wait_for_lease_loss(seqlink_context* context, const seqlink_lease* lease,
                                           seqlink_status_callback callback, void* user_data) {
  return run_function(__func__, [&, function_name = __func__] {
    const Lease& object = *require_pointer(lease, "lease").object;
    object.wait_until_invalid_async(make_loss_callback(function_name, context, callback, user_data));
  });
}

void seqlink_free_lease(seqlink_lease* lease) {
  prepare_thread();
  delete lease;
}

seqlink_status seqlink_acquire_lock(seqlink_context* context, seqlink_bytes key, seqlink_bytes value,
                                    uint64_t ttl_ms, uint64_t timeout_ms, seqlink_lock_callback callback,
                                    void* user_data, seqlink_wait** wait) {
  return run_function(__func__, [&, function_name = __func__] {
    start_wait(context, wait, [&](const std::function<bool()>& should_continue) {
      const LockOptions options{to_duration(ttl_ms), to_duration(timeout_ms), should_continue};
      request_handle(function_name, context, callback, user_data,
                     [options, key_text = copy_bytes(key, "key", kMaxKeyBytes),
                      value_text = copy_bytes(value, "value", kMaxLeasedValueBytes)](MonitorClient& store) {
                       return store.acquire_lock(key_text, value_text, options);
                     });
    });
  });
}

seqlink_status seqlink_take_over_locks(seqlink_context* context, const seqlink_bytes* keys, size_t key_count,
                                       uint64_t ttl_ms, uint64_t timeout_ms, uint64_t fence_duration_ms,
                                       seqlink_take_over_callback callback, void* user_data,
                                       seqlink_wait** wait) {
  return run_function(__func__, [&, function_name = __func__] {
    require_pointer(callback, "callback");
    if (key_count > kMaxTakeOverLockCount)
      throw_invalid_argument("key_count is {}, expected at most {}", key_count, kMaxTakeOverLockCount);
    std::vector<std::string> key_texts;
    for (const seqlink_bytes& key : std::span(&require_pointer(keys, "keys"), key_count))
      key_texts.push_back(copy_bytes(key, "a key", kMaxKeyBytes));
    const auto report_locks = [=](const Result<std::shared_ptr<TakeOver>>& result) {
      if (!result) return callback(user_data, record_error(function_name, result.error()), nullptr, 0, 0);
      std::vector<seqlink_lock*> locks;
      for (Lock& lock : (*result)->locks)
        locks.push_back(new seqlink_lock{std::make_shared<const Lock>(std::move(lock))});
      callback(user_data, SEQLINK_OK, locks.data(), locks.size(), (*result)->fence_epoch.value);
    };
    start_wait(context, wait, [&](const std::function<bool()>& should_continue) {
      const TakeOverOptions options{{to_duration(ttl_ms), to_duration(timeout_ms), should_continue},
                                    to_duration(fence_duration_ms)};
      const auto take_over = [options, key_texts](MonitorClient& store) {
        return store.take_over_locks(key_texts, options).map([](TakeOver&& result) {
          return std::make_shared<TakeOver>(std::move(result));
        });
      };
      require_pointer(context, "context").start_blocking_request(take_over, report_locks);
    });
  });
}

seqlink_status seqlink_hand_over_lock(seqlink_context* context, const seqlink_lock* lock,
                                      seqlink_status_callback callback, void* user_data) {
  return run_function(__func__, [&, function_name = __func__] {
    request_status(function_name, context, callback, user_data,
                   [object = require_pointer(lock, "lock").object] { return object->hand_over(); });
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

seqlink_status seqlink_wait_for_lock_loss(seqlink_context* context, const seqlink_lock* lock,
                                          seqlink_status_callback callback, void* user_data) {
  return run_function(__func__, [&, function_name = __func__] {
    const Lock& object = *require_pointer(lock, "lock").object;
    object.wait_until_lost_async(make_loss_callback(function_name, context, callback, user_data));
  });
}

void seqlink_free_lock(seqlink_lock* lock) {
  prepare_thread();
  delete lock;
}

seqlink_status seqlink_wait_for_leader(seqlink_context* context, seqlink_bytes key, uint64_t after_token,
                                       uint64_t timeout_ms, seqlink_store_callback callback, void* user_data,
                                       seqlink_wait** wait) {
  return run_function(__func__, [&, function_name = __func__] {
    require_pointer(callback, "callback");
    const std::string key_text = copy_bytes(key, "key", kMaxKeyBytes);
    const auto report_leader = [=](const Result<ElectedLeader>& leader) {
      if (!leader) return callback(user_data, record_error(function_name, leader.error()), nullptr);
      const seqlink_entry entry{view_bytes(key_text), view_bytes(leader->name), leader->fencing_token, true};
      const seqlink_entry* const pointer = &entry;
      const seqlink_store_result result{.index = entry.version, .entries = &pointer, .entry_count = 1};
      callback(user_data, SEQLINK_OK, &result);
    };
    start_wait(context, wait, [&](const std::function<bool()>& should_continue) {
      const auto find_leader = [=](MonitorClient& store) {
        return store.wait_for_leader(key_text, after_token, to_duration(timeout_ms), should_continue);
      };
      require_pointer(context, "context").start_blocking_request(find_leader, report_leader);
    });
  });
}

void seqlink_cancel_wait(const seqlink_wait* wait) {
  if (wait != nullptr) *wait->is_cancelled = true;
}

void seqlink_free_wait(seqlink_wait* wait) { delete wait; }
