// Records what one process sent, delivered and was told, in a memory-mapped file that survives SIGKILL.
//
// The recorder derives message identity and order from stamps alone. It stores runs of consecutive
// counters, so a correct stream takes one record however long it is. Every function is safe from any
// thread, under the preconditions that it states.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>

#include "check/stamp.h"
#include "seqlink/status.h"

namespace seqlink::check {

// The sending side of one session. The recorder owns it, and it stays valid as long as the recorder.
struct HandleState;

enum class OperationOutcome { completed, refused, reset };

struct FinishedOperation {
  std::size_t traffic_index = 0;
  // The daemon that started it. In a run on several machines, it can be another daemon of that machine that
  // is the target of exactly the same faults: equal sources share their records, which keeps the history
  // small.
  std::uint32_t source = 0;
  Duration scheduled_time{};  // From the start of the measured interval.
  Duration latency{};         // Ignored for a refused operation, which counts as 60 s.
  OperationOutcome outcome = OperationOutcome::completed;
  bool is_healthy = true;
  bool is_retried = false;  // One of its requests failed over.
};

// A call that a group has started.
struct RecordedCall {
  HandleState* handle = nullptr;  // Null if the peer had no session. Such a call is not recorded.
  Stamp stamp;
};

// A reply that a group has returned to its callback, and the call that it names.
struct CountedReply {
  RecordedCall call;
  std::span<const std::byte> header;
};

struct FinishedCallGroup {
  std::size_t traffic_index = 0;
  Duration scheduled_time{};
  bool is_to_primary = false;  // See CallGroupRecord.
  bool has_succeeded = false;
  std::uint32_t target_count = 0;
  std::uint32_t hedge_count = 0;
  std::uint32_t failover_count = 0;
  std::span<const CountedReply> replies;
};

using ChannelCounters = std::array<std::uint64_t, kChannelCount>;

class Recorder {
 public:
  static constexpr std::uint32_t kMaxDaemonCount = 65535;

  // Adds a file for the next process of `daemon_index` to `history_directory`, which is created if missing.
  [[nodiscard]] static Result<std::unique_ptr<Recorder>> create(
      const std::filesystem::path& history_directory, std::uint32_t daemon_index);
  ~Recorder();

  // Call once for each session with `peer_index`, in the order of the sessions.
  [[nodiscard]] HandleState* open_handle(std::uint32_t peer_index);

  // Returns the stamp of the stream's next message. If send accepts the message, call record_accepted;
  // otherwise discard the stamp. Precondition: make_stamp, send and record_accepted form one critical
  // section for each handle and channel.
  [[nodiscard]] Stamp make_stamp(HandleState* handle, Channel channel, std::uint32_t payload_checksum,
                                 const ApplicationData& application_data);
  void record_accepted(HandleState* handle, const Stamp& stamp);
  // Call in the callback of a withdrawn call, whose counter then has no sequence number.
  void record_withdrawal(HandleState* handle, Channel channel, std::uint64_t counter);
  // Call in the callback of an accepted call that ends without a reset before its reply, which is then
  // dropped.
  void record_abandonment(HandleState* handle, Channel channel, std::uint64_t counter);
  // Call after sending the reply to a call, in the critical section of make_stamp.
  void record_reply(HandleState* handle, const Stamp& call, const Stamp& reply);

  // Takes the place of record_accepted for each call of a group, spares included.
  void record_call_start(const RecordedCall& call);
  // Call for each result that a group reports apart from its counted replies. `is_ended_unsent`: the call was
  // never sent because its session was reset. The reset notice omits it if the reset preceded the call.
  void record_other_result(const RecordedCall& call, bool is_ended_unsent = false);
  // Call in the group's callback.
  void record_call_group(const FinishedCallGroup& group);

  // Verifies a message and folds it into its stream's hash chain. Returns its stamp, or nothing if it is
  // corrupt or misrouted. Precondition: calls for one `peer_index` do not overlap.
  [[nodiscard]] std::optional<Stamp> record_delivery(std::uint32_t peer_index, Channel channel,
                                                     std::span<const std::byte> header,
                                                     std::span<const std::byte> payload);

  // Call about once a second for each handle that has_unconfirmed_messages, with the confirmed sequence of
  // each channel. Detects stalls. A transport without confirmations omits both.
  [[nodiscard]] static bool has_unconfirmed_messages(const HandleState* handle);
  void record_confirmed(HandleState* handle, const ChannelCounters& confirmed, TimePoint now);

  // `is_final_close`: the session was closed, by either side, because the run is over.
  void record_reset(HandleState* handle, const ResetNotice& notice, bool is_final_close);

  void record_connection_change(std::uint32_t peer_index, const ConnectionChange& change);

  // Call when the cluster map first shows this daemon up, and at each later change.
  void record_map_state(bool is_up, TimePoint now);
  void record_peer_down(std::uint32_t peer_index, TimePoint now);
  // Call when this daemon gets the verdict to fail over from the peer, and when that verdict ends.
  // `is_first_state`: this process has never seen the peer without it.
  void record_peer_unresponsive(std::uint32_t peer_index, TimePoint now, bool is_first_state = false);
  void record_peer_responsive(std::uint32_t peer_index, TimePoint now);
  // Since `start_time`, this daemon has not confirmed a request of the client because the replica has not
  // answered.
  void record_replica_wait(std::uint32_t client_index, std::uint32_t replica_index, TimePoint start_time,
                           TimePoint now);
  // The operations were scheduled in the same second as `scheduled_time`.
  void record_refusals(std::uint32_t peer_index, std::uint32_t operation_count, TimePoint scheduled_time);
  // Call when a fault's target is up, and every request that it scheduled before that has ended.
  void record_backlog_end(TimePoint now);

  // Ignores an operation of the warm-up.
  void record_operation(const FinishedOperation& operation);

  // Stores `metrics` with the process's CPU time, peak resident memory and delivery totals. Call at every
  // whole second of the run, at both ends of the measured interval, and before mark_clean_exit.
  void record_sample(const MessengerMetrics& metrics, TimePoint now);

  // Call after the last on_reset. A process without this mark counts as killed.
  void mark_clean_exit();

 private:
  struct State;
  explicit Recorder(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace seqlink::check
