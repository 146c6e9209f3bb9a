// Sends on one session, and keeps in order the messages that its send queue has no space for.
// The owner serializes all calls.
#pragma once

#include <deque>

#include "seqlink/messenger.h"

namespace seqlink::monitor {

class Outbox {
 public:
  // Past this, the session is closed, so that its peer learns of the loss.
  static constexpr std::size_t kMaxBacklogBytes = std::size_t{64} << 20;

  explicit Outbox(Session session) : session_(std::move(session)) {}

  void send_message(Message message);
  void handle_writable();
  // If there is a backlog, pauses delivery from the peer until it is sent.
  void pause_delivery_during_backlog();

  [[nodiscard]] const Session& get_session() const { return session_; }
  [[nodiscard]] bool has_backlog() const { return !backlog_.empty(); }

 private:
  // Returns false if the message has to wait for on_writable.
  [[nodiscard]] bool try_send(const Message& message) const;

  Session session_;
  bool is_delivery_paused_ = false;
  std::deque<Message> backlog_;
  std::size_t backlog_bytes_ = 0;
};

}  // namespace seqlink::monitor
