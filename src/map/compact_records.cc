#include "map/compact_records.h"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>
#include <unordered_map>

#include "common/result.h"
#include "map/compact_records.pb.h"
#include "map/name_hash.h"

namespace seqlink::map {
namespace {

using proto::CompactRecords;

constexpr char kNameTerminator = ' ';
constexpr unsigned kPortBitCount = 16;

tl::unexpected<Error> make_format_error(std::string_view cause) {
  return make_error(ErrorCode::corrupt_data, fmt::format("compact_records: {}", cause));
}

void add_state(const StateChange& change, MapEpoch epoch, CompactRecords::States& states) {
  states.add_bits(change.state_bits);
  states.add_change_ages(epoch.value - change.changed_epoch.value);
  states.add_state_ages(change.state_epoch ? epoch.value + 1 - change.state_epoch->value : 0);
}

void add_state_changes(std::vector<StateChange> changes, MapEpoch epoch, CompactRecords& records) {
  const auto get_group_key = [](const StateChange& change) {
    return std::tie(change.changed_epoch, change.state_epoch, change.state_bits);
  };
  std::ranges::sort(
      changes, {}, [&](const StateChange& change) { return std::pair(get_group_key(change), change.index); });
  for (auto next = changes.begin(); next != changes.end();) {
    const auto first = next;
    for (std::size_t index = 0; next != changes.end() && get_group_key(*next) == get_group_key(*first);
         ++next)
      records.add_index_gaps(static_cast<std::uint32_t>(next->index - std::exchange(index, next->index)));
    records.add_group_sizes(static_cast<std::uint32_t>(next - first));
    add_state(*first, epoch, *records.mutable_group_states());
  }
}

Result<StateChange> read_state(const CompactRecords::States& states, int index,
                               const proto::MapUpdate& update) {
  if (index >= std::min({states.bits_size(), states.change_ages_size(), states.state_ages_size()}))
    return make_format_error(fmt::format("state {} is missing", index));
  if (!are_state_bits_valid(states.bits(index)) ||
      states.change_ages(index) >= update.epoch() - update.base_epoch()) {
    return make_format_error(fmt::format("bits {:#x} or change_age {} is invalid from epoch {} to {}",
                                         states.bits(index), states.change_ages(index), update.base_epoch(),
                                         update.epoch()));
  }
  StateChange change{.state_bits = states.bits(index),
                     .changed_epoch = {update.epoch() - states.change_ages(index)}};
  if (states.state_ages(index) != 0)
    change.state_epoch = MapEpoch{update.epoch() + 1 - states.state_ages(index)};
  return change;
}

Result<void> read_rows(const CompactRecords& records, const proto::MapUpdate& update,
                       const DaemonTable& table, std::vector<DaemonRow>& rows) {
  std::vector<std::shared_ptr<const SharedFields>> shared_fields;
  for (const std::string& record : records.shared_records()) {
    auto fields = table.get_shared_fields(record);
    SEQLINK_RETURN_IF_ERROR(fields);
    shared_fields.push_back(std::move(*fields));
  }
  const int row_count = records.incarnations_size();
  if (records.ports_size() != row_count || records.shared_indexes_size() != row_count)
    return make_format_error(fmt::format("expected {} ports and shared_indexes", row_count));
  rows.reserve(static_cast<std::size_t>(row_count));
  std::string_view names = records.names();
  for (int index = 0; index < row_count; ++index) {
    const std::string_view name = names.substr(0, names.find(kNameTerminator));
    names.remove_prefix(std::min(names.size(), name.size() + 1));
    const Result<StateChange> state = read_state(records.row_states(), index, update);
    SEQLINK_RETURN_IF_ERROR(state);
    const std::pair key(hash_name(name), name);
    if (!validate_name(name) || (!rows.empty() && key <= rows.back().get_key()) ||
        records.shared_indexes(index) >= shared_fields.size())
      return make_format_error(fmt::format("row {} has an invalid name, order or shared_index", index));
    rows.push_back({.name_hash = key.first,
                    .name = std::string(name),
                    .shared = shared_fields[records.shared_indexes(index)],
                    .incarnation = {records.incarnations(index)},
                    .port = static_cast<std::uint16_t>(records.ports(index)),
                    .client_port = static_cast<std::uint16_t>(records.ports(index) >> kPortBitCount),
                    .state_bits = state->state_bits,
                    .state_epoch = state->state_epoch.value_or(state->changed_epoch),
                    .changed_epoch = state->changed_epoch});
  }
  return {};
}

Result<void> read_state_changes(const CompactRecords& records, const proto::MapUpdate& update,
                                std::vector<StateChange>& changes) {
  std::span gaps(records.index_gaps().data(), static_cast<std::size_t>(records.index_gaps_size()));
  changes.reserve(gaps.size());
  for (int group = 0; group < records.group_sizes_size(); ++group) {
    Result<StateChange> change = read_state(records.group_states(), group, update);
    SEQLINK_RETURN_IF_ERROR(change);
    if (records.group_sizes(group) > gaps.size())
      return make_format_error(fmt::format("group {} lacks index_gaps", group));
    for (const std::uint32_t gap : gaps.first(records.group_sizes(group))) {
      change->index += gap;
      if (change->index >= records.row_count()) {
        return make_format_error(
            fmt::format("index {} is not below row_count {}", change->index, records.row_count()));
      }
      changes.push_back(*change);
    }
    gaps = gaps.subspan(records.group_sizes(group));
  }
  return {};
}

}  // namespace

std::string encode_compact_records(const DaemonTable& table, MapEpoch base_epoch, MapEpoch epoch) {
  CompactRecords records;
  const std::span<const DaemonRow> rows = table.get_rows();
  records.set_row_count(static_cast<std::uint32_t>(rows.size()));
  std::unordered_map<const SharedFields*, std::uint32_t> shared_indexes;
  std::vector<StateChange> state_changes;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const DaemonRow& row = rows[index];
    if (row.changed_epoch <= base_epoch) continue;
    StateChange change{index, row.state_bits, row.state_epoch, row.changed_epoch};
    if (row.description_epoch <= base_epoch) {
      // Daemons that get the same flag then share a group, whenever each has booted.
      if (row.state_epoch <= base_epoch) change.state_epoch.reset();
      state_changes.push_back(change);
      continue;
    }
    const auto [shared, is_new] = shared_indexes.try_emplace(row.shared.get(), records.shared_records_size());
    if (is_new) records.add_shared_records(row.shared->record);
    records.add_shared_indexes(shared->second);
    records.mutable_names()->append(row.name).push_back(kNameTerminator);
    records.add_ports(row.port | static_cast<std::uint32_t>(row.client_port) << kPortBitCount);
    records.add_incarnations(row.incarnation.value);
    add_state(change, epoch, *records.mutable_row_states());
  }
  add_state_changes(std::move(state_changes), epoch, records);
  return records.SerializeAsString();
}

Result<TableUpdate> decode_compact_records(const proto::MapUpdate& update, const DaemonTable& table) {
  CompactRecords records;
  if (!records.ParseFromString(update.compact_records()))
    return make_format_error(fmt::format("{} bytes are malformed", update.compact_records().size()));
  TableUpdate decoded;
  SEQLINK_RETURN_IF_ERROR(read_rows(records, update, table, decoded.rows));
  if (const std::size_t row_count = table.count_rows_after(decoded); row_count != records.row_count())
    return make_format_error(fmt::format("row_count is {}, expected {}", records.row_count(), row_count));
  SEQLINK_RETURN_IF_ERROR(read_state_changes(records, update, decoded.state_changes));
  return decoded;
}

}  // namespace seqlink::map
