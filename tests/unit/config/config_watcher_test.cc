// Which values of its files a running process applies, if its program has replaced some after loading them.
#include "config/config_watcher.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "common/file.h"
#include "support/cluster/test_cluster.h"

namespace seqlink::config {
namespace {

using test::unwrap_result;

constexpr const char* kName = "client.a";

class ConfigWatcherTest : public test::ClusterTest {
 protected:
  void write_config(std::uint16_t monitor_port) {
    unwrap_result(write_file_atomically(get_config_path(), fmt::format(R"(cluster_id = "c1"
name = "{}"
credentials_directory = "credentials"

[[monitors]]
name = "monitor.0"
address = "127.0.0.1:{}"
)",
                                                                       kName, monitor_port)));
  }

  Credentials renew_credentials(const char* directory_name = "credentials") {
    Credentials credentials = unwrap_result(issue_credentials(authority_, kName));
    for (const auto& [file_name, text] :
         {std::pair(fmt::format("{}.key", kName), credentials.private_key_pem),
          {fmt::format("{}.crt", kName), credentials.certificate_pem},
          {"ca.crt", credentials.ca_certificate_pem}}) {
      std::filesystem::create_directories(get_temporary_directory() / directory_name);
      unwrap_result(write_file_atomically(get_temporary_directory() / directory_name / file_name, text));
    }
    return credentials;
  }

  ProcessConfig create_config() {
    write_config(7000);
    renew_credentials();
    return unwrap_result(seqlink::load_process_config(get_config_path()));
  }

  ConfigWatcher::Edits wait_for_edits(ConfigWatcher& watcher) {
    ConfigWatcher::Edits edits;
    wait_until("an edit", [&] {
      edits = watcher.take_edits();
      return edits.monitor_addresses || edits.credentials;
    });
    return edits;
  }

 private:
  std::filesystem::path get_config_path() { return get_temporary_directory() / "process.toml"; }

  const CertificateAuthority authority_ = unwrap_result(create_certificate_authority("c1"));
};

// In each test, the first poll reports the value that the program has not replaced.

TEST_F(ConfigWatcherTest, KeepsMonitorsOfTheProgramUntilThoseOfTheFileChange) {
  ProcessConfig config = create_config();
  config.messenger.peer_addresses.at("monitor.0").port = 7001;
  write_config(7000);
  const auto watcher = unwrap_result(ConfigWatcher::create(config));
  EXPECT_FALSE(wait_for_edits(*watcher).monitor_addresses);
  for (const std::uint16_t port : {7002, 7000}) {
    write_config(port);
    EXPECT_EQ(wait_for_edits(*watcher).monitor_addresses.value().at("monitor.0").port, port);
  }
}

TEST_F(ConfigWatcherTest, AppliesAnEditBetweenTheLoadAndTheStart) {
  ProcessConfig config = create_config();
  config.messenger.peer_addresses.at("monitor.0").port = 7001;
  write_config(7002);
  const auto watcher = unwrap_result(ConfigWatcher::create(config));
  EXPECT_EQ(wait_for_edits(*watcher).monitor_addresses.value().at("monitor.0").port, 7002);
}

TEST_F(ConfigWatcherTest, KeepsCredentialsOfTheProgramUntilThoseOfTheFilesChange) {
  ProcessConfig config = create_config();
  config.messenger.credentials = renew_credentials("other");
  const auto watcher = unwrap_result(ConfigWatcher::create(config));
  EXPECT_FALSE(wait_for_edits(*watcher).credentials);
  const Credentials renewed = renew_credentials();
  EXPECT_EQ(wait_for_edits(*watcher).credentials.value().certificate_pem, renewed.certificate_pem);
}

TEST_F(ConfigWatcherTest, WatchesTheCredentialsDirectoryOfTheProgram) {
  ProcessConfig config = create_config();
  config.credentials_directory = get_temporary_directory() / "other";
  config.messenger.credentials = renew_credentials("other");
  const auto watcher = unwrap_result(ConfigWatcher::create(config));
  EXPECT_EQ(wait_for_edits(*watcher).credentials.value().certificate_pem,
            config.messenger.credentials.certificate_pem);
}

}  // namespace
}  // namespace seqlink::config
