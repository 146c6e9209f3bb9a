// Runs the independent file writes of a large cluster concurrently.
#pragma once

#include <functional>

#include "seqlink/error.h"

namespace seqlink::deploy {

// Called between the steps of a long operation, which fails with its error.
using CancellationCheck = std::function<Result<void>()>;
[[nodiscard]] inline Result<void> never_cancel() { return {}; }

// Calls step(0) to step(count - 1), and stops after the first error. The steps wait for fsync, so they run on
// more threads than a small machine has cores. `check_not_cancelled` runs on the calling thread.
[[nodiscard]] Result<void> run_in_parallel(std::size_t count,
                                           const std::function<Result<void>(std::size_t)>& step,
                                           const CancellationCheck& check_not_cancelled = never_cancel);

}  // namespace seqlink::deploy
