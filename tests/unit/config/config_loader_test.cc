#include "config/config_loader.h"

#include <gmock/gmock.h>

#include <regex>

#include "common/file.h"
#include "support/cluster/test_cluster.h"

namespace seqlink::config {
namespace {

using test::unwrap_result;
using ::testing::HasSubstr;

constexpr std::string_view kConfig = R"(cluster_id = "c1"
name = "monitor.0"
credentials_directory = "credentials"
data_directory = "data"
security = "crc"

[messenger]
inbox_limit_mib = 64
connection_timeout_s = 2.5
limit_wakeups = true
busy_poll_us = 250
[monitor]
max_stale_disks = 2

[[monitors]]
name = "monitor.0"
address = "127.0.0.1:7000"

[[monitors]]
name = "monitor.1"
address = "[::1]:7001"
)";

class ConfigLoaderTest : public test::ClusterTest {
 protected:
  Result<ProcessConfig> load_text(std::string_view text) {
    const auto authority = unwrap_result(create_certificate_authority("c1"));
    unwrap_result(save_credentials(get_temporary_directory() / "credentials", "monitor.0",
                                   unwrap_result(issue_credentials(authority, "monitor.0"))));
    const auto path = get_temporary_directory() / "process.toml";
    unwrap_result(write_file_atomically(path, text));
    return load_process_config(path, [&](const TomlTable& table) {
      EXPECT_EQ(table.get_integer("max_stale_disks", 0, 2).value_or(2), 2);
    });
  }

  void expect_sample_values(std::string_view text) {
    const ProcessConfig config = unwrap_result(load_text(text));
    EXPECT_EQ(config.cluster_id, "c1");
    EXPECT_EQ(config.messenger.data_directory, get_temporary_directory() / "data");
    EXPECT_EQ(config.messenger.listen_address, (Address{"127.0.0.1", 7000}));
    EXPECT_EQ(config.messenger.peer_addresses.at("monitor.1"), (Address{"::1", 7001}));
    EXPECT_EQ(config.messenger.security, Security::crc);
    EXPECT_EQ(config.messenger.inbox_limit_bytes, 64U << 20);
    EXPECT_EQ(config.messenger.connection_timeout, std::chrono::milliseconds(2500));
    EXPECT_TRUE(config.messenger.limit_wakeups);
    EXPECT_EQ(config.messenger.busy_poll_time, std::chrono::microseconds(250));
    EXPECT_FALSE(config.messenger.is_client);
    EXPECT_THAT(config.messenger.credentials.certificate_pem, HasSubstr("BEGIN CERTIFICATE"));
  }
};

TEST_F(ConfigLoaderTest, ReadsEveryValue) { expect_sample_values(kConfig); }

TEST_F(ConfigLoaderTest, ReadsValuesForTheFirstChannels) {
  const MessengerConfig config =
      unwrap_result(load_text(std::regex_replace(
                        std::string(kConfig), std::regex("= 64"),
                        "= 64\nchannel_max_message_mib = [16, 0.5]\nchannel_weights = [4, 2]")))
          .messenger;
  EXPECT_THAT(config.channel_max_message_bytes, testing::ElementsAre(16 << 20, 512 << 10));
  EXPECT_THAT(config.channel_weights, testing::ElementsAre(4, 2, 1, 1, 1, 1, 1, 1));
}

TEST_F(ConfigLoaderTest, ReadsByteOrderMarkCrlfAndBlankLines) {
  expect_sample_values("\xef\xbb\xbf" +
                       std::regex_replace(std::string(kConfig), std::regex("\n"), " \r\n\r\n"));
}

TEST_F(ConfigLoaderTest, ErrorNamesFileLineAndKey) {
  const std::vector<std::array<std::string, 3>> cases{
      {"security", "securty", "process.toml:5: securty: unknown key"},
      {"cluster_id", "clusterid", "process.toml:1: clusterid: unknown key"},
      {"data_directory = \"data\"", "", "process.toml:1: data_directory: required key is missing"},
      {"\"crc\"", "\"none\"", "process.toml:5: security: \"none\" is not one of encrypted, crc"},
      {"= 64", "= 0", "process.toml:8: messenger.inbox_limit_mib: 0 is out of range"},
      {"= 64", "= \"64\"", "process.toml:8: messenger.inbox_limit_mib: expected integer, found string"},
      {"= 64", "= 64\nchannel_weights = [1, 0]",
       "process.toml:9: messenger.channel_weights: expected at most 8"},
      {"= 2.5", "= nan", "process.toml:9: messenger.connection_timeout_s: nan is out of range"},
      {"= 2.5", "= 2,5", "process.toml:9: "},
      {"max_stale_disks", "stale", "process.toml:13: monitor.stale: unknown key"},
      {"[monitor]", "[daemon]", "process.toml:12: daemon: unknown key"},
      {":7000", "", "process.toml:17: monitors.address: address \"127.0.0.1\": expected HOST:PORT"},
      {"127.0.0.1", "127.022.0.1",
       "process.toml:17: monitors.address: address \"127.022.0.1:7000\": expected"},
      {"127.0.0.1", "0x7f.1", "process.toml:17: monitors.address: address \"0x7f.1:7000\": expected"},
      {"127.0.0.1", "2130706433", "process.toml:17: monitors.address: address \"2130706433:7000\": expected"},
      {":7000", ":0", "process.toml:17: monitors.address: a monitor needs a fixed port"},
      {"[::1]:7001", "127.0.0.1:7000", "process.toml:21: monitors.address: 127.0.0.1:7000 is listed twice"},
      {"monitor.1", "monitor.0", "process.toml:20: monitors.name: monitor.0 is listed twice"},
      {"monitor.0", "monitor.7", "process.toml:2: name: monitor.7 has no [[monitors]] table"},
      {"\"credentials\"", "\"missing\"", "process.toml:3: credentials_directory: "}};
  for (const auto& [original, replacement, expected_message] : cases) {
    std::string text(kConfig);
    const auto config = load_text(text.replace(text.find(original), original.size(), replacement));
    ASSERT_FALSE(config) << expected_message;
    EXPECT_THAT(config.error().message, HasSubstr(expected_message));
  }
}

TEST_F(ConfigLoaderTest, KeepsHostNamesOfOtherMonitorsUnresolved) {
  std::string text(kConfig);
  const auto config = unwrap_result(load_text(text.replace(text.find("[::1]"), 5, "monitor-1.invalid")));
  EXPECT_EQ(config.messenger.peer_addresses.at("monitor.1"), (Address{"monitor-1.invalid", 7001}));
}

TEST(TomlTableTest, RefusesKeyWithTooManyPartsAndAcceptsDotsElsewhere) {
  std::string key = "a";
  for (int index = 0; index < 400'000; ++index) key += ".a";
  for (const std::string& text : {key + " = 1", "[" + key + "]", "[[" + key + "]]", "b = {" + key + " = 1}",
                                  R"(b = {c = """d"""", e = '\', f = "\"#", )" + key + " = 1}"}) {
    const auto table = TomlTable::parse_text("# it's\n" + text, "file");
    ASSERT_FALSE(table);
    EXPECT_EQ(table.error().message, "file:2: a key has more than 16 parts");
  }
  for (const std::string& text : {"# " + key, "b = '" + key + "'", R"(b = """x"\""")" + key + R"(""")"}) {
    EXPECT_TRUE(TomlTable::parse_text(text, "file"));
  }
}

TEST_F(ConfigLoaderTest, RefusesOversizedFile) {
  const auto config = load_text(std::string(TomlTable::kMaxFileBytes + 1, '\n'));
  ASSERT_FALSE(config);
  EXPECT_THAT(config.error().message, HasSubstr("exceeds the limit of 1048576 bytes"));
}

}  // namespace
}  // namespace seqlink::config
