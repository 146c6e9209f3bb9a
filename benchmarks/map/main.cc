// Measures five real monitors under light daemons and clients: a cold start, an idle interval, changes of the
// map, take-overs, a restart of all monitors, and the loss of two. The monitors get half of the CPUs, and the
// load the other half. Exits with 1 if a live daemon is marked down.
#include <fmt/core.h>
#include <malloc.h>
#include <sched.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <future>
#include <thread>
#include <valarray>

#include "cli/deploy/local_processes.h"
#include "common/client_id.h"
#include "load_processes.h"
#include "seqlink/cluster_client.h"
#include "seqlink/log.h"
#include "seqlink/monitor_client.h"
#include "support/cluster/unwrap_result.h"

namespace seqlink::benchmark {
namespace {

using namespace std::chrono_literals;
using test::unwrap_result;

constexpr std::size_t kMonitorCount = 5;
constexpr Duration kPhaseTimeout = 120s;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

double get_cpu_seconds(pid_t pid) {
  clockid_t clock{};
  timespec time{};
  if (::clock_getcpuclockid(pid, &clock) != 0 || ::clock_gettime(clock, &time) != 0)
    throw std::runtime_error(fmt::format("the process with pid {} has exited", pid));
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

long get_resident_mib(pid_t pid) {
  long page_count = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> page_count >> page_count;
  return page_count * ::sysconf(_SC_PAGESIZE) >> 20;
}

// Restricts this thread, and the threads and processes that it starts, to `count` CPUs of `allowed`.
void select_cpus(const cpu_set_t& allowed, int first_index, int count) {
  cpu_set_t selected;
  CPU_ZERO(&selected);
  for (int cpu = 0, index = 0; cpu < CPU_SETSIZE && index < first_index + count; ++cpu) {
    if (CPU_ISSET(cpu, &allowed) && index++ >= first_index) CPU_SET(cpu, &selected);
  }
  if (CPU_COUNT(&selected) < count || ::sched_setaffinity(0, sizeof(selected), &selected) != 0)
    throw std::runtime_error(fmt::format("--cpus exceeds the {} available CPUs", CPU_COUNT(&allowed)));
}

using Peers = std::span<const PeerCounters>;

// Returns once `condition` has held for each of `peers`.
void wait_for_peers(Peers peers, const std::function<bool(const PeerCounters&)>& condition) {
  const TimePoint deadline = Clock::now() + kPhaseTimeout;
  for (const PeerCounters& peer : peers) {
    for (; !condition(peer); std::this_thread::sleep_for(1ms)) {
      if (Clock::now() < deadline) continue;
      throw std::runtime_error(fmt::format("only {} of {} peers have finished the phase",
                                           std::ranges::count_if(peers, condition), peers.size()));
    }
  }
}

void wait_until_ready(Peers peers) {
  wait_for_peers(peers, [](const PeerCounters& peer) { return peer.is_ready.load(); });
}

void wait_for_epoch(Peers peers, MapEpoch epoch) {
  wait_for_peers(peers, [epoch](const PeerCounters& peer) { return peer.map_epoch >= epoch.value; });
}

struct Options {
  std::filesystem::path directory;
  LoadConfig load;
  int cpu_count = 6;
  std::string monitor_program;
  bool should_skip_restart = false;
  bool should_skip_take_overs = false;
};

class MapBenchmark {
 public:
  explicit MapBenchmark(const Options& options)
      : options_(options),
        layout_(unwrap_result(deploy::create_cluster_layout(
            options.directory, unwrap_result(deploy::make_local_cluster_spec(kMonitorCount, 0))))) {
    const ProcessConfig config =
        unwrap_result(load_process_config(layout_.get_config_path(deploy::kAdminName)));
    cpu_set_t allowed;
    ::sched_getaffinity(0, sizeof(allowed), &allowed);
    select_cpus(allowed, options.cpu_count / 2, options.cpu_count / 2);
    load_.emplace(options.load, unwrap_result(load_certificate_authority(layout_.get_authority_directory())),
                  config.messenger.peer_addresses);
    select_cpus(allowed, 0, options.cpu_count / 2);
    start_monitors();
    client_ = unwrap_result(MonitorClient::create(config, {.request_timeout = kPhaseTimeout}));
    unwrap_result(client_->put_value("probe", ""));
  }

  int run_phases() {
    const double empty_client_bytes = measure_client_heap();
    fmt::print(
        "| Phase | Time, s | Busiest monitor, cores | All monitors, cores | Load, cores | Map traffic, MB "
        "| New connections | Write p50, ms | Write maximum, ms |\n"
        "| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |\n");
    measure_phase(fmt::format("{} daemons start", load_->get_daemons().size()), 3s, [&] {
      load_->start_daemons();
      wait_until_ready(load_->get_daemons());
    });
    measure_phase(fmt::format("{} clients start", load_->get_clients().size()), 3s, [&] {
      load_->start_clients();
      wait_until_ready(load_->get_clients());
    });
    const double map_bytes = measure_client_heap() - empty_client_bytes;
    measure_phase("Idle", {}, [] { std::this_thread::sleep_for(4s); });
    measure_value_change("A value reaches every daemon and client");
    for (std::size_t round = 0; round < 3; ++round) measure_mark_down(round);
    measure_daemon_change_beside_tenants();
    if (!options_.should_skip_restart) measure_restart();
    if (!options_.should_skip_take_overs) {
      for (const std::size_t holder_count : {1, 30, 3000}) measure_take_over(holder_count, /*call_count=*/1);
      measure_take_over(/*holder_count=*/30, /*call_count=*/300);
    }
    measure_two_failures();

    long resident_mib = 0;
    for (const deploy::ChildProcess& monitor : monitors_)
      resident_mib = std::max(resident_mib, get_resident_mib(monitor.get_pid()));
    const std::uint64_t false_count = sum_counter(&PeerCounters::false_mark_down_count);
    fmt::print(
        "\n{} false mark-downs, largest monitor {} MiB resident, {:.0f} bytes of a client's heap for each "
        "daemon\n",
        false_count, resident_mib, map_bytes / static_cast<double>(load_->get_daemons().size()));
    return false_count == 0 ? 0 : 1;
  }

 private:
  void start_monitors() {
    for (const std::string& name : layout_.list_names("monitor")) {
      std::vector<std::string> arguments = deploy::make_process_arguments(layout_, name);
      if (!options_.monitor_program.empty()) arguments[0] = options_.monitor_program;
      monitors_.push_back(unwrap_result(
          deploy::ChildProcess::start_supervised_program(arguments, layout_.get_log_path(name))));
    }
  }

  // The bytes that a real ClusterClient has allocated once it has the map.
  [[nodiscard]] double measure_client_heap() const {
    const auto read_heap_bytes = [] {
      std::this_thread::sleep_for(200ms);  // Other threads free their temporary objects.
      const struct mallinfo2 heap = ::mallinfo2();
      return static_cast<double>(heap.uordblks + heap.hblkhd);
    };
    const double start_bytes = read_heap_bytes();
    const auto client = unwrap_result(ClusterClient::create(
        unwrap_result(load_process_config(layout_.get_config_path(deploy::kAdminName)))));
    unwrap_result(client->wait_for_map(kPhaseTimeout));
    return read_heap_bytes() - start_bytes;
  }

  void measure_value_change(std::string_view name) {
    measure_phase(name, 1s, [&] {
      wait_for_epoch(load_->get_peers(),
                     unwrap_result(client_->set_map_value("key", std::string(name))).epoch);
    });
  }

  void measure_two_failures() {
    monitors_.resize(kMonitorCount - 2);
    // Answers that were already on their way do not count.
    const TimePoint answer_time = Clock::now() + 500ms;
    measure_phase("Two monitors are killed, and the others answer every peer", 3s, [&] {
      wait_for_peers(load_->get_peers(),
                     [&](const PeerCounters& peer) { return peer.answer_time.load() > answer_time; });
    });
    measure_value_change("A value reaches every peer through three monitors");
  }

  void measure_mark_down(std::size_t first_index) {
    std::vector<std::string> names;
    for (std::size_t index = first_index; index < load_->get_daemons().size(); index += 20)
      names.push_back(get_daemon_name(index));
    measure_phase(fmt::format("A mark-down of {} reaches every client", names.size()), 3s, [&] {
      wait_for_epoch(load_->get_clients(), unwrap_result(client_->mark_daemons_down(names)));
    });
    wait_until_ready(load_->get_daemons());
  }

  // The tenants use up their share of the epochs first.
  void measure_daemon_change_beside_tenants() {
    const std::jthread tenant([this](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) unwrap_result(client_->set_map_value("key", ""));
    });
    std::this_thread::sleep_for(3s);
    measure_phase("While tenants change a value without pause, a mark-down commits", {},
                  [&] { unwrap_result(client_->mark_daemons_down({get_daemon_name(0)})); });
  }

  // The locks are free, as they are once the holders' leases have expired.
  void measure_take_over(std::size_t holder_count, std::size_t call_count) {
    constexpr std::size_t kVolumeCount = 3000;
    const std::string name = fmt::format("client.{}-{}", holder_count, call_count);
    std::vector<std::vector<std::string>> keys_by_call(call_count);
    Transaction writers;
    for (std::size_t index = 0; index < kVolumeCount; ++index) {
      const std::string& key =
          keys_by_call[index % call_count].emplace_back(fmt::format("{}/{}", name, index));
      writers.operations.emplace_back(
          PutValue{key + ".writer", "1 " + make_client_id(name, 1 + index % holder_count)});
      if (writers.operations.size() == 100)
        unwrap_result(client_->commit_transaction(std::exchange(writers, {})));
    }
    std::vector<TakeOver> take_overs;
    measure_phase(
        fmt::format("{} calls take over {} locks of {} holders, and every peer has the fences", call_count,
                    kVolumeCount, holder_count),
        1s, [&] {
          std::vector<std::future<Result<TakeOver>>> calls;
          calls.reserve(call_count);
          for (const auto& keys : keys_by_call)
            calls.push_back(std::async(std::launch::async, [&] { return client_->take_over_locks(keys); }));
          for (auto& call : calls) take_overs.push_back(unwrap_result(call.get()));
          for (const TakeOver& take_over : take_overs)
            wait_for_epoch(load_->get_peers(), take_over.fence_epoch);
        });
    take_overs.clear();
    std::this_thread::sleep_for(2s);  // The releases would delay the next phase.
  }

  void measure_restart() {
    monitors_.clear();
    std::this_thread::sleep_for(1s);
    const TimePoint start_time = Clock::now();
    start_monitors();
    const auto is_answered = [&](const PeerCounters& peer) { return peer.answer_time.load() > start_time; };
    measure_phase("All monitors restart, and answer every daemon", {},
                  [&] { wait_for_peers(load_->get_daemons(), is_answered); });
    measure_phase("They then answer every client", 2s,
                  [&] { wait_for_peers(load_->get_clients(), is_answered); });
  }

  [[nodiscard]] std::uint64_t sum_counter(std::atomic<std::uint64_t> PeerCounters::* counter) const {
    std::uint64_t sum = 0;
    for (const PeerCounters& peer : load_->get_peers()) sum += peer.*counter;
    return sum;
  }

  // Of each monitor, and then of each load process.
  [[nodiscard]] std::valarray<double> read_cpu_seconds() const {
    std::vector<double> seconds;
    seconds.reserve(monitors_.size() + load_->get_pids().size());
    for (const deploy::ChildProcess& monitor : monitors_)
      seconds.push_back(get_cpu_seconds(monitor.get_pid()));
    for (const pid_t pid : load_->get_pids()) seconds.push_back(get_cpu_seconds(pid));
    return {seconds.data(), seconds.size()};
  }

  // Writes a key every 10 ms. A failed write counts with its timeout.
  void measure_writes(const std::stop_token& stop_token, std::vector<double>& latencies_ms) {
    do {
      const TimePoint write_time = Clock::now();
      const bool is_written = client_->put_value("probe", "").has_value();
      latencies_ms.push_back(1e3 * to_seconds(is_written ? Clock::now() - write_time : kPhaseTimeout));
      std::this_thread::sleep_until(write_time + 10ms);
    } while (!stop_token.stop_requested());
  }

  // Prints one row. Its time is that of `run_phase`, and the other columns also cover `trailing_time`.
  void measure_phase(std::string_view name, Duration trailing_time, const std::function<void()>& run_phase) {
    const std::valarray<double> start_cpu_seconds = read_cpu_seconds();
    const std::uint64_t start_bytes = sum_counter(&PeerCounters::received_bytes);
    const std::uint64_t start_connection_count = sum_counter(&PeerCounters::connection_count);
    std::vector<double> latencies_ms;
    std::jthread writer([&](const std::stop_token& stop_token) { measure_writes(stop_token, latencies_ms); });
    const TimePoint start_time = Clock::now();
    run_phase();
    const Duration duration = Clock::now() - start_time;
    std::this_thread::sleep_for(trailing_time);
    writer = {};

    const std::valarray<double> cores =
        (read_cpu_seconds() - start_cpu_seconds) / to_seconds(Clock::now() - start_time);
    const std::valarray<double> monitor_cores = cores[std::slice(0, monitors_.size(), 1)];
    std::ranges::sort(latencies_ms);
    fmt::print("| {} | {:.3f} | {:.2f} | {:.2f} | {:.2f} | {:.0f} | {} | {:.1f} | {:.1f} |\n", name,
               to_seconds(duration), monitor_cores.max(), monitor_cores.sum(),
               cores.sum() - monitor_cores.sum(),
               static_cast<double>(sum_counter(&PeerCounters::received_bytes) - start_bytes) / 1e6,
               sum_counter(&PeerCounters::connection_count) - start_connection_count,
               latencies_ms[latencies_ms.size() / 2], latencies_ms.back());
    std::fflush(stdout);
  }

  const Options options_;
  const deploy::ClusterLayout layout_;
  std::optional<LoadProcesses> load_;
  std::vector<deploy::ChildProcess> monitors_;
  std::unique_ptr<MonitorClient> client_;
};

}  // namespace
}  // namespace seqlink::benchmark

int main(int argc, char** argv) try {
  CLI::App app(
      "Measures the monitors under many daemons and clients. The defaults need a descriptor limit of "
      "20,000.");
  seqlink::benchmark::Options options;
  app.add_option("DIRECTORY", options.directory, "An empty directory for the monitors' files")->required();
  app.add_option("--daemons", options.load.daemon_count)->check(CLI::Range(20, 100'000));
  app.add_option("--clients", options.load.client_count)->check(CLI::Range(0, 100'000));
  app.add_option("--cpus", options.cpu_count, "For the monitors and the load together")
      ->check(CLI::Range(2, 1024));
  app.add_option("--monitor-program", options.monitor_program, "The seqlink-monitor of another build");
  app.add_flag("--skip-restart", options.should_skip_restart);
  app.add_flag("--skip-take-overs", options.should_skip_take_overs, "For a monitor of release 0.5.1");
  unsigned start_seconds = 1;
  app.add_option("--start-seconds", start_seconds, "Spread the starts over this time")
      ->check(CLI::Range(0, 100));
  CLI11_PARSE(app, argc, argv);
  options.load.process_count = static_cast<std::size_t>(options.cpu_count / 2);
  options.load.start_duration = std::chrono::seconds(start_seconds);
  seqlink::set_log_level(seqlink::LogLevel::error);
  return seqlink::benchmark::MapBenchmark(options).run_phases();
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 2;
}
