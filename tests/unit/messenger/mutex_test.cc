#include "common/mutex.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace seqlink {
namespace {

TEST(MutexTest, SerializesThreadsThatSpinAndThreadsThatSleep) {
  constexpr int kThreadCount = 8;
  constexpr int kIncrementCount = 5000;
  Mutex mutex;
  int total = 0;
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int count = 0; count < kIncrementCount; ++count) {
        const MutexLock lock(mutex);
        const int previous_total = total;
        if (count % 100 == 0) std::this_thread::sleep_for(std::chrono::microseconds(100));
        total = previous_total + 1;
      }
    });
  }
  threads.clear();
  EXPECT_EQ(total, kThreadCount * kIncrementCount);
}

TEST(MutexTest, TryLockFailsWhileAnotherThreadHoldsTheMutex) {
  Mutex mutex;
  const auto try_lock_on_thread = [&] {
    bool is_acquired = false;
    std::thread([&] {
      if (!mutex.try_lock()) return;
      is_acquired = true;
      mutex.unlock();
    }).join();
    return is_acquired;
  };
  mutex.lock();
  EXPECT_FALSE(try_lock_on_thread());
  mutex.unlock();
  EXPECT_TRUE(try_lock_on_thread());
}

}  // namespace
}  // namespace seqlink
