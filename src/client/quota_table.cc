#include "client/quota_table.h"

#include <fmt/format.h>

#include <algorithm>

namespace seqlink::client {
namespace {

const QuotaField* find_field(std::uint32_t id) {
  const auto* field = std::ranges::find(kQuotaFields, id, &QuotaField::id);
  return field == kQuotaFields.end() ? nullptr : field;
}

TenantLimits convert_to_tenant_limits(const Quota& quota) {
  return {.weight = static_cast<std::uint32_t>(quota.weight.value_or(1)),
          .max_sessions = quota.max_sessions.value_or(TenantLimits::kUnlimited),
          .max_requests = quota.max_requests.value_or(TenantLimits::kUnlimited),
          .max_request_bytes = quota.max_request_bytes.value_or(TenantLimits::kUnlimited)};
}

}  // namespace

proto::Quota encode_quota(const Quota& quota) {
  proto::Quota encoded;
  encoded.set_name(quota.name);
  for (const QuotaField& field : kQuotaFields) {
    const std::optional<std::uint64_t>& value = quota.*field.member;
    if (!value) continue;
    proto::Quota::Limit& limit = *encoded.add_limits();
    limit.set_id(field.id);
    limit.set_value(*value);
  }
  return encoded;
}

Quota decode_quota(const proto::Quota& encoded) {
  Quota quota{.name = encoded.name()};
  for (const proto::Quota::Limit& limit : encoded.limits()) {
    if (const QuotaField* field = find_field(limit.id())) quota.*field->member = limit.value();
  }
  return quota;
}

Result<void> validate_quota_limits(const proto::Quota& encoded) {
  if (encoded.limits().empty())
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("the quota of {} sets no limit", encoded.name()));
  for (const proto::Quota::Limit& limit : encoded.limits()) {
    const QuotaField* field = find_field(limit.id());
    if (field == nullptr)
      return make_error(ErrorCode::invalid_argument, fmt::format("quota limit {} is unknown", limit.id()));
    if (limit.value() < field->minimum || limit.value() > field->maximum) {
      return make_error(ErrorCode::invalid_argument,
                        fmt::format("{} {} must be from {} to {}", field->name, limit.value(), field->minimum,
                                    field->maximum));
    }
  }
  return {};
}

bool has_messenger_limit(const proto::Quota& encoded) {
  const Quota quota = decode_quota(encoded);
  return quota.weight || quota.max_sessions || quota.max_requests || quota.max_request_bytes;
}

void merge_quota(Quota& quota, const Quota& change) {
  quota.name = change.name;
  for (const QuotaField& field : kQuotaFields) {
    if (change.*field.member) quota.*field.member = change.*field.member;
  }
}

std::string describe_quota_limits(const Quota& quota) {
  std::vector<std::string> parts;
  for (const QuotaField& field : kQuotaFields) {
    if (const auto& value = quota.*field.member) parts.push_back(fmt::format("{} = {}", field.name, *value));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

QuotaTable::QuotaTable(const google::protobuf::RepeatedPtrField<proto::Quota>& quotas) {
  Quota defaults{.name = "*"};
  for (const QuotaField& field : kQuotaFields) defaults.*field.member = field.default_value;
  quotas_by_name_prefix_.emplace("", std::move(defaults));
  std::map<std::string_view, const proto::Quota*> patterns;  // A prefix precedes its extensions.
  for (const proto::Quota& quota : quotas) {
    const std::string_view name = quota.name();
    if (name.ends_with('*')) patterns[name.substr(0, name.size() - 1)] = &quota;
  }
  const auto inherit_limits = [this](std::string_view name, const proto::Quota& quota) {
    Quota limits = get_pattern_limits(name);
    merge_quota(limits, decode_quota(quota));
    return limits;
  };
  for (const auto& [prefix, quota] : patterns)
    quotas_by_name_prefix_.insert_or_assign(std::string(prefix), inherit_limits(prefix, *quota));
  for (const proto::Quota& quota : quotas) {
    if (!quota.name().ends_with('*'))
      quotas_by_name_.emplace(quota.name(), inherit_limits(quota.name(), quota));
  }
}

const Quota& QuotaTable::get_limits(std::string_view certificate_name) const {
  const auto exact = quotas_by_name_.find(certificate_name);
  return exact != quotas_by_name_.end() ? exact->second : get_pattern_limits(certificate_name);
}

TenantLimitTable QuotaTable::make_tenant_limits() const {
  TenantLimitTable table;
  const auto add_if_different = [&](const Quota& quota, const Quota& inherited) {
    const PeerRole role = get_peer_role(quota.name);
    const TenantLimits limits = convert_to_tenant_limits(quota);
    if (role != PeerRole::admin && role != PeerRole::monitor && limits != convert_to_tenant_limits(inherited))
      table.emplace(quota.name, limits);
  };
  for (const auto& [name, quota] : quotas_by_name_) add_if_different(quota, get_pattern_limits(name));
  for (const auto& [prefix, quota] : quotas_by_name_prefix_)
    add_if_different(quota,
                     prefix.empty() ? Quota() : get_pattern_limits(prefix.substr(0, prefix.size() - 1)));
  if (!table.empty()) table.insert({{"admin.*", {}}, {"monitor.*", {}}});
  return table;
}

const Quota& QuotaTable::get_pattern_limits(std::string_view certificate_name) const {
  // The longest prefix of a name is also one of the last key that is not above it.
  for (;;) {
    const auto& [prefix, quota] = *std::prev(quotas_by_name_prefix_.upper_bound(certificate_name));
    if (certificate_name.starts_with(prefix)) return quota;
    certificate_name = {certificate_name.begin(), std::ranges::mismatch(certificate_name, prefix).in1};
  }
}

}  // namespace seqlink::client
