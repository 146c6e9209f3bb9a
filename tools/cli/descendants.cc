#include "cli/descendants.h"

#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <csignal>
#include <filesystem>
#include <map>
#include <sstream>
#include <thread>
#include <vector>

#include "common/file.h"

namespace seqlink::cli {
namespace {

constexpr auto kReapInterval = std::chrono::milliseconds(10);

std::multimap<pid_t, pid_t> read_children_by_parent() {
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

}  // namespace

std::set<pid_t> list_children() {
  std::set<pid_t> children;
  // Usually there is none, and reading /proc takes milliseconds.
  if (siginfo_t info; ::waitid(P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT | __WALL) != 0 && errno == ECHILD)
    return children;
  for (const auto& [parent_pid, pid] : read_children_by_parent()) {
    if (parent_pid == ::getpid()) children.insert(pid);
  }
  return children;
}

void signal_descendants(int signal_number, const std::set<pid_t>& spared_children) {
  std::multimap<pid_t, pid_t> children = read_children_by_parent();
  for (std::vector<pid_t> parents{::getpid()}; !parents.empty();) {
    const auto child = children.extract(parents.back());
    if (!child) {
      parents.pop_back();
    } else if (!spared_children.contains(child.mapped())) {
      ::kill(child.mapped(), signal_number);
      parents.push_back(child.mapped());
    }
  }
}

void kill_descendants(const std::set<pid_t>& spared_children) {
  for (auto children = list_children(); !std::ranges::includes(spared_children, children);
       children = list_children()) {
    signal_descendants(SIGKILL, spared_children);
    std::this_thread::sleep_for(kReapInterval);
    for (const pid_t pid : children) {
      if (!spared_children.contains(pid)) ::waitpid(pid, nullptr, WNOHANG);
    }
  }
}

}  // namespace seqlink::cli
