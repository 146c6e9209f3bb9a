// A monitor's configuration file.
#pragma once

#include "monitor/node.h"
#include "seqlink/process_config.h"

namespace seqlink::monitor {

struct ServerConfig {
  ProcessConfig process;
  NodeConfig node;
};

[[nodiscard]] MemberDirectory::Addresses format_addresses(const std::map<std::string, Address>& addresses);

// An error names the file, line and key.
[[nodiscard]] Result<ServerConfig> load_server_config(const std::filesystem::path& path);

}  // namespace seqlink::monitor
