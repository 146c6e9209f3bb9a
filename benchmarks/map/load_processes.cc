#include "load_processes.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <system_error>
#include <thread>

#include "support/cluster/unwrap_result.h"

namespace seqlink::benchmark {
namespace {

constexpr Duration kTimerResolution = std::chrono::milliseconds(5);

// It stays mapped until the process exits.
template <typename T>
std::span<T> allocate_shared_array(std::size_t count) {
  void* memory =
      ::mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
  std::uninitialized_value_construct_n(static_cast<T*>(memory), count);
  return {static_cast<T*>(memory), count};
}

}  // namespace

LoadProcesses::LoadProcesses(const LoadConfig& config, const CertificateAuthority& authority,
                             const std::map<std::string, Address>& monitors)
    : config_(config),
      control_(allocate_shared_array<Control>(1).data()),
      counters_(allocate_shared_array<PeerCounters>(config.daemon_count + config.client_count)) {
  for (std::size_t index = 0; index < config.process_count; ++index) {
    const pid_t pid = ::fork();
    if (pid < 0) throw std::system_error(errno, std::generic_category(), "fork");
    if (pid == 0) run_peers(index, authority, monitors);
    pids_.push_back(pid);
  }
  while (control_->prepared_process_count < config.process_count) {
    if (::waitpid(-1, nullptr, WNOHANG) != 0) throw std::runtime_error("a load process has exited");
    std::this_thread::sleep_for(kTimerResolution);
  }
}

LoadProcesses::~LoadProcesses() {
  for (const pid_t pid : pids_) ::kill(pid, SIGKILL);
  for (const pid_t pid : pids_) ::waitpid(pid, nullptr, 0);
}

// NOLINTNEXTLINE(bugprone-exception-escape): the child must not unwind the stack that it has inherited.
void LoadProcesses::run_peers(std::size_t process_index, const CertificateAuthority& authority,
                              const std::map<std::string, Address>& monitors) noexcept {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  transport::Poller poller = test::unwrap_result(transport::Poller::create());
  const auto get_peer_index = [&](std::size_t index) {
    return process_index + index * config_.process_count;
  };
  std::vector<TimePoint> deadlines(counters_.size(), TimePoint::max());
  std::deque<LightPeer> peers;
  for (std::size_t index = process_index; index < counters_.size(); index += config_.process_count) {
    const PeerConfig config{index < config_.daemon_count, index, config_.daemon_count};
    peers.emplace_back(config, test::unwrap_result(issue_credentials(authority, config.get_name())), monitors,
                       poller, &deadlines[peers.size()], counters_[index]);
  }
  ++control_->prepared_process_count;

  const auto poll_sockets = [&](TimePoint end_time) {
    for (const epoll_event& event : poller.wait_for_events_until(end_time)) {
      auto* deadline = static_cast<TimePoint*>(event.data.ptr);
      *deadline = peers[static_cast<std::size_t>(deadline - deadlines.data())].handle_wakeup(true);
    }
  };
  for (std::size_t started_count = 0;;) {
    const TimePoint now = Clock::now();
    const std::size_t first_index = started_count;
    while (get_peer_index(started_count) < control_->started_count) ++started_count;
    for (std::size_t index = first_index; index < started_count; ++index) {
      deadlines[index] = now + config_.start_duration * static_cast<int>(index - first_index) /
                                   static_cast<int>(started_count - first_index);
    }
    std::size_t wakeup_count = 0;
    for (std::size_t index = 0; index < started_count; ++index) {
      if (now < deadlines[index]) continue;
      deadlines[index] = peers[index].handle_wakeup(false);
      if (++wakeup_count % 128 == 0) poll_sockets(now);
    }
    do {
      poll_sockets(now + kTimerResolution);
    } while (Clock::now() < now + kTimerResolution);
  }
}

}  // namespace seqlink::benchmark
