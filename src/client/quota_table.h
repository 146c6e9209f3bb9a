// The limits of a Quota: their stored IDs, names, defaults and ranges, and which ones apply to a name.
#pragma once

#include <array>
#include <map>

#include "client/protocol.pb.h"
#include "seqlink/monitor_client.h"
#include "seqlink/tenant.h"

namespace seqlink::client {

struct QuotaField {
  std::uint32_t id;  // Stored. A new one needs a new feature version.
  const char* name;
  std::optional<std::uint64_t> Quota::* member;
  std::optional<std::uint64_t> default_value;
  std::uint64_t minimum;
  std::uint64_t maximum;
  const char* description;
};

inline constexpr std::array kQuotaFields{
    QuotaField{1, "max_bytes", &Quota::max_bytes, kDefaultQuotaBytes, 0, std::uint64_t{1} << 50,
               "Keys and values in the monitors"},
    QuotaField{2, "max_leases", &Quota::max_leases, kMaxLeasesPerName, 0, kMaxLeaseCount / 2,
               "Leases and locks"},
    QuotaField{3, "max_watches", &Quota::max_watches, kMaxWatchesPerClient, 0, 1 << 20,
               "Watches of all its clients"},
    QuotaField{4, "weight", &Quota::weight, 1, 1, kMaxTenantWeight, "Its share among busy tenants"},
    QuotaField{5, "max_sessions", &Quota::max_sessions, std::nullopt, 0, UINT32_MAX,
               "Sessions with each daemon, and with each monitor"},
    QuotaField{6, "max_requests", &Quota::max_requests, std::nullopt, 0, UINT32_MAX,
               "Unanswered requests on each channel of each daemon"},
    QuotaField{7, "max_request_bytes", &Quota::max_request_bytes, std::nullopt, 0, std::uint64_t{1} << 50,
               "The size of those requests"},
};

[[nodiscard]] proto::Quota encode_quota(const Quota& quota);
// Skips the limits of later releases.
[[nodiscard]] Quota decode_quota(const proto::Quota& encoded);
// Errors: invalid_argument (it has no limit, an unknown one, or one outside its range).
[[nodiscard]] Result<void> validate_quota_limits(const proto::Quota& encoded);
// Whether it sets a member of TenantLimits.
[[nodiscard]] bool has_messenger_limit(const proto::Quota& encoded);
// Copies the limits that `change` sets.
void merge_quota(Quota& quota, const Quota& change);
// Such as "max_bytes = 1000, max_leases = 2".
[[nodiscard]] std::string describe_quota_limits(const Quota& quota);

class QuotaTable {
 public:
  explicit QuotaTable(const google::protobuf::RepeatedPtrField<proto::Quota>& quotas = {});

  // Every limit that has a default is set. The result's name is that of the most specific quota.
  [[nodiscard]] const Quota& get_limits(std::string_view certificate_name) const;
  // For Messenger::set_tenant_limits. Administrators and monitors have no limits in it.
  [[nodiscard]] TenantLimitTable make_tenant_limits() const;

 private:
  [[nodiscard]] const Quota& get_pattern_limits(std::string_view certificate_name) const;

  // Each includes the limits that it inherits.
  std::map<std::string, Quota, std::less<>> quotas_by_name_;
  std::map<std::string, Quota, std::less<>> quotas_by_name_prefix_;  // Always has the empty prefix.
};

}  // namespace seqlink::client
