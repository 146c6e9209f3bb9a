#include "monitor/outbox.h"

#include <utility>

#include "common/log.h"

namespace seqlink::monitor {

bool Outbox::try_send(const Message& message) const {
  const SendResult result = session_.send(message);
  if (!result && result.error() == ErrorCode::message_too_large) {
    SEQLINK_LOG(error, "dropped a message of {} bytes to {}: it exceeds max_message_mib",
                message.payload.size(), session_.get_peer_name());
  }
  return result || result.error() != ErrorCode::would_block;
}

void Outbox::send_message(Message message) {
  if (backlog_.empty() && try_send(message)) return;
  backlog_bytes_ += message.payload.size() + kMessageOverheadBytes;
  backlog_.push_back(std::move(message));
  if (backlog_bytes_ <= kMaxBacklogBytes) return;
  SEQLINK_LOG(warning, "closing the session with {}: {} bytes wait for it", session_.get_peer_name(),
              backlog_bytes_);
  session_.close();
  backlog_.clear();
  backlog_bytes_ = 0;
}

void Outbox::handle_writable() {
  if (backlog_.empty()) return;
  for (; !backlog_.empty() && try_send(backlog_.front()); backlog_.pop_front()) {
    backlog_bytes_ -= backlog_.front().payload.size() + kMessageOverheadBytes;
  }
  if (backlog_.empty() && std::exchange(is_delivery_paused_, false)) {
    for (Channel channel = 0; channel < kChannelCount; ++channel) session_.resume_delivery(channel);
  }
}

void Outbox::pause_delivery_during_backlog() {
  if (has_backlog() && !std::exchange(is_delivery_paused_, true)) {
    for (Channel channel = 0; channel < kChannelCount; ++channel) session_.pause_delivery(channel);
  }
}

}  // namespace seqlink::monitor
