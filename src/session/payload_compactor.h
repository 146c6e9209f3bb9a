// Copies the small payloads and metadata of consecutive waiting messages into common buffers. Otherwise each
// could keep a page resident whose other blocks are free. One object does a bounded amount of work.
//
// Only the owner of a Payload can replace it, so a message that the application holds cannot be compacted.
#pragma once

#include <array>

#include "seqlink/message.h"

namespace seqlink::session {

class PayloadCompactor {
 public:
  static constexpr std::size_t kMaxCopiedBytes = 2048;
  static constexpr std::size_t kAlignmentBytes = alignof(std::max_align_t);  // Of each copy.

  // A payload above `max_payload_bytes` stays where it is.
  explicit PayloadCompactor(std::size_t max_payload_bytes = kMaxCopiedBytes)
      : max_payload_bytes_(max_payload_bytes) {}

  // False after the bound, and while the process is short of memory.
  [[nodiscard]] bool can_add_message() const { return remaining_range_count_ > 0; }
  // Returns true if `message` and all earlier ones are compacted. The others must not move or end before the
  // next call. Precondition: can_add_message().
  [[nodiscard]] bool add_message(Message& message);

 private:
  // One message can outlive the others of its range, so a range costs little more than a page.
  static constexpr std::size_t kMinRangeCost = 4096;

  // Returns false, without effect, if memory is short.
  [[nodiscard]] bool try_copy_range();

  const std::size_t max_payload_bytes_;
  std::size_t remaining_range_count_ = 512;
  std::size_t range_cost_ = 0;
  std::array<Payload*, 2 * kMinRangeCost / kMessageOverheadBytes> payloads_{};
  std::size_t payload_count_ = 0;
};

}  // namespace seqlink::session
