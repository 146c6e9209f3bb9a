#include "messenger/shutdown_wait.h"

#include <map>

#include "common/process_singleton.h"
#include "messenger/runtime.h"

namespace seqlink::detail {
namespace {

struct WaitGraph {
  // Whether `target` can finish its shutdown only after the handler of `shard` has returned.
  [[nodiscard]] bool depends_on(const Runtime& target, const Shard& shard) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    for (const auto& [waiter, next_target] : targets) {
      if (target.has_shard(*waiter) && depends_on(*next_target, shard)) return true;
    }
    return target.has_shard(shard);
  }

  const ForkDetector fork_detector;
  Mutex mutex;
  std::map<const Shard*, const Runtime*> targets ABSL_GUARDED_BY(mutex);  // Has no cycle.
};

constinit ProcessSingleton<WaitGraph> wait_graph;

}  // namespace

ShutdownWait::ShutdownWait(const Runtime& target) : shard_(Shard::get_current()) {
  if (shard_ == nullptr) return;
  WaitGraph& graph = wait_graph.get_or_create_instance();
  const MutexLock lock(graph.mutex);
  would_deadlock_ = graph.depends_on(target, *shard_);
  if (!would_deadlock_) graph.targets[shard_] = &target;
}

ShutdownWait::~ShutdownWait() {
  if (shard_ == nullptr || would_deadlock_) return;
  WaitGraph& graph = wait_graph.get_or_create_instance();
  const MutexLock lock(graph.mutex);
  graph.targets.erase(shard_);
}

}  // namespace seqlink::detail
