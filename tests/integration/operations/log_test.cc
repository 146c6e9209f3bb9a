// What the logs of real processes say about resets, mark-downs, elections and syncs.
#include "support/cluster/command_test.h"

namespace seqlink::test {
namespace {

class LogTest : public CommandTest {
 protected:
  // Waits until the log of one of `names` matches the regular expression.
  void wait_for_log_line(const std::vector<std::string>& names, const std::string& pattern) {
    wait_until("a log line matches " + pattern, [&] {
      return std::ranges::any_of(names, [&](const std::string& name) {
        return ::testing::Value(read_log(name), ::testing::ContainsRegex(pattern));
      });
    });
  }
};

TEST_F(LogTest, GivesTheCauseOfAMarkDownAndAReset) {
  start_cluster({.monitor_count = 1, .daemon_count = 4});
  start_load_daemons();
  wait_until("daemon.3 has its sessions", [&] { return list_connected_peers("daemon.3").size() == 3; });
  kill_process("daemon.3");
  wait_for_log_line({"monitor.0"}, "daemon.3 [^\n]* is down, cause crash: ");
  start_process("daemon.3");
  wait_for_log_line({"daemon.0"}, "session with daemon.3 reset: peer_restarted, [0-9]+ messages unconfirmed");
}

TEST_F(LogTest, GivesTheCauseOfAnElectionAndASync) {
  start_cluster({.monitor_toml = "[monitor]\nretained_log_mib = 1"});
  const std::vector<std::string> followers = list_followers();
  const std::string leader_name = wait_for_leader();
  wipe_disk(leader_name);
  wait_for_log_line(followers, "election: [a-z_]+, because [^\n]*leader " + leader_name);
  wait_until("both logs are trimmed", [&] {
    unwrap_result(get_client().put_value("key", std::string(1 << 20, 'v')));
    return std::ranges::all_of(
        followers, [&](const auto& name) { return count_log_matches(name, "trimmed the log") > 0; });
  });
  start_process(leader_name);
  wait_for_log_line({leader_name}, "sync: starting, because .*sync: installed the store");
}

TEST_F(LogTest, NamesASilentLeaderAsTheCauseOfAnElection) {
  start_cluster({});
  const std::string leader_name = wait_for_leader();
  std::vector<std::string> followers = get_layout().list_names("monitor");
  std::erase(followers, leader_name);
  for (const std::string& name : followers) wait_for_log_line({name}, "following " + leader_name);
  pause_process(leader_name);
  wait_for_log_line(followers, "election: [a-z_]+, because [^\n]*leader " + leader_name);
  resume_process(leader_name);
}

TEST_F(LogTest, LimitsTheLinesOfAMarkDownStormAndCountsTheRest) {
  start_cluster({.monitor_count = 1, .daemon_count = 13});
  start_load_daemons();
  std::vector<std::string> names = get_layout().list_names("daemon");
  names.pop_back();
  unwrap_result(get_client().mark_daemons_down(names));
  const TimePoint window_end = Clock::now() + std::chrono::seconds(1);
  wait_until("the rate limit's window has ended", [&] { return Clock::now() > window_end; });
  unwrap_result(get_client().mark_daemons_down({"daemon.12"}));
  wait_for_log_line({"monitor.0"}, "daemon.12 [^\n]* is down[^\n]*2 similar lines suppressed");
  EXPECT_EQ(count_log_matches("monitor.0", "is down, cause administrator"), 10U + 1U);
}

}  // namespace
}  // namespace seqlink::test
