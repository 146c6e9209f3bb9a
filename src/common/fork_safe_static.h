// A child that is forked while another thread initializes a function-local static inherits the static's
// locked guard, and waits for it permanently. Library code therefore uses get_fork_safe_static for each
// static that needs dynamic initialization outside an OpenSslScope.
#pragma once

#include <atomic>

namespace seqlink {

// fork waits until no other thread has a scope open. Scopes can nest, and exclude those of other threads.
class StaticInitializationScope {
 public:
  StaticInitializationScope();
  StaticInitializationScope(const StaticInitializationScope&) = delete;
  StaticInitializationScope& operator=(const StaticInitializationScope&) = delete;
  ~StaticInitializationScope();
};

// Returns the result of the only call of kCreateValue. That function must neither open an OpenSslScope nor
// use FileDescriptor::create_close_on_fork, because fork takes their locks first.
template <auto kCreateValue>
const auto& get_fork_safe_static() {
  using Value = decltype(kCreateValue());
  static constinit std::atomic<const Value*> initialized_value = nullptr;
  if (const Value* pointer = initialized_value.load(std::memory_order_acquire)) [[likely]]
    return *pointer;
  const StaticInitializationScope scope;
  static const Value value = kCreateValue();
  initialized_value.store(&value, std::memory_order_release);
  return value;
}

}  // namespace seqlink
