#include "monitor/state/state_machine.h"

#include <fmt/core.h>

#include "client/protocol.h"
#include "common/result.h"
#include "monitor/state/access_policy.h"
#include "monitor/state/feature_version.h"
#include "monitor/state/first_version.h"
#include "monitor/state/write_history.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

using client::proto::Request;
using client::proto::Response;
using client::proto::Write;

Result<WriteResult> apply_write(StoreTransaction& transaction, const Write& write,
                                consensus::LogIndex index) {
  const Result<RecordSummary> old = transaction.read_summary(Family::key_value, write.key());
  SEQLINK_RETURN_IF_ERROR(old);
  const VersionRanges& ranges = transaction.get_state().version_ranges;
  WriteResult result{.index = index, .previous_version = get_current_version(ranges, old->leading_integer)};
  if (write.has_expected_version() && write.expected_version() != result.previous_version) return result;
  if ((write.has_expected_value() || !write.has_value()) && !old->has_record()) return result;
  if (write.has_expected_value()) {
    const auto stored = transaction.read_value(Family::key_value, write.key());
    SEQLINK_RETURN_IF_ERROR(stored);
    if (write.expected_value() != decode_versioned_value(***stored, ranges).value) return result;
  }

  std::optional<std::string> value;
  if (write.has_value()) value = concatenate(encode_integer(index.value), write.value());
  SEQLINK_RETURN_IF_ERROR(transaction.write_value(Family::key_value, write.key(), std::move(value)));
  result.is_applied = true;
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

Result<WriteResult> change_access(StoreTransaction& transaction, const client::proto::ChangeAccess& change,
                                  consensus::LogIndex index, AppliedEntry& applied) {
  Result<client::proto::AccessPolicy> policy = read_access_policy(transaction);
  SEQLINK_RETURN_IF_ERROR(policy);
  const Result<bool> has_changed = apply_access_change(*policy, change);
  SEQLINK_RETURN_IF_ERROR(has_changed);
  if (*has_changed) SEQLINK_RETURN_IF_ERROR(replace_policy(transaction, std::move(*policy), applied));
  return WriteResult{.index = index, .is_applied = *has_changed};
}

Result<WriteResult> apply_request(StoreTransaction& transaction, const Request& request,
                                  consensus::LogIndex index, AppliedEntry& applied) {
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
  const auto execute_request = [&] {
    if (request.has_change_access())
      return change_access(transaction, request.change_access(), index, applied);
    Result<WriteResult> result = apply_write(transaction, request.write(), index);
    if (result && result->is_applied) applied.changed_key = request.write().key();
    return result;
  };
  const RequestIdentity identity{request.client_id(),
                                 request.request_number(),
                                 request.first_pending_number(),
                                 {request.first_seen_index()}};
  Result<WriteResult> result = apply_once(transaction, identity, index, std::cref(execute_request));
  // The stored result of a retried write may precede a fork.
  if (const VersionRanges& ranges = transaction.get_state().version_ranges; result) {
    result->index = {get_current_version(ranges, result->index.value)};
    result->previous_version = get_current_version(ranges, result->previous_version);
  }
  if (request.has_proposal() && applied.changed_key.empty())
    SEQLINK_RETURN_IF_ERROR(record_write_without_change(transaction, index));
  return result;
}

// `request` is only a buffer, which keeps its allocations from one entry to the next.
Result<WriteResult> apply_entry(StoreTransaction& transaction, const CommittedEntry& committed,
                                Request& request, AppliedEntry& applied) {
  const consensus::Entry& entry = committed.entry;
  if (entry.index.value == 1) transaction.set_log_id(decode_log_id(entry));
  if (entry.data.empty() || is_log_id_entry(entry)) return {};
  const std::uint64_t last_version = transaction.get_state().get_version();
  if (is_membership_entry(entry)) {
    const consensus::Forks forks =
        consensus::decode_membership(entry.data.get_text()).value_or(consensus::Membership{}).forks;
    if (!forks.empty() && !forks.back().is_growth() && forks.back().parent == transaction.get_state().applied)
      transaction.start_history(forks.back().settled_index,
                                compute_first_version(last_version, entry.term.value));
    SEQLINK_RETURN_IF_ERROR(
        transaction.write_value(Family::membership, "", std::string(entry.data.get_text())));
    return {};
  }
  if (match_command(entry, CommandKind::map)) {
    for (const map::StoreWrite& write : committed.map_writes) {
      SEQLINK_RETURN_IF_ERROR(transaction.write_value(Family::map, write.key, write.value));
    }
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
  const auto body = match_command(entry, CommandKind::write);
  if (!body || !request.ParseFromArray(body->data(), static_cast<int>(body->size())) ||
      !client::is_store_write(request)) {
    // Skipping it would make this store diverge from those that understand it.
    return make_error(ErrorCode::protocol_error,
                      fmt::format("log entry {} is not a command of this version", entry.index.value));
  }
  return apply_request(transaction, request, {last_version + 1}, applied);
}

void add_entry(Response& response, std::string_view key, const VersionedValue& decoded, bool is_key_only) {
  client::proto::Entry& entry = *response.add_entries();
  entry.mutable_key()->assign(key);
  entry.set_version(decoded.version);
  if (!is_key_only) entry.mutable_value()->assign(decoded.value);
}

}  // namespace

Payload encode_command(CommandKind kind, std::string_view body) {
  PayloadBuffer buffer(1 + body.size());
  buffer.get_bytes().front() = static_cast<std::byte>(kind);
  body.copy(reinterpret_cast<char*>(buffer.get_bytes().data() + 1), body.size());
  return std::move(buffer).to_payload();
}

Payload encode_command(CommandKind kind, const google::protobuf::MessageLite& body) {
  PayloadBuffer buffer(1 + body.ByteSizeLong());
  buffer.get_bytes().front() = static_cast<std::byte>(kind);
  body.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(buffer.get_bytes().data() + 1));
  return std::move(buffer).to_payload();
}

std::optional<std::string_view> match_command(const consensus::Entry& entry, CommandKind kind) {
  const std::string_view data = entry.data.get_text();
  if (!data.starts_with(static_cast<char>(kind))) return std::nullopt;
  return data.substr(1);
}

Result<std::vector<AppliedEntry>> apply_entries(Database& store, const std::vector<CommittedEntry>& entries) {
  Result<StoreTransaction> transaction = StoreTransaction::begin(store);
  SEQLINK_RETURN_IF_ERROR(transaction);
  std::vector<AppliedEntry> applied;
  applied.reserve(entries.size());
  Request request;
  for (const CommittedEntry& committed : entries) {
    // A batch that follows a failed one must not leave a hole.
    if (const consensus::LogIndex index = transaction->get_state().applied.index;
        committed.entry.index != index.get_next()) {
      return make_error(ErrorCode::io_error, fmt::format("log entry {} does not follow applied_index {}",
                                                         committed.entry.index.value, index.value));
    }
    AppliedEntry& outcome = applied.emplace_back();
    outcome.result = apply_entry(*transaction, committed, request, outcome);
    if (!outcome.result && !is_refusal(outcome.result.error())) SEQLINK_RETURN_IF_ERROR(outcome.result);
    transaction->count_entry(!committed.map_writes.empty());
    transaction->set_applied(committed.entry.get_position());
    outcome.state = transaction->get_state();
    outcome.log_bytes = get_charged_bytes(committed.entry);
  }
  SEQLINK_RETURN_IF_ERROR(std::move(*transaction).commit());
  return applied;
}

VersionedValue decode_versioned_value(std::string_view stored, const VersionRanges& ranges) {
  const std::uint64_t version = consume_integer<std::uint64_t>(stored).value_or(0);
  return {get_current_version(ranges, version), stored};
}

Result<void> execute_list(const Snapshot& snapshot, const VersionRanges& ranges,
                          const client::proto::List& list, Response& response) {
  const std::uint32_t limit = list.limit() == 0 ? kMaxListEntries : std::min(list.limit(), kMaxListEntries);
  const std::string start_key = std::max(list.prefix(), list.start_after() + '\0');
  std::size_t visited_bytes = 0;  // Includes omitted values, which cost as much to scan.
  return scan_prefix(
      snapshot, Family::key_value, list.prefix(), start_key,
      [&](std::string_view key, std::string_view stored) {
        const std::size_t max_bytes = client::kMaxListPageBytes;
        if (static_cast<std::uint32_t>(response.entries_size()) >= limit || visited_bytes > max_bytes) {
          response.set_has_more(true);
          return false;
        }
        add_entry(response, key, decode_versioned_value(stored, ranges), list.keys_only());
        visited_bytes += key.size() + stored.size();
        return true;
      });
}

}  // namespace seqlink::monitor
