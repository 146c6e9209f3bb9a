// Consensus, sync, map and client messages: any bytes decode or give an error. The first byte selects the
// decoder.
#include <google/protobuf/stubs/logging.h>

#include "client/protocol.h"
#include "common/assert.h"
#include "consensus/message.h"
#include "map/daemon_map.h"
#include "monitor/peer_protocol.h"
#include "monitor/storage/store.h"
#include "monitor/sync/record_stream.h"
#include "support/monitor/memory_disk.h"

namespace seqlink {
namespace {

void check_consensus_message(const Payload& payload) {
  const auto message = consensus::decode_message(payload);
  if (!message) return;
  const Payload encoded = consensus::encode_message(*message);
  const auto decoded = consensus::decode_message(encoded);
  SEQLINK_ASSERT(decoded && consensus::encode_message(*decoded).get_text() == encoded.get_text());
}

void check_peer_header(const Payload& payload) {
  const MessageHeader header(payload.get_bytes().first(std::min(payload.size(), MessageHeader::kMaxBytes)));
  std::ignore = monitor::decode_peer_header("cluster", {.header = header});
  std::ignore = client::get_message_type({.header = header});
}

void check_sync_chunk(const Payload& payload) {
  const auto chunk = monitor::decode_chunk(payload);
  if (!chunk) return;
  monitor::MemoryDisk disk;
  monitor::StoreLoader loader(disk.open_database({1}, monitor::OpenMode::create).value());
  std::ignore = loader.add_chunk(chunk->records.get_text());
}

void check_map_update(const Payload& payload) {
  std::ignore = map::decode_map_message(payload.get_text());
  map::proto::MapUpdate update;
  if (!update.ParseFromString(std::string(payload.get_text()))) return;
  map::DaemonMap daemon_map;
  const bool is_applied = daemon_map.apply_update(update).has_value();
  SEQLINK_ASSERT(is_applied || daemon_map.get_entries().empty());
}

void check_map_record(const Payload& payload) {
  const auto entry = map::decode_record(payload.get_text());
  SEQLINK_ASSERT(!entry || map::decode_record(map::encode_record(*entry)) == *entry);
}

void check_client_request(const Payload& payload) {
  client::proto::Request request;
  if (!request.ParseFromString(std::string(payload.get_text())) || !client::validate_request(request)) return;
  std::ignore = client::authorize_request(request, "client.a#1");
}

}  // namespace
}  // namespace seqlink

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace seqlink;
  constexpr std::array kChecks = {check_consensus_message, check_peer_header, check_sync_chunk,
                                  check_map_update,        check_map_record,  check_client_request};
  const google::protobuf::LogSilencer silencer;
  if (size > 0)
    kChecks[data[0] % kChecks.size()](Payload::copy_from(std::as_bytes(std::span(data + 1, size - 1))));
  return 0;
}
