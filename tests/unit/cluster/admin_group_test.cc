// The queue limits of a daemon's peer group for administrators.
#include <gtest/gtest.h>

#include "cluster/cluster_config.h"
#include "messenger/peer_group_state.h"

namespace seqlink::cluster {
namespace {

constexpr std::size_t kMiB = std::size_t{1} << 20;

MessengerConfig fit_daemon_config(MessengerConfig messenger, const detail::MemoryLimit& memory) {
  ClusterConfig config;
  config.messenger = std::move(messenger);
  config.messenger.name = "daemon.0";
  config.messenger.listen_address = {"127.0.0.1", 0};
  config.host = "host";
  config.monitors = {{"monitor.0", {"127.0.0.1", 1}}};
  MessengerConfig fitted_config = complete_config(config, memory).value().messenger;
  EXPECT_TRUE(detail::fit_limits_to_memory(fitted_config, memory));
  return fitted_config;
}

TEST(AdminGroupTest, LimitsFitBesideTheUnchangedLimitsOfTheApplication) {
  for (const std::size_t memory_mib : {340U, 512U, 2048U, 2400U, 4000U}) {
    for (MessengerConfig application :
         {MessengerConfig(), MessengerConfig{.send_queue_limit_bytes = 16 * kMiB}}) {
      const detail::MemoryLimit memory{"memory.max", memory_mib * kMiB, memory_mib * kMiB};
      const MessengerConfig config = fit_daemon_config(application, memory);
      ASSERT_TRUE(detail::fit_limits_to_memory(application, memory));
      EXPECT_EQ(config.inbox_limit_bytes, application.inbox_limit_bytes);
      EXPECT_EQ(config.channel_max_message_bytes, application.channel_max_message_bytes);
      const detail::PeerGroupState group(config, config.peer_groups.at(0), 1, {});
      EXPECT_LE(config.send_queue_limit_bytes + config.inbox_limit_bytes +
                    group.send_budget.get_limit_bytes() + group.inbox_budget.get_limit_bytes(),
                memory.limit_bytes / 32 * 29)
          << memory_mib;
    }
  }
}

TEST(AdminGroupTest, SmallestContainerCarriesASessionReportOfOneMiB) {
  const MessengerConfig config = fit_daemon_config({}, {"memory.max", 340 * kMiB, 340 * kMiB});
  EXPECT_GE(
      detail::PeerGroupState(config, config.peer_groups.at(0), 1, {}).peer_settings.limits.payload_bytes[0],
      kMiB);
}

TEST(AdminGroupTest, LimitsAreUnchangedWithoutAMemoryLimit) {
  EXPECT_FALSE(fit_daemon_config({}, {}).peer_groups.at(0).fitted_limits);
}

}  // namespace
}  // namespace seqlink::cluster
