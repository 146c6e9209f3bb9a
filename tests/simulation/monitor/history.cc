#include "simulation/monitor/history.h"

#include <fmt/core.h>

#include <algorithm>

namespace seqlink::monitor_simulation {
namespace {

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

// A watch must return exactly the applied writes under its prefix, between its version and its index.
bool is_watch_complete(const Operation& watch, const std::vector<const Operation*>& ordered) {
  const auto& entries = watch.response->entries();
  auto entry = entries.begin();
  for (const Operation* operation : ordered) {
    const client::proto::Write& write = operation->request.write();
    const std::uint64_t index = operation->response->index();
    if (!operation->response->is_applied() || index <= watch.request.watch().after_version() ||
        index > watch.response->index() || !write.key().starts_with(watch.request.watch().prefix())) {
      continue;
    }
    if (entry == entries.end() || entry->version() != index || entry->key() != write.key() ||
        entry->value() != write.value() || entry->is_deleted() == write.has_value()) {
      return false;
    }
    ++entry;
  }
  return entry == entries.end();
}

std::string replay_operation(KeyValues& model, const Operation& operation) {
  const bool is_write = operation.request.has_write();
  const std::uint64_t index = operation.response->index();
  if (index < operation.commit_index_at_start + (is_write ? 1 : 0) || index > operation.commit_index_at_end) {
    return fmt::format("{}: index {}, while the commit index went from {} to {}",
                       is_write ? "misordered_write" : "stale_read", index, operation.commit_index_at_start,
                       operation.commit_index_at_end);
  }
  if (is_write ? replay_write(model, operation.request.write(), *operation.response)
               : replay_read(model, operation)) {
    return {};
  }
  return fmt::format("not_linearizable: the {} at index {} differs from the model",
                     is_write ? "write" : "read", index);
}

}  // namespace

std::string find_violation(const History& history) {
  std::vector<const Operation*> ordered;
  ordered.reserve(history.operations.size());
  for (const Operation& operation : history.operations) ordered.push_back(&operation);
  std::ranges::sort(ordered, {}, [](const Operation* operation) {
    return std::pair(operation->response->index(), !operation->request.has_write());
  });
  for (const Operation* operation : ordered) {
    if (!operation->request.has_watch() || is_watch_complete(*operation, ordered)) continue;
    return fmt::format("wrong_changes: the watch from version {} to {} differs from the applied writes",
                       operation->request.watch().after_version(), operation->response->index());
  }
  std::erase_if(ordered, [](const Operation* operation) { return operation->request.has_watch(); });
  KeyValues model;
  auto sample = history.store_samples.begin();
  for (auto next = ordered.begin(); next != ordered.end() || sample != history.store_samples.end();) {
    if (next != ordered.end() &&
        (sample == history.store_samples.end() || (*next)->response->index() <= sample->first)) {
      if (std::string violation = replay_operation(model, **next++); !violation.empty()) return violation;
    } else if (sample->second == model) {
      ++sample;
    } else {
      return fmt::format("diverged_store: a store at index {} differs from the confirmed writes",
                         sample->first);
    }
  }
  return {};
}

}  // namespace seqlink::monitor_simulation
