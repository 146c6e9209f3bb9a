#include "monitor/server/outbox.h"

#include <utility>

#include "common/log.h"

namespace seqlink::monitor {

bool Outbox::submit_message(const Message& message) {
  const SendResult result = session_.send(message);
  if (result) return true;
  if (result.error() == ErrorCode::would_block || result.error() == ErrorCode::unavailable) {
    full_channels_.set(message.channel);
    return false;
  }
  // on_reset reports these two.
  if (result.error() != ErrorCode::session_reset && result.error() != ErrorCode::shutting_down) {
    SEQLINK_LOG(error, "closing the session with {}: it refused a message of {} bytes on channel {}: {}",
                session_.get_peer_name(), message.payload.size(), message.channel, to_string(result.error()));
    session_.close();
  }
  return true;
}

bool Outbox::try_send_message(const Message& message) {
  return backlogs_[message.channel].empty() && submit_message(message);
}

void Outbox::send_message(Message message) {
  if (try_send_message(message)) return;
  backlog_bytes_ += message.payload.size() + kMessageOverheadBytes;
  std::list<Message>& backlog = backlogs_[message.channel];
  backlog.push_back(std::move(message));
}

void Outbox::handle_writable() {
  full_channels_.reset();
  for (std::list<Message>& backlog : backlogs_) {
    for (; !backlog.empty() && submit_message(backlog.front()); backlog.pop_front()) {
      backlog_bytes_ -= backlog.front().payload.size() + kMessageOverheadBytes;
    }
  }
}

void Outbox::close_session() {
  SEQLINK_LOG(warning, "closing the session with {}: {} bytes wait for it", session_.get_peer_name(),
              backlog_bytes_);
  session_.close();
  backlogs_ = {};
  backlog_bytes_ = 0;
}

}  // namespace seqlink::monitor
