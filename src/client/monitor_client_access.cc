// MonitorClient's calls for grants, quotas and revoked certificates.
#include <fmt/core.h>

#include "client/monitor_client_state.h"
#include "client/quota_table.h"

namespace seqlink {

using client::proto::Request;
using client::proto::Response;

Result<void> MonitorClient::add_grant(const Grant& grant) {
  Request request;
  client::proto::Grant& body = *request.mutable_change_access()->mutable_add_grant();
  body.set_name(grant.name);
  body.set_prefix(grant.prefix);
  body.set_can_write(grant.can_write);
  SEQLINK_RETURN_IF_ERROR(client::call_leader(*state_->router, std::move(request)));
  return {};
}

Result<void> MonitorClient::remove_grant(const std::string& name, const std::string& prefix) {
  Request request;
  client::proto::Grant& body = *request.mutable_change_access()->mutable_remove_grant();
  body.set_name(name);
  body.set_prefix(prefix);
  const Result<Response> response = client::call_leader(*state_->router, std::move(request));
  SEQLINK_RETURN_IF_ERROR(response);
  if (response->is_applied()) return {};
  return make_error(ErrorCode::not_found, fmt::format("{} has no grant for the prefix \"{}\"", name, prefix));
}

Result<void> MonitorClient::revoke_certificate(const RevokedCertificate& certificate) {
  Request request;
  client::proto::Revocation& body = *request.mutable_change_access()->mutable_revoke_certificate();
  body.set_key_fingerprint(certificate.key_fingerprint);
  body.set_name(certificate.name);
  SEQLINK_RETURN_IF_ERROR(client::call_leader(*state_->router, std::move(request)));
  state_->router->add_revoked_key(certificate.key_fingerprint);
  return {};
}

Result<void> MonitorClient::set_quota(const Quota& quota) {
  Request request;
  *request.mutable_change_access()->mutable_set_quota() = client::encode_quota(quota);
  SEQLINK_RETURN_IF_ERROR(client::call_leader(*state_->router, std::move(request)));
  return {};
}

Result<void> MonitorClient::remove_quota(const std::string& name) {
  Request request;
  request.mutable_change_access()->mutable_remove_quota()->set_name(name);
  const Result<Response> response = client::call_leader(*state_->router, std::move(request));
  SEQLINK_RETURN_IF_ERROR(response);
  if (response->is_applied()) return {};
  return make_error(ErrorCode::not_found, fmt::format("no quota is set for {}", name));
}

Result<QuotaList> MonitorClient::list_quotas() {
  Request request;
  request.mutable_list_quotas();
  const Result<Response> response = client::call_leader(*state_->router, std::move(request));
  SEQLINK_RETURN_IF_ERROR(response);
  QuotaList list;
  for (const auto& quota : response->access_policy().quotas())
    list.quotas.push_back(client::decode_quota(quota));
  for (const auto& usage : response->quota_usages()) {
    list.usages.push_back({usage.quota().name(), usage.stored_bytes(), usage.result_bytes(),
                           usage.lease_count(), usage.watch_count(), client::decode_quota(usage.quota())});
  }
  return list;
}

Result<AccessPolicy> MonitorClient::get_access_policy() {
  Request request;
  request.mutable_get_access();
  const Result<Response> response = client::call_leader(*state_->router, std::move(request));
  SEQLINK_RETURN_IF_ERROR(response);
  AccessPolicy policy;
  for (const auto& grant : response->access_policy().grants()) {
    policy.grants.push_back({grant.name(), grant.prefix(), grant.can_write()});
  }
  for (const auto& revocation : response->access_policy().revocations()) {
    policy.revoked_certificates.push_back({revocation.key_fingerprint(), revocation.name()});
  }
  return policy;
}

}  // namespace seqlink
