// Edits the [[monitors]] tables of a layout's configuration files.
#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "cli/deploy/layout.h"
#include "common/address.h"
#include "common/file.h"
#include "common/result.h"
#include "config/config_loader.h"

namespace seqlink::deploy {
namespace {

namespace fs = std::filesystem;

std::size_t find_line_offset(const std::string& text, std::size_t line_number) {
  std::size_t offset = 0;
  for (std::size_t line = 1; line < line_number; ++line)
    offset = std::min(text.find('\n', offset), text.size() - 1) + 1;
  return offset;
}

// Rewrites one value in place, so that the file's comments and layout stay.
Result<void> replace_address(std::string& text, const config::TomlTable& table, std::string_view key,
                             const Address& address) {
  const std::string old_value = table.get_string(key).value_or("");
  const std::size_t offset = text.find(old_value, find_line_offset(text, table.get_line(key)));
  if (old_value.empty() || offset == std::string::npos) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("{}: expected a string without escape sequences", key));
  }
  text.replace(offset, old_value.size(), to_string(address));
  return {};
}

// A removed monitor's own file keeps its table, and its successor may take that address.
Result<void> check_address_is_unused(const config::TomlTable& root, std::string_view name,
                                     const Address& address) {
  for (const config::TomlTable& table : root.get_table_array("monitors")) {
    const std::string other_name = table.get_string("name").value_or("");
    if (other_name == name || other_name == root.get_string("name")) continue;
    if (parse_host_port(table.get_string("address").value_or("")) != address) continue;
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("{} is already the address of {}", to_string(address), other_name));
  }
  return {};
}

// Whether `root` is the file of another monitor at `address`, such as a removed one or one not yet added.
bool is_file_of_displaced_monitor(const config::TomlTable& root, std::string_view name,
                                  const Address& address) {
  const std::string own_name = root.get_string("name").value_or("");
  return own_name != name &&
         std::ranges::any_of(root.get_table_array("monitors"), [&](const config::TomlTable& table) {
           return table.get_string("name") == own_name &&
                  parse_host_port(table.get_string("address").value_or("")) == address;
         });
}

void append_table(std::string& text, std::string_view name, const Address& address) {
  text += fmt::format("\n[[monitors]]\nname = \"{}\"\naddress = \"{}\"\n", name, to_string(address));
}

// Skips a monitor whose address another table has.
void append_missing_tables(std::string& text, const config::TomlTable& root,
                           const std::map<std::string, Address>& monitors) {
  for (const auto& monitor : monitors) {
    const auto has_name_or_address = [&](const config::TomlTable& table) {
      return table.get_string("name") == monitor.first ||
             parse_host_port(table.get_string("address").value_or("")) == monitor.second;
    };
    if (std::ranges::none_of(root.get_table_array("monitors"), has_name_or_address))
      append_table(text, monitor.first, monitor.second);
  }
}

Result<void> set_address_in_text(std::string& text, const config::TomlTable& root, std::string_view name,
                                 const Address& address) {
  for (const config::TomlTable& table : root.get_table_array("monitors")) {
    if (table.get_string("name") != name) continue;
    const auto old_address = parse_host_port(table.get_string("address").value_or(""));
    SEQLINK_RETURN_IF_ERROR(replace_address(text, table, "address", address));
    if (root.get_string("name") != name || !old_address) return {};
    for (const std::string_view key : {"listen_address", "metrics_address"}) {
      auto own_address = parse_host_port(root.get_string(key).value_or(""));
      if (!own_address) continue;
      if (own_address->ip == old_address->ip) own_address->ip = address.ip;
      if (own_address->port == old_address->port) own_address->port = address.port;
      SEQLINK_RETURN_IF_ERROR(replace_address(text, root, key, *own_address));
    }
    return {};
  }
  append_table(text, name, address);
  return {};
}

Result<void> remove_address_from_text(std::string& text, const config::TomlTable& root,
                                      std::string_view name) {
  if (root.get_string("name") == name) return {};
  for (const config::TomlTable& table : root.get_table_array("monitors")) {
    if (table.get_string("name") != name) continue;
    const std::size_t begin = find_line_offset(text, table.get_line(""));
    const std::size_t end =
        find_line_offset(text, std::max(table.get_line("name"), table.get_line("address")) + 1);
    if (table.get_line("") == table.get_line("name")) {
      return make_error(ErrorCode::invalid_argument,
                        "monitors: expected [[monitors]] tables, found inline tables");
    }
    text.erase(begin, end - begin);
    break;
  }
  return {};
}

// Every file is edited in memory first, so that an invalid one leaves all unchanged.
Result<void> edit_config_files(
    const ClusterLayout& layout,
    const std::function<Result<void>(std::string&, const config::TomlTable&)>& edit_text) {
  const std::vector<std::string> names = layout.list_names("");
  std::vector<std::string> texts;
  for (const std::string& name : names) {
    const fs::path path = layout.get_config_path(name);
    auto text = read_file(path);
    SEQLINK_RETURN_IF_ERROR(text);
    const auto root = config::TomlTable::parse_text(*text, path);
    SEQLINK_RETURN_IF_ERROR(root);
    if (const auto result = edit_text(*text, *root); !result) {
      return make_error(result.error().code, fmt::format("{}: {}", path.string(), result.error().message));
    }
    SEQLINK_RETURN_IF_ERROR(config::TomlTable::parse_text(*text, path.string() + " after the edit"));
    texts.push_back(std::move(*text));
  }
  return run_in_parallel(names.size(), [&](std::size_t index) {
    return rewrite_user_file(layout.get_config_path(names[index]), texts[index]);
  });
}

}  // namespace

Result<void> set_monitor_address(const ClusterLayout& layout, std::string_view name, const Address& address,
                                 const std::map<std::string, Address>& members) {
  auto config = config::read_process_config(layout.find_reference_config_path());
  SEQLINK_RETURN_IF_ERROR(config);
  if (!validate_name(name) || config::get_role(name) != "monitor") {
    return make_error(ErrorCode::invalid_argument, fmt::format("{} is not a monitor", name));
  }
  config->messenger.peer_addresses[std::string(name)] = address;
  SEQLINK_RETURN_IF_ERROR(validate_monitor_addresses(config->messenger.peer_addresses));
  return edit_config_files(layout, [&](std::string& text, const config::TomlTable& root) -> Result<void> {
    SEQLINK_RETURN_IF_ERROR(check_address_is_unused(root, name, address));
    if (is_file_of_displaced_monitor(root, name, address)) return remove_address_from_text(text, root, name);
    SEQLINK_RETURN_IF_ERROR(set_address_in_text(text, root, name, address));
    // A displaced monitor that moves regains the table of the one that took its address.
    const bool is_own_file = root.get_string("name") == name;
    return config::TomlTable::parse_text(text, "after the edit").map([&](const config::TomlTable& edited) {
      append_missing_tables(text, edited,
                            members.empty() && is_own_file ? config->messenger.peer_addresses : members);
    });
  });
}

bool is_monitor_configured(const ClusterLayout& layout, std::string_view name) {
  const auto has_name = [&](const config::TomlTable& table) { return table.get_string("name") == name; };
  return std::ranges::any_of(layout.list_names(""), [&](const std::string& process_name) {
    const fs::path path = layout.get_config_path(process_name);
    const auto root = config::TomlTable::parse_text(read_file(path).value_or(""), path);
    return root && !has_name(*root) && std::ranges::any_of(root->get_table_array("monitors"), has_name);
  });
}

Result<void> remove_monitor_address(const ClusterLayout& layout, std::string_view name,
                                    const std::map<std::string, Address>& members) {
  const auto is_member = [&](const config::TomlTable& table) {
    return members.contains(table.get_string("name").value_or(""));
  };
  return edit_config_files(layout, [&](std::string& text, const config::TomlTable& root) -> Result<void> {
    SEQLINK_RETURN_IF_ERROR(remove_address_from_text(text, root, name));
    if (root.get_string("name") == name || std::ranges::any_of(root.get_table_array("monitors"), is_member))
      return {};
    append_missing_tables(text, root, members);
    return {};
  });
}

}  // namespace seqlink::deploy
