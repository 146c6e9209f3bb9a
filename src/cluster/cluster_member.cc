#include <fmt/core.h>

#include <array>

#include "cluster/cluster_config.h"
#include "cluster/member_runtime.h"
#include "common/result.h"

namespace seqlink {
namespace {

std::string describe_monitor_sessions(const Messenger& monitor_messenger) {
  std::string text;
  for (const SessionStatus& session : monitor_messenger.list_sessions()) {
    const bool is_connected = session.connection.state != ConnectionState::disconnected;
    text += fmt::format("; {} is {}{}{}", session.peer_name,
                        is_connected ? "connected, so the monitors may have no quorum" : "not connected",
                        session.last_connection_error.empty() ? "" : ": ", session.last_connection_error);
  }
  return text;
}

}  // namespace

std::string_view to_string(MemberState state) {
  constexpr std::array kNames{"booting", "up", "down", "retired"};
  return kNames.at(static_cast<std::size_t>(state));
}

Result<std::unique_ptr<ClusterMember>> ClusterMember::create(ClusterConfig config, Handlers handlers,
                                                             ClusterHandlers cluster_handlers) {
  auto completed = cluster::complete_config(std::move(config));
  SEQLINK_RETURN_IF_ERROR(completed);
  auto runtime = std::make_unique<cluster::MemberRuntime>(std::move(*completed), std::move(cluster_handlers));
  SEQLINK_RETURN_IF_ERROR(runtime->start(std::move(handlers)));
  return std::unique_ptr<ClusterMember>(new ClusterMember(std::move(runtime)));
}

ClusterMember::ClusterMember(std::unique_ptr<cluster::MemberRuntime> runtime)
    : runtime_(std::move(runtime)) {}

ClusterMember::~ClusterMember() { shutdown(); }

Result<void> ClusterMember::wait_until_joined(Duration timeout) const {
  const std::string& name = runtime_->config_.messenger.name;
  // Duration::max() would overflow the deadline.
  timeout = std::min<Duration>(timeout, std::chrono::years(100));
  std::unique_lock lock(runtime_->mutex_);
  runtime_->state_changed_.wait_for(
      lock, timeout, [&] { return runtime_->state_ != MemberState::booting || runtime_->is_shutting_down_; });
  if (runtime_->is_shutting_down_) return make_error(ErrorCode::shutting_down, name + " is shutting down");
  if (runtime_->state_ == MemberState::retired) {
    return make_error(ErrorCode::unavailable, name + " is retired, and waits for boot_again");
  }
  if (runtime_->state_ != MemberState::booting) return {};
  lock.unlock();
  return make_error(ErrorCode::timed_out,
                    fmt::format("the boot of {} was not committed within {} ms{}", name,
                                timeout / std::chrono::milliseconds(1),
                                describe_monitor_sessions(*runtime_->monitor_messenger_)));
}

Messenger& ClusterMember::get_messenger() const { return *runtime_->messenger_; }

MemberState ClusterMember::get_state() const {
  const std::lock_guard lock(runtime_->mutex_);
  return runtime_->state_;
}

MapEpoch ClusterMember::get_map_epoch() const {
  const std::lock_guard lock(runtime_->mutex_);
  return runtime_->map_.get_epoch();
}

std::optional<DaemonInfo> ClusterMember::find_daemon(std::string_view name) const {
  const std::lock_guard lock(runtime_->mutex_);
  const DaemonInfo* daemon = runtime_->map_.find_entry(name);
  return daemon == nullptr ? std::nullopt : std::optional(*daemon);
}

DaemonList ClusterMember::list_daemons() const {
  const std::lock_guard lock(runtime_->mutex_);
  DaemonList list{.epoch = runtime_->map_.get_epoch()};
  list.daemons.reserve(runtime_->map_.get_entries().size());
  for (const auto& [name, entry] : runtime_->map_.get_entries()) list.daemons.push_back(entry);
  return list;
}

void ClusterMember::boot_again() {
  {
    // The state changes here, so that a wait_until_joined that follows waits for the new boot.
    const std::lock_guard lock(runtime_->mutex_);
    if (runtime_->state_ != MemberState::retired) return;
    runtime_->state_ = MemberState::booting;
  }
  runtime_->monitor_messenger_->post_task([runtime = runtime_.get()] {
    runtime->agent_->boot_again(Clock::now());
    runtime->run_agent();
  });
}

Result<Address> ClusterMember::rebind() {
  const auto port = runtime_->rebind_listener();
  SEQLINK_RETURN_IF_ERROR(port);
  // The task reads the port again, so that the last of several concurrent calls wins.
  runtime_->monitor_messenger_->post_task([runtime = runtime_.get()] {
    runtime->agent_->set_address(
        {runtime->config_.advertised_ip, runtime->messenger_->get_listen_address().port}, Clock::now());
    runtime->run_agent();
  });
  return Address{runtime_->config_.advertised_ip, *port};
}

Result<void> ClusterMember::replace_credentials(const Credentials& credentials) {
  SEQLINK_RETURN_IF_ERROR(runtime_->messenger_->replace_credentials(credentials));
  return runtime_->monitor_messenger_->replace_credentials(credentials);
}

void ClusterMember::shutdown() { runtime_->shutdown(); }

}  // namespace seqlink
