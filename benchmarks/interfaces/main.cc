// Times one feature of the monitors through C++ or C, one request at a time. measure_features.py runs it.
//
// Usage: feature_benchmark c|cpp CONFIG FEATURE KEY_COUNT VALUE_BYTES REPEAT_COUNT
// Prints the median milliseconds.
#include <poll.h>

#include <algorithm>
#include <cstdio>
#include <thread>

#include "common/assert.h"
#include "seqlink/monitor_client.h"
#include "seqlink/seqlink.h"

namespace {

using namespace seqlink;
using namespace std::chrono_literals;

constexpr const char* kKey = "feature";
constexpr const char* kClientId = "client.absent@0123456789abcdef";
constexpr auto kPause = 25ms;  // Otherwise a change of the map waits for the leader's minimum interval.

struct Input {
  std::vector<std::string> keys;
  std::string value;
};
using Features = std::map<std::string, std::function<void()>>;

void print_median_time(const std::function<void()>& run_feature, std::string& value,
                       std::size_t repeat_count) {
  std::vector<Duration> durations;
  for (std::size_t index = 0; index <= repeat_count; ++index) {
    if (!value.empty()) value.replace(0, 20, fmt::format("{:020}", Clock::now().time_since_epoch().count()));
    std::this_thread::sleep_for(kPause);
    const TimePoint start_time = Clock::now();
    run_feature();
    if (index > 0) durations.push_back(Clock::now() - start_time);  // The first one connects.
  }
  std::ranges::sort(durations);
  std::printf("%f\n", std::chrono::duration<double, std::milli>(durations[repeat_count / 2]).count());
}

Features make_cpp_features(MonitorClient& store, const Input& input) {
  const auto commit_transaction = [&] {
    Transaction transaction{.conditions = {KeyVersionEquals{"absent", 0}}};
    for (const std::string& key : input.keys) transaction.operations.emplace_back(PutValue{key, input.value});
    SEQLINK_ASSERT(store.commit_transaction(std::move(transaction)).value().is_applied, "not applied");
  };
  const auto list_history = [&] {
    const std::size_t count = store.list_map_changes().value().size();
    SEQLINK_ASSERT(count == kMapHistoryEpochCount, "{} epochs", count);
  };
  return {{"transaction", commit_transaction},
          {"lease", [&] { store.grant_lease(60s).value().revoke().value(); }},
          {"lock", [&] { store.acquire_lock(kKey, input.value).value().release().value(); }},
          {"map_value", [&] { store.set_map_value(kKey, input.value).value(); }},
          {"blocklist", [&] { store.blocklist_client(kClientId).value(); }},
          {"history", list_history}};
}

class CClient {
 public:
  explicit CClient(const char* config_path) {
    const seqlink_options options{.struct_size = sizeof options, .config_path = config_path};
    check_status(seqlink_open_context(&options, &context_));
    check_status(seqlink_wait_until_ready(context_, 60000));
    check_status(seqlink_attach_loop(context_, 0, &loop_));
  }
  CClient(const CClient&) = delete;
  CClient& operator=(const CClient&) = delete;
  ~CClient() {
    check_status(seqlink_detach_loop(loop_));
    check_status(seqlink_close_context(context_));
  }

  Features make_features(const Input& input) {
    const seqlink_bytes key = seqlink_view_string(kKey);
    const seqlink_bytes value{input.value.data(), input.value.size()};
    const auto commit_transaction = [=, this, &input] {
      const seqlink_condition condition{sizeof condition, SEQLINK_KEY_VERSION_EQUALS,
                                        seqlink_view_string("absent")};
      std::vector<seqlink_operation> puts;
      puts.reserve(input.keys.size());
      for (const std::string& put_key : input.keys)
        puts.push_back(
            {sizeof(seqlink_operation), SEQLINK_PUT_VALUE, {put_key.data(), put_key.size()}, value});
      wait_for_callback(
          seqlink_commit_transaction(context_, &condition, 1, puts.data(), puts.size(), handle_write, this));
    };
    const auto use_lease = [this] {
      wait_for_callback(seqlink_grant_lease(context_, 60000, store_handle, this));
      auto* lease = static_cast<seqlink_lease*>(handle_);
      wait_for_callback(seqlink_revoke_lease(context_, lease, handle_status, this));
      seqlink_free_lease(lease);
    };
    const auto use_lock = [=, this] {
      wait_for_callback(seqlink_acquire_lock(context_, key, value, 10000, 0, store_handle, this, nullptr));
      auto* lock = static_cast<seqlink_lock*>(handle_);
      wait_for_callback(seqlink_release_lock(context_, lock, handle_status, this));
      seqlink_free_lock(lock);
    };
    const auto set_map_value = [=, this] {
      const seqlink_map_value_change change{sizeof change, key, &value};
      wait_for_callback(seqlink_set_map_value(context_, &change, handle_write, this));
    };
    const auto blocklist_client = [this] {
      wait_for_callback(seqlink_blocklist_client(context_, kClientId, 3600000, handle_write, this));
    };
    const auto list_history = [this] {
      const auto handle_changes = [](void* self, seqlink_status status, const seqlink_map* const*,
                                     size_t count) {
        handle_status(self, status);
        SEQLINK_ASSERT(count == kMapHistoryEpochCount, "{} epochs", count);
      };
      const std::uint64_t after_epoch = seqlink_get_map_epoch(context_) - kMapHistoryEpochCount;
      wait_for_callback(seqlink_list_map_changes(context_, after_epoch, handle_changes, this));
    };
    return {{"transaction", commit_transaction},
            {"lease", use_lease},
            {"lock", use_lock},
            {"map_value", set_map_value},
            {"blocklist", blocklist_client},
            {"history", list_history}};
  }

 private:
  static void check_status(seqlink_status status) {
    SEQLINK_ASSERT(status == SEQLINK_OK, "{}", seqlink_get_error_message());
  }
  static void handle_status(void* self, seqlink_status status) {
    check_status(status);
    static_cast<CClient*>(self)->is_waiting_ = false;
  }
  static void handle_write(void* self, seqlink_status status, const seqlink_store_result* result) {
    handle_status(self, status);
    SEQLINK_ASSERT(result->is_applied, "not applied");
  }
  template <typename Handle>
  static void store_handle(void* self, seqlink_status status, Handle* handle) {
    handle_status(self, status);
    static_cast<CClient*>(self)->handle_ = handle;
  }

  void wait_for_callback(seqlink_status start_status) {
    check_status(start_status);
    pollfd entry{.fd = seqlink_get_descriptor(loop_), .events = POLLIN};
    for (is_waiting_ = true; is_waiting_;) {
      if (::poll(&entry, 1, -1) == 1) check_status(seqlink_process_events(loop_));
    }
  }

  seqlink_context* context_ = nullptr;
  seqlink_loop* loop_ = nullptr;
  void* handle_ = nullptr;  // Of the last callback that has received one.
  bool is_waiting_ = false;
};

}  // namespace

int main(int argc, char** argv) {
  SEQLINK_ASSERT(argc == 7, "usage: {} c|cpp CONFIG FEATURE KEY_COUNT VALUE_BYTES REPEAT_COUNT", argv[0]);
  Input input{.value = std::string(std::stoul(argv[5]), 'v')};
  for (int index = 0; index < std::stoi(argv[4]); ++index)
    input.keys.push_back(fmt::format("{}/{}", kKey, index));
  if (std::string_view(argv[1]) == "c") {
    CClient client(argv[2]);
    print_median_time(client.make_features(input).at(argv[3]), input.value, std::stoul(argv[6]));
  } else {
    const auto store = MonitorClient::create(load_process_config(argv[2]).value()).value();
    print_median_time(make_cpp_features(*store, input).at(argv[3]), input.value, std::stoul(argv[6]));
  }
}
