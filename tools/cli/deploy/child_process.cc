#include "cli/deploy/child_process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <thread>

#include "common/file.h"
#include "common/result.h"

namespace seqlink::deploy {
namespace {

using StandardDescriptors = std::array<int, 3>;

std::vector<char*> make_argument_pointers(const std::vector<std::string>& arguments) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) pointers.push_back(const_cast<char*>(argument.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

Result<FileDescriptor> open_log(const std::filesystem::path& path) {
  FileDescriptor log(::open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log) return make_system_error(fmt::format("open {}", path.string()));
  return log;
}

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

Duration convert_time(const timeval& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
}

Result<pid_t> spawn_program(const std::vector<std::string>& arguments, StandardDescriptors descriptors,
                            bool is_detached) {
  const std::vector<char*> pointers = make_argument_pointers(arguments);
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  for (int index = 0; index < 3; ++index)
    ::posix_spawn_file_actions_adddup2(&actions, descriptors[index], index);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, 3);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  sigset_t blocked_signals;
  ::sigemptyset(&blocked_signals);
  ::posix_spawnattr_setsigmask(&attributes, &blocked_signals);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | (is_detached ? POSIX_SPAWN_SETSID : 0));
  pid_t pid = 0;
  const int error_number = ::posix_spawnp(&pid, pointers[0], &actions, &attributes, pointers.data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return make_system_error(fmt::format("start {}", arguments[0]), error_number);
  return pid;
}

int to_exit_status(int wait_status) {
  return WIFEXITED(wait_status) ? WEXITSTATUS(wait_status)
                                : ChildProcess::kSignalStatusBase + WTERMSIG(wait_status);
}

int wait_for_process(pid_t pid) {
  int wait_status = 0;
  while (::waitpid(pid, &wait_status, 0) < 0 && errno == EINTR) {
  }
  return to_exit_status(wait_status);
}

}  // namespace

Result<ChildProcess> ChildProcess::start_program(const std::vector<std::string>& arguments,
                                                 const std::filesystem::path& log_path, bool is_detached) {
  const FileDescriptor input(::open("/dev/null", O_RDONLY | O_CLOEXEC));
  const auto log = open_log(log_path);
  SEQLINK_RETURN_IF_ERROR(log);
  const auto pid = spawn_program(arguments, {input.get(), log->get(), log->get()}, is_detached);
  SEQLINK_RETURN_IF_ERROR(pid);
  ChildProcess process;
  process.pid_ = *pid;
  return process;
}

// posix_spawn cannot set the parent-death signal.
Result<ChildProcess> ChildProcess::start_supervised_program(const std::vector<std::string>& arguments,
                                                            const std::filesystem::path& log_path) {
  const auto log = open_log(log_path);
  SEQLINK_RETURN_IF_ERROR(log);
  const std::vector<char*> pointers = make_argument_pointers(arguments);
  const pid_t parent_pid = ::getpid();
  const pid_t pid = ::fork();
  if (pid == 0) execute_child(pointers.data(), log->get(), parent_pid);
  if (pid < 0) return make_system_error(fmt::format("start {}", arguments[0]));
  ChildProcess process;
  process.pid_ = pid;
  return process;
}

Result<ChildProcess> ChildProcess::start_foreground_program(const std::vector<std::string>& arguments,
                                                            const std::string& variable) {
  const std::string variable_prefix = variable.substr(0, variable.find('=') + 1);
  std::vector<std::string> variables{variable};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (!std::string_view(*entry).starts_with(variable_prefix)) variables.emplace_back(*entry);
  }
  const std::vector<char*> variable_pointers = make_argument_pointers(variables);
  const std::vector<char*> pointers = make_argument_pointers(arguments);
  const pid_t parent_pid = ::getpid();
  const std::string operation = fmt::format("start {}", arguments[0]);
  std::array<int, 2> error_pipe{};  // A successful exec closes it. Otherwise it carries errno.
  if (::pipe2(error_pipe.data(), O_CLOEXEC) != 0) return make_system_error(operation);
  const FileDescriptor error_reader(error_pipe[0]);
  FileDescriptor error_writer(error_pipe[1]);
  ChildProcess process;
  process.pid_ = ::fork();
  if (process.pid_ < 0) return make_system_error(operation);
  if (process.pid_ == 0) {
    sigset_t signals;
    ::sigemptyset(&signals);
    ::pthread_sigmask(SIG_SETMASK, &signals, nullptr);
    if (::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent_pid)
      ::execvpe(pointers[0], pointers.data(), variable_pointers.data());
    const int error_number = errno;
    std::ignore = ::write(error_writer.get(), &error_number, sizeof(error_number));
    ::_exit(kExecFailureStatus);
  }
  error_writer.close();
  if (int error_number = 0; TEMP_FAILURE_RETRY(::read(error_reader.get(), &error_number, sizeof(int))) > 0)
    return make_system_error(operation, error_number);
  return process;
}

ChildProcess& ChildProcess::operator=(ChildProcess&& other) noexcept {
  if (this == &other) return *this;
  kill_process();
  pid_ = std::exchange(other.pid_, 0);
  exit_status_ = other.exit_status_;
  was_signalled_ = other.was_signalled_;
  final_cpu_time_ = other.final_cpu_time_;
  return *this;
}

void ChildProcess::send_signal(int signal_number) const {
  if (pid_ > 0) ::kill(pid_, signal_number);
}

void ChildProcess::pause_process() const {
  if (pid_ <= 0) return;
  send_signal(SIGSTOP);
  siginfo_t info;
  ::waitid(P_PID, pid_, &info, WSTOPPED | WEXITED | WNOWAIT);
}

void ChildProcess::kill_process() {
  if (pid_ <= 0) return;
  send_signal(SIGKILL);
  reap_process(0);
}

bool ChildProcess::reap_process(int wait_options) {
  int wait_status = 0;
  rusage usage{};
  if (TEMP_FAILURE_RETRY(::wait4(pid_, &wait_status, wait_options, &usage)) != pid_) return false;
  pid_ = 0;
  exit_status_ = to_exit_status(wait_status);
  was_signalled_ = WIFSIGNALED(wait_status);
  final_cpu_time_ = convert_time(usage.ru_utime) + convert_time(usage.ru_stime);
  return true;
}

std::optional<int> ChildProcess::wait_for_exit(Duration timeout) {
  const TimePoint start_time = Clock::now();
  while (pid_ > 0 && !reap_process(WNOHANG) && Clock::now() - start_time < timeout)
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  return exit_status_;
}

Duration ChildProcess::get_cpu_time() const {
  clockid_t clock{};
  timespec time{};
  if (pid_ <= 0 || ::clock_getcpuclockid(pid_, &clock) != 0 || ::clock_gettime(clock, &time) != 0)
    return final_cpu_time_;
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

Result<ProgramResult> run_program(const std::vector<std::string>& arguments,
                                  std::string_view standard_input) {
  // Memory files instead of pipes, so that neither side can block on the other.
  std::array<FileDescriptor, 3> files;
  for (FileDescriptor& file : files) {
    file = FileDescriptor(::memfd_create("standard_stream", MFD_CLOEXEC));
    if (!file) return make_system_error("memfd_create");
  }
  if (!standard_input.empty() && ::pwrite(files[0].get(), standard_input.data(), standard_input.size(), 0) !=
                                     std::ssize(standard_input)) {
    return make_system_error(fmt::format("write the standard input of {}", arguments[0]));
  }
  const auto pid = spawn_program(arguments, {files[0].get(), files[1].get(), files[2].get()}, false);
  SEQLINK_RETURN_IF_ERROR(pid);
  const int exit_status = wait_for_process(*pid);
  auto output = read_file(fmt::format("/proc/self/fd/{}", files[1].get()));
  SEQLINK_RETURN_IF_ERROR(output);
  auto errors = read_file(fmt::format("/proc/self/fd/{}", files[2].get()));
  SEQLINK_RETURN_IF_ERROR(errors);
  return ProgramResult{exit_status, std::move(*output), std::move(*errors)};
}

std::filesystem::path get_sibling_program_path(std::string_view name) {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path() / name;
}

}  // namespace seqlink::deploy
