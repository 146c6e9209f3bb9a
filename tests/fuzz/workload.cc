// Any text parses as a workload, or gives an error that names the file.
#include "bench/workload/workload.h"

#include "common/assert.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const auto workload =
      seqlink::bench::parse_workload({reinterpret_cast<const char*>(data), size}, "input.toml");
  SEQLINK_ASSERT(workload || workload.error().message.find("input.toml") != std::string::npos, "{}",
                 workload.error().message);
  return 0;
}
