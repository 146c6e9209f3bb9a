// Framing of the messages between monitors, and the settings of a sync. Stateless.
//
// The message header holds the protocol version, the kind, a checksum of the cluster ID, and the highest
// feature version that the sender supports.
#pragma once

#include <chrono>

#include "consensus/message.h"
#include "monitor/environment.h"
#include "monitor/monitor.pb.h"
#include "monitor/state/feature_version.h"
#include "seqlink/error.h"

namespace seqlink::monitor {

enum class PeerMessageKind : std::uint8_t {
  consensus = 1,
  announcement = 2,
  sync_request = 3,
  sync_manifest = 4,
  sync_chunk = 5,
  sync_refusal = 6,  // A SyncEnd from the provider.
  sync_release = 7,  // A SyncEnd from the requester.
  peer_probe = 8,
  peer_echo = 9,
  forwarded_request = 10,  // See service/forwarding.h.
  forwarded_response = 11,
  revoked_keys_request = 12,  // Only to a monitor that has announced a digest. See revocation_exchange.h.
  revoked_keys = 13,
  read_index_request = 14,  // See service/read_index_source.h.
  read_index_reply = 15,
  // See staging/entry_sender.h. The metadata of a fragment is the entry's ID, its size and the offset.
  entry_fragment = 16,
  staging_query = 17,
  staging_reply = 18,
  staged_append = 19,  // An append whose metadata has the index and the ID of each entry that it omits.
};

// Syncs and staged entries have their own channel, so that a consensus message waits for one fragment at
// most.
inline constexpr Channel kSyncChannel = 1;
// Confirmation rounds and peer probes overtake a large entry, which can take longer than election_timeout.
inline constexpr Channel kHeartbeatChannel = 2;
inline constexpr Channel kForwardingChannel = 3;

[[nodiscard]] Message make_peer_message(std::string_view cluster_id, PeerMessageKind kind, Payload payload);
[[nodiscard]] Message make_peer_message(std::string_view cluster_id, PeerMessageKind kind,
                                        const google::protobuf::MessageLite& body);
[[nodiscard]] Message make_consensus_message(std::string_view cluster_id, const consensus::PeerMessage& body);
[[nodiscard]] Message make_sync_end(std::string_view cluster_id, PeerMessageKind kind,
                                    std::uint64_t transfer_id, const std::string& reason);
// Errors: protocol_error for a malformed header, another version or another cluster.
[[nodiscard]] Result<PeerMessageKind> decode_peer_header(std::string_view cluster_id, const Message& message);
// Precondition: decode_peer_header accepts `message`.
[[nodiscard]] FeatureVersion decode_supported_version(const Message& message);

struct SyncChunk {
  std::uint64_t transfer_id = 0;
  std::uint64_t number = 0;  // From 0.
  bool is_last = false;
  Payload records;
};

// A chunk's payload is this prefix, its part of the record stream, and one byte for is_last.
[[nodiscard]] std::string encode_chunk_prefix(std::uint64_t transfer_id, std::uint64_t number);
[[nodiscard]] std::optional<SyncChunk> decode_chunk(const Payload& payload);

struct SyncConfig {
  std::size_t chunk_bytes = std::size_t{128} << 10;  // A larger record spans several chunks.
  std::uint64_t window_chunks = 128;                 // Requested and not yet written to staging.
  std::uint64_t max_bytes_per_second = 0;            // What a requester asks for. 0 means no limit.
  // The requester replaces a provider that sends nothing for at least this long.
  Duration progress_timeout = std::chrono::seconds(5);
  // The provider releases the snapshot of a requester that asks for nothing for this long.
  Duration idle_timeout = std::chrono::seconds(60);
  // The log is retained this long after the last announcement of a peer that is catching up.
  Duration retention_timeout = std::chrono::minutes(10);
  // Adds the store's size to max_retained_log_bytes. If the link is faster than the writes, less than that is
  // written during one transfer.
  bool extends_log_limit = false;
  std::uint64_t reserved_bytes = 0;  // The free space that a copy must leave on the requester's disk.
};

}  // namespace seqlink::monitor
