// The fixed-layout records of a process file; see docs/reference/reports.md. Times are Unix microseconds,
// derived from the monotonic clock. No record has padding, so its bytes are deterministic.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <type_traits>

namespace seqlink::check {

inline constexpr std::string_view kProcessFileMagic = "SQLHIST3";
inline constexpr std::string_view kProcessFileExtension = ".records";
// The daemon_index of the process that runs the key-value clients.
inline constexpr std::uint32_t kClientIndex = 65535;

// Precedes each record. Type 0 marks the end of the file.
struct RecordPrefix {
  std::uint32_t type;
  std::uint32_t size;
};

// The first record of a file, updated in place.
struct ProcessRecord {
  static constexpr std::uint32_t kType = 1;
  std::uint32_t daemon_index;
  std::uint32_t process;
  std::int64_t start_us;
  std::int64_t final_close_us;  // First reset of the final close, or 0.
  std::uint64_t has_clean_exit;
  std::uint64_t invalid_stamp_count;
  std::uint64_t max_rss_bytes;
  std::uint64_t peak_send_queue_bytes;
  std::uint64_t peak_inbox_bytes;
  std::uint64_t handshakes;
  std::uint64_t handshakes_during_handler_stall;
  std::uint64_t would_block_count;
  std::uint64_t max_handshake_us;
};

// The sender's side of a stream, updated in place.
struct OutboundRecord {
  static constexpr std::uint32_t kType = 2;
  std::uint16_t peer;
  std::uint16_t channel;
  std::uint32_t handle;
  std::uint64_t accepted;
  std::uint64_t confirmed;  // The highest confirmation seen before a reset.
  std::uint32_t chain;
  std::uint16_t has_notice;
  std::uint16_t is_final_close;
  std::uint64_t notice_confirmed;
  std::uint64_t first_never_sent;  // 0 if the notice marks no message never_sent.
  std::uint32_t returned_count;    // Messages in the notice that continue the stream intact.
  std::uint32_t invalid_returned_count;
};

// Consecutive deliveries of one stream. A correct stream has one run. The file has runs in start order.
struct RunRecord {
  static constexpr std::uint32_t kType = 3;
  std::uint16_t sender;
  std::uint16_t process;
  std::uint32_t handle;
  std::uint64_t first;
  std::uint64_t last;
  std::uint32_t chain;
  std::uint16_t channel;
  std::uint16_t has_diverged;
  std::uint64_t corrupted_count;
};

enum class EventKind : std::uint16_t {
  disconnected,
  replaying,  // value: microseconds since the connection was established.
  connected,  // value: the same.
  reset,      // value: the ResetReason. The final close has no event.
  stall,      // value: microseconds, from time_us, with a message pending and no confirmation.
  marked_down,
  marked_up,
  peer_down,    // The map stopped showing `peer` up.
  backlog_end,  // After a fault, the daemon is up and its earlier requests are answered.
  withdrawal,   // value: handle * 2^32 + counter, of a call whose callback says that it was never sent.
  refusal,      // value: operations of one second that were refused because of the queue for `peer`.
  // This daemon got the verdict to fail over from `peer`. value: 1 if that was the first state it saw.
  peer_unresponsive,
  peer_responsive,  // That verdict has ended.
  // value: microseconds, from time_us, for which a request of `peer` has stayed unconfirmed because it waits
  // for the replica whose daemon index is in `channel`.
  replica_wait,
  abandonment,  // value: as for a withdrawal, of an accepted call that ended early, so its reply is dropped.
  // value: as for a withdrawal, of a message that a reset notice neither confirms nor returns, in a stream
  // with calls or replies. Those are confirmed out of order.
  notice_gap,
};

struct EventRecord {
  static constexpr std::uint32_t kType = 4;
  std::int64_t time_us;
  std::int64_t value;
  std::uint32_t peer;
  EventKind kind;
  std::uint16_t channel;  // Of a withdrawal, an abandonment, a notice_gap or a replica_wait.
};

// Totals since the process started.
struct SampleRecord {
  static constexpr std::uint32_t kType = 5;
  std::int64_t time_us;
  std::uint64_t message_count;
  std::uint64_t payload_bytes;
  std::uint64_t cpu_us;
};

// One power of two of a latency histogram: [2^octave, 2^(octave + 1)) nanoseconds in equal buckets.
struct LatencyRecord {
  static constexpr std::uint32_t kType = 6;
  static constexpr unsigned kBucketBits = 5;
  static constexpr unsigned kMinOctave = 10;
  static constexpr unsigned kMaxOctave = 45;
  static constexpr std::uint32_t kUnknownSource = kClientIndex;  // Packs before format 3 merged all sources.
  std::uint32_t second;                                          // In which the operations were scheduled.
  std::uint16_t traffic_index;
  std::uint8_t is_healthy;
  std::uint8_t octave;
  std::uint64_t max_ns;
  std::uint32_t refused_count;
  std::uint32_t reset_count;
  std::array<std::uint32_t, 1U << kBucketBits> counts;
  std::uint32_t source;  // See FinishedOperation.
  std::uint32_t retried_count;

  // Requires a `second` below 2^24, which the limit on a run's duration ensures.
  [[nodiscard]] std::uint64_t get_key() const {
    return std::uint64_t{source} << 48 | std::uint64_t{second} << 24 | std::uint64_t{traffic_index} << 8 |
           std::uint64_t{is_healthy} << 7 | octave;
  }
};

enum class RequestOutcome : std::uint16_t {
  unknown,    // No result, or a write that may have been applied.
  succeeded,  // For a read of a missing key, version is 0.
  failed,     // Had no effect.
  corrupt,    // A read returned bytes that no client can have written.
};

// One key-value request, written before it is sent and completed in place.
struct RequestRecord {
  static constexpr std::uint32_t kType = 7;
  static constexpr std::uint64_t kFirstPreloadKey = std::uint64_t{1} << 62;
  std::int64_t invoke_us;
  std::int64_t latency_us;
  std::uint64_t key;
  std::uint64_t value_id;  // Written or read. See store_values.h.
  std::uint64_t version;   // The log index of the write.
  std::uint32_t value_bytes;
  std::uint16_t is_write;
  RequestOutcome outcome;
};

// A completed monitor sync.
struct SyncRecord {
  static constexpr std::uint32_t kType = 8;
  std::int64_t time_us;
  std::uint64_t duration_us;
  std::uint64_t byte_count;
};

// Consecutive replies of one stream that answer consecutive calls of one of the peer's, updated in place.
struct ReplyRunRecord {
  static constexpr std::uint32_t kType = 9;
  std::uint16_t peer;
  std::uint16_t call_process;
  std::uint32_t call_handle;
  std::uint16_t call_channel;
  std::uint16_t reply_channel;
  std::uint32_t reply_handle;
  std::uint64_t first_call;
  std::uint64_t first_reply;
  std::uint64_t count;
};

enum class LockStep : std::uint32_t {
  acquisition,        // It ends when the lock is held. version: the fencing token.
  last_valid_time,    // The lock counted as held, and was not being released, at invoke_us.
  fence,              // It has blocklisted `target`. version: that of this holder's next write.
  conditional_write,  // It has applied under the condition of the token.
  plain_write,        // It has applied without a condition.
  refusal,            // A write has failed with `fenced`, or for its condition.
};

// One successful or refused step of a lock's holder. Each holder has a client ID of its own, and one turn.
struct LockRecord {
  static constexpr std::uint32_t kType = 10;
  std::int64_t invoke_us;
  std::int64_t completion_us;
  std::uint64_t version;
  std::uint64_t holder;
  std::uint64_t target;
  LockStep step;
  std::uint32_t padding;
};

// The calls that groups made in one stream, updated in place. A digest is the sum of the hashes of the calls'
// counters, so equal digests show that the reported calls are the started ones, in any order.
struct CallStreamRecord {
  static constexpr std::uint32_t kType = 11;
  std::uint16_t peer;
  std::uint16_t channel;
  std::uint32_t handle;
  std::uint64_t started_count;
  std::uint64_t started_digest;
  std::uint64_t reported_count;
  std::uint64_t reported_digest;
  std::uint64_t last_counted_call;  // The highest counter of a call whose reply counted toward its group.
};

// The call groups with equal values of the first five members, updated in place.
struct CallGroupRecord {
  static constexpr std::uint32_t kType = 12;
  std::int32_t second;  // In which their operations were scheduled. Negative in the warm-up.
  std::uint16_t traffic_index;
  std::uint8_t is_to_primary;  // The targets are the primaries of a client write, and not its replicas.
  std::uint8_t has_succeeded;
  std::uint32_t replier_count;  // The distinct peers whose replies to this very request the group returned.
  std::uint32_t group_count;
  std::uint32_t target_count;
  std::uint32_t hedge_count;
  std::uint32_t failover_count;  // The spares that are not hedges.
  std::uint32_t padding;
};

template <typename T>
concept Record = std::has_unique_object_representations_v<T> && sizeof(T) % 8 == 0 && T::kType != 0;

}  // namespace seqlink::check
