// Applies edits of a running process's configuration file and credentials. See start_config_reload.
#include <fmt/chrono.h>
#include <sys/stat.h>

#include <algorithm>
#include <tuple>

#include "common/log.h"
#include "common/result.h"
#include "config/config_loader.h"
#include "transport/openssl.h"

namespace seqlink::config {
namespace {

namespace fs = std::filesystem;

constexpr auto kReloadInterval = std::chrono::seconds(1);
constexpr auto kExpiryWarningInterval = std::chrono::hours(1);
constexpr std::chrono::seconds kExpiryWarningPeriod = std::chrono::days(30);

// The inode number and the status change time. Unlike the modification time, it also changes when chown or
// chmod makes a copied key readable.
using FileVersion = std::tuple<ino_t, std::time_t, long>;

FileVersion read_file_version(const fs::path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return {};  // Loading reports the error.
  return {status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

// When the certificate expires or, if that is sooner, the last of the authorities.
std::time_t get_expiry_time(const Credentials& credentials) {
  const auto list_expiry_times = [](std::string_view pem) {
    std::vector<std::time_t> times;
    const auto bio = transport::make_memory_bio(pem);
    while (const auto certificate = transport::read_certificate(bio.get())) {
      std::tm time{};
      ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &time);
      times.push_back(::timegm(&time));
    }
    ERR_clear_error();
    if (times.empty()) times.push_back(0);
    return times;
  };
  return std::min(list_expiry_times(credentials.certificate_pem).front(),
                  std::ranges::max(list_expiry_times(credentials.ca_certificate_pem)));
}

std::string format_utc_time(std::time_t time) { return fmt::format("{:%FT%TZ}", fmt::gmtime(time)); }

// Polls for edits. The task that is scheduled on the messenger owns it.
struct ConfigReloader {
  Messenger& messenger;
  ProcessConfig config;
  ReloadHandlers handlers;
  std::vector<FileVersion> file_versions;
  TimePoint next_expiry_check_time;

  [[nodiscard]] std::vector<FileVersion> read_file_versions() const {
    const fs::path& directory = config.credentials_directory;
    return {read_file_version(config.path), read_file_version(directory / "ca.crt"),
            read_file_version(directory / (config.messenger.name + ".crt")),
            read_file_version(directory / (config.messenger.name + ".key"))};
  }

  void warn_before_expiry() {
    if (Clock::now() < next_expiry_check_time) return;
    next_expiry_check_time = Clock::now() + kExpiryWarningInterval;
    const std::time_t expiry_time = get_expiry_time(config.messenger.credentials);
    if (expiry_time - std::time(nullptr) > kExpiryWarningPeriod.count()) return;
    SEQLINK_LOG(warning, "the credentials of {} are valid only until {}; renew them", config.messenger.name,
                format_utc_time(expiry_time));
  }

  Result<void> apply_credentials(const Credentials& credentials) {
    Credentials& current = config.messenger.credentials;
    if (credentials.ca_certificate_pem == current.ca_certificate_pem &&
        credentials.certificate_pem == current.certificate_pem &&
        credentials.private_key_pem == current.private_key_pem) {
      return {};
    }
    SEQLINK_RETURN_IF_ERROR(messenger.replace_credentials(credentials));
    current = credentials;
    if (handlers.on_credentials_change) handlers.on_credentials_change(credentials);
    // A warning, so that an operator can confirm a renewal at the default log level.
    SEQLINK_LOG(warning, "reloaded the credentials of {}, valid until {}", config.messenger.name,
                format_utc_time(get_expiry_time(credentials)));
    return {};
  }

  void apply_addresses(const std::map<std::string, Address>& addresses) {
    if (addresses == config.messenger.peer_addresses) return;
    for (const auto& [name, address] : addresses) {
      if (address == config.messenger.peer_addresses.at(name) || name == config.messenger.name) continue;
      SEQLINK_LOG(info, "the address of {} is now {}", name, to_string(address));
      messenger.update_peer(name, {.address = address});
    }
    config.messenger.peer_addresses = addresses;
    if (handlers.on_monitor_address_change) handlers.on_monitor_address_change(addresses);
  }

  Result<void> reload_files() {
    // The versions are read first, so an edit that overlaps the load is seen by the next poll.
    if (std::exchange(file_versions, read_file_versions()) == file_versions) return {};
    const auto loaded = seqlink::load_process_config(config.path);
    SEQLINK_RETURN_IF_ERROR(loaded);
    const auto get_name = [](const auto& monitor) -> const std::string& { return monitor.first; };
    if (loaded->messenger.name != config.messenger.name ||
        !std::ranges::equal(loaded->messenger.peer_addresses, config.messenger.peer_addresses, {}, get_name,
                            get_name)) {
      return make_error(ErrorCode::invalid_argument,
                        "the process's name and the monitors' names cannot change");
    }
    config.credentials_directory = loaded->credentials_directory;
    SEQLINK_RETURN_IF_ERROR(apply_credentials(loaded->messenger.credentials));
    apply_addresses(loaded->messenger.peer_addresses);
    return {};
  }
};

void schedule_reload(const std::shared_ptr<ConfigReloader>& reloader) {
  reloader->messenger.schedule_task(Clock::now() + kReloadInterval, [reloader] {
    if (const auto result = reloader->reload_files(); !result) {
      SEQLINK_LOG(warning, "{} was not reloaded: {}", reloader->config.path.string(), result.error().message);
    }
    reloader->warn_before_expiry();
    schedule_reload(reloader);
  });
}

}  // namespace

void start_config_reload(Messenger& messenger, const ProcessConfig& config, ReloadHandlers handlers) {
  if (config.path.empty()) return;
  schedule_reload(std::make_shared<ConfigReloader>(ConfigReloader{messenger, config, std::move(handlers)}));
}

}  // namespace seqlink::config
