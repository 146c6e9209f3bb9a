#include "cli/value_source.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "config/limited_file.h"
#include "seqlink/monitor_client.h"

namespace seqlink::cli {

Result<std::string> read_value(const ValueSource& source) {
  if (source.value_file.empty()) return source.value;
  if (source.value_file != "-") return config::read_limited_file(source.value_file, kMaxValueBytes);
  return config::read_limited_stream(STDIN_FILENO, "standard input", kMaxValueBytes);
}

void add_value_options(CLI::App& command, ValueSource& source, const char* description) {
  command.add_option("VALUE", source.value, description);
  command.add_option("--file", source.value_file, "Read the value from a file, or - for standard input")
      ->check(make_non_empty_validator())
      ->excludes("VALUE");
}

Result<void> require_one_option(const CLI::App& command, const std::vector<std::string>& names) {
  if (std::ranges::count_if(names, [&](const auto& name) { return command.count(name) > 0; }) == 1) return {};
  return make_error(ErrorCode::invalid_argument,
                    fmt::format("expected exactly one of {}", fmt::join(names, ", ")));
}

}  // namespace seqlink::cli
