#include "bench/run/placement.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/result.h"
#include "config/toml_reader.h"

namespace seqlink::bench {
namespace {

using config::TomlTable;

// Below Linux's ephemeral ports, so that no outgoing connection takes a port that a rebind needs.
constexpr std::uint16_t kDefaultFirstPort = 10000;
constexpr std::uint16_t kDefaultLastPort = 16383;
constexpr std::uint32_t kMinPortsPerDaemon = 2;

struct Host {
  ProcessPlacement placement;
  bool has_daemons = false;
  bool has_monitor = false;
  bool has_client = false;
};

Host read_host(const TomlTable& table) {
  table.require_keys({"name", "roles"});
  Host host;
  if (const std::optional<std::string> name = table.get_string("name")) {
    const bool is_ipv6 = name->find(':') != std::string::npos;
    const Result<Address> address = parse_address(is_ipv6 ? fmt::format("[{}]:1", *name) : *name + ":1");
    if (!address) table.report_error("name", address.error().message);
    host.placement.address = address.value_or(Address{});
    // A machine behind address translation cannot bind the address that its name resolves to.
    host.placement.listens_on_any_ip = !host.placement.address.ip.starts_with("127.");
  }
  const toml::array* roles = table.get_array("roles");
  for (std::size_t index = 0; roles != nullptr && index < roles->size(); ++index) {
    const std::string role = (*roles)[index].value_or(std::string());
    if (role != "daemons" && role != "monitor" && role != "client") {
      table.report_error("roles", R"(expected a list of "daemons", "monitor" and "client")");
    }
    host.has_daemons |= role == "daemons";
    host.has_monitor |= role == "monitor";
    host.has_client |= role == "client";
  }
  return host;
}

void check_roles(const TomlTable& root, const std::vector<Host>& hosts, const ClusterSpec& cluster) {
  const auto check_count = [&](std::string_view role, bool Host::* has_role, std::uint32_t minimum,
                               std::uint32_t maximum) {
    const auto count = std::ranges::count(hosts, true, has_role);
    if (count >= minimum && count <= maximum) return;
    root.report_error("host",
                      fmt::format("{} hosts have the role \"{}\", and the workload needs {}", count, role,
                                  minimum == maximum ? std::to_string(minimum)
                                                     : fmt::format("{} to {}", minimum, maximum)));
  };
  check_count("daemons", &Host::has_daemons, 1, cluster.get_host_count());
  if (cluster.monitor_count == 0) return;
  check_count("monitor", &Host::has_monitor, cluster.monitor_count, cluster.monitor_count);
  check_count("client", &Host::has_client, 1, 1);
}

// Each machine gets consecutive failure domains. Its first port is left to a monitor.
Result<std::vector<ProcessPlacement>> place_daemons(const TomlTable& root, std::vector<Host> hosts,
                                                    const ClusterSpec& cluster) {
  std::erase_if(hosts, [](const Host& host) { return !host.has_daemons; });
  std::vector<ProcessPlacement> daemons;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const std::size_t domain_end = cluster.get_host_count() * (index + 1) / hosts.size();
    const std::size_t count =
        std::min<std::size_t>(cluster.daemon_count, domain_end * cluster.daemons_per_host) - daemons.size();
    ProcessPlacement daemon = hosts[index].placement;
    const std::uint16_t first_port = daemon.address.port + 1;
    const std::size_t port_count = (daemon.last_port - daemon.address.port) / count;
    if (port_count < kMinPortsPerDaemon) {
      root.report_error("last_port",
                        fmt::format("a host with {} daemons needs {} ports from first_port to last_port",
                                    count, count * kMinPortsPerDaemon + 1));
    }
    for (std::size_t position = 0; position < count; ++position) {
      daemon.address.port = static_cast<std::uint16_t>(first_port + position * port_count);
      daemon.last_port = static_cast<std::uint16_t>(daemon.address.port + port_count - 1);
      daemons.push_back(daemon);
    }
  }
  SEQLINK_RETURN_IF_ERROR(root.finish());
  return daemons;
}

}  // namespace

Placement make_local_placement(const ClusterSpec& cluster, std::uint8_t network_number) {
  constexpr std::uint32_t kAddressesPerSubnet = 250;
  const auto make_process = [&](std::uint32_t subnet, std::uint32_t index) {
    return ProcessPlacement{
        {fmt::format("127.{}.{}.{}", network_number, subnet, 1 + index), kDefaultFirstPort},
        kDefaultLastPort};
  };
  Placement placement;
  for (std::uint32_t index = 0; index < cluster.monitor_count; ++index)
    placement.monitors.push_back(make_process(0, index));
  for (std::uint32_t index = 0; index < cluster.daemon_count; ++index) {
    placement.daemons.push_back(make_process(1 + index / kAddressesPerSubnet, index % kAddressesPerSubnet));
  }
  return placement;
}

Result<Placement> load_multi_host_placement(const std::filesystem::path& path, const ClusterSpec& cluster,
                                            std::uint32_t host_index) {
  const Result<TomlTable> root = TomlTable::parse_file(path);
  SEQLINK_RETURN_IF_ERROR(root);
  root->require_keys({"host"});
  const auto first_port =
      static_cast<std::uint16_t>(root->get_integer("first_port", 1, 65534).value_or(kDefaultFirstPort));
  const auto last_port =
      static_cast<std::uint16_t>(root->get_integer("last_port", 1, 65535).value_or(kDefaultLastPort));
  if (last_port <= first_port)
    root->report_error("last_port", fmt::format("{} is not above first_port {}", last_port, first_port));
  Placement placement{.is_multi_host = true, .host_index = host_index};
  placement.drain_time = to_duration(root->get_number("drain_s", 4, 3600).value_or(30));

  std::vector<Host> hosts;
  for (const TomlTable& table : root->get_table_array("host")) {
    Host host = read_host(table);
    host.placement.address.port = first_port;
    host.placement.last_port = last_port;
    host.placement.is_local = hosts.size() == host_index;
    if (std::ranges::any_of(
            hosts, [&](const Host& other) { return other.placement.address == host.placement.address; })) {
      table.report_error("name",
                         fmt::format("an earlier host has the same address {}", host.placement.address.ip));
    }
    if (host.has_monitor && cluster.monitor_count > 0) placement.monitors.push_back(host.placement);
    hosts.push_back(std::move(host));
  }
  check_roles(*root, hosts, cluster);
  if (host_index >= hosts.size()) {
    root->report_error(
        "host", fmt::format("--host-index {} is not below the host count {}", host_index, hosts.size()));
  }
  SEQLINK_RETURN_IF_ERROR(root->finish());

  placement.has_client = hosts[host_index].has_client;
  auto daemons = place_daemons(*root, std::move(hosts), cluster);
  SEQLINK_RETURN_IF_ERROR(daemons);
  placement.daemons = std::move(*daemons);
  return placement;
}

std::vector<std::uint32_t> list_local_indexes(const std::vector<ProcessPlacement>& processes) {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < processes.size(); ++index) {
    if (processes[index].is_local) indexes.push_back(index);
  }
  return indexes;
}

}  // namespace seqlink::bench
