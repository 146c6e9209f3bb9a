// seqlink backup
#include <fmt/core.h>
#include <unistd.h>

#include <iostream>

#include "cli/client_command.h"
#include "common/result.h"

namespace seqlink::cli {
namespace {

double to_mebibytes(std::uint64_t byte_count) { return static_cast<double>(byte_count) / (1 << 20); }

// Prints a line at the start of each transfer, and then periodically.
class ProgressPrinter {
 public:
  bool operator()(const BackupStatus& status) {
    if (status.version == 0) return true;
    if (status.monitor_name != monitor_name_) {
      if (!monitor_name_.empty())
        std::cerr << "the transfer from " + monitor_name_ + " has failed; starting again\n";
      monitor_name_ = status.monitor_name;
    } else if (Clock::now() < next_line_time_) {
      return true;
    }
    next_line_time_ = Clock::now() + std::chrono::seconds(::isatty(STDERR_FILENO) == 1 ? 1 : 5);
    std::cerr << fmt::format("copying version {} from {}: {:.1f} of {:.1f} MiB\n", status.version,
                             monitor_name_, to_mebibytes(status.copied_bytes),
                             to_mebibytes(status.total_bytes));
    return true;
  }

 private:
  std::string monitor_name_;
  TimePoint next_line_time_;
};

Result<Report> run_backup(MonitorClient& client, const std::filesystem::path& output_path) {
  const Result<BackupStatus> status = client.write_backup(output_path, ProgressPrinter());
  SEQLINK_RETURN_IF_ERROR(status);
  return Report{.json = {{"output", output_path.string()},
                         {"version", status->version},
                         {"store_bytes", status->total_bytes},
                         {"monitor", status->monitor_name}},
                .text = fmt::format("{} holds every write up to version {} ({:.1f} MiB from {})\n",
                                    escape_text(output_path.string()), status->version,
                                    to_mebibytes(status->total_bytes), status->monitor_name)};
}

void add_backup_command(CLI::App& app, int& exit_status) {
  CLI::App& command = *app.add_subcommand("backup", "Write the store of the running cluster to a file");
  const auto output_path = std::make_shared<std::filesystem::path>();
  command.add_option("-o,--output", *output_path, "The file, which only a complete backup replaces")
      ->required()
      ->check(make_non_empty_validator());
  set_client_action(command, exit_status,
                    [=](const ClientContext& context) { return run_backup(context.client, *output_path); });
}

const CommandRegistration kRegistration(add_backup_command);

}  // namespace
}  // namespace seqlink::cli
