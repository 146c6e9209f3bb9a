// The threads of the test process.
#pragma once

#include <filesystem>
#include <vector>

#include "common/file.h"

namespace seqlink::test {

// Returns the /proc status text of each thread whose name starts with `name_prefix`.
inline std::vector<std::string> list_thread_statuses(const std::string& name_prefix) {
  std::vector<std::string> statuses;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    const auto status = read_file(task.path() / "status");
    if (status && status->starts_with("Name:\t" + name_prefix)) statuses.push_back(*status);
  }
  return statuses;
}

}  // namespace seqlink::test
