// Reads of a client whose message limit is below the largest response.
#include "support/cluster/command_test.h"

namespace seqlink::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class ClientLimitsTest : public CommandTest {
 protected:
  static constexpr int kKeyCount = 30;

  void SetUp() override {
    start_cluster({.monitor_count = 1});
    ProcessConfig config = unwrap_result(load_process_config(get_layout().get_config_path("admin.0")));
    config.messenger.max_message_bytes = 1 << 20;
    client = unwrap_result(MonitorClient::create(config));
    start_version = unwrap_result(get_client().list_keys({})).index;
    for (int index = 0; index < kKeyCount; ++index)
      unwrap_result(get_client().put_value(make_key(index), std::string(100'000, 'v')));
    unwrap_result(get_client().put_value("large", std::string(1 << 20, 'v')));
  }

  static std::string make_key(int index) { return "key/" + std::to_string(100 + index); }

  template <typename T>
  static void expect_limit_error(const Result<T>& result, const std::string& subject) {
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::invalid_argument);
    EXPECT_THAT(result.error().message,
                AllOf(HasSubstr(subject), HasSubstr("message limit of 1048576 bytes")));
  }

  std::unique_ptr<MonitorClient> client;
  std::uint64_t start_version = 0;
};

TEST_F(ClientLimitsTest, ListReturnsPagesThatFitAndNamesAValueThatDoesNot) {
  ListOptions options;
  for (int index = 0; index < kKeyCount;) {
    const ListPage page = unwrap_result(client->list_keys(options));
    ASSERT_TRUE(page.has_more);
    for (const KeyValue& entry : page.entries) EXPECT_EQ(entry.key, make_key(index++));
    options.start_after = page.entries.back().key;
  }
  expect_limit_error(client->list_keys(options), "\"large\"");
  expect_limit_error(client->get_value("large"), "the value");
}

TEST_F(ClientLimitsTest, WatchReturnsEveryChangeBeforeAValueThatDoesNotFit) {
  const Watch watch = unwrap_result(client->watch_prefix("", start_version));
  for (int index = 0; index < kKeyCount; ++index)
    EXPECT_EQ(unwrap_result(watch.wait_for_change(kTimeout)).value_or(KeyChange{}).key, make_key(index));
  expect_limit_error(watch.wait_for_change(kTimeout), "\"large\"");
}

}  // namespace
}  // namespace seqlink::test
