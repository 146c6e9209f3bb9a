#include "monitor/sync/sync_provider.h"

#include <fmt/core.h>

#include "common/result.h"

namespace seqlink::monitor {

void SyncProvider::handle_request(const std::string& requester, const proto::SyncRequest& request) {
  if (const std::optional<std::string> reason = host_.get_refusal_reason()) {
    return refuse_transfer(requester, request.transfer_id(), *reason);
  }
  Transfer* transfer = find_transfer(requester, request.transfer_id());
  if (transfer == nullptr) {
    if (request.chunk_limit() == 0) return start_transfer(requester, request);
    return refuse_transfer(requester, request.transfer_id(), "the transfer is unknown or was voided");
  }
  transfer->last_request_time = environment_.get_time();
  for (; transfer->acknowledged_count < request.received_count() && !transfer->sent_chunks.empty();
       ++transfer->acknowledged_count) {
    transfer->sent_chunks.pop_front();
  }
  if (request.needs_retransmission()) {
    for (const Message& chunk : transfer->sent_chunks) environment_.send_to_monitor(requester, chunk);
  }
  const std::uint64_t limit =
      std::min(request.chunk_limit(), transfer->acknowledged_count + config_.window_chunks);
  while (transfer->started_count < limit) send_next_chunk(requester, *transfer);
}

void SyncProvider::start_transfer(const std::string& requester, const proto::SyncRequest& request) {
  release_transfer(requester);
  const std::uint64_t id = request.transfer_id();
  std::shared_ptr<const Snapshot> snapshot = volume_.get_store()->create_snapshot();
  transfers_[requester] = {.id = id,
                           .reader = std::make_shared<ChunkReader>(snapshot),
                           .last_request_time = environment_.get_time()};
  environment_.run_task(
      Lane::provide, [snapshot = std::move(snapshot)] { return read_store_state(*snapshot); },
      [this, requester, id, minimum_index = request.minimum_index()](const Result<StoreState>& state) {
        if (!state) return host_.handle_transfer_read_error(state.error());
        if (find_transfer(requester, id) == nullptr) return;
        const std::uint64_t index = state->applied.index.value;
        if (index < minimum_index) {
          return refuse_transfer(
              requester, id, fmt::format("applied_index {} is below minimum_index {}", index, minimum_index));
        }
        proto::SyncManifest manifest;
        manifest.set_transfer_id(id);
        manifest.set_cluster_id(cluster_id_);
        *manifest.mutable_state() = encode_store_state(*state);
        environment_.send_to_monitor(
            requester, make_peer_message(cluster_id_, PeerMessageKind::sync_manifest, manifest));
        environment_.write_log(LogLevel::info, fmt::format("providing the store at index {} ({} bytes) to {}",
                                                           index, state->digest.byte_count, requester));
      });
}

void SyncProvider::send_next_chunk(const std::string& requester, Transfer& transfer) {
  const auto read_payload =
      [reader = transfer.reader, max_bytes = config_.chunk_bytes,
       prefix = encode_chunk_prefix(transfer.id, transfer.started_count++)]() -> Result<Payload> {
    if (reader->is_finished()) return Payload{};
    std::string chunk = prefix;
    chunk.reserve(prefix.size() + max_bytes + 1);
    SEQLINK_RETURN_IF_ERROR(reader->append_chunk(chunk, max_bytes));
    chunk.push_back(reader->is_finished() ? 1 : 0);
    return Payload::adopt_string(std::move(chunk));
  };
  environment_.run_task(
      Lane::provide, read_payload, [this, requester, id = transfer.id](Result<Payload> payload) {
        if (!payload) return host_.handle_transfer_read_error(payload.error());
        Transfer* current = find_transfer(requester, id);
        if (payload->empty() || current == nullptr) return;
        sent_bytes_ += payload->size();
        current->sent_chunks.push_back(
            make_peer_message(cluster_id_, PeerMessageKind::sync_chunk, std::move(*payload)));
        environment_.send_to_monitor(requester, current->sent_chunks.back());
      });
}

void SyncProvider::handle_release(const std::string& requester, const proto::SyncEnd& end) {
  if (find_transfer(requester, end.transfer_id()) == nullptr) return;
  environment_.write_log(LogLevel::info, fmt::format("{} ended its transfer: {}", requester, end.reason()));
  release_transfer(requester);
}

void SyncProvider::review_transfers() {
  for (const std::string& requester : list_requesters()) {
    const Transfer& transfer = transfers_.at(requester);
    if (const std::optional<std::string> reason = host_.get_refusal_reason()) {
      refuse_transfer(requester, transfer.id, *reason);
    } else if (environment_.get_time() - transfer.last_request_time >= config_.idle_timeout) {
      refuse_transfer(requester, transfer.id, "no request within idle_timeout");
    }
  }
}

std::vector<std::string> SyncProvider::list_requesters() const {
  std::vector<std::string> requesters;
  requesters.reserve(transfers_.size());
  for (const auto& [requester, transfer] : transfers_) requesters.push_back(requester);
  return requesters;
}

void SyncProvider::refuse_transfer(const std::string& requester, std::uint64_t transfer_id,
                                   const std::string& reason) {
  environment_.write_log(LogLevel::info,
                         fmt::format("refused to provide the store to {}: {}", requester, reason));
  environment_.send_to_monitor(
      requester, make_sync_end(cluster_id_, PeerMessageKind::sync_refusal, transfer_id, reason));
  if (find_transfer(requester, transfer_id) != nullptr) release_transfer(requester);
}

void SyncProvider::release_transfer(const std::string& requester) {
  auto transfer = transfers_.extract(requester);
  if (transfer) environment_.release_in_background(Lane::provide, std::move(transfer.mapped().reader));
}

SyncProvider::Transfer* SyncProvider::find_transfer(const std::string& requester, std::uint64_t transfer_id) {
  const auto found = transfers_.find(requester);
  return found != transfers_.end() && found->second.id == transfer_id ? &found->second : nullptr;
}

}  // namespace seqlink::monitor
