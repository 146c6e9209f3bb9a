#include "cli/deploy/child_process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/mman.h>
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

Result<pid_t> spawn_program(const std::vector<std::string>& arguments, StandardDescriptors descriptors,
                            bool is_detached) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) pointers.push_back(const_cast<char*>(argument.c_str()));
  pointers.push_back(nullptr);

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
  return WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : 128 + WTERMSIG(wait_status);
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
  const FileDescriptor log(::open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log) return make_system_error(fmt::format("open {}", log_path.string()));
  const auto pid = spawn_program(arguments, {input.get(), log.get(), log.get()}, is_detached);
  SEQLINK_RETURN_IF_ERROR(pid);
  ChildProcess process;
  process.pid_ = *pid;
  return process;
}

ChildProcess& ChildProcess::operator=(ChildProcess&& other) noexcept {
  if (this == &other) return *this;
  kill_process();
  pid_ = std::exchange(other.pid_, 0);
  exit_status_ = other.exit_status_;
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
  exit_status_ = wait_for_process(std::exchange(pid_, 0));
}

std::optional<int> ChildProcess::wait_for_exit(Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  while (pid_ > 0) {
    int wait_status = 0;
    if (::waitpid(pid_, &wait_status, WNOHANG) == pid_) {
      pid_ = 0;
      exit_status_ = to_exit_status(wait_status);
    } else if (Clock::now() >= deadline) {
      break;
    } else {
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
  }
  return exit_status_;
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
