// The output of the operator's commands: a report as JSON or text, tables, and errors with their exit status.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "cli/command.h"
#include "cli/standard_streams.h"
#include "seqlink/error.h"

namespace seqlink::cli {

inline constexpr int kExitUnavailable = 3;
inline constexpr int kExitOutcomeUnknown = 4;

using Json = nlohmann::ordered_json;

struct Report {
  Json json;  // Null if the command has written its JSON itself.
  std::string text;
  int exit_status = 0;
};

// Prints the error to standard error, and returns its JSON form and exit status.
[[nodiscard]] Report report_error(const Error& error);

// Returns the process's exit status. If the output cannot be written, only a successful query fails: the
// status of a change still tells whether it was applied.
[[nodiscard]] int print_report(Result<Report> report, bool is_json, bool is_query = false);

// Adds --json to `command`, and makes it print the report or the error of `run`.
void set_command_action(CLI::App& command, int& exit_status, std::function<Result<Report>()> run);

// Replaces invalid UTF-8. A negative `indent` gives one line.
[[nodiscard]] std::string format_json(const Json& json, int indent = -1);

// Sets object[field] to `bytes`, or object[field + "_hex"] if they are not UTF-8.
void set_bytes_field(Json& object, const std::string& field, std::string bytes);

// Replaces control characters and backslashes with escapes, so that a peer's text stays on one line.
[[nodiscard]] std::string escape_text(std::string_view text);

// Aligns and escapes the cells. No row may be longer than the first.
[[nodiscard]] std::string format_table(std::vector<std::vector<std::string>> rows);

}  // namespace seqlink::cli
