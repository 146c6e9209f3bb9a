// The functions of a Payload that consists of several segments.
#include <algorithm>
#include <atomic>
#include <vector>

#include "common/payload_memory.h"
#include "common/recycling_allocator.h"
#include "seqlink/message.h"

namespace seqlink {

// At least two segments, each contiguous and not empty.
struct Payload::SegmentList {
  struct Segment {
    Payload payload;
    std::size_t end_offset = 0;
  };

  ~SegmentList() { delete joined_bytes.load(); }

  // Calls visit_part(segment, offset in it, size) for each segment that overlaps the range.
  void visit_range(std::size_t offset, std::size_t size, const auto& visit_part) const {
    for (auto segment = std::ranges::upper_bound(segments, offset, {}, &Segment::end_offset); size > 0;
         ++segment) {
      const std::size_t remaining_bytes = segment->end_offset - offset;
      const std::size_t part_size = std::min(size, remaining_bytes);
      visit_part(segment->payload, segment->payload.size() - remaining_bytes, part_size);
      offset += part_size;
      size -= part_size;
    }
  }

  void append_segment(const Payload& payload) {
    segments.push_back({payload, payload.size() + (segments.empty() ? 0 : segments.back().end_offset)});
  }

  std::vector<Segment> segments;
  // Without a lock, which a fork could leave locked.
  mutable std::atomic<const std::shared_ptr<std::byte[]>*> joined_bytes = nullptr;
};

const Payload::SegmentList& Payload::get_segment_list() const {
  return *reinterpret_cast<const SegmentList*>(data_.get());
}

void Payload::visit_segments(const std::function<void(const Payload&)>& visit) const {
  for (const SegmentList::Segment& segment : get_segment_list().segments) visit(segment.payload);
}

Payload Payload::gather_segments(std::span<const Payload> segments) {
  auto list = std::allocate_shared<SegmentList>(RecyclingAllocator<SegmentList>());
  list->segments.reserve(segments.size());
  for (const Payload& payload : segments) {
    if (payload.is_gathered()) {
      for (const auto& segment : payload.get_segment_list().segments) list->append_segment(segment.payload);
    } else if (!payload.empty()) {
      list->append_segment(payload);
    }
  }
  if (list->segments.size() <= 1) return list->segments.empty() ? Payload() : list->segments[0].payload;
  const std::size_t size = list->segments.back().end_offset;
  const auto* address = reinterpret_cast<const std::byte*>(list.get());
  return {{std::move(list), address}, size | kGatheredFlag};
}

Payload Payload::slice_segments(std::size_t offset, std::size_t size) const {
  std::vector<Payload> parts;
  get_segment_list().visit_range(offset, size,
                                 [&](const Payload& segment, std::size_t part_offset, std::size_t part_size) {
                                   parts.push_back(segment.make_slice(part_offset, part_size));
                                 });
  return gather_segments(parts);
}

void Payload::copy_segments_to(std::size_t offset, std::span<std::byte> destination) const {
  std::byte* position = destination.data();
  get_segment_list().visit_range(offset, destination.size(),
                                 [&](const Payload& segment, std::size_t part_offset, std::size_t part_size) {
                                   position = std::copy_n(segment.data() + part_offset, part_size, position);
                                 });
}

const std::byte* Payload::join_segments() const {
  auto& joined_bytes = get_segment_list().joined_bytes;
  const std::shared_ptr<std::byte[]>* existing = joined_bytes;
  if (existing != nullptr) return existing->get();
  auto created = std::make_unique<const std::shared_ptr<std::byte[]>>(allocate_payload_memory(size(), 1));
  copy_segments_to(0, {created->get(), size()});
  return (joined_bytes.compare_exchange_strong(existing, created.get()) ? created.release() : existing)
      ->get();
}

}  // namespace seqlink
