#include "support/cluster/command_test.h"

namespace seqlink::test {
namespace {

using KeyValueCommandTest = CommandTest;

TEST_F(KeyValueCommandTest, PutsGetsAndDeletes) {
  start_cluster();
  const auto index = run_json({"kv", "put", "greeting", "hello"}).at("index");
  EXPECT_EQ(run_seqlink({"kv", "get", "greeting"}).standard_output, "hello");
  EXPECT_EQ(run_json({"kv", "get", "greeting"}).at("version"), index);
  EXPECT_EQ(run_json({"kv", "delete", "greeting"}).at("previous_version"), index);
  expect_error({"kv", "get", "greeting"}, 1, "not_found", "greeting");
  expect_error({"kv", "delete", "greeting"}, 1, "not_found", "greeting");
}

TEST_F(KeyValueCommandTest, KeepsBinaryAndEmptyValuesIntact) {
  start_cluster({.monitor_count = 1});
  const std::string value("\xff\0\n", 3);
  EXPECT_EQ(run_seqlink({"kv", "put", "line\nbreak", "--file", "-"}, value).exit_status, 0);
  EXPECT_EQ(run_seqlink({"kv", "get", "line\nbreak"}).standard_output, value);
  EXPECT_EQ(run_json({"kv", "get", "line\nbreak"}).at("value_hex"), "ff000a");
  EXPECT_THAT(run_seqlink({"kv", "list"}).standard_output, ::testing::HasSubstr("line\\x0abreak"));
  run_json({"kv", "put", "empty", ""});
  EXPECT_EQ(run_json({"kv", "get", "empty"}).at("value"), "");
}

TEST_F(KeyValueCommandTest, ComparesAndSets) {
  start_cluster({.monitor_count = 1});
  const auto version = run_json({"kv", "cas", "key", "1", "--if-absent"}).at("index");
  EXPECT_EQ(run_json({"kv", "cas", "key", "2", "--if-absent"}, 1).at("previous_version"), version);
  run_json({"kv", "cas", "key", "2", "--if-version", version.dump()});
  EXPECT_EQ(run_json({"kv", "cas", "key", "3", "--if-value", "1"}, 1).at("is_applied"), false);
  run_json({"kv", "cas", "key", "--delete", "--if-value", "2"});
  expect_error({"kv", "get", "key"}, 1, "not_found", "key");
  expect_error({"kv", "cas", "key", "3"}, 2, "invalid_argument", "--if-version");
  expect_error({"kv", "put", "key"}, 2, "invalid_argument", "VALUE");
}

TEST_F(KeyValueCommandTest, ListsAcrossPages) {
  start_cluster({.monitor_count = 1});
  for (const char* key : {"a/1", "a/2", "a/3", "a/4", "b"}) {
    unwrap_result(get_client().put_value(key, std::string(3 << 20, 'v')));
  }
  EXPECT_EQ(run_json({"kv", "list", "a/"}).at("entries").size(), 4U);
  const auto page = run_json({"kv", "list", "--keys-only", "--start-after", "a/1", "--limit", "1"});
  ASSERT_EQ(page.at("entries").size(), 1U);
  EXPECT_EQ(page["entries"][0].at("key"), "a/2");
  EXPECT_FALSE(page["entries"][0].contains("value"));
  EXPECT_EQ(page.at("has_more"), true);
  EXPECT_EQ(run_json({"kv", "list", "c"}),
            nlohmann::json(
                {{"entries", nlohmann::json::array()}, {"has_more", false}, {"index", page.at("index")}}));
  EXPECT_EQ(std::ranges::count(run_seqlink({"kv", "list"}).standard_output, '\n'), 6);
}

TEST_F(KeyValueCommandTest, RefusesOversizedKeyAndValue) {
  create_cluster();
  expect_error({"kv", "put", std::string(4097, 'k'), "v"}, 2, "invalid_argument",
               "key of 4097 bytes exceeds the limit of 4096");
  expect_error({"kv", "get", ""}, 2, "invalid_argument", "key is empty");
  const auto result = run_seqlink({"kv", "put", "key", "--file", "-"}, std::string(kMaxValueBytes + 1, 'v'));
  EXPECT_EQ(result.exit_status, 2);
  EXPECT_THAT(result.standard_error, ::testing::HasSubstr("exceeds the limit of 16777216 bytes"));
}

TEST_F(KeyValueCommandTest, RefusesEmptyAndMalformedOptionsWithoutWriting) {
  start_cluster({.monitor_count = 1});
  run_json({"kv", "put", "key", "{}"});
  expect_error({"kv", "put", "key", "--file", ""}, 2, "invalid_argument", "--file: the value is empty");
  expect_error({"kv", "delete", "key", "--config", ""}, 2, "invalid_argument",
               "--config: the value is empty");
  expect_error({"kv", "delete", "key", "--timeout", "nan"}, 2, "invalid_argument", "--timeout: nan");
  for (const char* version : {"", "-1", "0x2", "99999999999999999999"}) {
    expect_error({"kv", "cas", "key", "new", "--if-version", version}, 2, "invalid_argument", "--if-version");
  }
  expect_error({"kv", "remove", "key"}, 2, "invalid_argument",
               "expected one of get, put, delete, cas, transaction, list, watch, found \"remove\"");
  EXPECT_EQ(run_json({"kv", "cas", "key", "new", "--if-value", ""}, 1).at("is_applied"), false);
  EXPECT_EQ(run_json({"kv", "get", "key"}).at("value"), "{}");
}

TEST_F(KeyValueCommandTest, ReportsUnknownOutcome) {
  // The leader keeps its role for an election timeout after it loses its followers.
  start_cluster({.monitor_toml = "[monitor]\nelection_timeout_ms = 10000"});
  for (const std::string& name : list_followers()) pause_process(name);
  expect_error({"kv", "put", "key", "value", "--timeout", "3"}, 4, "outcome_unknown", "may or may not");
}

TEST_F(KeyValueCommandTest, ReportsNoQuorum) {
  create_cluster();
  start_process("monitor.0");
  expect_error({"kv", "put", "key", "value", "--timeout", "1"}, 3, "unavailable", "no quorum");
}

TEST_F(KeyValueCommandTest, ReportsCertificateOfAnotherCluster) {
  start_cluster();
  run_json({"cluster", "issue", "admin.foreign"});
  const auto authority = unwrap_result(create_certificate_authority("other"));
  Credentials credentials = unwrap_result(issue_credentials(authority, "admin.foreign"));
  const std::string config_path = get_layout().get_config_path("admin.foreign");
  unwrap_result(save_credentials(get_layout().get_credentials_directory("admin.foreign"), "admin.foreign",
                                 credentials));
  expect_error({"kv", "get", "key", "--config", config_path}, 1, "permission_denied", "another cluster");
  expect_error({"status", "--config", config_path}, 1, "permission_denied", "another cluster");
}

}  // namespace
}  // namespace seqlink::test
