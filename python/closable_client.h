// The object behind seqlink.MonitorClient, whose methods several files bind.
#pragma once

#include "seqlink/monitor_client.h"
#include "support.h"

namespace seqlink::python {

// A MonitorClient that one thread may close while others wait in its calls. Guarded by the GIL.
class ClosableClient {
 public:
  ClosableClient(const std::filesystem::path& config_path, double request_timeout,
                 std::uint64_t client_index) {
    const MonitorClientOptions options{.request_timeout =
                                           convert_seconds("request_timeout", request_timeout)};
    client_ = get_value_or_raise(call_without_gil([&] {
      return load_process_config(config_path).and_then([&](ProcessConfig config) {
        config.messenger.client_index = client_index;
        return MonitorClient::create(config, options);
      });
    }));
  }

  explicit ClosableClient(std::shared_ptr<MonitorClient> client) : client_(std::move(client)) {}
  ClosableClient(ClosableClient&&) = default;
  ClosableClient& operator=(ClosableClient&&) = delete;
  // The client waits for the revocations of its dropped leases.
  ~ClosableClient() {
    if (client_) close();
  }

  // Returns the value of operation(client), which runs without the GIL.
  auto call_client(const auto& operation) const {
    std::shared_ptr<MonitorClient> client = get_client();
    return get_value_or_raise(call_without_gil([&] { return operation(*std::exchange(client, nullptr)); }));
  }

  // Runs the handlers of signals and `action` with the GIL. Returns false if one has raised an exception.
  using GilRunner = std::function<bool(const std::function<void()>& action)>;

  // Like call_client, for operation(client, run_with_gil). The operation must end once run_with_gil has
  // returned false, and this function then raises that exception.
  auto call_interruptibly(const auto& operation) const {
    std::shared_ptr<MonitorClient> client = get_client();
    std::exception_ptr exception;
    std::optional<GilRelease> release(std::in_place);
    const GilRunner run_with_gil = [&](const std::function<void()>& action) {
      release.reset();
      try {
        run_signal_handlers();
        action();
      } catch (const std::exception&) {
        exception = std::current_exception();
      }
      release.emplace();
      return !exception;
    };
    auto result = operation(*std::exchange(client, nullptr), run_with_gil);
    release.reset();
    if (exception) std::rethrow_exception(exception);
    return get_value_or_raise(std::move(result));
  }

  void check_open() const {
    if (!client_) raise_error({ErrorCode::shutting_down, "the monitor client is closed"});
  }

  // Calls in progress run to their end, and the last one destroys the client.
  void close() {
    std::shared_ptr<MonitorClient> client = std::move(client_);
    const GilRelease release;
    client.reset();
  }

 private:
  [[nodiscard]] std::shared_ptr<MonitorClient> get_client() const {
    check_open();
    return client_;
  }

  std::shared_ptr<MonitorClient> client_;
};

void bind_lease_calls(py::module_& module, py::class_<ClosableClient>& client_class);
void bind_operation_calls(py::module_& module, py::class_<ClosableClient>& client_class);

}  // namespace seqlink::python
