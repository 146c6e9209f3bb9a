// A value that a command takes from an argument, a file or standard input.
#pragma once

#include <filesystem>

#include "cli/options.h"

namespace seqlink::cli {

struct ValueSource {
  std::string value;
  std::filesystem::path value_file;
};

// Adds VALUE and --file.
void add_value_options(CLI::App& command, ValueSource& source, const char* description);
[[nodiscard]] Result<std::string> read_value(const ValueSource& source);

[[nodiscard]] Result<void> require_one_option(const CLI::App& command, const std::vector<std::string>& names);

}  // namespace seqlink::cli
