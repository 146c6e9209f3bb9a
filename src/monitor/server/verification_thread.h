// Runs one verification of the disk at a time, for a bounded share of the time. One thread at a time calls
// it.
#pragma once

#include <stop_token>

#include "monitor/server/lane_thread.h"
#include "monitor/storage/read_pacer.h"

namespace seqlink::monitor {

class VerificationThread {
 public:
  // Waits for at most one read.
  ~VerificationThread() { stop_source_.request_stop(); }

  // Makes the pacer of the previous verification fail. `done` runs on this object's thread.
  void start_verification(VerificationPriority priority, VerificationWork work,
                          std::function<void(Result<void>)> done);

 private:
  std::stop_source stop_source_;
  LaneThread thread_{"monitor-verify"};
};

}  // namespace seqlink::monitor
