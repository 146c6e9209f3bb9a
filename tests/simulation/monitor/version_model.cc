#include "simulation/monitor/version_model.h"

#include <utility>

#include "monitor/state/first_version.h"

namespace seqlink::monitor_simulation {

VersionModel::VersionModel(const consensus::Forks& forks) {
  std::vector<std::uint64_t> versions;  // By index.
  for (const auto& [parent, term, settled_index, undecided_count, id] : forks) {
    while (versions.size() <= parent.index.value) versions.push_back(versions.size() + offset_);
    Renumbering& renumbering = renumberings_.emplace_back();
    std::uint64_t next_version = monitor::compute_first_version(versions.back(), term.value);
    for (std::size_t index = settled_index.value + 1; index < versions.size(); ++index) {
      renumbering.new_versions[versions[index]] = next_version;
      versions[index] = next_version++;
    }
    renumbering.first_version = next_version;
    offset_ = next_version - versions.size();
  }
}

std::uint64_t VersionModel::Renumbering::map_version(std::uint64_t version) const {
  const auto found = new_versions.find(version);
  return found != new_versions.end() ? found->second : version;
}

void VersionModel::Renumbering::map_response(client::proto::Response& response) const {
  if (response.index() >= first_version) return;
  response.set_index(map_version(response.index()));
  response.set_previous_version(map_version(response.previous_version()));
  for (client::proto::Entry& entry :
       *(response.has_transaction_result() ? response.mutable_transaction_result()->mutable_entries()
                                           : response.mutable_entries()))
    entry.set_version(map_version(entry.version()));
}

void VersionModel::Renumbering::map_operation(Operation& operation) const {
  operation.commit_index_at_start = map_version(operation.commit_index_at_start);
  operation.commit_index_at_end = map_version(operation.commit_index_at_end);
  if (operation.response->index() >= first_version) return;
  map_response(*operation.response);
  client::proto::Request& request = operation.request;
  if (request.write().has_expected_version())
    request.mutable_write()->set_expected_version(map_version(request.write().expected_version()));
  if (request.has_transaction()) {
    for (auto& condition : *request.mutable_transaction()->mutable_conditions())
      condition.set_number(map_version(condition.number()));
  }
  if (request.has_watch())
    request.mutable_watch()->set_after_version(map_version(request.watch().after_version()));
}

client::proto::Response VersionModel::renumber_response(client::proto::Response response) const {
  for (const Renumbering& renumbering : renumberings_) renumbering.map_response(response);
  return response;
}

History VersionModel::renumber_history(History history) const {
  for (const Renumbering& renumbering : renumberings_) {
    for (Operation& operation : history.operations) renumbering.map_operation(operation);
    for (auto& [version, sample] : std::exchange(history.store_samples, {})) {
      for (auto& [key, entry] : sample) {
        if (version < renumbering.first_version) entry.version = renumbering.map_version(entry.version);
      }
      history.store_samples.emplace(renumbering.map_version(version), std::move(sample));
    }
  }
  return history;
}

}  // namespace seqlink::monitor_simulation
