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

// Of the first connects. A host without a route waits this long at every call.
constexpr Duration kRouteTimeout = std::chrono::milliseconds(300);
// Of the later ones, unless the round trip is long or the caller's timeout is short.
constexpr Duration kRetryTimeout = std::chrono::milliseconds(100);
// A port is blocked once it has failed so many connects, each beside a successful one to the same IP address.
// If a fifth of all connects are lost, an open port does that in 1 of 10 million checks.
constexpr int kRequiredFailureCount = 10;
constexpr int kMaxRoundCount = 3 * kRequiredFailureCount;
// Stays below the usual limit of 1,024 descriptors.
constexpr std::size_t kMaxSocketCount = 256;

struct Target {
  const std::string* name = nullptr;
  Address address;
  FileDescriptor socket;  // Open during a connect.
  // Both are of the latest connect.
  bool is_attempted = false;
  bool has_accepted = false;
  bool is_open = false;  // Any connect has succeeded.
  int failure_count = 0;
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

// Connects to each target once, and updates its counts. Returns the time of the slowest successful connect.
Duration connect_to_targets(const std::vector<Target*>& targets, Duration timeout) {
  for (Target* target : targets) {
    auto socket = transport::start_connect("0.0.0.0", target->address);
    // Any other error is this process's own, such as a lack of descriptors.
    target->is_attempted = socket || socket.error().code == ErrorCode::connection_refused;
    target->has_accepted = false;
    if (socket) target->socket = std::move(*socket);
  }
  const TimePoint start_time = Clock::now();
  Duration max_connect_time{};
  std::set<std::string_view> reached_ips;
  while (true) {
    // It precedes the checks, so that a pause of this process ends no connect that has succeeded meanwhile.
    const Duration age = Clock::now() - start_time;
    std::vector<pollfd> pending_sockets;
    for (Target* target : targets) {
      if (!target->socket) continue;
      if (!transport::has_connect_ended(target->socket.get())) {
        pending_sockets.push_back({.fd = target->socket.get(), .events = POLLOUT});
        continue;
      }
      target->has_accepted = transport::get_connect_result(target->socket.get()).has_value();
      target->socket.close();
      if (!target->has_accepted) continue;
      reached_ips.insert(target->address.ip);
      max_connect_time = std::min(age, timeout);
    }
    if (pending_sockets.empty() || age >= timeout) break;
    ::poll(pending_sockets.data(), pending_sockets.size(),
           static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout - age).count()));
  }
  for (Target* target : targets) {
    target->socket.close();
    target->is_open |= target->has_accepted;
    if (target->is_attempted && !target->is_open && reached_ips.contains(target->address.ip))
      ++target->failure_count;
  }
  return max_connect_time;
}

// Those that have failed and are not known to be blocked yet, and one open port at each of their IP
// addresses.
std::vector<Target*> list_retry_targets(std::span<Target> targets) {
  std::vector<Target*> retry_targets;
  std::set<std::string_view> ips;
  for (Target& target : targets) {
    if (target.is_open || target.failure_count == 0 || target.failure_count == kRequiredFailureCount)
      continue;
    retry_targets.push_back(&target);
    ips.insert(target.address.ip);
  }
  for (Target& target : targets) {
    if (target.is_open && ips.erase(target.address.ip) > 0) retry_targets.push_back(&target);
  }
  return retry_targets;
}

// Each retry is a new connect, because TCP repeats a lost SYN only after 1 s.
void check_targets(std::span<Target> targets, Duration timeout, TimePoint deadline) {
  std::vector<Target*> round_targets;
  for (Target& target : targets) round_targets.push_back(&target);
  const Duration connect_time =
      connect_to_targets(round_targets, std::min({kRouteTimeout, timeout / 4, deadline - Clock::now()}));
  const Duration retry_timeout =
      std::max(2 * connect_time, std::min(kRetryTimeout, timeout / (2 * kRequiredFailureCount)));
  for (int round = 1; round < kMaxRoundCount; ++round) {
    round_targets = list_retry_targets(targets);
    if (round_targets.empty() || Clock::now() + retry_timeout > deadline) return;
    connect_to_targets(round_targets, retry_timeout);
  }
}

}  // namespace

void add_daemons_with_blocked_ports(DaemonList& list, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  std::vector<Target> targets = list_targets(list);
  for (std::span<Target> rest = targets; !rest.empty() && Clock::now() < deadline;) {
    const std::span<Target> batch = rest.first(std::min(rest.size(), kMaxSocketCount));
    rest = rest.subspan(batch.size());
    check_targets(batch, timeout, deadline);
    if (std::ranges::none_of(batch, &Target::is_open)) break;
  }
  for (const Target& target : targets) {
    if (target.failure_count == kRequiredFailureCount) list.unverified_daemons.push_back(*target.name);
  }
  std::ranges::sort(list.unverified_daemons);
}

}  // namespace seqlink::cli
