#include "cluster/cluster_config.h"

#include <fmt/core.h>
#include <netdb.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <climits>

#include "common/file.h"
#include "common/result.h"
#include "config/config_loader.h"
#include "map/map_message.h"
#include "map/timing.h"

namespace seqlink {
namespace {

// Keepalives come at a third of connection_timeout, and a peer must hear one within kHeardThreshold.
constexpr Duration kMaxConnectionTimeout = std::chrono::seconds(8);
static_assert(kMaxConnectionTimeout / 3 < map::kHeardThreshold);

tl::unexpected<Error> make_config_error(std::string_view cause) {
  return make_error(ErrorCode::invalid_argument, fmt::format("cluster config: {}", cause));
}

bool is_wildcard_ip(std::string_view ip) { return ip == "0.0.0.0" || ip == "::"; }

// Connecting a datagram socket selects a route and sends nothing.
Result<std::string> find_source_ip(const Address& destination) {
  const std::string operation = fmt::format("find the route to {} for advertised_ip", to_string(destination));
  const addrinfo hints{.ai_flags = AI_NUMERICHOST, .ai_socktype = SOCK_DGRAM};
  addrinfo* remote = nullptr;
  if (const int error =
          ::getaddrinfo(destination.ip.c_str(), std::to_string(destination.port).c_str(), &hints, &remote)) {
    return make_config_error(fmt::format("{}: {}", operation, ::gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> owner(remote, &::freeaddrinfo);
  const FileDescriptor socket(::socket(remote->ai_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_storage storage{};
  auto* local = reinterpret_cast<sockaddr*>(&storage);
  socklen_t local_size = sizeof(storage);
  std::array<char, NI_MAXHOST> ip{};
  if (!socket || ::connect(socket.get(), remote->ai_addr, remote->ai_addrlen) != 0 ||
      ::getsockname(socket.get(), local, &local_size) != 0 ||
      ::getnameinfo(local, local_size, ip.data(), ip.size(), nullptr, 0, NI_NUMERICHOST) != 0) {
    return make_system_error(operation);
  }
  return ip.data();
}

Result<void> validate_config(const ClusterConfig& config) {
  SEQLINK_RETURN_IF_ERROR(map::validate_daemon_name(config.messenger.name));
  if (config.messenger.is_client) {
    return make_config_error(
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
  if (config.stall_threshold <= Duration::zero())
    return make_config_error("stall_threshold must be positive");
  if (config.messenger.connection_timeout > kMaxConnectionTimeout) {
    return make_config_error(fmt::format(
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
    config.rebind_ports = read_rebind_ports(table);
    config.boot_after_down_timeout =
        table.get_boolean("boot_after_down_timeout").value_or(config.boot_after_down_timeout);
    if (const auto seconds = table.get_number("stall_threshold_s", 0.1, 86400)) {
      config.stall_threshold = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(*seconds));
    }
  });
  SEQLINK_RETURN_IF_ERROR(source);
  config.messenger = source->messenger;
  config.monitors = std::exchange(config.messenger.peer_addresses, {});
  config.host = source->host;
  config.metrics_address = source->metrics_address;
  config.source = std::move(*source);
  if (const auto validation = validate_config(config); !validation) {
    return make_error(validation.error().code,
                      fmt::format("{}: {}", path.string(), validation.error().message));
  }
  return config;
}

Result<ClusterConfig> cluster::complete_config(ClusterConfig config) {
  SEQLINK_RETURN_IF_ERROR(validate_config(config));
  if (config.host.empty()) {
    std::array<char, HOST_NAME_MAX + 1> host_name{};
    if (::gethostname(host_name.data(), host_name.size()) != 0) return make_system_error("gethostname");
    config.host = host_name.data();
  }
  SEQLINK_RETURN_IF_ERROR(map::validate_host(config.host));

  if (config.advertised_ip.empty()) config.advertised_ip = config.messenger.listen_address.ip;
  if (is_wildcard_ip(config.advertised_ip)) {
    auto source_ip = find_source_ip(config.monitors.begin()->second);
    SEQLINK_RETURN_IF_ERROR(source_ip);
    config.advertised_ip = std::move(*source_ip);
  }
  if (!map::validate_daemon_address(config.advertised_ip, 1)) {
    return make_config_error(
        fmt::format("advertised_ip \"{:.80}\" is not an IP literal", config.advertised_ip));
  }
  config.messenger.join_policy = JoinPolicy::manual;
  config.messenger.peer_prefix_before_join = map::kAdminPrefix;
  return config;
}

}  // namespace seqlink
