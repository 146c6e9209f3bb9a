// The same closed loop through the C API and through the C++ API. compare_apis.py runs it.
//
// Usage: c_api_benchmark c|cpp CONFIG serve
//        c_api_benchmark c|cpp CONFIG call|get|put SIZE_BYTES WINDOW SECONDS
//
// Both APIs run their handlers in a poll loop. A call's reply is empty, and a payload above 4 KiB is not
// copied. In C++, the store's callbacks start the next request, except that a window of 1 uses the blocking
// functions.
#include <poll.h>

#include <atomic>
#include <cstdio>
#include <ctime>
#include <thread>

#include "common/assert.h"
#include "seqlink/application_loop.h"
#include "seqlink/cluster.h"
#include "seqlink/cluster_client.h"
#include "seqlink/monitor_client.h"
#include "seqlink/seqlink.h"

namespace {

using namespace seqlink;
using namespace std::chrono_literals;

constexpr const char* kServerName = "daemon.0";
constexpr const char* kKey = "benchmark";
constexpr std::size_t kMaxCopiedBytes = 4096;
constexpr Duration kWarmUpTime = 300ms;

// Counts the operations that complete after the warm-up.
struct Trial {
  std::string operation;
  std::string data;
  int window = 0;
  Duration duration{};
  TimePoint start_time = TimePoint::max();
  std::uint64_t completed_count = 0;
  std::clock_t start_cpu_time = 0;
  std::clock_t cpu_time = 0;  // Of the whole process, in microseconds.
  std::atomic<int> finished_count = 0;

  // Returns whether to start another operation.
  bool record_completion() {
    const TimePoint now = Clock::now();
    if (start_time == TimePoint::max()) start_time = now + kWarmUpTime;
    if (now >= start_time + duration) {
      if (finished_count == 0) cpu_time = std::clock() - start_cpu_time;
      ++finished_count;
      return false;
    }
    if (now >= start_time && completed_count++ == 0) start_cpu_time = std::clock();
    return true;
  }

  [[nodiscard]] bool is_running() const { return operation == "serve" || finished_count < window; }

  void run_loop(int descriptor, const auto& process_events) const {
    pollfd entry{.fd = descriptor, .events = POLLIN};
    while (is_running()) {
      if (::poll(&entry, 1, -1) == 1) process_events();
    }
  }
};

void report_join() {
  std::puts("joined");
  std::fflush(stdout);
}

void check_status(seqlink_status status) {
  SEQLINK_ASSERT(status == SEQLINK_OK, "{}", seqlink_get_error_message());
}

struct CDriver {
  Trial& trial;
  seqlink_context* context = nullptr;
  seqlink_session* session = nullptr;
  seqlink_payload* payload = nullptr;
  const seqlink_bytes data{trial.data.data(), trial.data.size()};

  void start_call() {
    const seqlink_message request{.struct_size = sizeof request,
                                  .payload = payload ? seqlink_bytes{} : data,
                                  .shared_payload = payload};
    const auto handle_reply = [](void* user_data, seqlink_status status, const seqlink_call_result*) {
      check_status(status);
      if (auto& self = *static_cast<CDriver*>(user_data); self.trial.record_completion()) self.start_call();
    };
    check_status(seqlink_start_call(session, &request, 60000, handle_reply, this, nullptr));
  }

  void start_request(bool is_put) {
    const auto handle_result = [](void* user_data, seqlink_status status,
                                  const seqlink_store_result* result) {
      check_status(status);
      auto& self = *static_cast<CDriver*>(user_data);
      SEQLINK_ASSERT(result->is_applied || result->entries[0]->value.size == self.data.size, "wrong value");
      if (self.trial.record_completion()) self.start_request(result->is_applied);
    };
    const seqlink_bytes key = seqlink_view_string(kKey);
    check_status(is_put ? seqlink_put_value(context, key, data, handle_result, this)
                        : seqlink_get_value(context, key, handle_result, this));
  }

  void run_trial(const char* config_path) {
    const auto reply_to_call = [](void*, const seqlink_delivery* delivery) {
      const seqlink_message reply{.struct_size = sizeof reply, .channel = 1};
      check_status(seqlink_reply_to_delivery(delivery, &reply));
    };
    const seqlink_options options{
        .struct_size = sizeof options, .config_path = config_path, .on_message = reply_to_call};
    check_status(seqlink_open_context(&options, &context));
    check_status(seqlink_wait_until_ready(context, 60000));
    if (trial.operation == "serve") report_join();
    seqlink_loop* loop = nullptr;
    check_status(seqlink_attach_loop(context, 0, &loop));
    if (trial.operation == "call") check_status(seqlink_open_session(context, kServerName, &session));
    if (data.size > kMaxCopiedBytes) check_status(seqlink_wrap_buffer(data, nullptr, nullptr, &payload));
    for (int index = 0; index < trial.window; ++index)
      session != nullptr ? start_call() : start_request(trial.operation == "put");
    trial.run_loop(seqlink_get_descriptor(loop), [loop] { check_status(seqlink_process_events(loop)); });
    seqlink_free_payload(payload);
    seqlink_free_session(session);
    check_status(seqlink_detach_loop(loop));
    check_status(seqlink_close_context(context));
  }
};

struct CppDriver {
  Trial& trial;
  Session session;
  const Payload payload = Payload::wrap_buffer(std::as_bytes(std::span(trial.data)), {});

  void start_call() {
    const Message request{trial.data.size() > kMaxCopiedBytes ? payload : Payload::copy_from(trial.data)};
    const auto handle_reply = [this](CallResult& reply) {
      SEQLINK_ASSERT(reply.has_value(), "{}", to_string(reply.error()));
      if (trial.record_completion()) start_call();
    };
    session.call(request, 60s, handle_reply).value();
  }

  void check_result(const GetResult& result) const {
    SEQLINK_ASSERT(result.entry->value.size() == trial.data.size(), "wrong value");
  }
  static void check_result(const WriteResult& result) { SEQLINK_ASSERT(result.is_applied, "not applied"); }

  void start_request(MonitorClient& store, bool is_put) {
    const auto handle_result = [=, this, &store](const auto& result) {
      check_result(result.value());
      if (trial.record_completion()) start_request(store, is_put);
    };
    is_put ? store.put_value_async(kKey, trial.data, handle_result)
           : store.get_value_async(kKey, handle_result);
  }

  void run_store_trial(const ProcessConfig& config) {
    const auto store = MonitorClient::create(config).value();
    const bool is_put = trial.operation == "put";
    if (trial.window == 1) {
      do {
        is_put ? check_result(store->put_value(kKey, trial.data).value())
               : check_result(store->get_value(kKey).value());
      } while (trial.record_completion());
      return;
    }
    for (int index = 0; index < trial.window; ++index) start_request(*store, is_put);
    while (trial.is_running()) std::this_thread::sleep_for(50ms);
  }

  void run_loop(Messenger& messenger) {
    const auto loop = ApplicationLoop::attach_thread(messenger).value();
    for (int index = 0; index < trial.window; ++index) start_call();
    trial.run_loop(loop->get_descriptor(), [&] { loop->process_events().value(); });
  }

  void run_trial(const char* config_path) {
    if (trial.operation == "serve") {
      ClusterConfig config = load_cluster_config(config_path).value();
      config.messenger.application_loops = true;
      const auto reply_to_call = [](Delivery& delivery) { delivery.reply({.channel = 1}).value(); };
      const auto member = ClusterMember::create(config, {.on_message = reply_to_call}).value();
      member->wait_until_joined(60s).value();
      report_join();
      return run_loop(member->get_messenger());
    }
    ProcessConfig config = load_process_config(config_path).value();
    if (trial.operation != "call") return run_store_trial(config);
    config.messenger.application_loops = true;
    const auto client = ClusterClient::create(config).value();
    client->wait_for_map(60s).value();
    session = client->get_messenger().open_session(kServerName).value();
    run_loop(client->get_messenger());
  }
};

}  // namespace

int main(int argc, char** argv) {
  SEQLINK_ASSERT(argc == 4 || argc == 7, "usage: {} c|cpp CONFIG OPERATION [SIZE_BYTES WINDOW SECONDS]",
                 argv[0]);
  Trial trial{.operation = argv[3]};
  if (argc == 7) {
    trial.data.assign(std::stoul(argv[4]), 'x');
    trial.window = std::stoi(argv[5]);
    trial.duration = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(std::stod(argv[6])));
  }
  std::string_view(argv[1]) == "c" ? CDriver{trial}.run_trial(argv[2]) : CppDriver{trial}.run_trial(argv[2]);
  // Operations per second, and CPU microseconds for each.
  const auto count = static_cast<double>(trial.completed_count);
  std::printf("%f %f\n", count / std::chrono::duration<double>(trial.duration).count(),
              static_cast<double>(trial.cpu_time) / count);
}
