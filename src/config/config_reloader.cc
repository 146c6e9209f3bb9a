// Applies edits of a running process's configuration file and credentials. See start_config_reload.
#include <fmt/core.h>

#include <algorithm>

#include "common/log.h"
#include "common/result.h"
#include "config/config_loader.h"
#include "config/config_watcher.h"
#include "transport/chain_validity.h"

namespace seqlink::config {
namespace {

constexpr auto kExpiryWarningInterval = std::chrono::hours(1);
constexpr std::chrono::seconds kExpiryWarningPeriod = std::chrono::days(30);

using transport::format_utc_time;
using transport::ValidityPeriod;

ValidityPeriod get_validity_period(const Credentials& credentials) {
  return transport::get_chain_validity(credentials.certificate_pem + "\n" + credentials.ca_certificate_pem);
}

// Peers would refuse credentials outside their validity period. If the current ones are outside theirs too,
// the local clock may be wrong, so the peers decide, as they do after a start.
Result<void> check_replacement_validity(const Credentials& current, const Credentials& replacement) {
  const std::time_t now = std::time(nullptr);
  const ValidityPeriod period = get_validity_period(replacement);
  // replace_credentials reports a certificate that cannot be parsed.
  if (period.expiry_time == 0 || period.contains_time(now) ||
      !get_validity_period(current).contains_time(now))
    return {};
  return make_error(ErrorCode::invalid_argument,
                    fmt::format("its chain is valid only from {} until {}",
                                format_utc_time(period.start_time), format_utc_time(period.expiry_time)));
}

// Applies what the watcher has loaded. The task that is scheduled on the messenger owns it.
struct ConfigReloader {
  Messenger& messenger;
  ProcessConfig config;
  ReloadHandlers handlers;
  std::unique_ptr<ConfigWatcher> watcher;
  TimePoint next_expiry_check_time;
  std::optional<Credentials> pending_credentials;  // The latest loaded ones, until their validity starts.

  void warn_before_expiry() {
    if (Clock::now() < next_expiry_check_time) return;
    next_expiry_check_time = Clock::now() + kExpiryWarningInterval;
    const std::time_t expiry_time = get_validity_period(config.messenger.credentials).expiry_time;
    if (expiry_time == 0) return;  // The process is exiting, and OpenSSL parses no more certificates.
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
                format_utc_time(get_validity_period(credentials).expiry_time));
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

  void apply_edits() {
    const ConfigWatcher::Edits edits = watcher->take_edits();
    if (edits.monitor_addresses) apply_addresses(*edits.monitor_addresses);
    if (edits.credentials) pending_credentials = edits.credentials;
    if (!pending_credentials) return;
    Result<void> result = check_replacement_validity(config.messenger.credentials, *pending_credentials);
    if (!result && !edits.credentials) return;  // It has been logged.
    if (result) {
      result = apply_credentials(*pending_credentials);
      pending_credentials.reset();
    }
    if (!result) {
      SEQLINK_LOG(warning, "the certificate of {} was not reloaded: {}", config.messenger.name,
                  result.error().message);
    }
  }
};

void schedule_reload(const std::shared_ptr<ConfigReloader>& reloader) {
  reloader->messenger.schedule_task(reloader->watcher->get_next_result_time(), [reloader] {
    reloader->apply_edits();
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

ProcessConfig reload_process_config(ProcessConfig config) {
  MessengerConfig& messenger = config.messenger;
  if (auto edited = read_config_file(config.path); edited && edited->messenger.name == messenger.name) {
    config.credentials_directory = std::move(edited->credentials_directory);
    messenger.peer_addresses = std::move(edited->messenger.peer_addresses);
  }
  if (auto credentials = load_credentials(config.credentials_directory, messenger.name);
      credentials && check_replacement_validity(messenger.credentials, *credentials))
    messenger.credentials = std::move(*credentials);
  return config;
}

}  // namespace seqlink::config
