#include "cli/output.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <memory>

namespace seqlink::cli {
namespace {

// The subcommands that change nothing, so that their output is their only result.
constexpr std::array<std::string_view, 9> kQueryCommandNames{
    "events", "get", "history", "leader", "list", "sessions", "slow-calls", "status", "watch"};

int get_exit_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::invalid_argument:
      return kExitUsageError;
    case ErrorCode::unavailable:
    case ErrorCode::timed_out:
      return kExitUnavailable;
    case ErrorCode::outcome_unknown:
      return kExitOutcomeUnknown;
    default:
      return kExitFailure;
  }
}

}  // namespace

Report report_error(const Error& error) {
  write_standard_error(fmt::format("seqlink: {}: {}\n", to_string(error.code), escape_text(error.message)));
  return {.json = {{"error", {{"code", to_string(error.code)}, {"message", error.message}}}},
          .exit_status = get_exit_status(error.code)};
}

int print_report(Result<Report> report, bool is_json, bool is_query) {
  if (!is_query) std::signal(SIGPIPE, SIG_IGN);
  if (!report) report = report_error(report.error());
  if (is_json) report->text = report->json.is_null() ? "" : format_json(report->json, 2) + "\n";
  const Result<void> result = write_standard_output(report->text);
  const int output_status = result ? 0 : report_error(result.error()).exit_status;
  return is_query && report->exit_status == 0 ? output_status : report->exit_status;
}

void set_command_action(CLI::App& command, int& exit_status, std::function<Result<Report>()> run) {
  const auto is_json = std::make_shared<bool>(false);
  command.add_flag("--json", *is_json, "Print the result, or the error, as JSON");
  const bool is_query = std::ranges::count(kQueryCommandNames, command.get_name()) > 0;
  command.callback([&exit_status, is_json, is_query, run = std::move(run)] {
    exit_status = print_report(run(), *is_json, is_query);
  });
}

std::string format_json(const Json& json, int indent) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace);
}

void set_bytes_field(Json& object, const std::string& field, std::string bytes) {
  Json value = std::move(bytes);
  const auto& text = value.get_ref<const std::string&>();
  try {
    const bool is_ascii = std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; });
    if (!is_ascii) (void)value.dump();  // Throws on invalid UTF-8.
    object[field] = std::move(value);
  } catch (const Json::type_error&) {
    object[field + "_hex"] = absl::BytesToHexString(text);
  }
}

std::string escape_text(std::string_view text) {
  constexpr std::string_view kHexDigits = "0123456789abcdef";
  std::string escaped;
  escaped.reserve(text.size());
  for (const unsigned char character : text) {
    if (character == '\\') {
      escaped += R"(\\)";
    } else if (character < ' ' || character == 0x7f) {
      escaped += {'\\', 'x', kHexDigits[character >> 4], kHexDigits[character & 0xf]};
    } else {
      escaped += static_cast<char>(character);
    }
  }
  return escaped;
}

std::string format_table(std::vector<std::vector<std::string>> rows) {
  constexpr std::size_t kMaxAlignedWidth = 80;
  std::vector<std::size_t> widths(rows.empty() ? 0 : rows.front().size());
  for (auto& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      row[column] = escape_text(row[column]);
      widths[column] = std::max(widths[column], std::min(row[column].size(), kMaxAlignedWidth));
    }
  }
  std::string table;
  for (auto& row : rows) {
    while (row.size() > 1 && row.back().empty()) row.pop_back();
    for (std::size_t column = 0; column + 1 < row.size(); ++column) {
      table.append(row[column])
          .append(std::max(widths[column], row[column].size()) - row[column].size() + 2, ' ');
    }
    table.append(row.back()).push_back('\n');
  }
  return table;
}

}  // namespace seqlink::cli
