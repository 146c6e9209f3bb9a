#include "cluster/cluster_config.h"

#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <climits>

#include "cluster/advertised_ip.h"
#include "common/address.h"
#include "common/file.h"
#include "common/result.h"
#include "config/config_loader.h"
#include "map/map_message.h"
#include "map/timing.h"
#include "transport/socket.h"

namespace seqlink {
namespace {

// The administrators get what the application's limits leave of 7/8 of the memory, and at least a quarter of
// the last 1/8. So the application's limits and message maxima do not depend on this group.
std::optional<detail::GroupLimits> fit_admin_limits(const MessengerConfig& config,
                                                    const detail::MemoryLimit& memory) {
  const std::size_t group_bytes =
      std::max(detail::get_unreserved_bytes(config, memory), memory.available_bytes / 32);
  const auto [send_bytes, inbox_bytes] = detail::get_fitted_limits(config, memory);
  if (send_bytes + inbox_bytes <= group_bytes) return std::nullopt;
  constexpr std::size_t kMinLimitBytes = std::size_t{64} << 10;
  const std::size_t limit_bytes =
      std::max(kMinLimitBytes, std::min({group_bytes / 2, send_bytes, inbox_bytes}));
  // Session queries and their reports use channel 0.
  return detail::GroupLimits{limit_bytes, {std::min(limit_bytes / 3, MessengerConfig().max_message_bytes)}};
}

// Keepalives come at a third of connection_timeout, and a peer must hear one within kHeardThreshold.
constexpr Duration kMaxConnectionTimeout = std::chrono::seconds(8);
static_assert(kMaxConnectionTimeout / 3 < map::kHeardThreshold);

tl::unexpected<Error> make_config_error(std::string_view cause) {
  return make_error(ErrorCode::invalid_argument, fmt::format("cluster config: {}", cause));
}

// `path` is empty unless `config` holds exactly that file's values.
Result<void> validate_config(const ClusterConfig& config, const std::filesystem::path& path) {
  const auto make_key_error = [&](std::string_view key, std::string_view cause) {
    return path.empty() ? make_config_error(cause) : config::make_key_error(path, key, cause);
  };
  if (const auto result = map::validate_daemon_name(config.messenger.name); !result)
    return make_key_error("name", result.error().message);
  if (config.messenger.is_client) {
    return make_key_error("name",
                          fmt::format("{} is a client, and only a daemon can join", config.messenger.name));
  }
  if (config.monitors.empty()) return make_config_error("monitors is empty");
  for (const auto& [name, address] : config.monitors) {
    if (name.starts_with(map::kMonitorPrefix)) continue;
    return make_config_error(
        fmt::format(R"(monitor name "{}" must start with "{}")", name, map::kMonitorPrefix));
  }
  const auto [first, last] = config.rebind_ports;
  if (first > last || (first == 0 && last != 0)) {
    return make_config_error(fmt::format("rebind_ports [{}, {}] must have 1 <= first <= last", first, last));
  }
  if (const auto result = map::validate_host(config.host); !result && !config.host.empty())
    return make_key_error("host", result.error().message);
  for (const auto& label : config.labels) {
    if (const auto result = map::validate_metadata(map::encode_metadata({.labels = {label}})); !result) {
      const bool has_dot = label.first.find('.') != std::string::npos;
      return make_key_error(has_dot ? "daemon.labels" : "daemon.labels." + label.first,
                            result.error().message);
    }
  }
  if (const auto result = map::validate_metadata(map::encode_metadata({.labels = config.labels})); !result)
    return make_key_error("daemon.labels", result.error().message);
  if (const auto& address = config.client_address;
      address && (transport::is_wildcard_ip(address->ip) || !map::validate_daemon_address(address->ip, 1))) {
    return make_key_error("daemon.client_address",
                          fmt::format("client_address \"{:.80}\" needs an IP literal that is not a wildcard",
                                      to_string(*address)));
  }
  if (config.stall_threshold <= Duration::zero())
    return make_config_error("stall_threshold must be positive");
  if (config.drain_timeout <= Duration::zero()) return make_config_error("drain_timeout must be positive");
  if (config.messenger.connection_timeout > kMaxConnectionTimeout) {
    return make_key_error(
        "messenger.connection_timeout_s",
        fmt::format(
            "connection_timeout {} ms exceeds {} ms, so peers would report this daemon between keepalives",
            config.messenger.connection_timeout / std::chrono::milliseconds(1),
            kMaxConnectionTimeout / std::chrono::milliseconds(1)));
  }
  return {};
}

PortRange read_rebind_ports(const config::TomlTable& table) {
  const toml::array* ports = table.get_array("rebind_ports");
  if (ports == nullptr) return {};
  if (ports->size() == 2 && ports->is_homogeneous(toml::node_type::integer)) {
    const PortRange range{(*ports)[0].value<std::uint16_t>().value_or(0),
                          (*ports)[1].value<std::uint16_t>().value_or(0)};
    if (range.first != 0 && range.first <= range.last) return range;
  }
  table.report_error("rebind_ports", "expected [first, last] with 1 <= first <= last <= 65535");
  return {};
}

}  // namespace

Result<ClusterConfig> load_cluster_config(const std::filesystem::path& path) {
  ClusterConfig config;
  auto source = config::load_process_config(path, [&](const config::TomlTable& table) {
    config.advertised_ip = table.get_string("advertised_ip").value_or("");
    if (!config.advertised_ip.empty() && !map::validate_daemon_address(config.advertised_ip, 1)) {
      table.report_error("advertised_ip", "expected an IPv4 or IPv6 literal");
    }
    if (const auto text = table.get_string("client_address")) {
      if (auto address = parse_host_port(*text)) {
        config.client_address = std::move(*address);
      } else {
        table.report_error("client_address", address.error().message);
      }
    }
    const config::TomlTable labels = table.get_table("labels");
    for (const std::string& key : labels.list_keys())
      config.labels[key] = labels.get_string(key).value_or("");
    config.rebind_ports = read_rebind_ports(table);
    config.boot_after_down_timeout =
        table.get_boolean("boot_after_down_timeout").value_or(config.boot_after_down_timeout);
    if (const auto seconds = table.get_number("stall_threshold_s", 0.1, 86400)) {
      config.stall_threshold = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(*seconds));
    }
    if (const auto seconds = table.get_number("drain_timeout_s", 0.1, 86400))
      config.drain_timeout = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(*seconds));
  });
  SEQLINK_RETURN_IF_ERROR(source);
  config.messenger = source->messenger;
  config.monitors = std::exchange(config.messenger.peer_addresses, {});
  config.host = source->host;
  config.metrics_address = source->metrics_address;
  config.source = std::move(*source);
  SEQLINK_RETURN_IF_ERROR(validate_config(config, path));
  return config;
}

Result<ClusterConfig> cluster::complete_config(ClusterConfig config, const detail::MemoryLimit& memory) {
  SEQLINK_RETURN_IF_ERROR(validate_config(config, {}));
  if (config.host.empty()) {
    std::array<char, HOST_NAME_MAX + 1> host_name{};
    if (::gethostname(host_name.data(), host_name.size()) != 0) return make_system_error("gethostname");
    config.host = host_name.data();
  }
  SEQLINK_RETURN_IF_ERROR(map::validate_host(config.host));

  if (config.advertised_ip.empty()) config.advertised_ip = config.messenger.listen_address.ip;
  if (!map::validate_daemon_address(config.advertised_ip, 1)) {
    return make_config_error(
        fmt::format("advertised_ip \"{:.80}\" is not an IP literal", config.advertised_ip));
  }
  std::vector<Address> monitor_addresses;
  for (const auto& [name, address] : config.monitors) {
    if (!is_host_name(address.ip)) monitor_addresses.push_back(address);
  }
  // A missing route is no error, because the interface may come up later.
  const auto advertised_ip = choose_advertised_ip(config.advertised_ip, {}, monitor_addresses);
  if (!advertised_ip && advertised_ip.error().code == ErrorCode::invalid_argument)
    return make_config_error(advertised_ip.error().message);
  // Session queries get their own thread and memory, so they are answered while the application is stalled.
  config.messenger.peer_groups.insert(
      config.messenger.peer_groups.begin(),
      {.contains_peer = [](std::string_view name) { return get_peer_role(name) == PeerRole::admin; },
       .reserves_memory = false,
       .fitted_limits = fit_admin_limits(config.messenger, memory)});
  config.messenger.supersede_policy = SupersedePolicy::monitors;
  config.messenger.join_policy = JoinPolicy::manual;
  config.messenger.peer_prefix_before_join = map::kAdminPrefix;
  return config;
}

}  // namespace seqlink
