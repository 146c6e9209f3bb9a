// A scan of a snapshot together with changes that are still in memory. Stateless.
#pragma once

#include "common/result.h"
#include "monitor/storage/storage.h"

namespace seqlink::monitor {

// Like Snapshot::scan_range. `changes` is an ordered map by key. get_change(mapped_value) returns a pointer
// to the key's new std::optional<std::string>, which is empty for a deletion, or null if the key is
// unchanged.
template <typename Changes, typename GetChange>
[[nodiscard]] Result<void> scan_overlay(const Snapshot& base, const Changes& changes,
                                        const GetChange& get_change, std::string_view start_key,
                                        std::string_view end_key, const RecordVisitor& visitor) {
  auto change = changes.lower_bound(start_key);
  bool should_continue = true;
  const auto visit_changes_before = [&](typename Changes::const_iterator end) {
    for (; should_continue && change != end; ++change) {
      const std::optional<std::string>* value = get_change(change->second);
      if (value != nullptr && *value) should_continue = visitor(change->first, **value);
    }
  };
  SEQLINK_RETURN_IF_ERROR(
      base.scan_range(start_key, end_key, [&](std::string_view key, std::string_view value) {
        visit_changes_before(changes.upper_bound(key));
        const auto own_change = changes.find(key);
        if (should_continue && (own_change == changes.end() || get_change(own_change->second) == nullptr))
          should_continue = visitor(key, value);
        return should_continue;
      }));
  visit_changes_before(end_key.empty() ? changes.end() : changes.lower_bound(end_key));
  return {};
}

}  // namespace seqlink::monitor
