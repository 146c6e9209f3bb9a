// The workload of one process in a run with calls, and its oracle. Every process is a client and a worker,
// and every daemon also a primary and a replica. It hosts calls and deferred messages as the messenger does.
//
// A request on channel 0 is a write, which the primary forwards on channel 1 and answers after the replies
// on channel 2, or a read. Both are answered on channel 3.
#pragma once

#include <deque>

#include "simulation/session/checker.h"

namespace seqlink::session::simulation {

class Link;
class Process;

class CallWorkload {
 public:
  explicit CallWorkload(Process& process) : process_(process) {}

  void send_burst(SessionRecord& session);
  // Calls the peer of `link` without a timeout. It forwards the request to `replica_count` daemons.
  void send_request(Link& link, std::size_t payload_bytes, std::uint32_t replica_count = 0);
  // The next `count` requests stay unanswered until the faults stop.
  void hold_requests(std::size_t count) { scripted_hold_count_ = count; }
  // Precondition: the message of a message event is not plain.
  void handle_event(SessionRecord& session, Event& event);

  [[nodiscard]] bool has_work() const { return open_call_count_ + held_request_count_ > 0; }
  // The last time at which the worker waited to reply in `session`, or was refused.
  [[nodiscard]] TimePoint get_worker_wait_time(const SessionRecord& session) const;
  [[nodiscard]] std::size_t get_open_call_count() const { return open_call_count_; }
  [[nodiscard]] std::size_t get_peak_worker_queue_length() const { return peak_worker_queue_length_; }
  [[nodiscard]] std::size_t get_reply_count() const { return reply_count_; }

  // Takes the session of a write. If it is empty, the replicas are random.
  std::function<Link&(const SessionRecord&)> choose_replica;
  // Each of these replaces what the options draw.
  std::optional<std::size_t> forward_bytes;
  std::function<std::size_t(std::size_t request_bytes)> choose_reply_bytes;
  std::optional<Duration> worker_time;  // The worker then answers every request that is not forwarded.

 private:
  // A received message, until its release.
  struct Request {
    SessionRecord* session = nullptr;
    Channel channel = 0;
    MessageTag tag;
    CallId call_id;
    std::size_t payload_bytes = 0;
    std::size_t missing_reply_count = 0;
    std::size_t deferral_count = 0;
    bool is_confirmed = false;
    std::shared_ptr<const flow::MessageSource> source;  // Null after the release.
  };
  using RequestPointer = std::shared_ptr<Request>;

  struct Hold {
    RequestPointer request;
    bool is_pause = false;
  };

  struct Call {
    SessionRecord* session = nullptr;
    CallId id;
    TimePoint deadline;
    RequestPointer source;  // Null for a client's call.
    TimePoint started_at;
    bool is_cancelled = false;
    bool has_ended = false;
  };

  // The held requests of one channel that were dispatched since a worker's last release.
  struct RequestWindow {
    std::set<std::uint32_t> indexes;
    TimePoint started_at = TimePoint::max();
  };

  // The callback of calls_[index].
  struct CallToken {
    std::size_t index = 0;
    void operator()(CallResult& /*result*/) const {}
  };

  void start_call(SessionRecord& session, std::size_t payload_bytes, std::uint32_t replica_count,
                  Duration timeout, const RequestPointer& source);
  void cancel_call(std::size_t index);
  [[nodiscard]] Duration draw_timeout();
  [[nodiscard]] Call& end_call(const CallCallback& callback, CallId id);
  void handle_failure(SessionRecord& session, const FailedCall& failure);
  void finish_withdrawal(SessionRecord& session, CallId id);
  void handle_reply(SessionRecord& session, const Event& event);
  void handle_source_reset(const SessionRecord& session);

  void handle_request(const RequestPointer& request, const Message& message);
  void check_request_limit(const Request& request);
  void forward_write(const RequestPointer& request, std::size_t payload_bytes);
  void schedule_worker();
  void run_worker();
  // Returns false if the caller has to wait for memory.
  bool try_reply(const RequestPointer& request, Overdraft overdraft);
  void reject_request(const RequestPointer& request);
  [[nodiscard]] Expected<void, ErrorCode> send_answer(const RequestPointer& request, const Message& message,
                                                      Overdraft overdraft);
  [[nodiscard]] Message make_message(const SessionRecord& session, Channel channel, std::size_t payload_bytes,
                                     std::uint32_t replica_count) const;
  [[nodiscard]] DeferralHolds begin_holds(const RequestPointer& request);
  void end_hold(const std::shared_ptr<void>& hold);
  void end_unused_holds(const DeferralHolds& holds);
  void confirm_request(Request& request, ReleasedBy released_by);
  void release_if_finished(Request& request, ReleasedBy released_by);

  Process& process_;
  std::deque<Call> calls_;
  std::size_t open_call_count_ = 0;
  std::size_t reply_count_ = 0;
  std::size_t held_request_count_ = 0;
  std::map<std::pair<std::uint32_t, Channel>, RequestWindow> request_windows_;  // By session id.
  std::deque<RequestPointer> worker_queue_;
  std::size_t peak_worker_queue_length_ = 0;
  bool is_worker_scheduled_ = false;
  bool is_worker_waiting_ = false;                       // Its last reply got would_block.
  std::map<std::uint32_t, TimePoint> worker_wait_ends_;  // By session id.
  // By session id: when the last two forwards failed that were at least 1.5 s old.
  std::map<std::uint32_t, std::array<TimePoint, 2>> overdue_call_times_;
  std::size_t scripted_hold_count_ = 0;
};

}  // namespace seqlink::session::simulation
