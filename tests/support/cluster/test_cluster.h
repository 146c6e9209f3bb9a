// A GoogleTest fixture that runs real monitor and load daemon processes in a temporary directory. If the test
// fails, it prints the end of each log. The test's thread owns it.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cli/deploy/child_process.h"
#include "cli/deploy/layout.h"
#include "seqlink/monitor_client.h"
#include "support/cluster/unwrap_result.h"

namespace seqlink::test {

struct TestClusterOptions {
  std::size_t monitor_count = 3;
  std::size_t daemon_count = 0;  // Laid out, and not started.
  std::size_t daemons_per_host = 1;
  std::string monitor_toml;  // See deploy::ProcessSpec::extra_toml.
  std::string daemon_toml;
};

// A failed step throws, which fails and ends the test.
class ClusterTest : public ::testing::Test {
 public:
  static constexpr std::chrono::seconds kTimeout{60};

  ClusterTest();
  ~ClusterTest() override;

  void create_cluster(const TestClusterOptions& options = {});
  // Creates the cluster, starts its monitors and waits until all vote.
  void start_cluster(const TestClusterOptions& options = {});
  // Starts a load daemon for each daemon of the layout, and waits until all are up.
  void start_load_daemons();

  // Each takes the name of a monitor or a daemon.
  void start_process(const std::string& name);
  void kill_process(const std::string& name);
  // Sends SIGTERM, and expects exit status 0.
  void stop_process(const std::string& name);
  void pause_process(const std::string& name);
  void resume_process(const std::string& name);
  // Kills the process and deletes its data directory.
  void wipe_disk(const std::string& name);
  // Saves a crash image of the data directory, pausing the process meanwhile.
  void save_disk_image(const std::string& name);
  // Kills the process and restores the saved image.
  void roll_back_disk(const std::string& name);
  // As a reboot does, so that a stopped monitor has no evidence of a rollback.
  void remove_write_marker(const std::string& name);

  // Polls `condition`, and fails the test after kTimeout.
  void wait_until(std::string_view description, const std::function<bool()>& condition);
  // Returns the leader's name.
  std::string wait_for_leader();
  // Waits for a leader, and returns the names of the other monitors.
  std::vector<std::string> list_followers();
  // Waits until each running monitor follows or leads, and all have one applied index and digest. Stop
  // the writers first.
  void wait_for_convergence();
  // Waits until each running monitor follows or leads.
  void wait_for_voters();

  [[nodiscard]] MonitorStatus get_monitor_status(const std::string& name);
  // An admin client with a request timeout of kTimeout.
  [[nodiscard]] MonitorClient& get_client();
  // Issues the certificate `name` if the layout does not have it.
  [[nodiscard]] std::unique_ptr<MonitorClient> create_client(const std::string& name,
                                                             MonitorClientOptions options = {kTimeout});
  // `seqlink ARGUMENTS --directory DIRECTORY`
  [[nodiscard]] std::vector<std::string> make_command_line(std::vector<std::string> arguments) const;
  deploy::ProgramResult run_seqlink(std::vector<std::string> arguments, std::string_view standard_input = {});

  [[nodiscard]] const deploy::ClusterLayout& get_layout() const { return layout_; }
  [[nodiscard]] const std::filesystem::path& get_temporary_directory() const { return temporary_directory_; }
  [[nodiscard]] deploy::ChildProcess& get_process(const std::string& name) { return processes_[name]; }
  [[nodiscard]] std::string read_log(const std::string& name) const;

 private:
  [[nodiscard]] std::vector<MonitorStatus> get_running_monitor_statuses();

  std::filesystem::path temporary_directory_;
  deploy::ClusterLayout layout_;
  std::map<std::string, deploy::ChildProcess> processes_;
  std::unique_ptr<MonitorClient> client_;
};

}  // namespace seqlink::test
