#include "monitor/state/write_history.h"

#include "common/result.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

constexpr std::string_view kLastWriteKey = "w";      // The value is a leadership ID and an index.
constexpr std::string_view kLeadershipPrefix = "l";  // Then the index of its last write. The value is its ID.
constexpr std::string_view kBitmapPrefix = "b";      // Then a slot. The value is a page number and the bits.
constexpr std::string_view kDeletedKeysPrefix = "d";  // Then an index. The value has a record for each key.
// The value is the index of the last discarded list of deleted keys, and the charged size of the others.
constexpr std::string_view kDeletionWindowKey = "e";
constexpr std::size_t kDeletionOverheadBytes = 64;  // Charged for each list.

// The slots are a ring, which covers the last 16 million entries in at most 2 MiB.
constexpr std::uint64_t kBitsPerPage = 1024;
constexpr std::uint64_t kSlotCount = 16384;

WritePosition decode_position(const std::optional<std::string>& stored) {
  std::string_view fields = stored ? *stored : std::string_view();
  return {consume_integer<std::uint64_t>(fields).value_or(0),
          {consume_integer<std::uint64_t>(fields).value_or(0)}};
}

struct DeletionWindow {
  std::uint64_t discarded_index = 0;
  std::uint64_t byte_count = 0;
};

DeletionWindow decode_window(const std::optional<std::string>& stored) {
  std::string_view fields = stored ? *stored : std::string_view();
  return {consume_integer<std::uint64_t>(fields).value_or(0),
          consume_integer<std::uint64_t>(fields).value_or(0)};
}

std::string make_deleted_keys_key(std::uint64_t index) {
  return concatenate(kDeletedKeysPrefix, encode_integer(index));
}

std::string make_bitmap_key(std::uint64_t page_number) {
  return concatenate(kBitmapPrefix, encode_integer(page_number % kSlotCount));
}

}  // namespace

Result<void> record_write_without_change(StoreTransaction& transaction, consensus::LogIndex index) {
  const std::string key = make_bitmap_key(index.value / kBitsPerPage);
  const auto stored = transaction.read_value(Family::history, key);
  SEQLINK_RETURN_IF_ERROR(stored);
  std::string page = encode_integer(index.value / kBitsPerPage);
  if (const std::optional<std::string>& old_page = **stored; old_page && old_page->starts_with(page))
    page = *old_page;
  page.resize(sizeof(std::uint64_t) + kBitsPerPage / 8);
  char& bits = page[sizeof(std::uint64_t) + index.value % kBitsPerPage / 8];
  bits = static_cast<char>(bits | 1 << index.value % 8);
  return transaction.write_value(Family::history, key, std::move(page));
}

Result<WritePosition> record_write(StoreTransaction& transaction, WritePosition position) {
  const auto stored = transaction.read_value(Family::history, kLastWriteKey);
  SEQLINK_RETURN_IF_ERROR(stored);
  const WritePosition previous = decode_position(**stored);
  if (previous.index.value != 0 && previous.leadership_id != position.leadership_id) {
    SEQLINK_RETURN_IF_ERROR(transaction.write_value(
        Family::history, concatenate(kLeadershipPrefix, encode_integer(previous.index.value)),
        encode_integer(previous.leadership_id)));
  }
  SEQLINK_RETURN_IF_ERROR(transaction.write_value(
      Family::history, kLastWriteKey,
      concatenate(encode_integer(position.leadership_id), encode_integer(position.index.value))));
  return previous;
}

Result<WritePosition> read_last_write_position(const Snapshot& snapshot) {
  return snapshot.read_value(make_store_key(Family::history, kLastWriteKey)).map(decode_position);
}

Result<bool> contains_write(const Snapshot& snapshot, WritePosition position) {
  if (position.index.value == 0) return true;
  const Result<WritePosition> last = read_last_write_position(snapshot);
  SEQLINK_RETURN_IF_ERROR(last);
  if (position.index > last->index) return false;
  // The first leadership whose last write is not below the index.
  std::uint64_t leadership_id = last->leadership_id;
  const auto read_id = [&](std::string_view key, std::string_view value) {
    if (key.starts_with(kLeadershipPrefix)) leadership_id = consume_integer<std::uint64_t>(value).value_or(0);
    return false;
  };
  SEQLINK_RETURN_IF_ERROR(scan_family(snapshot, Family::history,
                                      concatenate(kLeadershipPrefix, encode_integer(position.index.value)),
                                      read_id));
  return leadership_id == position.leadership_id;
}

Result<void> record_deleted_keys(StoreTransaction& transaction, consensus::LogIndex index,
                                 const std::vector<std::string_view>& keys) {
  const auto stored = transaction.read_value(Family::history, kDeletionWindowKey);
  SEQLINK_RETURN_IF_ERROR(stored);
  DeletionWindow window = decode_window(**stored);
  std::string list;
  for (const std::string_view key : keys) append_record(list, key, "");
  window.byte_count += kDeletionOverheadBytes + list.size();
  std::vector<std::string> discarded_keys;
  const auto discard_list = [&](std::string_view key, std::string_view old_list) {
    discarded_keys.emplace_back(key);
    key.remove_prefix(kDeletedKeysPrefix.size());
    window.discarded_index = consume_integer<std::uint64_t>(key).value_or(0);
    window.byte_count -= kDeletionOverheadBytes + old_list.size();
    return window.byte_count > kMaxDeletedKeyBytes;
  };
  if (window.byte_count > kMaxDeletedKeyBytes) {
    SEQLINK_RETURN_IF_ERROR(transaction.scan_prefix(Family::history, kDeletedKeysPrefix,
                                                    make_deleted_keys_key(window.discarded_index + 1),
                                                    discard_list));
  }
  for (const std::string& key : discarded_keys)
    SEQLINK_RETURN_IF_ERROR(transaction.write_value(Family::history, key, std::nullopt));
  SEQLINK_RETURN_IF_ERROR(
      transaction.write_value(Family::history, make_deleted_keys_key(index.value), std::move(list)));
  return transaction.write_value(
      Family::history, kDeletionWindowKey,
      concatenate(encode_integer(window.discarded_index), encode_integer(window.byte_count)));
}

Result<std::optional<std::vector<std::string>>> read_deleted_keys(const Snapshot& snapshot,
                                                                  consensus::LogIndex index) {
  const auto window =
      snapshot.read_value(make_store_key(Family::history, kDeletionWindowKey)).map(decode_window);
  SEQLINK_RETURN_IF_ERROR(window);
  if (index.value <= window->discarded_index)
    return make_error(ErrorCode::not_found, "the list of deleted keys was discarded");
  const auto stored =
      snapshot.read_value(make_store_key(Family::history, make_deleted_keys_key(index.value)));
  SEQLINK_RETURN_IF_ERROR(stored);
  if (!*stored) return std::nullopt;
  std::vector<std::string> keys;
  for (std::string_view list = **stored; const std::optional<RecordView> record = consume_record(list);)
    keys.emplace_back(record->key);
  return keys;
}

Result<bool> WriteEffectReader::has_changed_key(consensus::LogIndex index) {
  if (const std::uint64_t page_number = index.value / kBitsPerPage; page_number != page_number_) {
    const auto stored = snapshot_.read_value(make_store_key(Family::history, make_bitmap_key(page_number)));
    SEQLINK_RETURN_IF_ERROR(stored);
    std::string_view page = *stored ? **stored : std::string_view();
    const std::uint64_t stored_number = consume_integer<std::uint64_t>(page).value_or(0);
    if (stored_number > page_number) return make_error(ErrorCode::not_found, "the bitmap page was reused");
    bits_ = stored_number == page_number ? page : std::string_view();
    page_number_ = page_number;
  }
  const std::size_t offset = index.value % kBitsPerPage / 8;
  return offset >= bits_.size() || (bits_[offset] >> index.value % 8 & 1) == 0;
}

}  // namespace seqlink::monitor
