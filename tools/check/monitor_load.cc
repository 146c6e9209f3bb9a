#include "check/monitor_load.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <condition_variable>
#include <random>
#include <thread>

#include "check/lock_load.h"
#include "check/record_file.h"
#include "check/store_values.h"
#include "common/result.h"
#include "seqlink/monitor_client.h"

namespace seqlink::check {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRequestTimeout = 20s;
constexpr Duration kStatusPeriod = 200ms;
constexpr std::size_t kPreloadWindowBytes = std::size_t{16} << 20;
constexpr std::size_t kMaxPreloadWindow = 512;

void complete_request(RequestRecord& request, RequestOutcome outcome) {
  request.latency_us = to_unix_microseconds(Clock::now()) - request.invoke_us;
  store_field(request.outcome, outcome);
}

bool is_serving(const MonitorStatus& status) {
  return status.state == "leader" || status.state == "follower";
}

}  // namespace

struct MonitorLoad::State {
  MonitorLoadConfig config;
  ProcessConfig client_config;
  std::unique_ptr<RecordFile> file;
  std::uint64_t last_value_id = 0;  // Used by the thread that issues requests.

  std::mutex mutex;  // Guards the next four.
  std::condition_variable_any changed;
  std::size_t outstanding_count = 0;
  std::optional<Error> first_error;
  std::map<std::string, MonitorStatus> last_sync_statuses;

  // Declared last: their callbacks and threads use the members above.
  std::unique_ptr<MonitorClient> client;
  std::jthread status_thread;
  std::jthread traffic_thread;
  std::vector<std::jthread> lock_threads;

  RequestRecord& begin_request(const RequestRecord& request) {
    const std::lock_guard lock(mutex);
    ++outstanding_count;
    return file->append_record(request);
  }

  template <typename T>
  void end_request(const Result<T>& result) {
    const std::lock_guard lock(mutex);
    if (!result && !first_error) first_error = result.error();
    --outstanding_count;
    changed.notify_all();
  }

  void issue_write(std::uint64_t key, TimePoint scheduled_time) {
    std::string value = make_store_value(++last_value_id, config.value_bytes);
    RequestRecord& request =
        begin_request({.invoke_us = to_unix_microseconds(scheduled_time),
                       .key = key,
                       .value_id = *parse_store_value(value.substr(0, sizeof(last_value_id))),
                       .value_bytes = static_cast<std::uint32_t>(value.size()),
                       .is_write = 1});
    client->put_value_async(
        format_store_key(key), std::move(value), [this, &request](const Result<WriteResult>& result) {
          if (result) {
            request.version = result->index;
            complete_request(request, RequestOutcome::succeeded);
          } else {
            const bool is_unknown = result.error().code == ErrorCode::outcome_unknown;
            complete_request(request, is_unknown ? RequestOutcome::unknown : RequestOutcome::failed);
          }
          end_request(result);
        });
  }

  void issue_read(std::uint64_t key, TimePoint scheduled_time) {
    RequestRecord& request = begin_request({.invoke_us = to_unix_microseconds(scheduled_time), .key = key});
    client->get_value_async(format_store_key(key), [this, &request](const Result<GetResult>& result) {
      auto outcome = result ? RequestOutcome::succeeded : RequestOutcome::failed;
      if (result && result->entry) {
        const auto value_id = parse_store_value(result->entry->value);
        request.value_id = value_id.value_or(0);
        request.value_bytes = static_cast<std::uint32_t>(result->entry->value.size());
        request.version = result->entry->version;
        if (!value_id || request.version == 0) outcome = RequestOutcome::corrupt;
      }
      complete_request(request, outcome);
      end_request(result);
    });
  }

  // Returns false if `stop_token` was triggered.
  bool sleep_until(TimePoint time, const std::stop_token& stop_token) {
    std::unique_lock lock(mutex);
    changed.wait_until(lock, stop_token, time, [] { return false; });
    return !stop_token.stop_requested();
  }

  void generate_traffic(TimePoint start_time, TimePoint stop_time, const std::stop_token& stop_token) {
    const double rate = config.writes_per_s + config.reads_per_s;
    std::mt19937_64 random(config.seed);
    std::exponential_distribution<double> draw_gap_s(rate);
    std::bernoulli_distribution draw_is_write(config.writes_per_s / rate);
    std::discrete_distribution<std::uint64_t> draw_key(
        config.key_count, 0.5, static_cast<double>(config.key_count) + 0.5,
        [&](double rank) { return std::pow(rank, -config.key_skew); });
    for (TimePoint time = std::max(start_time, Clock::now());;) {
      time += std::chrono::duration_cast<Duration>(
          std::chrono::duration<double>(std::min(draw_gap_s(random), 1e8)));
      if (time >= stop_time || !sleep_until(time, stop_token)) return;
      const std::uint64_t key = draw_key(random);
      if (draw_is_write(random)) {
        issue_write(key, time);
      } else {
        issue_read(key, time);
      }
    }
  }

  // Records the syncs that the monitors completed since the previous call.
  std::vector<MonitorStatus> poll_statuses() {
    auto statuses = client->get_monitor_statuses().value_or(std::vector<MonitorStatus>{});
    const std::lock_guard lock(mutex);
    for (const MonitorStatus& status : statuses) {
      MonitorStatus& last = last_sync_statuses[status.name];
      if (status.completed_sync_count == 0 || status.completed_sync_us == last.completed_sync_us) continue;
      if (status.incarnation != last.incarnation) last = {};  // A restart clears the counters.
      if (status.completed_sync_count <= last.completed_sync_count) continue;
      const std::uint64_t new_count = status.completed_sync_count - last.completed_sync_count;
      for (std::uint64_t index = 0; index < new_count; ++index) {
        file->append_record(
            SyncRecord{.time_us = to_unix_microseconds(Clock::now()),
                       .duration_us = (status.completed_sync_us - last.completed_sync_us) / new_count,
                       .byte_count = (status.completed_sync_bytes - last.completed_sync_bytes) / new_count});
      }
      last = status;
    }
    return statuses;
  }
};

MonitorLoad::MonitorLoad(std::unique_ptr<State> state) : state_(std::move(state)) {}
MonitorLoad::~MonitorLoad() = default;

Result<std::unique_ptr<MonitorLoad>> MonitorLoad::create(MonitorLoadConfig config) {
  if (config.key_count == 0 || config.value_bytes > kMaxValueBytes ||
      (config.preload_mib > 0 && config.value_bytes == 0)) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("monitor_traffic needs keys of at least 1 (got {}) and value_bytes of at most {}, "
                    "and at least 1 with preload_mib (got {})",
                    config.key_count, kMaxValueBytes, config.value_bytes));
  }
  ProcessConfig process_config;
  process_config.messenger.name = config.client_name;
  process_config.messenger.credentials = config.credentials;
  process_config.messenger.peer_addresses = config.monitor_addresses;
  auto client = MonitorClient::create(process_config, {.request_timeout = kRequestTimeout});
  SEQLINK_RETURN_IF_ERROR(client);
  auto file = RecordFile::create(config.history_directory, kClientIndex);
  SEQLINK_RETURN_IF_ERROR(file);

  auto state = std::make_unique<State>();
  state->config = std::move(config);
  state->client_config = std::move(process_config);
  state->file = *std::move(file);
  state->client = *std::move(client);
  // A restarted client process must not repeat the values of an earlier one.
  state->last_value_id = std::uint64_t{state->file->get_process_record().process - 1} << 40;
  state->status_thread = std::jthread([&state = *state](const std::stop_token& stop_token) {
    while (state.sleep_until(Clock::now() + kStatusPeriod, stop_token)) state.poll_statuses();
  });
  return std::unique_ptr<MonitorLoad>(new MonitorLoad(std::move(state)));
}

Result<void> MonitorLoad::preload_store() {
  State& state = *state_;
  if (state.config.preload_mib <= 0) return {};
  const auto key_count = static_cast<std::uint64_t>(
      std::ceil(state.config.preload_mib * (1 << 20) / static_cast<double>(state.config.value_bytes)));
  const std::size_t window =
      std::clamp<std::size_t>(kPreloadWindowBytes / state.config.value_bytes, 1, kMaxPreloadWindow);
  std::unique_lock lock(state.mutex);
  for (std::uint64_t index = 0; index < key_count && !state.first_error; ++index) {
    state.changed.wait(lock, [&] { return state.outstanding_count < window; });
    lock.unlock();
    state.issue_write(RequestRecord::kFirstPreloadKey + index, Clock::now());
    lock.lock();
  }
  state.changed.wait(lock, [&] { return state.outstanding_count == 0; });
  if (!state.first_error) return {};
  return make_error(state.first_error->code, "preload the monitor store: " + state.first_error->message);
}

void MonitorLoad::start_traffic(TimePoint start_time, TimePoint stop_time) {
  while (state_->lock_threads.size() < state_->config.lock_holder_count)
    state_->lock_threads.push_back(
        start_lock_holder(state_->client_config, *state_->file, start_time, stop_time));
  if (state_->config.writes_per_s + state_->config.reads_per_s <= 0) return;
  state_->traffic_thread = std::jthread([=, &state = *state_](const std::stop_token& stop_token) {
    state.generate_traffic(start_time, stop_time, stop_token);
  });
}

void MonitorLoad::finish_traffic(Duration timeout) {
  State& state = *state_;
  const TimePoint deadline = Clock::now() + timeout;
  state.traffic_thread = {};
  state.lock_threads.clear();
  state.status_thread = {};
  std::unique_lock lock(state.mutex);
  state.changed.wait_until(lock, deadline, [&] { return state.outstanding_count == 0; });
  lock.unlock();

  std::uint64_t target_index = 0;  // Fixed by the first answer, because the map may go on changing.
  do {
    const std::vector<MonitorStatus> statuses = state.poll_statuses();
    if (target_index == 0 && !statuses.empty()) {
      target_index = std::ranges::max(statuses, {}, &MonitorStatus::commit_index).commit_index;
    }
    const bool has_caught_up = std::ranges::all_of(statuses, [&](const MonitorStatus& status) {
      return status.state == "unreachable" || (is_serving(status) && status.applied_index >= target_index);
    });
    if (has_caught_up) break;
    std::this_thread::sleep_for(kStatusPeriod / 4);
  } while (Clock::now() < deadline);
  state.file->get_process_record().has_clean_exit = 1;
}

}  // namespace seqlink::check
