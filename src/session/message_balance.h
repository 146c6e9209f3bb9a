// Guesses whether a plain message expects an answer, which only a call says: it does if this side has sent
// more messages than it has received in their current exchange. A wrong guess costs a Ping, or one witness.
#pragma once

#include <algorithm>
#include <cstdint>

#include "seqlink/types.h"

namespace seqlink::session {

class MessageBalance {
 public:
  // `sent_count` is the total, with this message. Returns the guess.
  [[nodiscard]] bool record_send(std::uint64_t sent_count, TimePoint now) {
    last_send_time_ = now;
    if (now - last_receipt_time_ > kMaxOwnAnswerDelay)
      received_count_ = std::min(received_count_, sent_count - 1);
    return sent_count > received_count_;
  }

  void record_receipt(std::uint64_t message_count, std::uint64_t sent_count, TimePoint now) {
    last_receipt_time_ = now;
    if (now - last_send_time_ > kMaxPeerAnswerDelay) received_count_ = std::max(received_count_, sent_count);
    received_count_ += message_count;
  }

  [[nodiscard]] bool is_answered(std::uint64_t sent_count) const { return received_count_ >= sent_count; }

 private:
  // A message after these delays starts a new exchange. Both err toward expecting an answer.
  static constexpr Duration kMaxOwnAnswerDelay = std::chrono::milliseconds(50);
  static constexpr Duration kMaxPeerAnswerDelay = std::chrono::seconds(1);

  std::uint64_t received_count_ = 0;  // Adjusted for the messages that earlier exchanges left unanswered.
  TimePoint last_send_time_;
  TimePoint last_receipt_time_;
};

}  // namespace seqlink::session
