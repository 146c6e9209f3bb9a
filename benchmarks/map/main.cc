// Measures five real monitors under a cluster of light daemons: a cold start, an idle
// interval, and storms in which 5% are marked down. Exits with 1 if a live daemon is marked down otherwise.
#include <fmt/core.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <fstream>
#include <thread>

#include "cli/deploy/local_processes.h"
#include "light_daemon.h"
#include "seqlink/monitor_client.h"
#include "support/cluster/unwrap_result.h"

namespace seqlink::benchmark {
namespace {

using namespace std::chrono_literals;
using test::unwrap_result;

constexpr std::size_t kMonitorCount = 5;
constexpr std::size_t kDaemonsPerHost = 12;
constexpr Duration kPhaseTimeout = 120s;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
std::string get_daemon_name(std::size_t index) { return fmt::format("daemon.{}", index); }

double get_cpu_seconds(pid_t pid) {
  clockid_t clock{};
  timespec time{};
  if (::clock_getcpuclockid(pid, &clock) != 0 || ::clock_gettime(clock, &time) != 0)
    throw std::runtime_error(fmt::format("the monitor with pid {} has exited", pid));
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

long get_resident_mib(pid_t pid) {
  long page_count = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> page_count >> page_count;
  return page_count * ::sysconf(_SC_PAGESIZE) >> 20;
}

// The daemons of one thread.
struct Shard {
  transport::Poller poller = unwrap_result(transport::Poller::create());
  std::deque<LightDaemon> daemons;
  std::jthread thread;

  void run_daemons(const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      for (const epoll_event& event : poller.wait_for_events(5ms))
        static_cast<LightDaemon*>(event.data.ptr)->handle_wakeup(Clock::now());
      const TimePoint now = Clock::now();
      for (LightDaemon& daemon : daemons) {
        if (now >= daemon.get_next_deadline()) daemon.handle_wakeup(Clock::now());
      }
    }
  }
};

class MapBenchmark {
 public:
  MapBenchmark(const std::filesystem::path& directory, std::size_t daemon_count, std::size_t thread_count)
      : daemon_count_(daemon_count), shards_(thread_count) {
    const deploy::ClusterLayout layout = unwrap_result(deploy::create_cluster_layout(
        directory, unwrap_result(deploy::make_local_cluster_spec(kMonitorCount, 0))));
    const ProcessConfig config =
        unwrap_result(load_process_config(layout.get_config_path(deploy::kAdminName)));
    monitor_addresses_ = config.messenger.peer_addresses;
    for (const auto& [name, address] : monitor_addresses_) {
      monitors_.push_back(unwrap_result(deploy::ChildProcess::start_program(
          deploy::make_process_arguments(layout, name), layout.get_log_path(name))));
    }
    client_ = unwrap_result(MonitorClient::create(config, {.request_timeout = kPhaseTimeout}));
    unwrap_result(client_->put_value("probe", ""));
    const CertificateAuthority authority =
        unwrap_result(load_certificate_authority(layout.get_authority_directory()));
    for (std::size_t index = 0; index < daemon_count; ++index) {
      Shard& shard = shards_[index % thread_count];
      const std::string name = get_daemon_name(index);
      shard.daemons.emplace_back(name, fmt::format("host.{}", index / kDaemonsPerHost),
                                 unwrap_result(issue_credentials(authority, name)), monitor_addresses_,
                                 shard.poller, counters_);
    }
  }

  int run_phases(Duration start_duration) {
    fmt::print(
        "| Phase | Time, s | Busiest monitor, cores | All monitors, cores | Map bytes a daemon "
        "| Write p50, ms | Write maximum, ms |\n| --- | --- | --- | --- | --- | --- | --- |\n");
    const TimePoint start_time = Clock::now();
    for (Shard& shard : shards_) {
      for (std::ptrdiff_t index = 0; index < std::ssize(shard.daemons); ++index)
        shard.daemons[index].set_start_time(start_time + start_duration * index / std::ssize(shard.daemons));
      shard.thread =
          std::jthread([&shard](const std::stop_token& stop_token) { shard.run_daemons(stop_token); });
    }
    measure_phase("Cold start", [&] { return counters_.up_count == daemon_count_; });
    std::this_thread::sleep_for(5s);
    measure_phase("Idle", [end_time = Clock::now() + 10s] { return Clock::now() >= end_time; });
    for (std::size_t round = 0; round < 3; ++round) run_storm(round);

    long resident_mib = 0;
    for (const deploy::ChildProcess& monitor : monitors_)
      resident_mib = std::max(resident_mib, get_resident_mib(monitor.get_pid()));
    fmt::print("{} daemons, {} false mark-downs, largest monitor {} MiB resident\n", daemon_count_,
               counters_.false_mark_down_count.load(), resident_mib);
    return counters_.false_mark_down_count == 0 ? 0 : 1;
  }

 private:
  void run_storm(std::size_t round) {
    std::vector<std::string> names;
    for (std::size_t index = round; index < daemon_count_; index += 20)
      names.push_back(get_daemon_name(index));
    const std::size_t expected_count = counters_.mark_down_count + names.size();
    const TimePoint start_time = Clock::now();
    unwrap_result(client_->mark_daemons_down(names));
    measure_phase(
        fmt::format("Storm of {}, committed in {:.0f} ms", names.size(),
                    1e3 * to_seconds(Clock::now() - start_time)),
        [&] { return counters_.mark_down_count == expected_count && counters_.up_count == daemon_count_; });
    std::this_thread::sleep_for(3s);
  }

  // Writes a key every 10 ms until `is_finished`, and prints one row.
  void measure_phase(std::string_view name, const std::function<bool()>& is_finished) {
    std::vector<double> cpu_seconds;
    cpu_seconds.reserve(monitors_.size());
    for (const deploy::ChildProcess& monitor : monitors_)
      cpu_seconds.push_back(get_cpu_seconds(monitor.get_pid()));
    const std::uint64_t start_bytes = counters_.received_bytes;
    const TimePoint start_time = Clock::now();
    std::vector<double> latencies_ms;
    do {
      const TimePoint write_time = Clock::now();
      if (write_time > start_time + kPhaseTimeout)
        throw std::runtime_error(fmt::format("{}: only {} daemons are up", name, counters_.up_count.load()));
      unwrap_result(client_->put_value("probe", ""));
      latencies_ms.push_back(1e3 * to_seconds(Clock::now() - write_time));
      std::this_thread::sleep_until(write_time + 10ms);
    } while (!is_finished());

    const double seconds = to_seconds(Clock::now() - start_time);
    double total_cores = 0;
    double max_cores = 0;
    for (std::size_t index = 0; index < monitors_.size(); ++index) {
      const double cores = (get_cpu_seconds(monitors_[index].get_pid()) - cpu_seconds[index]) / seconds;
      total_cores += cores;
      max_cores = std::max(max_cores, cores);
    }
    std::ranges::sort(latencies_ms);
    fmt::print("| {} | {:.2f} | {:.2f} | {:.2f} | {} | {:.1f} | {:.1f} |\n", name, seconds, max_cores,
               total_cores, (counters_.received_bytes - start_bytes) / daemon_count_,
               latencies_ms[latencies_ms.size() / 2], latencies_ms.back());
    std::fflush(stdout);
  }

  const std::size_t daemon_count_;
  std::map<std::string, Address> monitor_addresses_;
  std::vector<deploy::ChildProcess> monitors_;
  std::unique_ptr<MonitorClient> client_;
  DaemonCounters counters_;
  std::vector<Shard> shards_;
};

}  // namespace
}  // namespace seqlink::benchmark

int main(int argc, char** argv) try {
  CLI::App app("Measures the monitors under many daemons. Needs a descriptor limit above the daemon count.");
  std::string directory;
  std::size_t daemon_count = 10'000;
  std::size_t thread_count = std::max(1U, std::thread::hardware_concurrency() * 3 / 4);
  app.add_option("DIRECTORY", directory, "An empty directory for the monitors' files")->required();
  app.add_option("--daemons", daemon_count)->check(CLI::Range(20, 100'000));
  app.add_option("--threads", thread_count)->check(CLI::Range(1, 1024));
  unsigned start_seconds = 0;
  app.add_option("--start-seconds", start_seconds, "Spread the daemons' starts over this time")
      ->check(CLI::Range(0, 100));
  CLI11_PARSE(app, argc, argv);
  return seqlink::benchmark::MapBenchmark(directory, daemon_count, thread_count)
      .run_phases(std::chrono::seconds(start_seconds));
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 2;
}
