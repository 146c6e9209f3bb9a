#include "bench/run/supervised_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <ctime>
#include <fstream>
#include <tuple>

#include "bench/daemon/signals.h"
#include "common/file.h"

namespace seqlink::bench {
namespace {

constexpr int kExecFailureStatus = 127;

// Runs between fork and exec, so it calls only async-signal-safe functions.
[[noreturn]] void execute_child(char* const* arguments, int log_descriptor, pid_t parent_pid) {
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent_pid) ::_exit(kExecFailureStatus);
  // In its own process group, the child does not receive the terminal's SIGINT.
  ::setpgid(0, 0);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGUSR1);
  ::pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  ::dup2(log_descriptor, STDOUT_FILENO);
  ::dup2(log_descriptor, STDERR_FILENO);
  ::execv(arguments[0], arguments);
  ::_exit(kExecFailureStatus);
}

std::string read_last_line(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string last_line = "no output";
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

Duration convert_time(const timeval& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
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

SupervisedProcess::~SupervisedProcess() { kill_and_wait(); }

Result<void> SupervisedProcess::start() {
  const FileDescriptor log(::open(log_path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log) return make_system_error(fmt::format("open {}", log_path_.string()));
  std::vector<char*> arguments;
  arguments.reserve(arguments_.size() + 1);
  for (std::string& argument : arguments_) arguments.push_back(argument.data());
  arguments.push_back(nullptr);

  const pid_t parent_pid = ::getpid();
  // Blocked from the fork on, an early SIGUSR1 stays pending until the load daemon waits for it.
  block_signals({SIGUSR1});
  const pid_t pid = ::fork();
  if (pid == 0) execute_child(arguments.data(), log.get(), parent_pid);
  if (pid < 0) return make_system_error(fmt::format("start {}", arguments_.front()));
  pid_ = pid;
  is_kill_requested_ = false;
  return {};
}

void SupervisedProcess::send_signal(int signal_number) {
  if (is_running()) ::kill(pid_, signal_number);
}

void SupervisedProcess::stop_and_wait() {
  if (!is_running()) return;
  send_signal(SIGSTOP);
  siginfo_t info{};
  ::waitid(P_PID, pid_, &info, WSTOPPED | WEXITED | WNOWAIT);
}

void SupervisedProcess::request_kill() {
  if (!is_running() || is_kill_requested_) return;
  (void)get_peak_resident_bytes();
  is_kill_requested_ = true;
  send_signal(SIGKILL);
}

void SupervisedProcess::kill_and_wait() {
  request_kill();
  reap_process(0);
}

Result<void> SupervisedProcess::abort_connections() {
  if (!is_running()) return {};
  const FileDescriptor process(static_cast<int>(::syscall(SYS_pidfd_open, pid_, 0)));
  if (!process) return make_system_error("pidfd_open");
  // While it is stopped, the process cannot close a descriptor whose duplicate would keep it in an epoll set.
  stop_and_wait();
  Result<void> result;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", pid_), error)) {
    const int descriptor = std::stoi(entry.path().filename());
    const FileDescriptor duplicate(
        static_cast<int>(::syscall(SYS_pidfd_getfd, process.get(), descriptor, 0)));
    if (!duplicate) {
      result = make_system_error("pidfd_getfd (needs kernel.yama.ptrace_scope of at most 1)");
      break;
    }
    abort_if_tcp_connection(duplicate.get());
  }
  send_signal(SIGCONT);
  return result;
}

Result<void> SupervisedProcess::check_exit_status(bool should_wait) {
  const std::optional<int> status = reap_process(should_wait ? 0 : WNOHANG);
  if (!status || is_kill_requested_ || *status == 0) return {};
  // A process that has only just started has no handler for SIGTERM yet.
  if (WIFSIGNALED(*status) && WTERMSIG(*status) == SIGTERM) return {};
  const std::string cause = WIFSIGNALED(*status) ? fmt::format("was ended by signal {}", WTERMSIG(*status))
                                                 : fmt::format("exited with status {}", WEXITSTATUS(*status));
  return make_error(ErrorCode::io_error, fmt::format("{} {}: {}", name_, cause, read_last_line(log_path_)));
}

std::optional<int> SupervisedProcess::reap_process(int options) {
  if (!is_running()) return std::nullopt;
  int status = 0;
  rusage usage{};
  if (TEMP_FAILURE_RETRY(::wait4(pid_, &status, options, &usage)) != pid_) return std::nullopt;
  reaped_cpu_time_ += convert_time(usage.ru_utime) + convert_time(usage.ru_stime);
  pid_ = 0;
  return status;
}

Duration SupervisedProcess::get_cpu_time() const {
  clockid_t clock{};
  timespec time{};
  if (is_running() && ::clock_getcpuclockid(pid_, &clock) == 0) ::clock_gettime(clock, &time);
  return reaped_cpu_time_ + std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Not ru_maxrss, which includes the parent's memory between fork and exec.
std::uint64_t SupervisedProcess::get_peak_resident_bytes() {
  if (!is_running()) return peak_resident_bytes_;
  constexpr std::string_view kField = "VmHWM:";
  std::ifstream status(fmt::format("/proc/{}/status", pid_));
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
