// Sends the requests of operations, answers peers' requests, and records every message and outcome.
//
// Each peer has a mutex, under which a message is stamped, sent and recorded. No other lock is taken under
// it, and an operation with on_finished is finished only after it is released. Every function is safe from
// any thread.
//
// Except in a client_write, a reply shares its request's channel. If it meets backpressure, it waits as a
// small record and its request is confirmed, so two daemons that flood each other cannot deadlock.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <span>
#include <unordered_map>
#include <vector>

#include "bench/daemon/daemon_context.h"
#include "bench/daemon/payload_pool.h"
#include "bench/daemon/session_transport.h"

namespace seqlink::bench {

struct Operation {
  std::uint16_t stream_index = 0;
  Duration scheduled_time{};
  const CheckedPayload* payload = nullptr;
  absl::InlinedVector<std::uint32_t, 4> peer_indexes;
  std::span<const std::uint32_t> candidate_peer_indexes;  // Where a request may fail over to.
  std::vector<std::uint32_t> replacement_peer_indexes;    // Guarded by the tracker's failover_mutex_.
  const std::function<void()>* on_finished = nullptr;     // Optional. Runs on the dispatch thread.

  std::atomic<std::uint32_t> reply_count = 0;
  std::atomic<bool> is_finished = false;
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
  void set_peer_map_state(std::uint32_t peer_index, bool is_up);

  // Refuses the operation if one of its peers already has `queue_capacity` waiting requests of its stream.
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
    std::uint8_t unused_byte = 0;
    std::uint16_t stream_index = 0;
    std::uint32_t unused_word = 0;
    std::uint64_t request_id = 0;
    Duration scheduled_time{};
    Duration delivery_time{};  // In a receipt.
  };

  struct StreamQueues {
    std::list<LoadHeader> replies;
    std::list<std::shared_ptr<Operation>> requests;
  };

  struct Link {
    std::mutex mutex;
    check::HandleState* handle = nullptr;  // Null while the peer has no session.
    std::atomic<bool> is_down = false;     // Changes under `mutex`.
    std::uint64_t next_request_id = 1;
    std::unordered_map<std::uint64_t, std::shared_ptr<Operation>> unanswered_requests;
    std::vector<StreamQueues> queues;  // What met backpressure, by stream. Empty until something does.
    std::uint32_t unrecorded_refusal_count = 0;  // All were scheduled in the second of refusal_time.
    Duration refusal_time{};
  };

  struct PendingWrite;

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
  [[nodiscard]] bool can_fail_over(const Operation& operation) const;
  [[nodiscard]] std::optional<std::uint32_t> claim_replacement_peer(Operation& operation);
  // Submits the request to a peer that is up and has not had it. Without one, it waits for `peer_index`.
  void fail_over_request(std::uint32_t peer_index, const std::shared_ptr<Operation>& operation);

  // operation_tracker_client_write.cc
  void replicate_write(std::uint32_t client_index, const LoadHeader& header, std::uint32_t payload_checksum,
                       Delivery& delivery);
  void answer_primary(std::uint32_t primary_index, LoadHeader header, const Delivery& delivery);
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
  std::mutex failover_mutex_;
  std::size_t failover_cursor_ = 0;  // Guarded by failover_mutex_.
  std::array<std::atomic<std::uint64_t>, 3> outcome_counts_{};
};

}  // namespace seqlink::bench
