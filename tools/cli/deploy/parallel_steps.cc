#include "cli/deploy/parallel_steps.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

#include "common/result.h"

namespace seqlink::deploy {

Result<void> run_in_parallel(std::size_t count, const std::function<Result<void>(std::size_t)>& step,
                             const CancellationCheck& check_not_cancelled) {
  constexpr std::size_t kMaxThreadCount = 16;
  std::atomic<std::size_t> next_index = 0;
  const auto run_steps = [&](const CancellationCheck& check) -> Result<void> {
    for (std::size_t index = next_index++; index < count; index = next_index++) {
      auto result = step(index).and_then(check);
      if (result) continue;
      next_index = count;
      return result;
    }
    return {};
  };
  std::vector<std::future<Result<void>>> workers;
  while (workers.size() + 1 < std::min(count, kMaxThreadCount)) {
    // At a limit on threads, the calling thread runs the remaining steps.
    workers.push_back(std::async(std::launch::async | std::launch::deferred, run_steps, never_cancel));
  }
  SEQLINK_RETURN_IF_ERROR(run_steps(check_not_cancelled));
  for (auto& worker : workers) SEQLINK_RETURN_IF_ERROR(worker.get());
  return {};
}

}  // namespace seqlink::deploy
