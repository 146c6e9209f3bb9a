// The subcommands `seqlink check` and `seqlink report`.
#include <fmt/core.h>

#include <memory>

#include "check/report_sections.h"
#include "cli/command.h"
#include "cli/standard_streams.h"
#include "common/file.h"

namespace seqlink::check {
namespace {

struct Options {
  std::vector<std::string> directories;
  std::optional<std::string> faults_file;
  std::optional<std::string> html_file;
  bool is_json = false;
};

std::string format_verdict(const Report& report) {
  std::string text;
  for (const auto& violation : report.at("violations").items()) {
    text += fmt::format("{:<24} {}\n", violation.key(), violation.value().get<std::uint64_t>());
  }
  for (const std::string& line : describe_verdict(report)) text += line + "\n";
  return text;
}

int run_command(const Options& options, std::string (*format_text)(const Report&)) {
  const auto exit_status =
      build_report({options.directories.begin(), options.directories.end()}, options.faults_file)
          .and_then([&](const Report& report) {
            const Result<void> written =
                cli::write_standard_output(options.is_json ? format_report_json(report) : format_text(report))
                    .and_then([&] {
                      return options.html_file
                                 ? write_file_atomically(*options.html_file, format_report_html(report))
                                 : Result<void>();
                    });
            return written.map([&] { return get_exit_status(report); });
          });
  if (!exit_status) cli::write_standard_error(fmt::format("seqlink: {}\n", exit_status.error().message));
  return exit_status.value_or(cli::kExitUsageError);
}

void add_command(CLI::App& command, int& exit_status, std::string (*format_text)(const Report&)) {
  const auto options = std::make_shared<Options>();
  command
      .add_option("directories", options->directories, "History directories of one run, searched recursively")
      ->required()
      ->check(CLI::ExistingDirectory);
  command
      .add_option("--faults", options->faults_file, "Faults injected from outside, one JSON object a line")
      ->check(CLI::ExistingFile);
  command.add_option("--html", options->html_file,
                     "Also write the report to this file as a self-contained page");
  command.add_flag("--json", options->is_json, "Print the whole report as JSON");
  command.callback(
      [options, &exit_status, format_text] { exit_status = run_command(*options, format_text); });
}

const cli::CommandRegistration kRegistration([](CLI::App& app, int& exit_status) {
  add_command(*app.add_subcommand("check", "Verify every promise from the history of a run"), exit_status,
              format_verdict);
  add_command(*app.add_subcommand("report", "Merge the histories of a run's machines, check them and report"),
              exit_status, format_report_table);
});

}  // namespace
}  // namespace seqlink::check
