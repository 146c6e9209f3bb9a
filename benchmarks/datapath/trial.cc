#include "trial.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <iterator>
#include <sstream>
#include <thread>

#include "backends.h"
#include "bench/run/cpu_affinity.h"
#include "busy_polling.h"
#include "common/assert.h"
#include "support/cluster/unwrap_result.h"
#include "transport/socket.h"

namespace seqlink::datapath {
namespace {

using test::unwrap_result;

constexpr Duration kProgressTimeout = std::chrono::seconds(120);
constexpr std::size_t kMaxPeerCoreCount = 12;

// The child processes of a trial, and their data directory. The destructor removes both.
class ProcessGroup {
 public:
  ProcessGroup() = default;
  ProcessGroup(const ProcessGroup&) = delete;
  ProcessGroup& operator=(const ProcessGroup&) = delete;
  ~ProcessGroup() {
    // All stop before one exits, so that none sees a closed connection.
    for (const int signal : {SIGSTOP, SIGKILL}) {
      for (const pid_t pid : pids_) ::kill(pid, signal);
      for (const pid_t pid : pids_) {
        siginfo_t status{};
        ::waitid(P_PID, pid, &status, signal == SIGSTOP ? WEXITED | WSTOPPED | WNOWAIT : WEXITED);
      }
    }
    std::error_code ignored;
    std::filesystem::remove_all(data_directory_, ignored);
  }

  // The child calls `start`, whose threads then run until the child is killed.
  pid_t start_process(std::span<const int> cores, const std::function<void()>& start) {
    const pid_t pid = ::fork();
    SEQLINK_ASSERT(pid >= 0, "errno {}", errno);
    if (pid == 0) run_child(cores, start);
    return pids_.emplace_back(pid);
  }

  // Throws if a child has exited, or after kProgressTimeout.
  void wait_until(std::string_view description, const std::function<bool()>& condition) const {
    const TimePoint deadline = Clock::now() + kProgressTimeout;
    while (true) {
      siginfo_t status{};
      ::waitid(P_ALL, 0, &status, WEXITED | WNOHANG | WNOWAIT);
      if (status.si_pid != 0)
        throw std::runtime_error(fmt::format("process {} of the trial failed", status.si_pid));
      if (condition()) return;
      if (Clock::now() > deadline)
        throw std::runtime_error(fmt::format("timed out waiting until {}", description));
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
  }

  [[nodiscard]] const std::filesystem::path& get_data_directory() const { return data_directory_; }

 private:
  // An exception must not unwind the parent's objects.
  [[noreturn]] static void run_child(std::span<const int> cores,
                                     const std::function<void()>& start) noexcept {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    unwrap_result(bench::set_usable_cores(cores));
    start();
    while (true) ::pause();
  }

  // In memory, because each messenger syncs a file when it starts.
  const std::filesystem::path data_directory_ = fmt::format("/dev/shm/seqlink-datapath-{}", ::getpid());
  std::vector<pid_t> pids_;
};

std::shared_ptr<SharedState> create_shared_state() {
  void* memory =
      ::mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  SEQLINK_ASSERT(memory != MAP_FAILED, "errno {}", errno);
  return {new (memory) SharedState, [](SharedState* state) { ::munmap(state, sizeof(SharedState)); }};
}

// The IP address is derived from the process ID, so no other program takes a port before its listener does.
std::vector<Address> find_unused_addresses(std::size_t count) {
  const auto pid = static_cast<std::uint32_t>(::getpid());
  const std::string ip = fmt::format("127.{}.{}.{}", 128 + (pid >> 16), (pid >> 8) & 255, pid & 255);
  std::vector<FileDescriptor> listeners(count);
  std::vector<Address> addresses;
  for (FileDescriptor& listener : listeners) {
    listener = unwrap_result(transport::open_listener({ip, 0}));
    addresses.push_back(unwrap_result(transport::get_local_address(listener.get())));
  }
  return addresses;
}

std::unique_ptr<BackendDriver> create_driver(const TrialContext& context,
                                             const std::filesystem::path& data_directory) {
  if (context.options.backend == Backend::seqlink) return create_messenger_driver(context, data_directory);
  return context.options.backend == Backend::tcp ? create_tcp_driver(context)
                                                 : create_library_driver(context);
}

// Polling would slow the handshakes of the peers that share a core.
void run_busy_polling_when_connected(const TrialContext& context) {
  while (context.shared.connected_peer_count < context.options.peer_count)
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  run_busy_polling();
}

struct Sample {
  TimePoint time;
  SharedState::Totals totals;
  double user_seconds = 0;
  double kernel_seconds = 0;
};

Sample take_sample(const SharedState& shared, pid_t daemon_pid) {
  constexpr std::size_t kUserTimeIndex = 11;  // Among the fields after the command name. See proc(5).
  const std::string line = unwrap_result(read_file(fmt::format("/proc/{}/stat", daemon_pid)));
  std::istringstream stream(line.substr(line.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  const auto ticks_per_second = static_cast<double>(::sysconf(_SC_CLK_TCK));
  return {Clock::now(), shared.sum_counters(), std::stod(fields.at(kUserTimeIndex)) / ticks_per_second,
          std::stod(fields.at(kUserTimeIndex + 1)) / ticks_per_second};
}

TrialResult compute_result(const Options& options, const Sample& first, const Sample& last) {
  const double seconds = std::chrono::duration<double>(last.time - first.time).count();
  const auto write_count = static_cast<double>(last.totals.write_count - first.totals.write_count);
  const double user_seconds = last.user_seconds - first.user_seconds;
  const double kernel_seconds = last.kernel_seconds - first.kernel_seconds;
  LatencyHistogram latencies;
  std::ranges::transform(last.totals.latencies, first.totals.latencies, latencies.begin(), std::minus());
  return {.writes_per_second = write_count / seconds,
          .gigabytes_per_second = write_count * options.write_bytes / seconds / 1e9,
          .p50_us = get_percentile_us(latencies, 0.5),
          .p99_us = get_percentile_us(latencies, 0.99),
          .used_core_count = (user_seconds + kernel_seconds) / seconds,
          .user_us_per_write = user_seconds / write_count * 1e6,
          .kernel_us_per_write = kernel_seconds / write_count * 1e6,
          .socket_writes_per_write =
              static_cast<double>(last.totals.socket_write_count - first.totals.socket_write_count) /
              write_count};
}

}  // namespace

TrialResult run_trial(const Options& options) {
  const std::vector<int> cores = bench::list_usable_cores();
  const auto daemon_cores = std::span(cores).first(
      std::min<std::size_t>(options.thread_count + options.sender_count, cores.size()));
  if (daemon_cores.size() == cores.size())
    fmt::print(stderr, "warning: only {} cores are usable, so the daemon shares one with its peers\n",
               cores.size());
  const auto peer_cores = std::span(cores).last(std::clamp<std::size_t>(
      cores.size() - daemon_cores.size(), 1, std::min<std::size_t>(kMaxPeerCoreCount, options.peer_count)));

  const std::shared_ptr<SharedState> shared = create_shared_state();
  const TrialContext context{options, find_unused_addresses(options.peer_count + options.thread_count),
                             *shared};
  ProcessGroup processes;
  const std::unique_ptr<BackendDriver> driver = create_driver(context, processes.get_data_directory());
  for (std::size_t core_index = 0; core_index < peer_cores.size(); ++core_index) {
    processes.start_process(peer_cores.subspan(core_index, 1), [&] {
      for (std::size_t index = core_index; index < options.peer_count; index += peer_cores.size()) {
        driver->start_peer(index);
        ++shared->listening_peer_count;
      }
      if (options.polls_peers) run_busy_polling_when_connected(context);
    });
  }
  processes.wait_until("the peers listen",
                       [&] { return shared->listening_peer_count == options.peer_count; });
  const pid_t daemon_pid = processes.start_process(daemon_cores, [&] {
    driver->start_daemon();
    if (options.polls_daemon) run_busy_polling_when_connected(context);
  });
  processes.wait_until("the writes start", [&] {
    return shared->connected_peer_count == options.peer_count && shared->sum_counters().write_count > 0;
  });

  std::this_thread::sleep_for(std::chrono::milliseconds(options.warmup_ms));
  const Sample first = take_sample(*shared, daemon_pid);
  std::this_thread::sleep_for(std::chrono::milliseconds(options.duration_ms));
  processes.wait_until("a write completes",
                       [&] { return shared->sum_counters().write_count > first.totals.write_count; });
  return compute_result(options, first, take_sample(*shared, daemon_pid));
}

std::string format_result(const TrialResult& result) {
  return fmt::format(
      "writes_s={:.0f} GB_s={:.2f} p50_us={:.1f} p99_us={:.1f} cores={:.2f} user_us={:.2f} kernel_us={:.2f} "
      "sends_per_write={:.2f}",
      result.writes_per_second, result.gigabytes_per_second, result.p50_us, result.p99_us,
      result.used_core_count, result.user_us_per_write, result.kernel_us_per_write,
      result.socket_writes_per_write);
}

}  // namespace seqlink::datapath
