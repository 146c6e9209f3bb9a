// Usage: audit_store_client OPTIONS_JSON
// Runs key-value operations and records their results. An observer also samples the monitors' statuses and
// the cluster map. Stops at the end of standard input.
#include <array>
#include <cstring>
#include <iostream>
#include <limits>
#include <random>
#include <thread>

#include "recorder.h"
#include "seqlink/monitor_client.h"

namespace audit {
namespace {

using namespace std::chrono_literals;

enum class StoreKind : std::uint8_t { get = 1, put, remove, watched_change };
enum class Condition : std::uint8_t { none, version, value };

// A value repeats its 8-byte ID, which is the writer's process ID and slot index.
constexpr std::uint64_t kCorruptValueId = std::numeric_limits<std::uint64_t>::max();
// Keys below this index get small values and every kind of operation. The others make the store large.
constexpr std::uint32_t kContendedKeyCount = 10;
constexpr std::uint32_t kFirstKeyNumber = 1'000'000;

struct StoreRecord {
  std::uint8_t kind;
  Condition condition;
  std::uint8_t result;
  bool is_applied;
  std::uint32_t key_index;
  std::uint64_t start_ns;
  std::uint64_t end_ns;
  std::uint64_t log_index;
  std::uint64_t version;   // Read by a get, or found by a write. 0 if the key did not exist.
  std::uint64_t value_id;  // Read by a get, or written by a put.
  std::uint64_t expected;  // The condition's version or value ID, or the watch's previous version.
  std::uint64_t value_bytes;
  std::uint64_t padding;
};

// Keys sort in the order of their indexes.
std::string make_key(std::uint32_t key_index) { return "key/" + std::to_string(kFirstKeyNumber + key_index); }

std::string make_value(std::uint64_t value_id, std::size_t size) {
  std::string value(size, '\0');
  for (std::size_t offset = 0; offset < size; offset += sizeof value_id) {
    std::memcpy(value.data() + offset, &value_id, sizeof value_id);
  }
  return value;
}

std::uint64_t parse_value_id(const std::string& value) {
  std::uint64_t value_id = 0;
  if (value.empty() || value.size() % sizeof value_id != 0) return kCorruptValueId;
  std::memcpy(&value_id, value.data(), sizeof value_id);
  return value == make_value(value_id, value.size()) ? value_id : kCorruptValueId;
}

template <typename T>
void finish_record(StoreRecord& record, const seqlink::Result<T>& result) {
  record.end_ns = get_time_ns();
  publish_field(record.result, result ? kOkResult : encode_error(result.error().code));
}

void finish_write(StoreRecord& record, const seqlink::Result<seqlink::WriteResult>& result) {
  if (record.result != kPendingResult) exit_with_error("a write got a second result");
  if (result) {
    record.log_index = result->index;
    record.is_applied = result->is_applied;
    record.version = result->previous_version;
  }
  finish_record(record, result);
}

void set_entry(StoreRecord& record, const seqlink::KeyValue& entry) {
  record.version = entry.version;
  record.value_id = parse_value_id(entry.value);
  record.value_bytes = entry.value.size();
}

// One thread's sequence of blocking operations.
class Worker {
 public:
  Worker(const Json& options, seqlink::MonitorClient& client, Recorder& recorder, std::uint32_t thread_index)
      : client_(client),
        recorder_(recorder),
        process_id_(options.at("process_id")),
        bulk_key_count_(options.at("bulk_key_count")),
        random_(options.at("seed").get<std::uint32_t>() + thread_index) {}

  void run_operation() {
    const std::uint32_t key_index = random_() % kContendedKeyCount;
    const std::uint32_t bulk_index = kContendedKeyCount + random_() % bulk_key_count_;
    const std::uint32_t percentile = random_() % 100;
    if (percentile < 25) {
      read_key(key_index);
    } else if (percentile < 30) {
      list_keys(percentile % 2 == 0 ? key_index : bulk_index, 1 + random_() % kContendedKeyCount);
    } else if (percentile < 70) {
      const StoreKind kind = random_() % 5 == 0 ? StoreKind::remove : StoreKind::put;
      write_key(kind, key_index, static_cast<Condition>(random_() % 3), 8);
    } else if (percentile < 80) {
      read_key(bulk_index);
    } else if (percentile < 82) {
      write_key(StoreKind::remove, bulk_index, Condition::none, 0);
    } else {
      // A few values are larger than a sync chunk, or have the maximum size.
      const std::size_t max_words = random_() % 500 == 0 ? 400'000 : 2000;
      const std::size_t size =
          random_() % 2500 == 0 ? seqlink::kMaxValueBytes : 8 * (1 + random_() % max_words);
      write_key(StoreKind::put, bulk_index, Condition::none, size);
    }
  }

  // Starts more writes than pending_limit_bytes allows on a new client, and destroys it while they run.
  void run_write_burst(const seqlink::ProcessConfig& config) {
    const auto client =
        get_value_or_exit(seqlink::MonitorClient::create(config, {.pending_limit_bytes = 200'000}));
    for (int index = 0; index < 60; ++index) {
      const std::uint32_t key_index = kContendedKeyCount + random_() % bulk_key_count_;
      StoreRecord& record = start_write(StoreKind::put, key_index, Condition::none, 4096);
      client->put_value_async(make_key(key_index), make_value(record.value_id, record.value_bytes),
                              [&record](const auto& result) { finish_write(record, result); });
    }
    std::this_thread::sleep_for(random_() % 30'000 * 1us);
  }

 private:
  StoreRecord& start_record(std::uint32_t key_index) {
    auto& record = recorder_.allocate_record<StoreRecord>();
    record.key_index = key_index;
    record.start_ns = get_time_ns();
    return record;
  }

  void read_key(std::uint32_t key_index) {
    StoreRecord& record = start_record(key_index);
    publish_field(record.kind, static_cast<std::uint8_t>(StoreKind::get));
    const auto result = client_.get_value(make_key(key_index));
    if (result) {
      record.log_index = result->index;
      if (result->entry) set_entry(record, *result->entry);
      if (key_index < kContendedKeyCount) last_seen_[key_index] = {record.version, record.value_id};
    }
    finish_record(record, result);
  }

  // Records a page as one get, at the page's index, for each key of the range that the page covers.
  void list_keys(std::uint32_t first_index, std::uint32_t limit) {
    const std::uint64_t start_ns = get_time_ns();
    const auto page = client_.list_keys(
        {.prefix = "key/", .start_after = first_index == 0 ? "" : make_key(first_index - 1), .limit = limit});
    if (!page) return;
    auto entry = page->entries.begin();
    const std::uint32_t end_index = kContendedKeyCount + bulk_key_count_;
    for (std::uint32_t key_index = first_index;
         key_index < end_index && (entry != page->entries.end() || !page->has_more); ++key_index) {
      StoreRecord& record = start_record(key_index);
      record.start_ns = start_ns;
      record.log_index = page->index;
      if (entry != page->entries.end() && entry->key == make_key(key_index)) set_entry(record, *entry++);
      finish_record(record, page);
      publish_field(record.kind, static_cast<std::uint8_t>(StoreKind::get));
    }
    if (entry != page->entries.end() || page->entries.size() > limit) {
      exit_with_error("list_keys returned an unexpected key, or more than limit " + std::to_string(limit));
    }
  }

  StoreRecord& start_write(StoreKind kind, std::uint32_t key_index, Condition condition,
                           std::size_t value_bytes) {
    StoreRecord& record = start_record(key_index);
    record.value_id = kind == StoreKind::put ? process_id_ << 32 | recorder_.get_slot_index(&record) : 0;
    record.value_bytes = value_bytes;
    record.condition = condition;
    if (condition == Condition::version) record.expected = last_seen_[key_index].version;
    if (condition == Condition::value) record.expected = last_seen_[key_index].value_id;
    publish_field(record.kind, static_cast<std::uint8_t>(kind));
    return record;
  }

  void write_key(StoreKind kind, std::uint32_t key_index, Condition condition, std::size_t value_bytes) {
    StoreRecord& record = start_write(kind, key_index, condition, value_bytes);
    std::optional<std::string> value;
    if (kind == StoreKind::put) value = make_value(record.value_id, value_bytes);
    finish_write(record, send_write(record, std::move(value)));
  }

  seqlink::Result<seqlink::WriteResult> send_write(const StoreRecord& record,
                                                   std::optional<std::string> value) {
    const std::string key = make_key(record.key_index);
    if (record.condition == Condition::version) {
      return client_.compare_and_set(key, seqlink::ExpectedVersion{record.expected}, std::move(value));
    }
    if (record.condition == Condition::value) {
      return client_.compare_and_set(key, seqlink::ExpectedValue{make_value(record.expected, 8)},
                                     std::move(value));
    }
    return value ? client_.put_value(key, std::move(*value)) : client_.delete_key(key);
  }

  struct SeenEntry {
    std::uint64_t version = 0;
    std::uint64_t value_id = 0;
  };

  seqlink::MonitorClient& client_;
  Recorder& recorder_;
  const std::uint64_t process_id_;
  const std::uint32_t bulk_key_count_;
  std::mt19937 random_;
  std::array<SeenEntry, kContendedKeyCount> last_seen_{};
};

// Records every change of a watch, and starts a new watch after a cancellation.
class Watcher {
 public:
  Watcher(seqlink::MonitorClient& client, Recorder& recorder) : client_(client), recorder_(recorder) {}

  void run_watch(const std::stop_token& stop_token) {
    const auto page = client_.list_keys({.prefix = "key/", .limit = 1, .keys_only = true});
    if (!page) return;
    const auto watch = client_.watch_prefix("key/", page->index);
    for (std::uint64_t version = page->index; watch && !stop_token.stop_requested();) {
      const auto result = watch->wait_for_change(100ms);
      if (!result && result.error().code == seqlink::ErrorCode::unavailable) {
        write_event("watch_unavailable");
        continue;
      }
      if (!result) {
        write_event("watch_ended", {{"error", to_string(result.error().code)}});
        return;
      }
      if (const auto& change = *result) record_change(*change, std::exchange(version, change->version));
    }
  }

 private:
  void record_change(const seqlink::KeyChange& change, std::uint64_t previous_version) {
    auto& record = recorder_.allocate_record<StoreRecord>();
    record.key_index = std::stoul(change.key.substr(change.key.find('/') + 1)) - kFirstKeyNumber;
    record.end_ns = get_time_ns();
    record.log_index = change.version;
    record.expected = previous_version;
    record.result = kOkResult;
    if (change.value) set_entry(record, {change.key, *change.value, change.version});
    publish_field(record.kind, static_cast<std::uint8_t>(StoreKind::watched_change));
  }

  seqlink::MonitorClient& client_;
  Recorder& recorder_;
};

void sample_monitor_statuses(seqlink::MonitorClient& client) {
  const std::uint64_t start_ns = get_time_ns();
  for (const seqlink::MonitorStatus& status : get_value_or_exit(client.get_monitor_statuses(200ms))) {
    if (status.state == "unreachable") continue;
    write_event("monitor_status", {{"start_ns", start_ns},
                                   {"name", status.name},
                                   {"state", status.state},
                                   {"wait_reason", status.wait_reason},
                                   {"incarnation", status.incarnation},
                                   {"term", status.term},
                                   {"applied_index", status.applied_index},
                                   {"digest", status.digest},
                                   {"sync_provider", status.sync_provider},
                                   {"sync_received_bytes", status.sync_received_bytes},
                                   {"sync_requesters", status.sync_requesters},
                                   {"completed_sync_count", status.completed_sync_count}});
  }
}

void sample_map(seqlink::MonitorClient& client) {
  const std::uint64_t start_ns = get_time_ns();
  if (const auto list = client.list_daemons()) {
    Json fields = encode_daemon_list(*list);
    fields["start_ns"] = start_ns;
    write_event("map", std::move(fields));
  }
}

void run_client(const Json& options) {
  Recorder recorder(options.at("record_descriptor").get<int>());
  const auto config =
      get_value_or_exit(seqlink::load_process_config(options.at("config_path").get<std::string>()));
  const std::chrono::milliseconds request_timeout(options.at("request_timeout_ms").get<int>());
  const auto client =
      get_value_or_exit(seqlink::MonitorClient::create(config, {.request_timeout = request_timeout}));

  std::vector<std::jthread> threads;
  const auto start_thread = [&](std::chrono::milliseconds interval, auto step) {
    threads.emplace_back([interval, step](const std::stop_token& stop_token) mutable {
      for (; !stop_token.stop_requested(); std::this_thread::sleep_for(interval)) step();
    });
  };
  for (std::uint32_t index = 0; index < options.at("thread_count"); ++index) {
    start_thread(std::chrono::milliseconds(options.at("interval_ms").get<int>()),
                 [worker = Worker(options, *client, recorder, index)]() mutable { worker.run_operation(); });
  }
  if (options.at("has_write_bursts")) {
    start_thread(500ms, [&, worker = Worker(options, *client, recorder, threads.size())]() mutable {
      worker.run_write_burst(config);
    });
  }
  if (options.at("has_watch")) {
    threads.emplace_back([&](const std::stop_token& stop_token) {
      for (; !stop_token.stop_requested(); std::this_thread::sleep_for(20ms)) {
        Watcher(*client, recorder).run_watch(stop_token);
      }
    });
  }
  if (options.at("is_observer")) {
    start_thread(50ms, [&] { sample_monitor_statuses(*client); });
    start_thread(100ms, [&] { sample_map(*client); });
  }
  write_event("started");
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  for (std::jthread& thread : threads) thread.request_stop();
}

}  // namespace
}  // namespace audit

int main(int argument_count, char** arguments) {
  if (argument_count != 2) audit::exit_with_error("usage: audit_store_client OPTIONS_JSON");
  audit::run_client(audit::Json::parse(arguments[1]));
  return 0;
}
