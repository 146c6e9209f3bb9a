#include "monitor/server/server_config.h"

#include <fmt/core.h>

#include "client/protocol.h"
#include "common/result.h"
#include "config/config_loader.h"

namespace seqlink::monitor {
namespace {

constexpr double kMebibyte = 1 << 20;

void read_monitor_table(const config::TomlTable& table, NodeConfig& config) {
  const auto read_milliseconds = [&](std::string_view key, std::int64_t minimum, Duration& duration) {
    if (const auto value = table.get_integer(key, minimum, 600'000))
      duration = std::chrono::milliseconds(*value);
  };
  const auto read_mebibytes = [&](std::string_view key, std::uint64_t& byte_count) {
    if (const auto value = table.get_number(key, 0, 1 << 20))
      byte_count = static_cast<std::uint64_t>(*value * kMebibyte);
  };
  consensus::Config& consensus = config.consensus;
  if (const auto value = table.get_integer("max_stale_disks", 0, consensus::kMaxMonitors / 2)) {
    consensus.max_stale_disks = static_cast<std::uint32_t>(*value);
  }
  read_milliseconds("heartbeat_interval_ms", 10, consensus.heartbeat_interval);
  consensus.election_timeout = std::max(consensus.election_timeout, 3 * consensus.heartbeat_interval);
  read_milliseconds("election_timeout_ms", 50, consensus.election_timeout);
  read_mebibytes("retained_log_mib", consensus.retained_log_bytes);
  read_mebibytes("max_retained_log_mib", consensus.max_retained_log_bytes);
  read_mebibytes("sync_rate_limit_mib_per_s", config.sync.max_bytes_per_second);
  if (const auto value = table.get_integer("max_store_mib", 1, 1 << 30))
    config.space.max_store_bytes = static_cast<std::uint64_t>(*value) << 20;
  if (const auto value = table.get_integer("disk_verification_interval_s", 1, 2'592'000))
    config.disk_verification_interval = std::chrono::seconds(*value);
  if (consensus.election_timeout < 3 * consensus.heartbeat_interval) {
    table.report_error("election_timeout_ms", "must be at least 3 times heartbeat_interval_ms");
  }
  if (!table.has_key("max_retained_log_mib") &&
      consensus.max_retained_log_bytes < consensus.retained_log_bytes) {
    table.report_error("retained_log_mib",
                       fmt::format("above {}, it needs a max_retained_log_mib that is at least as large",
                                   consensus.max_retained_log_bytes >> 20));
  } else if (consensus.max_retained_log_bytes < consensus.retained_log_bytes) {
    table.report_error("max_retained_log_mib", "must be at least retained_log_mib");
  }
  config.sync.extends_log_limit = !table.has_key("max_retained_log_mib");
}

}  // namespace

MemberDirectory::Addresses format_addresses(const std::map<std::string, Address>& addresses) {
  MemberDirectory::Addresses formatted;
  for (const auto& [name, address] : addresses) formatted[name] = to_string(address);
  return formatted;
}

std::string_view find_limiting_key(const MessengerConfig& config) {
  if (config.max_message_bytes < client::kMaxConsensusMessageBytes) return "messenger.max_message_mib";
  if (!config.channel_max_message_bytes.empty()) return "messenger.channel_max_message_mib";
  return config.inbox_limit_bytes < config.send_queue_limit_bytes ? "messenger.inbox_limit_mib"
                                                                  : "messenger.send_queue_limit_mib";
}

Result<ServerConfig> load_server_config(const std::filesystem::path& path) {
  NodeConfig node;
  Result<ProcessConfig> process = config::load_process_config(
      path, [&](const config::TomlTable& table) { read_monitor_table(table, node); });
  SEQLINK_RETURN_IF_ERROR(process);
  if (!process->messenger.peer_addresses.contains(process->messenger.name)) {
    return config::make_key_error(path, "name", process->messenger.name + " is not one of the [[monitors]]");
  }
  node.cluster_id = process->cluster_id;
  node.name = process->messenger.name;
  node.monitor_addresses = format_addresses(process->messenger.peer_addresses);
  return ServerConfig{std::move(*process), std::move(node)};
}

}  // namespace seqlink::monitor
