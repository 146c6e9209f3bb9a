#include "transport/socket_limits.h"

#include <gmock/gmock.h>

namespace seqlink::transport {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(SocketLimitsTest, NamesOnlyTheSettingsThatAreTooLow) {
  EXPECT_THAT(list_low_limits({}, 400), ElementsAre());
  EXPECT_THAT(list_low_limits({.descriptor_count = 464}, 400), ElementsAre());
  EXPECT_THAT(list_low_limits({.descriptor_count = 463}, 400),
              ElementsAre("the descriptor limit (ulimit -n) is 463, and 400 connections need 464"));
  EXPECT_THAT(list_low_limits({.ephemeral_port_count = 100, .tcp_memory_bytes = 1 << 20}, 400),
              ElementsAre(HasSubstr("net.ipv4.ip_local_port_range"), HasSubstr("net.ipv4.tcp_mem")));
}

}  // namespace
}  // namespace seqlink::transport
