#include "monitor/client_service.h"

#include <fmt/core.h>

#include "client/protocol.h"
#include "common/result.h"

namespace seqlink::monitor {
namespace {

using client::proto::Request;
using client::proto::Response;

// Bounds on one background task of reads. Only one runs at a time, which bounds the memory of responses.
constexpr std::size_t kMaxBatchReadCount = 256;
constexpr std::size_t kMaxBatchResponseBytes = std::size_t{8} << 20;

bool is_map_read(const Request& request) {
  const auto operation = request.admin().operation();
  return operation == map::proto::AdminRequest::LIST || operation == map::proto::AdminRequest::READ_EPOCH;
}

}  // namespace

void ClientService::handle_message(const std::string& client_name, const Message& message) {
  Request request;
  const Result<void> checked = client::decode_message(message, client::MessageType::request, request)
                                   .and_then([&] { return client::authorize_request(request, client_name); })
                                   .and_then([&] { return client::validate_request(request); });
  if (!checked) return send_error(client_name, request, checked.error());
  if (request.has_get_status()) {
    Response response = client::make_response(request);
    *response.mutable_status() = host_.get_status();
    response.mutable_status()->set_incarnation(environment_.get_incarnation().value);
    return send_response(client_name, response);
  }
  if (!host_.is_leader()) return send_error(client_name, request, {ErrorCode::unavailable, ""});
  if (request.has_find_leader()) return send_response(client_name, client::make_response(request));
  if (request.has_write()) return propose_write(client_name, request, message.payload);
  if (request.has_admin() && !is_map_read(request)) return serve_admin_request(client_name, request);
  queue_read(client_name, std::move(request));
}

void ClientService::propose_write(const std::string& client_name, const Request& request,
                                  const Payload& encoded) {
  const auto position = replica_.propose_entry(encode_command(CommandKind::write, encoded.get_text()));
  if (!position) return send_error(client_name, request, position.error());
  PendingWrite& write = writes_.emplace_back(PendingWrite{client_name, *position, {}});
  write.identity.set_request_number(request.request_number());
  write.identity.set_attempt(request.attempt());
}

void ClientService::handle_applied_entries(const std::vector<AppliedEntry>& entries) {
  for (const AppliedEntry& entry : entries) {
    if (writes_.empty()) return;
    if (writes_.front().position != entry.state.applied) continue;
    const PendingWrite& write = writes_.front();
    if (entry.result) {
      Response response = client::make_response(write.identity);
      response.set_index(entry.result->index.value);
      response.set_is_applied(entry.result->is_applied);
      response.set_previous_version(entry.result->previous_version);
      send_response(write.client_name, response);
    } else {
      send_error(write.client_name, write.identity, entry.result.error());
    }
    writes_.pop_front();
  }
}

void ClientService::queue_read(const std::string& client_name, Request request) {
  if (unconfirmed_reads_.size() + confirmed_reads_.size() >= kMaxPendingReads) {
    return send_error(client_name, request,
                      {ErrorCode::would_block, fmt::format("{} reads are pending", kMaxPendingReads)});
  }
  const Result<consensus::ReadId> id = replica_.request_read();
  if (!id) return send_error(client_name, request, id.error());
  unconfirmed_reads_.push_back({client_name, std::move(request), *id, {}});
}

void ClientService::handle_confirmed_reads(const consensus::ConfirmedReads& confirmed) {
  while (!unconfirmed_reads_.empty() && unconfirmed_reads_.front().id <= confirmed.last_id) {
    confirmed_reads_.emplace_back(std::move(unconfirmed_reads_.front())).index = confirmed.index;
    unconfirmed_reads_.pop_front();
  }
}

void ClientService::start_reads(consensus::LogIndex applied_index) {
  if (is_reading_) return;
  std::vector<PendingRead> batch;
  while (!confirmed_reads_.empty() && confirmed_reads_.front().index <= applied_index &&
         batch.size() < kMaxBatchReadCount) {
    PendingRead read = std::move(confirmed_reads_.front());
    confirmed_reads_.pop_front();
    if (environment_.is_client_congested(read.client_name)) {
      send_error(read.client_name, read.request, {ErrorCode::would_block, "the client's send queue is full"});
    } else if (read.request.has_admin()) {
      serve_admin_request(read.client_name, read.request);
    } else {
      batch.push_back(std::move(read));
    }
  }
  if (!batch.empty()) execute_reads(std::move(batch));
}

void ClientService::execute_reads(std::vector<PendingRead> reads) {
  const auto batch = std::make_shared<std::vector<PendingRead>>(std::move(reads));
  const auto read_batch = [batch, &volume = volume_]() -> Result<std::vector<Message>> {
    const std::shared_ptr<const Snapshot> snapshot = volume.get_store()->create_snapshot();
    const Result<StoreState> state = read_store_state(*snapshot);
    SEQLINK_RETURN_IF_ERROR(state);
    std::vector<Message> responses;
    std::size_t response_bytes = 0;
    for (const PendingRead& read : *batch) {
      Response response = client::make_response(read.request);
      response.set_index(state->applied.index.value);
      SEQLINK_RETURN_IF_ERROR(execute_read(*snapshot, read.request, response));
      responses.push_back(client::encode_message(client::MessageType::response, response));
      response_bytes += responses.back().payload.size();
      if (response_bytes >= kMaxBatchResponseBytes) break;
    }
    return responses;
  };
  is_reading_ = true;
  environment_.run_task(Lane::read, read_batch, [this, batch](Result<std::vector<Message>> responses) {
    is_reading_ = false;
    const std::size_t served_count = responses ? responses->size() : 0;
    for (std::size_t index = 0; index < served_count; ++index) {
      environment_.send_to_client((*batch)[index].client_name, std::move((*responses)[index]));
    }
    for (; batch->size() > served_count; batch->pop_back())
      confirmed_reads_.push_front(std::move(batch->back()));
    if (!responses) host_.handle_storage_error(responses.error());
  });
}

void ClientService::serve_admin_request(const std::string& client_name, const Request& request) {
  map_service_.handle_admin_request(client_name, request.admin(), environment_.get_time(),
                                    [this, client_name, request](Result<map::proto::AdminReply> reply) {
                                      if (!reply) return send_error(client_name, request, reply.error());
                                      Response response = client::make_response(request);
                                      response.set_index(reply->epoch());
                                      *response.mutable_admin() = std::move(*reply);
                                      send_response(client_name, response);
                                    });
}

void ClientService::fail_pending_requests() {
  for (const PendingWrite& write : std::exchange(writes_, {})) {
    send_error(write.client_name, write.identity,
               {ErrorCode::outcome_unknown, "the monitor stopped leading before the write was applied"});
  }
  for (auto* reads : {&confirmed_reads_, &unconfirmed_reads_}) {
    for (const PendingRead& read : std::exchange(*reads, {})) {
      send_error(read.client_name, read.request, {ErrorCode::unavailable, ""});
    }
  }
}

void ClientService::send_response(const std::string& client_name, const Response& response) {
  environment_.send_to_client(client_name, client::encode_message(client::MessageType::response, response));
}

void ClientService::send_error(const std::string& client_name, const Request& request, const Error& error) {
  Response response = client::make_error_response(request, error);
  if (error.code == ErrorCode::unavailable) {
    const client::proto::MonitorStatus status = host_.get_status();
    response.set_leader_name(status.leader_name());
    if (!status.wait_reason().empty()) response.set_error_message(status.wait_reason());
  }
  send_response(client_name, response);
}

}  // namespace seqlink::monitor
