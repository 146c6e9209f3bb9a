#include "map/daemon_table.h"

#include <algorithm>
#include <unordered_map>

#include "common/result.h"
#include "map/daemon_map.h"
#include "map/name_hash.h"

namespace seqlink::map {
namespace {

constexpr unsigned kDaemonStateBitCount = 2;
constexpr std::size_t kRowsPerSpareRow = 8;

static_assert(sizeof(DaemonRow) <= 96, "a process may use 150 bytes for each daemon, with the SharedFields");

// Calls `visit` with each field of StateBits, its width and its highest value, from bit 0 up. This is a wire
// format, so a new flag goes last. A field that is missing here and in DaemonRow travels in SharedFields.
template <typename Entry, typename Visitor>
void visit_state_fields(Entry& entry, const Visitor& visit) {
  visit(entry.state, kDaemonStateBitCount, proto::DaemonState_MAX);
  visit(entry.cause, 5, proto::StateCause_MAX);
  visit(entry.is_unresponsive, 1, 1);
  visit(entry.unresponsive_cause, 3, proto::UnresponsiveCause_MAX);
  visit(entry.is_stalled, 1, 1);
  visit(entry.stall_cause, 3, proto::StallCause_MAX);
  visit(entry.is_held, 1, 1);
  visit(entry.is_removed, 1, 1);
  visit(entry.is_slow, 1, 1);
}

StateBits pack_state(const MapEntry& entry) {
  StateBits bits = 0;
  unsigned shift = 0;
  visit_state_fields(entry, [&](auto field, unsigned bit_count, StateBits /*max_value*/) {
    bits |= static_cast<StateBits>(field) << std::exchange(shift, shift + bit_count);
  });
  return bits;
}

// Returns whether `bits` is valid.
bool unpack_state(StateBits bits, MapEntry& entry) {
  bool is_valid = true;
  visit_state_fields(entry, [&]<typename Field>(Field& field, unsigned bit_count, StateBits max_value) {
    const StateBits value = std::exchange(bits, bits >> bit_count) % (1U << bit_count);
    is_valid &= value <= max_value;
    field = static_cast<Field>(value);
  });
  return is_valid && bits == 0;
}

MapEntry set_row_fields(MapEntry entry, const DaemonRow& row) {
  entry.name = row.name;
  entry.incarnation = row.incarnation;
  entry.address.port = row.port;
  if (entry.client_address) entry.client_address->port = row.client_port;
  copy_row_state(row, entry);
  return entry;
}

bool has_same_contact(const DaemonRow& row, const DaemonRow& other) {
  return row.shared && row.shared->ip == other.shared->ip && row.port == other.port &&
         row.incarnation == other.incarnation;
}

}  // namespace

Result<std::shared_ptr<const SharedFields>> decode_shared_fields(std::string record) {
  const Result<MapEntry> entry = decode_record(record);
  SEQLINK_RETURN_IF_ERROR(entry);
  return std::make_shared<const SharedFields>(
      SharedFields{std::move(record), entry->host, std::string(get_failure_domain(*entry)), entry->address.ip,
                   entry->client_address.value_or(Address()).ip});
}

bool are_state_bits_valid(StateBits bits) {
  MapEntry entry;
  return unpack_state(bits, entry);
}

DaemonState DaemonRow::get_state() const {
  return static_cast<DaemonState>(state_bits % (1U << kDaemonStateBitCount));
}

bool DaemonRow::is_available() const {
  MapEntry entry;
  unpack_state(state_bits, entry);
  return seqlink::is_available(entry);
}

void copy_row_state(const DaemonRow& row, MapEntry& entry) {
  unpack_state(row.state_bits, entry);
  entry.state_epoch = row.state_epoch;
  entry.changed_epoch = row.changed_epoch;
}

MapEntry decode_row(const DaemonRow& row) {
  return set_row_fields(decode_record(row.shared->record).value(), row);
}

std::vector<MapEntry> decode_rows(std::vector<const DaemonRow*> rows) {
  std::ranges::sort(rows, {}, &DaemonRow::name);
  std::unordered_map<const SharedFields*, std::size_t> first_indexes;
  std::vector<MapEntry> entries;
  entries.reserve(rows.size());
  for (const DaemonRow* row : rows) {
    const auto [first, is_new] = first_indexes.try_emplace(row->shared.get(), entries.size());
    entries.push_back(is_new ? decode_row(*row) : set_row_fields(entries[first->second], *row));
  }
  return entries;
}

DaemonRow DaemonTable::make_row(const MapEntry& entry) {
  MapEntry shared_entry = set_row_fields(entry, {.name = "-", .port = 1, .client_port = 1});
  shared_entry.boot_nonce = 0;
  shared_entry.boot_start_time_us = 0;
  shared_entry.superseded_boots.clear();
  return {.name_hash = hash_name(entry.name),
          .name = entry.name,
          .shared = intern_fields(get_shared_fields(encode_record(shared_entry)).value()),
          .incarnation = entry.incarnation,
          .port = entry.address.port,
          .client_port = entry.client_address.value_or(Address()).port,
          .state_bits = pack_state(entry),
          .state_epoch = entry.state_epoch,
          .changed_epoch = entry.changed_epoch};
}

std::shared_ptr<const SharedFields> DaemonTable::intern_fields(
    const std::shared_ptr<const SharedFields>& fields) {
  if (fields_by_record_.size() > 2 * used_field_count_) {
    std::erase_if(fields_by_record_, [](const auto& item) { return item.second.use_count() == 1; });
    used_field_count_ = fields_by_record_.size();
  }
  return fields_by_record_.try_emplace(fields->record, fields).first->second;
}

Result<std::shared_ptr<const SharedFields>> DaemonTable::get_shared_fields(const std::string& record) const {
  const auto known = fields_by_record_.find(record);
  return known != fields_by_record_.end() ? known->second : decode_shared_fields(record);
}

std::size_t DaemonTable::find_index(const DaemonRow::Key& key) const {
  auto index =
      static_cast<std::size_t>(std::ranges::lower_bound(name_hashes_, key.first) - name_hashes_.begin());
  while (index < rows_.size() && name_hashes_[index] == key.first && rows_[index].name < key.second) ++index;
  return index;
}

std::size_t DaemonTable::find_index(std::string_view name) const {
  return find_index({hash_name(name), name});
}

const DaemonRow* DaemonTable::find_row(const DaemonRow::Key& key) const {
  const std::size_t index = find_index(key);
  return index < rows_.size() && name_hashes_[index] == key.first && rows_[index].name == key.second
             ? &rows_[index]
             : nullptr;
}

const DaemonRow* DaemonTable::find_row(std::string_view name) const {
  return find_row({hash_name(name), name});
}

std::size_t DaemonTable::count_rows_after(const TableUpdate& update) const {
  const auto is_new = [this](const DaemonRow& row) { return find_row(row.get_key()) == nullptr; };
  return rows_.size() + static_cast<std::size_t>(std::ranges::count_if(update.rows, is_new));
}

// Merges in place, from the end. A new array for each epoch of a growing cluster would cost page faults.
void DaemonTable::add_missing_rows(const TableUpdate& update) {
  std::vector<std::pair<std::size_t, const DaemonRow*>> insertions;  // By the index of the following row.
  for (const DaemonRow& row : update.rows) {
    if (find_row(row.get_key()) == nullptr) insertions.emplace_back(find_index(row.get_key()), &row);
  }
  std::size_t end_index = rows_.size();
  const std::size_t row_count = end_index + insertions.size();
  if (row_count > rows_.capacity()) {
    const std::size_t capacity = row_count + end_index / kRowsPerSpareRow;
    rows_.reserve(capacity);
    name_hashes_.reserve(capacity);
  }
  rows_.resize(row_count);
  name_hashes_.resize(row_count);
  for (; !insertions.empty(); insertions.pop_back()) {
    const auto [index, row] = insertions.back();
    const std::size_t shift = insertions.size();
    std::move_backward(rows_.data() + index, rows_.data() + end_index, rows_.data() + end_index + shift);
    std::move_backward(name_hashes_.data() + index, name_hashes_.data() + end_index,
                       name_hashes_.data() + end_index + shift);
    rows_[index + shift - 1] = {row->name_hash, row->name};
    name_hashes_[index + shift - 1] = row->name_hash;
    end_index = index;
  }
}

TableChanges DaemonTable::apply_update(TableUpdate update, MapEpoch known_epoch) {
  add_missing_rows(update);
  TableChanges changes;
  changes.rows.reserve(update.rows.size() + update.state_changes.size());
  const auto record_change = [&](const DaemonRow& row, bool is_same_contact) {
    changes.rows.push_back(&row);
    if (!is_same_contact || row.get_state() == DaemonState::retired) changes.contact_changes.push_back(&row);
  };
  for (DaemonRow& new_row : update.rows) {
    DaemonRow& row = rows_[find_index(new_row.get_key())];
    if (row.shared && new_row.changed_epoch <= known_epoch) continue;
    if (new_row.shared != row.shared) new_row.shared = intern_fields(new_row.shared);
    const bool is_same_contact = has_same_contact(row, new_row);
    const bool is_same_description =
        is_same_contact && row.shared == new_row.shared && row.client_port == new_row.client_port;
    new_row.description_epoch = is_same_description ? row.description_epoch : new_row.changed_epoch;
    row = std::move(new_row);
    record_change(row, is_same_contact);
  }
  for (const StateChange& change : update.state_changes) {
    if (change.changed_epoch <= known_epoch) continue;
    DaemonRow& row = rows_[change.index];
    row.state_bits = change.state_bits;
    row.state_epoch = change.state_epoch.value_or(row.state_epoch);
    row.changed_epoch = change.changed_epoch;
    record_change(row, /*is_same_contact=*/true);
  }
  return changes;
}

}  // namespace seqlink::map
