// The daemons of the map as one array of small rows, which is what every process holds for every daemon.
//
// Rows are ordered by the hash of their names. So two maps of one epoch give a daemon the same index, by
// which an update names it, and its neighbors on the ring are the next rows. Rows are never deleted. A row
// lacks boot_nonce and superseded_boots, which only the monitors and the daemon itself need. Not thread-safe.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <unordered_map>
#include <utility>
#include <vector>

#include "map/map_message.h"

namespace seqlink::map {

// The fields of an entry that the daemons of one host usually have in common. Immutable.
struct SharedFields {
  std::string record;  // An encoded DaemonRecord, with constants in the fields that a row has.
  std::string host;
  std::string failure_domain;
  std::string ip;
  std::string client_ip;  // Empty without a client_address.
};

// Errors: corrupt_data.
[[nodiscard]] Result<std::shared_ptr<const SharedFields>> decode_shared_fields(std::string record);

// The enums and flags of an entry.
using StateBits = std::uint32_t;
[[nodiscard]] bool are_state_bits_valid(StateBits bits);

struct DaemonRow {
  using Key = std::pair<std::uint64_t, std::string_view>;

  std::uint64_t name_hash = 0;
  std::string name;
  // The description, which a change of state leaves alone.
  std::shared_ptr<const SharedFields> shared;
  Incarnation incarnation;
  std::uint16_t port = 0;
  std::uint16_t client_port = 0;

  StateBits state_bits = 0;
  MapEpoch state_epoch;
  MapEpoch changed_epoch;
  MapEpoch description_epoch;  // The description has not changed after it.

  [[nodiscard]] Key get_key() const { return {name_hash, name}; }
  [[nodiscard]] DaemonState get_state() const;
  // seqlink::is_available of the decoded row.
  [[nodiscard]] bool is_available() const;
  [[nodiscard]] Address get_address() const { return {shared->ip, port}; }
  [[nodiscard]] Address get_address_for_clients() const {
    return shared->client_ip.empty() ? get_address() : Address{shared->client_ip, client_port};
  }
};

[[nodiscard]] MapEntry decode_row(const DaemonRow& row);
// Precondition: `entry` was decoded from this row, whose description has not changed since.
void copy_row_state(const DaemonRow& row, MapEntry& entry);
// Sorted by name.
[[nodiscard]] std::vector<MapEntry> decode_rows(std::vector<const DaemonRow*> rows);

// A change of a row that keeps its description.
struct StateChange {
  std::size_t index = 0;
  StateBits state_bits = 0;
  std::optional<MapEpoch> state_epoch;  // Empty if it stays.
  MapEpoch changed_epoch;
};

struct TableUpdate {
  std::vector<DaemonRow> rows;             // New or replaced ones, in strictly ascending order of their keys.
  std::vector<StateChange> state_changes;  // Their indexes count the new rows.
};

// The pointers are valid until the next update.
struct TableChanges {
  std::vector<const DaemonRow*> rows;
  // Those with another address or incarnation, or a retirement. A messenger needs only these, and a storm's
  // mark-downs and recoveries are none of them.
  std::vector<const DaemonRow*> contact_changes;
};

class DaemonTable {
 public:
  // Skips the changes through `known_epoch`. It takes time linear in the table's size only if it adds a row.
  // Precondition: each index is below count_rows_after(update).
  [[nodiscard]] TableChanges apply_update(TableUpdate update, MapEpoch known_epoch);
  [[nodiscard]] std::size_t count_rows_after(const TableUpdate& update) const;
  // Precondition: `entry` comes from decode_record.
  [[nodiscard]] DaemonRow make_row(const MapEntry& entry);

  [[nodiscard]] std::span<const DaemonRow> get_rows() const { return rows_; }
  [[nodiscard]] const DaemonRow* find_row(std::string_view name) const;
  // That of `name`, or the one that it would get.
  [[nodiscard]] std::size_t find_index(std::string_view name) const;
  // Like decode_shared_fields, but it decodes only a record that the table does not hold.
  [[nodiscard]] Result<std::shared_ptr<const SharedFields>> get_shared_fields(
      const std::string& record) const;

 private:
  [[nodiscard]] std::size_t find_index(const DaemonRow::Key& key) const;
  [[nodiscard]] const DaemonRow* find_row(const DaemonRow::Key& key) const;
  void add_missing_rows(const TableUpdate& update);
  [[nodiscard]] std::shared_ptr<const SharedFields> intern_fields(
      const std::shared_ptr<const SharedFields>& fields);

  std::vector<DaemonRow> rows_;
  std::vector<std::uint64_t> name_hashes_;  // Of rows_. A search of these misses the cache far less often.
  std::unordered_map<std::string_view, std::shared_ptr<const SharedFields>> fields_by_record_;
  std::size_t used_field_count_ = 0;  // The size of fields_by_record_ when it last had no unused element.
};

}  // namespace seqlink::map
