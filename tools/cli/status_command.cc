// seqlink status
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "cli/client_command.h"
#include "cli/cluster_status.h"
#include "cli/port_check.h"
#include "cli/status_wait.h"
#include "common/result.h"

namespace seqlink::cli {
namespace {

Result<Report> run_status(const ClientContext& context, double wait_s, std::int64_t min_up_count,
                          const std::vector<std::string>& allowed_down_names) {
  const TimePoint deadline = Clock::now() + to_duration(wait_s);
  while (true) {
    auto status = wait_for_cluster_status(context, wait_s > 0 ? deadline : Clock::now() + context.timeout);
    SEQLINK_RETURN_IF_ERROR(status);
    for (const std::string& name : allowed_down_names) {
      if (!status->members || status->members->find_member(name) != nullptr) continue;
      return make_error(ErrorCode::invalid_argument,
                        fmt::format("--allow-down: {} is not in the member list", name));
    }
    if (status->daemons) add_daemons_with_blocked_ports(*status->daemons, context.timeout);
    const bool is_ready =
        status->is_healthy(allowed_down_names) &&
        std::ranges::count(status->daemons->daemons, DaemonState::up, &DaemonInfo::state) >= min_up_count;
    if (is_ready || Clock::now() >= deadline) {
      Report report = make_status_report(*status);
      if (is_ready) report.exit_status = 0;
      if (wait_s > 0 && !is_ready) report.exit_status = kExitUnavailable;
      return report;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

void add_status_command(CLI::App& app, int& exit_status) {
  CLI::App& command = *app.add_subcommand("status", "Show the quorum, each monitor and the daemons' states");
  const auto wait_s = std::make_shared<double>(0);
  command.add_option("--wait", *wait_s, "Seconds to wait until every monitor and daemon is healthy")
      ->check(make_range_validator(0, 1e6));
  const auto min_up_count = std::make_shared<std::int64_t>(0);
  command.add_option("--daemons", *min_up_count, "Also wait until this many daemons are up")
      ->check(make_range_validator(0, 1e6))
      ->needs("--wait");
  const auto allowed_down_names = std::make_shared<std::vector<std::string>>();
  command.add_option("--allow-down", *allowed_down_names,
                     "Monitors that are known to be down, and need not vote");
  set_client_action(command, exit_status, [=](const ClientContext& context) {
    return run_status(context, *wait_s, *min_up_count, *allowed_down_names);
  });
}

const CommandRegistration kStatusRegistration(add_status_command);

}  // namespace
}  // namespace seqlink::cli
