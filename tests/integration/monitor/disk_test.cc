#include <sys/resource.h>

#include "common/file.h"
#include "integration/monitor/monitor_fixture.h"
#include "support/monitor/volume_directory.h"

namespace seqlink::test {
namespace {

namespace fs = std::filesystem;

class MonitorDiskTest : public MonitorTest {
 protected:
  // Makes writes past `byte_count` in any file fail, as they do on a full disk.
  void limit_file_size(const std::string& name, rlim_t byte_count) {
    const rlimit limit{byte_count, RLIM_INFINITY};
    ASSERT_EQ(::prlimit(get_process(name).get_pid(), RLIMIT_FSIZE, &limit, nullptr), 0);
  }

  // Flips a bit in the middle of the largest file with `extension` in `database`.
  void corrupt_file(const std::string& name, const std::string& database, const std::string& extension) {
    std::map<std::uintmax_t, fs::path> files;
    for (const auto& entry :
         fs::directory_iterator(monitor::find_volume(get_layout().get_data_directory(name)) / database)) {
      if (entry.path().extension() == extension) files[entry.file_size()] = entry.path();
    }
    ASSERT_FALSE(files.empty());
    std::string contents = unwrap_result(read_file(files.rbegin()->second));
    contents[contents.size() / 2] ^= 1;
    unwrap_result(write_file_atomically(files.rbegin()->second, contents));
  }
};

TEST_F(MonitorDiskTest, LeaderWithFullDiskStopsAndRecoversWithSpace) {
  start_monitors(3);
  const std::string leader = wait_for_leader();
  limit_file_size(leader, 1 << 20);
  write_keys(40);
  EXPECT_EQ(get_process(leader).wait_for_exit(kTimeout), 1);
  EXPECT_THAT(read_log(leader), HasSubstr("File too large"));
  start_process(leader);
  verify_cluster();
}

TEST_F(MonitorDiskTest, SoleMonitorConfirmsNothingThatItCannotSave) {
  start_monitors(1);
  write_keys(4);
  limit_file_size("monitor.0", 1 << 20);
  const auto client = create_client("admin.0", {.request_timeout = std::chrono::seconds(2)});
  EXPECT_FALSE(client->put_value("unsaved", std::string(2 << 20, 'v')));
  EXPECT_EQ(get_process("monitor.0").wait_for_exit(kTimeout), 1);
  start_process("monitor.0");
  verify_cluster();
}

TEST_F(MonitorDiskTest, SyncOntoFullDiskReportsErrorAndFinishesWithSpace) {
  start_monitors(3);
  write_past_retained_log();
  const std::string requester = list_followers()[0];
  wipe_disk(requester);
  set_sync_rate_limit(requester, 2);
  start_process(requester);
  limit_file_size(requester, 1 << 20);
  wait_for_log(requester, "File too large");
  EXPECT_EQ(get_monitor_status(requester).completed_sync_count, 0);
  limit_file_size(requester, RLIM_INFINITY);
  verify_cluster();
}

TEST_F(MonitorDiskTest, FailureExitsWithStatus1WhenStandardErrorIsFullToo) {
  const deploy::ProgramResult result =
      unwrap_result(deploy::run_program({"sh", "-c", R"(exec "$0" run --config missing.toml 2>/dev/full)",
                                         deploy::get_sibling_program_path("seqlink-monitor")}));
  EXPECT_EQ(result.exit_status, 1);
}

TEST_F(MonitorDiskTest, FlippedBitInLogSetsDiskAsideAndMonitorRejoins) {
  start_monitors(3);
  write_keys(8);
  wait_for_convergence();
  kill_process("monitor.0");
  corrupt_file("monitor.0", "db-1", ".log");
  start_process("monitor.0");
  wait_for_log("monitor.0", "checksum mismatch");
  wait_for_log("monitor.0", "deleted archive");
  verify_cluster();
  EXPECT_FALSE(fs::exists(monitor::find_volume(get_layout().get_data_directory("monitor.0")) / "db-1"));
}

TEST_F(MonitorDiskTest, FlippedBitInStoreIsNeverServed) {
  start_monitors(1);
  write_keys(64);
  // A whole log or an intact checkpoint would rebuild the store.
  wait_for_log("monitor.0", "trimmed the log");
  stop_process("monitor.0");
  for (const auto& entry :
       fs::directory_iterator(monitor::find_volume(get_layout().get_data_directory("monitor.0")))) {
    if (entry.is_directory() && entry.path().filename() != "db-2") fs::remove(entry.path() / "CURRENT");
  }
  corrupt_file("monitor.0", "db-2", ".blob");
  EXPECT_THAT(dump_store("monitor.0").standard_error, HasSubstr("CRC mismatch"));
  start_process("monitor.0");
  wait_for_log("monitor.0", "the disk is damaged");
  const auto client = create_client("admin.0");
  const auto short_timeout_client = create_client("admin.0", {.request_timeout = std::chrono::seconds(2)});
  std::size_t damaged_count = 0;
  for (const auto& [key, value] : confirmed_values) {
    Result<GetResult> result = short_timeout_client->get_value(key);
    if (!result && result.error().message.find("CRC mismatch") != std::string::npos) {
      ++damaged_count;
      continue;
    }
    if (!result) result = client->get_value(key);
    EXPECT_TRUE(unwrap_result(result).entry.value().value == value) << key;
  }
  EXPECT_EQ(damaged_count, 1);
  EXPECT_TRUE(get_process("monitor.0").is_running());
}

TEST_F(MonitorDiskTest, FlippedBitInStoreIsRepairedFromTheCheckpointAndTheArchiveIsDeleted) {
  start_monitors(1);
  write_keys(64);
  wait_for_log("monitor.0", "trimmed the log");
  stop_process("monitor.0");
  corrupt_file("monitor.0", "db-2", ".blob");
  start_process("monitor.0");
  wait_for_log("monitor.0", "the disk is damaged");
  const auto client = create_client("admin.0");
  for (const auto& [key, value] : confirmed_values) {
    Result<GetResult> result;
    wait_until("the value of " + key, [&] { return (result = client->get_value(key)).has_value(); });
    EXPECT_TRUE(unwrap_result(result).entry.value().value == value) << key;
  }
  wait_for_log("monitor.0", "deleted archive 2");
  EXPECT_FALSE(fs::exists(monitor::find_volume(get_layout().get_data_directory("monitor.0")) / "db-2"));
  verify_cluster();
}

}  // namespace
}  // namespace seqlink::test
