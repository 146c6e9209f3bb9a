// A ClusterTest that checks the exit status and the output of `seqlink` commands.
#pragma once

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "support/cluster/test_cluster.h"

namespace seqlink::test {

class CommandTest : public ClusterTest {
 public:
  using Arguments = std::vector<std::string>;

  // Runs the command with --json. Another exit status ends the test.
  nlohmann::json run_json(Arguments arguments, int expected_status = 0) {
    arguments.emplace_back("--json");
    const deploy::ProgramResult result = run_seqlink(arguments);
    if (result.exit_status != expected_status) {
      throw std::runtime_error(::testing::PrintToString(arguments) + " exited with " +
                               std::to_string(result.exit_status) + ": " + result.standard_error +
                               result.standard_output);
    }
    return nlohmann::json::parse(result.standard_output);
  }

  // Starts the command in the background. Its output goes to the file `command.log`.
  deploy::ChildProcess start_seqlink(Arguments arguments) {
    return unwrap_result(deploy::ChildProcess::start_program(make_command_line(std::move(arguments)),
                                                             get_temporary_directory() / "command.log"));
  }

  // The connection count of each connected session.
  std::map<std::string, int> list_connected_peers(const std::string& name) {
    std::map<std::string, int> peers;
    const auto report = run_json({"sessions", name});
    for (const auto& session : report.at("sessions")) {
      if (session.at("state") == "connected")
        peers[session.at("peer")] = session.at("reconnects").get<int>() + 1;
    }
    return peers;
  }

  std::size_t count_log_matches(const std::string& name, const std::string& text) {
    const std::string log = read_log(name);
    std::size_t count = 0;
    for (auto offset = log.find(text); offset != std::string::npos; offset = log.find(text, offset + 1))
      ++count;
    return count;
  }

  void expect_error(Arguments arguments, int expected_status, const std::string& expected_code,
                    const std::string& expected_text) {
    const nlohmann::json error = run_json(std::move(arguments), expected_status).at("error");
    EXPECT_EQ(error.at("code"), expected_code);
    EXPECT_THAT(error.at("message").get<std::string>(), ::testing::HasSubstr(expected_text));
  }
};

}  // namespace seqlink::test
