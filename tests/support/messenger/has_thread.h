// Finds this process's threads by name.
#pragma once

#include <algorithm>
#include <filesystem>
#include <string>

#include "common/file.h"

namespace seqlink::test {

// It can miss a thread while another one exits.
inline bool has_thread(const std::string& name) {
  return std::ranges::any_of(std::filesystem::directory_iterator("/proc/self/task"), [&](const auto& entry) {
    return read_file(entry.path() / "comm").value_or("") == name + '\n';
  });
}

}  // namespace seqlink::test
