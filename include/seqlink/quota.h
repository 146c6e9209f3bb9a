// The limits of a tenant, which is a certificate name. They never apply to admin.*.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace seqlink {

inline constexpr std::uint64_t kDefaultQuotaBytes = std::uint64_t{128} << 20;
inline constexpr std::size_t kStoredKeyOverheadBytes = 128;  // Counts for each key, with its value.
// The monitors keep the result of a transaction with gets for a retry. A tenant's results may have max_bytes
// together, apart from its keys, and always this much.
inline constexpr std::uint64_t kMinResultQuotaBytes = std::uint64_t{2} << 20;

// Applies to each matching name separately. Each limit comes from the most specific quota that sets it: the
// exact name, then the longest pattern, then the default. A call that would exceed a limit fails with
// resource_exhausted.
struct Quota {
  std::string name;                            // A certificate name, or the start of one followed by "*".
  std::optional<std::uint64_t> max_bytes{};    // Of its keys and values. Default: kDefaultQuotaBytes.
  std::optional<std::uint64_t> max_leases{};   // Default: kMaxLeasesPerName.
  std::optional<std::uint64_t> max_watches{};  // Of all its clients. Default: kMaxWatchesPerClient.
  // Each daemon applies these as its TenantLimits, about a second after a change. Each monitor applies the
  // first two. Defaults: a weight of 1, and no limit.
  std::optional<std::uint64_t> weight{};
  std::optional<std::uint64_t> max_sessions{};
  std::optional<std::uint64_t> max_requests{};
  std::optional<std::uint64_t> max_request_bytes{};

  friend bool operator==(const Quota&, const Quota&) = default;
};

struct QuotaUsage {
  std::string name;
  std::uint64_t stored_bytes = 0;  // Of the keys that this name has written last.
  std::uint64_t result_bytes = 0;  // Of its stored transaction results.
  std::uint64_t lease_count = 0;
  std::uint64_t watch_count = 0;
  Quota limits;  // Those that apply to it, including the defaults.
};

struct QuotaList {
  std::vector<Quota> quotas;
  std::vector<QuotaUsage> usages;  // Sorted by name.
};

}  // namespace seqlink
