// The application's own memory as buffers for payloads, such as huge pages or memory that is registered with
// io_uring or a device. Every function is safe from any thread, and none waits for a buffer.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "seqlink/message.h"

namespace seqlink {

// Memory that is divided into buffers of one size. Bytes after the last whole buffer stay unused.
struct BufferRegion {
  std::span<std::byte> memory;
  std::size_t buffer_bytes = 0;
  std::size_t min_payload_bytes = 1;  // A smaller payload does not take one of these buffers.
};

struct BufferPoolStatus {
  std::size_t buffer_count = 0;
  std::size_t free_buffer_count = 0;
  std::uint64_t miss_count = 0;  // Payloads that had the size for a region, and found no free buffer.
};

// A copyable handle. A buffer returns to the pool when the last Payload that uses it is destroyed. A
// default-constructed pool has no buffers, and so has an inherited one after fork.
class BufferPool {
 public:
  BufferPool() = default;

  // The regions' memory must stay valid until `on_release` runs, which is after every copy of the pool and
  // every buffer has been destroyed. Payload::wrap_buffer says on which thread. Errors: invalid_argument (a
  // region has no buffer, accepts no size or overlaps another). `on_release` then never runs.
  [[nodiscard]] static Result<BufferPool> create(const std::vector<BufferRegion>& regions,
                                                 ReleaseCallback on_release = {});

  // Returns the first `size` bytes of a free buffer, from the first region that accepts `size` and has one.
  [[nodiscard]] std::optional<PayloadBuffer> try_allocate_buffer(std::size_t size) const;

  // The index of the region that contains `address`.
  [[nodiscard]] std::optional<std::size_t> find_region(const std::byte* address) const;
  // The largest power of two, up to kMaxPayloadAlignmentBytes, that divides the address of every buffer.
  [[nodiscard]] std::size_t get_alignment_bytes() const;
  [[nodiscard]] BufferPoolStatus get_status() const;

  explicit operator bool() const { return state_ != nullptr; }

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace seqlink
