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
  connection_change
};

inline constexpr std::uint8_t kCorruptFlag = 1;         // The header or payload differs from the one sent.
inline constexpr std::uint8_t kPausedDeliveryFlag = 2;  // The delivery's channel was paused.
inline constexpr std::uint8_t kReplayingFlag = 4;       // A connection change to `replaying`.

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
  std::uint64_t release_ns;  // Of a delivery's token. For a send_wait, when its timeout expires.
  std::uint64_t session_id;
  std::uint64_t sequence;
  std::uint64_t peer_incarnation;
  std::uint32_t origin_process_id;  // With origin_slot, the send record of a delivered message.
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

  // Sets the start time and the session's fields. The caller publishes the record.
  [[nodiscard]] TrafficRecord& start_record(const seqlink::Session& session);
  static void publish_record(TrafficRecord& record, TrafficKind kind);

  [[nodiscard]] Json describe_session(const seqlink::Session& session) const;
  [[nodiscard]] std::uint32_t find_peer_index(const seqlink::Session& session) const;

 private:
  Recorder recorder_;
  std::uint32_t process_id_;
  std::vector<std::string> node_names_;
  std::string pattern_;
};

}  // namespace audit
