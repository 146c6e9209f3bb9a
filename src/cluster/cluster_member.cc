#include <array>

#include "cluster/cluster_config.h"
#include "cluster/member_runtime.h"
#include "common/allocation.h"
#include "common/result.h"

namespace seqlink {

std::string_view to_string(MemberState state) {
  constexpr std::array kNames{"booting", "up", "down", "retired"};
  return kNames.at(static_cast<std::size_t>(state));
}

Result<std::unique_ptr<ClusterMember>> ClusterMember::create(ClusterConfig config, Handlers handlers,
                                                             ClusterHandlers cluster_handlers) try {
  auto completed = cluster::complete_config(std::move(config));
  SEQLINK_RETURN_IF_ERROR(completed);
  auto runtime = std::make_unique<cluster::MemberRuntime>(std::move(*completed), std::move(cluster_handlers));
  SEQLINK_RETURN_IF_ERROR(runtime->start(std::move(handlers)));
  return std::unique_ptr<ClusterMember>(new ClusterMember(std::move(runtime)));
} catch (const std::bad_alloc&) {
  return make_allocation_error();
}

ClusterMember::ClusterMember(std::unique_ptr<cluster::MemberRuntime> runtime)
    : runtime_(std::move(runtime)) {}

ClusterMember::~ClusterMember() {
  shutdown();
  if (runtime_->get_fork_detector().is_in_child()) leak_object(std::move(runtime_));
}

Result<void> ClusterMember::wait_until_joined(Duration timeout) const {
  SEQLINK_RETURN_IF_ERROR(runtime_->get_fork_detector().check_process("wait_until_joined"));
  return runtime_->wait_until_joined(timeout);
}

Messenger& ClusterMember::get_messenger() const { return runtime_->get_messenger(); }

Result<MonitorClient*> ClusterMember::get_monitor_client() const {
  SEQLINK_RETURN_IF_ERROR(runtime_->get_fork_detector().check_process("get_monitor_client"));
  return runtime_->get_monitor_client().get_client();
}

MemberState ClusterMember::get_state() const {
  return runtime_->get_fork_detector().is_in_child() ? MemberState::retired : runtime_->get_state();
}

MapEpoch ClusterMember::get_map_epoch() const { return runtime_->get_map_epoch(); }

std::optional<DaemonInfo> ClusterMember::find_daemon(std::string_view name) const {
  return runtime_->find_daemon(name);
}

DaemonList ClusterMember::list_daemons() const { return runtime_->list_daemons(); }

std::optional<MapValue> ClusterMember::find_map_value(std::string_view key) const {
  return runtime_->find_map_value(key);
}

bool ClusterMember::is_blocklisted(std::string_view client_id) const {
  return runtime_->is_blocklisted(client_id);
}

Result<void> ClusterMember::wait_for_map_epoch(MapEpoch epoch, Duration timeout) const {
  return runtime_->wait_for_map_epoch(epoch, timeout);
}

Result<std::vector<MapChange>> ClusterMember::list_map_changes(MapEpoch after_epoch, Duration timeout) const {
  return runtime_->list_map_changes(after_epoch, timeout);
}

void ClusterMember::boot_again() {
  if (!runtime_->get_fork_detector().is_in_child()) runtime_->boot_again();
}

Result<Address> ClusterMember::rebind() {
  SEQLINK_RETURN_IF_ERROR(runtime_->get_fork_detector().check_process("rebind"));
  return runtime_->rebind();
}

Result<void> ClusterMember::replace_credentials(const Credentials& credentials) {
  SEQLINK_RETURN_IF_ERROR(runtime_->replace_credentials(credentials));
  return runtime_->get_monitor_client().replace_credentials(credentials);
}

void ClusterMember::shutdown() {
  if (!runtime_->get_fork_detector().is_in_child()) runtime_->shutdown();
}

}  // namespace seqlink
