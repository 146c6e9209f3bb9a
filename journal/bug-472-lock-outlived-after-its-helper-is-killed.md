# Bug 472: a lock's descendants kept running after its helper was killed

`seqlink lock` runs its program under a helper, which ends all descendants. If only that helper got SIGKILL, the command took its exit for the
program's, and released the lock while the descendants ran. The next holder then ran beside them.

**Fix.** The command is a subreaper too, so it inherits the descendants. After an exit by a signal, it kills and reaps them before the release. It spares
the children that it had at its start, which a shell leaves to it with `exec`.

**Limit.** If both processes are killed together, nothing remains to end a descendant, and the lock expires. The fencing token covers that.

**Test.** `test_descendants_end_before_the_release_when_the_helper_is_killed`.
