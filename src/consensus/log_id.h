// The identity of a log, which separates two clusters that have started from copies of one unused disk.
// Stateless.
//
// The leader of an empty log draws the ID, and puts it in entry 1. It accepts no proposal until that entry is
// committed. So a disk that holds a client's write knows its ID to be committed, and ignores every monitor
// with another. A log whose ID is not committed holds no write, and may be discarded.
#pragma once

#include "consensus/types.h"

namespace seqlink::consensus {

// 0 for a log that release 0.2.0 or earlier started, or may have to join. That one is always committed.
using LogId = Counter<struct LogIdTag>;

// The first byte of the entry that holds the ID. No other entry may start with it.
inline constexpr char kLogIdTag = 'I';

enum class LogState : std::uint8_t { empty, uncommitted, committed };

struct LogIdentity {
  LogState state = LogState::empty;
  LogId id;

  [[nodiscard]] bool is_committed() const { return state == LogState::committed; }
  // Whether this log cannot be a prefix of one with the ID `other`.
  [[nodiscard]] bool differs_from(LogId other) const { return state != LogState::empty && id != other; }
  [[nodiscard]] bool conflicts_with(const LogIdentity& other) const {
    return is_committed() && other.is_committed() && id != other.id;
  }
};

[[nodiscard]] Payload encode_log_id(LogId id);
[[nodiscard]] inline bool is_log_id_entry(const Entry& entry) {
  return entry.index.value == 1 && entry.data.get_text().starts_with(kLogIdTag);
}
// The ID of the log that starts with `first_entry`.
[[nodiscard]] LogId decode_log_id(const Entry& first_entry);

}  // namespace seqlink::consensus
