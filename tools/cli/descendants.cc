#include "cli/descendants.h"

#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <csignal>
#include <filesystem>
#include <iterator>
#include <map>
#include <sstream>
#include <thread>
#include <vector>

#include "cli/output.h"
#include "common/file.h"

namespace seqlink::cli {
namespace {

constexpr auto kReapInterval = std::chrono::milliseconds(10);

std::vector<pid_t> parse_pids(const std::string& text) {
  std::istringstream stream(text);
  return {std::istream_iterator<pid_t>(stream), {}};
}

// `process` is the name of a directory in /proc. Empty if that is hidden or has ended.
std::vector<pid_t> read_status_field(const std::string& process, std::string_view name) {
  const std::string status = read_file(fmt::format("/proc/{}/status", process)).value_or("");
  const std::size_t offset = status.find(fmt::format("\n{}:", name));
  return offset == std::string::npos ? std::vector<pid_t>()
                                     : parse_pids(status.substr(offset + name.size() + 2));
}

// /proc can belong to an outer PID namespace, whose IDs name other processes here.
class ProcessTable {
 public:
  [[nodiscard]] std::vector<pid_t> list_own_children() const {
    // Only this file lists the children that the mount option hidepid hides. A kernel may lack it.
    const Result<std::string> text = read_file("/proc/thread-self/children");
    if (text) return parse_pids(*text);
    std::vector<pid_t> children;
    for (const auto& [parent_pid, pid] : read_children_by_parent()) {
      if (parent_pid == (own_pids_.empty() ? ::getpid() : own_pids_.front())) children.push_back(pid);
    }
    return children;
  }

  [[nodiscard]] static std::multimap<pid_t, pid_t> read_children_by_parent() {
    std::multimap<pid_t, pid_t> children;
    std::error_code error;
    for (std::filesystem::directory_iterator entry("/proc", error); entry != end(entry);
         entry.increment(error)) {
      const std::string name = entry->path().filename();
      pid_t pid = 0;
      if (std::from_chars(name.data(), name.data() + name.size(), pid).ec != std::errc{}) continue;
      // "PID (NAME) STATE PARENT ...", where NAME can hold any character.
      const std::string status = read_file(entry->path() / "stat").value_or("");
      std::istringstream fields(status.substr(status.rfind(')') + 1));
      std::string state;
      if (pid_t parent_pid = 0; fields >> state >> parent_pid) children.emplace(parent_pid, pid);
    }
    return children;
  }

  // The ID that kill takes for an ID of /proc.
  [[nodiscard]] std::optional<pid_t> find_local_pid(pid_t listed_pid) const {
    if (own_pids_.size() <= 1) return listed_pid;
    const std::vector<pid_t> pids = read_status_field(std::to_string(listed_pid), "NSpid");
    return pids.size() < own_pids_.size() ? std::nullopt : std::optional(pids[own_pids_.size() - 1]);
  }

 private:
  const std::vector<pid_t> own_pids_ = read_status_field("self", "NSpid");  // From the outermost namespace.
};

}  // namespace

std::set<pid_t> list_children() {
  std::set<pid_t> children;
  if (siginfo_t info; ::waitid(P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT | __WALL) != 0 && errno == ECHILD)
    return children;
  const ProcessTable table;
  for (const pid_t listed_pid : table.list_own_children()) {
    if (const std::optional<pid_t> pid = table.find_local_pid(listed_pid)) children.insert(*pid);
  }
  return children;
}

std::set<pid_t> list_descendants(const std::set<pid_t>& spared_children) {
  const ProcessTable table;
  std::multimap<pid_t, pid_t> children = ProcessTable::read_children_by_parent();
  std::set<pid_t> descendants;
  for (std::vector<pid_t> unvisited = table.list_own_children(); !unvisited.empty();) {
    const pid_t listed_pid = unvisited.back();
    unvisited.pop_back();
    const std::optional<pid_t> pid = table.find_local_pid(listed_pid);
    if (pid && spared_children.contains(*pid)) continue;
    if (pid) descendants.insert(*pid);
    while (const auto child = children.extract(listed_pid)) unvisited.push_back(child.mapped());
  }
  return descendants;
}

void signal_processes(const std::set<pid_t>& pids, int signal_number) {
  static std::set<pid_t> reported_pids;
  for (const pid_t pid : pids) {
    if (::kill(pid, signal_number) == 0 || errno != EPERM || !reported_pids.insert(pid).second) continue;
    std::ignore = report_error(
        {ErrorCode::permission_denied,
         fmt::format("process {} of the program keeps running, because this user may not signal it", pid)});
  }
}

void kill_descendants(const std::set<pid_t>& spared_children) {
  for (auto children = list_children(); !std::ranges::includes(spared_children, children);
       children = list_children()) {
    signal_processes(list_descendants(spared_children), SIGKILL);
    std::this_thread::sleep_for(kReapInterval);
    for (const pid_t pid : children) {
      if (!spared_children.contains(pid)) ::waitpid(pid, nullptr, WNOHANG);
    }
  }
}

}  // namespace seqlink::cli
