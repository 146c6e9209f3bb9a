#include "monitor/server/peer_groups.h"

#include <gmock/gmock.h>

#include "client/protocol.h"
#include "messenger/memory_fit.h"
#include "messenger/peer_group_state.h"

namespace seqlink::monitor {
namespace {

constexpr std::size_t kMiB = std::size_t{1} << 20;

// Fits `config` as a monitor's start does, and returns the sum of all groups' limits. Expects that each group
// carries the protocol's largest messages.
std::size_t fit_and_sum_limits(MessengerConfig& config, std::size_t memory_bytes) {
  const detail::MemoryLimit memory{"memory.max", memory_bytes, memory_bytes};
  config.peer_groups = make_peer_groups(/*descriptor_limit=*/65536);
  EXPECT_TRUE(fit_peer_groups_to_memory(config, memory));
  client::fit_channels_to_protocol(config);
  EXPECT_TRUE(detail::fit_limits_to_memory(config, memory));
  std::vector<PeerGroup> groups = config.peer_groups;
  groups.emplace_back();
  std::size_t total_bytes = 0;
  for (const PeerGroup& group : groups) {
    const detail::PeerGroupState state(config, group, 0, {});
    total_bytes += state.send_budget.get_limit_bytes() + state.inbox_budget.get_limit_bytes();
    for (Channel channel = 0; channel <= client::kReadChannel; ++channel)
      EXPECT_GE(state.peer_settings.limits.payload_bytes[channel], client::kMaxChannelMessageBytes[channel]);
  }
  return total_bytes;
}

TEST(PeerGroupsTest, ThreeMonitorsAdmitTheFullSizeFromALimitOf20000Descriptors) {
  for (const std::uint64_t descriptor_limit : {20'000U, 32'768U, 65'536U, 1U << 20}) {
    const std::vector<PeerGroup> groups = make_peer_groups(descriptor_limit);
    std::uint64_t total_count = 0;
    for (const PeerGroup& group : groups) total_count += group.max_peer_count;
    const auto get_limit = [&](std::string_view name) {
      return std::ranges::find_if(groups, [&](const PeerGroup& group) { return group.contains_peer(name); })
          ->max_peer_count;
    };
    EXPECT_GE(3 * get_limit("daemon.0#1"), 16'000) << descriptor_limit;
    EXPECT_GE(3 * get_limit("client.0#1"), 30'000) << descriptor_limit;
    EXPECT_LE(total_count, descriptor_limit - 2560);
  }
}

TEST(PeerGroupsTest, QueueLimitsOfAllGroupsFitInTheMemoryLimit) {
  for (std::size_t memory_mib = 2048; memory_mib < 10240; memory_mib += 128) {
    MessengerConfig config;
    EXPECT_LE(fit_and_sum_limits(config, memory_mib * kMiB), memory_mib * kMiB / 8 * 7) << memory_mib;
  }
}

TEST(PeerGroupsTest, LimitsThatFitAreUnchanged) {
  for (const std::size_t memory_bytes : {10240 * kMiB, SIZE_MAX}) {
    MessengerConfig config;
    EXPECT_EQ(fit_and_sum_limits(config, memory_bytes), 8192 * kMiB);
  }
}

TEST(PeerGroupsTest, ExplicitLimitsApplyToMonitorsAndTheGroupsGetTheRemainder) {
  for (const auto& [send_mib, inbox_mib] :
       {std::pair(900U, 900U), {1500U, 224U}, {224U, 1024U}, {1500U, 1024U}}) {
    MessengerConfig config{.send_queue_limit_bytes = send_mib * kMiB, .inbox_limit_bytes = inbox_mib * kMiB};
    EXPECT_LE(fit_and_sum_limits(config, 4096 * kMiB), 3584 * kMiB) << send_mib << " and " << inbox_mib;
    EXPECT_EQ(config.send_queue_limit_bytes, send_mib * kMiB);
  }
}

TEST(PeerGroupsTest, LoweredLimitsCarryExplicitChannelMaxima) {
  const std::vector<std::size_t> maxima(4, 100 * kMiB);
  MessengerConfig config{.channel_max_message_bytes = maxima};
  EXPECT_LE(fit_and_sum_limits(config, 4096 * kMiB), 3584 * kMiB);
  EXPECT_EQ(flow::get_sufficient_limit(config.inbox_limit_bytes, config.max_message_bytes, maxima),
            config.inbox_limit_bytes);
}

TEST(PeerGroupsTest, MemoryLimitThatTheQueuesCanExceedIsRefused) {
  const auto get_error_message = [](MessengerConfig config, std::size_t memory_mib) {
    config.peer_groups = make_peer_groups(/*descriptor_limit=*/65536);
    const Result<void> fitted =
        fit_peer_groups_to_memory(config, {"memory.max", memory_mib * kMiB, memory_mib * kMiB});
    return fitted ? "" : fitted.error().message;
  };
  for (const std::size_t memory_mib : {256U, 512U, 1024U, 2047U})
    EXPECT_THAT(get_error_message({}, memory_mib), testing::HasSubstr("need 2147483648")) << memory_mib;
  EXPECT_THAT(
      get_error_message({.send_queue_limit_bytes = 900 * kMiB, .inbox_limit_bytes = 900 * kMiB}, 2048),
      testing::HasSubstr("the memory limit memory.max is 2147483648 bytes"));
}

}  // namespace
}  // namespace seqlink::monitor
