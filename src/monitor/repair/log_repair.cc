#include "monitor/repair/log_repair.h"

#include <algorithm>

#include "common/result.h"
#include "monitor/state/log_replay.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

using consensus::IndexRange;
using consensus::LogIndex;
using consensus::Position;

class LogRepairPlanner {
 public:
  LogRepairPlanner(LogStorage& log, consensus::LogMetadata metadata, const consensus::AppliedState& store)
      : log_(log), metadata_(std::move(metadata)), store_(store) {}

  Result<LogRepair> plan_repair(bool may_leave_store_behind) {
    SEQLINK_RETURN_IF_ERROR(find_holes());
    if (damage_.is_end_lost && !is_lost_end_harmless()) metadata_.is_abstaining = true;
    const LogIndex prefix_end = get_prefix_end();
    if (is_store_behind_ || prefix_end < metadata_.last_index) {
      // No peer can replace the store of an only member, so it waits only for its own store's files.
      if (may_leave_store_behind && (is_store_behind_ || !only_member_index_) && metadata_.is_initialized &&
          !metadata_.is_abstaining && !metadata_.committed_state.empty()) {
        const Result<std::optional<Position>> base = find_base_after_holes();
        SEQLINK_RETURN_IF_ERROR(base);
        if (*base && (*base)->index <= get_commit_index()) {
          metadata_.base = **base;
          return LogRepair{metadata_, prefix_end};
        }
      }
      discard_entries_after(prefix_end);
    }
    return attach_to_store().map([this] { return LogRepair{metadata_, {}}; });
  }

 private:
  [[nodiscard]] LogIndex get_commit_index() const {
    return std::max(metadata_.base.index, metadata_.settled_index.value_or(LogIndex{}));
  }

  Result<Position> read_position(LogIndex index) {
    if (index == metadata_.base.index) return metadata_.base;
    return log_.read_entries({index, index}, 1).map([](const auto& entries) {
      return entries.front().get_position();
    });
  }

  Result<consensus::Membership> read_last_membership() {
    consensus::Membership last = metadata_.initial_membership;
    const auto adopt_if_later = [&last](const std::optional<consensus::Membership>& membership) {
      if (membership && membership->index >= last.index) last = *membership;
    };
    adopt_if_later(store_.membership);
    adopt_if_later(decode_committed_state(metadata_).value_or(consensus::AppliedState{}).membership);
    for (const IndexRange& range : list_readable_ranges(log_, metadata_)) {
      SEQLINK_RETURN_IF_ERROR(visit_log(log_, range, [&](const auto& entries) -> Result<void> {
        for (const consensus::Entry& entry : entries) {
          if (is_membership_entry(entry)) adopt_if_later(consensus::decode_membership(entry.data.get_text()));
        }
        return {};
      }));
    }
    return last;
  }

  Result<void> find_holes() {
    const Result<consensus::Membership> membership = read_last_membership();
    SEQLINK_RETURN_IF_ERROR(membership);
    if (membership->members.size() == 1) only_member_index_ = membership->index;
    std::vector<IndexRange> ranges = damage_.unverified_ranges;
    // No other leader replaces the entries of an only member.
    std::erase_if(
        ranges, [this](IndexRange range) { return only_member_index_ && range.first > *only_member_index_; });
    ranges.insert(ranges.end(), damage_.missing_ranges.begin(), damage_.missing_ranges.end());
    std::ranges::sort(ranges, {}, &IndexRange::first);
    for (const IndexRange& range : ranges) {
      if (holes_.empty() || range.first > holes_.back().last.get_next()) holes_.push_back(range);
      holes_.back().last = std::max(holes_.back().last, range.last);
    }
    return {};
  }

  // An only member has promised nothing to a peer, and makes the record of its log's end durable before it
  // confirms a write.
  [[nodiscard]] bool is_lost_end_harmless() const {
    return only_member_index_ && damage_.recorded_last_index &&
           *damage_.recorded_last_index <= std::max(metadata_.last_index, applied_.index);
  }

  // The last index that the store reaches without crossing a hole.
  [[nodiscard]] LogIndex get_prefix_end() const {
    if (is_store_behind_) return applied_.index;
    const auto hole = std::ranges::upper_bound(holes_, applied_.index, {}, &IndexRange::last);
    return std::max(applied_.index,
                    hole != holes_.end() ? LogIndex{hole->first.value - 1} : metadata_.last_index);
  }

  // The lowest known position that no hole follows. Terms never decrease along a log, so a hole has a known
  // term if its neighbors have the same one.
  Result<std::optional<Position>> find_base_after_holes() {
    if (holes_.empty()) return metadata_.base;
    const IndexRange hole = holes_.back();
    const Result<Position> previous = read_position({hole.first.value - 1});
    SEQLINK_RETURN_IF_ERROR(previous);
    std::optional<Position> next;
    if (hole.last < metadata_.last_index) {
      const Result<Position> position = read_position(hole.last.get_next());
      SEQLINK_RETURN_IF_ERROR(position);
      next = *position;
    }
    if (previous->term == (next ? next->term : metadata_.term)) return Position{previous->term, hole.last};
    return next;
  }

  void discard_entries_after(LogIndex index) {
    metadata_.is_abstaining = true;
    metadata_.last_index = index;
    if (metadata_.settled_index > index) metadata_.settled_index = index;
    std::erase_if(holes_, [index](IndexRange hole) { return hole.first > index; });
  }

  // Precondition: the store holds every hole within the bounds.
  Result<void> attach_to_store() {
    if (holes_.empty() && !is_store_behind_) return {};
    if (applied_.index <= metadata_.last_index && !holes_.empty() && applied_.index > holes_.back().last) {
      const Result<Position> position = read_position(applied_.index);
      SEQLINK_RETURN_IF_ERROR(position);
      // Otherwise the log has a deposed leader's entries from there on.
      if (*position == applied_)
        return find_base_after_holes().map([this](const auto& base) { metadata_.base = base.value(); });
    } else if (applied_.index < metadata_.last_index) {
      const Result<Position> next = read_position(applied_.index.get_next());
      SEQLINK_RETURN_IF_ERROR(next);
      // The hole's last entry is known to be the store's only if it was committed, or if one leader wrote
      // both.
      if (only_member_index_ || get_commit_index() >= applied_.index || next->term == applied_.term) {
        metadata_.base = applied_;
        return {};
      }
      discard_entries_after(applied_.index);
    }
    metadata_.base = applied_;
    metadata_.last_index = applied_.index;
    return {};
  }

  LogStorage& log_;
  consensus::LogMetadata metadata_;
  const consensus::AppliedState& store_;
  const Position applied_ = store_.position;
  const bool is_store_behind_ = is_store_behind(applied_, metadata_.base);
  const LogDamage damage_ = log_.get_damage().value_or(LogDamage{});
  std::vector<IndexRange> holes_;              // Ascending, and not adjacent.
  std::optional<LogIndex> only_member_index_;  // Of the last member list, if it has one member.
};

}  // namespace

std::string encode_committed_state(consensus::LogId log_id, const consensus::Membership& membership) {
  // The metadata already holds the initial list.
  return encode_integer(log_id.value) + (membership.index != LogIndex{} ? encode_membership(membership) : "");
}

Result<consensus::AppliedState> decode_committed_state(const consensus::LogMetadata& metadata) {
  std::string_view encoded = metadata.committed_state;
  const auto log_id = consume_integer<std::uint64_t>(encoded);
  const auto membership = consensus::decode_membership(encoded);
  if (!log_id || (!encoded.empty() && !membership))
    return make_error(ErrorCode::corrupt_data, "the log's committed_state is missing or malformed");
  return consensus::AppliedState{.position = metadata.base, .membership = membership, .log_id = {*log_id}};
}

Result<LogRepair> plan_log_repair(LogStorage& log, const consensus::AppliedState& store,
                                  bool may_leave_store_behind) {
  return log.read_metadata().and_then([&](consensus::LogMetadata metadata) {
    return LogRepairPlanner(log, std::move(metadata), store).plan_repair(may_leave_store_behind);
  });
}

std::vector<IndexRange> list_readable_ranges(const LogStorage& log, const consensus::LogMetadata& metadata) {
  std::vector<IndexRange> ranges{{metadata.base.index.get_next(), metadata.last_index}};
  const LogDamage damage = log.get_damage().value_or(LogDamage{});
  for (const IndexRange& missing : damage.missing_ranges) {
    ranges.back().last = {missing.first.value - 1};
    ranges.push_back({missing.last.get_next(), metadata.last_index});
  }
  std::erase_if(ranges, [](IndexRange range) { return range.first > range.last; });
  return ranges;
}

}  // namespace seqlink::monitor
