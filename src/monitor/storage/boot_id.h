// The kernel's identifier of the current boot.
#pragma once

#include <string>

#include "common/file.h"

namespace seqlink::monitor {

// Empty if /proc is not mounted.
[[nodiscard]] inline std::string read_boot_id() {
  return read_file("/proc/sys/kernel/random/boot_id").value_or("");
}

}  // namespace seqlink::monitor
