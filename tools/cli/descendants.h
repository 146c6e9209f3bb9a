// Finds and signals the descendants of this process. A subreaper finds those whose parent has ended, too.
#pragma once

#include <sys/types.h>

#include <set>

namespace seqlink::cli {

// Includes those that have ended and are not reaped.
[[nodiscard]] std::set<pid_t> list_children();
// Skips `spared_children` and their descendants. A process that forks meanwhile can have a child that it
// misses.
void signal_descendants(int signal_number, const std::set<pid_t>& spared_children = {});
// Returns once only `spared_children` remain.
void kill_descendants(const std::set<pid_t>& spared_children);

}  // namespace seqlink::cli
