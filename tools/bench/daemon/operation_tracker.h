// Sends the requests of operations, answers peers' requests, and records every message and outcome.
//
// Each peer has a mutex, under which a message is stamped, sent and recorded. No other peer's mutex is taken
// under it, and an operation with on_finished is finished only after it is released. Every function is safe
// from any thread.
//
// Except in a client_write, a reply shares its request's channel. If it meets backpressure, it waits as a
// small record and its request is confirmed, so two daemons that flood each other cannot deadlock.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <unordered_map>
#include <vector>

#include "bench/daemon/daemon_context.h"
#include "bench/daemon/payload_pool.h"
#include "bench/daemon/session_transport.h"
#include "seqlink/retry_budget.h"

namespace seqlink::bench {

struct Operation {
  std::uint16_t stream_index = 0;
  Duration scheduled_time{};
  const DaemonSlot* remote_source = nullptr;  // Set if the receiver of a one-way operation records it.
  const CheckedPayload* payload = nullptr;
  absl::InlinedVector<std::uint32_t, 4> peer_indexes;
  std::span<const std::uint32_t> candidate_peer_indexes;  // Where a request may fail over to.
  std::vector<std::uint32_t> replacement_peer_indexes;    // Guarded by the tracker's failover_mutex_.
  const std::function<void()>* on_finished = nullptr;     // Optional. Runs on the dispatch thread.

  std::atomic<std::uint32_t> reply_count = 0;
  std::atomic<bool> is_finished = false;
  std::atomic<bool> is_retried = false;             // A request failed over, here or at its primary.
  std::atomic<bool> has_unhealthy_replica = false;  // Its primary waited for the target of a fault.
};

struct OperationCounts {
  std::uint64_t completed = 0;
  std::uint64_t refused = 0;
  std::uint64_t reset = 0;
};

class OperationTracker {
 public:
  // `sessions` is `&transport`, or null for a comparison transport.
  OperationTracker(const DaemonContext& context, Transport& transport, SessionTransport* sessions);

  // Does nothing if the peer has a session, or once the run is closing.
  void open_session(std::uint32_t peer_index);
  void close_session(std::uint32_t peer_index);
  // With the verdict, the peer's requests of `failover` streams move to other peers.
  void set_peer_unresponsive(std::uint32_t peer_index, bool is_unresponsive);
  // Whether new operations of `traffic` should choose another peer, or another replica.
  [[nodiscard]] bool is_avoided(std::uint32_t peer_index, const TrafficSpec& traffic, TimePoint now) const;

  // Refuses the operation if one of its peers already has `queue_capacity` waiting requests of its stream. In
  // an open loop, one is enough while that session is overloaded.
  void start_operation(const std::shared_ptr<Operation>& operation, std::size_t queue_capacity);
  void refuse_operation(Operation& operation);
  // Sends a message that belongs to no operation, unless it meets backpressure, and aborts the connection.
  void send_probe_and_abort_connection(std::uint32_t peer_index);

  // `delivery` is null for a comparison transport, which therefore runs no client_write.
  void handle_message(std::uint32_t peer_index, const Message& message, bool is_answerable,
                      Delivery* delivery = nullptr);
  void handle_writable(std::uint32_t peer_index);
  void handle_reset(std::uint32_t peer_index, const ResetNotice& notice);

  // Whether a reply waits to be sent to the peer, or a request scheduled before `time` is unanswered.
  [[nodiscard]] bool has_backlog(std::uint32_t peer_index, Duration time = Duration::max());
  // Records what the peer has confirmed. Returns whether that is everything.
  bool update_confirmations(std::uint32_t peer_index, bool should_request_confirmation);
  // Records which clients' requests have waited for which replicas. Call once a second.
  void record_replica_waits(TimePoint now);
  // Fails the writes that wait for a replica. Precondition: the replica is dead, so no reply is dropped.
  void cancel_replica_calls(std::uint32_t replica_index);
  // Ends the remaining operations. Precondition: the transport has stopped.
  void abandon_operations();

  // Returns the counts since the previous call.
  [[nodiscard]] OperationCounts take_operation_counts();

 private:
  // The sender's part of a stamp.
  struct LoadHeader {
    enum class Kind : std::uint8_t {
      request,
      one_way,  // The receiver records the operation's completion.
      reply,
      probe,
      replica_request,
      replica_reply,
      failure_reply,   // The call to one of the replicas has failed.
      receipt = 0x80,  // Ends a closed-loop one-way operation. The recorder does not count it as a message.
    };
    Kind kind = Kind::probe;
    bool is_retried = false;  // This and has_unhealthy_replica: in the reply to a client_write.
    std::uint16_t stream_index = 0;
    bool has_unhealthy_replica = false;
    std::array<std::uint8_t, 3> unused_bytes{};
    std::uint64_t request_id = 0;
    Duration scheduled_time{};
    Duration delivery_time{};  // In a receipt.
  };

  struct StreamQueues {
    std::list<LoadHeader> replies;
    std::list<std::shared_ptr<Operation>> requests;
  };

  struct PendingWrite;

  // A primary's call to a replica, until its callback has run.
  struct ReplicaCall {
    std::shared_ptr<PendingWrite> write;
    CallHandle handle;
    TimePoint start_time;
    bool is_replaced = false;  // The write has failed over, and ignores the result.
  };

  struct Link {
    [[nodiscard]] bool is_unresponsive() const { return unresponsive_since.load() != TimePoint::max(); }

    std::mutex mutex;
    check::HandleState* handle = nullptr;                          // Null while the peer has no session.
    std::atomic<TimePoint> unresponsive_since = TimePoint::max();  // Changes under `mutex`.
    std::uint64_t next_request_id = 1;
    std::unordered_map<std::uint64_t, std::shared_ptr<Operation>> unanswered_requests;
    std::map<std::uint64_t, ReplicaCall> replica_calls;  // By request ID, so the oldest is first.
    std::vector<StreamQueues> queues;  // What met backpressure, by stream. Empty until something does.
    std::uint32_t unrecorded_refusal_count = 0;  // All were scheduled in the second of refusal_time.
    Duration refusal_time{};
  };

  // These eight require the link's mutex.
  bool send_stamped(std::uint32_t peer_index, const LoadHeader& header, const CheckedPayload& payload,
                    Channel channel, absl::FunctionRef<bool(const Message&)> send);
  bool send_message(std::uint32_t peer_index, const LoadHeader& header, const CheckedPayload& payload,
                    Channel channel);
  bool send_request(std::uint32_t peer_index, const std::shared_ptr<Operation>& operation);
  bool send_reply(std::uint32_t peer_index, const LoadHeader& header);
  StreamQueues& get_queues(Link& link, std::uint16_t stream_index) const;
  void refuse_expired_writes(std::uint32_t peer_index, StreamQueues& queues);
  void count_refusal(std::uint32_t peer_index, const Operation& operation);
  void record_refusals(std::uint32_t peer_index);

  // Sends or queues the request. Returns false, and does neither, if the peer is to be avoided.
  bool submit_request(std::uint32_t peer_index, const std::shared_ptr<Operation>& operation,
                      bool should_avoid_down_peer);

  // operation_tracker_failover.cc
  [[nodiscard]] bool can_fail_over(std::uint16_t stream_index) const;
  // Whether a request that has failed at the peer may be repeated. Without a verdict, that spends
  // retry_budget_.
  [[nodiscard]] bool try_acquire_retry(std::uint32_t peer_index, std::uint16_t stream_index);
  [[nodiscard]] std::optional<std::uint32_t> claim_replacement_peer(Operation& operation);
  // Submits the request to a responsive peer that has not had it. Without one, it waits for `peer_index`.
  void fail_over_request(std::uint32_t peer_index, const std::shared_ptr<Operation>& operation);

  // operation_tracker_client_write.cc
  void replicate_write(std::uint32_t client_index, const LoadHeader& header, std::uint32_t payload_checksum,
                       Delivery& delivery);
  void answer_primary(std::uint32_t primary_index, LoadHeader header, const check::Stamp& call_stamp,
                      const Delivery& delivery);
  [[nodiscard]] std::optional<std::uint32_t> claim_replica(PendingWrite& write,
                                                           bool should_avoid_peers) const;
  // Calls the replica or, if its session has ended, a replacement.
  void forward_write(std::uint32_t replica_index, const std::shared_ptr<PendingWrite>& write);
  [[nodiscard]] Expected<void, ErrorCode> call_replica(std::uint32_t replica_index,
                                                       const std::shared_ptr<PendingWrite>& write);
  void handle_replica_result(std::uint32_t replica_index, std::uint64_t request_id, const CallResult& result);
  // Returns the replica to call instead. Without one, the write fails.
  [[nodiscard]] std::optional<std::uint32_t> handle_replica_error(std::uint32_t replica_index,
                                                                  PendingWrite& write, ErrorCode error);
  [[nodiscard]] std::optional<std::uint32_t> claim_replacement_replica(PendingWrite& write) const;
  void fail_over_replica_calls(std::uint32_t replica_index);
  void update_write_health(PendingWrite& write, std::uint32_t replica_index) const;
  void count_replica_result(PendingWrite& write, bool has_succeeded);

  [[nodiscard]] const CheckedPayload& draw_reply_payload(const LoadHeader& header) const;
  void answer_request(std::uint32_t peer_index, LoadHeader header);
  void handle_reply(std::uint32_t peer_index, const LoadHeader& header);
  void finish_operation(Operation& operation, check::OperationOutcome outcome, Duration end_time);
  void finish_one_way_operation(std::uint32_t peer_index, const LoadHeader& header,
                                check::OperationOutcome outcome);

  const DaemonContext& context_;
  Transport& transport_;
  SessionTransport* sessions_;
  std::vector<Link> links_;
  std::vector<PayloadPool> reply_pools_;  // By stream.
  CheckedPayload empty_payload_;
  std::atomic<std::uint64_t> verdict_count_ = 0;
  RetryBudget retry_budget_;
  std::mutex failover_mutex_;
  std::size_t failover_cursor_ = 0;  // Guarded by failover_mutex_.
  std::array<std::atomic<std::uint64_t>, 3> outcome_counts_{};
};

}  // namespace seqlink::bench
