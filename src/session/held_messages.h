// The messages of one channel that are dispatched and not yet released. The application releases them in any
// order, and the memory of this class is linear in those that it still holds. Guarded like its Peer.
//
// The limit on requests in progress bounds what one session adds to a worker's queue. A request that waits
// for something else must not use that limit up, so three rules stop it from counting:
// - It has led to a call to a stalled peer.
// - A worker has released a later message, so this one is not in that worker's FIFO queue.
// - The limit has been reached for kStallTimeout, in which no worker released a message. The limit then
//   doubles until one does, so an application that waits for more messages gets them.
#pragma once

#include <optional>

#include "common/ring_queue.h"
#include "session/call_tag.h"

namespace seqlink::session {

// Whether a message is released by the return of its handler.
enum class ReleasedBy : std::uint8_t { handler, worker };

class HeldMessages {
 public:
  static constexpr Duration kStallTimeout = std::chrono::milliseconds(500);

  explicit HeldMessages(std::uint32_t max_request_count)
      : max_request_count_(max_request_count), request_limit_(max_request_count) {}

  // Returns the message's sequence number. Precondition: cost > 0.
  SequenceNumber add_message(std::uint32_t cost, CallTag tag, std::uint64_t ticket = 0);
  // That of the flow::RequestScheduler. The message then has none. Precondition: it is held.
  [[nodiscard]] std::uint64_t take_ticket(SequenceNumber sequence) {
    return std::exchange(get_entry(find_entry(sequence)).ticket, 0);
  }
  // Returns the message's cost.
  std::uint32_t release_message(SequenceNumber sequence, ReleasedBy released_by);
  // The application is done with the message, but its release waits. Precondition: it is held.
  void record_confirmation(SequenceNumber sequence) { get_entry(find_entry(sequence)).is_confirmed = true; }
  // Lowers the cost of each such message to that of an empty one, and returns the difference.
  [[nodiscard]] std::size_t free_confirmed_messages();

  [[nodiscard]] SequenceNumber get_dispatched() const { return newest_.sequence; }
  // Every message up to this one is released.
  [[nodiscard]] SequenceNumber get_delivered() const { return delivered_; }
  // The highest one.
  [[nodiscard]] SequenceNumber get_last_released() const { return last_released_; }
  [[nodiscard]] std::size_t get_count() const { return count_; }
  // The cost of the held messages that precede a released one.
  [[nodiscard]] std::size_t get_overtaken_bytes() const { return overtaken_bytes_; }
  // Of the oldest held message. Precondition: get_count() > 0.
  [[nodiscard]] std::uint64_t get_oldest_work_number() const {
    return (older_.empty() ? newest_ : older_[0]).work_number;
  }
  // Whether a worker has released a message that follows a held one.
  [[nodiscard]] bool is_overtaken_by_worker() const { return delivered_ < last_released_by_worker_; }

  // The limit on requests in progress.

  [[nodiscard]] bool is_limit_reached() const { return request_count_ >= request_limit_; }
  // Whether a queue may have formed behind the dispatch: the limit is reached, has been raised, or does not
  // apply.
  [[nodiscard]] bool may_have_worker_queue() const {
    return is_limit_reached() || request_limit_ > max_request_count_ || (newest_.is_plain && !is_request({}));
  }
  // A plain message is a request if the channel's messages get replies, or until that is known.
  [[nodiscard]] bool is_request(CallTag tag) const {
    return is_plain_tag(tag) ? has_reply_ || delivered_.value < max_request_count_ : is_request_tag(tag);
  }
  void record_reply() { has_reply_ = true; }
  // Returns the message's cost, or 0 if it is released or was passed to this function before.
  std::uint32_t exempt_request(SequenceNumber sequence);
  // The limit has kept a request from its dispatch for `elapsed`.
  void add_stall_time(Duration elapsed);

  // Selective acks, for the calls and replies that are released while an earlier message is not.

  [[nodiscard]] bool has_unreported_release() const {
    return last_unreported_ > delivered_ && first_unreported_ <= last_unreported_;
  }
  // The first sequence number that take_released_range would cover. Precondition: has_unreported_release().
  [[nodiscard]] SequenceNumber get_first_unreported() const { return first_unreported_; }
  // Returns the first and the last of consecutive released messages. Precondition: has_unreported_release().
  [[nodiscard]] std::pair<SequenceNumber, SequenceNumber> take_released_range();
  // For a new connection.
  void repeat_reports() {
    first_unreported_ = delivered_.get_next();
    last_unreported_ = last_reportable_;
  }

 private:
  struct Entry {
    SequenceNumber sequence;
    std::uint32_t cost = 0;  // 0 after the release.
    bool is_plain = false;
    bool is_exempt = false;
    bool is_confirmed = false;
    std::uint64_t work_number = 0;
    std::uint64_t ticket = 0;
  };

  // The entries in ascending order, which are older_ and then newest_.
  [[nodiscard]] Entry& get_entry(std::size_t index) {
    return index < older_.size() ? older_[index] : newest_;
  }
  // Returns the index of the first entry from `sequence` on. Precondition: sequence <= get_dispatched().
  [[nodiscard]] std::size_t find_entry(SequenceNumber sequence) const;
  void exempt_requests(std::size_t end_index, SequenceNumber last_exempt);
  void remove_released_entries();

  Entry newest_;  // Stored inline: most messages are released before the next dispatch.
  SequenceNumber delivered_;
  std::uint32_t count_ = 0;
  std::uint32_t request_count_ = 0;  // Held messages above last_exempt_, without is_exempt.
  const std::uint32_t max_request_count_;
  std::uint32_t request_limit_;
  SequenceNumber last_exempt_;
  SequenceNumber last_released_;  // The highest one.
  SequenceNumber last_released_by_worker_;
  std::size_t overtaken_bytes_ = 0;
  SequenceNumber first_unreported_{1};
  SequenceNumber last_unreported_;
  SequenceNumber last_reportable_;  // The highest call or reply that was released out of order.
  RingQueue<Entry> older_;          // The first entry is held.
  Duration stall_time_{};
  bool has_reply_ = false;
};

}  // namespace seqlink::session
