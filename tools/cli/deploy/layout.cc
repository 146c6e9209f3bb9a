#include "cli/deploy/layout.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <random>
#include <sstream>

#include "cli/deploy/child_process.h"
#include "cli/deploy/revocation_record.h"
#include "common/file.h"
#include "common/result.h"
#include "config/config_loader.h"
#include "consensus/types.h"
#include "map/map_message.h"
#include "transport/credentials_issuer.h"

namespace seqlink::deploy {
namespace {

namespace fs = std::filesystem;

// What all configuration files of a cluster have in common.
struct SharedSettings {
  std::string cluster_id;
  Security security;
  std::map<std::string, Address> monitors;
  transport::CredentialsIssuer issuer;
};

Result<transport::CredentialsIssuer> create_issuer(const CertificateAuthority& authority) {
  return transport::create_credentials_issuer(authority, "replace it with `seqlink auth replace-authority`");
}

bool is_wildcard(const Address& address) { return address.ip == "0.0.0.0" || address.ip == "::"; }

std::string quote_string(const std::string& text) {
  std::ostringstream quoted;
  quoted << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::none);
  return quoted.str();
}

std::string format_config(const SharedSettings& settings, const ProcessSpec& process) {
  const std::string_view role = config::get_role(process.name);
  std::string text = fmt::format("cluster_id = {}\nname = {}\ncredentials_directory = \"credentials\"\n",
                                 quote_string(settings.cluster_id), quote_string(process.name));
  if (role == "monitor" || role == "daemon") text += "data_directory = \"data\"\n";
  if (role == "daemon") {
    const std::string host =
        process.host.empty() && !is_wildcard(process.address) ? process.address.ip : process.host;
    if (!host.empty()) text += fmt::format("host = {}\n", quote_string(host));
    text += fmt::format("listen_address = {}\n", quote_string(to_string(process.address)));
  }
  text += fmt::format("security = \"{}\"\n", settings.security == Security::crc ? "crc" : "encrypted");
  if (process.metrics_address) {
    text += fmt::format("metrics_address = {}\n", quote_string(to_string(*process.metrics_address)));
  }
  if (!process.extra_toml.empty()) text += process.extra_toml + "\n";
  for (const auto& [name, address] : settings.monitors) {
    text += fmt::format("\n[[monitors]]\nname = {}\naddress = {}\n", quote_string(name),
                        quote_string(to_string(address)));
  }
  return text;
}

Result<void> write_credentials(const ClusterLayout& layout, const transport::CredentialsIssuer& issuer,
                               std::string_view name, CertificateValidity validity) {
  const auto credentials = issuer(name, validity);
  SEQLINK_RETURN_IF_ERROR(credentials);
  SEQLINK_RETURN_IF_ERROR(copy_revoked_keys(layout, name));
  return save_credentials(layout.get_credentials_directory(name), name, *credentials);
}

// A replaced certificate stays valid, and its revocation needs its key fingerprint.
Result<void> save_previous_certificate(const ClusterLayout& layout, const std::string& name) {
  const Result<std::string> pem = read_file(layout.get_credentials_directory(name) / (name + ".crt"));
  if (!pem && pem.error().code == ErrorCode::not_found) return {};
  SEQLINK_RETURN_IF_ERROR(pem);
  const auto chain = describe_certificates(*pem);
  if (!chain && chain.error().code == ErrorCode::invalid_argument)
    return {};  // The renewal repairs the file.
  SEQLINK_RETURN_IF_ERROR(chain);
  const fs::path path =
      layout.directory / name / "previous-certificates" / (chain->front().key_fingerprint + ".crt");
  SEQLINK_RETURN_IF_ERROR(write_file_atomically(path, *pem));
  struct stat owner{};
  if (::geteuid() != 0 || ::stat((layout.directory / name).c_str(), &owner) != 0 || owner.st_uid == 0)
    return {};
  for (const fs::path& created_path : {path.parent_path(), path}) {
    if (::lchown(created_path.c_str(), owner.st_uid, owner.st_gid) != 0)
      return make_system_error("chown " + created_path.string());
  }
  return {};
}

Result<void> write_process(const ClusterLayout& layout, const SharedSettings& settings,
                           const ProcessSpec& process) {
  SEQLINK_RETURN_IF_ERROR(validate_process_name(process.name));
  if (!process.host.empty()) SEQLINK_RETURN_IF_ERROR(map::validate_host(process.host));
  const fs::path path = layout.get_config_path(process.name);
  if (std::error_code error; fs::exists(path, error)) {
    return make_error(ErrorCode::already_exists, fmt::format("{} already exists", path.string()));
  }
  SEQLINK_RETURN_IF_ERROR(write_credentials(layout, settings.issuer, process.name, {}));
  return write_file_atomically(path, format_config(settings, process));
}

// Writes the disk of the first monitor, from which the others start, and returns the new cluster's ID.
Result<std::string> write_first_disk(const ClusterLayout& layout, const ClusterSpec& spec) {
  const std::string& name = spec.monitors.front().name;
  SEQLINK_RETURN_IF_ERROR(validate_process_name(name));
  const fs::path log_path = layout.get_log_path(name);
  SEQLINK_RETURN_IF_ERROR(write_file_atomically(log_path, ""));
  std::vector<std::string> arguments{get_sibling_program_path("seqlink-monitor"),
                                     spec.backup_file.empty() ? "init" : "restore", "--name=" + name,
                                     "--data-directory", layout.get_data_directory(name)};
  if (!spec.backup_file.empty())
    arguments.insert(arguments.end(),
                     {"--input", spec.backup_file, "--min-version", std::to_string(spec.min_version)});
  for (const ProcessSpec& monitor : spec.monitors) {
    arguments.insert(arguments.end(), {"--monitor", monitor.name + "=" + to_string(monitor.address)});
  }
  Result<ChildProcess> process = ChildProcess::start_program(arguments, log_path);
  SEQLINK_RETURN_IF_ERROR(process);
  std::optional<int> exit_status;
  while (!exit_status) {
    exit_status = process->wait_for_exit(std::chrono::milliseconds(20));
    SEQLINK_RETURN_IF_ERROR(spec.check_not_cancelled());
  }
  if (*exit_status != 0) {
    return make_error(ErrorCode::io_error, fmt::format("cannot {} the disk of {} (exit status {}): {}",
                                                       spec.backup_file.empty() ? "initialize" : "restore",
                                                       name, *exit_status, layout.read_last_log_line(name)));
  }
  const Result<std::string> log = read_file(log_path);
  SEQLINK_RETURN_IF_ERROR(log);
  std::error_code ignored_error;
  // The log of a restore ends with its first version.
  if (spec.backup_file.empty()) fs::remove(log_path, ignored_error);
  constexpr std::string_view kPrefix = "cluster_id ";
  std::istringstream lines(*log);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(kPrefix)) return line.substr(kPrefix.size());
  }
  return make_error(ErrorCode::io_error, fmt::format("{} printed no cluster_id", arguments.front()));
}

Result<void> write_cluster(const ClusterLayout& layout, const ClusterSpec& spec) {
  if (spec.monitors.empty() || spec.monitors.size() > consensus::kMaxMonitors) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("a cluster needs 1 to {} monitors, not {}", consensus::kMaxMonitors,
                                  spec.monitors.size()));
  }
  SEQLINK_RETURN_IF_ERROR(validate_addresses(spec));
  const Result<std::string> cluster_id = write_first_disk(layout, spec);
  SEQLINK_RETURN_IF_ERROR(cluster_id);
  SharedSettings settings{*cluster_id, spec.security};
  for (const ProcessSpec& monitor : spec.monitors) settings.monitors[monitor.name] = monitor.address;
  auto authority = create_certificate_authority(settings.cluster_id);
  SEQLINK_RETURN_IF_ERROR(authority);
  auto issuer = create_issuer(*authority);
  SEQLINK_RETURN_IF_ERROR(issuer);
  settings.issuer = std::move(*issuer);
  SEQLINK_RETURN_IF_ERROR(save_certificate_authority(layout.get_authority_directory(), *authority));
  for (const ProcessSpec& monitor : spec.monitors) {
    SEQLINK_RETURN_IF_ERROR(write_process(layout, settings, monitor));
    const fs::path data_directory = layout.get_data_directory(monitor.name);
    if (::mkdir(data_directory.c_str(), 0700) != 0 && errno != EEXIST)
      return make_system_error("create " + data_directory.string());
  }
  const auto write_daemon = [&](std::size_t index) -> Result<void> {
    const ProcessSpec& daemon = spec.daemons[index];
    if (config::get_role(daemon.name) == "daemon") return write_process(layout, settings, daemon);
    return make_error(ErrorCode::invalid_argument, fmt::format("{} is not a daemon's name", daemon.name));
  };
  SEQLINK_RETURN_IF_ERROR(run_in_parallel(spec.daemons.size(), write_daemon, spec.check_not_cancelled));
  // Last, so that a layout with this file is complete.
  return write_process(layout, settings, {.name = std::string(kAdminName)});
}

Result<SharedSettings> load_shared_settings(const ClusterLayout& layout) {
  const auto config = config::read_process_config(layout.find_reference_config_path());
  SEQLINK_RETURN_IF_ERROR(config);
  const auto issuer = load_certificate_authority(layout.get_authority_directory()).and_then(create_issuer);
  SEQLINK_RETURN_IF_ERROR(issuer);
  return SharedSettings{config->cluster_id, config->messenger.security, config->messenger.peer_addresses,
                        *issuer};
}

}  // namespace

std::vector<std::string> ClusterLayout::list_names(std::string_view role) const {
  std::vector<std::string> names;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    const std::string name = entry.path().filename();
    if ((role.empty() || config::get_role(name) == role) && fs::exists(get_config_path(name), error)) {
      names.push_back(name);
    }
  }
  std::ranges::sort(names, is_name_less);
  return names;
}

fs::path ClusterLayout::find_reference_config_path() const {
  if (std::error_code error; fs::exists(get_config_path(kAdminName), error))
    return get_config_path(kAdminName);
  for (const std::string_view role : {"admin", ""}) {
    if (const std::vector<std::string> names = list_names(role); !names.empty())
      return get_config_path(names.front());
  }
  return get_config_path(kAdminName);
}

std::string ClusterLayout::read_last_log_line(std::string_view name) const {
  std::string log = read_file(get_log_path(name)).value_or("");
  log.erase(log.find_last_not_of('\n') + 1);
  return log.substr(log.rfind('\n') + 1);
}

bool is_name_less(const std::string& left, const std::string& right) {
  return ::strverscmp(left.c_str(), right.c_str()) < 0;
}

Result<void> validate_process_name(std::string_view name) {
  SEQLINK_RETURN_IF_ERROR(validate_name(name));
  if (name != "authority" && !name.starts_with('.')) return {};
  return make_error(ErrorCode::invalid_argument, fmt::format("name \"{}\" is reserved", name));
}

Result<void> validate_addresses(const ClusterSpec& spec) {
  for (const ProcessSpec& monitor : spec.monitors) {
    if (monitor.address.port != 0 && !is_wildcard(monitor.address)) continue;
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("address {} of {} needs a specific host and a fixed port",
                                  to_string(monitor.address), monitor.name));
  }
  std::map<std::string, std::string> owners;
  for (const auto* processes : {&spec.monitors, &spec.daemons}) {
    for (const ProcessSpec& process : *processes) {
      for (const Address& address : {process.address, process.metrics_address.value_or(Address{})}) {
        if (address.port == 0 || is_wildcard(address)) continue;
        const auto [owner, is_new] = owners.emplace(to_string(address), process.name);
        if (is_new) continue;
        return make_error(
            ErrorCode::invalid_argument,
            fmt::format("{} and {} have the same address {}", owner->second, process.name, owner->first));
      }
    }
  }
  return {};
}

Result<ClusterLayout> create_cluster_layout(const fs::path& directory, const ClusterSpec& spec) {
  std::error_code error;
  if (fs::exists(directory, error) &&
      !(fs::is_directory(directory, error) && fs::is_empty(directory, error))) {
    return make_error(ErrorCode::already_exists,
                      fmt::format("{} exists and is not an empty directory", directory.string()));
  }
  ClusterLayout layout{fs::absolute(directory)};
  const auto result = write_cluster(layout, spec);
  if (result) return layout;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    fs::remove_all(entry.path(), error);
  }
  return tl::make_unexpected(result.error());
}

Result<void> validate_monitor_addresses(const std::map<std::string, Address>& monitors) {
  ClusterSpec spec;
  for (const auto& [name, address] : monitors) spec.monitors.push_back({name, address});
  return validate_addresses(spec);
}

Result<void> add_process(const ClusterLayout& layout, const ProcessSpec& process) {
  auto settings = load_shared_settings(layout);
  SEQLINK_RETURN_IF_ERROR(settings);
  if (config::get_role(process.name) == "monitor") {
    settings->monitors[process.name] = process.address;
    SEQLINK_RETURN_IF_ERROR(validate_monitor_addresses(settings->monitors));
  }
  return write_process(layout, *settings, process);
}

Result<void> renew_certificates(const ClusterLayout& layout, const std::vector<std::string>& names,
                                CertificateValidity validity) {
  const auto issuer = load_certificate_authority(layout.get_authority_directory()).and_then(create_issuer);
  SEQLINK_RETURN_IF_ERROR(issuer);
  // Two threads must not write one process's files.
  std::vector<std::string> distinct_names = names;
  std::ranges::sort(distinct_names);
  distinct_names.erase(std::ranges::unique(distinct_names).begin(), distinct_names.end());
  return run_in_parallel(distinct_names.size(), [&](std::size_t index) -> Result<void> {
    SEQLINK_RETURN_IF_ERROR(save_previous_certificate(layout, distinct_names[index]));
    return write_credentials(layout, *issuer, distinct_names[index], validity);
  });
}

Result<std::vector<Address>> find_free_loopback_addresses(std::size_t count) {
  // Ports below the ephemeral range, which no outgoing connection takes while a monitor is down.
  constexpr std::uint16_t kFirstPort = 7100;
  constexpr std::uint16_t kLastPort = 16383;
  std::random_device device;
  const std::string ip =
      fmt::format("127.{}.{}.{}", 100 + device() % 150, device() % 256, 1 + device() % 254);
  std::vector<Address> addresses;
  for (std::uint16_t port = kFirstPort; port <= kLastPort && addresses.size() < count; ++port) {
    const FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
    ::inet_pton(AF_INET, ip.c_str(), &address.sin_addr);
    if (::bind(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0) {
      addresses.push_back({ip, port});
    }
  }
  if (addresses.size() < count) return make_system_error(fmt::format("find {} free ports on {}", count, ip));
  return addresses;
}

Result<ClusterSpec> make_local_cluster_spec(std::size_t monitor_count, std::size_t daemon_count,
                                            std::size_t daemons_per_host) {
  const auto addresses = find_free_loopback_addresses(monitor_count + 1);
  SEQLINK_RETURN_IF_ERROR(addresses);
  ClusterSpec spec;
  for (std::size_t index = 0; index < monitor_count; ++index) {
    spec.monitors.push_back({.name = fmt::format("monitor.{}", index), .address = (*addresses)[index]});
  }
  for (std::size_t index = 0; index < daemon_count; ++index) {
    spec.daemons.push_back({.name = fmt::format("daemon.{}", index),
                            .address = {addresses->front().ip, 0},
                            .host = fmt::format("host.{}", index / daemons_per_host)});
  }
  return spec;
}

}  // namespace seqlink::deploy
