#include "monitor/state/state_machine.h"

#include <fmt/core.h>

#include "client/protocol.h"
#include "common/result.h"
#include "map/map_store.h"
#include "monitor/state/access_policy.h"
#include "monitor/state/event_log.h"
#include "monitor/state/feature_version.h"
#include "monitor/state/first_version.h"
#include "monitor/state/transaction.h"
#include "monitor/state/write_history.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

constexpr std::size_t kMaxBatchBytes = std::size_t{64} << 20;  // Exceeded by at most one entry.

Result<WriteResult> write_keys(StoreTransaction& store, const ClientCommand& command,
                               const RequestIdentity& identity, consensus::LogIndex index,
                               AppliedEntry& applied) {
  const auto& [request, transaction] = command;
  WriteResult result{.index = index};
  if (request.has_write()) {
    const Result<KeySummary> previous = read_key_summary(store, transaction.operations(0).key());
    SEQLINK_RETURN_IF_ERROR(previous);
    result.previous_version = previous->version;
  }
  Result<TransactionOutcome> outcome = execute_transaction(store, command, index.value);
  SEQLINK_RETURN_IF_ERROR(outcome);
  applied.exceeds_stored_bytes =
      outcome->result.exceeded_limit() == client::proto::TransactionResult::STORED_BYTES;
  applied.changed_keys = std::move(outcome->changed_keys);
  applied.lease_changes = std::move(outcome->lease_changes);
  result.is_applied = request.has_write() ? !applied.changed_keys.empty() : outcome->is_applied;
  result.has_details = request.has_write()
                           ? outcome->result.exceeded_limit() != client::proto::TransactionResult::NONE
                           : outcome->result.ByteSizeLong() > 0;
  if (result.has_details)
    SEQLINK_RETURN_IF_ERROR(write_result_details(store, identity, request.proposal(), outcome->result));
  return result;
}

// Whether `error` concerns only one request, and is the same on every monitor.
bool is_refusal(const Error& error) {
  return error.code == ErrorCode::outcome_unknown || error.code == ErrorCode::would_block ||
         error.code == ErrorCode::timed_out || error.code == ErrorCode::invalid_argument;
}

Result<void> replace_policy(StoreTransaction& transaction, client::proto::AccessPolicy policy,
                            AppliedEntry& applied) {
  applied.access_policy = std::make_shared<const client::proto::AccessPolicy>(std::move(policy));
  return write_access_policy(transaction, *applied.access_policy);
}

Result<WriteResult> change_access(StoreTransaction& transaction, const client::proto::LoggedRequest& request,
                                  consensus::LogIndex index, AppliedEntry& applied) {
  Result<client::proto::AccessPolicy> policy = read_access_policy(transaction);
  SEQLINK_RETURN_IF_ERROR(policy);
  const Result<bool> has_changed = apply_access_change(*policy, request.change_access(), index.value);
  SEQLINK_RETURN_IF_ERROR(has_changed);
  if (*has_changed) {
    SEQLINK_RETURN_IF_ERROR(replace_policy(transaction, std::move(*policy), applied));
    SEQLINK_RETURN_IF_ERROR(append_events(transaction, request.proposal().events()));
  }
  return WriteResult{.index = index, .is_applied = *has_changed};
}

Result<WriteResult> apply_request(StoreTransaction& transaction, const ClientCommand& command,
                                  consensus::LogIndex index, AppliedEntry& applied) {
  const client::proto::LoggedRequest& request = command.request;
  if (request.has_proposal()) {
    applied.leadership_id = request.proposal().leadership_id();
    const Result<WritePosition> previous = record_write(transaction, {*applied.leadership_id, index});
    SEQLINK_RETURN_IF_ERROR(previous);
    if (previous->index.value == 0) {
      SEQLINK_RETURN_IF_ERROR(replace_policy(
          transaction, make_initial_policy(request.proposal().needs_upgrade_grant()), applied));
    }
  } else {
    // Peers may have applied this entry with release 0.1.0, so the policy changes only in memory.
    applied.access_policy = std::make_shared<const client::proto::AccessPolicy>(
        make_initial_policy(/*needs_upgrade_grant=*/true));
  }
  const RequestIdentity identity{request.client_id(),
                                 request.request_number(),
                                 request.first_pending_number(),
                                 {request.first_seen_index()}};
  const auto execute_request = [&] {
    return request.has_change_access() ? change_access(transaction, request, index, applied)
                                       : write_keys(transaction, command, identity, index, applied);
  };
  Result<WriteResult> result =
      apply_once(transaction, identity, request.proposal(), index, std::cref(execute_request));
  // The stored result of a retried write may precede a fork.
  if (const VersionRanges& ranges = transaction.get_state().version_ranges; result) {
    result->index = {get_current_version(ranges, result->index.value)};
    result->previous_version = get_current_version(ranges, result->previous_version);
  }
  if (request.has_proposal() && applied.changed_keys.empty())
    SEQLINK_RETURN_IF_ERROR(record_write_without_change(transaction, index));
  return result;
}

Result<void> start_history(StoreTransaction& transaction, consensus::LogIndex settled_index,
                           consensus::Term term) {
  const StoreState& state = transaction.get_state();
  transaction.start_history(settled_index, compute_first_version(state.get_version(), term.value));
  const Result<FeatureVersion> feature_version = read_feature_version(transaction);
  SEQLINK_RETURN_IF_ERROR(feature_version);
  if (*feature_version < kEventNumberFeatureVersion) return {};
  return skip_event_numbers(transaction, state.first_version);
}

// `command` is only a buffer, which keeps its allocations from one entry to the next.
Result<WriteResult> apply_entry(StoreTransaction& transaction, const CommittedEntry& committed,
                                ClientCommand& command, AppliedEntry& applied) {
  const consensus::Entry& entry = committed.entry;
  if (entry.index.value == 1) transaction.set_log_id(decode_log_id(entry));
  if (entry.data.empty() || is_log_id_entry(entry)) return {};
  const std::uint64_t last_version = transaction.get_state().get_version();
  if (is_membership_entry(entry)) {
    const consensus::Forks forks =
        consensus::decode_membership(entry.data.get_text()).value_or(consensus::Membership{}).forks;
    if (!forks.empty() && !forks.back().is_growth() && forks.back().parent == transaction.get_state().applied)
      SEQLINK_RETURN_IF_ERROR(start_history(transaction, forks.back().settled_index, entry.term));
    SEQLINK_RETURN_IF_ERROR(
        transaction.write_value(Family::membership, "", std::string(entry.data.get_text())));
    return {};
  }
  if (match_command(entry, CommandKind::map)) {
    for (const map::StoreWrite& write : committed.map_writes) {
      SEQLINK_RETURN_IF_ERROR(transaction.write_value(Family::map, write.key, write.value));
    }
    if (map::has_new_epoch(committed.map_writes))
      SEQLINK_RETURN_IF_ERROR(append_events(transaction, get_map_command_events(entry)));
    return {};
  }
  if (const auto body = match_command(entry, CommandKind::events)) {
    SEQLINK_RETURN_IF_ERROR(append_events(transaction, *body));
    return {};
  }
  if (const auto body = match_command(entry, CommandKind::enable_features)) {
    SEQLINK_RETURN_IF_ERROR(raise_feature_version(transaction, decode_feature_version(*body)));
    return {};
  }
  for (const CommandKind kind : {CommandKind::expire, CommandKind::expire_without_floor}) {
    auto body = match_command(entry, kind);
    if (!body) continue;
    const consensus::LogIndex idle_index{consume_integer<std::uint64_t>(*body).value_or(0)};
    SEQLINK_RETURN_IF_ERROR(expire_clients(transaction, *body, idle_index));
    if (kind == CommandKind::expire) SEQLINK_RETURN_IF_ERROR(raise_expiry_floor(transaction, idle_index));
    return {};
  }
  const Result<bool> is_client_command = decode_client_command(entry, command);
  SEQLINK_RETURN_IF_ERROR(is_client_command);
  if (!*is_client_command) {
    // Skipping it would make this store diverge from those that understand it.
    return make_error(ErrorCode::protocol_error,
                      fmt::format("log entry {} is not a command of this version", entry.index.value));
  }
  return apply_request(transaction, command, {last_version + 1}, applied);
}

}  // namespace

Result<std::vector<AppliedEntry>> apply_entries(Database& store, const std::vector<CommittedEntry>& entries) {
  Result<StoreTransaction> transaction = StoreTransaction::begin(store);
  SEQLINK_RETURN_IF_ERROR(transaction);
  std::vector<AppliedEntry> applied;
  applied.reserve(entries.size());
  ClientCommand command;
  for (const CommittedEntry& committed : entries) {
    // A small transaction can read and store megabytes.
    if (transaction->get_cached_bytes() > kMaxBatchBytes) {
      SEQLINK_RETURN_IF_ERROR(std::move(*transaction).commit());
      transaction = StoreTransaction::begin(store);
      SEQLINK_RETURN_IF_ERROR(transaction);
    }
    // A batch that follows a failed one must not leave a hole.
    if (const consensus::LogIndex index = transaction->get_state().applied.index;
        committed.entry.index != index.get_next()) {
      return make_error(ErrorCode::io_error, fmt::format("log entry {} does not follow applied_index {}",
                                                         committed.entry.index.value, index.value));
    }
    AppliedEntry& outcome = applied.emplace_back();
    outcome.result = apply_entry(*transaction, committed, command, outcome);
    if (!outcome.result && !is_refusal(outcome.result.error())) SEQLINK_RETURN_IF_ERROR(outcome.result);
    transaction->count_entry(map::has_new_epoch(committed.map_writes));
    transaction->set_applied(committed.entry.get_position());
    outcome.state = transaction->get_state();
    outcome.log_bytes = get_charged_bytes(committed.entry);
    if (!outcome.changed_keys.empty()) outcome.command = committed.entry.data;
  }
  SEQLINK_RETURN_IF_ERROR(std::move(*transaction).commit());
  return applied;
}

}  // namespace seqlink::monitor
