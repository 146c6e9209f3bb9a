// Any text loads as the configuration of a daemon and of a monitor, and as a hosts file, or gives an error.
#include <netdb.h>

#include "bench/run/placement.h"
#include "common/assert.h"
#include "fuzz/memory_file.h"
#include "monitor/server/server_config.h"
#include "seqlink/cluster.h"

// The linker redirects getaddrinfo here, so that no host name in an input is sent to a resolver.
// NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" int __wrap_getaddrinfo(const char* /*host*/, const char* /*service*/, const addrinfo* /*hints*/,
                                  addrinfo** /*result*/) {
  return EAI_NONAME;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  // A second credentials_directory is a syntax error, so an input cannot choose which files are read.
  const std::string text =
      "credentials_directory = \"absent\"\n" + std::string(reinterpret_cast<const char*>(data), size);
  const seqlink::test::MemoryFile file(text);
  const std::string path = file.get_path();
  const seqlink::test::MemoryFile hosts_file({reinterpret_cast<const char*>(data), size});
  std::ignore = seqlink::bench::load_multi_host_placement(hosts_file.get_path(),
                                                          {.daemon_count = 24, .monitor_count = 3}, 0);
  SEQLINK_ASSERT(!seqlink::load_cluster_config(path), "the configuration loads without credentials");
  SEQLINK_ASSERT(!seqlink::monitor::load_server_config(path), "the configuration loads without credentials");
  return 0;
}
