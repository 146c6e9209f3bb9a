#include "client/cluster_directory.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <thread>

#include "common/file.h"
#include "support/temporary_directory.h"

namespace seqlink::client {
namespace {

using testing::ElementsAre;

proto::Directory make_update(std::uint64_t version, const std::string& monitor_name,
                             const std::string& revoked_key) {
  proto::Directory update;
  update.set_cluster_id("cluster");
  update.set_member_list_version(version);
  (*update.mutable_addresses())[monitor_name] = "192.0.2.1:7000";
  update.add_revoked_keys(revoked_key);
  return update;
}

class ClusterDirectoryTest : public testing::Test {
 protected:
  test::TemporaryDirectory temporary_directory;
  ProcessConfig config{.path = temporary_directory.get_path() / "seqlink.toml",
                       .cluster_id = "cluster",
                       .messenger = {.peer_addresses = {{"monitor.0", {"192.0.2.9", 7000}}}}};
};

TEST_F(ClusterDirectoryTest, KeepsTheLatestMembersAndAllRevocationsAcrossRestarts) {
  EXPECT_EQ(ClusterDirectory(config).apply_update(make_update(5, "monitor.5", "a")), true);
  EXPECT_EQ(ClusterDirectory(config).apply_update(make_update(4, "monitor.4", "b")), true);
  const ClusterDirectory directory(config);
  EXPECT_THAT(directory.list_monitor_names(), ElementsAre("monitor.5"));
  EXPECT_THAT(directory.get_revoked_keys(), ElementsAre("a", "b"));
}

TEST_F(ClusterDirectoryTest, FallbackJoinsTheListOnlyDuringAnOutageAndUntilADirectoryArrives) {
  config.messenger.peer_addresses["monitor.1"] = {"192.0.2.8", 7000};
  ClusterDirectory directory(config);
  EXPECT_FALSE(directory.has_fallbacks());
  EXPECT_EQ(directory.apply_update(make_update(5, "monitor.1", "a")), true);
  const std::map<std::string, Address> learned_monitors = directory.get_monitors();
  EXPECT_FALSE(directory.advance_fallback(/*is_connected=*/true));
  EXPECT_FALSE(directory.advance_fallback(false));

  EXPECT_TRUE(directory.advance_fallback(false));
  EXPECT_THAT(directory.list_monitor_names(), ElementsAre("monitor.0", "monitor.1"));
  EXPECT_EQ(directory.copy_members(), learned_monitors);
  EXPECT_TRUE(directory.advance_fallback(false));
  EXPECT_THAT(directory.get_monitors(), ElementsAre(*config.messenger.peer_addresses.find("monitor.1")));
  EXPECT_TRUE(directory.advance_fallback(false));
  EXPECT_EQ(directory.get_monitors(), learned_monitors);

  EXPECT_TRUE(directory.advance_fallback(false));
  EXPECT_EQ(directory.apply_update(make_update(4, "monitor.0", "a")), true);  // A removed monitor's old list.
  EXPECT_EQ(directory.get_monitors(), learned_monitors);
}

TEST_F(ClusterDirectoryTest, RefusesAMonitorWhileItsEarlierListOmitsAKnownMember) {
  ClusterDirectory directory(config);
  const auto apply_list = [&](const std::string& sender, std::uint64_t version, bool has_log_id = true) {
    proto::Directory update = make_update(version, "monitor.0", "a");
    if (version > 5) (*update.mutable_addresses())["monitor.1"] = "192.0.2.2:7000";
    if (has_log_id) update.set_log_id(7);
    EXPECT_TRUE(directory.apply_message(sender, encode_message(MessageType::directory, update)));
    return directory.find_conflict("monitor.0") != nullptr;
  };
  EXPECT_FALSE(apply_list("monitor.0", 5));
  EXPECT_TRUE(apply_list("monitor.1", 9));
  EXPECT_TRUE(apply_list("monitor.0", 5));
  EXPECT_FALSE(apply_list("monitor.0", 8));
  EXPECT_FALSE(apply_list("monitor.0", 5, /*has_log_id=*/false));
}

TEST_F(ClusterDirectoryTest, RefusesAnEarlierHistoryWithTheSameMembersAlsoAfterARestart) {
  const auto is_refused = [&](std::uint64_t version, std::uint64_t history_version) {
    proto::Directory update = make_update(version, "monitor.0", "a");
    update.set_log_id(7);
    update.set_history_version(history_version);
    ClusterDirectory directory(config);
    EXPECT_TRUE(directory.apply_message("monitor.0", encode_message(MessageType::directory, update)));
    return directory.find_conflict("monitor.0") != nullptr;
  };
  EXPECT_FALSE(is_refused(5, 0));
  EXPECT_FALSE(is_refused(1005, 1000));
  EXPECT_TRUE(is_refused(9, 0));
  EXPECT_FALSE(is_refused(1000, 1000));
}

// A forced recovery of release 0.2.0 lowers the version, and leaves no fork that an upgrade could add.
TEST_F(ClusterDirectoryTest, OnlyASavedListOfAMonitorWithALogIdRefusesAnEarlierOne) {
  for (const bool has_log_id : {false, true}) {
    proto::Directory later = make_update(has_log_id ? 10 : 9, "monitor.0", "a");
    (*later.mutable_addresses())[has_log_id ? "monitor.2" : "monitor.1"] = "192.0.2.2:7000";
    if (has_log_id) later.set_log_id(7);
    EXPECT_TRUE(
        ClusterDirectory(config).apply_message("monitor.0", encode_message(MessageType::directory, later)));
    proto::Directory earlier = make_update(5, "monitor.0", "a");
    earlier.set_log_id(7);
    for (int start_count = 0; start_count < 2; ++start_count) {
      ClusterDirectory directory(config);
      EXPECT_TRUE(directory.apply_message("monitor.0", encode_message(MessageType::directory, earlier)));
      EXPECT_EQ(directory.find_conflict("monitor.0") != nullptr, has_log_id);
    }
  }
}

TEST_F(ClusterDirectoryTest, ConcurrentWritersAllSucceedAndLeaveOneWholeFile) {
  const std::filesystem::path path = temporary_directory.get_path() / ClusterDirectory::kFileName;
  std::vector<std::jthread> writers;
  for (char letter = 'a'; letter < 'a' + 8; ++letter) {
    writers.emplace_back([&, letter] {
      for (int round = 0; round < 10; ++round) {
        EXPECT_TRUE(write_file_atomically(path, std::string(10'000, letter)));
        const std::string contents = read_file(path).value();
        EXPECT_TRUE(contents == std::string(10'000, contents.at(0)));
      }
    });
  }
  writers.clear();
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(temporary_directory.get_path()), {}), 1);
}

TEST_F(ClusterDirectoryTest, ConfiguredListOfAMonitorRemovesNoMonitor) {
  ASSERT_TRUE(ClusterDirectory(config).apply_update(make_update(0, "monitor.5", "a")));
  EXPECT_THAT(ClusterDirectory(config).list_monitor_names(), ElementsAre("monitor.0", "monitor.5"));
}

TEST_F(ClusterDirectoryTest, EditedConfigurationOverridesTheSavedAddress) {
  ASSERT_TRUE(ClusterDirectory(config).apply_update(make_update(5, "monitor.0", "a")));
  EXPECT_EQ(ClusterDirectory(config).get_monitors().at("monitor.0").ip, "192.0.2.1");
  config.messenger.peer_addresses["monitor.0"].ip = "192.0.2.2";
  EXPECT_EQ(ClusterDirectory(config).get_monitors().at("monitor.0").ip, "192.0.2.2");
}

TEST_F(ClusterDirectoryTest, RefusesAnInitialListThatOmitsMostKnownMonitors) {
  for (const char* name : {"monitor.1", "monitor.2"})
    config.messenger.peer_addresses[name] = {"192.0.2.9", 7001};
  ClusterDirectory directory(config);
  EXPECT_FALSE(directory.apply_message(
      "monitor.0", encode_message(MessageType::directory, make_update(1, "monitor.0", "a"))));
  EXPECT_NE(directory.find_conflict("monitor.0"), nullptr);
  EXPECT_THAT(directory.list_monitor_names(), testing::SizeIs(3));
  EXPECT_THAT(directory.get_revoked_keys(), testing::IsEmpty());
  EXPECT_TRUE(directory.apply_message(
      "monitor.0", encode_message(MessageType::directory, make_update(9, "monitor.0", "a"))));
  EXPECT_EQ(directory.find_conflict("monitor.0"), nullptr);
}

TEST_F(ClusterDirectoryTest, RefusesAnotherOriginUntilTheConfigurationChanges) {
  const auto apply_origin = [&](std::uint64_t origin) {
    proto::Directory update = make_update(5, "monitor.0", "a");
    update.set_origin(origin);
    return ClusterDirectory(config)
        .apply_message("monitor.0", encode_message(MessageType::directory, update))
        .has_value();
  };
  EXPECT_TRUE(apply_origin(1));
  EXPECT_FALSE(apply_origin(3));
  EXPECT_TRUE(apply_origin(0));  // Release 0.2.0 sends none.
  config.messenger.peer_addresses["monitor.0"].port = 7001;
  EXPECT_TRUE(apply_origin(3));
}

TEST_F(ClusterDirectoryTest, RefusesAnotherLogIdUntilTheFileIsDeleted) {
  const auto apply_log_id = [&](std::optional<std::uint64_t> log_id) {
    proto::Directory update = make_update(5, "monitor.0", "a");
    if (log_id) update.set_log_id(*log_id);
    return ClusterDirectory(config)
        .apply_message("monitor.0", encode_message(MessageType::directory, update))
        .has_value();
  };
  EXPECT_TRUE(apply_log_id(std::nullopt));
  EXPECT_TRUE(apply_log_id(0));  // A cluster that release 0.2.0 formed.
  EXPECT_FALSE(apply_log_id(3));
  EXPECT_TRUE(apply_log_id(std::nullopt));
  std::filesystem::remove(temporary_directory.get_path() / ClusterDirectory::kFileName);
  EXPECT_TRUE(apply_log_id(3));
}

// The file size limit kills the process in the middle of its write.
TEST_F(ClusterDirectoryTest, KilledWriterLeavesNoTemporaryFile) {
  const std::filesystem::path directory = temporary_directory.get_path();
  const std::filesystem::path path = directory / ClusterDirectory::kFileName;
  if (!FileDescriptor(::open(directory.c_str(), O_WRONLY | O_TMPFILE | O_CLOEXEC, 0600)))
    GTEST_SKIP() << directory << " has no O_TMPFILE";
  ASSERT_TRUE(write_file_atomically(path, "old"));
  const auto write_above_limit = [&] {
    const rlimit no_bytes{};
    ::setrlimit(RLIMIT_CORE, &no_bytes);
    ::setrlimit(RLIMIT_FSIZE, &no_bytes);
    std::ignore = write_file_atomically(path, "new");
  };
  EXPECT_EXIT(write_above_limit(), testing::KilledBySignal(SIGXFSZ), "");
  EXPECT_EQ(read_file(path).value(), "old");
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(directory)), 1);

  std::filesystem::copy_file(path, path.string() + ".seqlink.tmp");
  ASSERT_TRUE(write_file_atomically(path, "new"));
  EXPECT_EQ(read_file(path).value(), "new");
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(directory)), 1);
}

TEST_F(ClusterDirectoryTest, IgnoresAnotherClusterAndADamagedFile) {
  ASSERT_TRUE(ClusterDirectory(config).apply_update(make_update(5, "monitor.5", "a")));
  config.cluster_id = "restored";
  EXPECT_FALSE(ClusterDirectory(config).apply_update(make_update(6, "monitor.6", "a")));
  EXPECT_THAT(ClusterDirectory(config).list_monitor_names(), ElementsAre("monitor.0"));
  ASSERT_TRUE(write_file_atomically(temporary_directory.get_path() / ClusterDirectory::kFileName, "\xff"));
  EXPECT_THAT(ClusterDirectory(config).list_monitor_names(), ElementsAre("monitor.0"));
}

}  // namespace
}  // namespace seqlink::client
