#include "map/blocklist_operations.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "common/client_id.h"
#include "common/result.h"
#include "seqlink/lease.h"

namespace seqlink::map {
namespace {

using proto::AdminRequest;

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

// Whether `client_id` fits beside `entry_count` entries, which are in `lists`. One tenant's entries must not
// keep others from fencing.
Result<void> check_limits(std::string_view client_id, std::size_t entry_count,
                          std::initializer_list<const BlocklistEntries*> lists) {
  if (entry_count < kMaxBlocklistEntryCount / 2) return {};
  std::size_t name_count = 0;
  for (const BlocklistEntries* entries : lists)
    name_count += count_entries_of_name(*entries, client_id.substr(0, client_id.find('@') + 1));
  const std::size_t max_count =
      name_count < kReservedBlocklistEntriesPerName ? kMaxBlocklistEntryCount : kMaxBlocklistEntryCount / 2;
  if (entry_count < max_count) return {};
  return make_error(
      ErrorCode::resource_exhausted,
      fmt::format("the blocklist has reached {} entries, its limit for {}", max_count, client_id));
}

bool supports_take_over(const MapEntry& entry) {
  constexpr std::array kEarlierReleases = {"0.1.", "0.2.", "0.3.", "0.4.", "0.5."};
  const auto has_release = [&](const char* prefix) { return entry.version.starts_with(prefix); };
  return entry.state == DaemonState::retired ||
         (!entry.version.empty() && std::ranges::none_of(kEarlierReleases, has_release));
}

}  // namespace

std::vector<std::string_view> list_client_ids(const AdminRequest& request) {
  if (request.operation() == AdminRequest::CHANGE_BLOCKLIST) return {request.key()};
  if (request.operation() != AdminRequest::TAKE_OVER) return {};
  return {request.client_ids().begin(), request.client_ids().end()};
}

Result<void> validate_blocklist_request(const AdminRequest& request) {
  const std::vector<std::string_view> client_ids = list_client_ids(request);
  if (request.operation() == AdminRequest::TAKE_OVER &&
      (client_ids.empty() || request.duration_ms() == 0 ||
       std::max<std::size_t>(client_ids.size(), request.lease_ids().size()) > kMaxTakeOverLockCount)) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("a take-over has {} client_ids, {} lease_ids and duration_ms {}, expected 1 "
                    "to {}, at most as many, and more than 0",
                    client_ids.size(), request.lease_ids().size(), request.duration_ms(),
                    kMaxTakeOverLockCount));
  }
  for (const std::string_view id : client_ids)
    SEQLINK_RETURN_IF_ERROR(validate_blocklist_change(id, request.duration_ms()));
  return {};
}

Result<void> check_not_fenced(const Blocklist& blocklist, const BlocklistEntries& changes,
                              std::string_view peer_name) {
  if (blocklist.get_entries().empty() && changes.empty()) return {};
  const ClientId id = get_client_id(peer_name);
  const auto change = changes.find(id);
  if (blocklist.find_entry(id) == nullptr && (change == changes.end() || is_removal(change->second)))
    return {};
  return make_error(ErrorCode::fenced, fmt::format("the client {} is on the blocklist", id));
}

Result<void> check_take_over_support(const DaemonMap& map) {
  constexpr std::size_t kMaxListedCount = 3;
  std::vector<std::string_view> names;
  std::size_t count = 0;
  for (const auto& [name, entry] : map.get_entries()) {
    if (!supports_take_over(entry) && ++count <= kMaxListedCount) names.push_back(name);
  }
  if (count == 0) return {};
  return make_error(
      ErrorCode::unavailable,
      fmt::format("a take-over needs release 0.6.0 on every daemon; upgrade or retire {}{}",
                  fmt::join(names, ", "),
                  count > kMaxListedCount ? fmt::format(" and {} more", count - kMaxListedCount) : ""));
}

// While another daemon is that old, no take-over has passed, or this rule would have kept that one out.
bool is_boot_excluded(const DaemonMap& map, const EpochChanges& changes, const MapEntry& entry) {
  const auto is_current = [](const auto& item) { return supports_take_over(item.second); };
  return !supports_take_over(entry) &&
         (!map.get_blocklist().get_entries().empty() || !changes.blocklist.empty()) &&
         std::ranges::all_of(map.get_entries(), is_current);
}

Result<bool> add_blocklist_changes(const DaemonMap& map, const AdminRequest& request, EpochChanges& changes) {
  const BlocklistEntries& entries = map.get_blocklist().get_entries();
  const Duration duration = std::chrono::milliseconds(request.duration_ms());
  BlocklistEntries own_changes;
  std::size_t addition_count = changes.blocklist_addition_count;
  for (const std::string_view id : list_client_ids(request)) {
    BlocklistEntry change{ClientId(id), duration, map.get_epoch().get_next()};
    const auto entry = entries.find(id);
    const auto earlier_change = changes.blocklist.find(id);
    if (is_removal(change)) {
      if (entry == entries.end()) continue;
    } else if (earlier_change != changes.blocklist.end() || entry != entries.end()) {
      // Another caller relies on its duration.
      const BlocklistEntry& known =
          (earlier_change != changes.blocklist.end() ? earlier_change : entry)->second;
      change.duration = std::max(duration, known.duration);
    } else if (!own_changes.contains(id)) {
      SEQLINK_RETURN_IF_ERROR(
          check_limits(id, entries.size() + addition_count++, {&entries, &changes.blocklist, &own_changes}));
    }
    // A repetition would only add an event.
    if (earlier_change == changes.blocklist.end() || earlier_change->second != change)
      own_changes[change.client_id] = change;
  }
  for (const auto& [id, change] : own_changes) changes.blocklist[id] = change;
  changes.blocklist_addition_count = addition_count;
  return !own_changes.empty();
}

}  // namespace seqlink::map
