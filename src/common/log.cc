#include "common/log.h"

#include <poll.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <utility>

#include "common/allocation.h"
#include "common/fork_safe_static.h"
#include "common/log_queue.h"

namespace seqlink {
namespace {

spdlog::level::level_enum to_spdlog_level(LogLevel level) {
  constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                               spdlog::level::err, spdlog::level::off};
  return kLevels.at(static_cast<std::size_t>(level));
}

// Unlike spdlog's sinks, it holds no lock while it is blocked: the host's own logging and exit need the locks
// of stdio and of spdlog's console.
class StandardErrorSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    retry_allocation([&] {
      line.clear();
      formatter_->format(message, line);
    });
    for (std::string_view rest(line.data(), line.size()); !rest.empty();) {
      const ssize_t size = TEMP_FAILURE_RETRY(::write(STDERR_FILENO, rest.data(), rest.size()));
      if (size >= 0) {
        rest.remove_prefix(static_cast<std::size_t>(size));
      } else if (pollfd output{STDERR_FILENO, POLLOUT, 0}; errno != EAGAIN || ::poll(&output, 1, -1) < 0) {
        return;
      }
    }
  }
  void flush_() override {}
};

std::atomic<LogQueue*> log_queue = nullptr;
std::atomic<bool> is_exiting = false;

std::shared_ptr<spdlog::logger> create_logger() {
  if (auto registered = spdlog::get("seqlink")) return registered;
  auto logger = std::make_shared<spdlog::logger>("seqlink", std::make_shared<StandardErrorSink>());
  logger->set_pattern("%Y-%m-%dT%H:%M:%S.%f %l %v");
  const char* level = std::getenv("SEQLINK_LOG");
  logger->set_level(level != nullptr ? spdlog::level::from_str(level) : spdlog::level::warn);
  return logger;
}

// Never destroyed: a messenger thread may log while static destructors run.
const std::shared_ptr<spdlog::logger>* create_permanent_logger() {
  return new std::shared_ptr<spdlog::logger>(retry_allocation(create_logger));
}

spdlog::logger& get_logger() { return **get_fork_safe_static<create_permanent_logger>(); }

// Returns null if this process has logged nothing.
LogQueue* find_log_queue() {
  LogQueue* queue = log_queue;
  return queue != nullptr && !queue->is_in_child() ? queue : nullptr;
}

// It takes no lock, which a fork could leave locked.
LogQueue& get_or_create_log_queue() {
  LogQueue* queue = log_queue;
  if (queue != nullptr && !queue->is_in_child()) return *queue;
  auto created = std::make_unique<LogQueue>(get_logger());
  if (!log_queue.compare_exchange_strong(queue, created.get())) return *queue;
  std::ignore = std::atexit([] {
    is_exiting = true;
    flush_log();
  });
  return *created.release();
}

}  // namespace

void flush_log() {
  if (LogQueue* queue = find_log_queue()) queue->flush_lines();
}

void resume_log() {
  if (LogQueue* queue = find_log_queue()) queue->resume_writing();
}

void keep_log_thread() { get_or_create_log_queue().keep_thread(); }

std::uint64_t get_dropped_log_line_count() {
  const LogQueue* queue = find_log_queue();
  return queue != nullptr ? queue->get_dropped_count() : 0;
}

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
  get_or_create_log_queue().add_line(to_spdlog_level(level), std::move(line));
  // A static destructor can log after the exit handler has flushed.
  if (is_exiting) flush_log();
}

std::optional<std::uint64_t> LogRateLimiter::admit_line(TimePoint now) {
  if (TimePoint end = window_end_;
      now >= end && window_end_.compare_exchange_strong(end, now + std::chrono::seconds(1)))
    line_count_ = 0;
  if (line_count_++ >= kLinesPerSecond) {
    ++suppressed_count_;
    return std::nullopt;
  }
  return suppressed_count_.exchange(0);
}

}  // namespace seqlink
