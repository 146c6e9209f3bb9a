// Values that handlers append and a test reads. Safe from any thread.
#pragma once

#include <gtest/gtest.h>

#include <mutex>
#include <utility>
#include <vector>

#include "support/messenger/wait_until.h"

namespace seqlink::test {

template <typename T>
class SharedList {
 public:
  void append_value(T value) {
    const std::lock_guard lock(mutex_);
    values_.push_back(std::move(value));
  }
  [[nodiscard]] std::size_t get_count() const {
    const std::lock_guard lock(mutex_);
    return values_.size();
  }
  // Waits for `count` values, and removes all values.
  std::vector<T> take_values(std::size_t count) {
    EXPECT_TRUE(wait_until([&] { return get_count() >= count; }));
    const std::lock_guard lock(mutex_);
    return std::exchange(values_, {});
  }

 private:
  mutable std::mutex mutex_;
  std::vector<T> values_;
};

}  // namespace seqlink::test
