#include "bench/run/supervised_process.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <tuple>

#include "bench/daemon/signals.h"
#include "bench/run/cpu_affinity.h"
#include "common/file.h"
#include "common/result.h"

namespace seqlink::bench {
namespace {

std::string read_last_line(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string last_line = "no output";
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

void abort_if_tcp_connection(int socket) {
  int protocol = 0;
  socklen_t size = sizeof(protocol);
  if (::getsockopt(socket, SOL_SOCKET, SO_PROTOCOL, &protocol, &size) != 0 || protocol != IPPROTO_TCP) return;
  sockaddr_storage peer{};
  size = sizeof(peer);
  if (::getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) != 0) return;
  // Connecting to AF_UNSPEC sends a reset and reports ECONNRESET to the socket's owner.
  const sockaddr unspecified{.sa_family = AF_UNSPEC};
  std::ignore = ::connect(socket, &unspecified, sizeof(unspecified));
}

}  // namespace

SupervisedProcess::SupervisedProcess(std::string name, std::vector<std::string> arguments,
                                     std::filesystem::path log_path)
    : name_(std::move(name)), arguments_(std::move(arguments)), log_path_(std::move(log_path)) {}

Result<void> SupervisedProcess::start() {
  // Blocked from the fork on, an early SIGUSR1 stays pending until the load daemon waits for it.
  block_signals({SIGUSR1});
  std::vector<std::string> arguments = arguments_;
  if (!first_program_.empty()) arguments.front() = std::exchange(first_program_, {});
  const std::vector<int> own_cores = list_usable_cores();
  if (!cores_.empty()) SEQLINK_RETURN_IF_ERROR(set_usable_cores(cores_));
  Result<deploy::ChildProcess> child = deploy::ChildProcess::start_supervised_program(arguments, log_path_);
  if (!cores_.empty()) SEQLINK_RETURN_IF_ERROR(set_usable_cores(own_cores));
  SEQLINK_RETURN_IF_ERROR(child);
  earlier_cpu_time_ += child_.get_cpu_time();
  child_ = std::move(*child);
  is_kill_requested_ = false;
  return {};
}

void SupervisedProcess::request_kill() {
  if (!is_running() || is_kill_requested_) return;
  (void)get_peak_resident_bytes();
  is_kill_requested_ = true;
  send_signal(SIGKILL);
}

void SupervisedProcess::kill_and_wait() {
  request_kill();
  child_.kill_process();
}

Result<void> SupervisedProcess::stop_and_abort_connections() {
  if (!is_running()) return {};
  const FileDescriptor process(static_cast<int>(::syscall(SYS_pidfd_open, child_.get_pid(), 0)));
  if (!process) return make_system_error("pidfd_open");
  // While it is stopped, the process cannot close a descriptor whose duplicate would keep it in an epoll set.
  stop_and_wait();
  Result<void> result;
  std::error_code error;
  for (const auto& entry :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", child_.get_pid()), error)) {
    const int descriptor = std::stoi(entry.path().filename());
    const FileDescriptor duplicate(
        static_cast<int>(::syscall(SYS_pidfd_getfd, process.get(), descriptor, 0)));
    if (!duplicate) {
      result = make_system_error("pidfd_getfd (needs kernel.yama.ptrace_scope of at most 1)");
      break;
    }
    abort_if_tcp_connection(duplicate.get());
  }
  return result;
}

Result<void> SupervisedProcess::check_exit_status(bool should_wait) {
  if (!is_running()) return {};
  const std::optional<int> status = child_.wait_for_exit(should_wait ? Duration::max() : Duration::zero());
  if (!status || is_kill_requested_ || *status == 0) return {};
  const int signal_number = *status - deploy::ChildProcess::kSignalStatusBase;
  // A process that has only just started has no handler for SIGTERM yet.
  if (signal_number == SIGTERM) return {};
  const std::string cause = signal_number > 0 ? fmt::format("was ended by signal {}", signal_number)
                                              : fmt::format("exited with status {}", *status);
  return make_error(ErrorCode::io_error, fmt::format("{} {}: {}", name_, cause, read_last_line(log_path_)));
}

// Not ru_maxrss, which includes the parent's memory between fork and exec.
std::uint64_t SupervisedProcess::get_peak_resident_bytes() {
  if (!is_running()) return peak_resident_bytes_;
  constexpr std::string_view kField = "VmHWM:";
  std::ifstream status(fmt::format("/proc/{}/status", child_.get_pid()));
  for (std::string line; std::getline(status, line);) {
    if (!line.starts_with(kField)) continue;
    peak_resident_bytes_ =
        std::max<std::uint64_t>(peak_resident_bytes_, std::stoull(line.substr(kField.size())) * 1024);
    break;
  }
  return peak_resident_bytes_;
}

bool has_ended_child() {
  siginfo_t info{};
  return ::waitid(P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT) == 0 && info.si_pid != 0;
}

}  // namespace seqlink::bench
