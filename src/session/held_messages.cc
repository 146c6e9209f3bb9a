#include "session/held_messages.h"

#include <limits>
#include <ranges>

#include "common/assert.h"
#include "session/work_number.h"

namespace seqlink::session {

SequenceNumber HeldMessages::add_message(std::uint32_t cost, CallTag tag, std::uint64_t ticket) {
  if (newest_.cost > 0) older_.push_back(newest_);
  newest_ = {
      newest_.sequence.get_next(), cost,  is_plain_tag(tag), /*is_exempt=*/false, /*is_confirmed=*/false,
      take_work_number(),          ticket};
  ++count_;
  ++request_count_;
  return newest_.sequence;
}

std::size_t HeldMessages::find_entry(SequenceNumber sequence) const {
  if (sequence == newest_.sequence) return older_.size();
  const auto indexes = std::views::iota(std::size_t{0}, older_.size());
  const auto is_earlier = [&](std::size_t index) { return older_[index].sequence < sequence; };
  return std::ranges::partition_point(indexes, is_earlier) - indexes.begin();
}

std::uint32_t HeldMessages::release_message(SequenceNumber sequence, ReleasedBy released_by) {
  SEQLINK_ASSERT(sequence <= get_dispatched(), "sequence {} dispatched {}", sequence.value,
                 get_dispatched().value);
  const std::size_t index = find_entry(sequence);
  Entry& entry = get_entry(index);
  SEQLINK_ASSERT(entry.sequence == sequence && entry.cost > 0, "sequence {} is not held", sequence.value);
  const std::uint32_t cost = std::exchange(entry.cost, 0);
  --count_;
  if (sequence < last_released_) overtaken_bytes_ -= cost;
  for (std::size_t earlier = index; earlier-- > 0 && older_[earlier].sequence > last_released_;)
    overtaken_bytes_ += older_[earlier].cost;
  last_released_ = std::max(last_released_, sequence);
  if (sequence > last_exempt_ && !entry.is_exempt) --request_count_;
  if (released_by == ReleasedBy::worker) {
    if (sequence > last_exempt_) exempt_requests(index, sequence);
    last_released_by_worker_ = std::max(last_released_by_worker_, sequence);
    request_limit_ = max_request_count_;
    stall_time_ = {};
  }
  if (index > 0 && !entry.is_plain) {
    if (!has_unreported_release()) first_unreported_ = last_unreported_ = sequence;
    first_unreported_ = std::min(first_unreported_, sequence);
    last_unreported_ = std::max(last_unreported_, sequence);
    last_reportable_ = std::max(last_reportable_, sequence);
  }
  remove_released_entries();
  return cost;
}

std::size_t HeldMessages::free_confirmed_messages() {
  std::size_t total_bytes = 0;
  for (std::size_t index = 0; index <= older_.size(); ++index) {
    Entry& entry = get_entry(index);
    if (!entry.is_confirmed || entry.cost <= kMessageOverheadBytes) continue;
    const std::size_t bytes = std::exchange(entry.cost, kMessageOverheadBytes) - kMessageOverheadBytes;
    if (entry.sequence < last_released_) overtaken_bytes_ -= bytes;
    total_bytes += bytes;
  }
  return total_bytes;
}

std::uint32_t HeldMessages::exempt_request(SequenceNumber sequence) {
  Entry& entry = get_entry(find_entry(sequence));
  if (entry.sequence != sequence || entry.cost == 0 || std::exchange(entry.is_exempt, true)) return 0;
  if (sequence > last_exempt_) --request_count_;
  return entry.cost;
}

void HeldMessages::exempt_requests(std::size_t end_index, SequenceNumber last_exempt) {
  for (std::size_t index = end_index; index-- > 0 && older_[index].sequence > last_exempt_;)
    request_count_ -= older_[index].cost > 0 && !older_[index].is_exempt ? 1 : 0;
  last_exempt_ = last_exempt;
}

void HeldMessages::remove_released_entries() {
  while (!older_.empty() && older_[0].cost == 0) older_.pop_front();
  if (older_.size() > 2 * std::size_t{count_}) {
    for (std::size_t remaining_count = older_.size(); remaining_count > 0; --remaining_count) {
      if (const Entry entry = older_.pop_front(); entry.cost > 0) older_.push_back(entry);
    }
  }
  delivered_ = count_ == 0 ? get_dispatched() : SequenceNumber{get_entry(0).sequence.value - 1};
}

void HeldMessages::add_stall_time(Duration elapsed) {
  stall_time_ += std::min(elapsed, kStallTimeout / 2);  // The first tick can follow a long idle time.
  if (stall_time_ < kStallTimeout) return;
  stall_time_ = {};
  last_exempt_ = get_dispatched();
  request_count_ = 0;
  request_limit_ = 2 * std::min(request_limit_, std::numeric_limits<std::uint32_t>::max() / 2);
}

std::pair<SequenceNumber, SequenceNumber> HeldMessages::take_released_range() {
  SequenceNumber first = std::max(first_unreported_, delivered_.get_next());
  SequenceNumber last = last_unreported_;  // It is released, so the range is not empty.
  for (std::size_t index = find_entry(first); index <= older_.size(); ++index) {
    const Entry& entry = get_entry(index);
    if (entry.sequence > last) break;
    if (entry.cost == 0) continue;
    if (entry.sequence > first) {
      last = {entry.sequence.value - 1};
      break;
    }
    first = first.get_next();
  }
  first_unreported_ = last.get_next();
  return {first, last};
}

}  // namespace seqlink::session
