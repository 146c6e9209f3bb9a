#include "cluster/lazy_monitor_client.h"

#include "client/monitor_client_state.h"
#include "config/config_loader.h"

namespace seqlink::cluster {

Result<MonitorClient*> LazyMonitorClient::get_client() {
  const std::lock_guard lock(mutex_);
  if (client_) return client_.get();
  if (is_closed_) return make_error(ErrorCode::shutting_down, config_.messenger.name + " has shut down");
  // The certificate that the daemon has started with may have expired since.
  const bool needs_reload = !config_.path.empty() && !has_replaced_credentials_;
  auto client = MonitorClient::create(needs_reload ? config::reload_process_config(config_) : config_);
  SEQLINK_RETURN_IF_ERROR(client);
  client_ = std::move(*client);
  client_->state_->is_daemon = true;  // config_ describes only its session with the monitors.
  return client_.get();
}

Result<void> LazyMonitorClient::replace_credentials(const Credentials& credentials) {
  const std::lock_guard lock(mutex_);
  config_.messenger.credentials = credentials;
  has_replaced_credentials_ = true;
  return client_ ? client_->state_->router->get_messenger().replace_credentials(credentials) : Result<void>();
}

void LazyMonitorClient::close_client() {
  std::unique_lock lock(mutex_);
  is_closed_ = true;
  MonitorClient* const client = client_.get();
  lock.unlock();  // A callback may call get_client.
  if (client != nullptr) client->state_->router->close_router();
}

}  // namespace seqlink::cluster
