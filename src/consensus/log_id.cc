#include "consensus/log_id.h"

#include <charconv>

#include "consensus/membership.h"

namespace seqlink::consensus {
namespace {

// A restored log's ID has its first index in these bits, and a part of its backup's digest in the others.
constexpr std::uint64_t kIndexMask = (std::uint64_t{1} << 52) - 1;

}  // namespace

bool LogIdentity::differs_from(LogId other) const {
  const bool is_earlier_restore =
      state == LogState::restored && id < other && (id.value ^ other.value) <= kIndexMask;
  return state != LogState::empty && id != other && !is_earlier_restore;
}

LogId make_restored_log_id(std::uint64_t backup_digest, LogIndex first_index) {
  return {(backup_digest & ~kIndexMask) | (first_index.value & kIndexMask)};
}

LogIdentity make_committed_identity(LogId id, LogIndex last_index) {
  const bool is_restored = id != LogId{} && id == make_restored_log_id(id.value, last_index);
  return {is_restored ? LogState::restored : LogState::committed, id};
}

Payload encode_log_id(LogId id) { return Payload::adopt_string(kLogIdTag + std::to_string(id.value)); }

LogId decode_log_id(const Entry& first_entry) {
  // A forced recovery of empty logs starts with its fork.
  if (const auto membership = decode_membership(first_entry.data.get_text())) {
    const HistoryId id = membership->forks.empty() ? HistoryId{} : membership->forks.front().id;
    return {id != HistoryId{} ? id.value : first_entry.term.value};
  }
  const std::string_view text = first_entry.data.get_text();
  LogId id;
  if (is_log_id_entry(first_entry)) std::from_chars(text.data() + 1, text.data() + text.size(), id.value);
  return id;
}

}  // namespace seqlink::consensus
