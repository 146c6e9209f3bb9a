// Runs a test's checks in a child process that does not exec.
#pragma once

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>
#include <functional>
#include <set>

#include "support/messenger/wait_until.h"

namespace seqlink::test {

// What this process's descriptors refer to, such as "socket:[1234]".
inline std::multiset<std::string> list_descriptor_targets() {
  std::multiset<std::string> targets;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code error;
    const std::string target = std::filesystem::read_symlink(entry.path(), error);
    if (!error && !target.starts_with("/proc/")) targets.insert(target);
  }
  return targets;
}

// Fails the test if an expectation in `function` fails, or if the child crashes or blocks.
inline void run_in_forked_child(const std::function<void()>& function) {
  std::fflush(nullptr);
  const pid_t process_id = ::fork();
  ASSERT_GE(process_id, 0);
  if (process_id == 0) {
    ::alarm(kTestTimeout / std::chrono::seconds(1));
    [&]() noexcept { function(); }();
    std::fflush(nullptr);
    ::_exit(testing::Test::HasFailure() ? 1 : 0);
  }
  int wait_status = -1;
  ::waitpid(process_id, &wait_status, 0);
  EXPECT_EQ(wait_status, 0);
}

}  // namespace seqlink::test
