// Sends the requests of operations, answers peers' requests, and records every message and outcome.
//
// Each peer has a mutex, under which a message is stamped, sent and recorded. Those of a group's targets are
// taken in ascending order. An operation with on_finished is finished only after they are released. Every
// function is safe from any thread.
//
// The library's call groups decide when a request needs a spare. This class only chooses the peers.
//
// The reply to a plain request shares its channel. If it meets backpressure, it waits as a small record and
// its request is confirmed, so two daemons that flood each other cannot deadlock.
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
#include "seqlink/call_group.h"

namespace seqlink::bench {

using PeerIndexes = absl::InlinedVector<std::uint32_t, 4>;

struct Operation {
  std::uint16_t stream_index = 0;
  Duration scheduled_time{};
  const DaemonSlot* remote_source = nullptr;  // Set if the receiver of a one-way operation records it.
  const CheckedPayload* payload = nullptr;
  PeerIndexes peer_indexes;
  std::span<const std::uint32_t> candidate_peer_indexes;  // Its spares are among these.
  const std::function<void()>* on_finished = nullptr;     // Optional. Runs on the dispatch thread.

  std::atomic<std::uint32_t> reply_count = 0;
  std::atomic<bool> is_finished = false;
  std::atomic<bool> is_retried = false;             // A request had a spare, here or at its primary.
  std::atomic<bool> has_unhealthy_replica = false;  // It or its primary waited for the target of a fault.
};

struct OperationCounts {
  std::uint64_t completed = 0;
  std::uint64_t refused = 0;
  std::uint64_t reset = 0;
};

// Spends the time that the workload and its faults give a handler. Returns the lock that the handler holds.
using HandlerModel = std::function<std::unique_lock<std::mutex>()>;

class OperationTracker {
 public:
  // `sessions` is `&transport`, or null for a comparison transport. `enter_handler` runs for each reply to a
  // source's call.
  OperationTracker(const DaemonContext& context, Transport& transport, SessionTransport* sessions,
                   HandlerModel enter_handler = {});

  // Does nothing if the peer has a session, or once the run is closing.
  void open_session(std::uint32_t peer_index);
  void close_session(std::uint32_t peer_index);
  void set_peer_unresponsive(std::uint32_t peer_index, bool is_unresponsive);
  // Whether new operations of `traffic` should choose another peer for their request on `channel`.
  [[nodiscard]] bool is_avoided(std::uint32_t peer_index, const TrafficSpec& traffic, Channel channel,
                                TimePoint now);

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
  // Fails the writes that wait only for dead replicas, one of which is this.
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
      replica_request,  // A call that its receiver answers by itself.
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
  static_assert(offsetof(LoadHeader, request_id) == check::kRequestIdOffset);

  struct StreamQueues {
    std::list<LoadHeader> replies;
    std::list<std::shared_ptr<Operation>> requests;
  };

  // The client's request that a primary's group replicates.
  struct ClientRequest {
    DeferredConfirmation confirmation;
    check::Stamp stamp;
    std::uint32_t client_index = 0;
    const check::HandleState* client_handle = nullptr;
  };

  struct Call {
    std::uint32_t peer_index = 0;
    check::RecordedCall recorded;
    bool is_outstanding = true;
  };

  // A call group of a source, which has `operation`, or of a primary, which has `client_request`.
  struct Group {
    LoadHeader header;
    CheckedPayload payload;
    Channel channel = 0;
    std::uint32_t target_count = 0;
    std::shared_ptr<Operation> operation;
    std::optional<ClientRequest> client_request;
    TimePoint start_time;
    std::atomic<bool> has_ended = false;
    std::atomic<bool> has_unhealthy_peer = false;

    std::mutex mutex;                    // Guards the members below. Taken after a link's mutex.
    absl::InlinedVector<Call, 3> calls;  // By call index.
    CallGroupHandle handle;
  };

  using WaitingKey = std::pair<std::uint32_t, std::uint16_t>;

  struct Link {
    std::mutex mutex;
    check::HandleState* handle = nullptr;  // Null while the peer has no session.
    std::atomic<TimePoint> unresponsive_since = TimePoint::max();
    std::uint64_t next_request_id = 1;
    std::unordered_map<std::uint64_t, std::shared_ptr<Operation>> unanswered_requests;
    // The groups with an outstanding call to the peer. By request ID, so the oldest is first.
    std::map<std::uint64_t, std::shared_ptr<Group>> groups;
    std::vector<StreamQueues> queues;  // What met backpressure, by stream. Empty until something does.
    std::uint32_t unrecorded_refusal_count = 0;  // All were scheduled in the second of refusal_time.
    Duration refusal_time{};
  };

  // These nine require the link's mutex.
  [[nodiscard]] bool is_available(std::uint32_t peer_index) const;
  bool send_stamped(std::uint32_t peer_index, const LoadHeader& header, const CheckedPayload& payload,
                    Channel channel, absl::FunctionRef<bool(const Message&)> send);
  bool send_message(std::uint32_t peer_index, const LoadHeader& header, const CheckedPayload& payload,
                    Channel channel);
  bool send_request(std::uint32_t peer_index, const std::shared_ptr<Operation>& operation);
  bool send_reply(std::uint32_t peer_index, const LoadHeader& header);
  StreamQueues& get_queues(Link& link, std::uint16_t stream_index) const;
  void refuse_expired_writes(std::uint32_t peer_index, std::list<std::shared_ptr<Operation>>& requests);
  void count_refusal(std::uint32_t peer_index, const Operation& operation);
  void record_refusals(std::uint32_t peer_index);

  // operation_tracker_groups.cc
  [[nodiscard]] Expected<void, ErrorCode> start_group(const std::shared_ptr<Group>& group,
                                                      const PeerIndexes& peer_indexes);
  [[nodiscard]] CallGroupOptions make_group_options(const std::shared_ptr<Group>& group);
  // These two require the link's mutex.
  [[nodiscard]] CallTarget stamp_call(Group& group, std::uint32_t peer_index);
  void register_call(const std::shared_ptr<Group>& group, const Call& call);
  // Returns one of `candidates` that is not among `used_indexes`, and that can answer soon. Unless
  // `must_be_prompt`, a late or overloaded one is the last choice.
  [[nodiscard]] std::optional<std::uint32_t> find_spare_peer(std::span<const std::uint32_t> candidates,
                                                             const PeerIndexes& used_indexes, Channel channel,
                                                             bool must_be_prompt);
  // If it returns a spare, that peer's mutex is held until the library has queued it.
  [[nodiscard]] std::optional<CallTarget> choose_spare(const std::shared_ptr<Group>& group,
                                                       const SpareRequest& request);
  Call end_call(Group& group, std::size_t call_index);
  [[nodiscard]] bool accept_reply(Group& group, std::size_t call_index, const Delivery& reply);
  void record_other_result(Group& group, std::size_t call_index, const CallResult& result);
  void update_group_health(Group& group, std::uint32_t peer_index) const;
  void finish_group(Group& group, const CallGroupResult& result);
  void answer_call(std::uint32_t caller_index, const check::Stamp& call_stamp, const Delivery& delivery);
  // Requires the link's mutex.
  bool send_call_reply(std::uint32_t peer_index, const LoadHeader& header, Channel channel,
                       const check::Stamp& request_stamp, const DeliveryContext& request);

  // operation_tracker_source_groups.cc
  void start_group_operation(const std::shared_ptr<Operation>& operation, std::size_t queue_capacity);
  // Returns false if the operation met backpressure.
  [[nodiscard]] bool try_start_source_group(const std::shared_ptr<Operation>& operation);
  // Requires waiting_mutex_. Returns the peer in whose queue a new operation must wait, if any.
  [[nodiscard]] std::optional<std::uint32_t> find_blocking_peer(const Operation& operation) const;
  // Repeats the waiting operations whose queue's first one has the peer as a target.
  void start_waiting_operations(std::uint32_t peer_index);
  void replace_avoided_peers(Operation& operation);

  // operation_tracker_client_write.cc
  void replicate_write(std::uint32_t client_index, const check::Stamp& stamp, Delivery& delivery);
  // Adds a peer to `replica_indexes`, unless there is none.
  bool draw_replica(const ClientRequest& request, PeerIndexes& replica_indexes, bool should_avoid_peers);
  void answer_client(const Group& group, bool has_succeeded, bool is_retried);

  void submit_request(std::uint32_t peer_index, const std::shared_ptr<Operation>& operation);
  [[nodiscard]] bool can_fail_over(std::uint16_t stream_index) const;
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
  const HandlerModel enter_handler_;
  std::vector<std::uint32_t> all_peer_indexes_;
  std::atomic<std::uint64_t> next_group_request_id_ = 1;
  std::atomic<std::size_t> spare_cursor_ = 0;
  // The operations whose groups met backpressure, by the peer that they wait for and their stream. No list is
  // empty. waiting_mutex_ guards them, and is taken before a link's mutex.
  std::map<WaitingKey, std::list<std::shared_ptr<Operation>>> waiting_operations_;
  std::atomic<bool> has_waiting_operations_ = false;
  std::mutex waiting_mutex_;
  std::array<std::atomic<std::uint64_t>, 3> outcome_counts_{};
};

}  // namespace seqlink::bench
