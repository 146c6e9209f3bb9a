// An object of which each process has its own. Thread-safe, and it takes no lock that a fork could leave
// locked.
#pragma once

#include <atomic>
#include <memory>

#include "common/fork.h"

namespace seqlink {

// The instance is never destroyed, because the destructor of a global may use it. A child process creates its
// own, because the parent's mutexes may be locked. T has a public member `fork_detector`.
template <typename T>
class ProcessSingleton {
 public:
  // Returns null if this process has created none.
  [[nodiscard]] T* find_instance() const {
    T* instance = instance_;
    return is_usable(instance) ? instance : nullptr;
  }

  [[nodiscard]] T& get_or_create_instance() {
    T* instance = instance_;
    if (is_usable(instance)) return *instance;
    auto created = std::make_unique<T>();
    return instance_.compare_exchange_strong(instance, created.get()) ? *created.release() : *instance;
  }

 private:
  [[nodiscard]] static bool is_usable(const T* instance) {
    return instance != nullptr && !instance->fork_detector.is_in_child();
  }

  std::atomic<T*> instance_ = nullptr;
};

}  // namespace seqlink
