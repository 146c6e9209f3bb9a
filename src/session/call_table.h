// The calls of one session that wait for a reply. Guarded like its Peer.
//
// A callback leaves the table exactly once. No function destroys one, because its destructor is application
// code and the owner holds a lock.
//
// A call allocates nothing in a steady state. The calls are a queue in the order of their IDs, and a deadline
// enters the heap only if its call still exists when the host's timer asks for deadlines.
#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "common/ring_queue.h"
#include "flow/message_source.h"
#include "seqlink/messenger.h"
#include "session/call_stall_timer.h"
#include "session/call_tag.h"

namespace seqlink::session {

struct CallRecord {
  TimePoint deadline = TimePoint::max();
  TimePoint start_time = TimePoint::max();
  TimePoint write_time = TimePoint::max();  // When the request last started on a connection.
  Channel channel = 0;
};

class CallTable {
 public:
  [[nodiscard]] CallId allocate_id() { return last_id_ = last_id_.get_next(); }
  [[nodiscard]] CallId get_last_id() const { return last_id_; }

  // Moves from `callback`. Precondition: `id` is above that of every earlier call.
  void add_call(CallId id, const CallRecord& record, CallCallback& callback) {
    calls_.push_back({record, id, std::move(callback)});
    ++call_count_;
  }

  void record_write(CallId id, TimePoint now) {
    if (Call* call = find_call(calls_, id)) call->write_time = now;
  }

  // The call is on `channel`, and `source` waits for its result. Has no effect if the call has ended.
  void set_source(CallId id, Channel channel, std::weak_ptr<const flow::MessageSource> source) {
    Call* call = find_call(calls_, id);
    if (call == nullptr) return;
    source_inboxes_.add_source(source);
    source_channels_.set(channel);
    call->source = std::move(source);
  }

  // These three can also count the sources of calls that have ended.
  [[nodiscard]] bool has_sources(Channel channel) const { return source_channels_[channel]; }
  [[nodiscard]] bool has_sources() const { return source_channels_.any(); }
  [[nodiscard]] bool is_source_under_pressure(Channel channel) const {
    return source_channels_[channel] && source_inboxes_.is_under_pressure();
  }

  // Returns null until a tick has found a call with a source.
  [[nodiscard]] CallStallTimer* find_stall_timer(Channel channel) {
    if (!stall_timers_ && has_sources()) stall_timers_ = std::make_unique<StallTimers>();
    return stall_timers_ ? &(*stall_timers_)[channel] : nullptr;
  }

  // Returns the calls on `channel` that started until `latest_start_time`, and whose sources block an inbox,
  // if those hold over `min_bytes` together. The caller ends them.
  [[nodiscard]] std::vector<CallId> take_blocking_calls(Channel channel, std::size_t min_bytes = 0,
                                                        TimePoint latest_start_time = TimePoint::max()) {
    std::vector<CallId> ids;
    if (!source_channels_[channel] || !source_inboxes_.is_blocked()) return ids;
    std::size_t total_bytes = 0;
    bool has_other_source = false;
    for (std::size_t index = 0; index < calls_.size(); ++index) {
      const Call& call = calls_[index];
      if (call.channel != channel || call.source.expired()) continue;
      const std::size_t bytes =
          call.start_time <= latest_start_time ? flow::get_blocking_bytes(call.source) : 0;
      if (bytes > 0) ids.push_back(call.id);
      has_other_source |= bytes == 0;
      total_bytes += bytes;
    }
    if (!ids.empty() && total_bytes <= min_bytes) return {};
    source_channels_[channel] = has_other_source;
    return ids;
  }

  [[nodiscard]] std::size_t get_call_count() const { return call_count_; }
  [[nodiscard]] bool has_call(CallId id) const { return find_call(calls_, id) != nullptr; }

  // Returns null if the call has ended.
  [[nodiscard]] const CallRecord* find_record(CallId id) const { return find_call(calls_, id); }

  // Removes the call. Returns an empty function if it has already ended.
  [[nodiscard]] CallCallback take_callback(CallId id) {
    Call* call = find_call(calls_, id);
    if (call == nullptr) return nullptr;
    CallCallback callback = std::exchange(call->callback, nullptr);
    call->source.reset();
    call->has_ended = true;
    if (--call_count_ == 0) source_channels_.reset();
    remove_ended_calls();
    return callback;
  }

  // Removes the earliest deadline, if it is at most `now`. Its call stays in the table.
  [[nodiscard]] std::optional<CallId> take_expired_call(TimePoint now) {
    if (get_next_deadline() > now || deadlines_.empty()) return std::nullopt;
    return pop_deadline();
  }

  [[nodiscard]] std::optional<CallId> get_oldest_call() const {
    return calls_.empty() ? std::nullopt : std::optional(calls_[0].id);
  }

  [[nodiscard]] TimePoint get_next_deadline() {
    update_deadlines();
    return deadlines_.empty() ? TimePoint::max() : deadlines_.front().first;
  }

 private:
  using StallTimers = std::array<CallStallTimer, kChannelCount>;

  struct Call : CallRecord {
    CallId id;
    CallCallback callback;
    std::weak_ptr<const flow::MessageSource> source{};
    bool has_ended = false;
  };

  // Returns null if the call has ended.
  template <typename Calls>
  [[nodiscard]] static auto find_call(Calls& calls, CallId id) -> decltype(&calls[0]) {
    if (calls.empty() || id < calls[0].id) return nullptr;
    // This is the call's index, unless the IDs have gaps.
    std::size_t last = std::min<std::size_t>(id.value - calls[0].id.value, calls.size() - 1);
    for (std::size_t first = 0; calls[last].id > id && first < last;) {
      const std::size_t middle = first + (last - first) / 2;
      calls[middle].id < id ? first = middle + 1 : last = middle;
    }
    return calls[last].id == id && !calls[last].has_ended ? &calls[last] : nullptr;
  }

  void remove_ended_calls() {
    while (!calls_.empty() && calls_[0].has_ended) calls_.pop_front();
    if (calls_.size() <= 2 * call_count_) return;
    for (std::size_t remaining_count = calls_.size(); remaining_count > 0; --remaining_count) {
      if (Call call = calls_.pop_front(); !call.has_ended) calls_.push_back(std::move(call));
    }
  }

  // Adds the new calls to the heap, and leaves a call that has not ended at its top.
  void update_deadlines() {
    for (std::size_t index = calls_.size(); index-- > 0 && calls_[index].id > last_heap_id_;) {
      if (calls_[index].has_ended) continue;
      deadlines_.emplace_back(calls_[index].deadline, calls_[index].id);
      std::ranges::push_heap(deadlines_, std::greater());
    }
    if (!calls_.empty()) last_heap_id_ = std::max(last_heap_id_, calls_[calls_.size() - 1].id);
    if (deadlines_.size() > 2 * call_count_) {
      std::erase_if(deadlines_, [this](const auto& entry) { return !has_call(entry.second); });
      deadlines_.shrink_to_fit();
      std::ranges::make_heap(deadlines_, std::greater());
    }
    while (!deadlines_.empty() && !has_call(deadlines_.front().second)) pop_deadline();
  }

  CallId pop_deadline() {
    const CallId id = deadlines_.front().second;
    std::ranges::pop_heap(deadlines_, std::greater());
    deadlines_.pop_back();
    return id;
  }

  CallId last_id_;
  std::size_t call_count_ = 0;  // Without those that have ended.
  RingQueue<Call> calls_;       // The first one has not ended.
  std::bitset<kChannelCount> source_channels_;
  flow::SourceInboxes source_inboxes_;
  std::unique_ptr<StallTimers> stall_timers_;
  std::vector<std::pair<TimePoint, CallId>> deadlines_;  // A min-heap, of calls up to last_heap_id_.
  CallId last_heap_id_;
};

}  // namespace seqlink::session
