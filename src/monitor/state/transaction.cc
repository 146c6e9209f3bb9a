#include "monitor/state/transaction.h"

#include <algorithm>
#include <list>
#include <set>

#include "client/protocol.h"
#include "common/result.h"
#include "map/map_store.h"
#include "monitor/state/key_values.h"
#include "monitor/state/stored_bytes.h"
#include "monitor/state/write_history.h"

namespace seqlink::monitor {
namespace {

using client::proto::Transaction;
using client::proto::TransactionResult;
using Condition = Transaction::Condition;
using Operation = Transaction::Operation;

// A revocation does no more work than the largest DELETE_PREFIX.
static_assert(kMaxKeysPerLease <= kMaxPrefixDeleteKeyCount);
static_assert(kMaxKeysPerLease * kMaxKeyBytes <= kMaxPrefixDeleteKeyBytes);
static_assert(kMaxKeysPerLease * kMaxLeasedValueBytes <= kMaxPrefixDeleteValueBytes);

// The last PUT of each key, or null for its deletion.
using Changes = std::map<std::string_view, const Operation*>;

bool is_deletion(const Changes::value_type& change) { return change.second == nullptr; }

// What the log entry alone shows: it assumes that each DELETE has found its key, and each DELETE_PREFIX or
// REVOKE_LEASE none that existed before the transaction. Where that is wrong, the store records the deleted
// keys.
Changes list_logged_changes(const Transaction& transaction) {
  Changes changes;
  for (const Operation& operation : transaction.operations()) {
    if (operation.kind() == Operation::DELETE_PREFIX) {
      std::erase_if(changes, [&](const auto& change) { return change.first.starts_with(operation.key()); });
    } else if (operation.kind() == Operation::PUT || operation.kind() == Operation::DELETE) {
      changes[operation.key()] = operation.kind() == Operation::PUT ? &operation : nullptr;
    }
  }
  return changes;
}

// Whether list_logged_changes is right for every execution that changes a key.
bool has_certain_changes(const Transaction& transaction) {
  return std::ranges::none_of(transaction.operations(), [&](const Operation& operation) {
    return operation.kind() == Operation::DELETE_PREFIX || operation.kind() == Operation::REVOKE_LEASE ||
           (operation.kind() == Operation::DELETE && transaction.operations_size() > 1);
  });
}

std::vector<std::string_view> list_deleted_keys(const Changes& changes) {
  std::vector<std::string_view> keys;
  for (const auto& change : changes) {
    if (is_deletion(change)) keys.push_back(change.first);
  }
  return keys;
}

bool is_writable_key(const client::proto::Proposal& proposal, const std::string& key) {
  const auto& prefixes = proposal.writable_prefixes().prefixes();
  return !proposal.has_writable_prefixes() ||
         std::any_of(prefixes.begin(), prefixes.end(),
                     [&](const std::string& prefix) { return key.starts_with(prefix); });
}

// Collects the changes in memory, so that a limit can still reject all of them.
class Execution {
 public:
  Execution(StoreTransaction& store, std::uint64_t version, const client::proto::Proposal& proposal,
            TransactionOutcome& outcome)
      : store_(store),
        leases_(store, outcome.lease_changes),
        version_(version),
        proposal_(proposal),
        certificate_name_(proposal.certificate_name()),
        max_lease_count_(proposal.has_max_leases() ? proposal.max_leases() : kMaxLeasesPerName),
        result_(outcome.result) {}

  Result<bool> check_condition(const Condition& condition) {
    if (condition.kind() == Condition::MAP_EPOCH) return is_current_epoch({condition.number()});
    const Result<KeySummary> summary = read_key_summary(store_, condition.key());
    SEQLINK_RETURN_IF_ERROR(summary);
    if (condition.kind() == Condition::KEY_VERSION) return summary->version == condition.number();
    if (summary->version == 0 || summary->value_bytes != condition.value().size()) return false;
    return read_key_value(store_, condition.key()).map([&](std::string_view value) {
      return value == condition.value();
    });
  }

  Result<void> run_operation(const Operation& operation) {
    if (operation.kind() == Operation::GET) return get_key(operation.key());
    if (operation.kind() == Operation::DELETE_PREFIX) return delete_prefix(operation.key());
    if (operation.kind() == Operation::GRANT_LEASE) return grant_lease(operation);
    if (operation.kind() == Operation::REVOKE_LEASE) return revoke_lease({operation.lease_id()});
    changes_[operation.key()] = operation.kind() == Operation::PUT ? &operation : nullptr;
    return operation.lease_id() != 0 ? load_lease({operation.lease_id()}) : Result<void>();
  }

  // Call after the last operation.
  Result<void> check_lease_key_counts() {
    if (used_leases_.empty() || revoked_id_ != LeaseId{}) return {};
    std::map<LeaseId, std::int64_t> added_counts;
    for (const auto& [key, put] : changes_) {
      const Result<LeaseId> old_id = leases_.read_key_lease(key);
      SEQLINK_RETURN_IF_ERROR(old_id);
      --added_counts[*old_id];
      if (put != nullptr) ++added_counts[{put->lease_id()}];
    }
    for (const auto& [id, record] : used_leases_) {
      if (std::cmp_greater(record.key_count + added_counts[id], kMaxKeysPerLease))
        refuse_lease(id, TransactionResult::LEASE_KEY_COUNT);
    }
    return {};
  }

  Result<void> write_changes() {
    if (granted_id_ != LeaseId{})
      SEQLINK_RETURN_IF_ERROR(leases_.create_lease(granted_id_, used_leases_.at(granted_id_)));
    for (const auto& [key, put] : changes_) {
      const Result<LeaseId> old_id = leases_.read_key_lease(key);
      SEQLINK_RETURN_IF_ERROR(old_id);
      SEQLINK_RETURN_IF_ERROR(leases_.move_key(key, *old_id, {put != nullptr ? put->lease_id() : 0}));
      SEQLINK_RETURN_IF_ERROR(write_key(store_, key, put != nullptr ? &put->value() : nullptr, version_));
    }
    return revoked_id_ != LeaseId{} ? leases_.delete_lease(revoked_id_) : Result<void>();
  }

  // Also drops the deletions of keys that the store lacks.
  Result<void> count_deleted_keys() {
    for (const std::string_view key : list_deleted_keys(changes_)) {
      const Result<KeySummary> summary = read_key_summary(store_, key);
      SEQLINK_RETURN_IF_ERROR(summary);
      if (summary->version == 0) changes_.erase(key);
    }
    result_.set_deleted_key_count(std::ranges::count_if(changes_, is_deletion));
    return {};
  }

  [[nodiscard]] const Changes& get_changes() const { return changes_; }

 private:
  void refuse_lease(LeaseId id, TransactionResult::Limit limit) {
    result_.set_exceeded_limit(limit);
    result_.set_lease_id(id.value);
  }

  Result<void> load_lease(LeaseId id) {
    if (used_leases_.contains(id)) return {};
    return leases_.read_lease(id).map([&](std::optional<LeaseRecord>&& record) {
      if (!record || !record->is_accessible_to(certificate_name_))
        return refuse_lease(id, TransactionResult::UNKNOWN_LEASE);
      used_leases_[id] = std::move(*record);
    });
  }

  Result<void> grant_lease(const Operation& operation) {
    granted_id_ = {operation.lease_id()};
    used_leases_[granted_id_] = {.owner_name = certificate_name_, .ttl_ms = operation.ttl_ms()};
    const Result<bool> can_create = leases_.can_create_lease(certificate_name_);
    SEQLINK_RETURN_IF_ERROR(can_create);
    if (!*can_create) refuse_lease(granted_id_, TransactionResult::LEASE_COUNT);
    const Result<std::uint64_t> owned_count = leases_.count_leases(certificate_name_);
    SEQLINK_RETURN_IF_ERROR(owned_count);
    if (*owned_count >= max_lease_count_) {
      refuse_lease(granted_id_, TransactionResult::OWN_LEASE_COUNT);
      result_.set_quota_value(max_lease_count_);
    }
    return leases_.read_lease(granted_id_).map([this](const std::optional<LeaseRecord>& existing) {
      if (existing) refuse_lease(granted_id_, TransactionResult::DUPLICATE_LEASE);
    });
  }

  Result<void> revoke_lease(LeaseId id) {
    SEQLINK_RETURN_IF_ERROR(load_lease(id));
    if (!used_leases_.contains(id)) return {};
    revoked_id_ = id;
    return leases_.list_attached_keys(id).map([this, id](std::vector<std::string>&& keys) {
      if (!std::ranges::all_of(keys, std::bind_front(is_writable_key, std::cref(proposal_))))
        return refuse_lease(id, TransactionResult::LEASED_KEY_GRANT);
      for (std::string& key : keys) changes_[scanned_keys_.emplace_back(std::move(key))] = nullptr;
    });
  }

  // The map in memory runs ahead of the store, so only the stored epochs are in log order.
  Result<bool> is_current_epoch(MapEpoch epoch) {
    const std::string epoch_key = map::make_epoch_key(epoch);
    bool is_last = epoch == MapEpoch{};  // Epoch 0 has no record.
    const auto compare_key = [&](std::string_view key, std::string_view) {
      is_last = key == epoch_key;
      return is_last;
    };
    return store_.scan_prefix(Family::map, map::kEpochKeyPrefix, epoch_key, compare_key).map([&] {
      return is_last;
    });
  }

  Result<void> get_key(const std::string& key) {
    const auto change = changes_.find(key);
    const bool is_changed = change != changes_.end();
    const Result<KeySummary> summary = !is_changed ? read_key_summary(store_, key)
                                       : is_deletion(*change)
                                           ? KeySummary{}
                                           : KeySummary{version_, change->second->value().size()};
    SEQLINK_RETURN_IF_ERROR(summary);
    client::proto::Entry& entry = *result_.add_entries();
    if (summary->version == 0) return {};
    read_bytes_ += summary->value_bytes;
    if (read_bytes_ > kMaxTransactionReadBytes) {
      result_.set_exceeded_limit(TransactionResult::READ_BYTES);
      return {};
    }
    const Result<std::string_view> value =
        is_changed ? std::string_view(change->second->value()) : read_key_value(store_, key);
    SEQLINK_RETURN_IF_ERROR(value);
    entry.set_key(key);
    entry.set_version(summary->version);
    entry.mutable_value()->assign(*value);
    return {};
  }

  // A key counts toward the limits once for each prefix that covers it. But no range is read twice, because
  // the store also steps over its deleted keys, which no limit can count.
  Result<void> delete_prefix(const std::string& prefix) {
    for (auto change = changes_.lower_bound(prefix);
         change != changes_.end() && change->first.starts_with(prefix); ++change)
      change->second = nullptr;
    const auto delete_key = [this](std::string_view key, std::size_t value_bytes) {
      changes_[scanned_keys_.emplace_back(key)] = nullptr;
      scanned_key_bytes_ += key.size();
      scanned_value_bytes_ += value_bytes;
      const bool is_within_limits = scanned_keys_.size() <= kMaxPrefixDeleteKeyCount &&
                                    scanned_key_bytes_ <= kMaxPrefixDeleteKeyBytes &&
                                    scanned_value_bytes_ <= kMaxPrefixDeleteValueBytes;
      if (!is_within_limits) result_.set_exceeded_limit(TransactionResult::PREFIX_DELETES);
      return is_within_limits;
    };
    for (auto record = scanned_value_sizes_.lower_bound(prefix);
         record != scanned_value_sizes_.end() && record->first.starts_with(prefix); ++record) {
      if (!delete_key(record->first, record->second)) return {};
    }
    const auto delete_record = [&](std::string_view key, std::string_view stored) {
      const std::size_t value_bytes = decode_versioned_value(stored, {}).value.size();
      const bool is_within_limits = delete_key(key, value_bytes);
      scanned_value_sizes_.emplace(scanned_keys_.back(), value_bytes);
      return is_within_limits;
    };
    SEQLINK_RETURN_IF_ERROR(
        store_.scan_prefix_except(Family::key_value, prefix, scanned_prefixes_, delete_record));
    scanned_prefixes_.insert(prefix);
    return {};
  }

  StoreTransaction& store_;
  LeaseStore leases_;
  const std::uint64_t version_;
  const client::proto::Proposal& proposal_;
  const std::string& certificate_name_;
  const std::uint64_t max_lease_count_;
  TransactionResult& result_;
  Changes changes_;  // Points into the transaction and into scanned_keys_.
  std::list<std::string> scanned_keys_;
  std::set<std::string_view> scanned_prefixes_;
  std::map<std::string_view, std::size_t> scanned_value_sizes_;  // Of all keys with those prefixes.
  std::size_t scanned_key_bytes_ = 0;
  std::size_t scanned_value_bytes_ = 0;
  std::size_t read_bytes_ = 0;
  std::map<LeaseId, LeaseRecord> used_leases_;  // As they were before the transaction.
  LeaseId granted_id_;
  LeaseId revoked_id_;
};

// Returns false, and writes nothing, if the changes exceed the writer's quota.
Result<bool> charge_stored_bytes(StoreTransaction& store, const client::proto::Proposal& proposal,
                                 const Changes& changes) {
  StoredBytesUpdate update(store, proposal);
  for (const auto& [key, put] : changes)
    SEQLINK_RETURN_IF_ERROR(update.add_change(key, put != nullptr ? &put->value() : nullptr));
  Result<bool> is_within_quota = update.is_within_quota();
  if (is_within_quota.value_or(false)) SEQLINK_RETURN_IF_ERROR(update.write_records());
  return is_within_quota;
}

TransactionOutcome make_limit_outcome(TransactionResult::Limit limit, std::uint64_t quota_value = 0,
                                      std::uint64_t lease_id = 0) {
  TransactionOutcome outcome;
  outcome.result.set_exceeded_limit(limit);
  outcome.result.set_quota_value(quota_value);
  outcome.result.set_lease_id(lease_id);
  return outcome;
}

}  // namespace

Result<TransactionOutcome> execute_transaction(StoreTransaction& store, const ClientCommand& command,
                                               std::uint64_t version) {
  const auto& [request, transaction] = command;
  TransactionOutcome outcome{.is_applied = true};
  TransactionResult& result = outcome.result;
  Execution execution(store, version, request.proposal(), outcome);
  for (int index = 0; index < transaction.conditions_size() && outcome.is_applied; ++index) {
    const Result<bool> is_met = execution.check_condition(transaction.conditions(index));
    SEQLINK_RETURN_IF_ERROR(is_met);
    outcome.is_applied = *is_met;
    if (!*is_met) result.set_failed_condition_index(index);
  }
  for (const Operation& operation : transaction.operations()) {
    if (!outcome.is_applied && operation.kind() != Operation::GET) continue;
    SEQLINK_RETURN_IF_ERROR(execution.run_operation(operation));
    if (result.exceeded_limit() != TransactionResult::NONE) break;
  }
  if (result.exceeded_limit() == TransactionResult::NONE)
    SEQLINK_RETURN_IF_ERROR(execution.check_lease_key_counts());
  if (result.exceeded_limit() != TransactionResult::NONE)
    return make_limit_outcome(result.exceeded_limit(), result.quota_value(), result.lease_id());
  SEQLINK_RETURN_IF_ERROR(execution.count_deleted_keys());
  if (!result.entries().empty() && request.has_max_response_bytes() &&
      result.ByteSizeLong() + client::kMaxResponseOverheadBytes > request.max_response_bytes())
    return make_limit_outcome(TransactionResult::RESPONSE_BYTES);
  const Result<bool> can_store = can_store_result(store, request.proposal(), result);
  SEQLINK_RETURN_IF_ERROR(can_store);
  if (!*can_store)
    return make_limit_outcome(TransactionResult::RESULT_BYTES, get_max_result_bytes(request.proposal()));

  const Changes& changes = execution.get_changes();
  const Result<bool> is_charged = charge_stored_bytes(store, request.proposal(), changes);
  SEQLINK_RETURN_IF_ERROR(is_charged);
  if (!*is_charged)
    return make_limit_outcome(TransactionResult::STORED_BYTES, request.proposal().quota_bytes());
  SEQLINK_RETURN_IF_ERROR(execution.write_changes());
  for (const auto& [key, put] : changes) outcome.changed_keys.emplace_back(key);
  if (changes.empty() || has_certain_changes(transaction)) return outcome;
  if (const std::vector<std::string_view> deleted_keys = list_deleted_keys(changes);
      deleted_keys != list_deleted_keys(list_logged_changes(transaction)))
    SEQLINK_RETURN_IF_ERROR(record_deleted_keys(store, {version}, deleted_keys));
  return outcome;
}

const std::string* find_written_value(const Transaction& transaction, std::string_view key) {
  for (int index = transaction.operations_size() - 1; index >= 0; --index) {
    const Operation& operation = transaction.operations(index);
    if (operation.kind() == Operation::PUT && operation.key() == key) return &operation.value();
    if (operation.kind() == Operation::DELETE && operation.key() == key) break;
    if (operation.kind() == Operation::DELETE_PREFIX && key.starts_with(operation.key())) break;
  }
  return nullptr;
}

Result<std::vector<client::proto::Entry>> read_transaction_changes(const Snapshot& snapshot,
                                                                   const Transaction& transaction,
                                                                   std::uint64_t version) {
  Changes changes = list_logged_changes(transaction);
  const auto deleted_keys =
      has_certain_changes(transaction) ? std::nullopt : read_deleted_keys(snapshot, {version});
  SEQLINK_RETURN_IF_ERROR(deleted_keys);
  if (*deleted_keys) {
    std::erase_if(changes, is_deletion);
    for (const std::string& key : **deleted_keys) changes[key] = nullptr;
  }
  std::vector<client::proto::Entry> entries;
  entries.reserve(changes.size());
  for (const auto& [key, put] : changes) {
    client::proto::Entry& entry = entries.emplace_back();
    entry.set_version(version);
    entry.set_is_deleted(put == nullptr);
    entry.mutable_key()->assign(key);
    if (put != nullptr) entry.set_value(put->value());
  }
  return entries;
}

}  // namespace seqlink::monitor
