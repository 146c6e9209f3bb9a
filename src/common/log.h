// Rate-limited logging. Each call site writes at most 10 lines a second, and its next line after that says
// how many were suppressed. Control characters are escaped, so a line from a peer's text stays one line.
#pragma once

#include <fmt/core.h>

#include <atomic>
#include <cstdint>
#include <optional>
#include <string_view>

#include "seqlink/log.h"
#include "seqlink/types.h"

namespace seqlink {

[[nodiscard]] bool is_log_level_enabled(LogLevel level);
// Queues the line, and never waits for the log's destination until the process exits.
void write_log_line(LogLevel level, std::string_view text, std::uint64_t suppressed_count);
// Starts the log's thread if lines are queued because it could not start.
void resume_log();
// Starts the log's thread for the life of the process, which then logs even while it can create no thread.
void keep_log_thread();
[[nodiscard]] std::uint64_t get_dropped_log_line_count();

// Lock-free, so that it stays usable in a forked child.
class LogRateLimiter {
 public:
  static constexpr int kLinesPerSecond = 10;

  // Returns the number of lines suppressed since the last admitted one, or nothing to suppress this one.
  [[nodiscard]] std::optional<std::uint64_t> admit_line(TimePoint now);

 private:
  std::atomic<TimePoint> window_end_{};
  std::atomic<std::int64_t> line_count_ = 0;
  std::atomic<std::uint64_t> suppressed_count_ = 0;
};

}  // namespace seqlink

// SEQLINK_LOG(warning, "session with {} reset", peer_name)
#define SEQLINK_LOG(level, ...)                                                                           \
  do {                                                                                                    \
    static ::seqlink::LogRateLimiter log_rate_limiter;                                                    \
    if (!::seqlink::is_log_level_enabled(::seqlink::LogLevel::level)) break;                              \
    if (const auto log_suppressed = log_rate_limiter.admit_line(::seqlink::Clock::now())) {               \
      ::seqlink::write_log_line(::seqlink::LogLevel::level, ::fmt::format(__VA_ARGS__), *log_suppressed); \
    }                                                                                                     \
  } while (false)
