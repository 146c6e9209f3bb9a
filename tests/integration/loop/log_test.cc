// Each case runs in a process of its own, because the log is process-wide state.
#include "common/log.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "common/assert.h"

namespace seqlink {
namespace {

constexpr std::uint64_t kLineCount = 20'000;

class LogDeathTest : public testing::Test {
 protected:
  LogDeathTest() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }
};

// Logs far more than a pipe and the queue hold. Returns the pipe's read end. A blocked process ends by
// SIGALRM.
int overflow_log_pipe() {
  ::alarm(60);
  std::array<int, 2> pipe_ends{};
  if (::pipe(pipe_ends.data()) != 0 || ::dup2(pipe_ends[1], STDERR_FILENO) < 0) std::_Exit(2);
  for (std::uint64_t index = 0; index < kLineCount; ++index)
    write_log_line(LogLevel::error, "line " + std::string(100, 'x'), 0);
  return pipe_ends[0];
}

// Succeeds once each line has been either read or reported as dropped.
bool read_all_lines(int descriptor) {
  std::uint64_t read_count = 0;
  std::uint64_t dropped_count = 0;
  std::string line;
  for (char byte = 0; read_count + dropped_count < kLineCount && ::read(descriptor, &byte, 1) == 1;) {
    line += byte;
    if (byte != '\n') continue;
    const std::string text = std::exchange(line, {}).substr(std::size("2000-01-01T00:00:00.000000 error"));
    text.starts_with("line") ? ++read_count : dropped_count += std::stoull(text);
  }
  return read_count + dropped_count == kLineCount && dropped_count > 0 &&
         dropped_count == get_dropped_log_line_count();
}

TEST_F(LogDeathTest, FullPipeBlocksNeitherLoggingNorExit) {
  EXPECT_EXIT((overflow_log_pipe(), std::exit(0)), testing::ExitedWithCode(0), "");
}

TEST_F(LogDeathTest, FullPipeDoesNotPreventAnAbort) {
  EXPECT_EXIT((overflow_log_pipe(), abort_on_assertion("false", "")), testing::KilledBySignal(SIGABRT), "");
}

TEST_F(LogDeathTest, DroppedLinesAreCountedAndReported) {
  EXPECT_EXIT(std::exit(read_all_lines(overflow_log_pipe()) ? 0 : 1), testing::ExitedWithCode(0), "");
}

TEST_F(LogDeathTest, ClosedPipeRaisesNoSignal) {
  EXPECT_EXIT((::close(overflow_log_pipe()), std::exit(0)), testing::ExitedWithCode(0), "");
}

TEST_F(LogDeathTest, ExitWritesQueuedLinesAndThoseOfExitHandlers) {
  const auto log_and_exit = [] {
    std::ignore = std::atexit([] { SEQLINK_LOG(error, "second"); });
    SEQLINK_LOG(error, "first");
    std::exit(0);
  };
  EXPECT_EXIT(log_and_exit(), testing::ExitedWithCode(0), "error first\n.*error second\n");
}

TEST_F(LogDeathTest, ForkedChildLogs) {
#if defined(__has_feature)
#if __has_feature(thread_sanitizer) || __has_feature(address_sanitizer)
  GTEST_SKIP() << "the sanitizers do not support new threads in the child of a multithreaded process";
#endif
#endif
  const auto log_in_child = [] {
    SEQLINK_LOG(error, "parent");
    flush_log();
    if (::fork() == 0) {
      SEQLINK_LOG(error, "child");
    } else {
      ::wait(nullptr);
    }
    std::exit(0);
  };
  EXPECT_EXIT(log_in_child(), testing::ExitedWithCode(0), "error parent\n[^\n]*error child\n");
}

}  // namespace
}  // namespace seqlink
