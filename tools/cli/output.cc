#include "cli/output.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <memory>

#include "common/file.h"

namespace seqlink::cli {
namespace {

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

int print_error(const Error& error) {
  fmt::print(stderr, "seqlink: {}: {}\n", to_string(error.code), escape_text(error.message));
  return get_exit_status(error.code);
}

int print_report(Result<Report> report, bool is_json) {
  if (!report) {
    const Json error{{"code", to_string(report.error().code)}, {"message", report.error().message}};
    report = Report{.json = {{"error", error}}, .exit_status = print_error(report.error())};
  }
  const std::string output =
      is_json ? report->json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n" : report->text;
  if (std::fwrite(output.data(), 1, output.size(), stdout) != output.size() || std::fflush(stdout) != 0) {
    return print_error(make_system_error("write standard output").value());
  }
  return report->exit_status;
}

}  // namespace

void set_command_action(CLI::App& command, int& exit_status, std::function<Result<Report>()> run) {
  const auto is_json = std::make_shared<bool>(false);
  command.add_flag("--json", *is_json, "Print the result, or the error, as JSON");
  command.callback(
      [&exit_status, is_json, run = std::move(run)] { exit_status = print_report(run(), *is_json); });
}

void set_bytes_field(Json& object, const std::string& field, const std::string& bytes) {
  try {
    Json value = bytes;
    (void)value.dump();  // Throws on invalid UTF-8.
    object[field] = std::move(value);
  } catch (const Json::type_error&) {
    const std::vector<unsigned char> octets(bytes.begin(), bytes.end());
    object[field + "_hex"] = fmt::format("{:02x}", fmt::join(octets, ""));
  }
}

std::string escape_text(std::string_view text) {
  std::string escaped;
  for (const unsigned char character : text) {
    if (character == '\\') {
      escaped += R"(\\)";
    } else if (character < ' ' || character == 0x7f) {
      escaped += fmt::format("\\x{:02x}", character);
    } else {
      escaped += static_cast<char>(character);
    }
  }
  return escaped;
}

std::string format_table(std::vector<std::vector<std::string>> rows) {
  constexpr std::size_t kMaxAlignedWidth = 80;
  std::vector<std::size_t> widths(rows.front().size());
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
      table += fmt::format("{:{}}  ", row[column], widths[column]);
    }
    table += row.back() + "\n";
  }
  return table;
}

}  // namespace seqlink::cli
