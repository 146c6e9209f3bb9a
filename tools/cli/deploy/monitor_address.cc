// Changes a monitor's address in a layout's configuration files. See set_monitor_address.
#include <fmt/core.h>

#include <map>

#include "cli/deploy/layout.h"
#include "common/file.h"
#include "common/result.h"
#include "config/config_loader.h"

namespace seqlink::deploy {
namespace {

namespace fs = std::filesystem;

// Rewrites one value in place, so that the file's comments and layout stay.
Result<void> replace_address(std::string& text, const config::TomlTable& table, std::string_view key,
                             const Address& address) {
  const std::string old_value = table.get_string(key).value_or("");
  std::size_t line_offset = 0;
  for (std::size_t line = 1; line < table.get_line(key); ++line)
    line_offset = text.find('\n', line_offset) + 1;
  const std::size_t offset = text.find(old_value, line_offset);
  if (old_value.empty() || offset == std::string::npos) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("{}: expected a string without escape sequences", key));
  }
  text.replace(offset, old_value.size(), to_string(address));
  return {};
}

// Returns the new contents of the configuration file at `path`.
Result<std::string> edit_monitor_address(const fs::path& path, std::string_view name,
                                         const Address& address) {
  auto text = read_file(path);
  SEQLINK_RETURN_IF_ERROR(text);
  const auto root = config::TomlTable::parse_text(*text, path);
  SEQLINK_RETURN_IF_ERROR(root);
  for (const config::TomlTable& table : root->get_table_array("monitors")) {
    if (table.get_string("name") != name) continue;
    const auto old_address = parse_address(table.get_string("address").value_or(""));
    SEQLINK_RETURN_IF_ERROR(replace_address(*text, table, "address", address));
    if (root->get_string("name") != name || !old_address) return text;
    for (const std::string_view key : {"listen_address", "metrics_address"}) {
      auto own_address = parse_address(root->get_string(key).value_or(""));
      if (!own_address) continue;
      if (own_address->ip == old_address->ip) own_address->ip = address.ip;
      if (own_address->port == old_address->port) own_address->port = address.port;
      SEQLINK_RETURN_IF_ERROR(replace_address(*text, *root, key, *own_address));
    }
    return text;
  }
  return make_error(ErrorCode::not_found, fmt::format("{} has no address for {}", path.string(), name));
}

}  // namespace

Result<void> set_monitor_address(const ClusterLayout& layout, std::string_view name, const Address& address) {
  const auto config = load_process_config(layout.get_config_path(kAdminName));
  SEQLINK_RETURN_IF_ERROR(config);
  const std::map<std::string, Address>& monitors = config->messenger.peer_addresses;
  if (!monitors.contains(std::string(name))) {
    return make_error(ErrorCode::invalid_argument, fmt::format("{} is not a monitor", name));
  }
  ClusterSpec spec;
  for (const auto& monitor : monitors) {
    spec.monitors.push_back({monitor.first, monitor.first == name ? address : monitor.second});
  }
  SEQLINK_RETURN_IF_ERROR(validate_addresses(spec));
  // Every file is edited in memory first, so that an invalid one leaves all unchanged.
  const std::vector<std::string> names = layout.list_names("");
  std::vector<std::string> texts;
  for (const std::string& process_name : names) {
    auto text = edit_monitor_address(layout.get_config_path(process_name), name, address);
    SEQLINK_RETURN_IF_ERROR(text);
    texts.push_back(std::move(*text));
  }
  return run_in_parallel(names.size(), [&](std::size_t index) {
    return write_file_atomically(layout.get_config_path(names[index]), texts[index]);
  });
}

}  // namespace seqlink::deploy
