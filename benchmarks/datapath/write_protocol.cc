#include "write_protocol.h"

#include "common/assert.h"

namespace seqlink::datapath {

std::vector<std::uint32_t> list_thread_peers(const Options& options, std::uint32_t thread_index) {
  std::vector<std::uint32_t> peer_indexes;
  for (std::uint32_t index = thread_index; index < options.peer_count; index += options.thread_count)
    peer_indexes.push_back(index);
  return peer_indexes;
}

void WriteProtocol::start_writes(std::uint32_t thread_index) {
  const Options& options = context_.options;
  std::size_t connection_index = 0;
  for (const std::uint32_t peer_index : list_thread_peers(options, thread_index))
    send_reply(connection_index++, MessageKind::start, options.get_peer_window(peer_index));
  for (std::uint32_t count = 0; options.pattern == Pattern::send && count < options.window; ++count)
    send_write();
  context_.shared.connected_peer_count += connection_count_;
}

void WriteProtocol::handle_payload(std::size_t connection_index, const Header& header, Bytes payload) {
  check_payload(context_.options, header, payload);
  switch (header.kind) {
    case MessageKind::start:
      for (std::uint64_t count = 0; count < header.tag; ++count) send_write();
      return;
    case MessageKind::client_write:
      if (context_.options.pattern == Pattern::replicate) return replicate_write(connection_index, header);
      return send_reply(connection_index, MessageKind::client_reply, header.tag);
    case MessageKind::replica_write:
      return send_reply(connection_index, MessageKind::replica_reply, header.tag);
    case MessageKind::replica_reply:
      if (PendingWrite& write = pending_writes_.at(header.tag); --write.missing_reply_count == 0) {
        send_reply(write.connection_index, MessageKind::client_reply, write.client_tag);
        free_indexes_.push_back(header.tag);
      }
      return;
    default:
      SEQLINK_ASSERT(header.kind == MessageKind::client_reply, "kind {}", static_cast<int>(header.kind));
      record_completed_write(context_.shared, header.tag);
      send_write();
  }
}

void WriteProtocol::send_write() {
  const auto& [payload, checksum] = get_next_write_payload(context_.options);
  send_payload(
      draw_peer_index(connection_count_),
      {.kind = MessageKind::client_write, .checksum = checksum, .tag = make_write_tag(context_.options)},
      payload);
}

void WriteProtocol::send_reply(std::size_t connection_index, MessageKind kind, std::uint64_t tag) {
  const auto& [payload, checksum] = get_reply_payload();
  send_payload(connection_index, {.kind = kind, .checksum = checksum, .tag = tag}, payload);
}

void WriteProtocol::replicate_write(std::size_t connection_index, const Header& header) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(pending_writes_.size());
    pending_writes_.emplace_back();
  }
  const std::size_t write_index = free_indexes_.back();
  free_indexes_.pop_back();
  pending_writes_[write_index] = {connection_index, header.tag};
  for (const std::size_t replica_index : draw_replica_indexes(connection_count_))
    forward_payload(replica_index,
                    {.kind = MessageKind::replica_write, .checksum = header.checksum, .tag = write_index});
}

}  // namespace seqlink::datapath
