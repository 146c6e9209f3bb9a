#include "monitor/service/read_queue.h"

#include <fmt/core.h>

#include "client/protocol.h"
#include "common/result.h"
#include "monitor/service/change_reader.h"

namespace seqlink::monitor {
namespace {

using client::proto::Request;
using client::proto::Response;

// Bounds on one background task of reads. Only one runs at a time, which bounds the memory of responses.
constexpr std::size_t kMaxBatchReadCount = 256;
constexpr std::size_t kMaxBatchBytes = std::size_t{8} << 20;

constexpr std::uint32_t kMaxWatchWaitMs = 1000;
constexpr Duration kWatchExpiryInterval = std::chrono::milliseconds(100);
// Waiting watches also learn the applied index after this much log, so that they stay within the next
// leader's.
constexpr std::uint64_t kWatchProgressBytes = std::uint64_t{8} << 20;

Result<void> verify_seen_position(const Snapshot& snapshot, const client::proto::WritePosition& seen,
                                  Response& response) {
  const Result<bool> is_included = contains_write(snapshot, {seen.leadership_id(), {seen.index()}});
  SEQLINK_RETURN_IF_ERROR(is_included);
  if (*is_included) return {};
  response.set_code(client::proto::CLUSTER_BEHIND);
  response.set_error_message(
      fmt::format("the cluster has lost confirmed writes: its history, now at index {}, lacks the write that "
                  "the client saw "
                  "at index {}, so a majority of the monitors' disks was rolled back; restart the client to "
                  "accept the loss",
                  response.index(), seen.index()));
  return {};
}

}  // namespace

void ReadQueue::add_read(const std::string& client_name, Request request) {
  const std::size_t size_bytes = request.ByteSizeLong();
  if (!quota_.try_admit_request(client_name, size_bytes)) {
    return host_.send_error(
        client_name, request,
        {ErrorCode::would_block, fmt::format("{} reads are pending", quota_.get_request_count())});
  }
  const std::chrono::milliseconds max_wait(std::min(request.watch().max_wait_ms(), kMaxWatchWaitMs));
  PendingRead read{.client_name = client_name, .request = std::move(request), .size_bytes = size_bytes};
  if (max_wait.count() > 0) read.wait_deadline = environment_.get_time() + max_wait;
  const Result<consensus::ReadId> id = replica_.request_read();
  if (!id) return fail_read(read);
  read.id = *id;
  unconfirmed_reads_.push_back(std::move(read));
}

void ReadQueue::handle_confirmed_reads(const consensus::ConfirmedReads& confirmed) {
  while (!unconfirmed_reads_.empty() && unconfirmed_reads_.front().id <= confirmed.last_id) {
    confirmed_reads_.emplace_back(std::move(unconfirmed_reads_.front())).index = confirmed.index;
    unconfirmed_reads_.pop_front();
  }
}

void ReadQueue::handle_applied_entry(const AppliedEntry& entry) {
  log_bytes_since_watch_progress_ += entry.log_bytes;
  if (entry.changed_key.empty()) return;
  const consensus::LogIndex index = entry.state.applied.index;
  if (running_batch_) running_batch_->changed_keys.emplace_back(index, entry.changed_key);
  // A hung read must not let the list grow. Its watches are then answered instead of waiting.
  if (running_batch_ && running_batch_->changed_keys.size() > kMaxBatchReadCount) {
    running_batch_->start_index = index;
    running_batch_->changed_keys.clear();
  }
  for (PendingRead& watch : watches_.take_matching_watches(entry.changed_key))
    resume_watch(std::move(watch), index);
}

void ReadQueue::start_reads(consensus::LogIndex applied_index) {
  answer_expired_watches(applied_index);
  if (running_batch_) return;
  for (auto client = blocked_reads_.begin(); client != blocked_reads_.end();) {
    if (environment_.get_read_channel_state(client->first) == ChannelState::full) {
      ++client;
      continue;
    }
    std::ranges::move(client->second, std::back_inserter(confirmed_reads_));
    client = blocked_reads_.erase(client);
  }
  std::vector<PendingRead> batch;
  while (!confirmed_reads_.empty() && confirmed_reads_.front().index <= applied_index &&
         batch.size() < kMaxBatchReadCount) {
    PendingRead read = std::move(confirmed_reads_.front());
    confirmed_reads_.pop_front();
    const ChannelState state = environment_.get_read_channel_state(read.client_name);
    if (state == ChannelState::full && !read.request.has_find_leader()) {
      std::vector<PendingRead>& blocked = blocked_reads_[read.client_name];
      blocked.push_back(std::move(read));
    } else if (state == ChannelState::closed || host_.answer_from_memory(read)) {
      quota_.release_request(read.client_name, read.size_bytes);
    } else {
      batch.push_back(std::move(read));
    }
  }
  if (!batch.empty()) start_batch(std::move(batch), applied_index);
}

Result<std::vector<ReadQueue::ExecutedRead>> ReadQueue::execute_batch(Volume& volume,
                                                                      const std::vector<PendingRead>& batch) {
  const std::shared_ptr<const Snapshot> snapshot = volume.get_store()->create_snapshot();
  const Result<StoreState> state = read_store_state(*snapshot);
  SEQLINK_RETURN_IF_ERROR(state);
  const Result<WritePosition> position = read_last_write_position(*snapshot);
  SEQLINK_RETURN_IF_ERROR(position);
  ChangeReader change_reader(volume.get_log(), *snapshot, state->applied.index);
  std::vector<ExecutedRead> results;
  results.reserve(batch.size());
  std::size_t response_bytes = 0;
  for (const PendingRead& read : batch) {
    const Request& request = read.request;
    auto& [response, message] =
        results.emplace_back(ExecutedRead{.response = client::make_response(request)});
    response.set_index(state->applied.index.value);
    position->copy_to(response);
    const Result<void> executed =
        request.has_watch() ? change_reader.read_changes(request.watch(), response)
        : request.has_find_leader()
            ? verify_seen_position(*snapshot, request.find_leader().seen_position(), response)
            : execute_read(*snapshot, request, response);
    if (!executed && request.has_watch() &&
        (executed.error().code == ErrorCode::not_found ||
         executed.error().code == ErrorCode::invalid_argument)) {
      response = client::make_error_response(request, executed.error());
      continue;
    }
    SEQLINK_RETURN_IF_ERROR(executed);
    if (!response.entries().empty()) {
      message = client::encode_message(client::MessageType::response, std::exchange(response, {}),
                                       client::kReadChannel);
      response_bytes += message->payload.size();
    }
    if (response_bytes + change_reader.get_cached_bytes() >= kMaxBatchBytes) break;
  }
  return results;
}

void ReadQueue::start_batch(std::vector<PendingRead> reads, consensus::LogIndex applied_index) {
  const auto batch = std::make_shared<std::vector<PendingRead>>(std::move(reads));
  running_batch_ = RunningBatch{.start_index = applied_index};
  const auto finish_batch = [this, batch](Result<std::vector<ExecutedRead>> results) {
    const std::size_t served_count = results ? results->size() : 0;
    // If the batch reached its byte limit, the clients that it served go to the end of the queue.
    std::set<std::string> served_clients;
    for (std::size_t index = 0; index < served_count; ++index) {
      if (served_count < batch->size()) served_clients.insert((*batch)[index].client_name);
      finish_read(std::move((*batch)[index]), std::move((*results)[index]));
    }
    for (; batch->size() > served_count; batch->pop_back()) {
      if (running_batch_->has_lost_leadership) {
        fail_read(batch->back());
      } else if (served_clients.contains(batch->back().client_name)) {
        confirmed_reads_.push_back(std::move(batch->back()));
      } else {
        confirmed_reads_.push_front(std::move(batch->back()));
      }
    }
    running_batch_.reset();
    if (!results) host_.handle_storage_error(results.error());
  };
  environment_.run_task(
      Lane::read, [batch, &volume = volume_] { return execute_batch(volume, *batch); }, finish_batch);
}

void ReadQueue::finish_read(PendingRead read, ExecutedRead result) {
  const bool may_wait = !running_batch_->has_lost_leadership;
  // A follower can apply an entry before it has overwritten another with that index in its durable log.
  if (!may_wait && read.request.has_watch()) return fail_read(read);
  const consensus::LogIndex index{result.response.index()};
  if (result.message) {
    if (!environment_.try_send_to_client(read.client_name, std::move(*result.message))) {
      if (!may_wait) return fail_read(read);
      std::vector<PendingRead>& blocked = blocked_reads_[read.client_name];
      return blocked.push_back(std::move(read));
    }
  } else if (may_wait && read.request.has_watch() && result.response.code() == client::proto::OK &&
             index >= running_batch_->start_index && environment_.get_time() < read.wait_deadline) {
    return wait_for_change(std::move(read), index);
  } else {
    host_.send_response(read.client_name, result.response);
  }
  quota_.release_request(read.client_name, read.size_bytes);
}

void ReadQueue::wait_for_change(PendingRead watch, consensus::LogIndex complete_index) {
  for (const auto& [index, key] : running_batch_->changed_keys) {
    if (index > complete_index && key.starts_with(watch.request.watch().prefix()))
      return resume_watch(std::move(watch), index);
  }
  watch.request.mutable_watch()->set_after_version(complete_index.value);
  watches_.add_watch(std::move(watch));
}

// The store runs ahead of handle_applied_entry, so after_version can be at or above `change_index`.
void ReadQueue::resume_watch(PendingRead watch, consensus::LogIndex change_index) {
  client::proto::Watch& request = *watch.request.mutable_watch();
  request.set_after_version(std::max(request.after_version(), change_index.value - 1));
  confirmed_reads_.push_back(std::move(watch));
}

void ReadQueue::answer_expired_watches(consensus::LogIndex applied_index) {
  const TimePoint now = environment_.get_time();
  const bool is_progress_due = log_bytes_since_watch_progress_ >= kWatchProgressBytes;
  if (!is_progress_due && now < next_watch_expiry_time_) return;
  next_watch_expiry_time_ = now + kWatchExpiryInterval;
  if (is_progress_due) log_bytes_since_watch_progress_ = 0;
  for (const PendingRead& watch : watches_.take_expired_watches(is_progress_due ? TimePoint::max() : now)) {
    Response response = client::make_response(watch.request);
    response.set_index(std::max(applied_index.value, watch.request.watch().after_version()));
    host_.send_response(watch.client_name, response);
    quota_.release_request(watch.client_name, watch.size_bytes);
  }
}

void ReadQueue::fail_read(const PendingRead& read) {
  host_.send_error(read.client_name, read.request, {ErrorCode::unavailable, ""});
  quota_.release_request(read.client_name, read.size_bytes);
}

void ReadQueue::fail_pending_reads() {
  if (running_batch_) running_batch_->has_lost_leadership = true;
  for (auto* reads : {&confirmed_reads_, &unconfirmed_reads_}) {
    for (const PendingRead& read : std::exchange(*reads, {})) fail_read(read);
  }
  for (const auto& [client_name, reads] : std::exchange(blocked_reads_, {})) {
    for (const PendingRead& read : reads) fail_read(read);
  }
  for (const PendingRead& watch : watches_.take_expired_watches(TimePoint::max())) fail_read(watch);
}

}  // namespace seqlink::monitor
