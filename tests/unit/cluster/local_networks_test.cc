#include "cluster/local_networks.h"

#include <gtest/gtest.h>

namespace seqlink::cluster {
namespace {

TEST(LocalNetworksTest, SubnetOfAnInterfaceIsOneNetworkAndOtherAddressesAreGroupedByPrefix) {
  LocalNetworks networks;
  const auto find_network = [&](const std::string& ip) { return networks.find_network(ip, TimePoint()); };
  EXPECT_EQ(find_network("127.0.0.1"), find_network("127.9.9.9"));
  EXPECT_EQ(find_network("127.0.0.1"), find_network("::ffff:127.0.0.2"));
  // No interface has a multicast address.
  EXPECT_EQ(find_network("233.252.0.1"), find_network("233.252.0.200"));
  EXPECT_NE(find_network("233.252.0.1"), find_network("233.252.1.1"));
  EXPECT_EQ(find_network("ff0e:0:0:1::1"), find_network("ff0e:0:0:1:ffff::1"));
  EXPECT_NE(find_network("ff0e:0:0:1::1"), find_network("ff0e:0:0:2::1"));
}

}  // namespace
}  // namespace seqlink::cluster
