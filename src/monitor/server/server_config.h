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

// The key to correct if the channels of `config` are too small for a monitor.
[[nodiscard]] std::string_view find_limiting_key(const MessengerConfig& config);

}  // namespace seqlink::monitor
