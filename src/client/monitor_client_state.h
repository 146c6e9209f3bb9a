// What the source files of MonitorClient share: its state, and blocking calls on top of the router.
#pragma once

#include <future>

#include "client/map_caller.h"
#include "client/watch_stream.h"
#include "common/result.h"
#include "seqlink/send_batch.h"

struct seqlink::MonitorClient::State {
  explicit State(std::shared_ptr<client::RequestRouter> shared_router)
      : router(std::move(shared_router)), map_caller(*router) {
    router->set_stream_listener(watch_stream);
  }

  // MonitorClient::watch_prefix_async. Without `is_new`, it replaces an admitted watch, so no limit refuses
  // it.
  [[nodiscard]] Result<Watch> start_watch(std::string prefix, std::uint64_t after_version,
                                          std::function<void()> on_ready, bool is_new);

  std::shared_ptr<client::RequestRouter> router;  // Shared with each Watch.
  client::MapCaller map_caller;
  bool is_daemon = false;  // The process reaches daemons under its own name, and not under its client ID.
  std::shared_ptr<client::WatchStream> watch_stream = std::make_shared<client::WatchStream>(router);
};

namespace seqlink::client {

[[nodiscard]] inline KeyValue take_key_value(proto::Entry& entry) {
  return {std::move(*entry.mutable_key()), std::move(*entry.mutable_value()), entry.version()};
}

[[nodiscard]] proto::Request encode_transaction(Transaction transaction);
[[nodiscard]] Result<TransactionResult> decode_transaction_result(proto::Response&& response);

// Like std::make_shared, but a forked child leaks the object. Its condition variable may count a waiter of
// the parent, for which the destructor would wait.
template <typename T, typename... Arguments>
[[nodiscard]] std::shared_ptr<T> make_shared_in_process(Arguments&&... arguments) {
  return {new T(std::forward<Arguments>(arguments)...), [detector = ForkDetector()](T* object) {
            if (!detector.is_in_child()) delete object;
          }};
}

// Call before each wait. It also writes the thread's SendBatch, on which the wait may depend.
[[nodiscard]] inline Result<void> check_may_block() {
  if (CallbackScope::is_active())
    return make_error(ErrorCode::called_in_handler, "a blocking MonitorClient call was made in a callback");
  detail::write_current_batch();
  return {};
}

// Calls `start` with a callback, and returns the future of that callback's argument.
template <typename T, typename Starter>
[[nodiscard]] std::future<Result<T>> start_call(Starter start) {
  const auto promise = std::make_shared<std::promise<Result<T>>>();
  auto future = promise->get_future();
  start([promise](Result<T> result) { promise->set_value(std::move(result)); });
  detail::write_current_batch();
  return future;
}

template <typename T, typename Starter>
[[nodiscard]] Result<T> wait_for_call(Starter start) {
  SEQLINK_RETURN_IF_ERROR(check_may_block());
  return start_call<T>(std::move(start)).get();
}

[[nodiscard]] inline Result<proto::Response> call_leader(RequestRouter& router, proto::Request request) {
  return wait_for_call<proto::Response>(
      [&](auto done) { router.send_to_leader(std::move(request), std::move(done)); });
}

}  // namespace seqlink::client
