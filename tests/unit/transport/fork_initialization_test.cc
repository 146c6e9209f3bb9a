// A fork while another thread initializes a static. The test process itself never uses the library, so each
// of its children starts with uninitialized statics.
#include <gtest/gtest-spi.h>
#include <pthread.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "common/block_cache.h"
#include "common/fork.h"
#include "common/fork_safe_static.h"
#include "common/log.h"
#include "seqlink/messenger.h"
#include "support/messenger/forked_child.h"
#include "transport/aes_gcm.h"
#include "transport/openssl.h"

namespace seqlink::transport {
namespace {

using namespace std::chrono_literals;

thread_local bool should_pause = false;
std::atomic<bool> may_fork = false;
std::atomic<bool> has_child_exited = false;

// The pause has a fixed duration, because fork may wait for the initializer.
void pause_initializer() {
  if (!std::exchange(should_pause, false)) return;
  may_fork = true;
  std::this_thread::sleep_for(300ms);
}

void fork_during_first_call(void (*function)()) {
  test::run_in_forked_child([&] {
    const std::jthread thread([&] {
      should_pause = true;
      function();
      may_fork = true;
      has_child_exited.wait(false);
    });
    EXPECT_TRUE(test::wait_until([] { return may_fork.load(); }));
    test::run_in_forked_child([&] {
      ::alarm(10);
      function();
    });
    has_child_exited = true;
    has_child_exited.notify_one();
  });
}

TEST(ForkInitializationTest, DescriptorRegistry) {
  fork_during_first_call([] { std::ignore = ForkDetector(); });
}

TEST(ForkInitializationTest, OpenSslForkHandlers) {
  fork_during_first_call([] { EXPECT_TRUE(OpenSslScope()); });
}

TEST(ForkInitializationTest, Logger) {
  fork_during_first_call([] { std::ignore = is_log_level_enabled(LogLevel::debug); });
}

TEST(ForkInitializationTest, BlockCacheKey) {
  fork_during_first_call([] { free_heap_block(allocate_object_block(1), 1); });
}

TEST(ForkInitializationTest, CipherFunctions) {
  fork_during_first_call([] { std::ignore = AesGcm::get_fastest_library(); });
}

TEST(ForkInitializationTest, OpenSslScopeEndsBeforeTheApplicationLocksItsAllocator) {
  static std::mutex allocator_mutex;
  fork_during_first_call([] {
    ::alarm(10);
    const bool is_first_call = std::exchange(should_pause, false);
    if (is_first_call) {
      const auto unlock_allocator = [] { allocator_mutex.unlock(); };
      ASSERT_EQ(::pthread_atfork([] { allocator_mutex.lock(); }, unlock_allocator, unlock_allocator), 0);
    }
    const OpenSslScope scope;
    should_pause = is_first_call;
    pause_initializer();
    const std::lock_guard lock(allocator_mutex);  // Models an allocation while fork waits for the scope.
  });
}

TEST(ForkInitializationTest, ChildHandlerFollowsThatOfTheApplication) {
  test::run_in_forked_child([] {
    static std::uint32_t observed_generation = 0;
    ASSERT_EQ(::pthread_atfork(nullptr, nullptr, [] { observed_generation = fork_generation; }), 0);
    std::ignore = ForkDetector();
    test::run_in_forked_child([] { EXPECT_EQ(observed_generation + 1, fork_generation); });
  });
}

TEST(ForkInitializationTest, ChildHandlerFollowsOneThatWasRegisteredAfterALogCall) {
  test::run_in_forked_child([] {
    static std::uint32_t observed_generation = 0;
    set_log_level(LogLevel::error);
    ASSERT_EQ(::pthread_atfork(nullptr, nullptr, [] { observed_generation = fork_generation; }), 0);
    std::ignore = Messenger::create({}, {});
    test::run_in_forked_child([] { EXPECT_EQ(observed_generation + 1, fork_generation); });
  });
}

TEST(ForkInitializationKnownIssueTest, ChildHandlerFollowsOneThatWasRegisteredAfterTheFirstMessenger) {
  test::run_in_forked_child([] {
    static std::uint32_t observed_generation = 0;
    std::ignore = Messenger::create({}, {});
    ASSERT_EQ(::pthread_atfork(nullptr, nullptr, [] { observed_generation = fork_generation; }), 0);
    test::run_in_forked_child([] {
      EXPECT_NONFATAL_FAILURE(EXPECT_EQ(observed_generation + 1, fork_generation), "observed_generation");
    });
  });
}

}  // namespace

// The functions that the initializers call. The linker's --wrap option requires these names.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {
int __real_pthread_atfork(void (*prepare)(), void (*parent)(), void (*child)());
#ifdef __clang__  // ThreadSanitizer calls this wrapper before its runtime is initialized.
[[clang::disable_sanitizer_instrumentation]]
#endif
int __wrap_pthread_atfork(void (*prepare)(), void (*parent)(), void (*child)()) {
  if (should_pause) pause_initializer();
  return __real_pthread_atfork(prepare, parent, child);
}

int __real_pthread_key_create(pthread_key_t* key, void (*destructor)(void*));
#ifdef __clang__  // The same for this wrapper.
[[clang::disable_sanitizer_instrumentation]]
#endif
int __wrap_pthread_key_create(pthread_key_t* key, void (*destructor)(void*)) {
  if (should_pause) pause_initializer();
  return __real_pthread_key_create(key, destructor);
}

char* __real_getenv(const char* name);
char* __wrap_getenv(const char* name) {
  pause_initializer();
  return __real_getenv(name);
}

#ifdef __x86_64__
void* __real_alloc_mb_mgr(std::uint64_t flags);
void* __wrap_alloc_mb_mgr(std::uint64_t flags) {
  pause_initializer();
  return __real_alloc_mb_mgr(flags);
}
#endif
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace seqlink::transport
