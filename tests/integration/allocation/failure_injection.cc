#include "integration/allocation/failure_injection.h"

#include <execinfo.h>
#include <openssl/crypto.h>
#include <sys/prctl.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <mutex>

#include "common/allocation.h"

namespace seqlink::test {
namespace {

// Relaxed, so that ThreadSanitizer does not take an allocation for synchronization.
template <typename T>
class Relaxed {
 public:
  [[nodiscard]] T get_value() const { return value_.load(std::memory_order_relaxed); }
  T exchange_value(T value) { return value_.exchange(value, std::memory_order_relaxed); }
  T increment_value() { return value_.fetch_add(1, std::memory_order_relaxed); }

 private:
  std::atomic<T> value_{};
};

enum class Mode { none, call_stacks, operator_new_index, openssl_index };

Relaxed<Mode> mode;
Relaxed<std::uint64_t> call_count;
Relaxed<std::uint64_t> failing_index;
Relaxed<Duration> failure_duration;
Relaxed<TimePoint> failure_end;
Relaxed<std::uint64_t> failure_count;
std::array<Relaxed<std::size_t>, std::size_t{1} << 20> call_stack_hashes;
std::mutex thread_name_mutex;
std::set<std::string> thread_names;

thread_local bool is_thread_exempt = false;

struct ThreadFailure {
  bool is_enabled = false;
  bool is_transient = false;
  int allowed_count = 0;
  int failure_count = 0;
};
thread_local ThreadFailure thread_failure;

bool should_fail_on_this_thread() {
  if (!thread_failure.is_enabled || is_thread_exempt || thread_failure.allowed_count-- > 0) return false;
  thread_failure.is_enabled = !thread_failure.is_transient;
  ++thread_failure.failure_count;
  return true;
}

bool is_new_call_stack() {
  std::array<void*, 16> frames{};
  ::backtrace(frames.data(), frames.size());
  const std::size_t hash =
      std::hash<std::string_view>()({reinterpret_cast<const char*>(frames.data()), sizeof(frames)});
  for (std::size_t index = hash;; ++index) {
    Relaxed<std::size_t>& slot = call_stack_hashes[index % call_stack_hashes.size()];
    if (slot.get_value() == hash) return false;
    if (slot.get_value() == 0) return slot.exchange_value(hash) != hash;
  }
}

void record_thread_name() {
  const ScopedExemption exemption(true);
  std::array<char, 16> name{};
  ::prctl(PR_GET_NAME, name.data());
  const std::lock_guard lock(thread_name_mutex);
  thread_names.emplace(name.data());
}

bool should_fail(Mode index_mode) {
  const Mode current_mode = mode.get_value();
  if (current_mode == Mode::none || is_thread_exempt) return false;
  if (current_mode == Mode::call_stacks) {
    if (index_mode != Mode::operator_new_index || !is_new_call_stack()) return false;
    record_thread_name();
  } else if (current_mode == index_mode && call_count.increment_value() == failing_index.get_value()) {
    failure_end.exchange_value(Clock::now() + failure_duration.get_value());
  } else if (failure_end.get_value() == TimePoint() || Clock::now() >= failure_end.get_value()) {
    return false;
  }
  failure_count.increment_value();
  errno = ENOMEM;
  return true;
}

void* allocate_block(std::size_t size, std::align_val_t alignment = std::align_val_t{16}) noexcept {
  void* block = nullptr;
  if (should_fail_on_this_thread() || should_fail(Mode::operator_new_index)) return nullptr;
  const std::size_t alignment_bytes = std::max(static_cast<std::size_t>(alignment), sizeof(void*));
  return ::posix_memalign(&block, alignment_bytes, size) == 0 ? block : nullptr;
}

void* throw_if_null(void* block) {
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

const bool has_openssl_allocator =
    CRYPTO_set_mem_functions(
        [](std::size_t size, const char*, int) {
          return should_fail(Mode::openssl_index) ? nullptr : std::malloc(size);
        },
        [](void* block, std::size_t size, const char*, int) {
          return should_fail(Mode::openssl_index) ? nullptr : std::realloc(block, size);
        },
        [](void* block, const char*, int) { std::free(block); }) == 1;

// Returns the number of failures.
std::uint64_t run_scenario(Mode scenario_mode, const std::function<void()>& scenario) {
  call_count.exchange_value(0);
  failure_count.exchange_value(0);
  failure_end.exchange_value({});
  // On a thread of its own, an exception aborts before the stack unwinds, so that a debugger shows the
  // allocation.
  std::thread([&] {
    const ScopedExemption thread_exemption(true);
    mode.exchange_value(scenario_mode);
    scenario();
    mode.exchange_value(Mode::none);
  }).join();
  return failure_count.get_value();
}

}  // namespace

ScopedExemption::ScopedExemption(bool is_exempt) : was_exempt_(std::exchange(is_thread_exempt, is_exempt)) {}

ScopedExemption::~ScopedExemption() { is_thread_exempt = was_exempt_; }

void fail_on_this_thread(int allowed_count, bool is_transient) {
  thread_failure = {.is_enabled = true, .is_transient = is_transient, .allowed_count = allowed_count};
}

int stop_failing() { return std::exchange(thread_failure, {}).failure_count; }

std::set<std::string> fail_once_at_each_call_stack(const std::function<void()>& scenario) {
  for (Relaxed<std::size_t>& slot : call_stack_hashes) slot.exchange_value(0);
  const std::uint64_t previous_count = get_allocation_failure_count();
  const std::uint64_t count = run_scenario(Mode::call_stacks, scenario);
  EXPECT_GT(get_allocation_failure_count() - previous_count, count / 2) << "the metric misses failures";
  const std::lock_guard lock(thread_name_mutex);
  std::cout << count << " failures on the threads " << testing::PrintToString(thread_names) << '\n';
  return std::exchange(thread_names, {});
}

void fail_first_openssl_allocation(const std::function<void()>& scenario) {
  failure_duration.exchange_value({});
  failing_index.exchange_value(0);
  EXPECT_EQ(run_scenario(Mode::openssl_index, scenario), 1U);
}

void fail_at_each_index(Allocator allocator, Duration duration, int run_count,
                        const std::function<void()>& scenario) {
  ASSERT_TRUE(has_openssl_allocator);
  if (const char* text = std::getenv("SEQLINK_ALLOCATION_RUN_COUNT")) run_count = std::stoi(text);
  const Mode index_mode = allocator == Allocator::openssl ? Mode::openssl_index : Mode::operator_new_index;
  failure_duration.exchange_value(duration);
  failing_index.exchange_value(UINT64_MAX);
  // The first run also initializes the process.
  for (int count = 0; count < 2; ++count) ASSERT_EQ(run_scenario(index_mode, scenario), 0U);
  const std::uint64_t index_count = call_count.get_value();
  run_count = static_cast<int>(std::min<std::uint64_t>(run_count, index_count));
  int failed_run_count = 0;
  for (int run_index = 0; run_index < run_count && !testing::Test::HasFailure(); ++run_index) {
    failing_index.exchange_value(index_count * run_index / run_count);
    SCOPED_TRACE(testing::Message() << "allocation " << failing_index.get_value() << " of " << index_count);
    failed_run_count += run_scenario(index_mode, scenario) > 0 ? 1 : 0;
  }
  // The number of allocations varies with the timing, so a run can end before a high index.
  EXPECT_GT(failed_run_count, 0);
  std::cout << failed_run_count << " runs had a failure, among " << index_count << " allocations\n";
}

}  // namespace seqlink::test

using seqlink::test::allocate_block;
using seqlink::test::throw_if_null;
using std::align_val_t;
using std::nothrow_t;
using std::size_t;

// A sanitizer's own overloads do not call each other, so each one that the process uses is replaced.
void* operator new(size_t size) { return throw_if_null(allocate_block(size)); }
void* operator new[](size_t size) { return throw_if_null(allocate_block(size)); }
void* operator new(size_t size, align_val_t alignment) {
  return throw_if_null(allocate_block(size, alignment));
}
void* operator new(size_t size, const nothrow_t& /*tag*/) noexcept { return allocate_block(size); }
void* operator new[](size_t size, const nothrow_t& /*tag*/) noexcept { return allocate_block(size); }
void* operator new(size_t size, align_val_t alignment, const nothrow_t& /*tag*/) noexcept {
  return allocate_block(size, alignment);
}
[[gnu::noinline]] void operator delete(void* block) noexcept { std::free(block); }
[[gnu::noinline]] void operator delete[](void* block) noexcept { std::free(block); }
[[gnu::noinline]] void operator delete(void* block, size_t /*size*/) noexcept { std::free(block); }
[[gnu::noinline]] void operator delete[](void* block, size_t /*size*/) noexcept { std::free(block); }
[[gnu::noinline]] void operator delete(void* block, align_val_t /*alignment*/) noexcept { std::free(block); }
[[gnu::noinline]] void operator delete(void* block, size_t /*size*/, align_val_t /*alignment*/) noexcept {
  std::free(block);
}
