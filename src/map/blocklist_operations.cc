#include "map/blocklist_operations.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "common/client_id.h"
#include "common/result.h"

namespace seqlink::map {
namespace {

// Counts no further than kReservedBlocklistEntriesPerName.
std::size_t count_entries_of_name(const BlocklistEntries& entries, std::string_view id_prefix) {
  std::size_t count = 0;
  for (auto next = entries.lower_bound(id_prefix);
       next != entries.end() && next->first.starts_with(id_prefix) &&
       count < kReservedBlocklistEntriesPerName;
       ++next)
    ++count;
  return count;
}

// One tenant's entries must not keep others from fencing.
Result<void> check_limits(const BlocklistEntries& entries, const BlocklistEntries& changes,
                          std::string_view client_id) {
  const std::string_view id_prefix = client_id.substr(0, client_id.find('@') + 1);
  const bool has_reserve =
      count_entries_of_name(entries, id_prefix) + count_entries_of_name(changes, id_prefix) <
      kReservedBlocklistEntriesPerName;
  const std::size_t max_count = has_reserve ? kMaxBlocklistEntryCount : kMaxBlocklistEntryCount / 2;
  if (entries.size() + changes.size() < max_count) return {};
  return make_error(
      ErrorCode::resource_exhausted,
      fmt::format("the blocklist has reached {} entries, its limit for {}", max_count, client_id));
}

bool precedes_blocklist(std::string_view version) {
  constexpr std::array kEarlierReleases = {"0.1.", "0.2.", "0.3.", "0.4."};
  return version.empty() || std::ranges::any_of(kEarlierReleases, [&](const char* prefix) {
           return version.starts_with(prefix);
         });
}

// supports_flags is unset after a boot that precedes feature version 2, until the daemon's next status.
bool supports_blocklist(const MapEntry& entry) {
  return entry.supports_flags || entry.state == DaemonState::retired || !precedes_blocklist(entry.version);
}

}  // namespace

Result<void> check_not_fenced(const Blocklist& blocklist, const BlocklistEntries& changes,
                              std::string_view peer_name) {
  if (blocklist.get_entries().empty() && changes.empty()) return {};
  const ClientId id = get_client_id(peer_name);
  const auto change = changes.find(id);
  if (blocklist.find_entry(id) == nullptr && (change == changes.end() || is_removal(change->second)))
    return {};
  return make_error(is_shared_client_id(id) ? ErrorCode::permission_denied : ErrorCode::fenced,
                    fmt::format("the client {} is on the blocklist", id));
}

Result<void> check_blocklist_support(const DaemonMap& map) {
  constexpr std::size_t kMaxListedCount = 3;
  std::vector<std::string_view> names;
  std::size_t count = 0;
  for (const auto& [name, entry] : map.get_entries()) {
    if (!supports_blocklist(entry) && ++count <= kMaxListedCount) names.push_back(name);
  }
  if (count == 0) return {};
  return make_error(
      ErrorCode::unavailable,
      fmt::format("the blocklist needs release 0.5.0 on every daemon; upgrade or retire {}{}",
                  fmt::join(names, ", "),
                  count > kMaxListedCount ? fmt::format(" and {} more", count - kMaxListedCount) : ""));
}

bool is_boot_excluded(const DaemonMap& map, const EpochChanges& changes, const MapEntry& entry) {
  return !supports_blocklist(entry) &&
         (!map.get_blocklist().get_entries().empty() || !changes.blocklist.empty());
}

Result<std::optional<BlocklistEntry>> make_blocklist_change(const DaemonMap& map, const EpochChanges& changes,
                                                            const proto::AdminRequest& request) {
  BlocklistEntry change{request.key(), std::chrono::milliseconds(request.duration_ms()),
                        map.get_epoch().get_next()};
  const BlocklistEntry* entry = map.get_blocklist().find_entry(request.key());
  if (is_removal(change)) return entry != nullptr ? std::optional(change) : std::nullopt;
  if (entry == nullptr) {
    SEQLINK_RETURN_IF_ERROR(
        check_limits(map.get_blocklist().get_entries(), changes.blocklist, request.key()));
  } else {
    change.duration = std::max(change.duration, entry->duration);  // Another caller relies on that.
  }
  return std::optional(change);
}

}  // namespace seqlink::map
