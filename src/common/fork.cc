#include "common/fork.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <pthread.h>
#include <unistd.h>

#include <array>
#include <mutex>
#include <unordered_set>

#include "common/allocation.h"
#include "common/file.h"
#include "common/fork_handlers.h"
#include "common/fork_safe_static.h"

namespace seqlink {

std::atomic<std::uint32_t> fork_generation = 1;

namespace {

// The descriptors that a child closes. The mutex is held across fork, and across the system calls that open
// and close them, so the child's set is exact.
struct DescriptorRegistry {
  std::mutex mutex;
  std::unordered_set<int> descriptors;
  std::array<int, 2> completion_pipe{};  // Open during a fork, if has_completion_pipe.
  bool has_completion_pipe = false;
};

DescriptorRegistry& get_registry();

constinit std::mutex initialization_mutex;
constinit thread_local int initialization_depth = 0;

constinit std::atomic<const ForkHandlers*> outer_handlers = nullptr;
constinit thread_local const ForkHandlers* prepared_outer_handlers = nullptr;
// Each handler runs once for each registration. Only the outermost call has an effect.
constinit thread_local int handler_depth = 0;

// Not a std::recursive_mutex, which a child cannot unlock because its thread ID differs.
void lock_initialization() {
  if (initialization_depth++ == 0) initialization_mutex.lock();
}

void unlock_initialization() {
  if (--initialization_depth == 0) initialization_mutex.unlock();
}

void prepare_fork() {
  if (handler_depth++ > 0) return;
  prepared_outer_handlers = outer_handlers;
  if (prepared_outer_handlers != nullptr) prepared_outer_handlers->prepare_fork();
  DescriptorRegistry& registry = get_registry();
  registry.mutex.lock();
  lock_initialization();
  registry.has_completion_pipe =
      !registry.descriptors.empty() && ::pipe2(registry.completion_pipe.data(), O_CLOEXEC) == 0;
}

// Waits for the child to close its descriptors, so that the parent can reuse a port or a lock immediately.
// The timeout covers a child that a debugger has stopped.
void finish_fork_in_parent() {
  constexpr int kTimeoutMs = 1000;
  if (--handler_depth > 0) return;
  unlock_initialization();
  DescriptorRegistry& registry = get_registry();
  if (registry.has_completion_pipe) {
    ::close(registry.completion_pipe[1]);
    pollfd entry{.fd = registry.completion_pipe[0], .events = POLLIN};
    TEMP_FAILURE_RETRY(::poll(&entry, 1, kTimeoutMs));
    ::close(registry.completion_pipe[0]);
  }
  registry.mutex.unlock();
  if (prepared_outer_handlers != nullptr) prepared_outer_handlers->finish_fork_in_parent();
}

void finish_fork_in_child() {
  if (--handler_depth > 0) return;
  unlock_initialization();
  DescriptorRegistry& registry = get_registry();
  ++fork_generation;
  for (const int descriptor : registry.descriptors) ::close(descriptor);
  registry.descriptors.clear();
  if (registry.has_completion_pipe) {
    for (const int descriptor : registry.completion_pipe) ::close(descriptor);
  }
  registry.mutex.unlock();
  if (prepared_outer_handlers != nullptr) prepared_outer_handlers->finish_fork_in_child();
}

void add_handler_registration() {
  while (::pthread_atfork(&prepare_fork, &finish_fork_in_parent, &finish_fork_in_child) != 0)
    handle_allocation_failure();
}

// `is_registered` has no guard that a child could inherit.
void add_handler_registration_once(std::atomic<bool>& is_registered) {
  if (!is_registered && !is_registered.exchange(true)) add_handler_registration();
}

// Never destroyed, because a global's destructor may close a descriptor.
DescriptorRegistry& get_registry() {
  static DescriptorRegistry* const registry = [] {
    add_handler_registration();
    return new DescriptorRegistry;
  }();
  return *registry;
}

// At load time, because nothing excludes a fork until the handlers are registered.
[[gnu::constructor]] void register_fork_handlers() { get_registry(); }

}  // namespace

void set_outer_fork_handlers(const ForkHandlers& handlers) { outer_handlers = &handlers; }

void register_fork_handlers_at_first_use() {
  get_registry();  // The constructor of a global can precede register_fork_handlers.
  static constinit std::atomic<bool> is_registered = false;
  add_handler_registration_once(is_registered);
}

void register_fork_handlers_at_first_messenger() {
  register_fork_handlers_at_first_use();
  static constinit std::atomic<bool> is_registered = false;
  add_handler_registration_once(is_registered);
}

StaticInitializationScope::StaticInitializationScope() {
  register_fork_handlers_at_first_use();
  lock_initialization();
}

StaticInitializationScope::~StaticInitializationScope() { unlock_initialization(); }

ForkDetector::ForkDetector() : generation_(fork_generation) { register_fork_handlers_at_first_use(); }

Result<void> ForkDetector::check_process(std::string_view operation) const {
  if (!is_in_child()) return {};
  return make_error(
      ErrorCode::used_after_fork,
      fmt::format("{}: the object was created before fork; create a new one in the child process",
                  operation));
}

FileDescriptor FileDescriptor::create_close_on_fork(const std::function<int()>& open_descriptor) {
  register_fork_handlers_at_first_use();
  DescriptorRegistry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  FileDescriptor file(open_descriptor());
  if (file) {
    registry.descriptors.insert(file.get());
    file.fork_generation_ = fork_generation;
  }
  return file;
}

void FileDescriptor::close_registered_descriptor() {
  const int descriptor = std::exchange(descriptor_, -1);
  if (fork_generation_ != fork_generation) return;  // fork closed it, and the number may be in use again.
  DescriptorRegistry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  registry.descriptors.erase(descriptor);
  ::close(descriptor);
}

}  // namespace seqlink
