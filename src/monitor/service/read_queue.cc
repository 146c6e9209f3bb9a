#include "monitor/service/read_queue.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "client/protocol.h"
#include "common/result.h"
#include "monitor/service/change_reader.h"
#include "monitor/service/get_response.h"
#include "monitor/service/write_trial.h"
#include "monitor/state/event_log.h"
#include "monitor/state/stored_bytes.h"

namespace seqlink::monitor {
namespace {

using client::proto::Request;
using client::proto::Response;
using client::proto::TransactionResult;

// Bounds on one background task of reads. Each lane has at most one, which bounds the memory of responses.
constexpr std::size_t kMaxBatchReadCost = 64;
// The cost of a read that can scan megabytes, in gets. Its response can be small, so the bytes do not bound
// it.
constexpr std::size_t kScanCost = 8;
constexpr std::size_t kMaxBatchBytes = std::size_t{4} << 20;
// Bounds the work for one batch on the node's thread to about a millisecond. A step is one key
// comparison.
constexpr std::size_t kMaxBatchStepCount = 65536;
constexpr std::size_t kStepsPerRead = 128;

// A leader is busy above 10,000 changes of the reading client a second, which take about a third of a core.
// Consecutive reads of one client share their system calls.
constexpr Duration kLoadInterval = std::chrono::milliseconds(50);
constexpr std::size_t kMaxReaderChangeCount = 500;

constexpr Duration kWatchExpiryInterval = std::chrono::milliseconds(100);
constexpr std::uint64_t kMaxTimeoutMs = UINT32_MAX;  // Prevents an overflow.

// The changes of the largest transaction fit in one response.
constexpr std::size_t kMaxChangeOverheadBytes = 32;
static_assert(client::kMaxResponseOverheadBytes + kMaxValueBytes + kMaxPrefixDeleteKeyBytes +
                  kMaxTransactionOperationCount * (kMaxKeyBytes + kMaxChangeOverheadBytes) +
                  kMaxPrefixDeleteKeyCount * kMaxChangeOverheadBytes <=
              client::kMaxReadResponseBytes);

PendingRead take_front(std::deque<PendingRead>& queue) {
  PendingRead read = std::move(queue.front());
  queue.pop_front();
  return read;
}

bool needs_only_memory(const PendingRead& read) {
  return read.request.has_renew_lease() || read.refusal_check;
}

// The node's thread answers it, from thousands of leases, grants or daemons.
bool may_scan_memory(const Request& request) {
  return request.has_list_leases() || request.has_get_access() || request.has_admin();
}

bool is_held_write(const PendingRead& read) { return read.refusal_check || !read.trial_command.empty(); }

std::size_t get_read_cost(const PendingRead& read) {
  const Request& request = read.request;
  const bool is_scan = request.has_list() || request.has_list_events() || request.has_list_quotas() ||
                       may_scan_memory(request) || !read.trial_command.empty();
  return is_scan ? kScanCost : 1;
}

Result<void> verify_seen_position(const Snapshot& snapshot, const client::proto::WritePosition& seen,
                                  Response& response) {
  const Result<bool> is_included = contains_write(snapshot, {seen.leadership_id(), {seen.index()}});
  SEQLINK_RETURN_IF_ERROR(is_included);
  if (*is_included) return {};
  response.set_code(client::proto::CLUSTER_BEHIND);
  response.set_error_message(
      fmt::format("the cluster has lost confirmed writes: its history, now at index {}, lacks the write that "
                  "the client saw at index {}, so a majority of the monitors' disks was rolled back or given "
                  "up; restart the client to accept the loss",
                  response.index(), seen.index()));
  return {};
}

Result<void> read_write_result(const Snapshot& snapshot, const VersionRanges& ranges, const PendingRead& read,
                               Response& response) {
  auto details =
      read_result_details(snapshot, ranges, {read.request.client_id(), read.request.request_number()});
  SEQLINK_RETURN_IF_ERROR(details);
  response.set_index(read.write_result->index.value);
  response.set_is_applied(read.write_result->is_applied);
  const auto refuse_if = [&](TransactionResult::Limit limit, std::string_view subject,
                             std::string_view limit_name) {
    if (details->exceeded_limit() != limit) return;
    client::set_quota_refusal(response, subject, get_certificate_name(read.client_name), limit_name,
                              details->quota_value());
  };
  refuse_if(TransactionResult::STORED_BYTES, "the write", "max_bytes");
  refuse_if(TransactionResult::OWN_LEASE_COUNT, "another lease", "max_leases");
  refuse_if(TransactionResult::RESULT_BYTES,
            "the transaction's result, with those that the monitors keep for up to 10 minutes,", "max_bytes");
  if (details->exceeded_limit() == TransactionResult::LEASED_KEY_GRANT) {
    response.set_code(client::proto::PERMISSION_DENIED);
    response.set_error_message(
        fmt::format("{} has no write grant for a key of lease {}, which therefore ends only by its expiry or "
                    "by an administrator's revocation",
                    get_certificate_name(read.client_name), to_string(LeaseId{details->lease_id()})));
  }
  *response.mutable_transaction_result() = std::move(*details);
  return {};
}

// Any other code would tell the client that its committed transaction had no effect.
Error get_reported_error(const PendingRead& read, const Error& error) {
  return read.write_result ? Error{ErrorCode::outcome_unknown, error.message} : error;
}

// Ends a List before the first entry that the client cannot receive, and a Watch before the first version
// that it cannot or need not receive whole. Errors: message_too_large (nothing would remain).
Result<void> fit_entries(const Request& request, Response& response) {
  constexpr std::size_t kMaxEntryHeaderBytes = 6;
  if (request.watch().stops_before_change() && !response.entries().empty()) {
    response.set_index(response.entries(0).version() - 1);
    response.set_has_more(true);
    response.clear_entries();
  }
  const std::uint64_t max_bytes =
      std::min<std::uint64_t>(client::kMaxReadResponseBytes,
                              request.has_max_response_bytes() ? request.max_response_bytes() : UINT64_MAX);
  std::size_t size_bytes = client::kMaxResponseOverheadBytes;
  for (int index = 0, kept_count = 0; index < response.entries_size(); ++index) {
    const client::proto::Entry& entry = response.entries(index);
    if (request.has_list() || entry.version() != response.entries(kept_count).version()) kept_count = index;
    size_bytes += kMaxEntryHeaderBytes + entry.ByteSizeLong();
    if (size_bytes <= max_bytes) continue;
    if (kept_count == 0) {
      return client::check_response_size(request, size_bytes,
                                         fmt::format("key {:?} at version {}", entry.key(), entry.version()));
    }
    if (request.has_watch()) response.set_index(entry.version() - 1);
    response.set_has_more(request.has_list());
    response.mutable_entries()->DeleteSubrange(kept_count, response.entries_size() - kept_count);
  }
  return {};
}

}  // namespace

void ReadQueue::Batch::add_read(PendingRead read) {
  read_cost += get_read_cost(read);
  reads.push_back(std::move(read));
}

void ReadQueue::set_store_state(const StoreState& state) {
  store_state_ = state;
  recent_changes_ = RecentChanges(state.applied.index, config_.recent_key_bytes);
}

std::deque<PendingRead>& ReadQueue::get_confirmed_queue(const PendingRead& read) {
  return read.request.has_watch() ? confirmed_watches_ : confirmed_reads_;
}

RequestQuota& ReadQueue::get_quota(const PendingRead& read) {
  return read.request.has_renew_lease() ? renewal_quota_ : read_quota_;
}

bool ReadQueue::admit_read(PendingRead& read) {
  read.size_bytes = read.request.ByteSizeLong();
  const bool is_watch = read.request.has_watch();
  if (is_watch ? watch_quota_.try_admit_watch(read.client_name, read.size_bytes)
               : get_quota(read).try_admit_request(read.client_name, read.size_bytes))
    return true;
  send_error(read, {ErrorCode::would_block,
                    is_watch ? fmt::format("{} watches are pending", watch_quota_.get_watch_count())
                             : fmt::format("{} reads are pending", get_quota(read).get_request_count())});
  return false;
}

void ReadQueue::add_result_read(const std::string& client_name, Request identity, const WriteResult& result) {
  PendingRead read{.client_name = client_name, .request = std::move(identity), .write_result = result};
  if (admit_read(read)) confirmed_reads_.push_back(std::move(read));
}

void ReadQueue::add_read(PendingRead read) {
  const Duration max_wait = std::min<Duration>(std::chrono::milliseconds(read.request.watch().max_wait_ms()),
                                               client::kMaxWatchWait);
  if (!admit_read(read)) return;
  read.is_leader_busy = record_read_load(read);
  if (max_wait.count() > 0 && !read_indexes_.is_following())
    read.wait_deadline = environment_.get_time() + max_wait;
  if (read.request.has_timeout_ms()) {
    read.client_deadline = environment_.get_time() +
                           std::chrono::milliseconds(std::min(read.request.timeout_ms(), kMaxTimeoutMs));
  }
  request_read_index(std::move(read));
}

bool ReadQueue::record_read_load(const PendingRead& read) {
  if (read.request.has_local_read() || !(read.request.has_get() || read.request.has_list())) return false;
  if (const TimePoint now = environment_.get_time(); now >= load_interval_end_) {
    load_interval_end_ = now + kLoadInterval;
    reader_change_count_ = 0;
  }
  if (last_reader_name_ != read.client_name) {
    last_reader_name_ = read.client_name;
    ++reader_change_count_;
  }
  return reader_change_count_ > kMaxReaderChangeCount;
}

void ReadQueue::request_read_index(PendingRead read) {
  const Result<consensus::ReadId> id = read_indexes_.request_read();
  if (!id) return fail_read(read);
  read.id = *id;
  may_have_unconfirmed_write_ |= is_held_write(read);
  unconfirmed_reads_.push_back(std::move(read));
}

void ReadQueue::handle_confirmed_reads(const consensus::ConfirmedReads& confirmed) {
  for (; !unconfirmed_reads_.empty() && unconfirmed_reads_.front().id <= confirmed.last_id;
       unconfirmed_reads_.pop_front()) {
    PendingRead& read = unconfirmed_reads_.front();
    read.index = confirmed.index;
    get_confirmed_queue(read).push_back(std::move(read));
  }
}

void ReadQueue::handle_applied_entry(const AppliedEntry& entry) {
  for (const std::string& key : entry.changed_keys) {
    for (PendingRead& watch : watches_.take_matching_watches(key)) {
      watch.request.mutable_watch()->set_after_version(store_state_.get_version());
      confirmed_watches_.push_back(std::move(watch));
    }
  }
  store_state_ = entry.state;
  recent_changes_.add_entry(store_state_.applied.index, entry.changed_keys, entry.log_bytes);
  log_bytes_since_watch_progress_ += entry.log_bytes;
  // The entry may promote a monitor that has just synced, whose log starts shortly before it.
  is_watch_progress_due_ |= store_state_.applied.index == replica_.get_committed_membership().index;
}

void ReadQueue::handle_policy_change() {
  for (const auto& batch : running_batches_) {
    if (!batch) continue;
    for (PendingRead& read : *batch) {
      if (const Result<void> access = host_.check_access(read); !access) read.denial = access.error();
    }
  }
}

void ReadQueue::expire_watches() {
  const TimePoint now = environment_.get_time();
  if (now < next_watch_expiry_time_) return;
  next_watch_expiry_time_ = now + kWatchExpiryInterval;
  for (PendingRead& watch : watches_.take_expired_watches(now)) {
    watch.request.mutable_watch()->set_after_version(store_state_.get_version());
    request_read_index(std::move(watch));
  }
}

void ReadQueue::send_watch_progress() {
  log_bytes_since_watch_progress_ = 0;
  is_watch_progress_due_ = false;
  for (auto& [client_name, progress] : watches_.list_request_numbers()) {
    progress.set_index(store_state_.get_version());
    // The next message replaces one that does not fit.
    std::ignore = output_.try_send_message(
        client_name, client::encode_message(client::MessageType::watch_progress, progress));
  }
}

std::vector<std::string> ReadQueue::advance_watches() {
  std::vector<std::string> client_names;
  for (const auto& [client_name, progress] : watches_.list_request_numbers())
    client_names.push_back(client_name);
  send_watch_progress();
  return client_names;
}

void ReadQueue::start_reads() {
  finish_held_batches();
  if (is_watch_progress_due_ || log_bytes_since_watch_progress_ >= config_.progress_bytes)
    send_watch_progress();
  for (auto client = blocked_reads_.begin(); client != blocked_reads_.end();) {
    if (output_.get_read_channel_state(client->first) == ChannelState::full) {
      ++client;
      continue;
    }
    for (PendingRead& read : client->second) get_confirmed_queue(read).push_back(std::move(read));
    client = blocked_reads_.erase(client);
  }
  if (!ready_reads_.is_empty()) queue_ready_reads();
  const auto has_ready_read = [this] {
    return !resumed_reads_.empty() || !ready_reads_.is_empty() || is_ready(confirmed_reads_) ||
           is_ready(confirmed_watches_);
  };
  for (std::size_t lane_index = 0; lane_index < kReadLanes.size(); ++lane_index) {
    if (batch_states_[lane_index] != BatchState::none) continue;
    Batch batch;
    while (has_ready_read() && batch.read_cost < kMaxBatchReadCost && batch.step_count < kMaxBatchStepCount) {
      start_next_read(batch);
      if (is_ready(confirmed_watches_)) start_read(take_front(confirmed_watches_), batch);
    }
    // The end of a batch causes the next call, also if it is empty.
    if (!batch.reads.empty() || has_ready_read()) start_batch(lane_index, std::move(batch.reads));
    if (batch.step_count >= kMaxBatchStepCount) break;
  }
  queue_ready_reads();
}

void ReadQueue::queue_ready_reads() {
  while (is_ready(confirmed_reads_)) {
    PendingRead read = take_front(confirmed_reads_);
    if (needs_only_memory(read)) {
      Batch unused_batch;
      start_read(std::move(read), unused_batch);
      continue;
    }
    const std::string tenant_name(get_certificate_name(read.client_name));
    const std::size_t cost = get_read_cost(read);
    ready_reads_.add_item(tenant_name, cost, std::move(read));
  }
}

void ReadQueue::start_next_read(Batch& batch) {
  if (!resumed_reads_.empty()) return start_read(take_front(resumed_reads_), batch);
  if (!ready_reads_.is_empty()) return start_read(ready_reads_.take_next_item(), batch);
  if (is_ready(confirmed_reads_)) start_read(take_front(confirmed_reads_), batch);
}

bool ReadQueue::is_ready(const std::deque<PendingRead>& queue) const {
  return !queue.empty() && queue.front().index <= store_state_.applied.index;
}

void ReadQueue::start_read(PendingRead read, Batch& batch) {
  batch.step_count += kStepsPerRead;
  if (read.client_deadline != TimePoint::max() && environment_.get_time() > read.client_deadline)
    return fail_read(read, {ErrorCode::would_block, "the read has waited longer than its timeout"});
  const ChannelState state = output_.get_read_channel_state(read.client_name);
  const bool has_small_response = read.request.has_find_leader() || needs_only_memory(read);
  if (state == ChannelState::full && !has_small_response) return block_read(std::move(read));
  if (state == ChannelState::closed) return release_read(read);
  if (const Result<void> access = host_.check_access(read); !access) return fail_read(read, access.error());
  if (may_scan_memory(read.request)) batch.step_count += kMaxBatchStepCount;
  if (host_.answer_from_memory(read)) return release_read(read);
  if (read.request.has_watch()) return start_watch(std::move(read), batch);
  if (read.request.has_list_quotas()) {
    // Only an administrator's request copies the counts of all tenants.
    const WatchCounts& counts = host_.get_watch_counts();
    const std::string name(get_certificate_name(read.client_name));
    read.watch_counts = std::make_shared<const WatchCounts::Totals>(
        get_peer_role(name) == PeerRole::admin ? counts.get_totals()
                                               : WatchCounts::Totals{{name, counts.get_total(name)}});
  }
  if (std::optional<Message> message = read_from_cache(read))
    return finish_read(std::move(read), {.message = std::move(message)}, /*may_wait=*/true);
  batch.add_read(std::move(read));
}

void ReadQueue::start_watch(PendingRead watch, Batch& batch) {
  const client::proto::Watch& request = watch.request.watch();
  const std::uint64_t after_version =
      request.has_after_version() ? request.after_version() : store_state_.get_version();
  if (after_version < store_state_.first_version) {
    return fail_read(
        watch,
        {ErrorCode::not_found,
         fmt::format("the watch is cancelled: version {} precedes the forced recovery at version {}, which "
                     "may have given up changes; list the keys again, and watch from the list's index",
                     after_version, store_state_.first_version)});
  }
  if (after_version > store_state_.get_version()) {
    return fail_read(
        watch, {ErrorCode::invalid_argument, fmt::format("after_version {} is above the store's version {}",
                                                         after_version, store_state_.get_version())});
  }
  watch.plan = recent_changes_.plan_read(request.prefix(), {after_version - store_state_.version_offset});
  batch.step_count += watch.plan.step_count;
  if (read_indexes_.is_following()) {
    const consensus::ReplicaStatus status = replica_.get_status();
    watch.plan.max_readable_index = std::min(status.durable_index, status.commit_index);
    // After a sync, the disk holds the replaced log, with entries that never committed, until the next write.
    if (!watch.plan.ranges.empty() && watch.plan.ranges.front().first <= status.base.index) {
      return fail_read(watch,
                       {ErrorCode::not_found,
                        fmt::format("the watch is cancelled: the monitor's log no longer holds the changes "
                                    "after version {}; list the keys again, and watch from the list's index",
                                    after_version)});
    }
  }
  if (!watch.plan.ranges.empty()) return batch.add_read(std::move(watch));
  if (environment_.get_time() < watch.wait_deadline) return watches_.add_watch(std::move(watch));
  host_.send_response(watch.client_name, host_.make_applied_response(watch.request));
  release_read(watch);
}

// Saves a Get of a recently written key two thread wake-ups.
std::optional<Message> ReadQueue::read_from_cache(const PendingRead& read) const {
  const Request& request = read.request;
  if (!request.has_get()) return std::nullopt;
  Response response = host_.make_applied_response(request);
  response.set_is_leader_busy(read.is_leader_busy);
  // The store runs ahead of handle_applied_entry, so the key may be newer than this response.
  return execute_cached_get(*volume_.get_store(), store_state_.version_ranges, request.get().key(), response);
}

Result<std::vector<ReadQueue::ExecutedRead>> ReadQueue::execute_batch(Volume& volume,
                                                                      const std::vector<PendingRead>& batch) {
  const std::shared_ptr<const Snapshot> snapshot = volume.get_store()->create_snapshot();
  const Result<StoreState> state = read_store_state(*snapshot);
  SEQLINK_RETURN_IF_ERROR(state);
  const Result<WritePosition> position = read_last_write_position(*snapshot);
  SEQLINK_RETURN_IF_ERROR(position);
  ChangeReader change_reader(volume.get_log(), *snapshot, state->version_offset);
  std::vector<ExecutedRead> results;
  results.reserve(batch.size());
  std::size_t response_bytes = 0;
  for (const PendingRead& read : batch) {
    const Request& request = read.request;
    auto& [response, message, damage, snapshot_index] = results.emplace_back(
        ExecutedRead{.response = client::make_response(request), .snapshot_index = state->applied.index});
    response.set_is_leader_busy(read.is_leader_busy);
    response.set_index(state->get_version());
    position->copy_to(response);
    const auto set_message = [&](std::optional<Message> found) { results.back().message = std::move(found); };
    const Result<void> executed =
        request.has_watch()           ? change_reader.read_changes(request.watch(), read.plan, response)
        : read.write_result           ? read_write_result(*snapshot, state->version_ranges, read, response)
        : !read.trial_command.empty() ? run_trial(snapshot, read, response)
        : request.has_list_quotas()   ? execute_list_quotas(*snapshot, get_certificate_name(read.client_name),
                                                            *read.watch_counts, response)
        : request.has_list_events()   ? execute_list_events(*snapshot, request.list_events(), response)
        : request.has_find_leader()
            ? verify_seen_position(*snapshot, request.find_leader().seen_position(), response)
        : request.has_list()
            ? execute_list(*snapshot, state->version_ranges, request.list(), response)
            : execute_get(*snapshot, state->version_ranges, request.get().key(), response).map(set_message);
    if (!executed && (request.has_watch() || read.write_result) &&
        executed.error().code == ErrorCode::not_found) {
      response = client::make_error_response(request, get_reported_error(read, executed.error()));
      continue;
    }
    if (!executed && executed.error().code == ErrorCode::corrupt_data) {
      damage = executed.error();
      response.clear_entries();
      continue;
    }
    SEQLINK_RETURN_IF_ERROR(executed);
    if (const Result<void> fitted = fit_entries(request, response); !fitted)
      response = client::make_error_response(request, fitted.error());
    if (!response.entries().empty() || request.has_list_quotas() || request.has_list_events() ||
        !response.transaction_result().entries().empty()) {
      message = client::encode_message(client::MessageType::response, std::exchange(response, {}),
                                       client::kReadChannel);
    }
    if (message) response_bytes += message->payload.size();
    if (response_bytes + change_reader.get_cached_bytes() >= kMaxBatchBytes) break;
  }
  return results;
}

void ReadQueue::start_batch(std::size_t lane_index, std::vector<PendingRead> reads) {
  const auto batch = std::make_shared<std::vector<PendingRead>>(std::move(reads));
  batch_states_[lane_index] = BatchState::running;
  running_batches_[lane_index] = batch;
  environment_.run_task(
      kReadLanes[lane_index], [batch, &volume = volume_] { return execute_batch(volume, *batch); },
      [this, lane_index](Result<std::vector<ExecutedRead>> results) {
        if (!read_indexes_.is_following() || !results || results->empty())
          return finish_batch(lane_index, std::move(results));
        held_results_[lane_index] = std::move(*results);
        finish_held_batches();
      });
}

void ReadQueue::finish_held_batches() {
  for (std::size_t lane_index = 0; lane_index < kReadLanes.size(); ++lane_index) {
    std::vector<ExecutedRead>& results = held_results_[lane_index];
    if (results.empty()) continue;
    if (batch_states_[lane_index] != BatchState::running ||
        results.front().snapshot_index <= store_state_.applied.index)
      finish_batch(lane_index, std::exchange(results, {}));
  }
}

void ReadQueue::finish_batch(std::size_t lane_index, Result<std::vector<ExecutedRead>> results) {
  const bool may_wait = std::exchange(batch_states_[lane_index], BatchState::none) == BatchState::running;
  const auto batch = std::exchange(running_batches_[lane_index], nullptr);
  const std::size_t served_count = results ? results->size() : 0;
  // If the batch reached its byte limit, the clients that it served go to the end of the queue.
  std::set<std::string> served_clients;
  for (std::size_t index = 0; index < served_count; ++index) {
    if (served_count < batch->size()) served_clients.insert((*batch)[index].client_name);
    finish_read(std::move((*batch)[index]), std::move((*results)[index]), may_wait);
  }
  for (; batch->size() > served_count; batch->pop_back()) {
    if (!may_wait) {
      fail_read(batch->back());
    } else if (!results && results.error().code == ErrorCode::corrupt_data) {
      fail_read(batch->back(), results.error());
    } else if (served_clients.contains(batch->back().client_name)) {
      get_confirmed_queue(batch->back()).push_back(std::move(batch->back()));
    } else {
      (batch->back().request.has_watch() ? confirmed_watches_ : resumed_reads_)
          .push_front(std::move(batch->back()));
    }
  }
  if (!results) host_.handle_client_read_error(results.error());
}

void ReadQueue::finish_read(PendingRead read, ExecutedRead result, bool may_wait) {
  if (result.damage) host_.handle_client_read_error(*result.damage);
  // A batch that a leader has started lacks a follower's limits on the log and on the snapshot.
  if (!may_wait) return fail_read(read);
  if (read.denial) return fail_read(read, *read.denial);
  if (result.damage) return fail_read(read, *result.damage);
  const std::size_t size_bytes = result.message ? result.message->payload.size() : 0;
  if (const auto checked = client::check_response_size(read.request, size_bytes, "the value"); !checked)
    return fail_read(read, checked.error());
  if (!read.trial_command.empty() && result.response.code() == client::proto::OK) {
    host_.handle_passed_trial(read);
  } else if (!result.message) {
    host_.send_response(read.client_name, result.response);
  } else if (!output_.try_send_message(read.client_name, std::move(*result.message))) {
    return block_read(std::move(read));
  }
  release_read(read);
}

void ReadQueue::block_read(PendingRead read) {
  read.plan = {};
  std::vector<PendingRead>& blocked = blocked_reads_[read.client_name];
  blocked.push_back(std::move(read));
}

void ReadQueue::release_read(const PendingRead& read) {
  if (read.request.has_watch()) return watch_quota_.release_watch(read.client_name, read.size_bytes);
  get_quota(read).release_request(read.client_name, read.size_bytes);
}

void ReadQueue::send_error(const PendingRead& read, const Error& error) {
  host_.send_error(read.client_name, read.request, get_reported_error(read, error));
}

void ReadQueue::fail_read(const PendingRead& read, const Error& error) {
  send_error(read, error);
  release_read(read);
}

void ReadQueue::fail_unconfirmed_writes() {
  if (!std::exchange(may_have_unconfirmed_write_, false)) return;
  std::erase_if(unconfirmed_reads_, [this](const PendingRead& read) {
    if (is_held_write(read)) fail_read(read);
    return is_held_write(read);
  });
}

void ReadQueue::fail_pending_reads() {
  // The next leader's log may start after the version that a waiting watch has last learned. If the replica
  // still leads, the node has failed, and its store may have diverged.
  if (replica_.get_status().role != consensus::Role::leader) send_watch_progress();
  std::ranges::replace(batch_states_, BatchState::running, BatchState::running_after_role_change);
  finish_held_batches();
  while (!ready_reads_.is_empty()) fail_read(ready_reads_.take_next_item());
  for (auto* reads : {&resumed_reads_, &confirmed_reads_, &confirmed_watches_, &unconfirmed_reads_}) {
    for (const PendingRead& read : std::exchange(*reads, {})) fail_read(read);
  }
  for (const auto& [client_name, reads] : std::exchange(blocked_reads_, {})) {
    for (const PendingRead& read : reads) fail_read(read);
  }
  for (const PendingRead& watch : watches_.take_expired_watches(TimePoint::max())) fail_read(watch);
}

}  // namespace seqlink::monitor
