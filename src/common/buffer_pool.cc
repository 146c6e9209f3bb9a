#include "seqlink/buffer_pool.h"

#include <fmt/core.h>

#include <numeric>

#include "common/fork.h"
#include "common/mutex.h"
#include "common/recycling_allocator.h"
#include "common/result.h"

namespace seqlink {
namespace {

bool contains_address(const BufferRegion& region, const std::byte* address) {
  return !std::less()(address, region.memory.data()) &&
         std::less()(address, region.memory.data() + region.memory.size());
}

Result<void> validate_region(const std::vector<BufferRegion>& regions, std::size_t index) {
  const BufferRegion& region = regions[index];
  if (region.min_payload_bytes == 0 || region.min_payload_bytes > region.buffer_bytes ||
      region.buffer_bytes > region.memory.size()) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("regions[{}] needs 1 <= min_payload_bytes {} <= buffer_bytes {} <= memory size {}", index,
                    region.min_payload_bytes, region.buffer_bytes, region.memory.size()));
  }
  for (std::size_t other_index = 0; other_index < regions.size(); ++other_index) {
    if (other_index != index && contains_address(regions[other_index], region.memory.data()))
      return make_error(ErrorCode::invalid_argument,
                        fmt::format("regions[{}] overlaps regions[{}]", index, other_index));
  }
  return {};
}

}  // namespace

struct BufferPool::State {
  const ForkDetector fork_detector;
  std::vector<BufferRegion> regions;
  Payload release_trigger;

  Mutex mutex;
  // One stack for each region, with capacity for all its buffers.
  std::vector<std::vector<std::byte*>> free_buffers ABSL_GUARDED_BY(mutex);
  BufferPoolStatus status ABSL_GUARDED_BY(mutex);

  // Returns the buffer and its region's index, or null.
  std::pair<std::byte*, std::size_t> take_buffer(std::size_t size) {
    bool is_size_accepted = false;
    for (std::size_t index = 0; index < regions.size(); ++index) {
      if (size < regions[index].min_payload_bytes || size > regions[index].buffer_bytes) continue;
      is_size_accepted = true;
      const MutexLock lock(mutex);
      if (free_buffers[index].empty()) continue;
      std::byte* const buffer = free_buffers[index].back();
      free_buffers[index].pop_back();
      --status.free_buffer_count;
      return {buffer, index};
    }
    if (is_size_accepted) {
      const MutexLock lock(mutex);
      ++status.miss_count;
    }
    return {};
  }

  void return_buffer(std::byte* buffer, std::size_t region_index) {
    if (fork_detector.is_in_child()) return;
    const MutexLock lock(mutex);
    free_buffers[region_index].push_back(buffer);
    ++status.free_buffer_count;
  }
};

Result<BufferPool> BufferPool::create(const std::vector<BufferRegion>& regions, ReleaseCallback on_release) {
  for (std::size_t index = 0; index < regions.size(); ++index)
    SEQLINK_RETURN_IF_ERROR(validate_region(regions, index));
  BufferPool pool;
  pool.state_ = std::make_shared<State>();
  State& state = *pool.state_;
  state.regions = regions;
  state.release_trigger = Payload::wrap_buffer({}, std::move(on_release));
  const MutexLock lock(state.mutex);
  for (const BufferRegion& region : regions) {
    std::vector<std::byte*>& buffers = state.free_buffers.emplace_back();
    for (std::size_t index = region.memory.size() / region.buffer_bytes; index-- > 0;)
      buffers.push_back(&region.memory[index * region.buffer_bytes]);
    state.status.buffer_count += buffers.size();
  }
  state.status.free_buffer_count = state.status.buffer_count;
  return pool;
}

std::optional<PayloadBuffer> BufferPool::try_allocate_buffer(std::size_t size) const {
  if (!state_ || state_->fork_detector.is_in_child()) return std::nullopt;
  const auto [address, region_index] = state_->take_buffer(size);
  if (address == nullptr) return std::nullopt;
  auto return_buffer = [state = state_, index = region_index](std::byte* buffer) {
    state->return_buffer(buffer, index);
  };
  PayloadBuffer buffer;
  buffer.data_ = {address, std::move(return_buffer), RecyclingAllocator<std::byte>()};
  buffer.size_ = size;
  return buffer;
}

std::optional<std::size_t> BufferPool::find_region(const std::byte* address) const {
  for (std::size_t index = 0; state_ && index < state_->regions.size(); ++index) {
    if (contains_address(state_->regions[index], address)) return index;
  }
  return std::nullopt;
}

std::size_t BufferPool::get_alignment_bytes() const {
  std::size_t alignment_bytes = kMaxPayloadAlignmentBytes;
  if (!state_) return alignment_bytes;
  for (const BufferRegion& region : state_->regions) {
    const auto address = reinterpret_cast<std::uintptr_t>(region.memory.data());
    alignment_bytes = std::gcd(alignment_bytes, std::gcd(address, region.buffer_bytes));
  }
  return alignment_bytes;
}

BufferPoolStatus BufferPool::get_status() const {
  if (!state_ || state_->fork_detector.is_in_child()) return {};
  const MutexLock lock(state_->mutex);
  return state_->status;
}

}  // namespace seqlink
