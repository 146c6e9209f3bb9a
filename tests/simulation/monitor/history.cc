#include "simulation/monitor/history.h"

#include <fmt/core.h>

#include <algorithm>

namespace seqlink::monitor_simulation {
namespace {

using client::proto::Transaction;

// The keys of each lease. A key stays attached while it keeps the version that is listed here.
using Leases = std::map<std::uint64_t, std::map<std::string, std::uint64_t>>;

bool is_attached(const Leases::mapped_type& lease, const KeyValues::value_type& item) {
  return lease.contains(item.first) && lease.at(item.first) == item.second.version;
}

// Returns the first lease that the operations use and that does not exist, or 0.
std::uint64_t find_unknown_lease(const Leases& leases, const Transaction& transaction) {
  std::uint64_t granted_id = 0;
  for (const Transaction::Operation& operation : transaction.operations()) {
    const std::uint64_t id = operation.lease_id();
    if (operation.kind() == Transaction::Operation::GRANT_LEASE) granted_id = id;
    if (id != 0 && id != granted_id && !leases.contains(id)) return id;
  }
  return 0;
}

void replay_lease_operation(KeyValues& model, Leases& leases, const Transaction::Operation& operation,
                            std::uint64_t version) {
  if (operation.kind() == Transaction::Operation::GRANT_LEASE) leases[operation.lease_id()];
  if (operation.kind() == Transaction::Operation::REVOKE_LEASE) {
    std::erase_if(model, std::bind_front(is_attached, leases.at(operation.lease_id())));
    leases.erase(operation.lease_id());
  }
  if (operation.kind() != Transaction::Operation::PUT) return;
  for (auto& [id, keys] : leases) keys[operation.key()] = id == operation.lease_id() ? version : 0;
}

bool replay_renewal(const KeyValues& model, const Leases& leases, const Operation& operation) {
  const auto lease = leases.find(operation.request.renew_lease().lease_id());
  return lease != leases.end() &&
         operation.response->leases(0).key_count() ==
             std::ranges::count_if(model, std::bind_front(is_attached, std::cref(lease->second)));
}

bool replay_write(KeyValues& model, const client::proto::Write& write,
                  const client::proto::Response& response) {
  const auto found = model.find(write.key());
  const std::uint64_t version = found == model.end() ? 0 : found->second.version;
  const bool is_applied = (!write.has_expected_version() || write.expected_version() == version) &&
                          (write.has_value() || version != 0);
  if (is_applied && write.has_value()) model[write.key()] = {response.index(), write.value()};
  if (is_applied && !write.has_value()) model.erase(found);
  return response.is_applied() == is_applied && response.previous_version() == version;
}

bool is_condition_met(const KeyValues& model, const Transaction::Condition& condition) {
  const auto found = model.find(condition.key());
  if (condition.kind() == Transaction::Condition::KEY_VALUE)
    return found != model.end() && found->second.value == condition.value();
  return condition.number() == (found == model.end() ? 0 : found->second.version);
}

bool replay_transaction(KeyValues& model, Leases& leases, const Transaction& transaction,
                        const client::proto::Response& response) {
  const auto& conditions = transaction.conditions();
  const auto failed_condition = std::find_if_not(conditions.begin(), conditions.end(),
                                                 std::bind_front(is_condition_met, std::cref(model)));
  const bool is_applied = failed_condition == conditions.end();
  client::proto::TransactionResult expected;
  if (!is_applied) expected.set_failed_condition_index(failed_condition - conditions.begin());
  if (const std::uint64_t lease_id = find_unknown_lease(leases, transaction); is_applied && lease_id != 0) {
    expected.set_exceeded_limit(client::proto::TransactionResult::UNKNOWN_LEASE);
    expected.set_lease_id(lease_id);
    return !response.is_applied() &&
           response.transaction_result().SerializeAsString() == expected.SerializeAsString();
  }
  const KeyValues previous = model;
  for (const Transaction::Operation& operation : transaction.operations()) {
    const std::string& key = operation.key();
    if (operation.kind() == Transaction::Operation::GET) {
      client::proto::Entry& entry = *expected.add_entries();
      if (!model.contains(key)) continue;
      entry.set_key(key);
      entry.set_value(model[key].value);
      entry.set_version(model[key].version);
    }
    if (!is_applied) continue;
    replay_lease_operation(model, leases, operation, response.index());
    if (operation.kind() == Transaction::Operation::PUT) model[key] = {response.index(), operation.value()};
    if (operation.kind() == Transaction::Operation::DELETE) model.erase(key);
    if (operation.kind() == Transaction::Operation::DELETE_PREFIX)
      std::erase_if(model, [&](const auto& item) { return item.first.starts_with(key); });
  }
  expected.set_deleted_key_count(
      std::ranges::count_if(previous, [&](const auto& item) { return !model.contains(item.first); }));
  return response.is_applied() == is_applied &&
         response.transaction_result().SerializeAsString() == expected.SerializeAsString();
}

bool replay_read(const KeyValues& model, const Operation& operation) {
  KeyValues expected = model;
  if (operation.request.has_get()) {
    std::erase_if(expected, [&](const auto& item) { return item.first != operation.request.get().key(); });
  }
  KeyValues actual;
  for (const auto& entry : operation.response->entries())
    actual[entry.key()] = {entry.version(), entry.value()};
  return actual == expected;
}

// By version and key: the new value, or nothing for a deletion.
using Changes = std::map<std::pair<std::uint64_t, std::string>, std::optional<std::string>>;

void record_changes(Changes& changes, const KeyValues& previous, const KeyValues& current,
                    std::uint64_t version) {
  for (const auto& [key, entry] : previous) {
    if (!current.contains(key)) changes[{version, key}] = std::nullopt;
  }
  for (const auto& [key, entry] : current) {
    if (entry.version == version) changes[{version, key}] = entry.value;
  }
}

// A watch must return exactly the changes under its prefix, between its version and its index.
bool is_watch_complete(const Operation& watch, const Changes& changes) {
  const auto& entries = watch.response->entries();
  auto entry = entries.begin();
  for (const auto& [position, value] : changes) {
    const auto& [version, key] = position;
    if (version <= watch.request.watch().after_version() || version > watch.response->index() ||
        !key.starts_with(watch.request.watch().prefix())) {
      continue;
    }
    if (entry == entries.end() || entry->version() != version || entry->key() != key ||
        entry->value() != value.value_or("") || entry->is_deleted() == value.has_value()) {
      return false;
    }
    ++entry;
  }
  return entry == entries.end();
}

bool replay_expiry(KeyValues& model, Leases& leases, const Transaction& revocation) {
  if (find_unknown_lease(leases, revocation) != 0) return false;
  replay_lease_operation(model, leases, revocation.operations(0), /*version=*/0);
  return true;
}

std::string replay_operation(KeyValues& model, Leases& leases, const Operation& operation, Changes& changes) {
  const client::proto::Request& request = operation.request;
  const bool is_write = client::is_key_write(request);
  const std::uint64_t index = operation.response->index();
  if (index < operation.commit_index_at_start + (is_write ? 1 : 0) || index > operation.commit_index_at_end) {
    return fmt::format("{}: index {}, while the commit index went from {} to {}",
                       is_write ? "misordered_write" : "stale_read", index, operation.commit_index_at_start,
                       operation.commit_index_at_end);
  }
  const KeyValues previous = model;
  if (request.has_write()         ? replay_write(model, request.write(), *operation.response)
      : operation.is_lease_end    ? replay_expiry(model, leases, request.transaction())
      : request.has_renew_lease() ? replay_renewal(model, leases, operation)
      : is_write ? replay_transaction(model, leases, request.transaction(), *operation.response)
                 : replay_read(model, operation)) {
    if (is_write) record_changes(changes, previous, model, index);
    return {};
  }
  return fmt::format("not_linearizable: the {} at index {} differs from the model",
                     is_write ? "write" : "read", index);
}

}  // namespace

std::string find_violation(History history) {
  std::set<std::uint64_t> write_indexes;
  for (const Operation& operation : history.operations) {
    if (client::is_key_write(operation.request) && !operation.is_lease_end)
      write_indexes.insert(operation.response->index());
  }
  std::erase_if(history.operations, [&](const Operation& operation) {
    return operation.is_lease_end && write_indexes.contains(operation.response->index());
  });
  std::vector<const Operation*> ordered;
  ordered.reserve(history.operations.size());
  for (const Operation& operation : history.operations) ordered.push_back(&operation);
  std::ranges::sort(ordered, {}, [](const Operation* operation) {
    return std::pair(operation->response->index(), !client::is_key_write(operation->request));
  });
  std::erase_if(ordered, [](const Operation* operation) { return operation->request.has_watch(); });
  KeyValues model;
  Leases leases;
  Changes changes;
  auto sample = history.store_samples.begin();
  for (auto next = ordered.begin(); next != ordered.end() || sample != history.store_samples.end();) {
    if (next != ordered.end() &&
        (sample == history.store_samples.end() || (*next)->response->index() <= sample->first)) {
      if (std::string violation = replay_operation(model, leases, **next++, changes); !violation.empty())
        return violation;
    } else if (sample->second == model) {
      ++sample;
    } else {
      return fmt::format("diverged_store: a store at index {} differs from the confirmed writes",
                         sample->first);
    }
  }
  for (const Operation& operation : history.operations) {
    if (!operation.request.has_watch() || is_watch_complete(operation, changes)) continue;
    return fmt::format("wrong_changes: the watch from version {} to {} differs from the applied writes",
                       operation.request.watch().after_version(), operation.response->index());
  }
  return find_early_expiry(history);
}

}  // namespace seqlink::monitor_simulation
