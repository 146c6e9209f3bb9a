// The audit's messages, and the records of what happens to them. Every function is safe from any thread.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "recorder.h"
#include "seqlink/messenger.h"

namespace audit {

enum class TrafficKind : std::uint8_t {
  send = 1,
  delivery,
  confirmation,
  flush,
  writable,
  connection_change,
  call_result
};

inline constexpr std::uint8_t kCorruptFlag = 1;         // The header or payload differs from the one sent.
inline constexpr std::uint8_t kPausedDeliveryFlag = 2;  // The delivery's channel was paused.
inline constexpr std::uint8_t kReplayingFlag = 4;       // A connection change to `replaying`.
inline constexpr std::uint8_t kDeferrableFlag = 8;      // A send_or_defer. It returns no sequence number.
inline constexpr std::uint8_t kCallFlag = 16;           // A call. It returns no sequence number.
inline constexpr std::uint8_t kAbandonedFlag = 32;      // The delivery's confirmation was dropped.

inline constexpr seqlink::Channel kLargeChannel = 3;
inline constexpr seqlink::Channel kCallChannel = 6;
// Late replies are dropped, so this channel is recorded as call results and not as sends and deliveries.
inline constexpr seqlink::Channel kCallReplyChannel = 7;

// A start time is read before the call or at the start of the handler. `release_ns` and a handler's `end_ns`
// are read before the library can know of them.
struct TrafficRecord {
  std::uint8_t kind;
  std::uint8_t channel;
  std::uint8_t result;
  std::uint8_t flags;
  std::uint32_t peer_index;
  std::uint32_t peer_instance;  // A hash of a client's instance suffix, or 0.
  std::uint32_t payload_bytes;
  std::uint64_t start_ns;
  std::uint64_t end_ns;
  std::uint64_t
      release_ns;  // Of a delivery's token. For a send_wait or a call result, when its timeout expires.
  std::uint64_t session_id;
  std::uint64_t sequence;
  std::uint64_t peer_incarnation;
  // The send record of a delivered message, of a completed call, or of the message that a send forwards.
  std::uint32_t origin_process_id;
  std::uint32_t origin_slot;
};

enum class Action : std::uint8_t { consume, reply, forward };

struct MessageSpec {
  std::uint32_t payload_bytes = 0;
  std::uint32_t pattern_offset = 0;
  seqlink::Channel channel = 0;
  Action action = Action::consume;
  std::uint16_t remaining_hops = 0;
};

struct TrafficHeader {
  std::uint32_t process_id = 0;
  std::uint32_t slot = 0;
  MessageSpec spec;
};

class Traffic {
 public:
  explicit Traffic(const Json& options);

  // Copies payload_bytes from a periodic pseudorandom pattern that all processes share.
  [[nodiscard]] seqlink::Payload make_payload(const MessageSpec& spec) const;
  // Returns nullopt unless every byte of `message` is as send_message made it.
  [[nodiscard]] std::optional<TrafficHeader> verify_message(const seqlink::Message& message) const;

  // Records a send, or a send_wait if `timeout` is set. `payload` must be make_payload(spec).
  seqlink::SendResult send_message(const seqlink::Session& session, const MessageSpec& spec,
                                   const seqlink::Payload& payload,
                                   std::optional<seqlink::Duration> timeout = std::nullopt);

  // Records a send_or_defer of the payload of `delivery`, which has the header `origin`.
  void forward_message(const seqlink::Delivery& delivery, const TrafficHeader& origin,
                       const seqlink::Session& target, const MessageSpec& spec);
  // Records a call, and each run of its callback.
  void start_call(const seqlink::Session& session, const MessageSpec& spec, seqlink::Duration timeout);
  // The reply names the send record of `request`.
  [[nodiscard]] seqlink::Message make_call_reply(TrafficHeader request) const;

  // Sets the start time and the session's fields. The caller publishes the record.
  [[nodiscard]] TrafficRecord& start_record(const seqlink::Session& session);
  static void publish_record(TrafficRecord& record, TrafficKind kind);

  [[nodiscard]] Json describe_session(const seqlink::Session& session) const;
  [[nodiscard]] std::uint32_t find_peer_index(const seqlink::Session& session) const;

 private:
  [[nodiscard]] TrafficRecord& start_send(const seqlink::Session& session, const MessageSpec& spec,
                                          std::uint8_t flags);
  [[nodiscard]] seqlink::Message make_message(const TrafficRecord& send, const MessageSpec& spec,
                                              const seqlink::Payload& payload) const;

  Recorder recorder_;
  std::uint32_t process_id_;
  std::vector<std::string> node_names_;
  std::string pattern_;
};

}  // namespace audit
