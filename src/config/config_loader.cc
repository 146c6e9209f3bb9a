#include "config/config_loader.h"

#include <algorithm>
#include <cmath>

#include <fmt/core.h>

#include <algorithm>

#include "common/address.h"
#include "common/allocation.h"
#include "common/result.h"
#include "flow/message_limits.h"
#include "transport/socket.h"

namespace seqlink::config {
namespace {

namespace fs = std::filesystem;

std::optional<std::string> read_name(const TomlTable& table) {
  auto name = table.get_string("name");
  if (!name) return std::nullopt;
  const auto validation = validate_name(*name);
  if (validation) return name;
  table.report_error("name", validation.error().message);
  return std::nullopt;
}

std::optional<Address> read_address(const TomlTable& table, std::string_view key) {
  const auto text = table.get_string(key);
  if (!text) return std::nullopt;
  const auto address = parse_host_port(*text);
  if (address) return *address;
  table.report_error(key, address.error().message);
  return std::nullopt;
}

fs::path read_path(const TomlTable& table, std::string_view key, const fs::path& base_directory) {
  const auto text = table.get_string(key);
  if (!text) return {};
  if (text->empty()) table.report_error(key, "the path is empty");
  return base_directory / *text;
}

std::map<std::string, Address> read_monitors(const TomlTable& root) {
  std::map<std::string, Address> monitors;
  for (const TomlTable& table : root.get_table_array("monitors")) {
    table.require_keys({"name", "address"});
    const auto name = read_name(table);
    const auto address = read_address(table, "address");
    if (!name || !address) continue;
    if (get_role(*name) != "monitor") table.report_error("name", "expected a name that starts with monitor.");
    if (address->port == 0) table.report_error("address", "a monitor needs a fixed port, not 0");
    if (std::ranges::any_of(monitors, [&](const auto& monitor) { return monitor.second == *address; })) {
      table.report_error("address", fmt::format("{} is listed twice", to_string(*address)));
    }
    if (!monitors.emplace(*name, *address).second) {
      table.report_error("name", fmt::format("{} is listed twice", *name));
    }
  }
  if (monitors.empty()) root.report_error("monitors", "expected at least one [[monitors]] table");
  return monitors;
}

// Reads one number for each of the first channels.
std::vector<double> read_channel_values(const TomlTable& table, std::string_view key, double minimum,
                                        double maximum) {
  std::vector<double> values;
  const toml::array* array = table.get_array(key);
  if (array == nullptr) return values;
  for (const toml::node& element : *array) {
    const double value = element.value_or(-1.0);
    if (value >= minimum && value <= maximum) values.push_back(value);
  }
  if (values.size() == array->size() && values.size() <= kChannelCount) return values;
  table.report_error(
      key, fmt::format("expected at most {} numbers from {} to {}", kChannelCount, minimum, maximum));
  return {};
}

void read_messenger_table(const TomlTable& table, MessengerConfig& config) {
  const auto read_size = [&](std::string_view key, std::size_t& bytes, std::int64_t max_mib = 1 << 20) {
    if (const auto mib = table.get_integer(key, 1, max_mib)) bytes = static_cast<std::size_t>(*mib) << 20;
  };
  const auto read_duration = [&](std::string_view key, Duration& duration, double min_seconds = 0.1) {
    if (const auto seconds = table.get_number(key, min_seconds, 86400)) {
      duration = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(*seconds));
    }
  };
  if (const auto count = table.get_integer("dispatch_threads", 1, 256)) config.dispatch_threads = *count;
  if (const auto count = table.get_integer("max_requests_in_progress", 1, 1 << 30))
    config.max_requests_in_progress = static_cast<std::uint32_t>(*count);
  if (const auto microseconds = table.get_integer("busy_poll_us", 0, 1'000'000))
    config.busy_poll_time = std::chrono::microseconds(*microseconds);
  config.limit_wakeups = table.get_boolean("limit_wakeups").value_or(config.limit_wakeups);
  config.batch_scheduling = table.get_boolean("batch_scheduling").value_or(config.batch_scheduling);
  config.separate_handler_thread =
      table.get_boolean("separate_handler_thread").value_or(config.separate_handler_thread);
  read_size("send_queue_limit_mib", config.send_queue_limit_bytes);
  read_size("inbox_limit_mib", config.inbox_limit_bytes);
  read_size("max_message_mib", config.max_message_bytes, 2048);
  for (const double mib : read_channel_values(table, "channel_max_message_mib", 0, 2048))
    config.channel_max_message_bytes.push_back(static_cast<std::size_t>(mib * (1 << 20)));
  const std::size_t limit_bytes = std::min(config.send_queue_limit_bytes, config.inbox_limit_bytes);
  const std::size_t needed_bytes =
      flow::get_sufficient_limit(limit_bytes, config.max_message_bytes, config.channel_max_message_bytes);
  if (needed_bytes != limit_bytes) {
    table.report_error("channel_max_message_mib",
                       fmt::format("needs send_queue_limit_mib and inbox_limit_mib of at least {}",
                                   ((needed_bytes - 1) >> 20) + 1));
  }
  std::ranges::transform(read_channel_values(table, "channel_weights", 1, kMaxChannelWeight),
                         config.channel_weights.begin(),
                         [](double weight) { return static_cast<std::uint32_t>(std::lround(weight)); });
  read_duration("target_queueing_delay_s", config.target_queueing_delay, 0);
  read_duration("slow_call_threshold_s", config.slow_call_threshold, 0.001);
  read_duration("handshake_timeout_s", config.handshake_timeout);
  read_duration("connection_timeout_s", config.connection_timeout);
  read_duration("session_timeout_s", config.session_timeout);
}

void read_listen_address(const TomlTable& root, MessengerConfig& config) {
  if (get_role(config.name) == "monitor") {
    const auto entry = config.peer_addresses.find(config.name);
    if (entry == config.peer_addresses.end()) {
      root.report_error("name", fmt::format("{} has no [[monitors]] table", config.name));
    } else {
      config.listen_address = entry->second;
    }
  }
  if (const auto address = read_address(root, "listen_address")) config.listen_address = *address;
}

// Replaces a host name by the first of its IP addresses that this machine has. Returns the other ones.
Result<std::vector<Address>> resolve_local_address(const fs::path& path, std::string_view key,
                                                   Address& address) {
  std::vector<Address> other_addresses;
  if (!is_host_name(address.ip)) return other_addresses;
  const auto ips = resolve_host(address.ip);
  if (!ips) {
    return make_key_error(path, key, fmt::format("cannot resolve {}: {}", address.ip, ips.error().message));
  }
  for (const std::string& ip : *ips) {
    if (transport::open_listener({ip, 0})) other_addresses.push_back({ip, address.port});
  }
  // Without a local one, the listener reports the error.
  const std::string ip = other_addresses.empty() ? ips->front() : other_addresses.front().ip;
  // Distributions map a machine's own name to these in /etc/hosts, while its peers resolve the real address.
  const bool is_local_alias =
      address.ip != "localhost" && (ip == "127.0.0.1" || ip == "127.0.1.1" || ip == "::1");
  address.ip = !is_local_alias ? ip : ip == "::1" ? "::" : "0.0.0.0";
  std::erase_if(other_addresses, [&](const Address& other) { return is_local_alias || other == address; });
  return other_addresses;
}

}  // namespace

std::string_view get_role(std::string_view name) {
  const std::string_view role = name.substr(0, name.find('.'));
  const bool is_reserved = role == "monitor" || role == "admin" || role == "client";
  return is_reserved && role != name ? role : "daemon";
}

namespace {

Result<ProcessConfig> read_settings(const fs::path& path,
                                    const std::function<void(const TomlTable&)>& read_role_table) {
  const auto root = TomlTable::parse_file(path);
  SEQLINK_RETURN_IF_ERROR(root);
  ProcessConfig config{
      .path = path.is_absolute() ? path : retry_allocation([] { return fs::current_path(); }) / path};
  MessengerConfig& messenger = config.messenger;
  root->require_keys({"cluster_id", "name", "credentials_directory", "monitors"});
  config.cluster_id = root->get_string("cluster_id").value_or("");
  if (config.cluster_id.empty()) root->report_error("cluster_id", "the value is empty");
  messenger.name = read_name(*root).value_or("");
  const std::string_view role = get_role(messenger.name);
  messenger.is_client = role == "admin" || role == "client";
  if (!messenger.is_client) root->require_keys({"data_directory"});

  config.host = root->get_string("host").value_or("");
  config.credentials_directory = read_path(*root, "credentials_directory", config.path.parent_path());
  config.metrics_address = read_address(*root, "metrics_address");
  messenger.data_directory = read_path(*root, "data_directory", config.path.parent_path());
  if (root->get_choice("security", {"encrypted", "crc"}) == "crc") messenger.security = Security::crc;
  messenger.peer_addresses = read_monitors(*root);
  read_listen_address(*root, messenger);
  read_messenger_table(root->get_table("messenger"), messenger);
  if (read_role_table) {
    read_role_table(root->get_table(role));
  } else if (messenger.is_client) {
    std::ignore = root->get_table(role);  // It has no keys.
  } else {
    root->skip_key(role);
  }
  SEQLINK_RETURN_IF_ERROR(root->finish());
  return config;
}

}  // namespace

Result<ProcessConfig> read_config_file(const fs::path& path) { return read_settings(path, {}); }

Result<ProcessConfig> read_process_config(const fs::path& path,
                                          const std::function<void(const TomlTable&)>& read_role_table) {
  Result<ProcessConfig> config = read_settings(path, read_role_table);
  SEQLINK_RETURN_IF_ERROR(config);
  auto credentials = load_credentials(config->credentials_directory, config->messenger.name);
  if (!credentials) return make_key_error(path, "credentials_directory", credentials.error().message);
  config->messenger.credentials = std::move(*credentials);
  config->file_values = get_reloadable_values(*config);
  return config;
}

std::string join_certificates(const Credentials& credentials) {
  return credentials.certificate_pem + credentials.ca_certificate_pem;
}

ProcessConfig::FileValues get_reloadable_values(const ProcessConfig& config) {
  return {config.messenger.peer_addresses, config.credentials_directory,
          join_certificates(config.messenger.credentials)};
}

tl::unexpected<Error> make_key_error(const fs::path& path, std::string_view key, std::string_view cause) {
  if (path.empty()) return make_error(ErrorCode::invalid_argument, std::string(cause));
  Result<TomlTable> table = TomlTable::parse_file(path);
  if (!table)
    return make_error(ErrorCode::invalid_argument, fmt::format("{}: {}: {}", path.string(), key, cause));
  for (std::size_t size = 0; (size = key.find('.')) != std::string_view::npos; key.remove_prefix(size + 1))
    table = table->get_table(key.substr(0, size));
  table->report_error(key, cause);
  return tl::make_unexpected(table->finish().error());
}

Result<ProcessConfig> load_process_config(const fs::path& path,
                                          const std::function<void(const TomlTable&)>& read_role_table) {
  Result<ProcessConfig> config = read_process_config(path, read_role_table);
  SEQLINK_RETURN_IF_ERROR(config);
  auto other_addresses = resolve_local_address(path, "listen_address", config->messenger.listen_address);
  SEQLINK_RETURN_IF_ERROR(other_addresses);
  config->other_listen_addresses = std::move(*other_addresses);
  if (config->metrics_address) {
    SEQLINK_RETURN_IF_ERROR(resolve_local_address(path, "metrics_address", *config->metrics_address));
  }
  return config;
}

}  // namespace seqlink::config

seqlink::Result<seqlink::ProcessConfig> seqlink::load_process_config(const std::filesystem::path& path) {
  return config::load_process_config(path, nullptr);
}
