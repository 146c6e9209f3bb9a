// The messages of one session that wait for space in their channel's queue, and what ends with them. Guarded
// like its Peer, whose rules are in peer_calls.cc.
#pragma once

#include <list>
#include <vector>

#include "session/call_table.h"

namespace seqlink::session {

// What a deferred message holds of the received message for which it was sent, which belongs to another Peer.
// A Peer never destroys a hold. It returns each one in its Completions, and the host ends it without a lock.
struct DeferralHolds {
  std::shared_ptr<void> pause;         // Of that message's channel.
  std::shared_ptr<void> confirmation;  // Delays that message's release.
};

// How far a deferred message may take the send queues beyond their limit. Only a thread that cannot wait
// needs to.
enum class Overdraft : std::uint8_t {
  none,
  one_message,
  unlimited,  // For the handler of a lower channel. The host then calls DeferralGate::extend_closure.
};

// What a sender does after a refusal. `by_waiting`: it blocks until the writable event, so a refusal loses no
// work. `unneeded`: Peer::reserve_send_capacity has ruled one out.
enum class Retry : std::uint8_t { when_writable, by_waiting, by_deferral, unneeded };

struct DeferredMessage {
  Message message;
  DeferralHolds holds;
  std::uint64_t ticket = 0;  // Grows within a session.
  // The call has left only this entry, which stops later messages until the application has been told.
  bool is_withdrawn = false;
};

struct DeferredQueue {
  std::list<DeferredMessage> messages;
  std::size_t call_count = 0;          // Calls that are not withdrawn.
  std::uint64_t unpaused_ticket = 0;   // The newest message when the peer was last found stalled.
  std::vector<CallId> overdue_calls;   // Their deadline passed while a withdrawn call was first.
  std::uint64_t refusal_ticket = 0;    // The newest message when this queue refused a sender, or 0.
  std::uint64_t compacted_ticket = 0;  // The newest message that a PayloadCompactor has passed.
  bool is_senders_turn = false;        // The messages up to that one have been accepted.

  [[nodiscard]] bool is_first_withdrawn() const { return !messages.empty() && messages.front().is_withdrawn; }
};

struct Deferrals {
  std::array<DeferredQueue, kChannelCount> queues;
  std::map<CallId, std::list<DeferredMessage>::iterator> calls;
  std::size_t withdrawn_count = 0;  // Entries with is_withdrawn.
};

// A call that has ended without an answer.
struct FailedCall {
  CallId id;
  CallCallback callback;
  ErrorCode error = ErrorCode::timed_out;
  bool is_never_sent = false;  // The host then calls Peer::finish_withdrawal after the callback.
};

using Holds = std::vector<std::shared_ptr<void>>;

// The host runs the callbacks in order, and then ends the holds.
struct Completions {
  std::vector<FailedCall> failed_calls;
  Holds holds;        // Of messages that were not sent. The application must first learn of that.
  Holds ended_holds;  // These need no handler before their end.

  [[nodiscard]] bool is_empty() const { return failed_calls.empty() && holds.empty() && ended_holds.empty(); }
};

}  // namespace seqlink::session
