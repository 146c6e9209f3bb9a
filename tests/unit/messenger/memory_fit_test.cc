#include "messenger/memory_fit.h"

#include <gmock/gmock.h>

#include "common/file.h"
#include "support/temporary_directory.h"

namespace seqlink::detail {
namespace {

using testing::AllOf;
using testing::Each;
using testing::HasSubstr;

constexpr std::size_t kMiB = std::size_t{1} << 20;

MemoryLimit make_limit(std::size_t limit_mib) { return {"memory.max", limit_mib * kMiB, limit_mib * kMiB}; }

TEST(MemoryFitTest, LimitsThatFitAreUnchanged) {
  for (const MemoryLimit& memory : {MemoryLimit(), make_limit(2400)}) {
    MessengerConfig config;
    EXPECT_TRUE(fit_limits_to_memory(config, memory));
    EXPECT_EQ(config.inbox_limit_bytes, 1024 * kMiB);
    EXPECT_TRUE(config.channel_max_message_bytes.empty());
  }
}

TEST(MemoryFitTest, DefaultLimitsShrinkAndKeepTheLargestMessagesThatFit) {
  for (const auto& [memory_mib, limit_mib, message_mib] : {std::tuple(2048U, 896U, 64U), {512U, 224U, 24U}}) {
    MessengerConfig config;
    EXPECT_EQ(get_fitted_limit(config, make_limit(memory_mib)), limit_mib * kMiB);
    EXPECT_TRUE(fit_limits_to_memory(config, make_limit(memory_mib)));
    EXPECT_THAT((std::array{config.send_queue_limit_bytes, config.inbox_limit_bytes}),
                Each(limit_mib * kMiB));
    EXPECT_THAT(config.channel_max_message_bytes, AllOf(testing::SizeIs(4), Each(message_mib * kMiB)));
  }
}

TEST(MemoryFitTest, ExplicitLimitIsKept) {
  MessengerConfig config{.send_queue_limit_bytes = 32 * kMiB};
  EXPECT_TRUE(fit_limits_to_memory(config, make_limit(256)));
  EXPECT_EQ(config.send_queue_limit_bytes, 32 * kMiB);
  EXPECT_EQ(config.inbox_limit_bytes, 192 * kMiB);
  EXPECT_THAT(config.channel_max_message_bytes, Each(2 * kMiB));
}

TEST(MemoryFitTest, RefusalNamesTheQueueLimitsAndTheMemoryLimit) {
  for (MessengerConfig config :
       {MessengerConfig(),
        MessengerConfig{.send_queue_limit_bytes = 200 * kMiB, .inbox_limit_bytes = 200 * kMiB},
        MessengerConfig{.is_client = true, .channel_max_message_bytes = {64 * kMiB}}}) {
    const Result<void> result = fit_limits_to_memory(config, make_limit(256));
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message,
                AllOf(HasSubstr("send_queue_limit_bytes"), HasSubstr("inbox_limit_bytes"),
                      HasSubstr("memory.max of 268435456")));
  }
}

TEST(MemoryFitTest, LimitsOfAllPeerGroupsMustFit) {
  MessengerConfig config{.peer_groups = {PeerGroup{}, PeerGroup{.reserves_memory = false}}};
  EXPECT_TRUE(fit_limits_to_memory(config, make_limit(4096)));
  EXPECT_THAT((std::array{config.send_queue_limit_bytes, config.inbox_limit_bytes}), Each(896 * kMiB));
  const Result<void> result = fit_limits_to_memory(config, make_limit(2048));
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("2 times with peer_groups"));
}

TEST(MemoryFitTest, ClientStartsInASmallContainer) {
  MessengerConfig config{.is_client = true};
  EXPECT_TRUE(fit_limits_to_memory(config, make_limit(64)));
  EXPECT_EQ(config.inbox_limit_bytes, 28 * kMiB);
}

TEST(MemoryFitTest, TightestControlGroupOfEitherVersionCounts) {
  const test::TemporaryDirectory directory;
  const std::filesystem::path& root = directory.get_path();
  const auto write_file = [&](const char* path, std::string_view contents) {
    ASSERT_TRUE(write_file_atomically(root / path, contents));
  };
  write_file("proc/self/cgroup", "5:cpu:/other\n4:memory:/job\n0::/system.slice/store.service\n");
  write_file("sys/fs/cgroup/system.slice/store.service/memory.max", "max\n");
  write_file("sys/fs/cgroup/system.slice/memory.max", "3000\n");
  EXPECT_EQ(read_memory_limit(root).limit_bytes, 3000U);
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "2000\n");
  EXPECT_EQ(read_memory_limit(root).name, root / "sys/fs/cgroup/memory/memory.limit_in_bytes");
}

}  // namespace
}  // namespace seqlink::detail
