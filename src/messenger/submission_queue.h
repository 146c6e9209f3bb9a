// The sends and confirmations that have succeeded on a session, and that its Peer has not seen yet. Sans-I/O,
// and guarded by the link's mutex.
//
// A send changes about 20 cache lines of a session, and a submission only those of this queue. So another
// shard submits, and the owner applies a batch of submissions when it flushes.
//
// A submission cannot be told from a direct send, because of two rules:
// - Whoever uses the Peer calls apply_submissions after taking the mutex, so submissions keep their order,
// and
//   precede any later send, reset or query.
// - It calls update_reservations before releasing the mutex. That copies the next sequence numbers and call
//   ID, and reserves the capacity that each open channel may use. A message beyond that goes to the Peer,
//   which can refuse it.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "messenger/session_handle.h"

namespace seqlink::detail {

class SubmissionQueue {
 public:
  // Allows submissions from the next update_reservations on. `session` is the Peer's current one.
  void open_channel(SessionHandle& session, Channel channel) {
    session_ = &session;
    open_channels_ |= 1U << channel;
  }
  // Also frees the queue's memory. Precondition: the submissions have been applied.
  void close_channels();
  [[nodiscard]] bool is_open() const { return session_ != nullptr; }
  [[nodiscard]] bool is_open_for(const SessionHandle& session) const { return session_ == &session; }

  [[nodiscard]] bool can_submit(const SessionHandle& session, const Message& message) const {
    return is_open_for(session) && message.channel < kChannelCount &&
           flow::get_message_cost(message) <= reserved_bytes_[message.channel] &&
           (message.min_map_epoch.value == 0 || is_map_epoch_supported_);
  }
  // Precondition: can_submit.
  [[nodiscard]] SequenceNumber submit_message(const Message& message);
  // Moves from `callback`. Precondition: can_submit, and a reply to `request` has a higher channel to use.
  [[nodiscard]] session::CallId submit_call(const Message& request, TimePoint deadline,
                                            CallCallback& callback,
                                            std::weak_ptr<const flow::MessageSource> source);
  // Precondition: is_open_for the message's session.
  void submit_release(Channel channel, SequenceNumber sequence, session::ReleasedBy released_by) {
    releases_.push_back({sequence, channel, released_by});
  }

  // Precondition: is_open.
  void apply_submissions(session::Peer& peer);
  void update_reservations(session::Peer& peer);

 private:
  struct Send {
    Message message;
    CallCallback callback;  // Empty unless the message is a call's request.
    std::weak_ptr<const flow::MessageSource> source;
    bool is_new_work = false;  // No message handler has sent it.
  };
  struct Release {
    SequenceNumber sequence;
    Channel channel;
    session::ReleasedBy released_by;
  };

  void apply_send(session::Peer& peer, Send& send);

  SessionHandle* session_ = nullptr;
  std::vector<Send> sends_;
  std::array<std::uint16_t, kChannelCount> reserved_bytes_{};
  session::CallId last_call_id_;
  std::vector<Release> releases_;
  std::uint8_t open_channels_ = 0;  // A bitmask.
  bool is_map_epoch_supported_ = false;
  std::array<SequenceNumber, kChannelCount> last_sequences_{};
};

}  // namespace seqlink::detail
