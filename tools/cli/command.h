// How a source file adds a subcommand to `seqlink`: it defines one CommandRegistration at namespace scope.
#pragma once

#include <CLI/CLI.hpp>

namespace seqlink::cli {

inline constexpr int kExitFailure = 1;
inline constexpr int kExitUsageError = 2;

struct CommandRegistration {
  // `add_command` adds subcommands to `app`. Their callbacks store the process's status in `exit_status`.
  explicit CommandRegistration(void (*add_command)(CLI::App& app, int& exit_status));
};

}  // namespace seqlink::cli
