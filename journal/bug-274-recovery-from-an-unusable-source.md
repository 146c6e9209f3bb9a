# A recovery started from a disk that nobody could continue

**Found by** a model that damaged real disks at random, and followed the advice of `seqlink status`.

**Symptom.** In 5 of 90 runs, the status advised `seqlink monitor recover` without end. The command exited with 0 each time, and no leader followed, although another disk had an intact earlier state.
In a separate case, the only disk had no readable prefix, and the command started an empty, healthy cluster under the old ID.

**Cause.** The source is the most recent log. Since the log and the store are repaired separately, that log can belong to a monitor that provides no store.

**Fix.** The command and the status check the source first:

| The source | Advice |
| --- | --- |
| Has an archive, and no entry | Restore a backup |
| Has a store behind its log, and no other log reaches its base | `reinstate` it, which archives that log |
| Has failed to provide its store, and no other log reaches its base | Move its data directory away |

The tests are the two `test_advice_ends_*` and `test_recover_refuses_to_start_from_a_disk_without_any_entry`.

**Rejected.** The monitors could pass over such a source by themselves. They would then give up more than the command's description states, and they select the source without a message only because it depends on nothing but their logs.

Refusing every damaged source without an entry also refused a stale copy of an unused disk, which holds nothing to give up.

**What remains.** A damaged record shows only when a sync meets it, because it may have been overwritten. So in the third case, the first command still exits with 0.
