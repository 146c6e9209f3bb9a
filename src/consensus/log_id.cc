#include "consensus/log_id.h"

#include <charconv>

#include "consensus/membership.h"

namespace seqlink::consensus {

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
