// Frames and their encoding. A record holds whole frames; all integers are little-endian. See
// docs/reference/wire-format.md. Nothing here has state, and decoding accepts any bytes.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <variant>

#include "common/assert.h"
#include "seqlink/message.h"

namespace seqlink::wire {

static_assert(std::endian::native == std::endian::little, "frames are copied in host byte order");

using Bytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;

// A 64 KiB payload fits in one record together with its header and the acks of all channels.
inline constexpr std::size_t kMaxRecordFrameBytes = 65536 + 512;

// An incarnation and the random number of the process that took it. A nonce of 0 is unknown.
struct Identity {
  friend bool operator==(const Identity&, const Identity&) = default;

  Incarnation incarnation;
  std::uint64_t nonce = 0;
};
static_assert(sizeof(Identity) == 16);

// What a receiver has of one channel, and the credit with which a connection starts.
struct ChannelPosition {
  SequenceNumber received;
  SequenceNumber delivered;
  std::uint64_t partial_bytes = 0;  // Of the metadata and the payload of message `received + 1`.
  std::uint64_t credit_bytes = 0;
};
static_assert(sizeof(ChannelPosition) == 32);

[[nodiscard]] inline std::uint64_t to_clock_ns(TimePoint time) { return time.time_since_epoch().count(); }

// Each frame lists its fields in wire order. Bytes and strings have a 32-bit length prefix.

// The dialer's first frame. `record_token` is 0, or what a client received in its session's Resume.
struct Identify {
  std::string_view name;
  std::uint16_t listen_port = 0;
  std::uint64_t record_token = 0;
  void visit_fields(auto&& visit) { visit(name, listen_port, record_token); }
};

// From the controller: asks for a Hello.
struct HelloRequest {
  std::uint8_t padding = 0;  // Only Idle may have one byte.
  void visit_fields(auto&& visit) { visit(padding); }
};

// From the follower: what it knows of the session.
struct Hello {
  enum class State : std::uint8_t { closed, open, resuming };  // After `resuming`, an early Resume follows.

  Identity sender;
  Identity receiver;
  std::uint64_t epoch = 0;
  std::uint64_t generation = 0;
  State state = State::closed;
  Bytes parameters;  // See wire/parameters.h.
  void visit_fields(auto&& visit) { visit(sender, receiver, epoch, generation, state, parameters); }
};

// From the controller: makes this connection the active one of `epoch`.
struct Accept {
  Identity sender;
  Identity receiver;
  std::uint64_t epoch = 0;
  std::uint64_t generation = 0;
  Bytes parameters;
  void visit_fields(auto&& visit) { visit(sender, receiver, epoch, generation, parameters); }
};

struct Reject {
  Incarnation known_peer_incarnation;
  void visit_fields(auto&& visit) { visit(known_peer_incarnation); }
};

// Tells a client that the peer record of its instance no longer exists.
struct RecordGone {
  Incarnation incarnation;
  void visit_fields(auto&& visit) { visit(incarnation); }
};

// The sender has taken a new incarnation. It ends the session and keeps the connection.
struct Restart {
  Identity sender;
  void visit_fields(auto&& visit) { visit(sender); }
};

struct Resume {
  std::uint8_t is_early = 0;  // Not 0 in a dialer's first flight.
  std::uint64_t record_token = 0;
  std::uint64_t standing_credit_bytes = 0;
  std::uint64_t fragment_count = 0;
  std::uint64_t clock_ns = 0;  // The sender's monotonic clock.
  std::array<ChannelPosition, kChannelCount> channels{};
  void visit_fields(auto&& visit) {
    visit(is_early, record_token, standing_credit_bytes, fragment_count, clock_ns, channels);
  }
};

// Starts a message. Fragments carry its metadata and then its payload, and none spans both.
struct Data {
  Channel channel = 0;
  SequenceNumber sequence;
  std::uint64_t call_tag = 0;
  std::uint32_t metadata_size = 0;
  std::uint32_t payload_size = 0;
  Bytes header;
  Bytes fragment;
  void visit_fields(auto&& visit) {
    visit(channel, sequence, call_tag, metadata_size, payload_size, header, fragment);
  }
};

// Starts the request of a call that has a deadline.
struct CallData : Data {
  std::uint64_t timeout_ns = 0;  // What remained of the call's timeout when this frame was written.
  void visit_fields(auto&& visit) {
    visit(channel, sequence, call_tag, timeout_ns, metadata_size, payload_size, header, fragment);
  }
};
inline constexpr std::size_t kMaxDataOverheadBytes = 42 + MessageHeader::kMaxBytes;

// Starts a message that has a min_map_epoch. Only for a peer that lists this frame's type.
struct EpochData : CallData {
  static constexpr std::uint64_t kNoTimeout = ~std::uint64_t{0};

  MapEpoch min_map_epoch;
  void visit_fields(auto&& visit) {
    visit(channel, sequence, call_tag, timeout_ns, min_map_epoch, metadata_size, payload_size, header,
          fragment);
  }
};

// Starts a message that has a MessageOrigin. Only for a daemon that lists this frame's type and EpochData's.
struct ForwardData : EpochData {
  std::uint64_t client_name_hash = 0;
  std::uint64_t client_number = 0;
  MapEpoch origin_epoch;
  void visit_fields(auto&& visit) {
    visit(channel, sequence, call_tag, timeout_ns, min_map_epoch, client_name_hash, client_number,
          origin_epoch, metadata_size, payload_size, header, fragment);
  }
};
inline constexpr std::size_t kMaxMapFieldBytes = 32;  // What these two add to kMaxDataOverheadBytes.

struct Continuation {
  Channel channel = 0;
  Bytes fragment;
  void visit_fields(auto&& visit) { visit(channel, fragment); }
};

struct Ack {
  Channel channel = 0;
  SequenceNumber delivered;
  std::uint64_t added_credit_bytes = 0;
  void visit_fields(auto&& visit) { visit(channel, delivered, added_credit_bytes); }
};

// The messages from `first` to `last` are delivered, although an earlier one is not.
struct SelectiveAck {
  Channel channel = 0;
  SequenceNumber first;
  SequenceNumber last;
  void visit_fields(auto&& visit) { visit(channel, first, last); }
};
inline constexpr std::size_t kSelectiveAckBytes = 18;

// Asks for undelayed acks until `sequence` is delivered.
struct AckRequest {
  Channel channel = 0;
  SequenceNumber sequence;
  void visit_fields(auto&& visit) { visit(channel, sequence); }
};

// The next message needs `needed_bytes` of credit, and all unconfirmed messages cost `backlog_bytes`.
struct CreditRequest {
  Channel channel = 0;
  std::uint64_t needed_bytes = 0;
  std::uint64_t backlog_bytes = 0;
  void visit_fields(auto&& visit) { visit(channel, needed_bytes, backlog_bytes); }
};

// In place of a CreditRequest, if a client's next message is neither a call nor a reply. Only for a peer that
// lists this frame's type.
struct PlainCreditRequest : CreditRequest {};

struct CreditReturn {
  Channel channel = 0;
  std::uint64_t returned_bytes = 0;
  void visit_fields(auto&& visit) { visit(channel, returned_bytes); }
};

struct Keepalive {
  friend bool operator==(const Keepalive&, const Keepalive&) = default;

  std::uint32_t dispatch_stall_ms = 0;
  std::uint64_t standing_credit_bytes = 0;  // Unused credit above this is to be returned.
  std::uint64_t fragment_count = 0;         // Data and Continuation frames received in this session.
  void visit_fields(auto&& visit) { visit(dispatch_stall_ms, standing_credit_bytes, fragment_count); }
};

// Repeats the connection's last Keepalive. It is the only frame of one byte, so a receiver can leave a record
// of that size unread until its next tick. See journal/idle-cost.md.
struct Idle {
  void visit_fields(auto&& visit) { visit(); }
};
inline constexpr std::size_t kIdleFrameBytes = 1;

// Identifiers grow, and a Pong answers every Ping up to its own.
struct Ping {
  std::uint64_t identifier = 0;
  void visit_fields(auto&& visit) { visit(identifier); }
};

struct Pong {
  std::uint64_t identifier = 0;
  std::uint8_t ready_channels = 0;  // Bit c: the application takes messages on channel c.
  std::uint64_t clock_ns = 0;       // The sender's monotonic clock.
  void visit_fields(auto&& visit) { visit(identifier, ready_channels, clock_ns); }
};
static_assert(kChannelCount == 8);

// Ends the session. Both sides may keep the connection for the next one. With a limit as its cause, it
// refuses a handshake instead. With fenced, it can do either.
struct Close {
  enum class Cause : std::uint8_t {
    closed,
    message_too_large,
    delivery_abandoned,
    peer_limit,
    tenant_limit,
    fenced,
    map_epoch_timeout,
    // Like `closed`, and no message beyond the preceding acks has been or will be dispatched. Release 0.5.1
    // reads it as `closed`.
    drained
  };

  Cause cause = Cause::closed;
  void visit_fields(auto&& visit) { visit(cause); }
};

// Asks for a frame in every keepalive interval, also while the session is idle, or ends that request. A
// connection starts without it.
struct Observe {
  std::uint8_t is_observing = 0;
  void visit_fields(auto&& visit) { visit(is_observing); }
};

// Asks for QueueReports until `sequence` is dispatched. Only for a peer that lists this frame's type.
struct DispatchRequest {
  Channel channel = 0;
  SequenceNumber sequence;
  void visit_fields(auto&& visit) { visit(channel, sequence); }
};

// Reserves its type. No supported release sends it, and receiving it is a protocol error.
struct DispatchReport {
  Channel channel = 0;
  SequenceNumber dispatched;
  void visit_fields(auto&& visit) { visit(channel, dispatched); }
};

// Answers a DispatchRequest. It describes the queue that all sessions share, and also comes without a request
// if it has a new limit.
struct QueueReport {
  enum class Limit : std::uint8_t {
    unchanged,
    backlog,  // New messages may bring the unreleased ones up to `backlog_limit`.
    turn,     // One new message may follow.
  };
  static constexpr std::uint32_t kNoLimit = ~std::uint32_t{0};
  // A backlog_limit of 0 lasts until the next limit, or until the connection ends. Any other limit expires.
  static constexpr Duration kLimitLifetime = std::chrono::seconds(2);

  Channel channel = 0;
  SequenceNumber served;    // The last message that has left the queue: a dispatched or a released one.
  SequenceNumber released;  // The highest one, also if an earlier message is still held.
  std::uint32_t queue_wait_us = 0;
  std::uint32_t service_time_us = 0;
  std::uint32_t dispatch_wait_us = 0;
  std::uint8_t is_draining = 0;
  std::uint8_t answer_channels =
      0;  // Bit c: since the last report, a message has been answered on channel c.
  Limit limit = Limit::unchanged;
  std::uint32_t backlog_limit = kNoLimit;
  void visit_fields(auto&& visit) {
    visit(channel, served, released, queue_wait_us, service_time_us, dispatch_wait_us, is_draining,
          answer_channels, limit, backlog_limit);
  }
};

// An Ack without credit for the next `count` messages. It is one byte, so that it wakes no reader. Only for a
// peer that lists its type.
struct ShortAck {
  static constexpr std::uint8_t kMarker = 0x80;  // The other bits of the byte hold the fields.
  static constexpr std::uint8_t kMaxCount = 16;

  Channel channel = 0;
  std::uint8_t count = 1;
  void visit_fields(auto&& visit) { visit(channel, count); }
};

// A frame's type byte is its index here, except for ShortAck. Those before Resume belong to the handshake.
using Frame = std::variant<Identify, HelloRequest, Hello, Accept, Reject, RecordGone, Restart, Resume, Data,
                           Continuation, Ack, AckRequest, CreditRequest, CreditReturn, Keepalive, Idle, Ping,
                           Pong, Close, CallData, SelectiveAck, Observe, DispatchRequest, DispatchReport,
                           EpochData, QueueReport, ShortAck, PlainCreditRequest, ForwardData>;

template <typename FrameType>
inline constexpr auto kFrameType = static_cast<std::uint8_t>(Frame(std::in_place_type<FrameType>).index());

// `frame_types` is the parameter of that name.
template <typename FrameType>
[[nodiscard]] constexpr bool has_frame_type(std::uint64_t frame_types) {
  return (frame_types >> kFrameType<FrameType> & 1U) != 0;
}

[[nodiscard]] inline bool is_handshake_frame(const Frame& frame) {
  return frame.index() < kFrameType<Resume>;
}

[[nodiscard]] inline const EpochData* get_epoch_data(const Frame& frame) {
  if (const auto* data = std::get_if<EpochData>(&frame)) return data;
  return std::get_if<ForwardData>(&frame);
}

// Empty unless `frame` starts a forward.
[[nodiscard]] inline MessageOrigin get_origin(const Frame& frame) {
  const auto* data = std::get_if<ForwardData>(&frame);
  if (data == nullptr) return {};
  return {{data->client_name_hash, data->client_number}, data->origin_epoch, data->min_map_epoch};
}

// Returns null unless `frame` starts a message.
[[nodiscard]] inline const Data* get_data(const Frame& frame) {
  if (const auto* data = std::get_if<Data>(&frame)) return data;
  if (const auto* data = std::get_if<CallData>(&frame)) return data;
  return get_epoch_data(frame);
}

template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_protocol_error(fmt::format_string<Arguments...> format,
                                                        Arguments&&... arguments) {
  return make_error(ErrorCode::protocol_error, fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Decodes the frame at the start of `input` and removes it. The frame's spans point into `input`.
[[nodiscard]] Result<Frame> decode_frame(Bytes& input);

// From this size, the cipher reads a fragment from its payload, or writes it there.
inline constexpr std::size_t kMinUncopiedFragmentBytes = std::size_t{16} << 10;

// A fragment for which a FrameWriter has only left room.
struct OmittedFragment {
  Payload bytes;           // Contiguous.
  std::size_t offset = 0;  // In the frames.
};

// Appends frames to a buffer that the caller has sized for them.
class FrameWriter {
 public:
  // The first large fragment goes to `omitted`, unless that is null.
  explicit FrameWriter(MutableBytes buffer, OmittedFragment* omitted = nullptr)
      : buffer_(buffer), omitted_(omitted) {}

  template <typename FrameType>
  void write_frame(FrameType frame) {
    write_field(kFrameType<FrameType>);
    frame.visit_fields([&](const auto&... fields) { (write_field(fields), ...); });
  }

  void write_frame(ShortAck ack) {
    write_field(
        static_cast<std::uint8_t>(ShortAck::kMarker | (ack.channel * ShortAck::kMaxCount + ack.count - 1)));
  }

  // Writes `frame`, whose last field is an empty fragment, with a range of `source` as that fragment.
  template <typename FrameType>
  void write_frame(const FrameType& frame, const Payload& source, std::size_t offset, std::size_t size) {
    write_frame(frame);
    size_ -= sizeof(std::uint32_t);
    write_field(static_cast<std::uint32_t>(size));
    SEQLINK_ASSERT(size <= get_free_size(), "size {} free {}", size, get_free_size());
    if (size < kMinUncopiedFragmentBytes || !try_omit_fragment(source.make_slice(offset, size)))
      source.copy_to(offset, buffer_.subspan(size_, size));
    size_ += size;
  }

  [[nodiscard]] Bytes get_written_bytes() const { return buffer_.first(size_); }
  [[nodiscard]] std::size_t get_free_size() const { return buffer_.size() - size_; }

  // Appends frames that are already encoded.
  void write_bytes(Bytes bytes) {
    SEQLINK_ASSERT(bytes.size() <= get_free_size(), "size {} free {}", bytes.size(), get_free_size());
    if (!bytes.empty()) std::memcpy(buffer_.data() + size_, bytes.data(), bytes.size());
    size_ += bytes.size();
  }

 private:
  bool try_omit_fragment(Payload fragment) {
    if (omitted_ == nullptr || !omitted_->bytes.empty() || fragment.is_gathered()) return false;
    *omitted_ = {std::move(fragment), size_};
    return true;
  }

  void write_field(Bytes bytes) {
    write_field(static_cast<std::uint32_t>(bytes.size()));
    write_bytes(bytes);
  }
  void write_field(std::string_view text) { write_field(Bytes(std::as_bytes(std::span(text)))); }
  template <typename Field>
  void write_field(const Field& field) {
    write_bytes(std::as_bytes(std::span(&field, 1)));
  }

  MutableBytes buffer_;
  OmittedFragment* omitted_;
  std::size_t size_ = 0;
};

}  // namespace seqlink::wire
