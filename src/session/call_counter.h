// Counts the calls of the sessions that one thread polls, for the ReplyWatchdog. Sans-I/O and thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

#include "seqlink/types.h"
#include "session/call_tag.h"

namespace seqlink::session {

struct CallCounts {
  // Calls of peers. Only requests of daemons count, because a client's can wait for its quota.
  std::uint32_t request_count = 0;
  std::uint32_t reply_count = 0;
  const void* last_caller = nullptr;  // Identifies the session of the last request.
  bool has_several_callers = false;
  // Of a sample of those calls, from the request's arrival to the reply.
  std::uint32_t timed_count = 0;
  Duration total_service_time{};
  // This process's calls.
  std::uint32_t own_request_count = 0;
  std::uint32_t own_reply_count = 0;

  [[nodiscard]] bool has_calls_of_peers() const { return request_count > 0 || reply_count > 0; }
};

class CallCounter {
 public:
  void record_request(const void* caller) {
    if (last_caller_.load(kRelaxed) != caller && last_caller_.exchange(caller, kRelaxed) != nullptr)
      has_several_callers_.store(true, kRelaxed);
    request_count_.fetch_add(1, kRelaxed);
  }
  void record_reply() { reply_count_.fetch_add(1, kRelaxed); }
  void record_service_time(Duration time) {
    total_service_time_.fetch_add(time.count(), kRelaxed);
    timed_count_.fetch_add(1, kRelaxed);
  }
  void record_own_request() { own_request_count_.fetch_add(1, kRelaxed); }
  void record_own_reply() { own_reply_count_.fetch_add(1, kRelaxed); }

  // Covers the time since the last call.
  [[nodiscard]] CallCounts take_counts() {
    return {.request_count = request_count_.exchange(0, kRelaxed),
            .reply_count = reply_count_.exchange(0, kRelaxed),
            .last_caller = last_caller_.exchange(nullptr, kRelaxed),
            .has_several_callers = has_several_callers_.exchange(false, kRelaxed),
            .timed_count = timed_count_.exchange(0, kRelaxed),
            .total_service_time = Duration(total_service_time_.exchange(0, kRelaxed)),
            .own_request_count = own_request_count_.exchange(0, kRelaxed),
            .own_reply_count = own_reply_count_.exchange(0, kRelaxed)};
  }

 private:
  static constexpr auto kRelaxed = std::memory_order_relaxed;

  std::atomic<std::uint32_t> request_count_ = 0;
  std::atomic<std::uint32_t> reply_count_ = 0;
  std::atomic<const void*> last_caller_ = nullptr;
  std::atomic<bool> has_several_callers_ = false;
  std::atomic<std::uint32_t> timed_count_ = 0;
  std::atomic<Duration::rep> total_service_time_ = 0;
  std::atomic<std::uint32_t> own_request_count_ = 0;
  std::atomic<std::uint32_t> own_reply_count_ = 0;
};

// One session's part. It times one of the peer's calls at a time. Guarded like its Peer.
class CallMeter {
 public:
  // Precondition of both: `tag` is not plain.
  void record_received_message(CallTag tag, bool is_peer_client, CallCounter& counter, TimePoint now) {
    if (is_reply_tag(tag)) return counter.record_own_reply();
    if (is_peer_client) return;
    counter.record_request(this);
    if (timed_id_ != CallId{}) return;
    timed_id_ = get_call_id(tag);
    timed_request_time_ = now;
  }
  void record_sent_fragment(CallTag tag, CallCounter& counter, TimePoint now) {
    if (std::exchange(last_sent_tag_, tag.value) == tag.value) return;
    if (!is_reply_tag(tag)) return counter.record_own_request();
    counter.record_reply();
    // A call that a later one overtakes may wait for an event, so it gives no sample.
    if (get_call_id(tag) >= timed_id_ && std::exchange(timed_id_, {}) == get_call_id(tag))
      counter.record_service_time(now - timed_request_time_);
  }
  // The time of a reconnect is no service time, and a new session has new IDs.
  void cancel_timing() { timed_id_ = {}; }

 private:
  std::uint64_t last_sent_tag_ = 0;
  CallId timed_id_;
  TimePoint timed_request_time_;
};

}  // namespace seqlink::session
