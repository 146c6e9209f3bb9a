#include "monitor/state/leases.h"

#include "common/result.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

constexpr std::string_view kLeasePrefix = "l";       // Then an ID. The value is a LeaseRecord.
constexpr std::string_view kAttachmentPrefix = "a";  // Then an ID and a key. The value is empty.
constexpr std::string_view kKeyLeasePrefix = "k";    // Then a key. The value is an ID.

std::string make_lease_key(LeaseId id) { return concatenate(kLeasePrefix, encode_integer(id.value)); }

std::string make_attachment_key(LeaseId id, std::string_view key) {
  return concatenate(kAttachmentPrefix, encode_integer(id.value), key);
}

std::string encode_lease(const LeaseRecord& record) {
  std::string encoded;
  append_integer(encoded, record.ttl_ms);
  append_integer(encoded, record.key_count);
  return encoded + record.owner_name;
}

LeaseRecord decode_lease(std::string_view encoded) {
  LeaseRecord record;
  record.ttl_ms = consume_integer<std::uint32_t>(encoded).value_or(0);
  record.key_count = consume_integer<std::uint32_t>(encoded).value_or(0);
  record.owner_name = encoded;
  return record;
}

}  // namespace

bool LeaseRecord::is_accessible_to(std::string_view certificate_name) const {
  return certificate_name == owner_name || get_peer_role(certificate_name) == PeerRole::admin;
}

Result<void> scan_leases(const Snapshot& snapshot, const std::function<void(LeaseId, LeaseRecord)>& visit) {
  return scan_prefix(snapshot, Family::lease, kLeasePrefix, "",
                     [&](std::string_view key, std::string_view value) {
                       key.remove_prefix(kLeasePrefix.size());
                       visit({consume_integer<std::uint64_t>(key).value_or(0)}, decode_lease(value));
                       return true;
                     });
}

Result<std::optional<LeaseRecord>> LeaseStore::read_lease(LeaseId id) {
  return store_.read_value(Family::lease, make_lease_key(id)).map([](const auto* stored) {
    return *stored ? std::optional(decode_lease(**stored)) : std::nullopt;
  });
}

Result<LeaseRecord> LeaseStore::read_existing_lease(LeaseId id) {
  Result<std::optional<LeaseRecord>> record = read_lease(id);
  SEQLINK_RETURN_IF_ERROR(record);
  if (!*record) return make_error(ErrorCode::corrupt_data, "the store has lost lease " + to_string(id));
  return std::move(**record);
}

Result<LeaseId> LeaseStore::read_key_lease(std::string_view key) {
  // A batch reads the count once, which saves each write a lookup while the cluster has no lease.
  const Result<std::uint64_t> lease_count = store_.read_integer(Family::lease, kLeaseCountPrefix);
  SEQLINK_RETURN_IF_ERROR(lease_count);
  if (*lease_count == 0) return LeaseId{};
  return store_.read_integer(Family::lease, concatenate(kKeyLeasePrefix, key)).map([](std::uint64_t id) {
    return LeaseId{id};
  });
}

Result<std::vector<std::string>> LeaseStore::list_attached_keys(LeaseId id) {
  const std::string prefix = make_attachment_key(id, "");
  std::vector<std::string> keys;
  SEQLINK_RETURN_IF_ERROR(
      store_.scan_prefix(Family::lease, prefix, "", [&](std::string_view key, std::string_view) {
        keys.emplace_back(key.substr(prefix.size()));
        return true;
      }));
  return keys;
}

Result<std::uint64_t> LeaseStore::count_leases(std::string_view owner_name) {
  return store_.read_integer(Family::lease, concatenate(kLeaseCountPrefix, owner_name));
}

Result<bool> LeaseStore::can_create_lease(std::string_view owner_name) {
  const Result<std::uint64_t> owned_count = count_leases(owner_name);
  SEQLINK_RETURN_IF_ERROR(owned_count);
  return store_.read_integer(Family::lease, kLeaseCountPrefix).map([&](std::uint64_t total_count) {
    return total_count < (*owned_count < kReservedLeasesPerName ? kMaxLeaseCount : kMaxLeaseCount / 2);
  });
}

Result<void> LeaseStore::create_lease(LeaseId id, const LeaseRecord& record) {
  SEQLINK_RETURN_IF_ERROR(add_to_lease_counts(record.owner_name, 1));
  return write_lease(id, record);
}

Result<void> LeaseStore::delete_lease(LeaseId id) {
  const Result<LeaseRecord> record = read_existing_lease(id);
  SEQLINK_RETURN_IF_ERROR(record);
  SEQLINK_RETURN_IF_ERROR(add_to_lease_counts(record->owner_name, -1));
  return write_lease(id, std::nullopt);
}

Result<void> LeaseStore::move_key(std::string_view key, LeaseId old_id, LeaseId new_id) {
  if (old_id == new_id) return {};
  if (old_id != LeaseId{}) SEQLINK_RETURN_IF_ERROR(set_attachment(old_id, key, /*is_attached=*/false));
  if (new_id != LeaseId{}) SEQLINK_RETURN_IF_ERROR(set_attachment(new_id, key, /*is_attached=*/true));
  return store_.write_integer(Family::lease, concatenate(kKeyLeasePrefix, key), new_id.value);
}

Result<void> LeaseStore::set_attachment(LeaseId id, std::string_view key, bool is_attached) {
  Result<LeaseRecord> record = read_existing_lease(id);
  SEQLINK_RETURN_IF_ERROR(record);
  record->key_count += is_attached ? 1 : -1;
  SEQLINK_RETURN_IF_ERROR(write_lease(id, std::move(*record)));
  return store_.write_value(Family::lease, make_attachment_key(id, key),
                            is_attached ? std::optional<std::string>("") : std::nullopt);
}

Result<void> LeaseStore::add_to_lease_counts(std::string_view owner_name, int delta) {
  SEQLINK_RETURN_IF_ERROR(store_.add_to_integer(Family::lease, kLeaseCountPrefix, delta));
  return store_.add_to_integer(Family::lease, concatenate(kLeaseCountPrefix, owner_name), delta);
}

Result<void> LeaseStore::write_lease(LeaseId id, std::optional<LeaseRecord> record) {
  std::optional<std::string> encoded = record ? std::optional(encode_lease(*record)) : std::nullopt;
  changes_[id] = std::move(record);
  return store_.write_value(Family::lease, make_lease_key(id), std::move(encoded));
}

}  // namespace seqlink::monitor
