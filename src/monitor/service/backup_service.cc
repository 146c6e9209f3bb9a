#include "monitor/service/backup_service.h"

#include <fmt/core.h>

#include "client/protocol.h"
#include "common/result.h"
#include "monitor/offline/backup_file.h"
#include "monitor/state/write_history.h"

namespace seqlink::monitor {
namespace {

using client::proto::BackupChunk;
using client::proto::Request;

Error make_ended_error() {
  return {ErrorCode::not_found,
          "it has ended the transfer, after a restart, a session reset, a sync or a timeout"};
}

}  // namespace

// The reads of one transfer. The first takes the snapshot.
class BackupService::Source {
 public:
  Source(Volume& volume, ClientKeys client_keys) : volume_(volume), client_keys_(std::move(client_keys)) {}

  Result<BackupChunk> read_chunk(const client::proto::Backup& request, std::size_t max_bytes) {
    // Only a chunk that succeeds, and is not the last, permits another.
    if (std::exchange(has_ended_, true)) return tl::make_unexpected(make_ended_error());
    BackupChunk chunk;
    if (!encoder_) SEQLINK_RETURN_IF_ERROR(open_snapshot(request));
    if (!encoder_) {
      chunk.set_is_behind(true);
      return chunk;
    }
    Result<std::string> data = encoder_->encode_chunk(max_bytes);
    SEQLINK_RETURN_IF_ERROR(data);
    has_ended_ = encoder_->is_finished();
    chunk.set_data(std::move(*data));
    chunk.set_is_last(has_ended_);
    chunk.set_version(encoder_->get_state().get_version());
    chunk.set_copied_bytes(encoder_->get_encoded_bytes());
    chunk.set_total_bytes(encoder_->get_state().digest.byte_count);
    return chunk;
  }

 private:
  // Leaves encoder_ empty if the store has not reached min_version.
  Result<void> open_snapshot(const client::proto::Backup& request) {
    std::shared_ptr<const Snapshot> snapshot = volume_.get_store()->create_snapshot();
    Result<StoreState> state = read_store_state(*snapshot);
    SEQLINK_RETURN_IF_ERROR(state);
    if (state->get_version() < request.min_version()) return {};
    const client::proto::WritePosition& position = request.write_position();
    const Result<bool> is_same_history =
        contains_write(*snapshot, {position.leadership_id(), {position.index()}});
    SEQLINK_RETURN_IF_ERROR(is_same_history);
    if (!*is_same_history) {
      return make_error(ErrorCode::unavailable,
                        fmt::format("its history lacks the leader's write of version {}", position.index()));
    }
    // The store can be ahead of the policy that the node's thread has checked.
    const auto policy = read_access_policy(*snapshot);
    SEQLINK_RETURN_IF_ERROR(policy);
    if (*policy) SEQLINK_RETURN_IF_ERROR(GrantTable(**policy).check_keys(client_keys_));
    encoder_.emplace(std::move(snapshot), std::move(*state), volume_.get_superblock());
    return {};
  }

  Volume& volume_;
  const ClientKeys client_keys_;
  std::optional<BackupEncoder> encoder_;
  bool has_ended_ = false;
};

void BackupService::handle_request(const std::string& client_name, const ClientKeys& client_keys,
                                   const Request& request, bool has_leader) {
  const TransferKey key{client_name, request.backup().transfer_id()};
  Result<void> started;
  if (request.backup().is_cancelled()) {
    started = make_error(ErrorCode::not_found, "the client cancelled it");
  } else if (const std::optional<std::string> reason = host_.get_refusal_reason()) {
    started = make_error(ErrorCode::unavailable, *reason);
  } else if (request.backup().chunk_index() == 0) {
    started = start_transfer(key, client_keys, has_leader);
  }
  if (started) started = start_chunk(key, request);
  if (started) return;
  send_error(client_name, request, started.error());
  end_transfer(key, started.error().message);
}

Result<void> BackupService::start_transfer(const TransferKey& key, const ClientKeys& client_keys,
                                           bool has_leader) {
  if (!has_leader) return make_error(ErrorCode::unavailable, "it knows no leader");
  if (transfers_.size() >= kMaxTransferCount) {
    return make_error(ErrorCode::would_block, fmt::format("it already serves {} backups", transfers_.size()));
  }
  transfers_.try_emplace(key, Transfer{.source = std::make_shared<Source>(volume_, client_keys)});
  return {};
}

Result<void> BackupService::start_chunk(const TransferKey& key, const Request& request) {
  const auto found = transfers_.find(key);
  if (found == transfers_.end()) return tl::make_unexpected(make_ended_error());
  Transfer& transfer = found->second;
  const std::uint64_t index = request.backup().chunk_index();
  if (index != transfer.started_count || index >= transfer.sent_count + client::kBackupWindowChunks) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("chunk_index is {}, expected {} with fewer than {} unanswered requests",
                                  index, transfer.started_count, client::kBackupWindowChunks));
  }
  ++transfer.started_count;
  transfer.last_request_time = environment_.get_time();
  environment_.run_task(
      Lane::provide,
      [source = transfer.source, backup = request.backup(), max_bytes = config_.chunk_bytes] {
        return source->read_chunk(backup, max_bytes);
      },
      [this, key, request](Result<BackupChunk> chunk) { finish_chunk(key, request, std::move(chunk)); });
  return {};
}

void BackupService::finish_chunk(const TransferKey& key, const Request& request, Result<BackupChunk> chunk) {
  const std::string& client_name = key.first;
  const auto found = transfers_.find(key);
  if (!chunk) {
    send_error(client_name, request, chunk.error());
    end_transfer(key, chunk.error().message);
    if (chunk.error().code == ErrorCode::corrupt_data || chunk.error().code == ErrorCode::io_error)
      host_.handle_transfer_read_error(chunk.error());
    return;
  }
  if (found == transfers_.end()) return send_error(client_name, request, make_ended_error());
  if (!chunk->is_behind() && found->second.sent_count++ == 0) {
    environment_.write_log(LogLevel::info, fmt::format("backup: sending version {} ({} bytes) to {}",
                                                       chunk->version(), chunk->total_bytes(), client_name));
  }
  if (chunk->is_behind() || chunk->is_last()) end_transfer(key, "it is complete");
  client::proto::Response response = client::make_response(request);
  *response.mutable_backup() = std::move(*chunk);
  environment_.send_to_client(
      client_name, client::encode_message(client::MessageType::response, response, client::kReadChannel));
}

void BackupService::expire_transfers() {
  for (auto next = transfers_.begin(); next != transfers_.end();) {
    const auto& [key, transfer] = *next++;
    if (const std::optional<std::string> reason = host_.get_refusal_reason()) {
      end_transfer(key, *reason);
    } else if (environment_.get_read_channel_state(key.first) == ChannelState::closed) {
      end_transfer(key, "the client's session has ended");
    } else if (environment_.get_time() - transfer.last_request_time >= config_.idle_timeout) {
      end_transfer(key, "no request within idle_timeout");
    }
  }
}

void BackupService::end_transfer(const TransferKey& key, std::string_view reason) {
  auto transfer = transfers_.extract(key);
  if (!transfer) return;
  if (transfer.mapped().sent_count > 0) {
    environment_.write_log(LogLevel::info,
                           fmt::format("backup: ended the transfer to {}: {}", transfer.key().first, reason));
  }
  environment_.release_in_background(Lane::provide, std::move(transfer.mapped().source));
}

void BackupService::send_error(const std::string& client_name, const Request& request, const Error& error) {
  environment_.send_to_client(
      client_name,
      client::encode_message(client::MessageType::response, client::make_error_response(request, error)));
}

}  // namespace seqlink::monitor
