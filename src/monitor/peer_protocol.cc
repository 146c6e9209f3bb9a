#include "monitor/peer_protocol.h"

#include <fmt/core.h>

#include "monitor/storage/digest.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

constexpr std::uint8_t kPeerProtocolVersion = 2;
constexpr std::size_t kFeatureVersionOffset =
    10;  // Release 0.4.0 neither sends nor reads the bytes from here.

std::string_view get_header_text(const Message& message) {
  const std::span<const std::byte> bytes = message.header.get_bytes();
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

Channel get_channel(PeerMessageKind kind) {
  using enum PeerMessageKind;
  if (kind == staged_append) return 0;
  if (kind >= entry_fragment) return kSyncChannel;
  if (kind >= read_index_request) return kHeartbeatChannel;
  if (kind >= forwarded_request) return kForwardingChannel;
  if (kind >= peer_probe) return kHeartbeatChannel;
  return kind >= sync_request ? kSyncChannel : Channel{0};
}

}  // namespace

Message make_peer_message(std::string_view cluster_id, PeerMessageKind kind, Payload payload) {
  std::string header;
  append_integer(header, kPeerProtocolVersion);
  append_integer(header, static_cast<std::uint8_t>(kind));
  append_integer(header, compute_checksum(cluster_id));
  header += encode_feature_version(kLatestFeatureVersion);
  return {.payload = std::move(payload),
          .header = MessageHeader(std::as_bytes(std::span(header))),
          .channel = get_channel(kind)};
}

Message make_peer_message(std::string_view cluster_id, PeerMessageKind kind,
                          const google::protobuf::MessageLite& body) {
  return make_peer_message(cluster_id, kind, Payload::adopt_string(body.SerializeAsString()));
}

Message make_consensus_message(std::string_view cluster_id, const consensus::PeerMessage& body) {
  Message message = make_peer_message(cluster_id, PeerMessageKind::consensus, encode_message(body));
  if (body.type == consensus::MessageType::confirm || body.type == consensus::MessageType::confirm_reply) {
    message.channel = kHeartbeatChannel;
  }
  return message;
}

Message make_sync_end(std::string_view cluster_id, PeerMessageKind kind, std::uint64_t transfer_id,
                      const std::string& reason) {
  proto::SyncEnd end;
  end.set_transfer_id(transfer_id);
  end.set_reason(reason);
  return make_peer_message(cluster_id, kind, end);
}

Result<PeerMessageKind> decode_peer_header(std::string_view cluster_id, const Message& message) {
  std::string_view header = get_header_text(message);
  if (const auto version = consume_integer<std::uint8_t>(header); version != kPeerProtocolVersion) {
    return make_error(ErrorCode::protocol_error, fmt::format("protocol version {}, expected {}",
                                                             version.value_or(0), kPeerProtocolVersion));
  }
  const auto kind = consume_integer<std::uint8_t>(header);
  if (!kind || consume_integer<std::uint64_t>(header) != compute_checksum(cluster_id)) {
    return make_error(ErrorCode::protocol_error, fmt::format("its cluster_id is not {}", cluster_id));
  }
  return static_cast<PeerMessageKind>(*kind);
}

FeatureVersion decode_supported_version(const Message& message) {
  return decode_feature_version(get_header_text(message).substr(kFeatureVersionOffset));
}

std::string encode_chunk_prefix(std::uint64_t transfer_id, std::uint64_t number) {
  std::string prefix = encode_integer(transfer_id);
  append_integer(prefix, number);
  return prefix;
}

std::optional<SyncChunk> decode_chunk(const Payload& payload) {
  std::string_view rest = payload.get_text();
  const auto transfer_id = consume_integer<std::uint64_t>(rest);
  const auto number = consume_integer<std::uint64_t>(rest);
  if (!transfer_id || !number || rest.empty()) return std::nullopt;
  return SyncChunk{*transfer_id, *number, rest.back() != 0,
                   payload.make_slice(payload.size() - rest.size(), rest.size() - 1)};
}

}  // namespace seqlink::monitor
