#include "monitor/staging/entry_receiver.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>

#include "client/protocol.h"
#include "common/result.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {

EntryReceiver::Entries::iterator EntryReceiver::erase_entry(Entries::iterator entry) {
  staged_bytes_ -= entry->second.size_bytes;
  return entries_.erase(entry);
}

Result<void> EntryReceiver::handle_fragment(const Message& message, TimePoint now) {
  static_assert(client::kMaxConsensusMessageBytes < kMaxStagedBytes);
  std::string_view metadata = message.metadata.get_text();
  const std::uint64_t id = consume_integer<std::uint64_t>(metadata).value_or(0);
  const std::uint64_t size_bytes = consume_integer<std::uint64_t>(metadata).value_or(0);
  const std::uint64_t offset = consume_integer<std::uint64_t>(metadata).value_or(UINT64_MAX);
  auto found = entries_.find(id);
  if (size_bytes > client::kMaxConsensusMessageBytes || offset >= size_bytes ||
      message.payload.size() > size_bytes - offset ||
      (found != entries_.end() && found->second.size_bytes != size_bytes)) {
    return make_error(ErrorCode::protocol_error,
                      fmt::format("a fragment of {} bytes at offset {} does not fit an entry of {} bytes",
                                  message.payload.size(), offset, size_bytes));
  }
  if (found == entries_.end()) {
    if (offset > 0) return {};
    while (staged_bytes_ + size_bytes > kMaxStagedBytes)
      erase_entry(
          std::ranges::min_element(entries_, {}, [](const auto& item) { return item.second.use_time; }));
    found = entries_.emplace(id, StagedEntry{PayloadBuffer(size_bytes), size_bytes}).first;
    staged_bytes_ += size_bytes;
  }
  StagedEntry& entry = found->second;
  if (offset > entry.received_bytes) return {};  // The next reply makes the leader repeat the gap.
  if (!message.payload.empty())
    std::memcpy(entry.buffer.get_bytes().data() + offset, message.payload.data(), message.payload.size());
  entry.received_bytes = std::max(entry.received_bytes, offset + message.payload.size());
  entry.use_time = now;
  return {};
}

proto::StagingRound EntryReceiver::answer_query(proto::StagingRound query) const {
  for (proto::StagingRound::Progress& progress : *query.mutable_entries()) {
    const auto found = entries_.find(progress.id());
    progress.set_received_bytes(found != entries_.end() ? found->second.received_bytes : 0);
  }
  return query;
}

Result<std::optional<consensus::PeerMessage>> EntryReceiver::take_append(const Message& message) {
  Result<consensus::PeerMessage> append = consensus::decode_message(message.payload);
  SEQLINK_RETURN_IF_ERROR(append);
  bool is_complete = true;
  for (std::string_view references = message.metadata.get_text(); !references.empty();) {
    const auto index = consume_integer<std::uint32_t>(references);
    const auto id = consume_integer<std::uint64_t>(references);
    if (!index || !id || *index >= append->entries.size())
      return make_error(ErrorCode::protocol_error, "a staged append has malformed metadata");
    const auto found = entries_.find(*id);
    if (found == entries_.end() || found->second.received_bytes < found->second.size_bytes) {
      is_complete = false;
      continue;
    }
    append->entries[*index].data = std::move(found->second.buffer).to_payload();
    erase_entry(found);
    if (!is_valid_entry(append->entries[*index]))
      return make_error(ErrorCode::protocol_error, "a staged entry holds a malformed member list");
  }
  return is_complete ? std::optional(std::move(*append)) : std::nullopt;
}

void EntryReceiver::discard_expired_entries(TimePoint now) {
  for (auto entry = entries_.begin(); entry != entries_.end();)
    entry = now - entry->second.use_time >= kLifetime ? erase_entry(entry) : std::next(entry);
}

}  // namespace seqlink::monitor
