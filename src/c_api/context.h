// What a seqlink_context is: a daemon, a client or a standalone messenger, and the client of the store.
#pragma once

#include <atomic>
#include <variant>

#include "c_api/boundary.h"
#include "c_api/completion_queue.h"
#include "c_api/request_threads.h"
#include "c_api/standalone_process.h"
#include "common/fork.h"
#include "seqlink/cluster.h"
#include "seqlink/cluster_client.h"
#include "seqlink/monitor_client.h"

struct seqlink_context {
 public:
  using Process =
      std::variant<std::unique_ptr<seqlink::ClusterMember>, std::unique_ptr<seqlink::ClusterClient>,
                   std::unique_ptr<seqlink::c_api::StandaloneProcess>>;

  seqlink_context(Process process, seqlink::ProcessConfig config,
                  seqlink::MonitorClientOptions store_options);
  seqlink_context(const seqlink_context&) = delete;
  seqlink_context& operator=(const seqlink_context&) = delete;
  // Runs every outstanding callback.
  ~seqlink_context();

  // Calls `function` with the object in `Process`.
  auto visit_process(const auto& function) const {
    return std::visit([&](const auto& process) { return function(*process); }, process_);
  }
  [[nodiscard]] seqlink::Messenger& get_messenger() const;
  // A daemon creates it at the first call. Throws shutting_down, used_after_fork, invalid_argument if it is
  // standalone, and the errors of MonitorClient::create.
  [[nodiscard]] seqlink::MonitorClient& get_store();
  [[nodiscard]] const seqlink::ClientId& get_client_id() const { return client_id_; }
  [[nodiscard]] bool is_standalone() const {
    return std::holds_alternative<std::unique_ptr<seqlink::c_api::StandaloneProcess>>(process_);
  }
  [[nodiscard]] seqlink::Duration get_request_timeout() const { return store_options_.request_timeout; }
  [[nodiscard]] bool is_closing() const { return is_closing_; }
  [[nodiscard]] const auto& get_completions() const { return completions_; }

  // Runs send_request(MonitorClient&, Callback<T>) once, and passes the result to handle_result(Result<T>&)
  // on the loop.
  template <typename T>
  void start_store_request(auto send_request, auto handle_result) {
    struct Request {
      seqlink::MonitorClient& store;
      decltype(send_request) sender;
      decltype(handle_result) handler;
      std::optional<seqlink::Result<T>> result;
    };
    seqlink::MonitorClient& store = get_store();
    // The store runs the callback exactly once. Closures of two pointers need no allocation, which another
    // thread would have to free.
    completions_->submit_request(
        store, [this, request = new Request{store, std::move(send_request), handle_result}] {
          auto sender = std::move(request->sender);  // The loop can delete `request` before this returns.
          sender(request->store, [this, request](seqlink::Result<T> result) {
            request->result = std::move(result);
            completions_->add_completion([request] {
              request->handler(*request->result);
              delete request;
            });
          });
        });
  }

  // Runs request(MonitorClient&) on a thread of its own, and passes its result to handle_result on the loop.
  void start_blocking_request(const auto& request, const auto& handle_result) {
    seqlink::c_api::take_or_throw(request_threads_.start_thread([=, this, &store = get_store()](auto thread) {
      completions_->add_completion([=, this, result = request(store)]() mutable {
        request_threads_.join_thread(thread);
        handle_result(result);
      });
    }));
  }

  const seqlink::ForkDetector fork_detector;
  std::atomic<std::size_t> loop_count = 0;

 private:
  const Process process_;
  const seqlink::ClientId client_id_ = get_messenger().get_client_id();
  const seqlink::ProcessConfig config_;
  const seqlink::MonitorClientOptions store_options_;
  const std::shared_ptr<seqlink::c_api::CompletionQueue> completions_;  // A watch can outlive the context.
  seqlink::c_api::RequestThreads request_threads_;
  std::atomic<bool> is_closing_ = false;
  seqlink::Mutex store_mutex_;
  std::unique_ptr<seqlink::MonitorClient> store_ ABSL_GUARDED_BY(store_mutex_);
};
