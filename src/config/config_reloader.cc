// Applies edits of a running process's configuration file and credentials. See start_config_reload.
#include <fmt/chrono.h>

#include <algorithm>

#include "common/log.h"
#include "common/result.h"
#include "config/config_loader.h"
#include "config/config_watcher.h"
#include "transport/openssl.h"

namespace seqlink::config {
namespace {

constexpr auto kExpiryWarningInterval = std::chrono::hours(1);
constexpr std::chrono::seconds kExpiryWarningPeriod = std::chrono::days(30);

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

// Applies what the watcher has loaded. The task that is scheduled on the messenger owns it.
struct ConfigReloader {
  Messenger& messenger;
  ProcessConfig config;
  ReloadHandlers handlers;
  std::unique_ptr<ConfigWatcher> watcher;
  TimePoint next_expiry_check_time;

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
      const auto old_entry = config.messenger.peer_addresses.find(name);
      const bool is_unchanged =
          old_entry != config.messenger.peer_addresses.end() && old_entry->second == address;
      if (is_unchanged || name == config.messenger.name) continue;
      SEQLINK_LOG(info, "the address of {} is now {}", name, to_string(address));
      messenger.update_peer(name, {.address = address});
    }
    config.messenger.peer_addresses = addresses;
    if (handlers.on_monitor_address_change) handlers.on_monitor_address_change(addresses);
  }

  Result<void> apply_edit() {
    const std::optional<ProcessConfig> loaded = watcher->take_loaded_config();
    if (!loaded) return {};
    SEQLINK_RETURN_IF_ERROR(apply_credentials(loaded->messenger.credentials));
    apply_addresses(loaded->messenger.peer_addresses);
    return {};
  }
};

void schedule_reload(const std::shared_ptr<ConfigReloader>& reloader) {
  reloader->messenger.schedule_task(reloader->watcher->get_next_result_time(), [reloader] {
    if (const auto result = reloader->apply_edit(); !result) {
      SEQLINK_LOG(warning, "{} was not reloaded: {}", reloader->config.path.string(), result.error().message);
    }
    reloader->warn_before_expiry();
    schedule_reload(reloader);
  });
}

}  // namespace

void start_config_reload(Messenger& messenger, const ProcessConfig& config, ReloadHandlers handlers) {
  if (config.path.empty()) return;
  auto watcher = ConfigWatcher::create(config);
  if (!watcher) {
    SEQLINK_LOG(error, "{} will not be reloaded: {}", config.path.string(), watcher.error().message);
    return;
  }
  schedule_reload(std::make_shared<ConfigReloader>(
      ConfigReloader{messenger, config, std::move(handlers), std::move(*watcher)}));
}

}  // namespace seqlink::config
