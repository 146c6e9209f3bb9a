#include "monitor/server/verification_thread.h"

#include "common/result.h"
#include "seqlink/types.h"

namespace seqlink::monitor {
namespace {

// After working this long, a verification pauses for that time multiplied by its factor.
constexpr Duration kMinWorkTime = std::chrono::milliseconds(10);
constexpr int kUrgentPauseFactor = 1;
constexpr int kPeriodicPauseFactor = 19;
constexpr Duration kMaxPauseTime = std::chrono::seconds(1);  // A pause of the process also counts as work.

Result<void> run_verification(const VerificationWork& work, const ReadPacer& pacer) {
  try {
    return work(pacer);
  } catch (const std::bad_alloc&) {
    return make_error(ErrorCode::unavailable, "out of memory");
  }
}

}  // namespace

void VerificationThread::start_verification(VerificationPriority priority, VerificationWork work,
                                            std::function<void(Result<void>)> done) {
  std::exchange(stop_source_, {}).request_stop();
  const int pause_factor =
      priority == VerificationPriority::urgent ? kUrgentPauseFactor : kPeriodicPauseFactor;
  thread_.submit_task(
      [pause_factor, stop_token = stop_source_.get_token(), work = std::move(work), done = std::move(done)] {
        TimePoint resume_time = Clock::now();
        done(run_verification(work, [&]() -> Result<void> {
          if (const Duration work_time = Clock::now() - resume_time; work_time >= kMinWorkTime) {
            std::mutex mutex;
            std::unique_lock lock(mutex);
            std::condition_variable_any().wait_for(
                lock, stop_token, std::min(pause_factor * work_time, kMaxPauseTime), [] { return false; });
            resume_time = Clock::now();
          }
          if (stop_token.stop_requested())
            return make_error(ErrorCode::unavailable, "the verification was cancelled");
          return {};
        }));
      });
}

}  // namespace seqlink::monitor
