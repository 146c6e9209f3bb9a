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

// Each frame lists its fields in wire order. Bytes and strings have a 32-bit length prefix.

// The dialer's first frame. `record_token` is 0, or what a client received in its session's Resume.
struct Identify {
  std::string_view name;
  std::uint16_t listen_port = 0;
  std::uint64_t record_token = 0;
  void visit_fields(auto&& visit) { visit(name, listen_port, record_token); }
};

struct Hello {
  Incarnation incarnation;
  std::uint64_t nonce = 0;
  Incarnation known_peer_incarnation;
  std::uint64_t known_peer_nonce = 0;
  std::uint64_t closed_epoch = 0;
  void visit_fields(auto&& visit) {
    visit(incarnation, nonce, known_peer_incarnation, known_peer_nonce, closed_epoch);
  }
};

struct Accept {
  Incarnation incarnation;
  std::uint64_t nonce = 0;
  std::uint64_t epoch = 0;
  std::uint64_t generation = 0;
  void visit_fields(auto&& visit) { visit(incarnation, nonce, epoch, generation); }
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

struct Resume {
  std::uint64_t record_token = 0;
  std::array<SequenceNumber, kChannelCount> received{};
  std::array<SequenceNumber, kChannelCount> delivered{};
  std::array<std::uint64_t, kChannelCount> credit_bytes{};
  void visit_fields(auto&& visit) { visit(record_token, received, delivered, credit_bytes); }
};

// Starts a message. Continuation frames follow until `payload_size` bytes have arrived.
struct Data {
  Channel channel = 0;
  SequenceNumber sequence;
  std::uint32_t payload_size = 0;
  Bytes header;
  Bytes fragment;
  Bytes metadata;
  std::uint64_t call_tag = 0;
  void visit_fields(auto&& visit) {
    visit(channel, sequence, payload_size, header, fragment, metadata, call_tag);
  }
};
inline constexpr std::size_t kMaxDataOverheadBytes = 34 + MessageHeader::kMaxBytes;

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

// Asks for undelayed acks until `sequence` is delivered.
struct AckRequest {
  Channel channel = 0;
  SequenceNumber sequence;
  void visit_fields(auto&& visit) { visit(channel, sequence); }
};

// The next message needs `needed_bytes` of credit, and all unwritten messages need `backlog_bytes`.
struct CreditRequest {
  Channel channel = 0;
  std::uint64_t needed_bytes = 0;
  std::uint64_t backlog_bytes = 0;
  void visit_fields(auto&& visit) { visit(channel, needed_bytes, backlog_bytes); }
};

struct CreditReturn {
  Channel channel = 0;
  std::uint64_t returned_bytes = 0;
  void visit_fields(auto&& visit) { visit(channel, returned_bytes); }
};

struct Keepalive {
  friend bool operator==(const Keepalive&, const Keepalive&) = default;

  static constexpr std::uint8_t kReplyRequested = 1;

  std::uint8_t flags = 0;
  std::uint32_t dispatch_stall_ms = 0;
  std::uint64_t standing_credit_bytes = 0;  // Unused channel 0 credit above this is to be returned.
  std::uint32_t wait_depth = 0;             // See session/deadlock_detector.h.
  std::uint64_t wait_label = 0;
  void visit_fields(auto&& visit) {
    visit(flags, dispatch_stall_ms, standing_credit_bytes, wait_depth, wait_label);
  }
};

struct Close {
  static constexpr std::uint8_t kMessageTooLarge = 1;
  static constexpr std::uint8_t kDeadlock = 2;
  static constexpr std::uint8_t kDeliveryAbandoned = 3;

  std::uint8_t cause = 0;
  void visit_fields(auto&& visit) { visit(cause); }
};

// Repeats the connection's last Keepalive, which reported nothing. It is the only frame of one byte, so a
// receiver can leave a record of that size unread until its next tick. See journal/idle-cost.md.
struct Idle {
  void visit_fields(auto&& visit) { visit(); }
};
inline constexpr std::size_t kIdleFrameBytes = 1;

// A frame's type byte is its index here.
using Frame = std::variant<Identify, Hello, Accept, Reject, RecordGone, Resume, Data, Continuation, Ack,
                           AckRequest, CreditRequest, CreditReturn, Keepalive, Close, Idle>;

// Decodes the frame at the start of `input` and removes it. The frame's spans point into `input`.
[[nodiscard]] Result<Frame> decode_frame(Bytes& input);

// Appends frames to a buffer that the caller has sized for them.
class FrameWriter {
 public:
  explicit FrameWriter(MutableBytes buffer) : buffer_(buffer) {}

  template <typename FrameType>
  void write_frame(FrameType frame) {
    write_field(static_cast<std::uint8_t>(Frame(std::in_place_type<FrameType>).index()));
    frame.visit_fields([&](const auto&... fields) { (write_field(fields), ...); });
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
  std::size_t size_ = 0;
};

}  // namespace seqlink::wire
