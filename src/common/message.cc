#include "seqlink/message.h"

#include <algorithm>
#include <bit>

#include "common/allocation.h"
#include "common/assert.h"
#include "common/payload_memory.h"
#include "common/release_queue.h"

namespace seqlink {
namespace {

void assert_range(std::size_t offset, std::size_t size, std::size_t payload_size) {
  SEQLINK_ASSERT(offset <= payload_size, "offset {} payload size {}", offset, payload_size);
  SEQLINK_ASSERT(size <= payload_size - offset, "offset {} size {} payload size {}", offset, size,
                 payload_size);
}

}  // namespace

Payload Payload::copy_from(std::span<const std::byte> bytes) {
  PayloadBuffer buffer(bytes.size());
  std::copy(bytes.begin(), bytes.end(), buffer.get_bytes().begin());
  return std::move(buffer).to_payload();
}

Payload Payload::copy_from(std::string_view text) { return copy_from(std::as_bytes(std::span(text))); }

Payload Payload::adopt_string(std::string text) {
  struct StringOwner {
    explicit StringOwner(std::string adopted_text) : text(std::move(adopted_text)) {}
    ~StringOwner() { discard_heap_block(text.data(), text.capacity()); }
    std::string text;
  };
  adopt_heap_block(text.size());
  const auto owner = std::make_shared<StringOwner>(std::move(text));
  return {{owner, reinterpret_cast<const std::byte*>(owner->text.data())}, owner->text.size()};
}

Payload Payload::wrap_buffer(std::span<const std::byte> bytes, ReleaseCallback on_release) {
  return {make_releasing_pointer(bytes.data(), std::move(on_release)), bytes.size()};
}

Payload Payload::make_slice(std::size_t offset, std::size_t size) const {
  assert_range(offset, size, this->size());
  return is_gathered() ? slice_segments(offset, size) : Payload({data_, data_.get() + offset}, size);
}

void Payload::copy_to(std::size_t offset, std::span<std::byte> destination) const {
  assert_range(offset, destination.size(), size());
  if (is_gathered()) return copy_segments_to(offset, destination);
  std::copy_n(data_.get() + offset, destination.size(), destination.data());
}

PayloadBuffer::PayloadBuffer(std::size_t size, std::size_t alignment_bytes) : size_(size) {
  // std::has_single_bit would call libgcc, and be a message's only use of two pages.
  const bool is_power_of_two = alignment_bytes != 0 && (alignment_bytes & (alignment_bytes - 1)) == 0;
  SEQLINK_ASSERT(is_power_of_two, "alignment_bytes {}", alignment_bytes);
  SEQLINK_ASSERT(alignment_bytes <= kMaxPayloadAlignmentBytes, "alignment_bytes {}", alignment_bytes);
  if (size > 0) data_ = allocate_payload_memory(size, alignment_bytes);
}

std::optional<PayloadBuffer> try_allocate_payload_buffer(std::size_t size) try {
  if (!restore_memory_reserve()) return std::nullopt;
  return PayloadBuffer(size);
} catch (const std::bad_alloc&) {
  return std::nullopt;
}

Payload PayloadBuffer::to_payload() && {
  const std::byte* data = data_.get();
  return {{std::move(data_), data}, size_};
}

MessageHeader::MessageHeader(std::span<const std::byte> bytes)
    : size_(static_cast<std::uint8_t>(bytes.size())) {
  SEQLINK_ASSERT(bytes.size() <= kMaxBytes, "header size {}", bytes.size());
  std::copy(bytes.begin(), bytes.end(), bytes_.begin());
}

}  // namespace seqlink
