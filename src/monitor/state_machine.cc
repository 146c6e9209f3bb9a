#include "monitor/state_machine.h"

#include <fmt/core.h>

#include "client/protocol.h"
#include "common/result.h"
#include "monitor/encoding.h"

namespace seqlink::monitor {
namespace {

using client::proto::Request;
using client::proto::Response;
using client::proto::Write;

Result<WriteResult> apply_write(StoreTransaction& transaction, const Write& write,
                                consensus::LogIndex index) {
  const auto stored = transaction.read_value(Family::key_value, write.key());
  SEQLINK_RETURN_IF_ERROR(stored);
  const bool is_present = (*stored)->has_value();
  const VersionedValue old = is_present ? decode_versioned_value(***stored) : VersionedValue{};
  WriteResult result{.index = index, .previous_version = old.version};
  if (write.has_expected_version() && write.expected_version() != old.version) return result;
  if (write.has_expected_value() && (!is_present || write.expected_value() != old.value)) return result;
  if (!write.has_value() && !is_present) return result;

  std::optional<std::string> value;
  if (write.has_value()) value = concatenate(encode_integer(index.value), write.value());
  SEQLINK_RETURN_IF_ERROR(transaction.write_value(Family::key_value, write.key(), std::move(value)));
  result.is_applied = true;
  return result;
}

// `request` is only a buffer, which keeps its allocations from one entry to the next.
Result<WriteResult> apply_entry(StoreTransaction& transaction, const CommittedEntry& committed,
                                Request& request) {
  const consensus::Entry& entry = committed.entry;
  if (entry.data.empty()) return {};
  if (match_command(entry, CommandKind::map)) {
    for (const map::StoreWrite& write : committed.map_writes) {
      SEQLINK_RETURN_IF_ERROR(transaction.write_value(Family::map, write.key, write.value));
    }
    return {};
  }
  if (auto body = match_command(entry, CommandKind::expire)) {
    const consensus::LogIndex idle_index{consume_integer<std::uint64_t>(*body).value_or(0)};
    SEQLINK_RETURN_IF_ERROR(expire_clients(transaction, *body, idle_index));
    return {};
  }
  const auto body = match_command(entry, CommandKind::write);
  if (!body || !request.ParseFromArray(body->data(), static_cast<int>(body->size())) ||
      !request.has_write()) {
    // Skipping it would make this store diverge from those that understand it.
    return make_error(ErrorCode::protocol_error,
                      fmt::format("log entry {} is not a command of this version", entry.index.value));
  }
  return apply_once(transaction,
                    {request.client_id(), request.request_number(), request.first_pending_number()},
                    entry.index, [&] { return apply_write(transaction, request.write(), entry.index); });
}

void add_entry(Response& response, std::string_view key, std::string_view stored, bool is_key_only) {
  const VersionedValue decoded = decode_versioned_value(stored);
  client::proto::Entry& entry = *response.add_entries();
  entry.mutable_key()->assign(key);
  entry.set_version(decoded.version);
  if (!is_key_only) entry.mutable_value()->assign(decoded.value);
}

Result<void> list_entries(const Snapshot& snapshot, const client::proto::List& list, Response& response) {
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
        add_entry(response, key, stored, list.keys_only());
        visited_bytes += key.size() + stored.size();
        return true;
      });
}

}  // namespace

Payload encode_command(CommandKind kind, std::string_view body) {
  PayloadBuffer buffer(1 + body.size());
  buffer.get_bytes().front() = static_cast<std::byte>(kind);
  body.copy(reinterpret_cast<char*>(buffer.get_bytes().data() + 1), body.size());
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
    Result<WriteResult> result = apply_entry(*transaction, committed, request);
    if (!result && result.error().code != ErrorCode::outcome_unknown &&
        result.error().code != ErrorCode::would_block) {
      return tl::make_unexpected(result.error());
    }
    transaction->set_applied(committed.entry.get_position());
    applied.push_back({transaction->get_state(), std::move(result)});
  }
  SEQLINK_RETURN_IF_ERROR(std::move(*transaction).commit());
  return applied;
}

VersionedValue decode_versioned_value(std::string_view stored) {
  const std::uint64_t version = consume_integer<std::uint64_t>(stored).value_or(0);
  return {version, stored};
}

Result<void> execute_read(const Snapshot& snapshot, const Request& request, Response& response) {
  if (request.has_list()) return list_entries(snapshot, request.list(), response);
  const std::string& key = request.get().key();
  const auto stored = snapshot.read_value(make_store_key(Family::key_value, key));
  SEQLINK_RETURN_IF_ERROR(stored);
  if (*stored) add_entry(response, key, **stored, /*is_key_only=*/false);
  return {};
}

}  // namespace seqlink::monitor
