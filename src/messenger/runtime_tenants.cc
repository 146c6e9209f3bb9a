// The Runtime's limits on sessions, and its functions for tenants.
#include "common/result.h"
#include "messenger/runtime.h"

namespace seqlink::detail {
namespace {

Result<void> validate_tenant_limits(std::string_view pattern, const TenantLimits& limits) {
  const std::string_view name = pattern.ends_with('*') ? pattern.substr(0, pattern.size() - 1) : pattern;
  if (pattern != "*") SEQLINK_RETURN_IF_ERROR(validate_name(name));
  if (limits.weight >= 1 && limits.weight <= kMaxTenantWeight) return {};
  return make_error(ErrorCode::invalid_argument, fmt::format("the weight {} of {} is not between 1 and {}",
                                                             limits.weight, pattern, kMaxTenantWeight));
}

}  // namespace

Result<void> Runtime::set_tenant_limits(TenantLimitTable table) {
  for (const auto& [pattern, limits] : table)
    SEQLINK_RETURN_IF_ERROR(validate_tenant_limits(pattern, limits));
  const auto shared_table = std::make_shared<const TenantLimitTable>(std::move(table));
  const MutexLock lock(table_mutex_);
  for (const auto& group : groups_) {
    flow::TenantRegistry& registry = *group->peer_settings.tenants;
    registry.set_limits(shared_table);
    group->tenants.update_weights([&](std::string_view name) { return registry.get_limits(name).weight; });
  }
  return {};
}

std::vector<TenantStatus> Runtime::list_tenants() const {
  session::TenantStatuses statuses;
  for (const auto links = get_links(); const auto& link : *links) {
    if (get_certificate_name(link->get_name()) == link->get_name()) continue;
    link->inspect_peer([&](const session::Peer& peer) { peer.add_tenant_status(statuses); });
  }
  std::vector<TenantStatus> tenants;
  tenants.reserve(statuses.size());
  for (auto& [name, status] : statuses) tenants.push_back(std::move(status));
  return tenants;
}

Runtime::PeerAdmission Runtime::admit_peer(std::string_view peer_name) {
  if (std::shared_ptr<PeerLink> link = find_link(peer_name)) return {.link = std::move(link)};
  PeerGroupState& state = get_group(peer_name);
  const std::string_view tenant_name = get_certificate_name(peer_name);
  const bool is_client = tenant_name != peer_name;
  flow::TenantRegistry& registry = *state.peer_settings.tenants;
  const TenantLimits limits = is_client ? registry.get_limits(tenant_name) : TenantLimits();
  PeerAdmission admission;
  std::optional<std::string> victim;
  if (state.tenants.count_clients(tenant_name) >= limits.max_sessions) {
    // The session of a process that has crashed must not lock its successor out for session_timeout.
    victim = state.tenants.find_oldest_client(tenant_name, [this](std::string_view name) {
      table_mutex_.assume_locked();
      return find_link(name)->inspect_peer(std::mem_fn(&session::Peer::is_disconnected));
    });
    if (!victim) {
      registry.record_refusal(*registry.acquire_tenant(tenant_name));
      return {
          .refusal = wire::Close::Cause::tenant_limit,
          .limit_description = fmt::format("refused a session of {}, which is at its limit max_sessions ({})",
                                           tenant_name, limits.max_sessions)};
    }
  } else if (state.link_count >= state.group.max_peer_count) {
    if (is_client) victim = state.tenants.choose_victim(peer_name, limits.weight);
    const std::string_view losing_name = victim ? get_certificate_name(*victim) : tenant_name;
    ++refused_peer_count_;
    admission.limit_description =
        fmt::format("{} a session of {}, which has {} of the {} sessions (max_peer_count) of its peer group",
                    victim ? "evicted" : "refused", losing_name, state.tenants.count_clients(losing_name),
                    state.group.max_peer_count);
    if (!victim) return admission;
  }
  if (victim) {
    state.tenants.remove_client(*victim);
    --state.link_count;
    find_link(*victim)->change_identity(std::nullopt, ResetReason::evicted);
  }
  admission.link = create_link(peer_name);
  if (admission.link && is_client) state.tenants.add_client(peer_name, limits.weight);
  return admission;
}

}  // namespace seqlink::detail
