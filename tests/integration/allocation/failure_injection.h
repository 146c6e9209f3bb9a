// Makes operator new and OpenSSL's allocator fail, on every library thread and inside call_library. The
// test's own code, in its main thread and in handlers from make_handler, always gets memory.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <set>
#include <string>
#include <tuple>
#include <utility>

#include "seqlink/error.h"
#include "support/messenger/wait_until.h"

namespace seqlink::test {

// While it exists, this thread's allocations are exempt from failures, or are not.
class ScopedExemption {
 public:
  explicit ScopedExemption(bool is_exempt);
  ScopedExemption(const ScopedExemption&) = delete;
  ScopedExemption& operator=(const ScopedExemption&) = delete;
  ~ScopedExemption();

 private:
  bool was_exempt_;
};

// Copies the arguments first, because the copies are the test's own allocations.
template <typename Function, typename... Arguments>
// NOLINTNEXTLINE(performance-unnecessary-value-param)
auto call_library(const Function& function, Arguments... arguments) {
  const ScopedExemption exemption(false);
  return std::invoke(function, std::move(arguments)...);
}

// A handler whose copy allocates, as that of an application can.
template <typename Function>
auto make_handler(const Function& function) {
  return [function, padding = std::string(64, ' ')](auto&&... arguments) {
    const ScopedExemption exemption(true);
    return function(std::forward<decltype(arguments)>(arguments)...);
  };
}

[[nodiscard]] inline bool is_allocation_error(ErrorCode code) {
  return code == ErrorCode::resource_exhausted;
}
[[nodiscard]] inline bool is_allocation_error(const Error& error) { return is_allocation_error(error.code); }
[[nodiscard]] inline std::string describe_error(ErrorCode code) { return std::string(to_string(code)); }
[[nodiscard]] inline std::string describe_error(const Error& error) { return error.message; }

// Repeats call_library while it is refused for lack of memory. Throws after any other error.
template <typename Function, typename... Arguments>
auto call_until_accepted(const Function& function, const Arguments&... arguments) {
  for (const TimePoint deadline = Clock::now() + kTestTimeout;;) {
    auto result = call_library(function, arguments...);
    if (result) return result;
    if (!is_allocation_error(result.error()) || Clock::now() >= deadline)
      throw std::runtime_error(describe_error(result.error()));
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

// Makes operator new fail on this thread only, after `allowed_count` successes: once, or until stop_failing.
void fail_on_this_thread(int allowed_count, bool is_transient = false);
// Returns the number of failures.
int stop_failing();

enum class Allocator { operator_new, openssl };

// Runs `scenario` once. The first call of operator new from each distinct call stack fails. Returns the names
// of the threads that had a failure.
std::set<std::string> fail_once_at_each_call_stack(const std::function<void()>& scenario);

// Runs `scenario` once. Its first allocation in OpenSSL fails.
void fail_first_openssl_allocation(const std::function<void()>& scenario);

// Runs `scenario` `run_count` times, or as often as SEQLINK_ALLOCATION_RUN_COUNT says. In each run, call N of
// `allocator` fails, and so does every call of either allocator for `duration` after it. The values of N are
// spread evenly over the calls of a run without failures.
void fail_at_each_index(Allocator allocator, Duration duration, int run_count,
                        const std::function<void()>& scenario);

}  // namespace seqlink::test
