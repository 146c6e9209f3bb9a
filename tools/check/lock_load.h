// The contenders for one lock, of [monitor_traffic]. Each new holder fences the previous one. Some holders
// release the lock and some let its lease expire, and all keep writing until the monitors refuse them.
#pragma once

#include <thread>
#include <vector>

#include "check/record_file.h"
#include "seqlink/process_config.h"

namespace seqlink::check {

// `file` must outlive the thread.
[[nodiscard]] std::jthread start_lock_holder(const ProcessConfig& config, RecordFile& file,
                                             TimePoint start_time, TimePoint stop_time);

}  // namespace seqlink::check
