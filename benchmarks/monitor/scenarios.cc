#include "scenarios.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <cstring>
#include <ctime>
#include <fstream>
#include <future>
#include <mutex>
#include <random>
#include <thread>

#include "client/protocol.h"
#include "common/file.h"
#include "support/cluster/unwrap_result.h"

namespace seqlink::benchmark {
namespace {

using std::chrono::milliseconds;

constexpr std::size_t kValueBytes = 1024;
constexpr std::size_t kKeyCount = 10000;
constexpr std::size_t kMaxWorkingSetBytes = std::size_t{256} << 20;

double get_seconds_since(TimePoint start_time) {
  return std::chrono::duration<double>(Clock::now() - start_time).count();
}

// Incompressible, and a function of `index`, so that a read can be checked.
std::string make_value(std::uint64_t index, std::size_t size) {
  std::string value(size, '\0');
  std::uint64_t state = (index + 1) * 0x9e3779b97f4a7c15;
  for (std::size_t offset = 0; offset < size; offset += sizeof(state)) {
    state ^= state << 13;  // xorshift64
    state ^= state >> 7;
    state ^= state << 17;
    std::memcpy(&value[offset], &state, std::min(sizeof(state), size - offset));
  }
  return value;
}

// Scatters consecutive indexes over the key space.
std::string make_key(std::string_view prefix, std::uint64_t index) {
  return fmt::format("{}/{:016x}", prefix, index * 0x9e3779b97f4a7c15);
}

void wait_until(std::string_view description, milliseconds interval, const std::function<bool()>& condition) {
  const TimePoint deadline = Clock::now() + std::chrono::minutes(5);
  while (!condition()) {
    if (Clock::now() > deadline)
      throw std::runtime_error(fmt::format("timed out waiting until {}", description));
    std::this_thread::sleep_for(interval);
  }
}

// Waits until every member serves and has applied what the leader had applied one poll earlier. Returns the
// leader's index, and selects it.
std::size_t wait_for_members(StoreCluster& cluster) {
  std::optional<std::uint64_t> target_index;
  std::size_t leader_index = 0;
  wait_until("every member has caught up", milliseconds(20), [&] {
    const auto members = cluster.get_member_statuses();
    const auto leader =
        std::ranges::find_if(members, [](const auto& member) { return member && member->is_leader; });
    if (leader == members.end()) return false;
    leader_index = leader - members.begin();
    const auto previous_target = std::exchange(target_index, (*leader)->applied_index);
    return previous_target && std::ranges::all_of(members, [&](const auto& member) {
             return member && member->applied_index >= *previous_target;
           });
  });
  cluster.select_member(leader_index);
  return leader_index;
}

void start_members(StoreCluster& cluster) {
  for (std::size_t index = 0; index < kMemberCount; ++index) cluster.start_member(index);
  wait_for_members(cluster);
}

using Operation = std::function<void(std::uint64_t index, std::function<void(bool is_correct)>)>;

Operation make_write_operation(StoreCluster& cluster, std::string_view prefix, std::size_t key_count,
                               std::size_t value_bytes) {
  return [=, &cluster](std::uint64_t index, std::function<void(bool)> done) {
    cluster.put_value(make_key(prefix, index % key_count), make_value(index % key_count, value_bytes),
                      std::move(done));
  };
}

Operation make_read_operation(StoreCluster& cluster, std::string_view prefix, std::size_t key_count,
                              std::size_t value_bytes) {
  return [=, &cluster](std::uint64_t index, std::function<void(bool)> done) {
    cluster.get_value(make_key(prefix, index % key_count), [=, done = std::move(done)](const auto& value) {
      done(value == make_value(index % key_count, value_bytes));
    });
  };
}

// Keeps `concurrency` operations in flight, each started by the completion of another.
class ClosedLoop {
 public:
  // Runs until `max_count` operations have started or `duration_s` has passed. Returns the latencies in
  // milliseconds of those that succeeded.
  std::vector<double> run_operations(Operation operation, std::size_t concurrency, std::uint64_t max_count,
                                     double duration_s) {
    operation_ = std::move(operation);
    max_count_ = max_count;
    deadline_ =
        Clock::now() + std::chrono::duration_cast<Duration>(std::chrono::duration<double>(duration_s));
    running_count_ = concurrency;
    for (std::size_t slot = 0; slot < concurrency; ++slot) start_operation();
    std::unique_lock lock(mutex_);
    idle_condition_.wait(lock, [&] { return running_count_ == 0; });
    if (has_failed_) throw std::runtime_error("a request failed or returned a wrong value");
    return std::move(latencies_ms_);
  }

 private:
  void start_operation() {
    const std::uint64_t index = next_index_++;
    const TimePoint start_time = Clock::now();
    if (index >= max_count_ || start_time >= deadline_ || has_failed_) {
      const std::lock_guard lock(mutex_);
      if (--running_count_ == 0) idle_condition_.notify_one();
      return;
    }
    operation_(index, [this, start_time](bool is_correct) {
      if (!is_correct) has_failed_ = true;
      {
        const std::lock_guard lock(mutex_);
        latencies_ms_.push_back(get_seconds_since(start_time) * 1000);
      }
      start_operation();
    });
  }

  Operation operation_;
  std::uint64_t max_count_ = 0;
  TimePoint deadline_;
  std::atomic<std::uint64_t> next_index_ = 0;
  std::atomic<bool> has_failed_ = false;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable idle_condition_;
  std::size_t running_count_ = 0;
  std::vector<double> latencies_ms_;
};

void run_operation_count(const Operation& operation, std::size_t concurrency, std::uint64_t count) {
  ClosedLoop().run_operations(operation, concurrency, count, 3600);
}

double read_cpu_seconds(pid_t pid) {
  clockid_t clock_id = 0;
  timespec time{};
  if (::clock_getcpuclockid(pid, &clock_id) != 0 || ::clock_gettime(clock_id, &time) != 0) {
    throw std::runtime_error(fmt::format("cannot read the CPU time of process {}", pid));
  }
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

double read_peak_resident_mib(pid_t pid) {
  const std::string status = test::unwrap_result(read_file(fmt::format("/proc/{}/status", pid)));
  return std::stod(status.substr(status.find("VmHWM:") + std::strlen("VmHWM:"))) / 1024;
}

double read_written_mib(pid_t pid) {
  const std::string counters = test::unwrap_result(read_file(fmt::format("/proc/{}/io", pid)));
  return std::stod(counters.substr(counters.find("write_bytes:") + std::strlen("write_bytes:"))) / (1 << 20);
}

double measure_one_failover(StoreCluster& cluster, bool is_pause, std::mt19937& generator) {
  const Operation write = make_write_operation(cluster, "key", kKeyCount, kValueBytes);
  const std::size_t leader_index = wait_for_members(cluster);
  cluster.select_member((leader_index + 1) % kMemberCount);
  // A random duration, so that the kill is not in phase with the heartbeats.
  ClosedLoop().run_operations(write, 1, UINT64_MAX, std::uniform_real_distribution(1.0, 1.2)(generator));

  const auto first_commit_ms = std::make_shared<std::atomic<double>>(0);
  const TimePoint kill_time = Clock::now();
  deploy::ChildProcess& leader = cluster.get_process(leader_index);
  leader.send_signal(is_pause ? SIGSTOP : SIGKILL);
  // A new write every 5 ms, because etcd drops those that it forwards to the dead leader.
  wait_until("a write commits", milliseconds(5), [&] {
    write(0, [=](bool is_committed) {
      double unset_ms = 0;
      if (is_committed)
        first_commit_ms->compare_exchange_strong(unset_ms, get_seconds_since(kill_time) * 1000);
    });
    return *first_commit_ms > 0;
  });
  leader.kill_process();
  cluster.start_member(leader_index);
  return *first_commit_ms;
}

void require_success(bool is_successful, const char* operation) {
  if (!is_successful) throw std::system_error(errno, std::generic_category(), operation);
}

double measure_median_us(const std::function<void(off_t index)>& run_operation) {
  std::vector<double> samples_us;
  for (off_t index = 0; index < 1000; ++index) {
    const TimePoint start_time = Clock::now();
    run_operation(index);
    samples_us.push_back(get_seconds_since(start_time) * 1e6);
  }
  return compute_percentile(samples_us, 0.5);
}

// Each of `writer_count` threads overwrites allocated blocks of its own file, as a monitor's log does.
double measure_fdatasync_us(const std::filesystem::path& directory, std::size_t writer_count) {
  const auto measure_file = [&](std::size_t file_index) {
    const std::filesystem::path path = directory / fmt::format("probe-{}", file_index);
    test::unwrap_result(write_file_atomically(path, std::string(kValueBytes * 1000, '\0')));
    const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
    // Large folios would make each fdatasync write more than one page.
    ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
    const std::string value = make_value(0, kValueBytes);
    return measure_median_us([&](off_t index) {
      require_success(::pwrite(file.get(), value.data(), value.size(), index * std::ssize(value)) > 0,
                      "pwrite");
      require_success(::fdatasync(file.get()) == 0, "fdatasync");
    });
  };
  std::vector<std::future<double>> others;
  while (others.size() + 1 < writer_count)
    others.push_back(std::async(std::launch::async, measure_file, others.size() + 1));
  return measure_file(0);
}

double measure_round_trip_us() {
  const FileDescriptor listener(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  require_success(::bind(listener.get(), generic_address, size) == 0 && ::listen(listener.get(), 1) == 0 &&
                      ::getsockname(listener.get(), generic_address, &size) == 0,
                  "listen");
  std::jthread echo_thread;  // It ends when `client` closes.
  const FileDescriptor client(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  require_success(::connect(client.get(), generic_address, size) == 0, "connect");
  echo_thread = std::jthread([server = FileDescriptor(::accept(listener.get(), nullptr, nullptr))] {
    for (char byte = 0; ::read(server.get(), &byte, 1) == 1 && ::write(server.get(), &byte, 1) == 1;) {
    }
  });
  return measure_median_us([&](off_t) {
    char byte = 0;
    require_success(::write(client.get(), &byte, 1) == 1 && ::read(client.get(), &byte, 1) == 1, "echo");
  });
}

}  // namespace

Figures measure_lone_write(StoreCluster& cluster, const ScenarioOptions& options) {
  const double fdatasync_us = measure_fdatasync_us(options.directory, 1);
  const double shared_fdatasync_us = measure_fdatasync_us(options.directory, kMemberCount);
  const double round_trip_us = measure_round_trip_us();
  start_members(cluster);
  const Operation write = make_write_operation(cluster, "key", kKeyCount, kValueBytes);
  run_operation_count(write, 256, kKeyCount);
  const double write_us =
      1000 *
      compute_percentile(ClosedLoop().run_operations(write, 1, UINT64_MAX, 3 * options.duration_s), 0.5);
  return {{"lone_write_us", write_us},
          {"fdatasync_us", fdatasync_us},
          {"fdatasync_of_five_writers_us", shared_fdatasync_us},
          {"round_trip_us", round_trip_us},
          {"lone_write_ratio", write_us / (fdatasync_us + 2 * round_trip_us)},
          {"lone_write_ratio_on_a_shared_disk", write_us / (shared_fdatasync_us + 2 * round_trip_us)}};
}

double compute_percentile(std::vector<double> samples, double fraction) {
  std::ranges::sort(samples);
  return samples.at(
      std::min(samples.size() - 1, static_cast<std::size_t>(fraction * static_cast<double>(samples.size()))));
}

Figures measure_throughput(StoreCluster& cluster, const ScenarioOptions& options) {
  start_members(cluster);
  const std::size_t key_count = std::min(options.key_count, kMaxWorkingSetBytes / options.value_bytes);
  const Operation write = make_write_operation(cluster, "key", key_count, options.value_bytes);
  const Operation read = make_read_operation(cluster, "key", key_count, options.value_bytes);
  const Operation transaction = [&](std::uint64_t index, std::function<void(bool)> done) {
    cluster.put_two_values({make_key("first", index % key_count), make_key("second", index % key_count)},
                           make_value(index % key_count, options.value_bytes / 2), std::move(done));
  };
  run_operation_count(write, 256, key_count);
  Figures figures;
  for (const auto& [kind, operation] :
       {std::pair("writes", &write), std::pair("reads", &read), std::pair("transactions", &transaction)}) {
    for (const std::size_t concurrency : options.concurrencies) {
      const pid_t leader_pid = cluster.get_process(wait_for_members(cluster)).get_pid();
      const TimePoint start_time = Clock::now();
      const double client_start_s = read_cpu_seconds(::getpid());
      const double leader_start_s = read_cpu_seconds(leader_pid);
      const auto latencies_ms =
          ClosedLoop().run_operations(*operation, concurrency, UINT64_MAX, options.duration_s);
      const double elapsed_s = get_seconds_since(start_time);
      const std::string name = fmt::format("{}_{}_in_flight", kind, concurrency);
      figures[name + "_per_s"] = static_cast<double>(latencies_ms.size()) / elapsed_s;
      figures[name + "_p99_ms"] = compute_percentile(latencies_ms, 0.99);
      figures[name + "_client_cores"] = (read_cpu_seconds(::getpid()) - client_start_s) / elapsed_s;
      figures[name + "_leader_cores"] = (read_cpu_seconds(leader_pid) - leader_start_s) / elapsed_s;
    }
  }
  return figures;
}

Figures measure_watches(StoreCluster& cluster, const ScenarioOptions& options) {
  start_members(cluster);
  const Operation write = make_write_operation(cluster, "key", kKeyCount, kValueBytes);
  run_operation_count(write, 256, 10 * kKeyCount);
  const auto measure_rate = [&](std::size_t watch_count, double warmup_s) {
    cluster.set_watch_count(watch_count);
    ClosedLoop().run_operations(write, 256, UINT64_MAX, warmup_s);
    const TimePoint start_time = Clock::now();
    const auto latencies_ms = ClosedLoop().run_operations(write, 256, UINT64_MAX, options.watch_duration_s);
    return static_cast<double>(latencies_ms.size()) / get_seconds_since(start_time);
  };
  // A watch renews its request after half of kMaxWatchWait or more, and the last one outlives the watch.
  const double max_wait_s = std::chrono::duration<double>(client::kMaxWatchWait).count();
  const double rate_before = measure_rate(0, 0);
  const double rate_with_watches = measure_rate(options.watch_count, max_wait_s / 2);
  const double rate_without_watches = (rate_before + measure_rate(0, max_wait_s)) / 2;
  return {{"writes_with_watches_per_s", rate_with_watches},
          {"writes_without_watches_per_s", rate_without_watches},
          {"writes_with_watches_percent", 100 * rate_with_watches / rate_without_watches}};
}

Figures measure_fan_out(StoreCluster& cluster, const ScenarioOptions& options) {
  constexpr std::size_t kDistinctValueCount = 61;
  struct Deliveries {
    std::vector<std::string> values;
    std::atomic<std::uint64_t> count = 0;
    std::atomic<TimePoint> last_round_time;  // When each watch had one more.
    std::atomic<bool> has_wrong_value = false;
  };
  start_members(cluster);
  const auto deliveries = std::make_shared<Deliveries>();
  while (deliveries->values.size() < kDistinctValueCount)
    deliveries->values.push_back(make_value(deliveries->values.size(), options.value_bytes));
  const std::size_t count_per_client =
      std::max<std::size_t>(options.watch_count / options.watching_client_count, 1);
  const std::size_t watch_count = count_per_client * options.watching_client_count;
  for (std::size_t index = 0; index < options.watching_client_count; ++index) {
    cluster.add_watching_client(
        "watched", count_per_client,
        [=, counts = std::vector<std::size_t>(count_per_client)](std::size_t watch_index,
                                                                 const std::string& value) mutable {
          if (value != deliveries->values[counts.at(watch_index)++ % kDistinctValueCount])
            deliveries->has_wrong_value = true;
          if (++deliveries->count % watch_count == 0) deliveries->last_round_time = Clock::now();
        });
  }
  std::uint64_t write_count = 0;
  const Operation write = [&](std::uint64_t, std::function<void(bool)> done) {
    cluster.put_value("watched", deliveries->values[write_count++ % kDistinctValueCount], std::move(done));
  };
  const auto wait_for_deliveries = [&](TimePoint start_time) {
    wait_until("every watch has every change", milliseconds(10),
               [&] { return deliveries->count >= write_count * watch_count; });
    std::this_thread::sleep_for(milliseconds(100));
    if (deliveries->has_wrong_value || deliveries->count != write_count * watch_count)
      throw std::runtime_error("a watch has lost, repeated or reordered a change");
    return std::chrono::duration<double>(deliveries->last_round_time.load() - start_time).count();
  };
  std::vector<double> latencies_ms;
  while (latencies_ms.size() < 20) {
    const TimePoint start_time = Clock::now();
    run_operation_count(write, 1, 1);
    latencies_ms.push_back(wait_for_deliveries(start_time) * 1000);
  }
  const TimePoint start_time = Clock::now();
  const std::size_t continuous_count =
      ClosedLoop().run_operations(write, 1, UINT64_MAX, options.duration_s).size();
  return {{"fan_out.last_delivery_p50_ms", compute_percentile(latencies_ms, 0.5)},
          {"fan_out.last_delivery_max_ms", compute_percentile(latencies_ms, 1)},
          {"fan_out.deliveries_per_s",
           static_cast<double>(continuous_count * watch_count) / wait_for_deliveries(start_time)}};
}

Figures measure_failover(StoreCluster& cluster, const ScenarioOptions& options) {
  start_members(cluster);
  std::mt19937 generator(std::random_device{}());
  Figures figures;
  for (const bool is_pause : {false, true}) {
    std::vector<double> samples_ms(options.kill_count);
    for (double& sample_ms : samples_ms) sample_ms = measure_one_failover(cluster, is_pause, generator);
    const std::string name = is_pause ? "pause" : "failover";
    figures[name + "_median_ms"] = compute_percentile(samples_ms, 0.5);
    figures[name + "_max_ms"] = compute_percentile(samples_ms, 1);
  }
  return figures;
}

Figures measure_large_values(StoreCluster& cluster, const ScenarioOptions& options) {
  constexpr std::size_t kLargeWriteCount = 10;
  start_members(cluster);
  const std::string value = make_value(0, kMaxValueBytes);
  const Operation small_write = make_write_operation(cluster, "key", kKeyCount, kValueBytes);
  const Operation large_write = [&](std::uint64_t, std::function<void(bool)> done) {
    cluster.put_value("large", value, std::move(done));
  };
  std::vector<double> large_ms;
  std::vector<double> slowest_small_ms;
  while (large_ms.size() < kLargeWriteCount) {
    auto small_ms = std::async(std::launch::async, [&] {
      return ClosedLoop().run_operations(small_write, 1, UINT64_MAX, options.duration_s);
    });
    large_ms.push_back(ClosedLoop().run_operations(large_write, 1, 1, 3600).at(0));
    slowest_small_ms.push_back(compute_percentile(small_ms.get(), 1));
  }
  return {{"large_write_median_ms", compute_percentile(large_ms, 0.5)},
          {"slowest_small_write_median_ms", compute_percentile(slowest_small_ms, 0.5)},
          {"slowest_small_write_max_ms", compute_percentile(slowest_small_ms, 1)}};
}

Figures measure_sync(StoreCluster& cluster, const ScenarioOptions& options) {
  start_members(cluster);
  const std::size_t value_count = (options.store_mib << 20) / options.preload_value_bytes;
  const TimePoint preload_start_time = Clock::now();
  run_operation_count(make_write_operation(cluster, "preload", value_count, options.preload_value_bytes),
                      std::clamp<std::size_t>((4 << 20) / options.preload_value_bytes, 1, 1024), value_count);
  const auto store_mib = static_cast<double>(options.store_mib);
  Figures figures{
      {"preload_mib_per_s", store_mib / get_seconds_since(preload_start_time)},
      {"preload_write_amplification", read_written_mib(cluster.get_process(0).get_pid()) / store_mib}};
  const std::size_t empty_index = (wait_for_members(cluster) + 1) % kMemberCount;
  cluster.erase_member(empty_index);
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    // Resets the peak resident size. See proc(5).
    if (index != empty_index)
      std::ofstream(fmt::format("/proc/{}/clear_refs", cluster.get_process(index).get_pid())) << 5;
  }

  const auto commit_count = std::make_shared<std::atomic<std::uint64_t>>(0);
  const TimePoint start_time = Clock::now();
  const std::jthread writer([&](const std::stop_token& stop_token) {
    const Operation write = make_write_operation(cluster, "key", kKeyCount, kValueBytes);
    for (std::uint64_t index = 0; !stop_token.stop_requested(); ++index) {
      write(index, [commit_count](bool is_committed) { *commit_count += is_committed ? 1 : 0; });
      std::this_thread::sleep_until(start_time + milliseconds(index));
    }
  });
  cluster.start_member(empty_index);
  wait_for_members(cluster);
  const double elapsed_s = get_seconds_since(start_time);
  figures["sync_mib_per_s"] = store_mib / elapsed_s;
  figures["sync_concurrent_writes_per_s"] = static_cast<double>(*commit_count) / elapsed_s;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    double& peak_mib =
        figures[index == empty_index ? "sync_requester_peak_mib" : "sync_other_members_peak_mib"];
    peak_mib = std::max(peak_mib, read_peak_resident_mib(cluster.get_process(index).get_pid()));
  }
  run_operation_count(make_read_operation(cluster, "preload", value_count, options.preload_value_bytes), 16,
                      1000);
  return figures;
}

}  // namespace seqlink::benchmark
