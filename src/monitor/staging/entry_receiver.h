// A follower's staged entries. See entry_sender.h. Sans-I/O, and owned by the node's thread.
//
// It may drop an entry at any time, so it bounds its memory by itself.
#pragma once

#include <map>

#include "monitor/peer_protocol.h"

namespace seqlink::monitor {

class EntryReceiver {
 public:
  // Exceeds what a leader stages, holds in appends and keeps unused. The least recently used entry goes
  // first.
  static constexpr std::size_t kMaxStagedBytes = std::size_t{192} << 20;
  static constexpr Duration kLifetime = std::chrono::seconds(60);  // After an entry's last fragment.

  // Errors: protocol_error.
  [[nodiscard]] Result<void> handle_fragment(const Message& message, TimePoint now);
  [[nodiscard]] proto::StagingRound answer_query(proto::StagingRound query) const;
  // Moves the staged entries into the append. Empty if one is missing. Errors: protocol_error.
  [[nodiscard]] Result<std::optional<consensus::PeerMessage>> take_append(const Message& message);
  void discard_expired_entries(TimePoint now);

 private:
  struct StagedEntry {
    PayloadBuffer buffer;
    std::size_t size_bytes = 0;
    std::size_t received_bytes = 0;
    TimePoint use_time;
  };
  using Entries = std::map<std::uint64_t, StagedEntry>;

  Entries::iterator erase_entry(Entries::iterator entry);

  Entries entries_;
  std::size_t staged_bytes_ = 0;
};

}  // namespace seqlink::monitor
