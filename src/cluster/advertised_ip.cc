#include "cluster/advertised_ip.h"

#include <fmt/core.h>

#include <algorithm>
#include <optional>

#include "transport/socket.h"
#include "transport/source_selector.h"

namespace seqlink::cluster {
namespace {

using transport::find_source_ip;
using transport::is_loopback_ip;

// The route to one of this machine's own addresses has that address as its source.
bool is_on_other_machine(const Address& address) {
  if (is_loopback_ip(address.ip)) return false;
  const auto source_ip = find_source_ip(address);
  return source_ip && *source_ip != address.ip && !is_loopback_ip(*source_ip);
}

}  // namespace

Result<std::string> choose_advertised_ip(const std::string& configured_ip, const std::string& current_ip,
                                         const std::vector<Address>& monitors) {
  if (!transport::is_wildcard_ip(configured_ip)) {
    if (!is_loopback_ip(configured_ip) || configured_ip == current_ip ||
        !std::ranges::all_of(monitors, is_on_other_machine))
      return configured_ip;
    if (!monitors.empty()) {
      return make_error(ErrorCode::invalid_argument,
                        fmt::format("advertised_ip or listen_address is the loopback address {}, but the "
                                    "monitors are on other machines, such as {}",
                                    configured_ip, monitors.front().ip));
    }
  }
  std::optional<std::string> chosen_ip;
  for (const Address& monitor : monitors) {
    std::optional<std::string> source_ip = find_source_ip(monitor);
    if (source_ip == current_ip && !is_loopback_ip(current_ip)) return current_ip;
    if (source_ip && (!chosen_ip || is_loopback_ip(*chosen_ip))) chosen_ip = std::move(source_ip);
  }
  // A monitor on this machine says nothing about the address that other machines need.
  const bool has_only_local_route = chosen_ip && is_loopback_ip(*chosen_ip) &&
                                    (!std::ranges::all_of(monitors, is_loopback_ip, &Address::ip) ||
                                     (!current_ip.empty() && !is_loopback_ip(current_ip)));
  if (chosen_ip && !has_only_local_route) return *chosen_ip;
  return make_error(ErrorCode::unavailable, "no route leads to a monitor, so advertised_ip is unknown");
}

Result<std::string> AdvertisedIpSelector::choose_ip(const std::string& configured_ip,
                                                    const std::string& current_ip,
                                                    std::vector<Address> monitors) const {
  if (confirmed_monitor_ && find_source_ip(*confirmed_monitor_) == current_ip)
    monitors.push_back(*confirmed_monitor_);
  return choose_advertised_ip(configured_ip, current_ip, monitors);
}

void AdvertisedIpSelector::record_connection(const Address& monitor, const std::string& current_ip) {
  if (find_source_ip(monitor) == current_ip) confirmed_monitor_ = monitor;
}

}  // namespace seqlink::cluster
