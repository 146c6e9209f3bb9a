#include "monitor/state/retry_records.h"

#include <fmt/core.h>

#include <algorithm>

#include "client/protocol.h"
#include "common/result.h"
#include "monitor/state/stored_bytes.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

constexpr std::string_view kClientPrefix = "c";
constexpr std::string_view kPagePrefix = "p";
constexpr std::string_view kDetailsPrefix = "d";
constexpr std::string_view kExpiryFloorKey = "e";

struct ClientRecord {
  std::uint64_t last_write_index = 0;
  std::uint64_t first_pending_number = 0;
  std::vector<std::uint64_t> pages;  // Ascending.
};

std::string make_client_key(std::string_view client_id) { return concatenate(kClientPrefix, client_id); }

std::string make_page_key(std::string_view client_id, std::uint64_t page) {
  return concatenate(kPagePrefix, client_id, encode_integer(page));
}

std::string make_details_key(std::string_view client_id, std::uint64_t request_number) {
  return concatenate(kDetailsPrefix, client_id, encode_integer(request_number));
}

ClientRecord decode_client(std::string_view encoded) {
  ClientRecord record;
  record.last_write_index = consume_integer<std::uint64_t>(encoded).value_or(0);
  record.first_pending_number = consume_integer<std::uint64_t>(encoded).value_or(0);
  record.pages.reserve(encoded.size() / sizeof(std::uint64_t) + 1);
  while (const auto page = consume_integer<std::uint64_t>(encoded)) record.pages.push_back(*page);
  return record;
}

std::string encode_client(const ClientRecord& record) {
  std::string encoded;
  encoded.reserve((2 + record.pages.size()) * sizeof(std::uint64_t));
  append_integer(encoded, record.last_write_index);
  append_integer(encoded, record.first_pending_number);
  for (const std::uint64_t page : record.pages) append_integer(encoded, page);
  return encoded;
}

// The result is valid until the key is next written, and is empty if there is no record.
Result<std::string_view> read_record(StoreTransaction& transaction, std::string_view key) {
  const auto value = transaction.read_value(Family::retry, key);
  SEQLINK_RETURN_IF_ERROR(value);
  return **value ? std::string_view(***value) : std::string_view();
}

Result<std::uint64_t> read_expiry_floor(StoreTransaction& transaction) {
  return read_record(transaction, kExpiryFloorKey).map([](std::string_view encoded) {
    return consume_integer<std::uint64_t>(encoded).value_or(0);
  });
}

// A result is one byte with the slot in its low bits and two flags in its high bits, and two integers.
constexpr std::size_t kResultBytes = 17;
constexpr std::uint8_t kAppliedBit = 0x80;
constexpr std::uint8_t kDetailsBit = 0x40;

std::optional<WriteResult> find_result(std::string_view page, std::uint64_t slot) {
  for (; page.size() >= kResultBytes; page.remove_prefix(kResultBytes)) {
    std::string_view fields = page;
    const std::uint8_t flags = consume_integer<std::uint8_t>(fields).value_or(0);
    if (flags % kResultsPerPage != slot) continue;
    return WriteResult{{consume_integer<std::uint64_t>(fields).value_or(0)},
                       (flags & kAppliedBit) != 0,
                       consume_integer<std::uint64_t>(fields).value_or(0),
                       (flags & kDetailsBit) != 0};
  }
  return std::nullopt;
}

std::string add_result(std::string_view page, std::uint64_t slot, const WriteResult& result) {
  std::string extended;
  extended.reserve(page.size() + kResultBytes);
  extended.append(page);
  append_integer(extended, static_cast<std::uint8_t>(slot | (result.is_applied ? kAppliedBit : 0) |
                                                     (result.has_details ? kDetailsBit : 0)));
  append_integer(extended, result.index.value);
  append_integer(extended, result.previous_version);
  return extended;
}

// Deletes the details of the requests from `first_number` through `last_number` in the page of the former.
Result<void> delete_details(StoreTransaction& transaction, std::string_view client_id,
                            std::uint64_t first_number, std::uint64_t last_number) {
  const std::uint64_t page = first_number / kResultsPerPage;
  const Result<std::string_view> results = read_record(transaction, make_page_key(client_id, page));
  SEQLINK_RETURN_IF_ERROR(results);
  for (std::size_t offset = 0; offset < results->size(); offset += kResultBytes) {
    const auto flags = static_cast<std::uint8_t>((*results)[offset]);
    const std::uint64_t request_number = page * kResultsPerPage + flags % kResultsPerPage;
    if ((flags & kDetailsBit) == 0 || request_number < first_number || request_number > last_number) continue;
    const std::string key = make_details_key(client_id, request_number);
    SEQLINK_RETURN_IF_ERROR(release_result(transaction, key));
    SEQLINK_RETURN_IF_ERROR(transaction.write_value(Family::retry, key, std::nullopt));
  }
  return {};
}

// The details below `first_number` are deleted already.
Result<void> delete_pages(StoreTransaction& transaction, std::string_view client_id,
                          std::span<const std::uint64_t> pages, std::uint64_t first_number) {
  for (const std::uint64_t page : pages) {
    SEQLINK_RETURN_IF_ERROR(
        delete_details(transaction, client_id, std::max(first_number, page * kResultsPerPage), UINT64_MAX));
    const std::string page_key = make_page_key(client_id, page);
    SEQLINK_RETURN_IF_ERROR(release_retry_page(transaction, page_key));
    SEQLINK_RETURN_IF_ERROR(transaction.write_value(Family::retry, page_key, std::nullopt));
  }
  return {};
}

}  // namespace

Result<WriteResult> apply_once(StoreTransaction& transaction, const RequestIdentity& identity,
                               const client::proto::Proposal& proposal, consensus::LogIndex index,
                               const std::function<Result<WriteResult>()>& apply_write) {
  const std::string client_key = make_client_key(identity.client_id);
  Result<ClientRecord> record = read_record(transaction, client_key).map(decode_client);
  SEQLINK_RETURN_IF_ERROR(record);
  const std::uint64_t old_first_number = record->first_pending_number;
  record->first_pending_number = std::max(record->first_pending_number, identity.first_pending_number);
  if (identity.request_number < record->first_pending_number) {
    return make_error(ErrorCode::outcome_unknown,
                      fmt::format("request_number {} is below the client's first_pending_number {}",
                                  identity.request_number, record->first_pending_number));
  }

  const std::uint64_t page_number = identity.request_number / kResultsPerPage;
  const std::uint64_t slot = identity.request_number % kResultsPerPage;
  const std::string page_key = make_page_key(identity.client_id, page_number);
  const Result<std::string_view> page = read_record(transaction, page_key);
  SEQLINK_RETURN_IF_ERROR(page);
  if (const std::optional<WriteResult> stored = find_result(*page, slot)) return *stored;
  const Result<std::uint64_t> expiry_floor = read_expiry_floor(transaction);
  SEQLINK_RETURN_IF_ERROR(expiry_floor);
  if (identity.first_seen_index.value < *expiry_floor) {
    return make_error(
        ErrorCode::timed_out,
        fmt::format("it was first sent at index {}, and the retry records through index {} have expired",
                    identity.first_seen_index.value, *expiry_floor));
  }

  std::vector<std::uint64_t>& pages = record->pages;
  const auto first_live = std::ranges::lower_bound(pages, record->first_pending_number / kResultsPerPage);
  if (page->empty() && static_cast<std::size_t>(pages.end() - first_live) >= kMaxPagesPerClient) {
    return make_error(ErrorCode::would_block,
                      fmt::format("the client has {} pages of unfinished requests", kMaxPagesPerClient));
  }
  if (page->empty() && first_live == pages.begin()) {
    const Result<bool> can_add_page = can_add_retry_page(transaction, proposal);
    SEQLINK_RETURN_IF_ERROR(can_add_page);
    if (!*can_add_page) return WriteResult{.index = index, .exceeds_page_quota = true};
  }
  SEQLINK_RETURN_IF_ERROR(
      delete_pages(transaction, identity.client_id, {pages.begin(), first_live}, old_first_number));
  const std::uint64_t first_number = record->first_pending_number;
  if (const std::uint64_t start = std::max(old_first_number, first_number - first_number % kResultsPerPage);
      start < first_number)
    SEQLINK_RETURN_IF_ERROR(delete_details(transaction, identity.client_id, start, first_number - 1));
  pages.erase(pages.begin(), first_live);
  if (page->empty()) {
    pages.insert(std::ranges::lower_bound(pages, page_number), page_number);
    SEQLINK_RETURN_IF_ERROR(charge_retry_page(transaction, proposal, page_key));
  }
  record->last_write_index = index.value;

  Result<WriteResult> result = apply_write();
  SEQLINK_RETURN_IF_ERROR(result);
  SEQLINK_RETURN_IF_ERROR(transaction.write_value(Family::retry, page_key, add_result(*page, slot, *result)));
  SEQLINK_RETURN_IF_ERROR(transaction.write_value(Family::retry, client_key, encode_client(*record)));
  return result;
}

Result<void> write_result_details(StoreTransaction& transaction, const RequestIdentity& identity,
                                  const client::proto::Proposal& proposal,
                                  const client::proto::TransactionResult& details) {
  const std::string key = make_details_key(identity.client_id, identity.request_number);
  SEQLINK_RETURN_IF_ERROR(charge_result(transaction, proposal, key, details));
  return transaction.write_value(Family::retry, key, details.SerializeAsString());
}

Result<client::proto::TransactionResult> read_result_details(const Snapshot& snapshot,
                                                             const VersionRanges& ranges,
                                                             const RequestIdentity& identity) {
  const auto stored = snapshot.read_value(
      make_store_key(Family::retry, make_details_key(identity.client_id, identity.request_number)));
  SEQLINK_RETURN_IF_ERROR(stored);
  if (!*stored) return make_error(ErrorCode::not_found, "the transaction's result is no longer stored");
  auto details = parse_proto<client::proto::TransactionResult>(**stored);
  if (!details) return make_error(ErrorCode::corrupt_data, "the stored result of a transaction is malformed");
  for (client::proto::Entry& entry : *details->mutable_entries())
    entry.set_version(get_current_version(ranges, entry.version()));
  return std::move(*details);
}

Result<std::string> list_idle_clients(const Snapshot& snapshot, consensus::LogIndex index,
                                      std::string_view after_client_id, std::size_t max_count) {
  std::string client_ids;
  const auto add_if_idle = [&](std::string_view key, std::string_view value) {
    if (!key.starts_with(kClientPrefix)) return false;
    if (decode_client(value).last_write_index <= index.value) client_ids += key.substr(kClientPrefix.size());
    return client_ids.size() < max_count * client::kClientIdBytes;
  };
  SEQLINK_RETURN_IF_ERROR(
      scan_family(snapshot, Family::retry, make_client_key(after_client_id) + '\0', add_if_idle));
  return client_ids;
}

Result<void> expire_clients(StoreTransaction& transaction, std::string_view client_ids,
                            consensus::LogIndex index) {
  for (; client_ids.size() >= client::kClientIdBytes; client_ids.remove_prefix(client::kClientIdBytes)) {
    const std::string_view client_id = client_ids.substr(0, client::kClientIdBytes);
    const Result<ClientRecord> record =
        read_record(transaction, make_client_key(client_id)).map(decode_client);
    SEQLINK_RETURN_IF_ERROR(record);
    if (record->last_write_index > index.value) continue;
    SEQLINK_RETURN_IF_ERROR(
        delete_pages(transaction, client_id, record->pages, record->first_pending_number));
    SEQLINK_RETURN_IF_ERROR(transaction.write_value(Family::retry, make_client_key(client_id), std::nullopt));
  }
  return {};
}

Result<void> raise_expiry_floor(StoreTransaction& transaction, consensus::LogIndex index) {
  const Result<std::uint64_t> expiry_floor = read_expiry_floor(transaction);
  SEQLINK_RETURN_IF_ERROR(expiry_floor);
  return transaction.write_value(Family::retry, kExpiryFloorKey,
                                 encode_integer(std::max(*expiry_floor, index.value)));
}

}  // namespace seqlink::monitor
