// The messages, other than calls, whose failure the application has not been told of. Only these make the end
// of a `with` block wait or raise. Safe from any thread.
#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <unordered_map>

#include "seqlink/messenger.h"

namespace seqlink::python {

class UnreportedSends {
 public:
  // Stands for the sequence number of a message that may be deferred.
  static constexpr SequenceNumber kUnknownSequence{UINT64_MAX};

  // The get_caller_id of the code that entered the `with` block, or else created the messenger.
  [[nodiscard]] std::uint64_t get_owner_id() const { return owner_id_; }
  void set_owner_id(std::uint64_t owner_id) { owner_id_ = owner_id; }

  void record_send(const Session& session, Channel channel, SequenceNumber sequence);
  [[nodiscard]] std::uint64_t get_send_count(const Session& session);
  // The application has got the outcome of the first `send_count` messages. Has no effect if there are more.
  void record_outcome(const Session& session, std::uint64_t send_count);
  // The application has got a SessionResetError.
  void record_reset_error(const Session& session);
  // The application has received the session's reset notice.
  void erase_session(const Session& session);
  [[nodiscard]] bool may_have_unconfirmed(const Session& session);

 private:
  struct Record {
    std::array<SequenceNumber, kChannelCount> last_sequences{};
    std::uint64_t send_count = 0;
  };

  std::mutex mutex_;
  std::unordered_map<std::uint64_t, Record> records_;  // By session ID.
  std::atomic<std::uint64_t> owner_id_ = 0;
};

}  // namespace seqlink::python
