// Keeps the revoked keys in a cluster directory: in authority/, and in the credentials of each monitor and
// administrator. See client/revoked_keys_file.h.
#pragma once

#include <set>

#include "cli/deploy/layout.h"

namespace seqlink::deploy {

// Adds `keys` to the authority's record, and copies that to the credentials. The cluster must have confirmed
// them.
[[nodiscard]] Result<void> record_revoked_keys(const ClusterLayout& layout,
                                               const std::set<std::string>& keys);

// Copies the authority's record to the credentials of `name`, if that is a monitor or an administrator.
[[nodiscard]] Result<void> copy_revoked_keys(const ClusterLayout& layout, std::string_view name);

}  // namespace seqlink::deploy
