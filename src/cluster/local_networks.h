// Groups IP addresses by the route that probably leads to them. One thread owns it.
#pragma once

#include <string>
#include <vector>

#include "seqlink/types.h"

namespace seqlink::cluster {

class LocalNetworks {
 public:
  // Returns an opaque key: the subnet of this machine's interface that contains `ip`, or else the first 24
  // bits of an IPv4 address, or 64 of an IPv6 address.
  [[nodiscard]] std::string find_network(const std::string& ip, TimePoint now);

 private:
  // In network byte order.
  struct Subnet {
    std::string prefix;
    std::string mask;
  };

  void read_subnets();

  std::vector<Subnet> subnets_;
  TimePoint expiry_time_ = TimePoint::min();
};

}  // namespace seqlink::cluster
