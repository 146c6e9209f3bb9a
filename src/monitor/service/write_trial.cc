#include "monitor/service/write_trial.h"

#include <fmt/core.h>

#include <algorithm>

#include "client/protocol.h"
#include "common/result.h"
#include "monitor/offline/overlay_database.h"
#include "monitor/state/transaction.h"

namespace seqlink::monitor {
namespace {

using Operation = client::proto::Transaction::Operation;

// All short values count alike, so that a counter or the writer beside a lock can gain a digit.
std::int64_t count_key_bytes(std::string_view key, std::string_view value) {
  return static_cast<std::int64_t>(key.size() + std::max(value.size(), kStoredKeyOverheadBytes));
}

// What the write adds to the keys without a lease, or a negative number.
Result<std::int64_t> count_permanent_bytes(const Snapshot& snapshot, const client::proto::Request& request,
                                           const std::vector<std::string>& changed_keys) {
  std::map<std::string_view, const Operation*> puts;
  for (const Operation& operation : request.transaction().operations()) {
    if (operation.kind() == Operation::PUT) puts[operation.key()] = &operation;
  }
  std::int64_t byte_count = 0;
  for (const std::string& key : changed_keys) {
    const std::string* value =
        request.has_write() ? &request.write().value() : find_written_value(request.transaction(), key);
    if (value != nullptr && !request.has_write() && puts.at(key)->lease_id() != 0) continue;
    if (value != nullptr) byte_count += count_key_bytes(key, *value);
    SEQLINK_RETURN_IF_ERROR(
        snapshot.visit_value(make_store_key(Family::key_value, key), [&](std::string_view stored) {
          byte_count -= count_key_bytes(key, decode_versioned_value(stored, {}).value);
        }));
  }
  return byte_count;
}

// A lock must work on a full cluster, or no volume could fail over. So a write may add as much as one leased
// value, in leased keys and in its retry record. Both end by themselves.
Result<bool> enlarges_store(const Snapshot& snapshot, const client::proto::Request& request,
                            const AppliedEntry& applied) {
  const Result<StoreState> state = read_store_state(snapshot);
  SEQLINK_RETURN_IF_ERROR(state);
  if (applied.state.digest.byte_count > state->digest.byte_count + kMaxLeasedValueBytes) return true;
  return count_permanent_bytes(snapshot, request, applied.changed_keys).map([](std::int64_t byte_count) {
    return byte_count > 0;
  });
}

}  // namespace

bool may_enlarge_store(const client::proto::Request& request) {
  return request.write().has_value() ||
         std::ranges::any_of(request.transaction().operations(), [](const Operation& operation) {
           return operation.kind() == Operation::PUT || operation.kind() == Operation::GET;
         });
}

void set_space_refusal(client::proto::Response& response, std::string_view reason) {
  response.set_code(client::proto::PERMISSION_DENIED);
  response.set_exceeds_quota(true);
  response.set_error_message(fmt::format("the write needs more space, and had no effect: {}", reason));
}

Result<void> run_trial(const std::shared_ptr<const Snapshot>& snapshot, const PendingRead& read,
                       client::proto::Response& response) {
  const Result<AppliedEntry> applied = apply_command_to_overlay(snapshot, read.trial_command);
  SEQLINK_RETURN_IF_ERROR(applied);
  if (applied->exceeds_stored_bytes) {
    client::set_quota_refusal(response, "the write", get_certificate_name(read.client_name), "max_bytes",
                              read.request.proposal().quota_bytes());
    return {};
  }
  if (read.growth_refusal.empty()) return {};
  return enlarges_store(*snapshot, read.request, *applied).map([&](bool is_larger) {
    if (is_larger) set_space_refusal(response, read.growth_refusal);
  });
}

}  // namespace seqlink::monitor
