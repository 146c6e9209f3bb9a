#include "c_api/request_threads.h"

#include "common/result.h"
#include "common/thread.h"
#include "seqlink/seqlink.h"

namespace seqlink::c_api {

Result<void> RequestThreads::start_thread(std::function<void(Handle)> function) {
  const MutexLock lock(mutex_);
  if (threads_.size() >= SEQLINK_MAX_THREAD_REQUESTS) {
    return make_error(ErrorCode::would_block,
                      fmt::format("{} lease, lock and map requests are in progress", threads_.size()));
  }
  std::list<std::thread> entry(1);
  Result<std::thread> thread = create_library_thread(
      "seqlink-request", [function = std::move(function), handle = entry.begin()] { function(handle); });
  SEQLINK_RETURN_IF_ERROR(thread);
  entry.front() = std::move(*thread);
  threads_.splice(threads_.end(), entry);
  return {};
}

void RequestThreads::join_thread(Handle handle) {
  std::thread thread;
  {
    const MutexLock lock(mutex_);
    thread = std::move(*handle);
    threads_.erase(handle);
  }
  if (thread.joinable()) thread.join();
}

void RequestThreads::wait_for_threads() {
  const MutexLock lock(mutex_);
  for (std::thread& thread : threads_) thread.join();
}

}  // namespace seqlink::c_api
