#include "monitor/state/revocation_list.h"

#include <fmt/core.h>

#include <algorithm>

namespace seqlink::monitor {
namespace {

using client::proto::AccessPolicy;
using client::proto::Revocation;
using client::proto::RevocationGroup;

bool has_space(const AccessPolicy& policy, const Revocation& revocation) {
  std::size_t byte_count = revocation.ByteSizeLong();
  for (const Revocation& other : policy.revocations()) byte_count += other.ByteSizeLong();
  return byte_count <= kMaxRevocationListBytes;
}

void archive_obsolete_groups(AccessPolicy& policy, const AuthorityKeys& authority_keys) {
  google::protobuf::RepeatedPtrField<Revocation> entries;
  google::protobuf::RepeatedPtrField<RevocationGroup> groups;
  entries.Swap(policy.mutable_revocations());
  groups.Swap(policy.mutable_revocation_groups());
  int index = 0;
  for (const RevocationGroup& group : groups) {
    const bool is_trusted =
        std::ranges::find_first_of(group.authority_keys(), authority_keys) != group.authority_keys().end();
    if (is_trusted) *policy.add_revocation_groups() = group;
    auto& destination = is_trusted ? *policy.mutable_revocations() : *policy.mutable_archived_revocations();
    for (const int end = std::min(index + group.entry_count(), entries.size()); index < end; ++index)
      *destination.Add() = std::move(entries[index]);
  }
  for (; index < entries.size(); ++index) *policy.add_revocations() = std::move(entries[index]);
}

// An entry that was logged without authorities joins those of a later one, so it leaves the list no earlier.
void group_last_entries(AccessPolicy& policy, const AuthorityKeys& authority_keys) {
  auto& groups = *policy.mutable_revocation_groups();
  int ungrouped_count = policy.revocations_size();
  for (const RevocationGroup& group : groups) ungrouped_count -= group.entry_count();
  if (groups.empty() || !std::ranges::equal(groups.rbegin()->authority_keys(), authority_keys))
    *groups.Add()->mutable_authority_keys() = authority_keys;
  groups.rbegin()->set_entry_count(groups.rbegin()->entry_count() + ungrouped_count);
}

}  // namespace

Result<bool> add_revocation(AccessPolicy& policy, const Revocation& revocation,
                            const AuthorityKeys& authority_keys) {
  for (const auto* entries : {&policy.revocations(), &policy.archived_revocations()}) {
    if (std::ranges::count(*entries, revocation.key_fingerprint(), &Revocation::key_fingerprint) != 0)
      return false;
  }
  const bool has_authorities = !authority_keys.empty();
  if (has_authorities && !has_space(policy, revocation)) archive_obsolete_groups(policy, authority_keys);
  // A list that an earlier release has filled takes one more entry, because only that gives it a group.
  if (!has_space(policy, revocation) && !(has_authorities && policy.revocation_groups().empty())) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("{} revoked certificates reach the limit of {} bytes; `seqlink auth "
                    "replace-authority` ends the access of every certificate, and frees the list",
                    policy.revocations_size(), kMaxRevocationListBytes));
  }
  *policy.add_revocations() = revocation;
  if (has_authorities) group_last_entries(policy, authority_keys);
  return true;
}

std::set<std::string> list_revoked_keys(const AccessPolicy& policy) {
  std::set<std::string> keys;
  for (const auto* entries : {&policy.revocations(), &policy.archived_revocations()}) {
    for (const Revocation& revocation : *entries) keys.insert(revocation.key_fingerprint());
  }
  return keys;
}

std::size_t count_revoked_keys(const AccessPolicy& policy) {
  return static_cast<std::size_t>(policy.revocations_size()) +
         static_cast<std::size_t>(policy.archived_revocations_size());
}

std::set<std::string> omit_archived_keys(std::set<std::string> keys, const AccessPolicy& policy) {
  for (const Revocation& revocation : policy.archived_revocations()) keys.erase(revocation.key_fingerprint());
  return keys;
}

}  // namespace seqlink::monitor
