// Replaces a cluster's certificate authority in three steps. The operator copies the credentials to every
// machine after each step, so any two processes always trust each other. An interrupted step can be repeated.
// Between the steps, the new authority is in DIRECTORY/authority/next.
#pragma once

#include "cli/deploy/layout.h"

namespace seqlink::deploy {

// Creates the new authority, and makes every process trust both.
[[nodiscard]] Result<void> prepare_new_authority(const ClusterLayout& layout);
// Issues every process's certificate from the new authority.
[[nodiscard]] Result<void> activate_new_authority(const ClusterLayout& layout);
// Makes every process trust only the new authority.
[[nodiscard]] Result<void> remove_old_authority(const ClusterLayout& layout);

}  // namespace seqlink::deploy
