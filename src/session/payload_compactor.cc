#include "session/payload_compactor.h"

#include <span>

#include "common/allocation.h"
#include "common/payload_memory.h"
#include "flow/message_limits.h"

namespace seqlink::session {
namespace {

std::size_t get_padded_size(const Payload& payload) {
  return payload.size() + (-payload.size() & (PayloadCompactor::kAlignmentBytes - 1));
}

}  // namespace

bool PayloadCompactor::add_message(Message& message) {
  if (!message.metadata.empty() && message.metadata.size() <= kMaxCopiedBytes)
    payloads_[payload_count_++] = &message.metadata;
  if (!message.payload.empty() && message.payload.size() <= max_payload_bytes_)
    payloads_[payload_count_++] = &message.payload;
  range_cost_ += flow::get_message_cost(message);
  if (range_cost_ < kMinRangeCost) return false;
  const bool is_compacted = payload_count_ < 2 || try_copy_range();
  remaining_range_count_ = is_compacted ? remaining_range_count_ - 1 : 0;
  range_cost_ = payload_count_ = 0;
  return is_compacted;
}

bool PayloadCompactor::try_copy_range() try {
  if (!restore_memory_reserve()) return false;
  const std::span payloads = std::span(payloads_).first(payload_count_);
  std::size_t total_bytes = 0;
  for (const Payload* payload : payloads) total_bytes += get_padded_size(*payload);
  std::optional<PayloadBuffer> buffer = try_allocate_payload_buffer(total_bytes);
  if (!buffer) return false;
  std::size_t offset = 0;
  for (const Payload* payload : payloads) {
    payload->copy_to(0, buffer->get_bytes().subspan(offset, payload->size()));
    offset += get_padded_size(*payload);
  }
  const Payload combined = std::move(*buffer).to_payload();
  offset = 0;
  for (Payload* payload : payloads) {
    *payload = combined.make_slice(offset, payload->size());
    offset += get_padded_size(*payload);
  }
  return true;
} catch (const std::bad_alloc&) {
  return false;
}

}  // namespace seqlink::session
