// A process of the cluster under test. It dies with the thread that started it, also by SIGKILL, so start
// every child from the main thread.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "cli/deploy/child_process.h"
#include "seqlink/error.h"
#include "seqlink/types.h"

namespace seqlink::bench {

// Accumulates its resource usage over restarts.
class SupervisedProcess {
 public:
  SupervisedProcess(std::string name, std::vector<std::string> arguments, std::filesystem::path log_path);

  // Appends the child's standard output and error to the log. Precondition: !is_running().
  [[nodiscard]] Result<void> start();
  // The next start, and no later one, runs `program` in place of the first argument.
  void set_first_program(std::string program) { first_program_ = std::move(program); }
  // Unless `cores` is empty, every later start runs only on them.
  void set_cores(std::vector<int> cores) { cores_ = std::move(cores); }
  [[nodiscard]] bool is_running() const { return child_.get_pid() != 0; }

  // The functions below do nothing if the process is not running.
  void send_signal(int signal_number) const { child_.send_signal(signal_number); }
  // Sends SIGSTOP and waits until every thread has stopped.
  void stop_and_wait() const { child_.pause_process(); }
  // Sends SIGKILL without waiting.
  void request_kill();
  void kill_and_wait();
  // Stops the process, and resets each of its TCP connections. The caller then continues or kills it.
  [[nodiscard]] Result<void> stop_and_abort_connections();

  // Reaps the process if it has ended. Fails, with its last line of output, unless it ended with status 0,
  // by SIGTERM or by request_kill.
  [[nodiscard]] Result<void> check_exit_status(bool should_wait);

  // User plus system time.
  [[nodiscard]] Duration get_cpu_time() const { return earlier_cpu_time_ + child_.get_cpu_time(); }
  // The peak of the running process and of those that request_kill ended.
  [[nodiscard]] std::uint64_t get_peak_resident_bytes();
  [[nodiscard]] const std::string& get_name() const { return name_; }

 private:
  std::string name_;
  std::vector<std::string> arguments_;
  std::string first_program_;
  std::vector<int> cores_;
  std::filesystem::path log_path_;
  deploy::ChildProcess child_;
  bool is_kill_requested_ = false;
  Duration earlier_cpu_time_{};
  std::uint64_t peak_resident_bytes_ = 0;
};

// Whether any child of this process has ended and is not yet reaped. One system call for all children.
[[nodiscard]] bool has_ended_child();

}  // namespace seqlink::bench
