#include "cli/port_check.h"

#include <poll.h>

#include <algorithm>
#include <map>
#include <set>
#include <span>

#include "transport/socket.h"
#include "transport/source_selector.h"

namespace seqlink::cli {
namespace {

// Until the first connect to an IP address. A host without a route waits this long at every call.
constexpr Duration kRouteTimeout = std::chrono::milliseconds(300);
// For its other ports, with one retransmission of the SYN.
constexpr Duration kPortTimeout = std::chrono::milliseconds(1500);
// Stays below the usual limit of 1,024 descriptors.
constexpr std::size_t kMaxSocketCount = 256;

struct Target {
  const std::string* name = nullptr;
  Address address;
  FileDescriptor socket;  // Open during the connect.
  bool is_attempted = false;
  bool is_reached = false;
};

// Sorted by IP address. A loopback address passes no firewall, and a single port has none to be compared
// with.
std::vector<Target> list_targets(const DaemonList& list) {
  const std::set<std::string_view> names(list.locally_verified_daemons.begin(),
                                         list.locally_verified_daemons.end());
  std::map<std::string, std::vector<Target>> targets_by_ip;
  for (const DaemonInfo& daemon : list.daemons) {
    const Address address = daemon.client_address.value_or(daemon.address);
    if (names.contains(daemon.name) && !transport::is_loopback_ip(address.ip))
      targets_by_ip[address.ip].push_back({&daemon.name, address});
  }
  std::vector<Target> targets;
  for (auto& [ip, group] : targets_by_ip) {
    if (group.size() > 1) std::ranges::move(group, std::back_inserter(targets));
  }
  return targets;
}

void connect_to_targets(std::span<Target> targets, std::set<std::string>& reached_ips) {
  for (Target& target : targets) {
    auto socket = transport::start_connect("0.0.0.0", target.address);
    // Any other error is this process's own, such as a lack of descriptors.
    target.is_attempted = socket || socket.error().code == ErrorCode::connection_refused;
    if (socket) target.socket = std::move(*socket);
  }
  const TimePoint start_time = Clock::now();
  while (true) {
    // It precedes the checks, so that a pause of this process ends no connect that has succeeded meanwhile.
    const Duration age = Clock::now() - start_time;
    std::vector<pollfd> pending_sockets;
    Duration timeout = kRouteTimeout;
    for (Target& target : targets) {
      if (!target.socket || !transport::has_connect_ended(target.socket.get())) continue;
      target.is_reached = transport::get_connect_result(target.socket.get()).has_value();
      if (target.is_reached) reached_ips.insert(target.address.ip);
      target.socket.close();
    }
    for (const Target& target : targets) {
      if (!target.socket) continue;
      pending_sockets.push_back({.fd = target.socket.get(), .events = POLLOUT});
      if (reached_ips.contains(target.address.ip)) timeout = kPortTimeout;
    }
    if (pending_sockets.empty() || age >= timeout) break;
    ::poll(pending_sockets.data(), pending_sockets.size(),
           static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout - age).count()));
  }
  for (Target& target : targets) target.socket.close();
}

}  // namespace

void add_daemons_with_blocked_ports(DaemonList& list) {
  std::vector<Target> targets = list_targets(list);
  for (std::span<Target> rest = targets; !rest.empty();) {
    const std::span<Target> batch = rest.first(std::min(rest.size(), kMaxSocketCount));
    rest = rest.subspan(batch.size());
    std::set<std::string> reached_ips;
    connect_to_targets(batch, reached_ips);
    if (reached_ips.empty()) break;
    for (const Target& target : batch) {
      if (target.is_attempted && !target.is_reached && reached_ips.contains(target.address.ip))
        list.unverified_daemons.push_back(*target.name);
    }
  }
  std::ranges::sort(list.unverified_daemons);
}

}  // namespace seqlink::cli
