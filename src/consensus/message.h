// Messages between replicas, and their encoding. They may be lost, delayed, duplicated or reordered.
// docs/internals/consensus.md gives the meaning of each field for each type.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "consensus/log_id.h"
#include "consensus/membership.h"
#include "seqlink/error.h"

namespace seqlink::consensus {

enum class MessageType : std::uint8_t {
  // Handled in every role.
  probe,
  probe_reply,
  copy,
  copy_reply,
  retain_log,
  confirm,
  confirm_reply,
  // Raft. A recovering monitor ignores these.
  pre_vote,
  pre_vote_reply,
  vote,
  vote_reply,
  append,
  append_reply,
  resign,
};

// Both are the configured list while the sender's disk stores none.
struct MemberLists {
  Membership initial;
  Membership latest;
};

struct PeerMessage {
  MessageType type = MessageType::probe;
  bool is_accepted = false;     // In a confirm_reply: the sender's disk is not stalled.
  bool is_initialized = false;  // False if is_abstaining.
  bool is_abstaining = false;
  bool is_recovering = false;
  bool is_disk_current = false;  // The sender has recovered, or its write marker matched.
  // An append without entries is acknowledged only if this is set. In a confirm: the leader is isolated.
  bool is_reply_requested = false;
  bool is_trimmed = false;  // The sender's log starts at `position`, after what the receiver needs.
  Term term;
  RunId run_id{};
  RunId echoed_run_id{};    // Zero in a request.
  std::uint64_t round = 0;  // Of a confirmation or of a copy request. In `resign`, the successor's ID.
  Position position;
  LogIndex index;
  Generation generation;        // The sender's.
  std::uint64_t origin = 0;     // The fingerprint of the sender's stored initial member list, or 0.
  Registrations registrations;  // In every message that is not Raft's.
  Forks forks;                  // All in the sender's log.
  std::shared_ptr<const MemberLists> lists;  // Set in exactly the probe replies.
  std::vector<Entry> entries;                // They follow `position`.
  LogIdentity log_identity;                  // The sender's.
  Term padded_term;                          // The sender's.
  // In a probe reply: the ID of the RecoveryCommand that holds the sender's log unchanged, or 0.
  HistoryId recovery_id;
  std::optional<MonitorId> first_candidate;  // In a probe reply. See LogMetadata.
  // In an append of a leader that is the only voter: the index of its last member list.
  std::optional<LogIndex> only_voter_list_index;
};

[[nodiscard]] Payload encode_message(const PeerMessage& message);
// Returns protocol_error for malformed bytes. The entries share `payload`'s buffer.
[[nodiscard]] Result<PeerMessage> decode_message(const Payload& payload);

// One line, for traces.
[[nodiscard]] std::string to_string(const PeerMessage& message);

}  // namespace seqlink::consensus
