#include "cli/deploy/local_processes.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <iterator>
#include <sstream>
#include <thread>

#include "common/file.h"
#include "common/result.h"
#include "config/config_loader.h"

namespace seqlink::deploy {
namespace {

std::filesystem::path get_pid_path(const ClusterLayout& layout, const std::string& name) {
  return layout.directory / name / "pid";
}

// "PID START_TIME BOOT_ID", or nothing if the process has exited.
std::optional<std::string> read_process_identity(pid_t pid) {
  // Indexes in /proc/PID/stat, counted after the command name. See proc(5).
  constexpr std::size_t kThreadCountIndex = 17;
  constexpr std::size_t kStartTimeIndex = 19;
  const auto status = read_file(fmt::format("/proc/{}/stat", pid));
  if (!status) return std::nullopt;
  std::istringstream stream(status->substr(status->rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  // A zombie holds its locks and ports until its other threads have exited.
  if (fields.size() <= kStartTimeIndex || (fields[0] == "Z" && fields[kThreadCountIndex] == "1"))
    return std::nullopt;
  return fmt::format("{} {} {}", pid, fields[kStartTimeIndex],
                     read_file("/proc/sys/kernel/random/boot_id").value_or(""));
}

// A copy of a directory has the original's pid file. The process's --config names its configuration file,
// beside which the original then still is. After a move, it is not.
bool is_copied_pid_file(const std::filesystem::path& pid_path, pid_t pid, const std::string& identity) {
  std::istringstream arguments(read_file(fmt::format("/proc/{}/cmdline", pid)).value_or(""));
  std::filesystem::path directory;
  for (std::string argument; std::getline(arguments, argument, '\0');) {
    if (argument == "--config" && std::getline(arguments, argument, '\0'))
      directory = std::filesystem::path(argument).parent_path();
  }
  std::error_code error;
  return directory.is_absolute() && read_file(directory / pid_path.filename()) == identity &&
         !equivalent(directory, pid_path.parent_path(), error);
}

std::optional<pid_t> find_process(const ClusterLayout& layout, const std::string& name) {
  const std::string identity = read_file(get_pid_path(layout, name)).value_or("");
  pid_t pid = 0;
  std::istringstream(identity) >> pid;
  if (pid <= 0 || read_process_identity(pid) != identity) return std::nullopt;
  return is_copied_pid_file(get_pid_path(layout, name), pid, identity) ? std::nullopt : std::optional(pid);
}

}  // namespace

std::vector<std::string> make_process_arguments(const ClusterLayout& layout, const std::string& name) {
  if (config::get_role(name) == "monitor") {
    return {get_sibling_program_path("seqlink-monitor"), "run", "--config", layout.get_config_path(name)};
  }
  return {get_sibling_program_path("seqlink-load"), "--config", layout.get_config_path(name)};
}

bool is_process_running(const ClusterLayout& layout, const std::string& name) {
  return find_process(layout, name).has_value();
}

Result<void> start_background_process(const ClusterLayout& layout, const std::string& name,
                                      const std::vector<std::string>& arguments) {
  auto process = ChildProcess::start_program(arguments, layout.get_log_path(name), true);
  SEQLINK_RETURN_IF_ERROR(process);
  SEQLINK_RETURN_IF_ERROR(write_file_atomically(get_pid_path(layout, name),
                                                read_process_identity(process->get_pid()).value_or("")));
  process->release_process();
  return {};
}

Result<std::vector<std::string>> stop_background_processes(const ClusterLayout& layout,
                                                           const std::vector<std::string>& names) {
  const auto is_running = [&](const std::string& name) { return is_process_running(layout, name); };
  std::vector<std::string> running_names;
  std::ranges::copy_if(names, std::back_inserter(running_names), is_running);
  for (const int signal_number : {SIGTERM, SIGKILL}) {
    for (const std::string& name : running_names) {
      const auto pid = find_process(layout, name);
      if (!pid) continue;
      if (::kill(*pid, signal_number) != 0 && errno != ESRCH) return make_system_error("stop " + name);
      ::kill(*pid, SIGCONT);
    }
    const TimePoint deadline = Clock::now() + std::chrono::seconds(10);
    while (Clock::now() < deadline) {
      if (std::ranges::none_of(running_names, is_running)) return running_names;
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  }
  return make_error(ErrorCode::timed_out, fmt::format("{} did not exit after SIGKILL",
                                                      *std::ranges::find_if(running_names, is_running)));
}

}  // namespace seqlink::deploy
