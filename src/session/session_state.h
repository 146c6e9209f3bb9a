// The queues and counters of one session. Only its Peer changes them, and they are guarded like it.
#pragma once

#include <array>
#include <optional>

#include "common/ring_queue.h"
#include "seqlink/status.h"

namespace seqlink::session {

// Invariant: confirmed <= started <= get_last_accepted().
struct SendQueue {
  RingQueue<Message> messages;  // Sequence numbers from confirmed + 1.
  SequenceNumber confirmed;
  SequenceNumber started;        // The highest one of which any connection has carried a byte.
  SequenceNumber ack_requested;  // The highest one for which the application waits.

  [[nodiscard]] SequenceNumber get_last_accepted() const { return {confirmed.value + messages.size()}; }
};

// Invariant: delivered <= dispatched <= get_received().
struct Inbox {
  struct Entry {
    Message message;  // Moved out at dispatch.
    bool is_released = false;
    std::size_t cost = 0;
  };

  RingQueue<Entry> entries;  // Sequence numbers from delivered + 1.
  SequenceNumber delivered;
  SequenceNumber dispatched;
  SequenceNumber head_at_tick;  // The first undelivered message at the last tick, or 0.
  bool is_paused = false;
  bool is_paused_after_refusal = false;  // A dependent send was refused just before the pause.

  [[nodiscard]] SequenceNumber get_received() const { return {delivered.value + entries.size()}; }
  [[nodiscard]] bool can_dispatch_on_receipt() const { return entries.empty() && !is_paused; }
  [[nodiscard]] bool has_undispatched() const { return dispatched < get_received(); }
};

struct SessionState {
  struct ChannelState {
    SendQueue send_queue;
    Inbox inbox;
  };

  std::optional<ResetReason> reset_reason;
  bool is_observed = false;        // The application has, or had, a handle.
  bool has_lost_messages = false;  // The reset left messages unconfirmed.
  bool has_writable_event = false;
  bool has_dependent_writable_event = false;
  bool has_connection_event = false;
  Channel channel_count = 1;  // Channels from this one on have never been used, so loops skip them.
  Channel next_dispatch_channel = 0;
  Incarnation peer_incarnation;  // 0 while the handle is unbound.
  std::array<ChannelState, kChannelCount> channels;
  ConnectionChange connection;
};

}  // namespace seqlink::session
