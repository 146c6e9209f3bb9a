#include <latch>

#include "integration/monitor/monitor_fixture.h"
#include "map/map_message.h"
#include "seqlink/cluster.h"

namespace seqlink::test {
namespace {

using MonitorServiceTest = MonitorTest;

TEST_F(MonitorServiceTest, AnswersReadsWhoseResponsesExceedTheSendQueue) {
  constexpr int kReadCount = 100;
  start_monitors(1);
  write_keys(1, 4 << 20);
  const auto& [key, value] = *confirmed_values.begin();
  std::latch pending(kReadCount);
  for (int index = 0; index < kReadCount; ++index) {
    get_client().get_value_async(key, [&](const Result<GetResult>& result) {
      EXPECT_TRUE(result && result->entry && result->entry->value == value);
      pending.count_down();
    });
  }
  pending.wait();
  EXPECT_THAT(read_log("monitor.0"), testing::Not(HasSubstr("closing the session")));
}

TEST_F(MonitorServiceTest, RefusesLimitsThatCannotReplicateTheLargestWrite) {
  create_cluster({.monitor_count = 1, .monitor_toml = "[messenger]\nmax_message_mib = 32\n"});
  const deploy::ProgramResult result =
      run_monitor_program({"run", "--config", get_layout().get_config_path("monitor.0")});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("raise max_message_mib"));
}

TEST_F(MonitorServiceTest, RefusesChannelLimitsThatCannotCarryTheLargestResponse) {
  create_cluster(
      {.monitor_count = 1, .monitor_toml = "[messenger]\nchannel_max_message_mib = [64, 64, 64]\n"});
  const deploy::ProgramResult result =
      run_monitor_program({"run", "--config", get_layout().get_config_path("monitor.0")});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("on channel 3"));
}

TEST_F(MonitorServiceTest, ReadsStatusesOfADaemonThatReadsNothing) {
  start_cluster({.monitor_count = 1, .daemon_count = 1});
  const ClusterConfig config = unwrap_result(load_cluster_config(get_layout().get_config_path("daemon.0")));
  const auto messenger = unwrap_result(Messenger::create({.name = "daemon.0",
                                                          .credentials = config.messenger.credentials,
                                                          .peer_addresses = config.monitors,
                                                          .is_client = true},
                                                         {.on_message = [](Delivery&) {}}));
  const Session session = unwrap_result(messenger->open_session("monitor.0"));
  session.pause_delivery(0);
  ASSERT_TRUE(get_client().list_daemons({}));  // The monitor serves the map.

  map::proto::MapMessage body;
  map::proto::DaemonStatus& status = *body.mutable_status();
  status.set_name("daemon.0");
  status.set_incarnation(1);
  // Each status is answered with a heartbeat.
  for (std::size_t count = 0; count < (std::size_t{2} << 20) / kMessageOverheadBytes; ++count)
    ASSERT_TRUE(session.send(map::encode_map_message(body)));
  status.set_request(map::proto::DaemonStatus::BOOT);
  status.set_host("host.0");
  status.set_ip("127.0.0.1");
  status.set_port(1);
  // A daemon repeats its request, because a monitor that does not serve the map yet ignores it.
  wait_until("the boot", [&] {
    std::ignore = session.send(map::encode_map_message(body));
    return get_client().list_daemons({"daemon.0"}).has_value();
  });
}

TEST_F(MonitorServiceTest, OfflineCommandsRefuseRunningMonitorAndExistingDisk) {
  start_monitors(1);
  EXPECT_THAT(dump_store("monitor.0").standard_error, HasSubstr("in use by another process"));
  stop_process("monitor.0");
  const deploy::ProgramResult result =
      run_monitor_program({"init", "--data-directory", get_layout().get_data_directory("monitor.0"), "--name",
                           "monitor.0", "--monitor=monitor.0=127.0.0.1:7100"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("already holds"));
}

TEST_F(MonitorServiceTest, BadSettingIsReportedWithFileAndKey) {
  create_cluster({.monitor_count = 1, .monitor_toml = "[monitor]\nelection_timeout_ms = 100\n"});
  const deploy::ProgramResult result =
      run_monitor_program({"run", "--config", get_layout().get_config_path("monitor.0")});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, testing::ContainsRegex("seqlink.toml:[0-9]+: .*election_timeout_ms"));
}

}  // namespace
}  // namespace seqlink::test
