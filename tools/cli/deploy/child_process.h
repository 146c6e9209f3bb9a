// Starts and stops programs. One thread at a time uses a ChildProcess.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "seqlink/types.h"

namespace seqlink::deploy {

class ChildProcess {
 public:
  static constexpr int kSignalStatusBase = 128;

  // Runs arguments[0], searched in PATH, and appends its standard output and error to `log_path`. A
  // detached process gets its own session.
  [[nodiscard]] static Result<ChildProcess> start_program(const std::vector<std::string>& arguments,
                                                          const std::filesystem::path& log_path,
                                                          bool is_detached = false);

  // Like start_program, but arguments[0] is a path. The process has its own process group, starts with
  // SIGUSR1 blocked, and is killed when the calling thread ends.
  [[nodiscard]] static Result<ChildProcess> start_supervised_program(
      const std::vector<std::string>& arguments, const std::filesystem::path& log_path);

  // Like start_program, with this process's standard streams and one more `variable`, as NAME=VALUE. The
  // process is killed when the calling thread ends.
  [[nodiscard]] static Result<ChildProcess> start_foreground_program(
      const std::vector<std::string>& arguments, const std::string& variable);

  ChildProcess() = default;
  ChildProcess(ChildProcess&& other) noexcept { *this = std::move(other); }
  ChildProcess& operator=(ChildProcess&& other) noexcept;
  // Kills the process if it is still running.
  ~ChildProcess() { kill_process(); }

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  [[nodiscard]] bool is_running() { return pid_ > 0 && !wait_for_exit({}); }
  void send_signal(int signal_number) const;
  // Sends SIGSTOP and waits until every thread has stopped.
  void pause_process() const;
  // Sends SIGKILL and waits for the exit.
  void kill_process();
  // Returns the exit status, or kSignalStatusBase plus the signal number, or nothing if `timeout` expires.
  std::optional<int> wait_for_exit(Duration timeout);
  // Whether a signal has ended it. Its exit status does not tell, because it may exit with any value.
  [[nodiscard]] bool was_signalled() const { return was_signalled_; }
  // User plus system time, also after the exit.
  [[nodiscard]] Duration get_cpu_time() const;
  // Leaves the process running after this object is destroyed.
  void release_process() { pid_ = 0; }

 private:
  bool reap_process(int wait_options);

  pid_t pid_ = 0;
  Duration final_cpu_time_{};
  std::optional<int> exit_status_;
  bool was_signalled_ = false;
};

struct ProgramResult {
  int exit_status = 0;
  std::string standard_output;
  std::string standard_error;
};

// Runs a program to its end.
[[nodiscard]] Result<ProgramResult> run_program(const std::vector<std::string>& arguments,
                                                std::string_view standard_input = {});

// The path of `name` in the directory of the running program.
[[nodiscard]] std::filesystem::path get_sibling_program_path(std::string_view name);

}  // namespace seqlink::deploy
