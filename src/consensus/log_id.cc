#include "consensus/log_id.h"

#include <charconv>

#include "consensus/membership.h"

namespace seqlink::consensus {

Payload encode_log_id(LogId id) { return Payload::adopt_string(kLogIdTag + std::to_string(id.value)); }

LogId decode_log_id(const Entry& first_entry) {
  // A forced recovery of empty logs starts with its fork, whose term comes from the clock.
  if (is_membership_entry(first_entry)) return {first_entry.term.value};
  const std::string_view text = first_entry.data.get_text();
  LogId id;
  if (is_log_id_entry(first_entry)) std::from_chars(text.data() + 1, text.data() + text.size(), id.value);
  return id;
}

}  // namespace seqlink::consensus
