// seqlink supervise: the hidden helper through which `seqlink lock` runs its program.
//
// It ends only once the program and all its descendants have ended, including those that have left their
// session. As their subreaper, it stays an ancestor of each. It is a process of its own so that it can kill
// them when its parent is killed. A process group would miss some, and take the terminal from the program.
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "cli/deploy/child_process.h"
#include "cli/descendants.h"
#include "cli/output.h"
#include "common/file.h"
#include "common/result.h"

namespace seqlink::cli {
namespace {

constexpr auto kTerminationTimeout = std::chrono::seconds(5);
constexpr timespec kPollInterval{.tv_nsec = 50'000'000};
constexpr int kParentDeathSignal = SIGUSR1;
// As a shell has them.
constexpr int kExitNotExecutable = 126;
constexpr int kExitNotFound = 127;

// Returns whether a child remains. Sets `exit_status` when it reaps the program.
bool reap_children(pid_t program_pid, std::optional<int>& exit_status) {
  for (;;) {
    int status = 0;
    const pid_t pid = ::waitpid(-1, &status, WNOHANG);
    if (pid <= 0) return pid == 0;
    if (pid != program_pid || exit_status) continue;
    exit_status =
        WIFEXITED(status) ? WEXITSTATUS(status) : deploy::ChildProcess::kSignalStatusBase + WTERMSIG(status);
  }
}

Result<Report> supervise_program(const std::string& variable, const std::vector<std::string>& program) {
  sigset_t signals;
  ::sigemptyset(&signals);
  // The terminal's signals reach the program and the parent directly.
  for (const int number : {SIGCHLD, SIGTERM, kParentDeathSignal, SIGINT, SIGHUP, SIGQUIT})
    ::sigaddset(&signals, number);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  if (::prctl(PR_SET_CHILD_SUBREAPER, 1) != 0 || ::prctl(PR_SET_PDEATHSIG, kParentDeathSignal) != 0)
    return make_system_error("prctl");
  Result<deploy::ChildProcess> process = deploy::ChildProcess::start_foreground_program(program, variable);
  if (!process) {
    Report report = report_error(process.error());
    report.exit_status = process.error().code == ErrorCode::not_found ? kExitNotFound : kExitNotExecutable;
    return report;
  }
  const pid_t program_pid = process->get_pid();
  process->release_process();

  std::optional<int> exit_status;
  const auto signal_descendants = [&](int signal_number) {
    std::set<pid_t> pids = list_descendants();
    if (!exit_status) pids.insert(program_pid);  // Whatever /proc shows.
    signal_processes(pids, signal_number);
  };
  std::optional<TimePoint> kill_time;
  for (int received = 0; reap_children(program_pid, exit_status);
       received = ::sigtimedwait(&signals, nullptr, kill_time ? &kPollInterval : nullptr)) {
    if (received == kParentDeathSignal) kill_time = TimePoint::min();
    if (!kill_time && (received == SIGTERM || exit_status)) {
      signal_descendants(SIGTERM);
      kill_time = Clock::now() + kTerminationTimeout;
    }
    // This repeats, because a process can fork between the listing and its signal.
    if (kill_time && Clock::now() >= *kill_time) signal_descendants(SIGKILL);
  }
  return Report{.exit_status = exit_status.value_or(1)};
}

void add_supervise_command(CLI::App& app, int& exit_status) {
  CLI::App& command = *app.add_subcommand("supervise")->group("");
  const auto variable = std::make_shared<std::string>();
  const auto program = std::make_shared<std::vector<std::string>>();
  command.add_option("VARIABLE", *variable)->required();
  command.add_option("PROGRAM", *program)->required();
  set_command_action(command, exit_status, [=] { return supervise_program(*variable, *program); });
}

const CommandRegistration kRegistration(add_supervise_command);

}  // namespace
}  // namespace seqlink::cli
