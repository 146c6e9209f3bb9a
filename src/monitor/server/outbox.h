// Sends on one session, and keeps in order, for each channel, the messages that its send queue has no space
// for. The owner serializes all calls, and limits get_backlog_bytes.
#pragma once

#include <array>
#include <bitset>
#include <list>

#include "seqlink/messenger.h"

namespace seqlink::monitor {

class Outbox {
 public:
  explicit Outbox(Session session) : session_(std::move(session)) {}

  void send_message(Message message);
  // Returns false, and keeps nothing, if the message would have to wait. Logs any other refusal.
  [[nodiscard]] bool try_send_message(const Message& message);
  void handle_writable();
  // Discards the backlog, and closes the session so that the peer learns of the loss.
  void close_session();

  [[nodiscard]] const Session& get_session() const { return session_; }
  // Whether the channel has refused a message since the last handle_writable.
  [[nodiscard]] bool is_channel_full(Channel channel) const { return full_channels_[channel]; }
  [[nodiscard]] std::size_t get_backlog_bytes() const { return backlog_bytes_; }

 private:
  [[nodiscard]] bool submit_message(const Message& message);

  Session session_;
  std::array<std::list<Message>, kChannelCount> backlogs_;  // An empty deque would allocate.
  std::bitset<kChannelCount> full_channels_;
  std::size_t backlog_bytes_ = 0;
};

}  // namespace seqlink::monitor
