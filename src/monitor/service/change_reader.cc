#include "monitor/service/change_reader.h"

#include <fmt/core.h>

#include "client/protocol.h"
#include "common/result.h"
#include "monitor/state/transaction.h"

namespace seqlink::monitor {
namespace {

using client::proto::Response;

// One request scans at most this much of the log, and one entry more.
constexpr std::size_t kMaxScannedBytes = client::kMaxListPageBytes;

}  // namespace

Result<void> ChangeReader::read_changes(const client::proto::Watch& watch, const ChangePlan& plan,
                                        Response& response) {
  Result<void> scanned = scan_log(watch.prefix(), plan, response);
  // A trim or a sync during the scan can remove or replace the entries.
  const Result<consensus::LogMetadata> metadata = log_.read_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  const bool is_trimmed = plan.ranges.front().first <= metadata->base.index;
  if (!is_trimmed && (scanned || scanned.error().code != ErrorCode::not_found)) return scanned;
  return make_error(
      ErrorCode::not_found,
      fmt::format("the watch is cancelled: the leader's log (retained_log_mib) no longer holds "
                  "the changes after version {}; list the keys again, and watch from the list's index",
                  watch.after_version()));
}

Result<void> ChangeReader::scan_log(std::string_view prefix, const ChangePlan& plan, Response& response) {
  const Result<consensus::LogMetadata> metadata = log_.read_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  if (plan.ranges.front().first <= metadata->base.index) return make_error(ErrorCode::not_found, "trimmed");
  std::size_t scanned_bytes = 0;
  for (const consensus::IndexRange& range : plan.ranges) {
    // Followers can commit an entry before it is durable here.
    const consensus::LogIndex last = std::min({range.last, metadata->last_index, plan.max_readable_index});
    auto entry = entries_.lower_bound(range.first);
    for (consensus::LogIndex index = range.first; index <= range.last; index = index.get_next(), ++entry) {
      if (index > last || scanned_bytes >= kMaxScannedBytes) {
        response.set_index(index.value - 1 + version_offset_);
        return {};
      }
      if (entry == entries_.end() || entry->first != index) {
        SEQLINK_RETURN_IF_ERROR(load_entries(
            {index,
             entry == entries_.end() ? last : std::min(last, consensus::LogIndex{entry->first.value - 1})}));
        entry = entries_.find(index);
      }
      const auto& [size_bytes, changes] = entry->second;
      scanned_bytes += size_bytes;
      for (auto change = std::ranges::lower_bound(changes, prefix, {}, &client::proto::Entry::key);
           change != changes.end() && change->key().starts_with(prefix); ++change)
        *response.add_entries() = *change;
    }
  }
  response.set_index(plan.last_index.value + version_offset_);
  return {};
}

Result<void> ChangeReader::load_entries(consensus::IndexRange range) {
  const Result<std::vector<consensus::Entry>> entries =
      log_.read_entries(range, kMaxScannedBytes).map_error(mark_as_log_error);
  SEQLINK_RETURN_IF_ERROR(entries);
  for (const consensus::Entry& entry : *entries) {
    Result<DecodedEntry> decoded = decode_entry(entry);
    SEQLINK_RETURN_IF_ERROR(decoded);
    cached_bytes_ += decoded->size_bytes;
    entries_.emplace(entry.index, std::move(*decoded));
  }
  return {};
}

Result<ChangeReader::DecodedEntry> ChangeReader::decode_entry(const consensus::Entry& entry) {
  DecodedEntry decoded{.size_bytes = get_charged_bytes(entry)};
  const Result<bool> is_client_command = decode_client_command(entry, command_);
  SEQLINK_RETURN_IF_ERROR(is_client_command);
  if (!*is_client_command) return decoded;
  if (!command_.request.has_proposal())
    return make_error(ErrorCode::not_found, "its effect was not recorded");
  const std::uint64_t version = entry.index.value + version_offset_;
  const Result<bool> has_changed_key = effects_.has_changed_key({version});
  SEQLINK_RETURN_IF_ERROR(has_changed_key);
  if (!*has_changed_key) return decoded;
  auto changes = read_transaction_changes(snapshot_, command_.transaction, version);
  SEQLINK_RETURN_IF_ERROR(changes);
  decoded.changes = std::move(*changes);
  std::size_t change_bytes = 0;
  for (const client::proto::Entry& change : decoded.changes)
    change_bytes += sizeof(change) + change.key().size() + change.value().size();
  decoded.size_bytes = std::max(decoded.size_bytes, change_bytes);
  return decoded;
}

}  // namespace seqlink::monitor
