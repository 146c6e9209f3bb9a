// Finds and signals the descendants of this process. A subreaper finds those whose parent has ended, too.
// For the main thread.
#pragma once

#include <sys/types.h>

#include <set>

namespace seqlink::cli {

// Includes those that have ended and are not reaped.
[[nodiscard]] std::set<pid_t> list_children();
// Without `spared_children` and their descendants. It misses the new child of a process that forks meanwhile,
// and a process that /proc hides until that becomes a child of this one.
[[nodiscard]] std::set<pid_t> list_descendants(const std::set<pid_t>& spared_children = {});
// Prints an error, once for each process, if the signal is not permitted.
void signal_processes(const std::set<pid_t>& pids, int signal_number);
// Returns once only `spared_children` remain.
void kill_descendants(const std::set<pid_t>& spared_children);

}  // namespace seqlink::cli
