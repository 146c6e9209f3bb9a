#include "common/log.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>
#include <cstdlib>
#include <utility>

namespace seqlink {
namespace {

spdlog::level::level_enum to_spdlog_level(LogLevel level) {
  constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                               spdlog::level::err, spdlog::level::off};
  return kLevels.at(static_cast<std::size_t>(level));
}

std::shared_ptr<spdlog::logger> create_logger() {
  if (auto registered = spdlog::get("seqlink")) return registered;
  auto logger = spdlog::stderr_logger_mt("seqlink");
  logger->set_pattern("%Y-%m-%dT%H:%M:%S.%f %l %v");
  const char* level = std::getenv("SEQLINK_LOG");
  logger->set_level(level != nullptr ? spdlog::level::from_str(level) : spdlog::level::warn);
  return logger;
}

spdlog::logger& get_logger() {
  // Never destroyed: a messenger thread may log while static destructors run.
  static const auto* const logger = new std::shared_ptr<spdlog::logger>(create_logger());
  return **logger;
}

}  // namespace

void set_log_level(LogLevel level) { get_logger().set_level(to_spdlog_level(level)); }

bool is_log_level_enabled(LogLevel level) { return get_logger().should_log(to_spdlog_level(level)); }

void write_log_line(LogLevel level, std::string_view text, std::uint64_t suppressed_count) {
  std::string line;
  for (const char character : text) {
    const auto code = static_cast<unsigned char>(character);
    if (code < 0x20 || code == 0x7f) {
      line += fmt::format("\\x{:02x}", code);
    } else {
      line += character;
    }
  }
  if (suppressed_count > 0) line += fmt::format(" ({} similar lines suppressed)", suppressed_count);
  get_logger().log(to_spdlog_level(level), "{}", line);
}

std::optional<std::uint64_t> LogRateLimiter::admit_line(TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (now >= window_end_) {
    window_end_ = now + std::chrono::seconds(1);
    line_count_ = 0;
  }
  if (line_count_ == kLinesPerSecond) {
    ++suppressed_count_;
    return std::nullopt;
  }
  ++line_count_;
  return std::exchange(suppressed_count_, 0);
}

}  // namespace seqlink
