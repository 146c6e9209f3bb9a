// Parses a program's arguments with CLI11.
#pragma once

#include <CLI/CLI.hpp>
#include <algorithm>
#include <string>
#include <vector>

#include "cli/options.h"

namespace seqlink::cli {

[[nodiscard]] inline std::string remove_leading_zeros(std::string text) {
  if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos) return text;
  return text.substr(std::min(text.find_first_not_of('0'), text.size() - 1));
}

// CLI11 reads "[a,b]" as the two values of a list, and has no setting against that. So such an argument gets
// a null byte, which no argument can contain, and each option removes it.
inline void escape_list_syntax(CLI::App& command, std::vector<std::string>& arguments) {
  bool is_escaped = false;
  for (std::string& argument : arguments) {
    if (!argument.ends_with(']')) continue;
    argument.push_back('\0');
    is_escaped = true;
  }
  if (!is_escaped) return;
  for (CLI::Option* option : command.get_options())
    option->transform([](const std::string& text) { return text.substr(0, text.find('\0')); });
}

// Like app.parse, which takes the next argument as the value of `--option=`, and reads "" as 0 and "010"
// as 8. Here `--option=` has the empty value, which only a text option accepts, and "010" is 10.
// `--flag=false` does not count as an occurrence, and `++` is refused, which would end the subcommand. Throws
// CLI::ParseError.
inline void parse_command_line(CLI::App& app, int argc, char** argv) {
  std::vector<std::string> arguments(argv + std::min(argc, 1), argv + argc);
  CLI::App* command = &app;
  std::vector<std::ptrdiff_t> unset_flag_indexes;
  for (auto argument = arguments.begin(); argument != arguments.end() && *argument != "--"; ++argument) {
    if (*argument == "++") throw CLI::ValidationError("put -- before the argument ++");
    if (!argument->starts_with('-')) {
      const auto matches =
          command->get_subcommands([&](const CLI::App* child) { return child->check_name(*argument); });
      if (!matches.empty()) command = matches.front();
      continue;
    }
    const std::string name =
        argument->starts_with("--") ? argument->substr(0, argument->find('=')) : *argument;
    CLI::Option* option = command->get_option_no_throw(name);
    if (option == nullptr) continue;
    if (option->get_items_expected_max() == 0) {
      bool is_set = true;
      if (*argument != name && !CLI::detail::lexical_cast(argument->substr(name.size() + 1), is_set))
        throw CLI::ValidationError(name, "expected no value, true or false");
      if (!is_set) unset_flag_indexes.push_back(argument - arguments.begin());
      continue;
    }
    if (const std::string type = option->get_type_name();
        type.starts_with("INT") || type.starts_with("UINT")) {
      option->transform(remove_leading_zeros);
    }
    if (*argument == name + "=") {
      *argument = "";
      argument = arguments.insert(argument, name);
    }
    if (*argument != name || argument + 1 == arguments.end()) continue;
    if (argument[1].empty() && !option->get_type_name().starts_with("TEXT")) {
      option->check(make_non_empty_validator());
    }
    // The values, even if they look like options.
    argument += std::min<std::ptrdiff_t>(option->get_items_expected_min(), arguments.end() - argument - 1);
  }
  std::ranges::reverse(unset_flag_indexes);
  for (const std::ptrdiff_t index : unset_flag_indexes) arguments.erase(arguments.begin() + index);
  escape_list_syntax(*command, arguments);
  std::ranges::reverse(arguments);
  app.parse(std::move(arguments));
}

}  // namespace seqlink::cli
