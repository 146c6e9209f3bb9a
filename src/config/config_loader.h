// Loads a process's configuration file with the table of its role, and applies later edits of the file.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "config/toml_reader.h"
#include "seqlink/messenger.h"
#include "seqlink/process_config.h"

namespace seqlink::config {

// "monitor", "admin" or "client" for a name that starts with that word and a dot, and otherwise "daemon".
[[nodiscard]] std::string_view get_role(std::string_view name);

// Like seqlink::load_process_config, and calls `read_role_table` with the file's [monitor] or [daemon]
// table, whichever matches the name. Keys that it leaves unread are errors.
[[nodiscard]] Result<ProcessConfig> load_process_config(
    const std::filesystem::path& path, const std::function<void(const TomlTable&)>& read_role_table);

// Like load_process_config, but resolves no host name, not even that of the process's own listeners.
[[nodiscard]] Result<ProcessConfig> read_process_config(
    const std::filesystem::path& path, const std::function<void(const TomlTable&)>& read_role_table = {});

// Like read_process_config, but leaves the credentials empty.
[[nodiscard]] Result<ProcessConfig> read_config_file(const std::filesystem::path& path);

// For a value that is refused after loading. Returns "FILE:LINE: KEY: cause", or only `cause` if `path` is
// empty. `key` has dots between its tables.
[[nodiscard]] tl::unexpected<Error> make_key_error(const std::filesystem::path& path, std::string_view key,
                                                   std::string_view cause);

// The current values of `config` that a reload can replace.
[[nodiscard]] ProcessConfig::FileValues get_reloadable_values(const ProcessConfig& config);
[[nodiscard]] std::string join_certificates(const Credentials& credentials);

struct ReloadHandlers {
  // For example, the credentials of a second messenger.
  std::function<void(const Credentials&)> on_credentials_change;
  std::function<void(const std::map<std::string, Address>&)> on_monitor_address_change;
};

// Until `messenger` shuts down, checks config.path and the credential files once a second on a thread of its
// own. New credentials go to its replace_credentials, and new monitor addresses to its update_peer, and then
// to the handlers, all on its first dispatch thread. An edit that cannot be loaded is logged, changes nothing
// and is tried again. The file and the credentials load independently. Credentials outside their validity
// period do not replace valid ones. Credentials that expire within 30 days are logged hourly. Does nothing if
// config.path is empty.
void start_config_reload(Messenger& messenger, const ProcessConfig& config, ReloadHandlers handlers = {});

// Returns `config` with the edits that start_config_reload would have applied since it was loaded. Blocks.
[[nodiscard]] ProcessConfig reload_process_config(ProcessConfig config);

}  // namespace seqlink::config
